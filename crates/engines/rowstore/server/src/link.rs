//! A connection's socket and buffers, with the limits on how long a client may keep them waiting.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use synod_mysql_protocol::{Inbox, Outbox, Packet, ServerError, Stream};
use synod_sql::{Charge, Session};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use crate::errors;
use crate::peer::SocketGuard;

/// A client that takes this long over one buffer of answers is dropped, so that it cannot pin a
/// snapshot or hold locks for ever. MySQL's `net_write_timeout`.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

/// A pause this long means that nothing more is queued at the client or in the router.
const QUIET: Duration = Duration::from_millis(2);

/// These bound the reading of a closing session's last requests, in case its client never pauses. The
/// bytes are more than the socket buffers at both ends hold.
const GATHER_TIME: Duration = Duration::from_secs(1);
const GATHER_BYTES: usize = 16 << 20;

/// Why a connection ends.
#[derive(Debug)]
pub enum End {
    /// The client left, or the connection broke.
    Gone,
    /// The server ends it, after sending this error.
    Refused(ServerError),
    /// The server ends it, and has already written every answer.
    Answered,
}

impl From<std::io::Error> for End {
    fn from(_: std::io::Error) -> Self {
        Self::Gone
    }
}

impl From<ServerError> for End {
    fn from(error: ServerError) -> Self {
        Self::Refused(error)
    }
}

pub struct Link {
    /// This is declared before the stream, so that it is dropped first.
    socket_guard: SocketGuard,
    pub stream: Stream,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// The memory charged for the request being served, and for any that have arrived behind it.
    received: Charge,
    unsent: Charge,
}

impl Link {
    pub fn new(socket: TcpStream, inbox: Inbox) -> Self {
        let (socket_guard, outbox, received, unsent) = Default::default();
        Self { socket_guard, stream: Stream::Plain(socket), inbox, outbox, received, unsent }
    }

    /// From now on the buffers count against `session`'s memory, and it can be disconnected.
    pub fn attach(&mut self, session: &Session) {
        // SAFETY: the stream is replaced only before a login. From here on it is closed only along
        // with this link or by `hang_up`, and both drop the guard first.
        session.attach(unsafe { self.socket_guard.share(self.stream.socket()) });
        (self.received, self.unsent) = (session.charge(), session.charge());
    }

    /// The next packet that has already arrived. What is sent next is numbered as its answer.
    pub fn buffered(&mut self) -> Result<Option<Packet>, End> {
        let packet = self.inbox.next_packet().map_err(|packet| {
            self.outbox.set_sequence(packet.next_sequence);
            errors::too_large(packet)
        })?;
        Ok(packet.inspect(|packet| self.outbox.set_sequence(packet.next_sequence)))
    }

    /// Waits for the next packet. Safe to cancel.
    pub async fn receive(&mut self) -> Result<Packet, End> {
        loop {
            self.charge_for_inbox()?;
            match self.buffered()? {
                Some(packet) => return Ok(packet),
                None => self.stream.receive(&mut self.inbox).await?,
            }
        }
    }

    /// Waits for the next packet, and reads nothing beyond it: what follows may be TLS.
    pub async fn receive_exactly(&mut self) -> Result<Packet, End> {
        loop {
            match (self.buffered()?, &mut self.stream) {
                (Some(packet), _) => return Ok(packet),
                (None, Stream::Tls(_)) => return self.receive().await,
                (None, Stream::Plain(socket)) => {
                    let missing = self.inbox.missing() as u64;
                    if socket.take(missing).read_buf(self.inbox.space()).await? == 0 {
                        return Err(End::Gone);
                    }
                }
            }
        }
    }

    fn charge_for_inbox(&mut self) -> Result<(), ServerError> {
        self.received.resize(self.inbox.pending()).map_err(|error| errors::from_sql(&error))
    }

    /// Takes in all that the client has sent so far.
    pub async fn gather(&mut self) {
        let began = Instant::now();
        while self.inbox.pending() < GATHER_BYTES
            && began.elapsed() < GATHER_TIME
            && self.charge_for_inbox().is_ok()
        {
            match timeout(QUIET, self.stream.receive(&mut self.inbox)).await {
                Ok(Ok(())) => {}
                // A process that wakes from a freeze may see its timers fire before its sockets.
                Err(_) if self.stream.has_unread() => {}
                Ok(Err(_)) | Err(_) => return,
            }
        }
    }

    pub async fn flush(&mut self) -> Result<(), End> {
        let bytes = self.outbox.bytes().len();
        let mut sending = pin!(self.stream.send(&mut self.outbox));
        // Nearly every answer leaves at once, and needs neither a charge nor a timer.
        match poll_fn(|context| Poll::Ready(sending.as_mut().poll(context))).await {
            Poll::Ready(sent) => sent?,
            Poll::Pending => {
                self.unsent.force(bytes);
                Box::pin(timeout(WRITE_TIMEOUT, sending)).await.map_err(|_| End::Gone)??;
                self.unsent.force(0);
            }
        }
        Ok(())
    }

    pub fn error(&mut self, error: &ServerError) {
        self.outbox.packet(|out| error.encode(out));
    }

    /// Sends the final answers or the error, unless the client has gone.
    pub async fn conclude(&mut self, end: End) -> Result<(), End> {
        match end {
            End::Gone => return Err(end),
            End::Refused(error) => self.error(&error),
            End::Answered => {}
        }
        self.flush().await
    }

    pub async fn hang_up(self) {
        drop((self.socket_guard, self.inbox, self.outbox, self.received, self.unsent));
        self.stream.hang_up().await;
    }

    /// Closes a connection whose login failed. It always returns `None`, for the caller to pass on.
    pub async fn close<T>(mut self, end: End) -> Option<T> {
        self.conclude(end).await.ok()?;
        self.hang_up().await;
        None
    }
}
