//! What becomes of a transaction, and of one attempt to append it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{MemberId, Tip};

/// The answer to "did this transaction commit?".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// It is chosen. This answer is final, unless an operator voids it.
    Committed,
    /// It is applied nowhere, and never will be. This answer is final.
    Aborted,
    /// It could not be settled in time. Ask again.
    Pending,
    /// It is older than outcomes are kept.
    Forgotten,
    /// It was chosen, and an operator has since ruled that it changes no row. This answer is final.
    Void,
    /// It failed, and its stored program then committed something else, which may or may not have done the same work.
    /// This answer is final.
    Unclear,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Committed => "committed",
            Self::Aborted => "aborted",
            Self::Pending => "pending",
            Self::Forgotten => "forgotten",
            Self::Void => "void",
            Self::Unclear => "unclear",
        })
    }
}

/// Why one send added nothing to the log.
///
/// This does not decide the transactions' outcome: an earlier or later send of them may still get in. They
/// are *refused* only once a later epoch's record is chosen without them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum TurnedAway {
    /// The sender is not the primary of the epoch that this node leads.
    #[error("not the primary")]
    NotPrimary {
        /// The primary, as far as this node knows.
        primary: Option<MemberId>,
    },
    /// The sender was the primary, but its lease ran out or was released.
    #[error("the lease has lapsed")]
    LeaseLapsed,
    /// Something before this batch is missing. Send again from the tip.
    #[error("out of order: the log ends at position {}", tip.position)]
    OutOfOrder {
        /// What the log ends with.
        tip: Tip,
    },
    /// The batch names the wrong previous transaction, or contradicts the log's checksum.
    #[error("the batch does not follow {} at position {}", tip.id, tip.position)]
    BrokenChain {
        /// What the log ends with.
        tip: Tip,
    },
    /// Too much is waiting to be chosen. Send again once some of it is.
    #[error("overloaded")]
    Overloaded,
}
