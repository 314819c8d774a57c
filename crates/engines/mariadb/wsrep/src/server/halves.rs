//! Lets an applier wait in the middle of a transaction, between two statements.
//!
//! It has no table open there. One that it kept open could hold up the very applier that it waits for, since a table that
//! has been flushed is not opened again until all have closed it.

use std::cell::Cell;
use std::ffi::c_int;

use crate::sys::abi::{Buffer, Opaque};
use crate::sys::hook::Hook;
use crate::sys::methods::{self, ApplyEvents};
use crate::sys::process::guarded;

static APPLY: Hook<ApplyEvents> = Hook::new(methods::APPLY_EVENTS);

struct Pause<'a> {
    offset: usize,
    wait: &'a dyn Fn(),
}

thread_local! {
    /// Points to the [`Pause`] of the call of [`pausing_at`] that is under way, until that pause is made.
    static PAUSE: Cell<Option<*const ()>> = const { Cell::new(None) };
}

/// Runs `apply`, which must [apply](crate::Applier::apply) one write set, in which a statement begins at `offset`.
/// `wait` is called before that statement, unless an earlier one fails.
pub fn pausing_at<T>(offset: usize, wait: &dyn Fn(), apply: impl FnOnce() -> T) -> T {
    let pause = Pause { offset, wait };
    PAUSE.set(Some((&raw const pause).cast()));
    let result = apply();
    PAUSE.set(None);
    result
}

/// Whether the server has gone past the thread's [pause](pausing_at) without making it.
pub fn has_missed_pause() -> bool {
    PAUSE.get().is_some()
}

/// # Safety
/// No thread may be applying anything yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the threads.
    unsafe { APPLY.install(apply_events) }
}

unsafe extern "C" fn apply_events(
    applier: Opaque,
    placement: Opaque,
    events: *const Buffer,
    error: Opaque,
) -> c_int {
    // SAFETY: the server's arguments are passed on, and it calls the method once for each fragment of a streamed
    // transaction too. The pointer is set only while `pausing_at` holds the pause, and a panic ends the process.
    guarded(|| unsafe {
        let own = |events: &[u8]| {
            APPLY.own()(applier, placement, &Buffer { start: events.as_ptr(), length: events.len() }, error)
        };
        let Some(pause) = PAUSE.take() else { return APPLY.own()(applier, placement, events, error) };
        let Pause { offset, wait } = &*pause.cast::<Pause<'_>>();
        let (first, second) = (*events).bytes().split_at(*offset);
        match own(first) {
            0 => {
                wait();
                own(second)
            }
            failure => failure,
        }
    })
}
