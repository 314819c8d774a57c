//! Read-only views of a core, for the node that drives it and for operators.

use serde::{Deserialize, Serialize};
use synod_types::{Base, Entry, Epoch, MemberId, Membership, NodeId, Position, Slot, Tip};

use crate::local::Local;
use crate::state::State;
use crate::{Config, Core, StoreProgress, Time};

/// What a log node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Checking a disk that may be old against the other members, and casting no vote meanwhile.
    Surveying,
    /// Following a leader, or waiting for one.
    Follower,
    /// Trying to open an epoch.
    Candidate,
    /// Leading the epoch it has promised.
    Leader,
}

/// A follower, as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// Which member.
    pub member: MemberId,
    /// Whether it has answered lately.
    pub live: bool,
    /// How much of the leader's log it has fsynced.
    pub accepted: Slot,
    /// How its store is doing.
    pub store: StoreProgress,
}

/// A log node at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Its identity.
    pub node: NodeId,
    /// What it is doing.
    pub role: Role,
    /// Whether its own log gives it a vote.
    pub voter: bool,
    /// The highest epoch it has promised.
    pub promised: Epoch,
    /// See [`Core::leader`].
    pub leader: Option<MemberId>,
    /// See [`Core::primary`].
    pub primary: Option<(Epoch, MemberId)>,
    /// The last slot it knows to be chosen.
    pub chosen_slot: Slot,
    /// The last transaction it knows to be chosen.
    pub chosen: Position,
    /// Its last slot.
    pub end: Slot,
    /// The epoch of its last slot.
    pub last_epoch: Epoch,
    /// The last transaction in its log.
    pub tip: Tip,
    /// The newest membership in its log.
    pub membership: Membership,
    /// How its store is doing.
    pub store: StoreProgress,
    /// Its followers, if it leads.
    pub peers: Vec<PeerStatus>,
}

impl Core {
    /// The settings it was started with.
    pub fn config(&self) -> &Config {
        &self.local.config
    }

    /// This node's identity. It changes if the disk turns out to be old.
    pub fn node(&self) -> NodeId {
        self.local.me.node
    }

    /// The highest epoch promised.
    pub fn promised(&self) -> Epoch {
        self.local.promised
    }

    /// Everything chosen so far, summed up. It moves with each chosen entry: its slot is Raft's commit
    /// index.
    pub fn base(&self) -> &Base {
        self.local.log.base()
    }

    /// The newest membership in this log, chosen or not.
    pub fn membership(&self) -> &Membership {
        self.local.log.membership()
    }

    /// The chosen entries from the one that holds the transaction after `position`, or `None` if
    /// that one has left memory. The first batch may begin earlier.
    pub fn chosen_since(&self, position: Position) -> Option<impl Iterator<Item = &Entry>> {
        self.local.log.chosen_since(position)
    }

    /// The leader of the promised epoch, if it has been heard from. It may have failed since.
    pub fn leader(&self) -> Option<MemberId> {
        if matches!(self.state, State::Leader(_)) { Some(self.local.member()) } else { self.follower.leader }
    }

    /// Whether its chosen log has reached the epoch of the leader that it follows.
    pub fn has_joined_leader(&self) -> bool {
        self.leader().is_some() && self.local.log.base().epoch() == self.local.promised
    }

    /// Who holds a live lease, and in which epoch, as far as this node knows.
    pub fn primary(&self, now: Time) -> Option<(Epoch, MemberId)> {
        self.local.primary(now)
    }

    /// When that lease expires, unless it is renewed.
    pub fn lease_expires_at(&self) -> Time {
        self.local.leader_lease.primary_until
    }

    /// Everything about this node that an operator or a test may want to see.
    pub fn status(&self, now: Time) -> Status {
        let (role, peers) = match &self.state {
            State::Surveying(_) => (Role::Surveying, Vec::new()),
            State::Follower | State::Stopping(_) => (Role::Follower, Vec::new()),
            State::Candidate(_) => (Role::Candidate, Vec::new()),
            State::Leader(leader) => {
                (Role::Leader, leader.peers.iter().map(|peer| peer.status(now)).collect())
            }
        };
        Status {
            node: self.local.me.node,
            role,
            voter: self.membership().is_voter(self.local.me.node),
            promised: self.local.promised,
            leader: self.leader(),
            primary: self.primary(now),
            chosen_slot: self.local.log.chosen(),
            chosen: self.base().tip.position,
            end: self.local.log.end(),
            last_epoch: self.local.log.last_epoch(),
            tip: self.local.log.tip(),
            membership: self.membership().clone(),
            store: self.local.store.progress(now),
            peers,
        }
    }
}

impl Local {
    pub fn primary(&self, now: Time) -> Option<(Epoch, MemberId)> {
        let start = self.log.base().epochs.last()?;
        let lease = &self.leader_lease;
        let is_live = start.epoch == self.promised && now < lease.primary_until;
        Some((start.epoch, start.primary.filter(|&primary| is_live && lease.leader == Some(primary))?))
    }
}
