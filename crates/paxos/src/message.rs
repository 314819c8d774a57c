//! What log nodes say to each other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::{Base, Entry, Epoch, Headroom, MemberId, Membership, Position, Slot, Witness};

use crate::{Retention, StoreProgress, Ticket};

/// A message and its sender.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    /// Who sends it, in which boot, and how far its disk has got.
    pub from: Witness,
    /// What the sender has seen of others. Rides on elections and periodic heartbeats.
    pub witnesses: Vec<Witness>,
    /// The message.
    pub message: Message,
}

/// One step of the protocol. A `nonce` echoes the asker's, so no answer outlives the asker's boot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's line covers its fields")]
pub enum Message {
    /// Would you promise, if asked? `vacant` if the sender has no ready store.
    Probe { vacant: bool },
    /// I would. Those who would not keep silent.
    ProbeGranted { summary: LogSummary },
    /// Promise to accept nothing below `epoch`. If `forced`, an operator has named you as one of the
    /// only voters, so promise even if your survey is not over.
    Prepare { epoch: Epoch, vacant: bool, forced: bool },
    /// Promised, durably.
    Promise { epoch: Epoch, nonce: u64, summary: LogSummary },
    /// Send the next slice of your log, unless you have promised above `epoch`.
    Fetch { epoch: Epoch, hint: MatchHint },
    /// That slice.
    Fetched { epoch: Epoch, nonce: u64, slice: LogSlice },
    /// I have restarted and trust my disk no further than a majority of you bear it out.
    Survey,
    /// My promise and my log, in answer to a survey. `unverified` if my own survey is not over.
    Surveyed { nonce: u64, promised: Epoch, summary: LogSummary, unverified: bool },
    /// Leader to follower: entries.
    Accept(Accept),
    /// Leader to follower: the lease, and a round of confirmation.
    Heartbeat(Heartbeat),
    /// Follower to leader: how far it has got.
    Ack(Ack),
    /// Follower to leader: that `Accept` does not join my log.
    Reject { epoch: Epoch, attempt: u32, hint: MatchHint },
    /// You lead an epoch below my promise.
    Preempted { promised: Epoch },
    /// Follower to leader: which position covers every commit acknowledged so far?
    Confirm { ticket: Ticket },
    /// This one.
    Confirmed { nonce: u64, ticket: Ticket, position: Position },
    /// Nothing but the envelope's witnesses, for a node whose disk seems to have gone back.
    Testimony,
}

impl Message {
    /// Whether it may be large. Such messages get a connection of their own, so that heartbeats never
    /// wait behind them.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Accept(_) | Self::Fetched { .. })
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
}

impl LogSummary {
    /// Of the logs of any majority, the one that is highest by this holds every chosen entry.
    pub(crate) fn height(&self) -> (Epoch, Slot) {
        (self.last_epoch, self.end)
    }
}

/// What a node holds, so that another can tell where to go on from.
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
    /// Sent when the receiver needs entries that have left memory. The slice then follows it.
    pub base: Option<Box<Base>>,
    /// The slot before the first entry.
    pub after: Slot,
    /// The epoch of that slot.
    pub after_epoch: Epoch,
    /// Consecutive entries, or none.
    pub entries: Vec<Entry>,
    /// Every forced recovery in the whole log, oldest first. Nearly always there is none.
    pub forks: Vec<Fork>,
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
    /// The primary renewed it, and is owed loyalty for this much longer.
    Held(Duration),
    /// The epoch has no primary. Any ready store may stand.
    Vacant,
    /// The primary has gone. Somebody has to close its epoch.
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
    /// Who should stand first when there is none.
    pub successor: Option<MemberId>,
    /// How far the log may be trimmed.
    pub retention: Retention,
}

/// A follower's standing in one epoch. It has promised no higher.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ack {
    /// The epoch.
    pub epoch: Epoch,
    /// The newest heartbeat it has heard.
    pub round: u64,
    /// Its log is the leader's up to here...
    pub matched: Slot,
    /// ...and fsynced up to here.
    pub accepted: Slot,
    /// It has every chosen entry after this position, and no leave to trim any. `None` if it cannot say.
    pub kept_after: Option<Position>,
    /// How much more its disk can take.
    pub headroom: Headroom,
    /// How its store is doing.
    pub store: StoreProgress,
}
