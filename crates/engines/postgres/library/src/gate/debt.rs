//! What must happen before a session's messages may leave.
//!
//! A message that could reveal something waits for two things. The WAL that it rests on must be chosen, and a majority must
//! confirm that no later primary had acknowledged anything when the request arrived. Unless [`basis`] knows better, a message
//! rests on all WAL so far.

use synod_postgres_shared::{Lsn, Slot};

use super::basis;
use super::freshness::Freshness;
use crate::ffi::{server, wal};
use crate::{planted, store};

/// The tags that say nothing about rows. What a commit owes is added as its transaction ends.
const TRANSACTION_TAGS: [&[u8]; 6] =
    [b"BEGIN\0", b"START TRANSACTION\0", b"SAVEPOINT\0", b"RELEASE\0", b"ROLLBACK\0", b"COMMIT\0"];

/// What a message could reveal, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reveals {
    Nothing,
    /// The catalogs, rows that were found by their keys, and whatever statements have seen that have ended.
    Basis,
    Anything,
}

/// What has happened since the last message, or in it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Latest {
    Commit,
    KeyedRowFound,
    KeyedRowSent,
    Other,
}

/// The debt of the messages that are held.
#[derive(Clone, Copy)]
pub struct Debt {
    /// Where the session's last commit ends. Once that is chosen, so is all that the session had seen before it. It also
    /// proves that the server was still the primary then.
    commit: Lsn,
    /// The most that a message since that commit could reveal.
    reveals: Reveals,
    latest: Latest,
    freshness: Freshness,
}

impl Debt {
    pub const NONE: Self =
        Self { commit: Lsn(0), reveals: Reveals::Nothing, latest: Latest::Other, freshness: Freshness::NEW };

    /// After bytes have come from the client.
    pub fn after_receiving(self) -> Self {
        Self { freshness: self.freshness.after_receiving(), ..self }
    }

    /// After a transaction whose commit record ends at `commit`.
    pub fn after_commit(self, commit: Lsn) -> Self {
        Self { commit, reveals: Reveals::Nothing, latest: Latest::Commit, ..self.after_transaction(false) }
    }

    /// After any other transaction. One that has been prepared, or has only sent a notification, still `has_effects`.
    pub fn after_transaction(self, has_effects: bool) -> Self {
        let reveals = if has_effects { Reveals::Anything } else { self.reveals };
        // Outside `BEGIN`, a query's transaction ends between its row and its tag.
        let latest = if self.latest == Latest::KeyedRowSent { self.latest } else { Latest::Other };
        Self { reveals, latest, freshness: self.freshness.after_transaction(), ..self }
    }

    /// Before the server sends a row that it has found by its key.
    pub fn before_keyed_row(self) -> Self {
        Self { latest: Latest::KeyedRowFound, ..self }
    }

    /// After one more message.
    pub fn after_message(self, kind: u8, body: &[u8]) -> Self {
        let is_keyed_row = kind == b'D' && self.latest == Latest::KeyedRowFound;
        let reveals = match kind {
            b'C' if self.latest == Latest::Commit => Reveals::Nothing,
            b'C' if TRANSACTION_TAGS.contains(&body) || is_vouched_for_by_commit(body) => Reveals::Nothing,
            // These say that a request was parsed, bound or closed, that it has no rows, and that the next may come.
            b'1' | b'2' | b'3' | b'n' | b'Z' => Reveals::Nothing,
            // These describe columns and parameters.
            b'T' | b't' => Reveals::Basis,
            b'D' if is_keyed_row || server::sends_returned_rows() => Reveals::Basis,
            b'C' if self.latest == Latest::KeyedRowSent && body == b"SELECT 1\0" => Reveals::Basis,
            _ => Reveals::Anything,
        };
        let latest = if is_keyed_row { Latest::KeyedRowSent } else { Latest::Other };
        Self { reveals: self.reveals.max(reveals), latest, ..self }
    }

    /// Waits until the messages may leave a primary, and returns what is left. `slot` shows the store what it waits for.
    pub fn pay(mut self, slot: Option<&Slot>) -> Self {
        let basis = basis::settle();
        let rests_on = match self.reveals {
            Reveals::Nothing => self.commit,
            Reveals::Basis => self.commit.max(basis),
            Reveals::Anything => wal::reserved(),
        };
        if let Some(slot) = slot {
            slot.answering.set(rests_on);
        }
        let confirmation =
            self.freshness.before_answer((self.reveals > Reveals::Nothing).then_some(rests_on));
        store::wait_chosen(rests_on);
        if let Some(confirmation) = confirmation.filter(|_| !planted::is_on("no-confirmation")) {
            confirmation.wait();
        }
        Self { commit: Lsn(0), reveals: Reveals::Nothing, ..self }
    }
}

/// Whether `tag` says that an open transaction has changed rows. That promises nothing until its commit is answered.
fn is_vouched_for_by_commit(tag: &[u8]) -> bool {
    [b"INSERT ", b"UPDATE ", b"DELETE "].iter().any(|verb| tag.starts_with(*verb))
        && !tag.ends_with(b" 0\0")
        && server::has_xid()
}
