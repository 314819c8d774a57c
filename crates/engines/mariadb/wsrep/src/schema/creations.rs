//! Asks the provider before the server runs a `CREATE TABLE`.
//!
//! With `OR REPLACE`, the server notes in its own log that it will drop the old table before any engine hears of that, and its
//! recovery would finish the job. Nothing calls us earlier if the statement is dynamic SQL in a stored program. So the entry
//! for `execute` in the method table of the statement's class leads here.

use crate::server::provider::allows;
use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::methods::{self, RunStatement};
use crate::sys::process::guarded;
use crate::workarounds::hazards;
use crate::{Step, Thread};

static RUN: Hook<RunStatement> = Hook::new(methods::RUN_CREATION);

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the threads.
    unsafe { RUN.install(execute) }
}

/// Returns whether the statement has failed.
unsafe extern "C" fn execute(statement: Opaque, thread: Opaque) -> bool {
    let is_refused = guarded(|| hazards::refuse_creation(&Thread::current()) || !allows(Step::Creating));
    // SAFETY: the server's own method gets the server's arguments.
    is_refused || unsafe { RUN.own()(statement, thread) }
}
