//! Looks after the chosen entries on disk, beside consensus and never in its way.
//!
//! Every log node aims to hold the same stretch of the log, which [`policy`] sets. It [`trim`]s what
//! falls out of that, [`fill`]s what is missing from it, and [`scrub`]s what it holds, so that damage
//! becomes one more hole to fill. It keeps the [`outcomes`] complete, and [`serve`]s all of this to
//! its peers. A [`Reader`] that meets a hole does not wait for it: it reads a peer's files.
//!
//! Each of these holds one read of about [`READ_BYTES`] at a time, however far behind it is.

mod fill;
mod outcomes;
mod peer;
mod policy;
mod reader;
mod scrub;
mod serve;
mod trim;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use synod_client::HistoryStatus;
use synod_config::{Config, LogConfig};
use synod_net::{Connection, Credentials};
use synod_paxos::Retention;
use synod_storage::{Lookup, Outcomes};
use synod_telemetry::{Counter, Metrics};
use synod_types::{Base, Entry, MemberId, Position, Slot, TxnId};
use tokio::sync::{Semaphore, watch};

use policy::Policy;
pub use reader::Reader;

/// Large enough to hide a round trip, small enough that a commit's write never waits long behind it.
const READ_BYTES: usize = 1 << 20;

/// How often the tasks look for work while the log grows. None reads the disk to find that out.
const TICK: Duration = Duration::from_millis(200);

/// And while it does not: a machine may hold hundreds of idle members, and each wake-up counts.
const IDLE_TICK: Duration = Duration::from_secs(2);

/// Each takes a thread, and after a failover every session of a store may ask at once.
const MAX_LOOKUPS: usize = 4;

/// What consensus knows, as of a moment ago.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Facts {
    /// The chosen prefix of the log.
    pub chosen: Base,
    /// The log node that this one follows.
    pub leader: Option<MemberId>,
    /// Every other member, with the address of its log node.
    pub peers: Vec<(MemberId, String)>,
    /// How far the stores have got.
    pub retention: Retention,
}

/// How history stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// Whether it has every entry that is not yet safe in a majority's stores.
    pub whole: bool,
    /// The last slot that `whole` speaks for.
    pub as_of: Slot,
    /// For `synod status`.
    pub status: HistoryStatus,
}

/// The log node's handle on its history. Clones share it.
#[derive(Clone)]
pub struct History(Arc<Shared>);

struct Shared {
    config: LogConfig,
    files: synod_storage::History,
    outcomes: Arc<Outcomes>,
    lookups: Semaphore,
    credentials: Credentials,
    facts: watch::Receiver<Facts>,
    state: watch::Sender<State>,
    /// The highest position known to have been flushed by a majority's stores, at any time.
    flushed: AtomicU64,
    /// The last slot trimmed by this process. Nothing up to it is fetched back.
    trimmed: AtomicU64,
    /// Requests to peers that have timed out since the last that did not.
    timeouts: AtomicU32,
    damage: Counter,
    filled_bytes: Counter,
}

impl History {
    /// Opens the outcomes. The future does all the background work, and ends only if the disk fails.
    pub fn start(
        config: &Config,
        files: synod_storage::History,
        credentials: Credentials,
        metrics: &Metrics,
        facts: watch::Receiver<Facts>,
    ) -> anyhow::Result<(Self, impl Future<Output = anyhow::Error> + use<>)> {
        let shared = Arc::new(Shared {
            config: config.log.clone(),
            outcomes: Arc::new(files.open_outcomes().map_err(synod_storage::Error::from)?),
            lookups: Semaphore::new(MAX_LOOKUPS),
            files,
            credentials,
            facts,
            state: watch::Sender::default(),
            flushed: 0.into(),
            trimmed: 0.into(),
            timeouts: 0.into(),
            damage: metrics.counter("synod_log_damage_total", "Stretches of files found damaged or missing"),
            filled_bytes: metrics.counter("synod_log_filled_bytes_total", "History fetched from peers"),
        });
        shared.publish();
        let (history, state) = (Self(shared.clone()), shared.state.subscribe());
        metrics.computed("synod_log_missing_transactions", "History still to be fetched", move || {
            state.borrow().status.missing as f64
        });
        let work = async move {
            let Err(error) = tokio::select! {
                failed = trim::run(&shared) => failed,
                failed = fill::run(&shared) => failed,
                failed = scrub::run(&shared) => failed,
                failed = outcomes::run(&shared) => failed,
            };
            synod_storage::Error::from(error).into()
        };
        Ok((history, work))
    }

