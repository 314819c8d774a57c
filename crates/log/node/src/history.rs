//! Runs [`synod_history`] on the real clock, on threads that may wait for the disk, and on sockets.

use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant};

use synod_client::protocol::Call;
use synod_config::Config;
use synod_history::{Request, Response, Settings};
use synod_net::{Connection, Credentials};
use synod_storage::Error;
use synod_telemetry::{Counter, Metrics};
use synod_types::{MemberId, Outcome, Position, TxnId};
use tokio::sync::Semaphore;

/// The most outcomes that are looked up at once. Each lookup takes a thread, and after a failover every
/// session of a store may ask at the same time.
const MAX_LOOKUPS: usize = 4;

/// Reads history for one subscription.
pub type Reader = synod_history::Reader<Host>;

/// The log node's handle on its history. Clones share it.
#[derive(Clone)]
pub struct History {
    inner: synod_history::History<Host>,
    lookups: Arc<Semaphore>,
}

impl Deref for History {
    type Target = synod_history::History<Host>;

    fn deref(&self) -> &Self::Target {
        &self.inner
    }
}

impl History {
    pub fn open(
        config: &Config,
        files: synod_storage::HistoryFiles,
        credentials: Credentials,
        metrics: &Metrics,
    ) -> Result<Self, Error> {
        let host = Host {
            origin: Instant::now(),
            credentials,
            damage: metrics.counter("synod_log_damage_total", "Stretches of files found damaged or missing"),
            filled_bytes: metrics.counter("synod_log_filled_bytes_total", "History fetched from peers"),
        };
        let settings = Settings {
            retention_minimum: config.log.retention_minimum,
            retention_budget: config.log.retention_budget,
            disk_reserve: config.log.disk_reserve,
            outcome_retention: config.log.outcome_retention,
            scrub_interval: config.log.scrub_interval,
        };
        let inner = synod_history::History::open(host, settings, files)?;
        let watched = inner.clone();
        metrics.computed("synod_log_missing_transactions", "History still to be fetched", move || {
            watched.status().missing as f64
        });
        let watched = inner.clone();
        metrics.computed("synod_log_spare_bytes", "Trimmed files that are kept for reuse", move || {
            watched.spare_bytes() as f64
        });
        Ok(Self { inner, lookups: Arc::new(Semaphore::new(MAX_LOOKUPS)) })
    }

    /// Does all the background work. It ends only if the disk fails, or a peer's log contradicts this one.
    pub async fn run(self) -> anyhow::Error {
        match self.inner.run().await.downcast::<synod_paxos::Halt>() {
            Ok(halt) => halt.into(),
            Err(error) => Error::from(error).into(),
        }
    }

    /// Answers a peer until it hangs up.
    pub async fn serve(&self, connection: Connection) {
        if let Err(error) = self.answer_all(connection).await {
            tracing::debug!(%error, "stopped serving history to a peer");
        }
    }

    async fn answer_all(&self, Connection { mut receiver, sender, .. }: Connection) -> anyhow::Result<()> {
        let mut session = self.session();
        loop {
            let (request, response);
            request = receiver.recv().await?;
            (response, session) = blocking(move || (session.answer(request), session)).await;
            sender.send(&response?).await?;
        }
    }

    /// See [`synod_history::History::check_after`].
    pub async fn check_after(&self, position: Position) -> std::io::Result<()> {
        let history = self.inner.clone();
        blocking(move || history.check_after(position)).await
    }

    /// See [`synod_history::History::outcome`]. A file that cannot be read leaves the outcome pending.
    pub async fn outcome(&self, id: TxnId, last_chance: Option<Position>) -> Outcome {
        let (history, _turn) = (self.inner.clone(), self.lookups.acquire().await);
        blocking(move || history.outcome(id, last_chance)).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot look up a transaction");
            Outcome::Pending
        })
    }
}

pub struct Host {
    origin: Instant,
    credentials: Credentials,
    damage: Counter,
    filled_bytes: Counter,
}

impl synod_history::Host for Host {
    type Link = Link;

    fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await;
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        blocking(work).await
    }

    async fn dial(&self, member: MemberId, address: &str) -> Option<Link> {
        synod_net::dial(&self.credentials, address, Some(member), &Call::History, None).await.ok().map(Link)
    }

    fn count_damage(&self) {
        self.damage.inc();
    }

    fn count_filled(&self, bytes: u64) {
        self.filled_bytes.add(bytes);
    }
}

pub struct Link(Connection);

impl synod_history::Link for Link {
    async fn ask(&mut self, request: Request) -> Option<Response> {
        self.0.sender.post(&request);
        self.0.receiver.recv().await.ok()
    }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(_) => std::future::pending().await,
    }
}
