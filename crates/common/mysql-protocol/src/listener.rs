//! Accepts MySQL clients, and closes their connections without losing answers.
//!
//! A connection that has not logged in yet is a *pending login*. These are limited apart from sessions,
//! and the oldest are evicted to make room. However many of them hang, they do not count against
//! `max_connections`, and delay a real login by about [`EVICT_AFTER`] at most.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// The most pending logins, and also the length of the kernel's queue. It is enough for every pool of a
/// busy cluster to reconnect at once after a failover.
const MAX_PENDING: usize = 4096;

/// No login is evicted sooner than this, so a burst of real logins queues instead.
const EVICT_AFTER: Duration = Duration::from_secs(1);

/// How long a login may take if it is not evicted. This is MySQL's `connect_timeout`.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);

/// How often the listener looks for room while it has too many pending logins.
const RETRY: Duration = Duration::from_millis(2);

/// A client whose machine vanished is noticed, and its locks are freed, after about 20 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(10))
    .with_interval(Duration::from_secs(3))
    .with_retries(3);

/// How long a closed connection stays open for its client to notice.
const LINGER: Duration = Duration::from_secs(10);

/// A listening socket for MySQL clients.
#[derive(Debug)]
pub struct ClientListener {
    socket: TcpListener,
    max_pending: usize,
    /// When each pending login began, oldest first. Dropping the sender evicts it.
    pending: VecDeque<(Instant, oneshot::Sender<()>)>,
}

/// A connection that has not logged in yet. Drop this once it has.
#[derive(Debug)]
pub struct PendingLogin {
    deadline: Instant,
    evicted: oneshot::Receiver<()>,
}

impl PendingLogin {
    /// Runs a step of the login. `None` means that the login has taken too long or was evicted.
    pub async fn run<T>(&mut self, login: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            outcome = timeout_at(self.deadline, login) => outcome.ok(),
            _ = &mut self.evicted => None,
        }
    }
}

impl ClientListener {
    /// Starts to listen. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // Accepted sockets inherit these options.
        tune(&socket)?;
        Ok(Self {
            socket: socket.listen(MAX_PENDING as u32)?,
            max_pending: MAX_PENDING,
            pending: VecDeque::new(),
        })
    }

    /// Lets no more than `max_pending` clients log in at once. The rest wait in the kernel's queue.
    pub fn with_max_pending(self, max_pending: usize) -> Self {
        Self { max_pending: max_pending.min(self.max_pending), ..self }
    }

    /// Another descriptor for the listening socket, through which its options can be set during an `accept`.
    pub fn duplicate(&self) -> io::Result<OwnedFd> {
        self.socket.as_fd().try_clone_to_owned()
    }

    /// The address it listens on.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The next connection. Safe to cancel.
    pub async fn accept(&mut self) -> (TcpStream, SocketAddr, PendingLogin) {
        loop {
            while self.pending.pop_front_if(|(_, pending_login)| pending_login.is_closed()).is_some() {}
            if self.pending.len() >= self.max_pending {
                self.make_room(self.max_pending).await;
                continue;
            }
            match self.socket.accept().await {
                Ok((socket, peer)) => {
                    let (now, (evict, evicted)) = (Instant::now(), oneshot::channel());
                    self.pending.push_back((now, evict));
                    return (socket, peer, PendingLogin { deadline: now + LOGIN_TIMEOUT, evicted });
                }
                // The process is most likely out of file descriptors, so pending logins must give some
                // back.
                Err(_) => self.make_room(0).await,
            }
        }
    }

    /// If `threshold` or more logins are pending, evicts those that are older than [`EVICT_AFTER`].
    async fn make_room(&mut self, threshold: usize) {
        self.pending.retain(|(_, pending_login)| !pending_login.is_closed());
        if self.pending.len() >= threshold {
            while self.pending.pop_front_if(|(since, _)| since.elapsed() >= EVICT_AFTER).is_some() {}
            sleep(RETRY).await;
        }
    }
}

/// Makes a socket send at once, and notice when the machine at its other end has vanished.
pub fn tune(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)
}

/// Closes a connection in a way that lets the client read all that was sent to it.
///
/// Closing a socket that has unread bytes resets it, and a reset destroys answers still on their
/// way. So this ends our half, and discards what the client sends until it ends its own.
pub async fn hang_up(mut socket: impl AsyncRead + AsyncWrite + Unpin) {
    let linger = async {
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    // However it ends, nothing is left to do but drop the socket.
    let _ = timeout(LINGER, linger).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_hanging_login_gives_way_to_a_new_one() {
        let mut listener = ClientListener::bind("127.0.0.1:0".parse().unwrap()).unwrap().with_max_pending(1);
        let address = listener.address().unwrap();
        let _hanging = TcpStream::connect(address).await.unwrap();
        let (_socket, _, mut first) = listener.accept().await;

        let newcomer = TcpStream::connect(address).await.unwrap();
        let (_socket, peer, _second) = listener.accept().await;

        assert_eq!(peer, newcomer.local_addr().unwrap());
        assert_eq!(first.evicted.try_recv(), Err(oneshot::error::TryRecvError::Closed));
    }
}
