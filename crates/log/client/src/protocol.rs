//! The messages between a log node and its clients. A database has no need of this module.
//!
//! Each kind of traffic has a connection of its own, so that none queues behind another.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_net::{Identity, Purpose, frame};
use synod_types::codec::Added;
use synod_types::{
    Addresses, ArchiveState, Batch, Epoch, Generation, Headroom, Level, MemberId, MemberKind, Outcome, Pace,
    Position, Preference, Revocations, Ruling, Serial, Survivor, Symptom, Timestamp, Tip, TurnedAway, TxnId,
    Voids,
};

use crate::{Confirmation, Outline, ProcessId, Report, Status, View};

/// The largest message of a connection that carries no transactions.
const SMALL_MESSAGE_BYTES: usize = 64 << 10;

/// The purpose of a connection to a log node, which decides the messages that it carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// A peer sends Paxos messages.
    Peer {
        /// Whether they are those that carry entries.
        bulk: bool,
    },
    /// A peer fetches old entries and outcomes.
    History,
    /// The node's own store attaches: [`FromStore`] in, [`ToStore`] out.
    Attach {
        /// The newest format level that it reads. A store that does not say is refused.
        #[serde(default, with = "Added::<590>")]
        reads: Option<Level>,
        /// The store's process.
        #[serde(default, with = "Added::<814>")]
        process: Option<ProcessId>,
    },
    /// The attached store sends each [`Batch`] on this connection.
    Append {
        /// The number that [`ToStore::Attached`] gave.
        attachment: u64,
    },
    /// The node sends each [`Delivery`].
    Subscribe {
        /// The last position that the caller has.
        after: Position,
    },
    /// The node sends `(`[`View`]`, Duration)` at each change, and again within that duration.
    /// From format level 4 on, a router may send the members that it cannot reach, as a `Vec<MemberId>`.
    Watch,
    /// Numbered questions: `(u64, `[`Question`]`)` in, `(u64, Result<`[`Answer`]`, `[`Refusal`]`>)` out.
    Ask,
}

impl Purpose for Call {
    const PROTOCOL: &'static str = "log/2";

    fn permits(&self, caller: Identity, listener: Identity) -> bool {
        match self {
            Self::Peer { .. } | Self::History => matches!(caller, Identity::Member(_)) && caller != listener,
            Self::Attach { .. } | Self::Append { .. } => caller == listener,
            Self::Subscribe { .. } | Self::Ask => caller != Identity::Router,
            Self::Watch => true,
        }
    }

    fn request_limit(&self) -> usize {
        match self {
            Self::Peer { .. } | Self::Append { .. } => frame::MAX_BODY_BYTES,
            _ => SMALL_MESSAGE_BYTES,
        }
    }
}

/// A message from a store to its log node. Each stands for the method of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum FromStore {
    Report(Report),
    Stand(bool),
    Renew(Epoch),
    Release(Epoch),
    Fenced { question: u64, sequenced_by: Position },
    Waited(Symptom, Duration),
}

/// A message from a log node to its store. Most stand for the [`Event`](crate::Event) of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ToStore {
    Attached {
        attachment: u64,
        lease: Duration,
    },
    AlreadyAttached,
    Granted {
        epoch: Epoch,
        tip: Tip,
    },
    Chosen {
        epoch: Epoch,
        through: Position,
        /// Only a store of an earlier build reads this, in place of `pace`.
        successor_applied: Option<Position>,
        #[serde(default, with = "Added::<70>")]
        pace: Option<Pace>,
    },
    TurnedAway {
        epoch: Epoch,
        after: Position,
        through: Position,
        reason: TurnedAway,
    },
    Fence {
        question: u64,
        id: TxnId,
        user: Option<String>,
    },
    HandOver {
        epoch: Epoch,
    },
    LeaseEnded {
        epoch: Epoch,
    },
    Closed {
        epoch: Epoch,
        at: Position,
    },
    Headroom(Headroom),
    Time(Timestamp),
    Contradicted,
    /// See [`Reporter::is_rehearsing`](crate::Reporter::is_rehearsing). Only a store that reads level 4 is sent this.
    Rehearse(bool),
}

