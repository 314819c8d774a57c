//! What must happen before a session's messages may leave.
//!
//! All that decides how long an answer waits is here. Today any answer that could reveal something waits for all WAL so far,
//! and for a confirmation of its own. [`Debt::pay`] is where it can learn to wait only for the commits that the answer
//! rests on, and to reuse one confirmation for a whole transaction.

use synod_postgres_shared::{Lsn, Slot};

use crate::ffi::{server, wal};
use crate::store::{self, Confirmation};

/// The debt of the messages that are held.
#[derive(Clone, Copy)]
pub struct Debt {
    /// Where the session's last commit ends. Once that is chosen, so is all that the session had seen before it. It also
    /// proves that the server was still the primary then.
    commit: Lsn,
    /// Whether a message since that commit may reveal something.
    has_read: bool,
    /// Whether the commit was the last thing to happen, so that a command's tag can only be about that.
    has_just_committed: bool,
}

impl Debt {
    pub const NONE: Self = Self { commit: Lsn(0), has_read: false, has_just_committed: false };

    /// After a transaction that has ended with a commit record at `commit`, or without one.
    pub fn after_transaction(self, commit: Option<Lsn>) -> Self {
        match commit {
            Some(commit) => Self { commit, has_read: false, has_just_committed: true },
            None => Self { has_read: true, has_just_committed: false, ..self },
        }
    }

    /// After one more message.
    pub fn after_message(self, kind: u8, body: &[u8]) -> Self {
        let is_harmless = match kind {
            b'C' => self.has_just_committed || body == b"BEGIN\0" || is_vouched_for_by_commit(body),
            // These say that a request was parsed, bound or closed, that it has no rows, and that the next may come.
            b'1' | b'2' | b'3' | b'n' | b'Z' => true,
            _ => false,
        };
        Self { has_read: self.has_read || !is_harmless, has_just_committed: false, ..self }
    }

    /// Waits until the messages may leave a primary, and returns what is left. `slot` shows the store what it waits for.
    pub fn pay(self, slot: Option<&Slot>) -> Self {
        let confirmation = self.has_read.then(Confirmation::request);
        let rests_on = if self.has_read { wal::reserved() } else { self.commit };
        if let Some(slot) = slot {
            slot.answering.set(rests_on);
        }
        store::wait_chosen(rests_on);
        if let Some(confirmation) = confirmation {
            confirmation.wait();
        }
        Self { has_just_committed: self.has_just_committed, ..Self::NONE }
    }
}

/// Whether `tag` says that an open transaction has changed rows. That promises nothing until its commit is answered.
fn is_vouched_for_by_commit(tag: &[u8]) -> bool {
    [b"INSERT ", b"UPDATE ", b"DELETE "].iter().any(|verb| tag.starts_with(*verb))
        && !tag.ends_with(b" 0\0")
        && server::has_xid()
}
