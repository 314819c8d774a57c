//! The state that the supervisor publishes, and that sessions, the store port and metrics read.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use synod_client::View;
use synod_store::{Primary, Store};
use synod_types::Position;
use tokio::sync::{Notify, watch};

use crate::Error;
use crate::pressure::Pressure;
use crate::progress::Meter;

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
#[derive(Clone)]
pub struct Admission(Arc<RoleState>);

struct RoleState {
    store: Store,
    primary: Option<Primary>,
    over: AtomicBool,
    ended: Notify,
}

impl Admission {
    /// The rows. A rebuild replaces the store, and ends the admission.
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// The right to write, if the session was opened on the primary. It outlives the lease, so that
    /// writes are refused and commits in flight get their answer.
    pub fn primary(&self) -> Option<&Primary> {
        self.0.primary.as_ref()
    }

    /// Whether the store has left the role since.
    pub fn is_over(&self) -> bool {
        self.0.over.load(Acquire)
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
    /// What the log node had chosen at the measurement before last, which is at least a period ago.
    pub due: Position,
    /// The log node hears from a primary, and what is due is applied.
    pub is_fresh: bool,
}

/// A checkpoint on its way here.
pub(crate) struct Rebuild {
    pub position: Position,
    /// In bytes.
    pub meter: Meter,
}

pub(crate) struct State {
    store: RwLock<Store>,
    admission: Mutex<Option<Admission>>,
    role: watch::Sender<Role>,
    /// The local log node's view; `None` while it is silent.
    pub view: watch::Receiver<Option<View>>,
    pub lag: Mutex<Lag>,
    pub pressure: Mutex<Pressure>,
    pub rebuild: Mutex<Option<Rebuild>>,
    /// The applied position at the last time that no peer could send a checkpoint.
    pub no_donor_at: Mutex<Option<Position>>,
    /// Set to have the store hand over and stop.
    pub stopping: watch::Sender<bool>,
    /// Set once: `Ok` after a clean stop.
    pub end: watch::Sender<Option<Result<(), Error>>>,
}

impl State {
    pub fn new(store: Store, view: watch::Receiver<Option<View>>) -> Self {
        Self {
            store: RwLock::new(store),
            admission: Mutex::default(),
            role: watch::Sender::new(Role::Recovering),
            view,
            lag: Mutex::default(),
            pressure: Mutex::default(),
            rebuild: Mutex::default(),
            no_donor_at: Mutex::default(),
            stopping: watch::Sender::new(false),
            end: watch::Sender::new(None),
        }
    }

    pub fn store(&self) -> Store {
        self.store.read().clone()
    }

    pub fn replace_store(&self, store: Store) {
        assert_eq!(self.role(), Role::Recovering, "rows are replaced only while none are served");
        *self.store.write() = store;
    }

    pub fn role(&self) -> Role {
        *self.role.borrow()
    }

    pub fn watch_role(&self) -> watch::Receiver<Role> {
        self.role.subscribe()
    }

    pub fn admission(&self) -> Option<Admission> {
        self.admission.lock().clone()
    }

    /// Lets sessions in: as the primary, or else as a replica.
    pub fn serve(&self, primary: Option<Primary>) {
        let role = if primary.is_some() { Role::Primary } else { Role::Replica };
        let state = RoleState { store: self.store(), primary, over: false.into(), ended: Notify::new() };
        self.change(role, Some(Admission(Arc::new(state))));
    }

    /// Lets no session in.
    pub fn withdraw(&self) {
        self.change(Role::Recovering, None);
    }

    fn change(&self, role: Role, admission: Option<Admission>) {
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
