//! The TLS that SQL clients are offered. They prove who they are by password, not by certificate.
//!
//! So anybody can ask for a handshake, and a stranger cannot be told from a client until it is over.
//! Handshakes therefore run on one thread of low priority: a flood of them takes the CPU that
//! payments leave, and keeps no session waiting. Priority does not count against other processes' cgroups,
//! though, so each address is also [throttled](crate::throttle) in handshakes that lead to no login.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use rustls::server::ResolvesServerCert;
use synod_telemetry::{Counter, Metrics};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::throttle::{Attempt, Throttle};

/// With this niceness a thread still gets a tenth of a busy core, which is a few hundred logins a second.
const NICENESS: i32 = 10;

/// An address may waste 200 handshakes a second. That is a fifth of a core if the caller picks P-384, the
/// dearest key exchange. A login counts as wasted until it succeeds, so the burst allows for slow links.
const WASTED: usize = 64;
const WASTE_PERIOD: Duration = Duration::from_millis(320);

pub struct Handshaker {
    throttle: Throttle,
    begun: Counter,
    tls: TlsAcceptor,
    thread: Handle,
    /// The thread ends when this is dropped.
    _stop: oneshot::Sender<()>,
}

impl Handshaker {
    /// Shows whichever certificate the member uses at the time, so a reload reaches SQL clients too.
    pub fn start(certificate: Arc<dyn ResolvesServerCert>, metrics: &Metrics) -> Self {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
        let provider = rustls::crypto::ring::default_provider();
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .expect("ring has TLS 1.2 and 1.3")
            .with_no_client_auth()
            .with_cert_resolver(certificate);

        // It has no I/O driver: a socket stays with the runtime that will serve its session.
        let runtime = Builder::new_current_thread().build().expect("such a runtime needs no resources");
        let (thread, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let run = move || {
            // On Linux this affects the calling thread only. If it fails, handshakes are still limited to
            // one core.
            let _ = rustix::process::nice(NICENESS);
            runtime.block_on(stopped)
        };
        std::thread::Builder::new()
            .name("sql-handshakes".into())
            .spawn(run)
            .expect("a thread can be started");
        let throttle = Throttle::new(WASTED, WASTE_PERIOD);
        let begun = metrics.counter("synod_sql_handshakes_total", "TLS handshakes begun with SQL clients");
        Self { throttle, begun, tls: Arc::new(config).into(), thread, _stop: stop }
    }

    /// Gives nothing if the handshake fails. The attempt is to be refunded once the client has logged in.
    pub async fn accept(&self, socket: TcpStream, host: IpAddr) -> Option<(TlsStream<TcpStream>, Attempt)> {
        let attempt = self.throttle.attempt(host, &socket).await?;
        self.begun.inc();
        // A `JoinSet` aborts its task when dropped, so the handshake ends when the login is given up.
        let mut task = JoinSet::new();
        task.spawn_on(self.tls.accept(socket), &self.thread);
        Some((task.join_next().await?.ok()?.ok()?, attempt))
    }
}
