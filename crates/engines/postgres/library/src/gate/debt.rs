//! What must happen before a session's messages may leave.
//!
//! A message waits for two things. All WAL so far must be chosen, since even a row that is missing from a result may be missing
//! because of the latest commit. And a majority must confirm that no later primary had acknowledged anything when the request
//! arrived. [`Debt::after_message`] lists the few that need not wait.

use synod_postgres_shared::{Lsn, Slot};

use super::freshness::Freshness;
use crate::ffi::{server, wal};
use crate::{planted, store};

/// The tags that say nothing about rows. What a transaction owes is added as it ends.
const TRANSACTION_TAGS: [&[u8]; 6] =
    [b"BEGIN\0", b"START TRANSACTION\0", b"SAVEPOINT\0", b"RELEASE\0", b"ROLLBACK\0", b"COMMIT\0"];

/// The debt of the messages that are held.
#[derive(Clone, Copy)]
pub struct Debt {
    /// Where the session's last commit ends. Once that is chosen, so is all that the session had seen before it. It also
    /// proves that the server was still the primary then.
    commit: Lsn,
    /// Whether a message since that commit must wait.
    is_due: bool,
    /// Whether the answer that ends the open transaction must, whatever it says.
    is_due_at_end: bool,
    /// Whether only the last message must, and that describes the columns of a result.
    is_due_for_columns: bool,
    /// Whether the next message is an error that says nothing about rows.
    is_excused: bool,
    freshness: Freshness,
}

impl Debt {
    pub const NONE: Self = Self {
        commit: Lsn(0),
        is_due: false,
        is_due_at_end: false,
        is_due_for_columns: false,
        is_excused: false,
        freshness: Freshness::NEW,
    };

    /// After bytes have come from the client.
    pub fn after_receiving(self) -> Self {
        Self { freshness: self.freshness.after_receiving(), ..self }
    }

    /// After a transaction whose commit record ends at `commit`.
    pub fn after_commit(self, commit: Lsn) -> Self {
        Self { commit, is_due: false, ..self.after_transaction(false) }
    }

    /// After any other transaction. One that has been prepared, or has only sent a notification, still `has_effects`.
    pub fn after_transaction(self, has_effects: bool) -> Self {
        let is_due = self.is_due || self.is_due_at_end || has_effects;
        Self {
            is_due,
            is_due_at_end: false,
            is_due_for_columns: false,
            freshness: self.freshness.after_transaction(),
            ..self
        }
    }

    /// Before the error of a statement that has only waited, in vain. Its columns are those of that function.
    pub fn before_timeout(self) -> Self {
        Self { is_due: self.is_due && !self.is_due_for_columns, is_excused: true, ..self }
    }

    /// After one more message.
    pub fn after_message(mut self, kind: u8, body: &[u8]) -> Self {
        self.is_due_for_columns = kind == b'T' && !self.is_due;
        let is_excused = std::mem::take(&mut self.is_excused);
        match kind {
            b'E' if is_excused => self,
            // These say that a request was parsed, bound or closed, that it has no rows, and that the next may come.
            b'1' | b'2' | b'3' | b'n' | b'Z' => self,
            b'C' if TRANSACTION_TAGS.contains(&body) => self,
            b'C' if counts_uncommitted_rows(body) => Self { is_due_at_end: true, ..self },
            // The query of a cursor `WITH HOLD` is run by the `COMMIT`.
            b'C' if body == b"DECLARE CURSOR\0" => Self { is_due: true, is_due_at_end: true, ..self },
            _ => Self { is_due: true, ..self },
        }
    }

    /// Waits until the messages may leave a primary, and returns what is left. `slot` shows the store what it waits for.
    pub fn pay(mut self, slot: Option<&Slot>) -> Self {
        let rests_on = if self.is_due { wal::reserved() } else { self.commit };
        if let Some(slot) = slot {
            slot.answering.set(rests_on);
        }
        let confirmation = self.freshness.before_answer(self.is_due.then_some(rests_on));
        store::wait_chosen(rests_on);
        if let Some(confirmation) = confirmation.filter(|_| !planted::is_on("no-confirmation")) {
            confirmation.wait();
        }
        Self { commit: Lsn(0), is_due: false, ..self }
    }
}

/// Whether `tag` says that an open transaction has changed rows. That promises nothing until its end is answered.
fn counts_uncommitted_rows(tag: &[u8]) -> bool {
    [b"INSERT ", b"UPDATE ", b"DELETE "].iter().any(|verb| tag.starts_with(*verb))
        && !tag.ends_with(b" 0\0")
        && server::has_xid()
}
