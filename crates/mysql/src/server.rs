//! The listening socket, and what all connections share.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use synod_config::{Config, Descriptors, User};
use synod_replica::Replica;
use synod_telemetry::Metrics;
use synod_wire::Door;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::denials::Denials;
use crate::{connection, tls};

/// How long a server that is stopping waits for its sessions to give their last answers.
const FAREWELL: Duration = Duration::from_secs(1);

/// Sockets that may wait to be closed, even where sessions are few.
const MANY_CLOSING: usize = 1024;

/// Why the server cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The port cannot be had.
    #[error("cannot listen for SQL on {0}: {1}; stop whatever uses that port, or change `store.sql`")]
    Listen(SocketAddr, io::Error),
}

/// A MySQL server that holds its port, but lets nobody in until [`serve`](Self::serve).
pub struct Server {
    door: Door,
    config: Config,
}

pub(crate) struct Shared {
    pub replica: Replica,
    pub tls: Option<TlsAcceptor>,
    pub require_tls: bool,
    /// With none, anyone may log in. The configuration allows that only on loopback.
    pub users: Vec<User>,
    pub default_database: Option<String>,
    /// One permit for each session that may still be opened.
    pub sessions: Arc<Semaphore>,
    /// One permit for each ended session whose socket may wait for its client to close it.
    pub closing: Semaphore,
    pub denials: Denials,
}

impl Server {
    /// Takes the port. Must be called inside a Tokio runtime.
    pub fn bind(config: &Config) -> Result<Self, StartError> {
        let door =
            Door::bind(config.store.sql).map_err(|error| StartError::Listen(config.store.sql, error))?;
        Ok(Self { door, config: config.clone() })
    }

    /// The address it listens on.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.door.address()
    }

    /// Serves clients until `shutdown`, which should come after the replica has ended its sessions.
    pub async fn serve(self, replica: Replica, metrics: &Metrics, shutdown: impl Future<Output = ()>) {
        let Self { door, config } = self;
        let tls = tls::acceptor(&replica);
        let descriptors = Descriptors::of_this_process();
        let mut door = door.with_lobby_of(descriptors.logins);
        let limit = config.store.max_connections.min(descriptors.sessions).min(u32::MAX as usize);
        if limit < config.store.max_connections {
            tracing::warn!(
                "the limit on open files leaves room for {limit} SQL sessions, which is fewer than \
                 `store.max_connections`; raise it with `ulimit -n` or LimitNOFILE"
            );
        }
        let sessions = Arc::new(Semaphore::new(limit));
        let free = sessions.clone();
        metrics.computed("synod_sql_sessions", "Clients logged in", move || {
            (limit - free.available_permits()) as f64
        });
        let shared = Arc::new(Shared {
            replica,
            tls,
            require_tls: config.store.require_tls,
            users: config.users,
            default_database: config.database,
            sessions,
            closing: Semaphore::new(descriptors.closing.min(limit.max(MANY_CLOSING))),
            denials: Denials::new(metrics),
        });

        let accept = async {
            for id in (1..=u32::MAX).cycle() {
                let (socket, peer, visit) = door.accept().await;
                tokio::spawn(connection::run(shared.clone(), socket, peer.ip().to_canonical(), id, visit));
            }
        };
        tokio::select! {
            () = accept => {}
            () = shutdown => {}
        }
        drop(door);
        if timeout(FAREWELL, shared.sessions.acquire_many(limit as u32)).await.is_err() {
            tracing::warn!("stopping while SQL sessions are still open");
        }
    }
}
