//! Looks after a log node's chosen entries on disk. It runs beside consensus, which never waits for it.
//!
//! Every log node aims to hold the same stretch of the log, which `policy` sets. It trims what falls
//! out of that (`trim`), fetches what is missing from it (`fill`), and reads what it holds now and
//! then (`scrub`), so that damage becomes one more hole to fill. It keeps the IDs of the chosen
//! transactions complete (`outcomes`), and serves all of this to its peers ([`Session`]). A
//! [`Reader`] that meets a hole does not wait for it: it reads a peer's files.
//!
//! Each of these holds one read of about a megabyte at a time, however far behind it is. None has a
//! clock, a thread or a socket of its own. Those come from the [`Host`], which is the log node or
//! the simulator.

mod fill;
mod host;
mod outcomes;
mod peer;
mod policy;
mod reader;
mod scrub;
mod serve;
#[cfg(test)]
mod tests;
mod trim;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use synod_paxos::{Core, Coverage, Retention};
use synod_segments::Span;
use synod_storage::{Lookup, Outcomes, Spans};
use synod_types::{Base, DiskSpace, Entry, HistoryStatus, MemberId, Outcome, Position, Slot, TxnId};
use tokio::sync::watch;

pub use host::{Host, Link};
use policy::{Demands, Policy};
pub use reader::{Reader, Trimmed};
pub use serve::{Request, Response, Session};

/// The size of one read. It is large enough to hide a round trip, and small enough that a commit's
/// write never waits long behind it.
const READ_BYTES: usize = 1 << 20;

/// How often the tasks look for work while the log grows. None reads the disk to find that out.
const TICK: Duration = Duration::from_millis(200);

/// How often they look while the log is idle. A machine may hold hundreds of idle members, so each
/// wake-up counts.
const IDLE_TICK: Duration = Duration::from_secs(2);

/// How much is kept, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Bytes of log that are kept even when nobody needs them.
    pub retention_minimum: u64,
    /// The most bytes that are kept for the sake of a member or an archive that lags.
    pub retention_budget: u64,
    /// Bytes of the disk that are kept free. See [`DiskSpace`].
    pub disk_reserve: u64,
    /// How long a transaction's outcome can be looked up.
    pub outcome_retention: Duration,
    /// How often the files at rest are read and checked, at the least.
    pub scrub_interval: Duration,
}

/// What the Paxos core knew at the last exchange with it.
#[derive(Clone, Debug, Default, PartialEq)]
struct ConsensusView {
    /// The chosen prefix of the log.
    chosen: Base,
    /// The log node that this one follows.
    leader: Option<MemberId>,
    /// The member whose log this one has adopted, if it leads.
    source: Option<MemberId>,
    /// The members that its routers cannot reach.
    complained_of: Vec<MemberId>,
    /// Every other member, with the address of its log node.
    peers: Vec<(MemberId, String)>,
    /// How far the stores have got.
    retention: Retention,
    /// The cluster can do without this node's entries up to here, since stores have flushed them.
    in_stores: Position,
}

/// The state of the files, as it is shown to the core and to `synod status`.
#[derive(Clone, Copy, Debug, Default)]
struct State {
    coverage: Coverage,
    status: HistoryStatus,
}

/// The log node's handle on its history. Clones share it.
pub struct History<H>(Arc<Shared<H>>);

struct Shared<H> {
    host: H,
    settings: Settings,
    files: synod_storage::HistoryFiles,
    outcomes: Arc<Outcomes>,
    consensus: watch::Sender<ConsensusView>,
    state: watch::Sender<State>,
    /// The holes that the peers had nothing for, when they were last asked.
    unobtainable: Mutex<Vec<Span>>,
    /// The gaps in the outcomes that a majority had nothing for, when it was last asked.
    unobtainable_outcomes: Mutex<Spans>,
    /// The last slot of history when this process started.
    opened_at: Slot,
    /// The last slot trimmed by this process. Nothing up to it is fetched back.
    trimmed: AtomicU64,
    /// The bytes of the entries that have been chosen since `trim` last worked out `bytes_per_second`.
    new_bytes: AtomicU64,
    bytes_per_second: AtomicU64,
    /// See [`History::set_store_reserve`].
    store_reserve: AtomicU64,
    /// How many requests to peers have timed out since entries last got through.
    timeouts: AtomicU32,
    /// Whether this log has been found to agree with a leader's since the process started.
    has_joined: AtomicBool,
    /// The peers that failed to answer when they were last tried.
    silent: Mutex<BTreeSet<MemberId>>,
}

impl<H> Clone for History<H> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<H: Host> History<H> {
    /// Opens the outcomes that lie beside `files`.
    pub fn open(host: H, settings: Settings, files: synod_storage::HistoryFiles) -> io::Result<Self> {
        let shared = Shared {
            host,
            settings,
            outcomes: Arc::new(files.open_outcomes()?),
            opened_at: files.chosen(),
            files,
            consensus: watch::Sender::default(),
            state: watch::Sender::default(),
            unobtainable: Mutex::default(),
            unobtainable_outcomes: Mutex::default(),
            trimmed: 0.into(),
            new_bytes: 0.into(),
            bytes_per_second: 0.into(),
            store_reserve: 0.into(),
            timeouts: 0.into(),
            has_joined: false.into(),
            silent: Mutex::default(),
        };
        shared.publish();
        Ok(Self(Arc::new(shared)))
    }

