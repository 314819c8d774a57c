//! Why a call failed.

use synod_types::{Epoch, Position};

/// Why a call failed. None of these says anything about a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The log node could not be reached, or the connection to it ended. Try again.
    #[error("no connection to the log node: {0}")]
    Disconnected(String),
    /// The log node will not do that; the text says why.
    #[error("{0}")]
    Refused(String),
    /// A removal would leave too few copies of the data. Ask again: it waits for them, but only for
    /// a lease period after it was last asked for.
    #[error("too few of the remaining voters hold a copy of the data yet")]
    TooFewCopies,
    /// What a subscription needs next is gone from every log node. Start from a checkpoint.
    #[error("the log has been trimmed: a subscription can start only after position {oldest} or later")]
    Trimmed {
        /// The lowest position that a subscription can start after.
        oldest: Position,
    },
    /// The epoch was closed over a thousand epochs ago, and the log no longer knows where. Keep no
    /// transaction of it that is not known to be chosen: if need be, start from a checkpoint.
    #[error("the log no longer knows where epoch {epoch} was closed")]
    Forgotten {
        /// The epoch that was asked about.
        epoch: Epoch,
    },
}

impl From<synod_net::Error> for Error {
    fn from(error: synod_net::Error) -> Self {
        match error {
            synod_net::Error::Refused(reason) | synod_net::Error::Setup(reason) => Self::Refused(reason),
            other => Self::Disconnected(other.to_string()),
        }
    }
}

impl Error {
    pub(crate) fn unexpected_answer() -> Self {
        Self::Disconnected("it gave an answer that does not fit the question".into())
    }
}
