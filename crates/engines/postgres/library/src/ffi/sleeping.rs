//! The two functions of the C library in which the server sleeps for a lock. They are replaced by ones that [spin](spinning) first.
//! It waits for a client in the first of them too, for as long as its [`patience`] lasts.

use std::ffi::c_int;
use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;

use super::interposed::next;
use super::{pg, server};
use crate::{patience, spinning};

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    set: c_int,
    events: *mut libc::epoll_event,
    most: c_int,
    timeout: c_int,
) -> c_int {
    type EpollWait = unsafe extern "C" fn(c_int, *mut libc::epoll_event, c_int, c_int) -> c_int;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is the function's signature, and the arguments are the caller's. After an interruption, the server looks at
    // its latch again.
    unsafe {
        if !pg::MyProc.is_null() && server::waits_for_lock(server::process_index()) && spin_for_latch() {
            *libc::__errno_location() = libc::EINTR;
            return -1;
        }
        let wait =
            |timeout| transmute::<usize, EpollWait>(next(c"epoll_wait", &FOUND))(set, events, most, timeout);
        let limit = if timeout < 0 { patience::before_sleep() } else { None };
        match wait(limit.map_or(timeout, |it| it.as_millis() as c_int)) {
            // The server has set no limit, and expects none to end.
            0 if limit.is_some() => {
                *libc::__errno_location() = libc::EINTR;
                -1
            }
            result => result,
        }
    }
}

/// Returns whether the process's latch is set. Whoever grants a lock sets that, and so does every signal's handler.
fn spin_for_latch() -> bool {
    // SAFETY: the caller has seen that the process has a latch, of which both fields are integers that other processes use.
    let [is_set, wants_signal] = unsafe {
        let latch = &raw mut (*pg::MyProc).procLatch;
        [&raw mut (*latch).is_set, &raw mut (*latch).maybe_sleeping].map(|field| AtomicI32::from_ptr(field))
    };
    // The releaser would signal each waiter, and none of them could go on until it had signalled the last. It sets the latch
    // before it reads this, so a signal is left out only if the latch is found set below.
    if wants_signal.swap(0, SeqCst) == 0 {
        // This wait is not for the latch.
        return false;
    }
    spinning::until(spinning::FOR_A_LOCK, || is_set.load(SeqCst) != 0);
    wants_signal.store(1, SeqCst);
    is_set.load(SeqCst) != 0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_wait(semaphore: *mut libc::sem_t) -> c_int {
    type SemWait = unsafe extern "C" fn(*mut libc::sem_t) -> c_int;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is the function's signature, and the argument is the caller's.
    unsafe {
        if spinning::until(spinning::FOR_A_LIGHTWEIGHT_LOCK, || libc::sem_trywait(semaphore) == 0) {
            return 0;
        }
        transmute::<usize, SemWait>(next(c"sem_wait", &FOUND))(semaphore)
    }
}
