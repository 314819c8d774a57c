//! The messages between log nodes. Any of them may be lost, duplicated, delayed or reordered.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use synod_types::codec::Added;
use synod_types::{
    Base, Checksum, Entry, Epoch, Headroom, MemberId, Membership, NodeId, Position, Slot, Symptom, Token,
    Witness,
};

use crate::health::Fitness;
use crate::{Retention, StoreProgress, Ticket, Vitals};

/// A message and its sender.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    /// Who sends it, in which boot, and how far its disk has got.
    pub from: Witness,
    /// What the sender has seen of other nodes' disks. Votes, surveys and periodic heartbeats carry it.
    pub witnesses: Vec<Witness>,
    /// The message.
    pub message: Message,
}

/// One step of the protocol. A `nonce` echoes the asker's, so no answer outlives the asker's boot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's line covers its fields")]
pub enum Message {
    /// Asks whether the receiver would promise, and changes nothing (Raft's PreVote). `vacant` is set
    /// if the sender has no ready store.
    Probe { vacant: bool },
    /// Answers a probe with yes. A node that would not promise does not answer.
    ProbeGranted { summary: LogSummary },
    /// Paxos's phase 1a: asks for a promise to accept nothing below `epoch`. If `forced`, an operator
    /// has named the receiver as one of the only voters, so it promises even if its survey is not over.
    Prepare { epoch: Epoch, vacant: bool, forced: bool },
    /// Paxos's phase 1b: the promise is on disk, and `summary` describes the sender's log.
    Promise { epoch: Epoch, nonce: u64, summary: LogSummary },
    /// Asks for the next slice of the receiver's log, unless it has promised above `epoch`.
    Fetch {
        epoch: Epoch,
        hint: MatchHint,
        /// The sender's chosen point. An earlier build sends none.
        #[serde(default, with = "Added::<483>")]
        chosen: Option<Slot>,
    },
    /// Answers a `Fetch`.
    Fetched {
        epoch: Epoch,
        nonce: u64,
        slice: LogSlice,
        /// Echoes the `chosen` of that fetch. An earlier build sends none.
        #[serde(default, with = "Added::<484>")]
        asked_at: Option<Slot>,
    },
    /// Asks for the receiver's promise and log, because the sender's own disk may be old.
    Survey,
    /// Answers a survey. `unverified` is set if the sender's own survey is not over.
    Surveyed {
        nonce: u64,
        promised: Epoch,
        summary: LogSummary,
        unverified: bool,
        /// The token of the receiver's orderly stop, if this is its first start since.
        #[serde(default, with = "Added::<1511>")]
        token: Option<Token>,
    },
    /// Paxos's phase 2a: the leader asks a follower to accept entries.
    Accept(Accept),
    /// The leader extends its lease at a follower, and starts a round that confirms strong reads.
    Heartbeat(Heartbeat),
    /// Paxos's phase 2b: a follower says how much it has accepted. It also answers heartbeats.
    Ack(Ack),
    /// A follower lacks the entry that an `Accept` follows, so the leader must go back.
    Reject { epoch: Epoch, attempt: u32, hint: MatchHint },
    /// Tells a leader that the sender has promised a higher epoch.
    Preempted { promised: Epoch },
    /// Asks the leader for a position that covers every commit acknowledged so far (Raft's ReadIndex).
    Confirm { ticket: Ticket },
    /// Answers a `Confirm`, once a majority has shown that the sender still leads.
    Confirmed {
        nonce: u64,
        ticket: Ticket,
        position: Position,
        /// The sender's epoch. An earlier build sends none.
        #[serde(default, with = "Added::<261>")]
        epoch: Epoch,
    },
    /// Carries only the envelope's witnesses, to show a node that its disk seems to have gone back.
    Testimony,
    /// One follower times its way to another, with as many bytes as the leader has in flight.
    Ping { round: u64, padding: Bytes },
    /// Answers a `Ping`.
    Pong {
        round: u64,
        /// What the sender's store could do. An earlier build does not say.
        #[serde(default, with = "Added::<114>")]
        fitness: Fitness,
    },
    /// The sender has promised `epoch`, but its disk is slow to save that. It is not a vote.
    Promising { epoch: Epoch },
    /// The sender stops in order, and asks for a token. `voters` are those of its log, or none if it wants no token
    /// yet. It is sent from level 4 on.
    Stopping { voters: Vec<NodeId> },
    /// Answers `Stopping`.
    Token { nonce: u64, token: Token },
}

impl Message {
    /// Whether it may be large. Such messages get a connection of their own, so that heartbeats never
    /// wait behind them.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Accept(_) | Self::Fetched { .. } | Self::Ping { .. })
    }
}

