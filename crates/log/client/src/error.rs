//! Why a call failed.

use synod_types::{Epoch, Identity, Position};

use crate::protocol::Refusal;

/// Why a call failed. None of these says anything about a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The log node could not be reached, or the connection to it ended. Try again.
    #[error("no connection to the log node: {0}")]
    Disconnected(String),
    /// The two ends do not belong together: another cluster, member or protocol version, or a certificate
    /// that is not accepted. Trying again is of no use until the set-up changes; the text says how.
    #[error("{0}")]
    Handshake(String),
    /// A log node takes one store at a time. Try again: one that has died is let go within a lease period.
    #[error("another store is attached to this log node; stop that one first")]
    AlreadyAttached,
    /// The log node has stopped for good, because a peer's log contradicts its own. Serve nothing that came from it.
    #[error("a peer's log contradicts this log node's, so it has stopped; see `synod status`")]
    Contradicted,
    /// Too many questions are open on this connection. Ask again when some have been answered.
    #[error("too many questions are open; ask again later")]
    Overloaded,
    /// An order was given with the credentials of this holder, who is not an administrator.
    #[error("only an administrator gives orders, and this is {0}: use admin.toml")]
    NotAdministrator(Identity),
    /// An order was not completed in time, and may still take effect. Look at the cluster, or repeat it.
    #[error("no leader saw this through in time, though one may yet; `synod status` shows what is wrong")]
    OrderTimedOut,
    /// An order cannot be carried out as things stand. The text tells the operator why.
    #[error("{0}")]
    OrderRefused(String),
    /// The log node is of an older release, which does not have this question or order. Nothing was done.
    #[error("the log node is too old to understand this; `synod status` shows each member's version")]
    UnknownQuestion,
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

/// A batch was not sent, because its lease's [`Attachment`](crate::Attachment) has been dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the batch was not sent: the attachment to the log node has been dropped")]
pub struct Detached;

impl From<synod_net::Error> for Error {
    fn from(error: synod_net::Error) -> Self {
        match error {
            synod_net::Error::Refused(reason) | synod_net::Error::Setup(reason) => Self::Handshake(reason),
            other => Self::Disconnected(other.to_string()),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Overloaded => Self::Overloaded,
            Refusal::NotAdministrator(caller) => Self::NotAdministrator(caller),
            Refusal::OrderTimedOut => Self::OrderTimedOut,
            Refusal::OrderRefused(why) => Self::OrderRefused(why),
            Refusal::UnknownQuestion => Self::UnknownQuestion,
            Refusal::Contradicted => Self::Contradicted,
        }
    }
}

impl Error {
    pub(crate) fn unexpected_answer() -> Self {
        Self::Disconnected("it gave an answer that does not fit the question".into())
    }
}