    /// Does all the background work. It ends only if the disk fails, or with a [`synod_paxos::Halt`] inside the
    /// error if a peer's entries do not continue this log's.
    pub async fn run(self) -> io::Error {
        let Err(error) = tokio::select! {
            biased;
            failed = trim::run(&self.0) => failed,
            failed = fill::run(&self.0) => failed,
            failed = scrub::run(&self.0) => failed,
            failed = outcomes::run(&self.0) => failed,
        };
        error
    }

    /// Tells the core what the files hold, and takes note of what it knows. Call this several times
    /// in a lease period. `peers` are the other members, with their addresses.
    pub fn exchange_with(&self, core: &mut Core, peers: Vec<(MemberId, String)>) {
        self.0.has_joined.fetch_or(core.has_joined_leader(), Relaxed);
        core.handle_coverage(self.0.state.borrow().coverage);
        let consensus = ConsensusView {
            chosen: core.base().clone(),
            leader: core.leader(),
            source: core.source_of_log(),
            complained_of: core.complained_of(),
            peers,
            retention: core.retention(),
            in_stores: core.in_stores(),
        };
        if *self.0.consensus.borrow() != consensus {
            self.0.consensus.send_replace(consensus);
        }
    }

    /// Takes note of the bytes that this member's store needs free on the log's disk.
    pub fn set_store_reserve(&self, bytes: u64) {
        self.0.store_reserve.store(bytes, Relaxed);
    }

    /// What the files hold and how full the disk is, as `synod status` shows it.
    pub fn status(&self) -> HistoryStatus {
        self.0.state.borrow().status
    }

    /// Whether the outcomes can be counted on, as far as this node has noticed.
    pub fn has_outcomes(&self) -> bool {
        self.0.state.borrow().coverage.after.is_some()
    }

    /// The size of the trimmed files that are kept for reuse.
    pub fn spare_bytes(&self) -> u64 {
        self.0.files.spare_bytes()
    }

    /// The stretches of positions in the files, up to `chosen`.
    pub fn positions(&self, chosen: Position) -> Vec<(Position, Position)> {
        self.0.files.positions(chosen)
    }

    /// Reads the entries after `position` from the disk, at full speed, so that [`positions`](Self::positions)
    /// leaves out any that are damaged. This waits for the disk.
    pub fn check_after(&self, position: Position) -> io::Result<()> {
        let mut scrubber = self.0.files.scrubber_after(position);
        while scrubber.step(READ_BYTES)? {}
        Ok(())
    }

    /// A reader for one subscription.
    pub fn reader(&self) -> Reader<H> {
        Reader::new(self.0.clone())
    }

    /// The answering end of one peer's connection.
    pub fn session(&self) -> Session {
        Session::new(self.0.files.clone(), self.0.outcomes.clone())
    }

    /// Notes the transactions of an entry that has just been chosen. It never blocks.
    pub fn chosen(&self, entry: &Entry) {
        self.0.outcomes.record(entry);
        self.0.new_bytes.fetch_add(entry.bytes() as u64, Relaxed);
    }

    /// What became of a transaction that cannot lie beyond `last_chance`, if that is known.
    /// This waits for the disk.
    ///
    /// The answer is "committed" as soon as the ID is among the chosen ones. It is "aborted" only if
    /// `last_chance` is known, the outcomes are complete up to there, and the ID has no [sequel](TxnId::sequel).
    /// "Unclear" needs `last_chance` too: the client will look at its rows, so its attempt must be over.
    pub fn outcome(&self, id: TxnId, last_chance: Option<Position>) -> io::Result<Outcome> {
        // While this node was away, a forced recovery may have given its log up.
        if !self.0.has_joined.load(Relaxed) {
            return Ok(Outcome::Pending);
        }
        // An old ID may belong to a transaction that is still open, or that has only just committed.
        let is_over = last_chance.is_some_and(|last| last.0 <= self.0.outcomes.through().key);
        let outcome_of = |id| {
            self.0.outcomes.lookup(id).map(|lookup| match lookup {
                Lookup::Committed => Outcome::Committed,
                Lookup::Forgotten if is_over => Outcome::Forgotten,
                Lookup::Absent { through } if last_chance.is_some_and(|last| last <= through) => {
                    Outcome::Aborted
                }
                Lookup::Absent { .. } | Lookup::Forgotten => Outcome::Pending,
            })
        };
        let own = outcome_of(id)?;
        if own == Outcome::Committed || id == id.sequel() {
            return Ok(own);
        }
        Ok(match outcome_of(id.sequel())? {
            Outcome::Committed if is_over => Outcome::Unclear,
            Outcome::Committed => Outcome::Pending,
            sequels if own == Outcome::Aborted => sequels,
            _ => own,
        })
    }
}

