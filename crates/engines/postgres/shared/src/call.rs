//! Questions that a session asks the store. Each takes a connection of its own, and is given up when its sender closes that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::{Outcome, Position, TxnId};

use crate::Lsn;

/// A question.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Call {
    /// What became of a transaction? The answer is an [`Answer::Outcome`].
    Outcome {
        /// The transaction.
        id: TxnId,
        /// The OID of the role that asks, unless that is a superuser.
        asker: Option<u32>,
    },
    /// Which entry holds the chosen record that ends here? The answer is an [`Answer::Position`].
    PositionOf(Lsn),
    /// Which is the last entry that the WAL up to here covers? The answer is an [`Answer::Position`].
    PositionBy(Lsn),
    /// Wait until this member has applied a position. The answer says how far it has, which is less if the wait ran out.
    Reach(Position, Duration),
}

impl Call {
    /// How long a lookup waits for an outcome before it says `pending`.
    pub const OUTCOME_WAIT: Duration = Duration::from_secs(5);
}

/// The store's answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// What became of the transaction.
    Outcome(Outcome),
    /// A position in the log.
    Position(Position),
}
