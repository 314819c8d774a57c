//! A TCP stream that can be moved to another thread's runtime, and cut from outside.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

use crate::connection::set_user_timeout;

/// A shared handle on a socket, which closes when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Socket(Arc<Mutex<State>>);

/// A handle that can cut a socket, but does not keep it open.
pub(crate) struct WeakSocket(Weak<Mutex<State>>);

struct State {
    /// This is `None` only after a move to another runtime has failed.
    stream: Option<TcpStream>,
    /// Why it was cut, if it was.
    cut: Option<&'static str>,
    /// Its share of the caller's quota of connections.
    permit: Option<OwnedSemaphorePermit>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(State { stream: Some(stream), cut: None, permit: None })))
    }

    pub fn downgrade(&self) -> WeakSocket {
        WeakSocket(Arc::downgrade(&self.0))
    }

    /// Keeps `permit` until the socket closes.
    pub fn hold(&self, permit: OwnedSemaphorePermit) {
        self.0.lock().permit = Some(permit);
    }

    /// Whether both ends are on this machine.
    pub fn is_local(&self) -> bool {
        let ends = |stream: &TcpStream| Some((stream.local_addr().ok()?.ip(), stream.peer_addr().ok()?.ip()));
        let ends = self.0.lock().stream.as_ref().and_then(ends);
        ends.is_some_and(|(local, peer)| local == peer || peer.is_loopback())
    }

    pub fn set_user_timeout(&self, user_timeout: Duration) -> io::Result<()> {
        let state = self.0.lock();
        set_user_timeout(state.stream.as_ref().ok_or(io::ErrorKind::NotConnected)?, user_timeout)
    }

    /// From now on the current runtime waits for this socket, and no other thread is involved.
    pub fn move_here(&self) {
        let stream = &mut self.0.lock().stream;
        *stream = stream.take().and_then(|stream| stream.into_std().and_then(TcpStream::from_std).ok());
    }

    fn poll<T>(&self, poll: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        match &mut *self.0.lock() {
            State { cut: Some(why), .. } => Poll::Ready(Err(io::Error::other(*why))),
            State { stream: Some(stream), .. } => poll(Pin::new(stream)),
            State { stream: None, .. } => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    }
}

impl WeakSocket {
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Fails every read and write from now on, and wakes those that wait.
    pub fn cut(&self, why: &'static str) {
        let Some(state) = self.0.upgrade() else { return };
        let mut state = state.lock();
        state.cut = Some(why);
        if let Some(stream) = &state.stream {
            // It fails only if the connection has ended already.
            let _ = SockRef::from(stream).shutdown(Shutdown::Both);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.poll(|stream| stream.poll_read(cx, into))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll(|stream| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll(|stream| stream.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(|stream| stream.poll_shutdown(cx))
    }
}
