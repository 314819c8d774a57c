//! The state that the supervisor publishes, and that sessions, the store port and metrics read.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use synod_client::View;
use synod_types::{Epoch, Position, Tip};
use tokio::sync::{Notify, watch};

use crate::compare::Shared;
use crate::dispute::{Dispute, Mismatch, ProvenanceFile};
use crate::last_call::{AtWork, LastCall};
use crate::port::approval::LastApproval;
use crate::pressure::Pressure;
use crate::progress::Meter;
use crate::{Engine, Error, Holdup, KeptRows, Lineage};

/// What a store is to its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It serves nothing: it is rejoining, catching up or being rebuilt.
    Recovering,
    /// It serves reads.
    Replica,
    /// It serves reads and writes.
    Primary,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Recovering => "recovering",
            Self::Replica => "replica",
            Self::Primary => "primary",
        })
    }
}

/// A session's permission to use the store in the role that it had when the session was opened.
///
/// Once it is over, answer the requests already received, and close the session. That way a session on a
/// primary never turns silently into one on a replica, nor the other way round.
pub struct Admission<E: Engine>(Arc<RoleState<E>>);

impl<E: Engine> Clone for Admission<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

struct RoleState<E: Engine> {
    engine: E,
    primary: Option<E::Writer>,
    over: AtomicBool,
    ended: Notify,
    last_call: Arc<LastCall>,
}

impl<E: Engine> Admission<E> {
    /// The database. A rebuild replaces it, and ends the admission.
    pub fn engine(&self) -> &E {
        &self.0.engine
    }

    /// The right to write, if the session was opened on the primary. It outlives the lease, so that
    /// writes are refused and commits in flight get their answer.
    pub fn primary(&self) -> Option<&E::Writer> {
        self.0.primary.as_ref()
    }

    /// Whether the store has left the role since.
    pub fn is_over(&self) -> bool {
        self.0.over.load(Acquire)
    }

    /// Call this as a request arrives outside a transaction, and keep the result until the session is idle outside one again.
    /// A planned change of primary waits for that. `None` means that one has begun, and the request is to be refused.
    pub fn begin_work(&self) -> Option<AtWork> {
        self.0.last_call.begin_work()
    }

    /// Whether a planned change of primary has begun. The store must then no longer pass for the primary with a router.
    pub fn is_ending(&self) -> bool {
        self.0.last_call.is_made()
    }

    /// Lets no session begin work, and says whether any is still at work.
    pub(crate) fn make_last_call(&self) -> bool {
        self.0.last_call.make()
    }

    /// Waits until [`is_over`](Self::is_over).
    pub async fn ended(&self) {
        let ended = self.0.ended.notified();
        if !self.is_over() {
            ended.await;
        }
    }
}

/// How far the store is behind its log node. It is measured once a lease period.
#[derive(Default)]
pub(crate) struct Lag {
    /// Transactions chosen and not yet applied.
    pub meter: Meter,
    /// The bytes applied since it was last fresh.
    pub catch_up_bytes: u64,
    /// Its [lag](synod_types::Readiness::lag), unless the log node did not say.
    pub time: Option<Duration>,
    /// The log node hears from a primary.
    pub has_primary: bool,
    /// It does, and the lag is under a lease period.
    pub is_fresh: bool,
    /// The log node leads, and knows of other voters, of which none is ready.
    pub lacks_successor: bool,
}

/// How a primary's commits are getting on. It is measured at each renewal of the lease.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flow {
    pub holdup: Option<Holdup>,
    /// Commits have waited for a replica within the last lease period.
    pub is_paced: bool,
    /// From when on another member may have taken over, unless the log node is heard again.
    pub doubtful_from: Option<std::time::Instant>,
}

/// A checkpoint on its way here.
pub(crate) struct Rebuild {
    pub position: Position,
    /// In bytes.
    pub meter: Meter,
    /// The transfer waits, because what is left of it does not fit on the disk.
    pub lacks_room: bool,
}

impl Rebuild {
    pub fn new(position: Position, meter: Meter) -> Self {
        Self { position, meter, lacks_room: false }
    }
}

/// Whether the rows can follow the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Following,
    /// The next record does not fit them.
    Stopped,
    /// They contradict an operator's ruling, in this way.
    Overruled(String),
}

pub(crate) struct State<E: Engine> {
    engine: RwLock<E>,
    admission: Mutex<Option<Admission<E>>>,
    role: watch::Sender<Role>,
    /// The local log node's view; `None` while it is silent.
    pub view: watch::Receiver<Option<View>>,
    pub lag: Mutex<Lag>,
    pub refusals: Mutex<crate::holdup::Refusals>,
    pub flow: Mutex<Flow>,
    pub pressure: Mutex<Pressure>,
    pub rebuild: Mutex<Option<Rebuild>>,
    /// The applied position at the last time that no peer could send a checkpoint.
    pub no_donor_at: Mutex<Option<Position>>,
    /// The rows are a copy of a stopped store's files, and are not used yet.
    pub has_stopped_copy: Mutex<bool>,
    /// They are a copy of a running store's files, and nobody has vouched for them.
    pub may_be_torn: Mutex<bool>,
    /// A peer has been told that no rows are to be had here, so it may have taken a copy of its own into use.
    pub has_denied_rows: Mutex<bool>,
    pub comparison: Shared,
    /// The folders of rows that were set aside, as last listed.
    pub kept: Mutex<Vec<KeptRows>>,
    pub provenance: ProvenanceFile,
    pub condition: Mutex<Condition>,
    /// The engine has not been given anything beyond this position to apply.
    pub given: Mutex<Position>,
    /// The last transaction of the last batch that it was given as a replica.
    pub last_given: Mutex<Tip>,
    /// The log of this epoch is known to hold all that the rows have been given.
    pub borne_out_by: Mutex<Epoch>,
    /// The records that this store or another cannot apply.
    pub disputes: watch::Sender<Vec<Dispute>>,
    /// Notified when a store says that there is such a record.
    pub objection: Notify,
    pub approval: LastApproval,
    /// Set to have the store hand over and stop.
    pub stopping: watch::Sender<bool>,
    /// Set once: `Ok` after a clean stop.
    pub end: watch::Sender<Option<Result<(), Error>>>,
}

