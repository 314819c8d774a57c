//! The listening socket, and what all connections share.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use synod_config::{Config, Descriptors, StoreConfig, User};
use synod_mysql_protocol::ClientListener;
use synod_net::SynFilter;
use synod_rowstore::RowRuntime;
use synod_sql::{Limits, Sessions};
use synod_telemetry::Metrics;
use synod_types::{Numbering, Timestamp};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::denials::Denials;
use crate::{connection, tls};

/// How long a server that is stopping waits for its sessions to give their last answers.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(1);

/// At least this many sockets may wait to be closed, even where few sessions are allowed.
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
    listener: ClientListener,
    /// The same socket, for the filter that blocks floods.
    socket: OwnedFd,
    config: Config,
}

pub(crate) struct Shared {
    pub runtime: RowRuntime,
    pub tls: Option<tls::Handshaker>,
    pub require_tls: bool,
    /// Who may log in. If the list is empty anyone may, which the configuration allows only on loopback.
    pub users: Vec<User>,
    pub default_database: Option<String>,
    pub sessions: Sessions,
    /// One permit for each session that may still be opened.
    pub permits: Arc<Semaphore>,
    /// A read-only user's session on a primary needs one of these too, so that readers cannot use up the
    /// connections that payments need.
    pub read_only_permits: Arc<Semaphore>,
    /// Everybody but an administrator needs one of these, so that an administrator can always log in and
    /// kill other sessions.
    pub ordinary_permits: Arc<Semaphore>,
    /// One permit for each ended session whose socket may wait for its client to close it.
    pub closing: Semaphore,
    pub denials: Denials,
}

impl Server {
    /// Takes the port. Must be called inside a Tokio runtime.
    pub fn bind(config: &Config) -> Result<Self, StartError> {
        let cannot = |error| StartError::Listen(config.store.sql, error);
        let listener = ClientListener::bind(config.store.sql).map_err(cannot)?;
        Ok(Self { socket: listener.duplicate().map_err(cannot)?, listener, config: config.clone() })
    }

    /// The address it listens on.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.address()
    }

    /// Serves clients until `shutdown`, which should come after the runtime has ended its sessions.
    pub async fn serve(self, runtime: RowRuntime, metrics: &Metrics, shutdown: impl Future<Output = ()>) {
        let Self { listener, socket, config } = self;
        let certificate = runtime.credentials().and_then(|it| it.server_certificate());
        let tls = certificate.map(|certificate| tls::Handshaker::start(certificate, metrics));
        let descriptors = Descriptors::of_this_process();
        let mut listener = listener.with_max_pending(descriptors.logins);
        let limit = config.store.max_connections.min(descriptors.sessions).min(u32::MAX as usize);
        if limit < config.store.max_connections {
            tracing::warn!(
                "the limit on open files leaves room for {limit} SQL sessions, which is fewer than \
                 `store.max_connections`; raise it with `ulimit -n` or LimitNOFILE"
            );
        }
        let permits = Arc::new(Semaphore::new(limit));
        let free = permits.clone();
        metrics.computed("synod_sql_sessions", "Clients logged in", move || {
            (limit - free.available_permits()) as f64
        });
        let shared = Arc::new(Shared {
            runtime,
            tls,
            require_tls: config.store.require_tls,
            users: config.users,
            default_database: config.database,
            sessions: Sessions::new(limits(&config.store), metrics),
            permits,
            read_only_permits: Arc::new(Semaphore::new(limit.div_ceil(2))),
            ordinary_permits: Arc::new(Semaphore::new((limit - limit.div_ceil(100)).max(1))),
            closing: Semaphore::new(descriptors.closing.min(limit.max(MANY_CLOSING))),
            denials: Denials::new(metrics),
        });

        let filter = SynFilter::new("sql", metrics);
        let accept = async {
            let Numbering { connections, first_connection, .. } =
                Numbering::begin(config.member, Timestamp::now());
            for id in (first_connection..connections.end).chain(connections.cycle()) {
                let (socket, peer, pending_login) = listener.accept().await;
                tokio::spawn(connection::run(
                    shared.clone(),
                    socket,
                    peer.ip().to_canonical(),
                    id,
                    pending_login,
                    filter.call(peer.ip()),
                ));
            }
        };
        tokio::select! {
            () = accept => {}
            () = shared.sessions.watch() => {}
            () = filter.enforce(&socket) => {}
            () = shutdown => {}
        }
        drop((listener, socket));
        if timeout(SHUTDOWN_GRACE, shared.permits.acquire_many(limit as u32)).await.is_err() {
            tracing::warn!("stopping while SQL sessions are still open");
        }
    }
}

fn limits(config: &StoreConfig) -> Limits {
    Limits {
        statement_timeout: config.statement_timeout,
        idle_transaction_timeout: config.idle_transaction_timeout,
        memory_bytes: config.session_memory.try_into().unwrap_or(usize::MAX),
        // The other half is left to short statements, however many long ones there are.
        long_step_cores: config.thread_count().div_ceil(2),
    }
}
