//! Lets a `SETVAL()` run only while no other function changes a sequence.
//!
//! The server's `SEQUENCE::set_value` notes the sequence's state before it takes the sequence's lock, and returns to that state
//! if it cannot write the row, as after a `KILL` or a refused step. The values that were given meanwhile would be given again.

use parking_lot::RwLock;

use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::methods::{self, Ask};

static NEXT: Hook<Ask<i64>> = Hook::new(methods::NEXT_VALUE);
static SET: Hook<Ask<i64>> = Hook::new(methods::SET_VALUE);

/// Neither function has an expression for an argument, so no thread takes this twice.
static ALL: RwLock<()> = RwLock::new(());

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the threads.
    unsafe {
        NEXT.install(next)?;
        SET.install(set)
    }
}

unsafe extern "C" fn next(function: Opaque) -> i64 {
    let _shared = ALL.read();
    // SAFETY: the server's own method gets the server's argument.
    unsafe { NEXT.own()(function) }
}

unsafe extern "C" fn set(function: Opaque) -> i64 {
    let _alone = ALL.write();
    // SAFETY: as above.
    unsafe { SET.own()(function) }
}
