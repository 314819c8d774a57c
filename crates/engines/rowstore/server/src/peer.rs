//! Lets other threads look at a connection, or break it, while its own task is busy.
//!
//! A duplicate of the socket would do, but would cost every session a second file descriptor.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{Shutdown, shutdown};
use synod_sql::ClientSocket;
use tokio::net::TcpStream;

/// Shares a socket with other threads, until it is dropped.
#[derive(Default)]
pub struct SocketGuard(Arc<Socket>);

#[derive(Default)]
struct Socket(Mutex<Option<RawFd>>);

impl SocketGuard {
    /// # Safety
    ///
    /// The guard must be dropped before `socket` is closed.
    pub unsafe fn share(&self, socket: &TcpStream) -> Arc<dyn ClientSocket> {
        *self.0.0.lock() = Some(socket.as_raw_fd());
        self.0.clone()
    }
}

impl Drop for SocketGuard {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
    }
}

impl Socket {
    fn with<T>(&self, action: impl FnOnce(BorrowedFd<'_>) -> T) -> Option<T> {
        let shared = self.0.lock();
        // SAFETY: the socket stays open until the guard is dropped, which cannot finish while the lock is
        // held.
        shared.map(|socket| action(unsafe { BorrowedFd::borrow_raw(socket) }))
    }
}

impl ClientSocket for Socket {
    fn has_left(&self) -> bool {
        // Unlike a read, this sees the end of the stream behind requests that have not been read.
        let has_ended = |socket: BorrowedFd<'_>| {
            poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
        };
        self.with(has_ended).unwrap_or(true)
    }

    fn disconnect(&self) {
        // This fails only if the connection is broken already.
        self.with(|socket| shutdown(socket, Shutdown::Both).ok());
    }
}
