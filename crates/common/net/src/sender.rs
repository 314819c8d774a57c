//! The writing half of a connection.
//!
//! A flush writes from the calling thread, whichever that is, so a message normally leaves
//! without waking anybody. Only what the socket will not take is left to a background task.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::connection::WriteHalf;
use crate::{Error, frame};

/// A buffer that grew beyond this is given back once it is drained.
const KEEP_BYTES: usize = 4 << 20;

/// How long a dropped sender's last messages may take to leave.
const LINGER: Duration = Duration::from_secs(1);

/// Writes messages, in order. Dropping it ends the stream after what was already queued.
///
/// [`send`](Self::send) waits for the socket and so needs no bound. Callers of the other methods,
/// which never wait, must keep [`backlog`](Self::backlog) within a bound of their own.
pub struct Sender(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// This is notified whenever the background task has written something, and when the stream fails.
    progress: Notify,
}

struct State {
    stream: WriteHalf,
    queued: Vec<u8>,
    written: usize,
    /// The large messages that are still being encoded, which follow the bytes in `queued`.
    large: VecDeque<Large>,
    /// The socket is full or a frame is not ready, and the background task will be woken for it.
    blocked: bool,
    failed: bool,
    dropped: bool,
    background: Option<Waker>,
}

/// A message that another thread is encoding, and the frames that wait behind it.
struct Large {
    frame: JoinHandle<Vec<u8>>,
    bytes: usize,
    behind: Vec<u8>,
}

impl Sender {
    pub(crate) fn new(stream: WriteHalf) -> Self {
        let (queued, background) = (Vec::new(), None);
        let state = State {
            stream,
            queued,
            written: 0,
            large: VecDeque::new(),
            blocked: false,
            failed: false,
            dropped: false,
            background,
        };
        let shared = Arc::new(Shared { state: Mutex::new(state), progress: Notify::new() });
        tokio::spawn(write_in_background(shared.clone()));
        Self(shared)
    }

    /// Sends a message and waits until the socket has taken it. If cancelled, it is still sent.
    pub async fn send<T: Serialize + ?Sized>(&self, message: &T) -> Result<(), Error> {
        self.post(message);
        self.drain_to(0).await
    }

    /// Sends a message without waiting.
    pub fn post<T: Serialize + ?Sized>(&self, message: &T) {
        self.queue(message);
        self.flush();
    }

    /// Adds a message to the next [`flush`](Self::flush). On a failed stream it is dropped.
    pub fn queue<T: Serialize + ?Sized>(&self, message: &T) {
        let State { queued, large, failed, .. } = &mut *self.0.state.lock();
        if !*failed {
            frame::encode(message, large.back_mut().map_or(queued, |last| &mut last.behind));
        }
    }

    /// As [`queue`](Self::queue), for a message of about `bytes`. A [large](frame::LARGE_BYTES) one
    /// keeps its place, but is encoded on another thread. Must be called inside a runtime.
    pub fn queue_sized<T: Serialize + Send + 'static>(&self, message: T, bytes: usize) {
        if bytes <= frame::LARGE_BYTES {
            return self.queue(&message);
        }
        let frame = spawn_blocking(move || {
            // The buffer has room to spare, so that the frames behind this one can be added without
            // moving it.
            let mut frame = Vec::with_capacity(bytes + frame::LARGE_BYTES);
            frame::encode(&message, &mut frame);
            frame
        });
        self.0.state.lock().large.push_back(Large { frame, bytes, behind: Vec::new() });
    }

    /// Starts everything queued on its way, in one write if the socket has room.
    pub fn flush(&self) {
        let mut state = self.0.state.lock();
        if state.blocked || (state.queued.is_empty() && state.large.is_empty()) {
            return;
        }
        // A background task that has not run yet picks up the remainder when it first does.
        let waker = state.background.clone().unwrap_or_else(|| Waker::noop().clone());
        state.write(&mut Context::from_waker(&waker));
        if !state.blocked {
            self.0.progress.notify_waiters();
        }
    }

    /// The bytes that the socket has not taken yet.
    pub fn backlog(&self) -> usize {
        let state = self.0.state.lock();
        let waiting: usize = state.large.iter().map(|large| large.bytes + large.behind.len()).sum();
        state.queued.len() - state.written + waiting
    }

    /// Flushes, and waits until the backlog is at most `bytes`. Fails if the stream has.
    pub async fn drain_to(&self, bytes: usize) -> Result<(), Error> {
        self.flush();
        loop {
            let progress = self.0.progress.notified();
            let drained = self.backlog() <= bytes;
            if self.0.state.lock().failed {
                return Err(Error::Closed);
            } else if drained {
                return Ok(());
            }
            progress.await;
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.dropped = true;
        if let Some(background) = state.background.take() {
            background.wake();
        }
    }
}

impl State {
    fn write(&mut self, context: &mut Context<'_>) {
        let outcome = self.poll_write(context);
        self.blocked = outcome.is_pending();
        self.failed |= matches!(outcome, Poll::Ready(Err(_)));
        if self.failed {
            self.large.clear();
        }
        let unwritten = self.queued.len() - self.written;
        if self.failed || unwritten == 0 {
            self.queued.clear();
            self.queued.shrink_to(KEEP_BYTES);
            self.written = 0;
        } else if unwritten < self.written
            && (unwritten <= frame::LARGE_BYTES || self.written > frame::MAX_BODY_BYTES)
        {
            // The unsent bytes are moved to the front of the buffer only when that is cheap.
            self.queued.drain(..std::mem::take(&mut self.written));
        }
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while self.written < self.queued.len() {
                match ready!(Pin::new(&mut self.stream).poll_write(context, &self.queued[self.written..]))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    bytes => self.written += bytes,
                }
            }
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            let Some(large) = self.large.front_mut() else { return Poll::Ready(Ok(())) };
            let frame = ready!(Pin::new(&mut large.frame).poll(context));
            let behind = self.large.pop_front().map(|large| large.behind).unwrap_or_default();
            (self.queued, self.written) = (frame?, 0);
            self.queued.extend(behind);
        }
    }
}

async fn write_in_background(shared: Arc<Shared>) {
    poll_fn(|context| {
        let mut state = shared.state.lock();
        state.background = Some(context.waker().clone());
        state.write(context);
        shared.progress.notify_waiters();
        if state.dropped { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    let goodbye = poll_fn(|context| {
        let mut state = shared.state.lock();
        ready!(state.poll_write(context))?;
        Pin::new(&mut state.stream).poll_shutdown(context)
    });
    // Nobody is left to tell of a failure.
    let _ = tokio::time::timeout(LINGER, goodbye).await;
}
