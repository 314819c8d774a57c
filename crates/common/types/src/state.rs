//! The contract between the Paxos core and a log node's disk.

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::{Base, Entry, Epoch, Generation, Incarnation, Level, MemberId, NodeId, Slot};

/// How far a node has got: its promise, and a slot that it holds under that promise. Marks compare in that
/// order. A disk that is below a mark which it once announced has been rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// The highest epoch promised.
    pub promised: Epoch,
    /// The last slot that is durable under that promise.
    pub slot: Slot,
}

/// What peers have seen of one node's disk. They save it and pass it on, to detect a disk that has been
/// rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witness {
    /// The node that it describes.
    pub node: NodeId,
    /// The highest boot count seen.
    pub boot: u64,
    /// A number drawn at random for that boot. Two boots with the same count and different nonces mean that
    /// the disk was rolled back.
    pub nonce: u64,
    /// The last boot in which the disk finished a survey of its peers, or 0.
    pub surveyed: u64,
    /// What the disk held when the highest boot began.
    pub began: Mark,
    /// The highest mark that the node has announced since.
    pub reached: Mark,
    /// Whether the disk is known to have been rolled back.
    pub old: bool,
}

/// What a voter gives a peer that stops in order. It returns the token to that peer's next start, and to no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token {
    /// The voter that issued it.
    pub issuer: NodeId,
    /// The nonce of the issuer's boot.
    pub nonce: u64,
    /// Counts the tokens of that boot.
    pub serial: u64,
}

/// What a node saves last, if it stops in order while no voter is to spare.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderlyStop {
    /// The node that stopped. A later incarnation of the disk has no use for the tokens.
    pub node: NodeId,
    /// Their issuers and that node are a majority of the voters.
    pub tokens: Vec<Token>,
    /// The last epoch and slot of its log, once the stop is complete.
    pub log: Option<(Epoch, Slot)>,
}

impl OrderlyStop {
    /// The level from which tokens are asked for.
    pub const LEVEL: Level = Level(4);
}

/// All that a log node keeps on disk beside its entries. It is saved atomically.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Durable {
    /// The disk's identity.
    pub node: NodeId,
    /// Rises each time a log node starts on this disk. See [`next_boot`](Self::next_boot).
    pub boots: u64,
    /// The last boot in which a survey of the peers was finished, or 0.
    pub surveyed: u64,
    /// Nothing of a lower epoch is accepted any more.
    pub promised: Epoch,
    /// Entries up to here are chosen. They are history: they may be trimmed, or have holes.
    pub base: Base,
    /// What has been seen of the other nodes.
    pub witnesses: Vec<Witness>,
    /// The only generation that this node talks to. It is later than the membership's until a forced recovery is done.
    #[serde(default, with = "Added::<651, 4>")]
    pub generation: Generation,
    /// The last orderly stop, until a later start has spent its tokens.
    #[serde(default, with = "Added::<1510, 4>")]
    pub orderly_stop: Option<OrderlyStop>,
}

impl Durable {
    /// The state of a disk that holds `base` and has promised nothing beyond it.
    pub fn new(member: MemberId, incarnation: Incarnation, base: Base) -> Self {
        Self {
            node: NodeId { member, incarnation },
            boots: 0,
            surveyed: 0,
            promised: base.epoch(),
            generation: base.membership.generation(),
            base,
            witnesses: Vec::new(),
            orderly_stop: None,
        }
    }

    /// The number of the next boot. Its upper half counts the *cold* boots, which begin with a disk
    /// that is not [verified](Recovered::verified), and its lower half the others since.
    ///
    /// A disk that is moved to another machine boots cold there, and cannot vote until enough peers
    /// have saved that boot's number. If it is then rolled back and returned, its first machine may
    /// still vouch for it. But no number of warm boots reaches the number that the peers have seen,
    /// so every quorum has a member that knows the disk to be old.
    pub fn next_boot(&self, verified: bool) -> u64 {
        if verified { self.boots + 1 } else { (self.cold_boots() + 1) << 32 }
    }

    /// How many boots were cold.
    pub fn cold_boots(&self) -> u64 {
        self.boots >> 32
    }
}

/// What a log node found on its disk, all of it durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovered {
    /// The last state saved. A disk that was empty, copied, or may have lost an accepted entry or
    /// a promise has already been given a new incarnation, so it holds no vote.
    pub durable: Durable,
    /// The entries after the base, without gaps.
    pub entries: Vec<Entry>,
    /// The disk is known to hold all that it has promised and accepted under its present identity.
    /// If not, it may have been rolled back, and must be checked against its peers before it votes.
    pub verified: bool,
}

/// One change to a log node's disk.
///
/// Changes take effect in order: after a crash the disk holds some prefix of them, which includes
/// every one reported as synced. Only `Append` may be torn, and only between entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Write {
    /// Adds entries at the end of the log.
    Append(Vec<Entry>),
    /// Removes the entries after a slot, none of them chosen. They must never come back.
    Cut {
        /// The last slot to keep.
        after: Slot,
    },
    /// Replaces the state. Its base lies within the log.
    Save(Box<Durable>),
    /// Replaces the state and skips ahead: the log goes on from the slot after the new base,
    /// and what lies between is a hole to be filled from peers.
    Skip {
        /// The last of the entries on disk that is known to be chosen. Later ones are dropped.
        keep: Slot,
        /// The new state.
        durable: Box<Durable>,
    },
    /// Records that, with the changes so far, the disk has caught up on anything that it may have lost. It
    /// opens as [verified](Recovered::verified) from now on, until its machine reboots.
    Verified,
}
