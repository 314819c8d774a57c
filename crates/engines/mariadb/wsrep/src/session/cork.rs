//! Lets a request's answers leave in one packet.
//!
//! The server sends each statement's OK by itself, and each packet costs the kernel's whole TCP path and a wake-up of the
//! client. Most of them go out while rows are locked. A corked socket only collects them.

use std::ffi::c_int;

use crate::Thread;

/// While it lives, the kernel holds back what a session sends, though not a full packet, and not for more than about 200 ms.
pub struct Cork(c_int);

impl Thread {
    /// Corks the session's socket, if that is a TCP socket and can be found. Drop the result before the session ends.
    pub fn cork(&self) -> Option<Cork> {
        let socket = self.network()?.socket;
        set_cork(socket, true).then(|| Cork(socket))
    }
}

impl Drop for Cork {
    fn drop(&mut self) {
        set_cork(self.0, false);
    }
}

fn set_cork(socket: c_int, is_on: bool) -> bool {
    let (value, size) = (c_int::from(is_on), size_of::<c_int>() as libc::socklen_t);
    // SAFETY: the kernel only reads the value.
    unsafe {
        libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_CORK, (&raw const value).cast(), size) == 0
    }
}