/// A log, described for an election.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSummary {
    /// The epoch of its last entry.
    pub last_epoch: Epoch,
    /// Its last slot.
    pub end: Slot,
    /// The last position known to be chosen.
    pub chosen: Position,
    /// The newest membership in it.
    pub membership: Membership,
    /// The voter that this membership removes, until the removal is known to be chosen.
    #[serde(default, with = "Added::<40>")]
    pub leaving: Option<MemberId>,
}

impl LogSummary {
    /// Orders logs as Raft's "more up to date" does. Among the logs of any majority, the highest holds
    /// every chosen entry.
    pub(crate) fn height(&self) -> (Epoch, Slot) {
        (self.last_epoch, self.end)
    }
}

/// Describes the end of a node's log, so that a sender can find where the two logs match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MatchHint {
    /// The two logs are known to be the same up to here.
    pub agreed: Slot,
    /// Its last slot.
    pub end: Slot,
    /// The epoch of that slot.
    pub last_epoch: Epoch,
}

/// A bounded run of a log, with the entry it follows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSlice {
    /// The sender's base, if the receiver needs entries that have left memory. The entries then follow
    /// it.
    pub base: Option<Box<Base>>,
    /// The slot before the first entry.
    pub after: Slot,
    /// The epoch of that slot.
    pub after_epoch: Epoch,
    /// Consecutive entries, or none.
    pub entries: Vec<Entry>,
    /// Every forced recovery in the whole log, oldest first. It is empty from level 4 on, where generations keep the
    /// members that were given up apart.
    pub forks: Vec<Fork>,
    /// The running checksum at `after`, to catch a log that has that slot and epoch but other transactions. A
    /// leader leaves it out once the follower has matched, since each later batch names the tip that it follows.
    #[serde(default, with = "Added::<41>")]
    pub checksum: Option<Checksum>,
    /// The nonce with which `after_epoch` was opened, or 0. It serves where the checksum has left memory, and is
    /// left out with it.
    #[serde(default, with = "Added::<272>")]
    pub opened_with: u64,
}

/// Where a forced recovery went on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fork {
    /// The forced epoch.
    pub epoch: Epoch,
    /// The last epoch and slot of the log that it adopted.
    pub from: (Epoch, Slot),
}

impl LogSlice {
    pub(crate) fn end(&self) -> Slot {
        self.entries.last().map_or(self.after, |entry| entry.slot)
    }
}

/// Paxos's second phase, for a run of slots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Accept {
    /// The leader's epoch.
    pub epoch: Epoch,
    /// Rises each time the leader backs up, so that one loss causes one resend and not many.
    pub attempt: u32,
    /// The leader's chosen point.
    pub chosen: Slot,
    /// The entries.
    pub slice: LogSlice,
}

/// The lease as its leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseState {
    /// The primary holds it. Followers ignore candidates for this much longer.
    Held(Duration),
    /// The epoch has no primary. Any ready store may stand.
    Vacant,
    /// The primary has gone, and a new epoch must be opened to close this one.
    Released,
}

/// The leader's heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The leader's epoch.
    pub epoch: Epoch,
    /// Counts the epoch's heartbeats.
    pub round: u64,
    /// The leader's chosen point.
    pub chosen: Slot,
    /// Whether there is a primary.
    pub lease: LeaseState,
    /// The member that should stand first when the lease ends.
    pub successor: Option<MemberId>,
    /// How far the log may be trimmed.
    pub retention: Retention,
    /// The members that are much slower than a majority. They stand last.
    pub sick: Vec<(MemberId, Symptom)>,
    /// Set while the leader is slow. It asks the followers to time rounds of this many bytes among themselves.
    pub rehearse: Option<u32>,
    /// The voters that the leader does not hear. It asks the followers to ping them.
    #[serde(default, with = "Added::<111>")]
    pub unheard: Vec<MemberId>,
    /// The leader waits for its CPU, and asks the followers' stores to take part in the rehearsal.
    #[serde(default, with = "Added::<810>")]
    pub is_starved: bool,
    /// The leader gives way to a store that it does not hear. Routers cannot reach these members, so they should not stand.
    #[serde(default, with = "Added::<113>")]
    pub stand_back: Vec<MemberId>,
}

/// A follower's progress in one epoch. Sending it also says that the follower has promised no higher
/// one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ack {
    /// The epoch.
    pub epoch: Epoch,
    /// The newest heartbeat it has heard.
    pub round: u64,
    /// Its log is the same as the leader's up to this slot.
    pub matched: Slot,
    /// It has fsynced the leader's log up to this slot. Only this counts toward a majority.
    pub accepted: Slot,
    /// It has every chosen entry after this position, and is not allowed to trim any. `None` if it
    /// cannot say.
    pub kept_after: Option<Position>,
    /// How much more its disk can take.
    pub headroom: Headroom,
    /// How its store is doing.
    pub store: StoreProgress,
    /// How healthy it is.
    pub vitals: Vitals,
}
