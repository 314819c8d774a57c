//! Stands between the server and the signals that its own thread waits for.

use std::ffi::c_int;
use std::ptr::null;
use std::sync::atomic::Ordering::SeqCst;

use crate::sys::symbols::{is_loaded, symbols};

/// At SIGHUP the server flushes all its logs, and crashes if it has not set them up yet. So that signal is dropped until the
/// server has started. SIGINT, which it would ignore, stops it as it does every other process of Synod's.
#[unsafe(no_mangle)]
unsafe extern "C" fn sigwaitinfo(set: &libc::sigset_t, info: *mut libc::siginfo_t) -> c_int {
    let mut set = *set;
    // SAFETY: the arguments are those of the original. The server blocks SIGINT in all its threads.
    unsafe {
        libc::sigaddset(&mut set, libc::SIGINT);
        loop {
            match libc::sigtimedwait(&set, info, null()) {
                libc::SIGHUP if !is_loaded() || symbols().mysqld_server_started.load(SeqCst) == 0 => {}
                libc::SIGINT => return libc::SIGTERM,
                other => return other,
            }
        }
    }
}
