//! The two functions of the C library in which the server sleeps for a lock. They are replaced by ones that [spin](spinning) first.

use std::ffi::c_int;
use std::mem::transmute;
use std::sync::OnceLock;

use super::interposed::next;
use super::{pg, server};
use crate::spinning;

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    set: c_int,
    events: *mut libc::epoll_event,
    most: c_int,
    timeout: c_int,
) -> c_int {
    type EpollWait = unsafe extern "C" fn(c_int, *mut libc::epoll_event, c_int, c_int) -> c_int;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is the function's signature, and the arguments are the caller's. Whoever grants the lock sets the latch,
    // and so does every signal's handler. After an interruption, the server looks at the latch again.
    unsafe {
        let is_woken = || (&raw const (*pg::MyProc).procLatch.is_set).read_volatile() != 0;
        if !pg::MyProc.is_null()
            && server::waits_for_lock(server::process_index())
            && !is_woken()
            && spinning::until(spinning::FOR_A_LOCK, is_woken)
        {
            *libc::__errno_location() = libc::EINTR;
            return -1;
        }
        transmute::<usize, EpollWait>(next(c"epoll_wait", &FOUND))(set, events, most, timeout)
    }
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
