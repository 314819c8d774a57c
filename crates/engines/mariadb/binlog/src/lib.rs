//! `synod binlog`: one address at which stock binlog readers follow a MariaDB cluster.
//!
//! - The stream is made from the chosen log, which holds the server's own row events. No member writes a binlog.
//! - Every GTID, file name and offset is a function of a transaction's epoch and position. So this server keeps
//!   no state, and any number of them give the same answers.
//! - Logins and ordinary queries go to the primary. A stream needs only some log node, and outlives failovers.
//!
//! `session` logs a reader in and forwards its queries, `queries` rewrites those about the binlog, and `relay` passes the answers on. `dump`
//! takes over when it asks for the stream: `coordinates` finds where to start, `source` reads the log from there,
//! and `events` encodes it, with the offsets of `layout` and the text that `statement` gives for a schema change.

mod coordinates;
mod dump;
mod error;
mod events;
mod joining;
mod layout;
mod link;
mod places;
mod queries;
mod relay;
mod rights;
mod session;
mod source;
mod statement;
mod voids;
pub mod way_back;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use rustls::ServerConfig;
use synod_client::{Credentials, Identity};
use synod_config::{RouterConfig, TlsFiles};
use synod_mysql_protocol::ClientListener;
use synod_route::Route;
use synod_telemetry::{Counter, Endpoints, Metrics};
use synod_types::{ClusterId, Epoch, Position};
use tokio::sync::{Semaphore, watch};
use tokio_rustls::TlsAcceptor;

use crate::coordinates::{Names, Point};
use crate::places::Places;
use crate::source::Source;

/// The GTID of the transaction that `cluster` has chosen at `position`, in `epoch`.
pub fn gtid(cluster: ClusterId, epoch: Epoch, position: Position) -> String {
    Names(cluster).gtid(Point { epoch, position })
}

/// What all connections share.
struct Server {
    names: Names,
    source: Source,
    route: watch::Receiver<Route>,
    /// For readers that ask for TLS, and the file of authorities with which their session on the primary is
    /// then encrypted too.
    tls: Option<(TlsAcceptor, PathBuf)>,
    /// One permit for each reader that may still log in. It is given back when the reader asks for the stream, so that one
    /// which comes to take over its old place gets that far.
    sessions: Arc<Semaphore>,
    streams: Arc<Places>,
    transactions: Counter,
    stranded: Counter,
}

/// Serves readers until `shutdown`.
pub async fn run(config: RouterConfig, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
    let credentials = Credentials::load(
        config.cluster,
        Identity::Binlog,
        config.tls.as_ref().map(TlsFiles::paths),
        config.folder.as_deref(),
    )?;
    let mut listener = ClientListener::bind(config.listen).with_context(|| {
        format!("cannot listen on {}; stop whatever uses that port, or change `listen`", config.listen)
    })?;
    let (publish, route) = watch::channel(Route::default());
    let metrics = Metrics::new();
    credentials.maintain(&metrics)?;
    let server = Server::new(&config, &credentials, route.clone(), &metrics);
    if let Some(address) = config.metrics {
        let endpoints = Endpoints::new(metrics).check("/health", move || route.borrow().health());
        tokio::spawn(endpoints.bind(address)?.serve());
    }

    tracing::info!("serving the binlog at {}, in GTID domain {}", config.listen, server.names.domain());
    let accept = async {
        loop {
            let (socket, peer, pending_login) = listener.accept().await;
            tokio::spawn(session::serve(server.clone(), socket, peer, pending_login));
        }
    };
    tokio::select! {
        () = synod_route::follow(credentials, &config.peers, publish, watch::channel(Vec::new()).1) => {}
        () = accept => {}
        () = shutdown => {}
    }
    Ok(())
}

impl Server {
    fn new(
        config: &RouterConfig,
        credentials: &Credentials,
        route: watch::Receiver<Route>,
        metrics: &Metrics,
    ) -> Arc<Self> {
        let acceptor = credentials.server_certificate().map(|certificate| {
            #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
            let builder =
                ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
            let builder = builder.with_safe_default_protocol_versions().expect("ring has TLS 1.2 and 1.3");
            TlsAcceptor::from(Arc::new(builder.with_no_client_auth().with_cert_resolver(certificate)))
        });
        let limit = config.max_connections.min(Semaphore::MAX_PERMITS);
        let sessions = Arc::new(Semaphore::new(limit));
        let streams = Arc::new(Places::new(limit));
        let (free, places) = (sessions.clone(), streams.clone());
        metrics.computed("synod_binlog_connections", "Readers logged in", move || {
            (limit - free.available_permits() + places.taken()) as f64
        });
        Arc::new(Self {
            names: Names(config.cluster),
            source: Source { credentials: credentials.clone(), route: route.clone(), lease: config.lease },
            route,
            tls: acceptor.zip(config.tls.as_ref().map(|files| files.ca.clone())),
            sessions,
            streams,
            transactions: metrics.counter("synod_binlog_transactions_total", "Transactions sent to readers"),
            stranded: metrics.counter(
                "synod_binlog_stranded_total",
                "Readers told that they cannot go on from their position",
            ),
        })
    }
}
