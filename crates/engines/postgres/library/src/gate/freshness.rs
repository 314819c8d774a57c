//! Which confirmation a read on the primary needs, to show that no later primary had acknowledged anything when it arrived.

use synod_postgres_shared::Lsn;

use crate::ffi::{server, wal};
use crate::store::Confirmation;

/// The moment at which bytes came from the client.
#[derive(Clone, Copy)]
struct Arrival {
    /// The first confirmation to begin afterwards.
    confirmation: Confirmation,
    /// Where the WAL ended. If the log chooses a later record, that proves as much as the confirmation.
    wal_end: Lsn,
}

impl Arrival {
    fn now() -> Self {
        let wal_end = if server::is_in_recovery() { Lsn(u64::MAX) } else { wal::reserved() };
        Self { confirmation: Confirmation::next(), wal_end }
    }
}

#[derive(Clone, Copy)]
pub struct Freshness {
    /// That of the client's last bytes, until it has been confirmed.
    arrival: Option<Arrival>,
    /// Whether the open transaction has a snapshot that lasts, and has been confirmed. It shows no later commit anyway.
    has_confirmed_snapshot: bool,
    /// Whether the session's last answer was a read outside a transaction. It is expected to do the same again, so its
    /// confirmation begins before it is needed.
    reads_alone: bool,
}

impl Freshness {
    pub const NEW: Self = Self { arrival: None, has_confirmed_snapshot: false, reads_alone: false };

    /// After bytes have come from the client.
    pub fn after_receiving(self) -> Self {
        let arrival = Arrival::now();
        if self.reads_alone {
            arrival.confirmation.request();
        }
        Self { arrival: Some(arrival), ..self }
    }

    pub fn after_transaction(self) -> Self {
        Self { has_confirmed_snapshot: false, ..self }
    }

    /// Requests the confirmation for which an answer must wait, if any. If it has `read` anything, it waits for the WAL up to there too.
    pub fn before_answer(&mut self, read: Option<Lsn>) -> Option<Confirmation> {
        self.reads_alone = false;
        let rests_on = read.filter(|_| !self.has_confirmed_snapshot)?;
        let arrival = self.arrival.take().unwrap_or_else(Arrival::now);
        // A block that has failed has had its end already, so nothing would clear this before the next transaction.
        self.has_confirmed_snapshot = server::is_in_transaction() && server::has_lasting_snapshot();
        (rests_on <= arrival.wal_end).then(|| {
            self.reads_alone = server::is_between_transactions();
            arrival.confirmation.request();
            arrival.confirmation
        })
    }
}