    /// How history stands, now and at each change.
    pub fn state(&self) -> watch::Receiver<State> {
        self.0.state.subscribe()
    }

    /// The stretches of positions in the files, up to `chosen`.
    pub fn positions(&self, chosen: Position) -> Vec<(Position, Position)> {
        self.0.files.positions(chosen)
    }

    /// A reader for one subscription.
    pub fn reader(&self) -> Reader {
        Reader::new(self.0.clone())
    }

    /// Answers a peer until it hangs up.
    pub async fn serve(&self, connection: Connection) {
        if let Err(error) = serve::run(&self.0, connection).await {
            tracing::debug!(%error, "stopped serving history to a peer");
        }
    }

    /// Notes the transactions of an entry that has just been chosen. It never blocks.
    pub fn chosen(&self, entry: &Entry) {
        self.0.outcomes.record(entry);
    }

    /// What is known here of a transaction ID.
    pub async fn lookup(&self, id: TxnId) -> Lookup {
        let (outcomes, _turn) = (self.0.outcomes.clone(), self.0.lookups.acquire().await);
        blocking(move || outcomes.lookup(id)).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot look up a transaction");
            Lookup::Absent { through: Position(0) }
        })
    }
}

impl Shared {
    fn policy(&self) -> Policy {
        let retention = self.facts.borrow().retention;
        self.flushed.fetch_max(retention.flushed.0, Relaxed);
        Policy::new(&self.config, retention, self.files.files(), self.files.space().ok())
    }

    /// Whether a majority's stores have had `position`, so that the cluster can do without its entry.
    fn is_flushed(&self, position: Position) -> bool {
        position.0 <= self.flushed.load(Relaxed)
    }

    /// The other members, the leader last: it has the least time to spare.
    fn peers(&self) -> Vec<(MemberId, String)> {
        let facts = self.facts.borrow();
        let mut peers = facts.peers.clone();
        peers.sort_by_key(|(member, _)| Some(*member) == facts.leader);
        peers
    }

    /// Whether [`peers`](Self::peers) can be taken for all that there are. At the start it is empty,
    /// and without a leader the membership may be an old one.
    fn knows_every_peer(&self) -> bool {
        let facts = self.facts.borrow();
        facts.leader.is_some() && facts.peers.len() + 1 >= facts.chosen.membership.members().len()
    }

    fn publish(&self) {
        let (as_of, policy, holes) = (self.files.chosen(), self.policy(), self.files.holes());
        let leading = holes.first().filter(|hole| hole.after == synod_storage::FOUNDING);
        let trimmed = Position(leading.map_or(0, |hole| hole.through.key));
        let needed = policy.retention.needed.0;
        let wanted = holes.iter().filter(|hole| policy.keeps(hole.through));
        let status = HistoryStatus {
            trimmed,
            missing: wanted.map(|hole| hole.through.key.saturating_sub(hole.after.key.max(needed))).sum(),
            bytes: policy.bytes(),
            profile: policy.profile(trimmed),
        };
        let whole = as_of >= Base::FOUNDING_SLOT
            && holes.iter().all(|hole| self.is_flushed(Position(hole.through.key)));
        let state = State { whole, as_of, status };
        self.state.send_if_modified(|old| std::mem::replace(old, state) != state);
    }
}

/// Waits until there may be new work.
async fn rest(facts: &mut watch::Receiver<Facts>) {
    if tokio::time::timeout(IDLE_TICK, facts.changed()).await.is_ok() {
        tokio::time::sleep(TICK).await;
    }
}

/// Does disk work on a thread that may wait for it.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}

/// The same, for work on a value that is then handed back.
async fn blocking_with<V: Send + 'static, T: Send + 'static>(
    mut value: V,
    work: impl FnOnce(&mut V) -> io::Result<T> + Send + 'static,
) -> io::Result<(V, T)> {
    blocking(move || work(&mut value).map(|result| (value, result))).await
}
