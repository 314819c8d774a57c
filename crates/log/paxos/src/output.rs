//! What the core asks of whoever drives it.

use std::fmt;

use synod_types::{Entry, Epoch, Generation, Level, MemberId, NodeId, Position, Slot, Tip, Write};

use crate::{Delay, Envelope, Ticket, WriteId};

/// One thing to do or to know, from [`Core::poll`](crate::Core::poll). Handle them in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each variant's line covers its fields")]
pub enum Output {
    /// Send this, or drop it if the link is down or full: the core sends again what matters.
    Send { to: MemberId, envelope: Envelope },
    /// Carry this out, and call [`handle_synced`](crate::Core::handle_synced) once it is durable.
    Write { id: WriteId, write: Write },
    /// The next entry is chosen. It may not be on this node's disk yet.
    Chosen(Entry),
    /// The chosen point jumped from `after` to `through`; the entries between are a hole.
    Skipped { after: Slot, through: Slot },
    /// The local store is the primary of `epoch`. Everything up to `tip` is chosen.
    Granted { epoch: Epoch, tip: Tip },
    /// The local store's lease is over, for good. What it sequenced may still be chosen.
    LeaseEnded { epoch: Epoch, reason: Reason },
    /// Ask the local store to finish its commits and release the lease, which soon ends in any case.
    HandOver { epoch: Epoch, to: MemberId, cause: HandoverCause },
    /// `position` covers every commit acknowledged before tickets up to `through` were drawn. It is one of `epoch`'s log,
    /// which matters since a forced recovery uses positions again.
    Confirmed { through: Ticket, position: Position, epoch: Epoch },
    /// Something worth a line in the log.
    Event(Event),
    /// This node must stop.
    Halt(Halt),
}

/// Why a lease ended, or a leader resigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Reason {
    #[error("the store released it")]
    Released,
    #[error("the store stopped renewing")]
    NotRenewed,
    #[error("the store did not hand over in time")]
    NotHandedOver,
    #[error("the store went away")]
    StoreGone,
    #[error("no majority answers")]
    NoMajority,
    #[error("the local disk has stalled")]
    DiskStalled,
    #[error("a higher epoch was promised")]
    Preempted,
    #[error("the local disk is old")]
    OldDisk,
    #[error("this node stands for a new epoch")]
    NewElection,
    #[error("this node is stopping")]
    Stopping,
}

/// Why a leader hands over without an order to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum HandoverCause {
    #[error("this member is sick, and a majority is not: {}", .0.symptom)]
    Sick(Delay),
    #[error("an operator prefers that member to this one")]
    Preference,
    #[error("routers cannot reach this member's SQL port, and can reach that one's")]
    Unreached,
}

/// A change of role or membership that is worth logging. `Display` gives the line.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Event {
    Standing {
        epoch: Epoch,
        vacant: bool,
    },
    Leading {
        epoch: Epoch,
        vacant: bool,
        after: Position,
    },
    Following {
        epoch: Epoch,
        leader: MemberId,
    },
    Resigned {
        epoch: Epoch,
        reason: Reason,
    },
    GivingWay {
        to: MemberId,
    },
    Cut {
        after: Slot,
        entries: u64,
    },
    VoteGiven {
        node: NodeId,
    },
    VoteTaken {
        node: NodeId,
    },
    Renounced {
        old: NodeId,
        new: NodeId,
    },
    SurveyEnded,
    TookTokens {
        issuers: Vec<MemberId>,
    },
    /// The leader removes a member that an earlier release's forced recovery left in the membership.
    Removing {
        member: MemberId,
    },
    Implausible {
        from: MemberId,
    },
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = |vacant: &bool| if *vacant { "vacant epoch" } else { "epoch" };
        match self {
            Self::Standing { epoch, vacant } => write!(f, "standing for {} {epoch}", kind(vacant)),
            Self::Leading { epoch, vacant, after } => {
                write!(f, "leading {} {epoch}, after position {after}", kind(vacant))
            }
            Self::Following { epoch, leader } => write!(f, "following member {leader} in epoch {epoch}"),
            Self::Resigned { epoch, reason } => write!(f, "no longer leading epoch {epoch}: {reason}"),
            Self::GivingWay { to } => {
                write!(f, "giving way to member {to}, which the others reach and this member does not hear")
            }
            Self::Cut { after, entries } => write!(f, "cut {entries} unchosen entries after slot {after}"),
            Self::VoteGiven { node } => write!(f, "member {} has caught up and gets a vote", node.member),
            Self::VoteTaken { node } => write!(f, "member {}'s former disk loses its vote", node.member),
            Self::Renounced { old, new } => write!(
                f,
                "peers have seen this disk further on than it is: it was {old} and is now {new}, \
                 without a vote until it has caught up"
            ),
            Self::Implausible { from } => {
                write!(f, "ignored a message from member {from} that is malformed or implausibly far ahead")
            }
            Self::Removing { member } => {
                write!(f, "removing member {member}, which has been away since a forced recovery gave it up")
            }
            Self::TookTokens { issuers } => {
                let issuers = Vec::from_iter(issuers.iter().map(|id| format!("member {id}"))).join(" and ");
                write!(
                    f,
                    "no voter is to spare: this one will vote again through {issuers}, also after a reboot"
                )
            }
            Self::SurveyEnded => write!(f, "this disk is level with the other members; voting again"),
        }
    }
}

/// Why a node cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Halt {
    /// The node has saved that it is in a later generation. It must start again, with none of its connections.
    #[error("an operator is forcing a recovery, in generation {0}")]
    NewGeneration(Generation),
    /// Two logs have chosen different entries, which takes disks that have forgotten their votes.
    #[error(
        "the leader contradicts this log's chosen entries (up to slot {chosen}), so acknowledged commits \
         may have been lost"
    )]
    Diverged {
        /// This node's chosen point.
        chosen: Slot,
    },
    /// Two logs have different entries in one slot of one epoch, which takes a leader's disk that has forgotten
    /// that epoch.
    #[error(
        "this log and a peer's hold different entries of one epoch, in slot {slot} or before, so acknowledged \
         commits may have been lost"
    )]
    Differs {
        /// A slot by which they differ.
        slot: Slot,
    },
    /// A peer has sent what this build cannot keep whole. None of it has been written.
    #[error(
        "the cluster needs format level {level}, and this build reads up to level {newest}; run a newer release",
        newest = Level::NEWEST
    )]
    TooOld {
        /// The cluster's level.
        level: Level,
    },
}
