//! Gives a session's schema change less stack than any other thread has.
//!
//! The server fails a statement whose expressions are nested too deeply for its stack. An applier begins further down its
//! stack than a session, and so does whoever opens the table later. What only just fitted on the primary would fail there.
//!
//! `check_stack_overrun` measures from `THD::thread_stack`, which is the top of the thread's stack. So that is moved up.

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ptr::null_mut;

use crate::Thread;
use crate::sys::layout::SESSION_WORDS;

/// The server's default is 292 KiB in all.
const RESERVE: usize = 64 << 10;

thread_local! {
    /// The word that has been moved, and what it was.
    static MOVED: Cell<Option<(*mut usize, usize)>> = const { Cell::new(None) };
}

/// Holds a part of the current thread's stack back, until [`give_back`].
pub(crate) fn hold_back(thread: &Thread) {
    let Some(top) = top_of_stack() else { return };
    // SAFETY: the words lie in the session, and none is followed as a pointer. The server only measures from that one.
    unsafe {
        let mut words = (0..SESSION_WORDS).map(|place| thread.0.cast::<usize>().add(place));
        if let Some(word) = words.find(|word| word.read_volatile() == top) {
            word.write(top + RESERVE);
            MOVED.set(Some((word, top)));
        }
    }
}

/// The current thread's schema change is over.
pub(crate) fn give_back() {
    if let Some((word, top)) = MOVED.take() {
        // SAFETY: a session outlives its schema change.
        unsafe { word.write(top) };
    }
}

fn top_of_stack() -> Option<usize> {
    let mut attributes = MaybeUninit::uninit();
    let mut bottom = null_mut();
    let mut bytes = 0;
    // SAFETY: the attributes are read and destroyed only once the first call has filled them in.
    unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) != 0 {
            return None;
        }
        libc::pthread_attr_getstack(attributes.as_ptr(), &mut bottom, &mut bytes);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
    }
    Some(bottom.addr() + bytes)
}