/// What a subscription brings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    /// The next chosen transactions.
    Batch {
        /// They follow those of the last delivery exactly.
        batch: Batch,
        /// How far the node knows the log to be chosen.
        chosen: Position,
    },
    /// See [`Error::Trimmed`](crate::Error::Trimmed). Nothing follows.
    Trimmed {
        /// The lowest position that a subscription can start after.
        oldest: Position,
    },
    /// All the records that are void by now. It is sent only if there are any, and so only from format level 2 on.
    Voids(Voids),
}

/// A question to a log node. Each stands for the method of [`Client`](crate::Client) with the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Question {
    Confirm,
    ClosedAt {
        epoch: Epoch,
        wait: Duration,
    },
    Outcome {
        id: TxnId,
        user: Option<String>,
        wait: Duration,
    },
    Status,
    Survivor,
    Force {
        keep: Vec<MemberId>,
        #[serde(default, with = "Added::<260>")]
        revoked: Revocations,
        #[serde(default, with = "Added::<656>")]
        generation: Generation,
    },
    /// A peer asks the primary's log node to have the primary promise never to sequence this ID. If a user is
    /// named, the primary refuses for an ID that another user holds.
    Fence(TxnId, Option<String>),
    /// An administrator's order. A node that does not lead answers [`Answer::AskLeader`].
    Order(Order),
    Outline,
    /// A peer asks for the time of day by this machine's clock.
    Time,
    CheckLog {
        after: Position,
    },
    Vouch,
    Confirmation,
    Enter(Generation),
    /// As `Vouch`, and says that these members' log nodes are not running.
    VouchFenced(Vec<MemberId>),
}

impl Question {
    /// Whether `caller` may ask it. Only an administrator changes the cluster. A binlog server only reads the log,
    /// so it may not even look up an outcome, which can abort a transaction.
    pub fn permits(&self, caller: Identity) -> bool {
        match self {
            Self::Order(_)
            | Self::Force { .. }
            | Self::Enter(_)
            | Self::CheckLog { .. }
            | Self::Vouch
            | Self::VouchFenced(_) => caller == Identity::Admin,
            Self::Confirm | Self::Confirmation | Self::Outline => true,
            Self::ClosedAt { .. }
            | Self::Outcome { .. }
            | Self::Status
            | Self::Survivor
            | Self::Time
            | Self::Fence(..) => caller != Identity::Binlog,
        }
    }
}

/// What an administrator asks of the leader. Orders are never relayed, so the node that carries one
/// out has seen the administrator's certificate for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Hand the lease to that member, or to the best one.
    Switchover(Option<MemberId>),
    /// Add a learner.
    Add(MemberId, Addresses),
    /// Remove a member.
    Remove(MemberId),
    /// Revoke that holder's certificates that are older than this one.
    Revoke(Identity, Serial),
    /// Say how much a member is wanted as the primary.
    Prefer(MemberId, Preference),
    /// Bar a member while its machine is worked on, or (`false`) end that.
    Drain(MemberId, bool),
    /// Record the state of the archive in that place, or forget the archive.
    Archive(String, Option<ArchiveState>),
    /// Raise the cluster's format level to this.
    Raise(Level),
    /// Rule on a record that some stores could not apply.
    Rule(Ruling),
    /// Add a log-only member or a standby.
    AddAs(MemberId, Addresses, MemberKind),
}

/// The answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Depending on the question: a confirmed position, the position at which an epoch was closed, or a
    /// position that a fenced ID does not lie beyond.
    Position(Position),
    /// The wait ran out.
    NotYet,
    /// The epoch is older than the epoch table.
    Forgotten,
    /// A transaction's outcome.
    Outcome(Outcome),
    /// The node's status.
    Status(Box<Status>),
    /// What the node has to offer to a forced recovery.
    Survivor(Box<Survivor>),
    /// The cluster after an order was carried out.
    Done(Box<View>),
    /// See [`Error::TooFewCopies`](crate::Error::TooFewCopies).
    TooFewCopies,
    /// The order must go to this member, whose log node is at this address.
    AskLeader(MemberId, String),
    /// The outline of the chosen log.
    Outline(Outline),
    /// The time of day.
    Time(Timestamp),
    /// A confirmed position, and its epoch.
    Confirmation(Confirmation),
}

/// Why a [`Question`] got no answer. Each stands for the [`Error`](crate::Error) of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Refusal {
    Overloaded,
    NotAdministrator(Identity),
    OrderTimedOut,
    OrderRefused(String),
    UnknownQuestion,
    Contradicted,
}
