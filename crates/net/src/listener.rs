//! Accepting connections, such that strangers cannot keep anybody out.
//!
//! Each handshake runs by itself. When too many are under way the *oldest* is dropped, so a
//! caller that is prompt gets in however many connections hang.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::dial::resolve;
use crate::{Connection, Credentials, Error, Purpose, connection, handshake};

/// Handshakes under way: a quarter of the usual limit on open files.
const MAX_HANDSHAKES: usize = 256;

/// Connections let in but not yet collected. When it is full, their handshakes stay under way.
const MAX_UNCOLLECTED: usize = 16;

/// A misconfigured peer redials ten times a second; one line now and then says it all.
const COMPLAIN_EVERY: Duration = Duration::from_secs(1);

/// A port that lets in only callers of this cluster with a permitted [`Purpose`].
pub struct Listener<P> {
    address: SocketAddr,
    admitted: mpsc::Receiver<(Connection, P)>,
    task: JoinHandle<()>,
}

impl<P: Purpose> Listener<P> {
    /// Listens on `address` (`host:port`). Without TLS, anything but loopback is refused.
    pub async fn bind(credentials: &Credentials, address: &str) -> Result<Self, Error> {
        let socket = TcpListener::bind(&resolve(credentials, address).await?[..]).await.map_err(|error| {
            Error::Setup(format!("cannot listen on {address} ({error}); is another process using it?"))
        })?;
        let address = socket.local_addr()?;
        let (admit, admitted) = mpsc::channel(MAX_UNCOLLECTED);
        let door = Door { credentials: credentials.clone(), admit, complained: Mutex::new(None) };
        Ok(Self { address, admitted, task: tokio::spawn(accept_forever(socket, Arc::new(door))) })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The next caller that was let in, and what it came for. Safe to cancel.
    pub async fn accept(&mut self) -> (Connection, P) {
        match self.admitted.recv().await {
            Some(admitted) => admitted,
            // Only when the runtime is shutting down.
            None => std::future::pending().await,
        }
    }
}

impl<P> Drop for Listener<P> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Door<P> {
    credentials: Credentials,
    admit: mpsc::Sender<(Connection, P)>,
    complained: Mutex<Option<Instant>>,
}

async fn accept_forever<P: Purpose>(socket: TcpListener, door: Arc<Door<P>>) {
    let mut handshakes = VecDeque::<JoinHandle<()>>::new();
    loop {
        let accepted = socket.accept().await;
        handshakes.retain(|handshake| !handshake.is_finished());
        // A failure most likely means that no file descriptor is left: make room then, too.
        if (accepted.is_err() || handshakes.len() >= MAX_HANDSHAKES)
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
        }
        match accepted {
            Ok((stream, from)) => handshakes.push_back(tokio::spawn(door.clone().examine(stream, from))),
            Err(error) => {
                door.complain(format_args!("cannot accept a connection: {error}"));
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }
}

impl<P: Purpose> Door<P> {
    async fn examine(self: Arc<Self>, stream: TcpStream, from: SocketAddr) {
        let answer = async {
            connection::tune(&stream)?;
            handshake::answer(stream, &self.credentials).await
        };
        match tokio::time::timeout(handshake::TIME_LIMIT, answer).await {
            Ok(Ok(admitted)) => drop(self.admit.send(admitted).await),
            // Port probes and abandoned dials are not worth a line.
            Ok(Err(Error::Closed | Error::Io(_))) | Err(_) => {}
            Ok(Err(error)) => self.complain(format_args!("refused a connection from {from}: {error}")),
        }
    }

    fn complain(&self, complaint: std::fmt::Arguments<'_>) {
        let mut complained = self.complained.lock();
        if complained.is_none_or(|at| at.elapsed() >= COMPLAIN_EVERY) {
            *complained = Some(Instant::now());
            tracing::warn!("{complaint}");
        }
    }
}
