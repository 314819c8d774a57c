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

/// What the open transaction needs to have confirmed.
#[derive(Clone, Copy)]
enum Needs {
    /// It could otherwise go on reading from a deposed primary for ever.
    EachRequest,
    /// That request has taken a snapshot that lasts, and so shows no later commit anyway. Or it has changed or locked rows, and
    /// the commit will confirm the rest.
    Only(Arrival),
    Nothing,
}

#[derive(Clone, Copy)]
pub struct Freshness {
    /// That of the client's last bytes, until it has been confirmed.
    arrival: Option<Arrival>,
    needs: Needs,
    /// A session is expected to do as it did last, so that a confirmation can begin before it is needed. These say whether its last
    /// answer was a read outside a transaction, and whether the last transaction that began with a write went on to read.
    reads_alone: bool,
    reads_after_writing: bool,
}

impl Freshness {
    pub const NEW: Self =
        Self { arrival: None, needs: Needs::EachRequest, reads_alone: false, reads_after_writing: false };

    /// After bytes have come from the client.
    pub fn after_receiving(self) -> Self {
        let arrival = Arrival::now();
        if self.reads_alone {
            arrival.confirmation.request();
        }
        Self { arrival: Some(arrival), ..self }
    }

    pub fn after_transaction(self) -> Self {
        let reads_after_writing = self.reads_after_writing && !matches!(self.needs, Needs::Only(_));
        Self { needs: Needs::EachRequest, reads_after_writing, ..self }
    }

    /// Requests the confirmation for which an answer must wait, if any. If it has `read` anything, it waits for the WAL up to there too.
    pub fn before_answer(&mut self, read: Option<Lsn>) -> Option<Confirmation> {
        // A block that has failed still has its xid. But it has had its end already, so nothing would reset its needs.
        let needs_only_one =
            server::is_in_transaction() && (server::has_xid() || server::has_lasting_snapshot());
        self.reads_alone = false;
        let Some(rests_on) = read else {
            if let (Needs::EachRequest, Some(arrival), true) = (self.needs, self.arrival, needs_only_one) {
                self.needs = Needs::Only(arrival);
                if self.reads_after_writing {
                    arrival.confirmation.request();
                }
            }
            return None;
        };
        let arrival = match self.needs {
            Needs::EachRequest => self.arrival.take().unwrap_or_else(Arrival::now),
            Needs::Only(arrival) => {
                self.reads_after_writing = true;
                arrival
            }
            Needs::Nothing => return None,
        };
        if needs_only_one {
            self.needs = Needs::Nothing;
        }
        (rests_on <= arrival.wal_end).then(|| {
            self.reads_alone = server::is_between_transactions();
            arrival.confirmation.request();
            arrival.confirmation
        })
    }
}