impl<E: Engine> State<E> {
    pub fn new(engine: E, view: watch::Receiver<Option<View>>, provenance: ProvenanceFile) -> Self {
        provenance.reload(engine.position());
        Self {
            given: Mutex::new(engine.position()),
            last_given: Mutex::default(),
            borne_out_by: Mutex::default(),
            engine: RwLock::new(engine),
            admission: Mutex::default(),
            role: watch::Sender::new(Role::Recovering),
            view,
            lag: Mutex::default(),
            refusals: Mutex::default(),
            flow: Mutex::default(),
            pressure: Mutex::default(),
            rebuild: Mutex::default(),
            no_donor_at: Mutex::default(),
            has_stopped_copy: Mutex::default(),
            may_be_torn: Mutex::default(),
            has_denied_rows: Mutex::default(),
            comparison: Shared::default(),
            kept: Mutex::default(),
            provenance,
            condition: Mutex::new(Condition::Following),
            disputes: watch::Sender::default(),
            objection: Notify::new(),
            approval: LastApproval::default(),
            stopping: watch::Sender::new(false),
            end: watch::Sender::new(None),
        }
    }

    pub fn engine(&self) -> E {
        self.engine.read().clone()
    }

    pub fn replace_engine(&self, engine: E) {
        assert_eq!(self.role(), Role::Recovering, "rows are replaced only while none are served");
        // The provenance goes first, so that a copy is never seen with that of the rows which it replaces.
        self.provenance.reload(engine.position());
        *self.condition.lock() = Condition::Following;
        *self.given.lock() = engine.position();
        (*self.last_given.lock(), *self.borne_out_by.lock()) = Default::default();
        *self.engine.write() = engine;
    }

    /// Where the rows end, and where they will once the engine has applied what it was given, if that is further on.
    pub fn tips(&self) -> Vec<Tip> {
        let (given, applied) = (*self.last_given.lock(), self.engine().applied());
        if given.position > applied.position { vec![applied, given] } else { vec![applied] }
    }

    /// Whether the rows wait to be replaced, since they may lack commits or contradict a ruling.
    pub fn may_never_serve(&self) -> bool {
        *self.may_be_torn.lock() || matches!(*self.condition.lock(), Condition::Overruled(_))
    }

    /// The record that the rows could not apply.
    pub fn mismatch(&self) -> Option<Mismatch> {
        self.provenance.look(|it| it.mismatch.clone())
    }

    /// Whose faults the rows may have inherited.
    pub fn lineage(&self) -> Lineage {
        let mut lineage = self.provenance.lineage();
        if self.comparison.has_cleared(lineage.id) {
            lineage.donors.clear();
        }
        lineage
    }

    /// The first dispute that meets `condition`.
    pub fn find_dispute(&self, condition: impl Fn(&Dispute) -> bool) -> Option<Dispute> {
        self.disputes.borrow().iter().find(|it| condition(it)).cloned()
    }

    pub fn role(&self) -> Role {
        *self.role.borrow()
    }

    pub fn watch_role(&self) -> watch::Receiver<Role> {
        self.role.subscribe()
    }

    pub fn admission(&self) -> Option<Admission<E>> {
        self.admission.lock().clone()
    }

    /// Lets sessions in: as the primary, or else as a replica.
    pub fn serve(&self, primary: Option<E::Writer>) {
        let role = if primary.is_some() { Role::Primary } else { Role::Replica };
        let state = RoleState {
            engine: self.engine(),
            primary,
            over: false.into(),
            ended: Notify::new(),
            last_call: Arc::default(),
        };
        self.change(role, Some(Admission(Arc::new(state))));
    }

    /// Lets no session in.
    pub fn withdraw(&self) {
        self.change(Role::Recovering, None);
    }

    fn change(&self, role: Role, admission: Option<Admission<E>>) {
        let former = std::mem::replace(&mut *self.admission.lock(), admission);
        self.role.send_if_modified(|known| std::mem::replace(known, role) != role);
        if let Some(Admission(state)) = former {
            state.over.store(true, Release);
            state.ended.notify_waiters();
        }
    }

    /// Ends the store's run. Only the first call has any effect.
    pub fn finish(&self, end: Result<(), Error>) {
        self.end.send_if_modified(|known| known.is_none() && known.replace(end).is_none());
    }

    pub async fn finished(&self) -> Result<(), Error> {
        let mut end = self.end.subscribe();
        let end = end.wait_for(Option::is_some).await.expect("the sender is held here");
        end.clone().expect("waited for")
    }

    pub async fn stop_requested(&self) {
        let _ = self.stopping.subscribe().wait_for(|stopping| *stopping).await;
    }
}
