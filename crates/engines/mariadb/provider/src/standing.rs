//! Where this member stands in its cluster, as far as the runtime knows, and what to tell a client who expects otherwise.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use synod_mariadb_server::following;
use synod_runtime::{Admission, Role, Runtime};
use synod_types::MemberId;
use tokio::sync::SetOnce;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::commit::sequencer::Sequencer;
use crate::engine::MariaDb;
use crate::session;

pub struct Standing {
    member: MemberId,
    /// Is set once the start is over: to `None` if the server replays, or was stopped before the runtime had started.
    pub started: SetOnce<Option<Runtime<MariaDb>>>,
    /// Whether a write has found that the cluster follows no other server. It never begins to.
    is_cut_over: AtomicBool,
}

impl Standing {
    pub fn new(member: MemberId) -> Self {
        Self { member, started: SetOnce::new(), is_cut_over: false.into() }
    }

    /// The runtime, once it has started.
    pub fn runtime(&self) -> Option<&Runtime<MariaDb>> {
        self.started.get()?.as_ref()
    }

    /// Whether another member holds the lease, as far as the local log node knows.
    pub fn follows_another(&self) -> bool {
        let holder = self.runtime().and_then(Runtime::lease_holder);
        holder.is_some_and(|(member, _)| member != self.member)
    }

    /// Whether the cluster may be waiting for this member to become its primary.
    pub fn is_lease_open(&self) -> bool {
        !self.follows_another() && !self.is_primary()
    }

    /// The term in which the thread's session may write.
    pub fn sequencer_for(&self, thread: &Thread) -> Result<Arc<Sequencer>, ClientError> {
        let sequencer = self.term_of(thread)?;
        if !self.is_cut_over.load(Relaxed) {
            if !following::may_be_following(".".as_ref()) {
                self.is_cut_over.store(true, Relaxed);
            } else if thread.user() != following::ACCOUNT {
                let why = "nothing was committed: this cluster follows the server that it adopts, until `synod cut-over`";
                return Err(ClientError::new(client_error::NOT_PRIMARY, why));
            }
        }
        Ok(sequencer)
    }

    /// The term in which the thread's session was opened, if this member is still the primary in it.
    pub fn term_of(&self, thread: &Thread) -> Result<Arc<Sequencer>, ClientError> {
        let admission = session::with(thread, |local| local.session.admission(self)).ok();
        let sequencer = admission.filter(|it| !it.is_over()).and_then(|it| it.primary().cloned());
        sequencer.ok_or_else(|| self.not_primary())
    }

    pub fn is_primary(&self) -> bool {
        self.runtime().is_some_and(|runtime| runtime.role() == Role::Primary)
    }

    pub fn not_primary(&self) -> ClientError {
        let primary = self.runtime().and_then(Runtime::primary).filter(|it| it.member != self.member);
        let hint = primary.map(|it| format!("; member {} is, at {}", it.member, it.sql)).unwrap_or_default();
        ClientError::new(
            client_error::NOT_PRIMARY,
            format!("nothing was committed: this is not the primary{hint}"),
        )
    }

    /// The error for a session whose role is over.
    pub fn role_changed(&self, admission: &Admission<MariaDb>) -> ClientError {
        match admission.primary() {
            Some(_) => self.not_primary(),
            None => {
                ClientError::new(client_error::UNAVAILABLE, "this member's role has changed; connect again")
            }
        }
    }
}