impl<H: Host> Shared<H> {
    fn policy(&self) -> Policy {
        let (retention, archived) = {
            let consensus = self.consensus.borrow();
            let archives = consensus.chosen.membership.archives().values();
            (consensus.retention, archives.filter_map(|archive| archive.archived).min())
        };
        let demands = Demands {
            archived,
            store_reserve: self.store_reserve.load(Relaxed),
            bytes_per_second: self.bytes_per_second.load(Relaxed),
        };
        let disk = self.files.space().ok();
        let disk = disk.map(|disk| DiskSpace::new(disk.total, disk.free, self.settings.disk_reserve));
        Policy::new(&self.settings, retention, demands, self.files.files(), self.files.spare_bytes(), disk)
    }

    /// Whether stores have flushed `position`, so that the cluster can do without its entry here.
    fn is_flushed(&self, position: Position) -> bool {
        position <= self.consensus.borrow().in_stores
    }

    /// Whether a hole, or a part of one, should be filled.
    fn is_wanted(&self, policy: &Policy, span: Span) -> bool {
        !span.is_empty() && span.through.index > self.trimmed.load(Relaxed) && policy.keeps(span.through)
    }

    /// Whether a hole counts as missing: the policy wants it, and either no store has flushed its entries or
    /// a peer may still have them. Old entries are kept for members that lag, but once every peer has trimmed
    /// them there is nothing to wait for.
    fn is_missing(&self, policy: &Policy, hole: Span) -> bool {
        let holds = |other: &Span| other.after <= hole.after && hole.through <= other.through;
        let is_gone =
            self.is_flushed(Position(hole.through.key)) && self.unobtainable.lock().iter().any(holds);
        self.is_wanted(policy, hole) && !is_gone
    }

    /// The other members, in the order in which to ask them. The leader comes late, since it has the
    /// least time to spare. Those that were silent come last, since each costs seconds of waiting, and just
    /// before them those that routers cannot reach. A new leader begins with the source of its log, since writes
    /// may be waiting for its store.
    fn peers(&self) -> Vec<(MemberId, String)> {
        let consensus = self.consensus.borrow();
        let (mut peers, silent) = (consensus.peers.clone(), self.silent.lock());
        peers.sort_by_key(|&(id, _)| {
            let is_doubtful = consensus.complained_of.contains(&id);
            (silent.contains(&id), is_doubtful, Some(id) != consensus.source, Some(id) == consensus.leader)
        });
        peers
    }

    /// Whether [`peers`](Self::peers) can be trusted to list every member. At the start it is empty, and
    /// without a leader the membership may be an old one.
    fn knows_every_peer(&self) -> bool {
        let consensus = self.consensus.borrow();
        consensus.leader.is_some() && consensus.peers.len() + 1 >= consensus.chosen.membership.members().len()
    }

    /// Whether these peers and this node include a majority of the voters. Members without a vote do
    /// not count: after a forced recovery most members may be such, and be gone for good.
    fn is_majority_with(&self, peers: &[MemberId]) -> bool {
        let voters = self.consensus.borrow().chosen.membership.voters().count();
        2 * self.voters_besides(peers) < voters
    }

    /// How many voters are neither this node nor among `peers`.
    fn voters_besides(&self, peers: &[MemberId]) -> usize {
        let consensus = self.consensus.borrow();
        let is_other =
            |member| consensus.peers.iter().any(|(peer, _)| *peer == member) && !peers.contains(&member);
        consensus.chosen.membership.voters().filter(|voter| is_other(voter.member)).count()
    }

    fn report_damage(&self) {
        for (file, span) in self.files.take_damage() {
            self.host.count_damage();
            let (first, last) = (span.after.index + 1, span.through.index);
            tracing::warn!(
                "log file {file} is damaged or missing at slots {first} to {last}; peers will supply them"
            );
        }
    }

    fn publish(&self) {
        let (as_of, policy, holes) = (self.files.chosen(), self.policy(), self.files.holes());
        let leading = holes.first().filter(|hole| hole.after == synod_storage::FOUNDING);
        let trimmed = Position(leading.map_or(0, |hole| hole.through.key));
        let whole_after = Position(holes.last().map_or(0, |hole| hole.through.key));
        let needed = policy.retention.needed.0;
        let missing = holes.iter().filter(|&&hole| self.is_missing(&policy, hole));
        let status = HistoryStatus {
            trimmed,
            whole_after,
            missing: missing.map(|hole| hole.through.key.saturating_sub(hole.after.key.max(needed))).sum(),
            bytes: policy.bytes(),
            disk: policy.disk,
            profile: policy.profile(trimmed),
        };
        let has_outcomes = outcomes::are_safe(self, &Spans::from(holes));
        let coverage = Coverage { after: has_outcomes.then_some(whole_after), as_of };
        self.state.send_replace(State { coverage, status });
    }

    /// Waits until there may be new work.
    async fn rest(&self, consensus: &mut watch::Receiver<ConsensusView>) {
        if host::timeout(&self.host, IDLE_TICK, consensus.changed()).await.is_some() {
            self.host.sleep(TICK).await;
        }
    }
}
