//! Ends the process where going on would not be safe.

use std::panic::{AssertUnwindSafe, catch_unwind};

/// The exit status after a panic.
pub const EXIT_BUG: i32 = 70;

/// Runs an entry point. After a panic nothing can vouch for the commit order, so the process ends as in a
/// crash, from which the member knows how to recover.
pub(crate) fn guarded<T>(entry_point: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(entry_point)).unwrap_or_else(|_| exit(EXIT_BUG))
}

/// Ends the process at once, as a crash would. Running the server's destructors beside its threads is not safe.
pub fn exit(status: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status) }
}
