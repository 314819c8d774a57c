//! Letting clients in and seeing them out.
//!
//! Connections that have not logged in wait in a lobby of their own, from which the oldest are put
//! out to make room. However many of them hang, they hold no session's place and delay a real
//! login by about [`PATIENCE`] at most.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Places in the lobby, and in the kernel's queue before it: enough for every pool of a busy
/// cluster to reconnect at once after a failover.
const LOBBY: usize = 4096;

/// Nobody is put out sooner than this, so a burst of real logins queues instead.
const PATIENCE: Duration = Duration::from_secs(1);

/// How long a login may take when nobody needs its place. MySQL's `connect_timeout`.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a full lobby is searched for a place.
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
pub struct Door {
    listener: TcpListener,
    places: usize,
    /// When each visit began, oldest first. Dropping the sender ends it.
    lobby: VecDeque<(Instant, oneshot::Sender<()>)>,
}

/// One connection's place in the lobby.
#[derive(Debug)]
pub struct Visit {
    deadline: Instant,
    put_out: oneshot::Receiver<()>,
}

impl Visit {
    /// Runs a step of the login. `None` means that the visit took too long or its place is needed.
    pub async fn lasting<T>(&mut self, login: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            outcome = timeout_at(self.deadline, login) => outcome.ok(),
            _ = &mut self.put_out => None,
        }
    }
}

impl Door {
    /// Starts to listen. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // Accepted sockets inherit it.
        tune(&socket)?;
        Ok(Self { listener: socket.listen(LOBBY as u32)?, places: LOBBY, lobby: VecDeque::new() })
    }

    /// Lets no more than `places` clients log in at once. The rest wait in the kernel's queue.
    pub fn with_lobby_of(self, places: usize) -> Self {
        Self { places: places.min(self.places), ..self }
    }

    /// The address it listens on.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// The next connection. Safe to cancel.
    pub async fn accept(&mut self) -> (TcpStream, SocketAddr, Visit) {
        loop {
            while self.lobby.pop_front_if(|(_, visit)| visit.is_closed()).is_some() {}
            if self.lobby.len() >= self.places {
                self.make_room(self.places).await;
                continue;
            }
            match self.listener.accept().await {
                Ok((socket, peer)) => {
                    let (now, (place, put_out)) = (Instant::now(), oneshot::channel());
                    self.lobby.push_back((now, place));
                    return (socket, peer, Visit { deadline: now + LOGIN_TIMEOUT, put_out });
                }
                // Most likely out of file descriptors, which the lobby must not hoard.
                Err(_) => self.make_room(0).await,
            }
        }
    }

    /// If `crowd` or more are still logging in, puts out those who have had their time.
    async fn make_room(&mut self, crowd: usize) {
        self.lobby.retain(|(_, visit)| !visit.is_closed());
        if self.lobby.len() >= crowd {
            while self.lobby.pop_front_if(|(since, _)| since.elapsed() >= PATIENCE).is_some() {}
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
        let mut door = Door::bind("127.0.0.1:0".parse().unwrap()).unwrap().with_lobby_of(1);
        let address = door.address().unwrap();
        let _hanging = TcpStream::connect(address).await.unwrap();
        let (_socket, _, mut first) = door.accept().await;

        let newcomer = TcpStream::connect(address).await.unwrap();
        let (_socket, peer, _second) = door.accept().await;

        assert_eq!(peer, newcomer.local_addr().unwrap());
        assert_eq!(first.put_out.try_recv(), Err(oneshot::error::TryRecvError::Closed));
    }
}
