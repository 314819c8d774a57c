//! What other threads can see of a session, and the list of all sessions.

use std::collections::HashMap;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use synod_config::{Access, User};
use synod_runtime::Admission;
use synod_types::TxnId;
use wsrep::Thread;

use crate::client_error::ClientError;
use crate::engine::MariaDb;
use crate::session::with;
use crate::standing::Standing;
use crate::state::ProviderState;

/// The part of a session that other threads look at.
pub struct Session {
    pub connection: u64,
    pub user: String,
    /// A session on the socket file is the machine owner's, or a backup's, and outlives a change of role.
    pub is_remote: bool,
    pub(super) admission: OnceLock<Admission<MariaDb>>,
    /// It is remote, and is no longer waiting for this member's promotion.
    pub(super) wants_role: AtomicBool,
    /// It has begun a statement while the member had no role, so its client may take the member to be recovering.
    pub(super) has_seen_recovery: AtomicBool,
    is_fenced: AtomicBool,
    /// The number of its latest doubtful ID, or 0, while it does work that may be another client's. A lookup waits for that.
    spared: AtomicU64,
    /// It may hold a lock that the server does not break for a schema change or an applier.
    pub(super) holds_locks: AtomicBool,
    /// It is remote, and its request or its `LOCK TABLES` has locked a [system table](crate::schema::system_tables).
    pub uses_system_tables: AtomicBool,
    is_evicted: AtomicBool,
    /// Whether a read-only user is logged in now.
    is_reader: AtomicBool,
    pub(super) is_busy: AtomicBool,
    /// The current request has tried to commit, so the client needs its answer.
    pub(super) is_owed_answer: AtomicBool,
    /// Its answer waits for the log, or has waited in vain.
    pub(super) is_at_gate: AtomicBool,
}

impl Session {
    pub(super) fn new(thread: &Thread) -> Self {
        Self {
            connection: thread.connection(),
            user: thread.user(),
            is_remote: thread.is_remote(),
            admission: OnceLock::new(),
            wants_role: false.into(),
            has_seen_recovery: false.into(),
            is_fenced: false.into(),
            spared: 0.into(),
            holds_locks: false.into(),
            uses_system_tables: false.into(),
            is_evicted: false.into(),
            is_reader: false.into(),
            is_busy: false.into(),
            is_owed_answer: false.into(),
            is_at_gate: false.into(),
        }
    }

    /// The role that the session belongs to: the first that the member has had since it was opened.
    pub fn admission(&self, standing: &Standing) -> Result<Admission<MariaDb>, ClientError> {
        if let Some(admission) = self.admission.get() {
            return Ok(admission.clone());
        }
        let current = standing
            .runtime()
            .and_then(|runtime| runtime.admit().ok())
            .ok_or_else(ClientError::recovering)?;
        Ok(if self.is_remote { self.admission.get_or_init(|| current).clone() } else { current })
    }

    pub fn fence(&self) {
        self.is_fenced.store(true, SeqCst);
    }

    pub(super) fn spare(&self, id: Option<TxnId>) {
        self.spared.store(id.map_or(0, |it| it.number), Release);
    }

    pub fn is_spared(&self, number: u64) -> bool {
        self.spared.load(SeqCst) >= number
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(SeqCst)
    }

    pub fn holds_locks(&self) -> bool {
        self.holds_locks.load(SeqCst)
    }

    /// Has it closed, to free its locks.
    pub fn evict(&self) {
        self.is_evicted.store(true, SeqCst);
    }

    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(SeqCst)
    }

    pub fn is_reader(&self) -> bool {
        self.is_reader.load(SeqCst)
    }

    pub(super) fn note_user(&self, provider: &ProviderState, thread: &Thread, name: &str) {
        let is_read_only = |user: &User| user.access == Access::ReadOnly && user.name == name;
        self.is_reader.store(self.is_remote && provider.config.users.iter().any(is_read_only), SeqCst);
        thread.set_reader(self.is_reader());
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(SeqCst)
    }

    pub fn is_owed_answer(&self) -> bool {
        self.is_owed_answer.load(SeqCst)
    }

    pub fn is_at_gate(&self) -> bool {
        self.is_at_gate.load(SeqCst)
    }

    pub fn owe_answer(&self) {
        self.is_owed_answer.store(true, SeqCst);
    }

    /// Whether it has seen the member recover, and that is over.
    pub(super) fn has_outlived_recovery(&self) -> bool {
        self.has_seen_recovery.load(SeqCst) && self.admission.get().is_some()
    }

    /// Whether it must be closed.
    pub fn is_over(&self) -> bool {
        self.is_fenced()
            || self.is_evicted()
            || self.has_outlived_recovery()
            || self.admission.get().is_some_and(Admission::is_over)
    }
}

/// The sessions of all clients.
#[derive(Default)]
pub struct Sessions(Mutex<HashMap<u64, Arc<Session>>>);

impl Sessions {
    pub fn matching(&self, condition: impl Fn(&Session) -> bool) -> Vec<Arc<Session>> {
        self.0.lock().values().filter(|session| condition(session)).cloned().collect()
    }

    /// Gives the role that has just begun to the sessions that were opened while there was none, so that they end with it.
    /// Those that have seen the recovery end now.
    pub fn admit(&self, admission: &Admission<MariaDb>) {
        for session in self.matching(|session| session.wants_role.load(SeqCst)) {
            session.admission.get_or_init(|| admission.clone());
        }
    }

    pub(super) fn add(&self, session: Arc<Session>) {
        self.0.lock().insert(session.connection, session);
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn forget(&self, connection: u64) {
        self.0.lock().remove(&connection);
    }
}

/// On the primary, gives a session its role before it is greeted. The router relays no other, so none of its sessions can
/// turn into a replica's during the login.
pub fn admit_if_primary(provider: &ProviderState, thread: &Thread) -> bool {
    let admission = provider
        .standing
        .runtime()
        .and_then(|it| it.admit().ok())
        .filter(|it| it.primary().is_some() && !it.is_ending());
    admission.is_some_and(|it| with(thread, |local| local.session.admission.set(it).is_ok()))
}
