//! What must happen before a session's messages may leave.
//!
//! A message that could reveal something waits for two things. The WAL that it rests on must be chosen, and a majority must
//! confirm that no later primary had acknowledged anything when the request arrived. Unless [`basis`] knows better, a message
//! rests on all WAL so far.

use synod_postgres_shared::{Lsn, Slot};

use super::basis;
use crate::ffi::{server, wal};
use crate::planted;
use crate::store::{self, Confirmation};

/// The tags that say nothing about rows. What a commit owes is added as its transaction ends.
const TRANSACTION_TAGS: [&[u8]; 6] =
    [b"BEGIN\0", b"START TRANSACTION\0", b"SAVEPOINT\0", b"RELEASE\0", b"ROLLBACK\0", b"COMMIT\0"];

/// What a message could reveal, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reveals {
    Nothing,
    /// The catalogs, and rows that were found by their keys.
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

/// The moment at which bytes came from the client.
#[derive(Clone, Copy)]
struct Arrival {
    /// The first confirmation to begin afterwards.
    confirmation: Confirmation,
    /// Where the WAL ended. If the log chooses a later record, that proves as much as a confirmation.
    wal_end: Lsn,
}

impl Arrival {
    fn now() -> Self {
        let wal_end = if server::is_in_recovery() { Lsn(u64::MAX) } else { wal::reserved() };
        Self { confirmation: Confirmation::next(), wal_end }
    }
}

/// What the open transaction needs to have confirmed.
#[derive(Clone, Copy)]
enum Needs {
    /// It could otherwise go on reading from a deposed primary for ever.
    EachRequest,
    /// One with a lasting snapshot sees no later commit anyway. One that has changed or locked rows is confirmed again by its commit.
    Only(Arrival),
    Nothing,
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
    /// That of the client's last bytes, until it has been confirmed.
    arrival: Option<Arrival>,
    needs: Needs,
    /// Whether the last transaction that wrote before it read did come to read. The next then has its confirmation begun at once.
    reads_after_writing: bool,
    /// Whether the last answer was a read outside a transaction. The next request then has its confirmation begun at once.
    is_reader: bool,
}

impl Debt {
    pub const NONE: Self = Self {
        commit: Lsn(0),
        reveals: Reveals::Nothing,
        latest: Latest::Other,
        arrival: None,
        needs: Needs::EachRequest,
        reads_after_writing: false,
        is_reader: false,
    };

    /// After bytes have come from the client.
    pub fn after_receiving(self) -> Self {
        let arrival = Arrival::now();
        if self.is_reader && planted::trial(16) {
            arrival.confirmation.request();
        }
        Self { arrival: Some(arrival), ..self }
    }

    /// After a transaction whose commit record ends at `commit`.
    pub fn after_commit(self, commit: Lsn) -> Self {
        Self { commit, reveals: Reveals::Nothing, latest: Latest::Commit, ..self.after_transaction(false) }
    }

    /// After any other transaction. One that has been prepared, or has only sent a notification, still `has_effects`.
    pub fn after_transaction(self, has_effects: bool) -> Self {
        let reveals = if has_effects { Reveals::Anything } else { self.reveals };
        let reads_after_writing = self.reads_after_writing && !matches!(self.needs, Needs::Only(_));
        Self { reveals, latest: Latest::Other, needs: Needs::EachRequest, reads_after_writing, ..self }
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
            b'D' if is_keyed_row => Reveals::Basis,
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
        let is_read = self.reveals > Reveals::Nothing;
        let unconfirmed = match self.needs {
            Needs::EachRequest if is_read => Some(self.arrival.take().unwrap_or_else(Arrival::now)),
            Needs::Only(arrival) if is_read => Some(arrival),
            _ => None,
        };
        let unconfirmed = unconfirmed.filter(|it| {
            (rests_on <= it.wal_end || !planted::trial(1)) && !planted::is_on("no-confirmation")
        });
        unconfirmed.inspect(|it| it.confirmation.request());
        store::wait_chosen(rests_on);
        unconfirmed.inspect(|it| it.confirmation.wait());

        // A block that has failed still has its xid. But it has had its end already, so nothing would clear its needs.
        let needs_one = server::is_in_transaction() && (server::has_xid() || server::has_lasting_snapshot());
        match (self.needs, self.arrival) {
            (Needs::Only(_), _) if is_read => (self.needs, self.reads_after_writing) = (Needs::Nothing, true),
            (Needs::EachRequest, _) if needs_one && is_read => self.needs = Needs::Nothing,
            (Needs::EachRequest, Some(arrival)) if needs_one && planted::trial(2) => {
                self.needs = Needs::Only(arrival);
                if self.reads_after_writing {
                    arrival.confirmation.request();
                }
            }
            _ => {}
        }
        self.is_reader = unconfirmed.is_some() && server::is_between_transactions();
        Self { commit: Lsn(0), reveals: Reveals::Nothing, ..self }
    }
}

/// Whether `tag` says that an open transaction has changed rows. That promises nothing until its commit is answered.
fn is_vouched_for_by_commit(tag: &[u8]) -> bool {
    [b"INSERT ", b"UPDATE ", b"DELETE "].iter().any(|verb| tag.starts_with(*verb))
        && !tag.ends_with(b" 0\0")
        && server::has_xid()
}
