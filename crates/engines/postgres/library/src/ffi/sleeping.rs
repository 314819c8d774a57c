//! The two functions of the C library in which the server sleeps for a lock. They are replaced by ones that [spin](spinning) first.

use std::ffi::c_int;
use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;

use super::interposed::next;
use super::{pg, server};
use crate::{spinning, turns};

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
        let latch = &raw mut (*pg::MyProc).procLatch;
        let field = |at: *mut c_int| AtomicI32::from_ptr(at);
        if !pg::MyProc.is_null() && server::waits_for_lock(server::process_index()) {
            let (is_set, wants_signal) = (field(&raw mut (*latch).is_set), field(&raw mut (*latch).maybe_sleeping));
            let is_woken = || is_set.load(SeqCst) != 0;
            let lock = (&raw const (*pg::MyProc).waitLock).read_volatile().as_ref();
            let awaited = lock.filter(|it| u32::from(it.tag.locktag_type) == pg::LOCKTAG_TRANSACTION).map_or(0, |it| it.tag.locktag_field1);
            turns::note_wait(awaited);
            let before = wants_signal.load(SeqCst);
            if super::trial::is_on(8192) {
                wants_signal.store(0, SeqCst);
            }
            spinning::until(spinning::FOR_A_LOCK, is_woken);
            wants_signal.store(before, SeqCst);
            let result = if is_woken() {
                None
            } else {
                Some(transmute::<usize, EpollWait>(next(c"epoll_wait", &FOUND))(set, events, most, timeout))
            };
            let errno = *libc::__errno_location();
            if is_woken() {
                turns::let_oldest_go_first(awaited);
            }
            *libc::__errno_location() = if result.is_some() { errno } else { libc::EINTR };
            return result.unwrap_or(-1);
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
