//! Names and indexes. Each has a type of its own, so that one cannot be passed for another.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident, $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&format!($format, self.0))
            }
        }
    };
}

macro_rules! index {
    ($(#[$doc:meta])* $name:ident) => {
        number!($(#[$doc])* $name, "{}");

        impl $name {
            /// The one after this.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }

            /// The one before this, or zero.
            pub fn previous(self) -> Self {
                Self(self.0.saturating_sub(1))
            }

            /// How far this lies beyond `earlier`; zero if it does not.
            pub fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

index! {
    /// An entry's index in the log. Elections, cuts and acknowledgements count in slots.
    Slot
}

index! {
    /// A transaction's dense index, from 1. Reads report it and wait on it; 0 means "none yet".
    Position
}

number! {
    /// A Paxos ballot, and the term of at most one primary.
    ///
    /// The last decimal digit is the member that proposed it, so no two members share one:
    /// epoch 32 is member 2's, in round 3.
    Epoch, "{}"
}

number! {
    /// A digest of every transaction up to some position, in order.
    Checksum, "{:016x}"
}

number! {
    /// Tells one cluster from all others. Drawn at random when the cluster is created.
    ClusterId, "{:016x}"
}

number! {
    /// Tells the disks of one member apart. A disk that is empty, old or damaged is given a new incarnation.
    Incarnation, "{:x}"
}

impl Incarnation {
    /// The incarnation of every disk that a cluster is created with.
    pub const FOUNDING: Self = Self(1);
}

impl Epoch {
    /// Epochs fall into eras of this many. An election moves on by one round, so it stays in its era
    /// or crosses into the next. Only a forced recovery or a restore skips an era.
    const ERA: u64 = 1_000_000;

    /// The highest era that is taken from the time of day begins here, in the year 2152.
    pub const LAST_FROM_CLOCK: Self = Self(4_000_000_000 * Self::ERA);

    /// The epoch of the transactions that a cluster is [founded with](crate::Base::founding_at). No member
    /// can propose it, and every epoch that one does propose afterwards is higher.
    pub const INHERITED: Self = Self(10);

    /// The start of 2026, in seconds since 1970.
    const FIRST_ERA_BEGAN: u64 = 1_767_225_600;

    /// An epoch of `proposer`'s that is higher than this one.
    pub fn next_for(self, proposer: MemberId) -> Self {
        Self((self.0 / 10 + 1).saturating_mul(10).saturating_add(proposer.0.into()))
    }

    /// The epoch with which `proposer` forces a recovery, where `self` is the highest epoch that it knows of.
    ///
    /// It must lie above every epoch of the members that are given up, or a transaction ID could be used
    /// twice. They cannot be asked, and may have been forced themselves. So the era is at least the number of
    /// seconds since 2026, which no cluster can have reached by elections.
    pub fn forced_for(self, proposer: MemberId, since_1970: Duration) -> Self {
        self.restored_at(since_1970).next_for(proposer)
    }

    /// The epoch to inherit for a cluster that is restored from an archive which has reached this epoch.
    ///
    /// It begins a new era, for the same reason: the old cluster may have gone on, and so may any that was restored
    /// from that archive before. Their IDs are then all below it, so the new cluster calls them forgotten.
    pub fn restored_at(self, since_1970: Duration) -> Self {
        let second = since_1970
            .as_secs()
            .saturating_sub(Self::FIRST_ERA_BEGAN)
            .min(Self::LAST_FROM_CLOCK.0 / Self::ERA);
        Self(second.max(self.0 / Self::ERA + 2).saturating_mul(Self::ERA))
    }

    /// The epoch to inherit for a cluster that takes the place of one which had reached this epoch.
    ///
    /// The IDs of the old cluster are then all below it, so the new one calls them forgotten instead of taking
    /// them for its own. It leaves room for 10,000 elections that the old cluster may have held since.
    pub fn inherited_after(self) -> Self {
        Self((self.0 / 10).saturating_add(10_000).min(u64::MAX / 10) * 10)
    }

    /// Whether a cluster can be founded in this epoch: no member could have proposed it.
    pub fn can_be_inherited(self) -> bool {
        self >= Self::INHERITED && self.proposer().is_none()
    }

    /// Whether an operator has forced a recovery between `earlier` and this epoch.
    pub fn is_forced_since(self, earlier: Self) -> bool {
        self.0 / Self::ERA > earlier.0 / Self::ERA + 1
    }

    /// Whether a recovery or a restore can have this very epoch, as each takes the first of an era. An election that
    /// follows a failed recovery skips eras too, but it goes above the epoch that was tried.
    pub fn can_be_forced(self) -> bool {
        self.0 % Self::ERA < 20
    }

    /// The member that proposed this epoch. Epoch 0, in which a cluster is created, has none.
    pub fn proposer(self) -> Option<MemberId> {
        MemberId::try_from((self.0 % 10) as u8).ok()
    }
}

/// A text or number that is not the ID it was offered as.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{given}` is not {wanted}")]
pub struct BadId {
    given: String,
    wanted: &'static str,
}

/// A member's number, from 1 to 9. A member is one log node and one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct MemberId(u8);

impl MemberId {
    /// The highest number: it has to fit in an epoch's last digit.
    pub const MAX: u8 = 9;
    const WANTED: &str = "a member number from 1 to 9";

    /// Makes an ID from a number that is known to be in range. Use `try_from` or `parse` for input.
    pub const fn new(number: u8) -> Self {
        assert!(number >= 1 && number <= Self::MAX, "member number out of range");
        Self(number)
    }

    /// The number.
    pub const fn get(self) -> u8 {
        self.0
    }
}

impl TryFrom<u8> for MemberId {
    type Error = BadId;

    fn try_from(number: u8) -> Result<Self, BadId> {
        match number {
            1..=Self::MAX => Ok(Self(number)),
            _ => Err(BadId { given: number.to_string(), wanted: Self::WANTED }),
        }
    }
}

impl From<MemberId> for u8 {
    fn from(id: MemberId) -> u8 {
        id.0
    }
}

impl FromStr for MemberId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        text.parse::<u8>().map_err(|_| BadId { given: text.into(), wanted: Self::WANTED })?.try_into()
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A log node's identity. Votes belong to identities, not to members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// The member it serves.
    pub member: MemberId,
    /// Which of that member's disks it is.
    pub incarnation: Incarnation,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.member, self.incarnation)
    }
}

/// A transaction's name, written `epoch-number`. The primary hands it out and never reuses it.
///
/// IDs need not be in log order. `0-0` stands before the first transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    /// The only epoch in which the transaction can enter the log.
    pub epoch: Epoch,
    /// Unique within the epoch.
    pub number: u64,
}

impl TxnId {
    /// No primary counts this far.
    const SEQUEL: u64 = 1 << 62;

    /// The name of what a stored program commits in place of this transaction, which has failed. That makes this one
    /// [unclear](crate::Outcome::Unclear).
    pub fn sequel(self) -> Self {
        Self { number: self.number | Self::SEQUEL, ..self }
    }

    /// The ID that was handed out: this one, or the one whose [sequel](Self::sequel) it is.
    pub fn original(self) -> Self {
        Self { number: self.number & !Self::SEQUEL, ..self }
    }
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.epoch, self.number)
    }
}

impl FromStr for TxnId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        let parse = |(epoch, number): (&str, &str)| {
            Some(Self { epoch: Epoch(epoch.parse().ok()?), number: number.parse().ok()? })
        };
        text.split_once('-')
            .and_then(parse)
            .ok_or_else(|| BadId { given: text.into(), wanted: "a transaction ID such as 21-4711" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epochs_rise_and_name_their_proposer() {
        let epoch = Epoch(39).next_for(MemberId::new(2));
        assert_eq!((epoch, epoch.proposer()), (Epoch(42), Some(MemberId::new(2))));
        assert_eq!(Epoch(0).proposer(), None);
    }

    #[test]
    fn a_forced_epoch_is_told_from_an_elected_one_even_if_the_clock_is_wrong() {
        let (last_of_era, member) = (Epoch(999_991), MemberId::new(2));
        assert!(!last_of_era.next_for(member).is_forced_since(last_of_era));
        assert!(last_of_era.forced_for(member, Duration::ZERO).is_forced_since(last_of_era));
    }

    /// The members that the second one gives up may have been kept by the first.
    #[test]
    fn of_two_recoveries_that_know_nothing_of_each_other_the_later_has_the_higher_epoch() {
        let forced_at = |seconds| Epoch(11).forced_for(MemberId::new(1), Duration::from_secs(seconds));
        assert!(forced_at(4_000_000_002).is_forced_since(forced_at(4_000_000_000)));
    }

    #[test]
    fn ids_parse_what_they_print_and_nothing_else() {
        let id = TxnId { epoch: Epoch(21), number: 4711 };
        assert_eq!(id.to_string().parse(), Ok(id));
        for bad in ["", "21", "21-", "-1", "a-b", "1-2-3"] {
            assert!(bad.parse::<TxnId>().is_err(), "{bad}");
        }
        for bad in ["0", "10", "x"] {
            assert!(bad.parse::<MemberId>().is_err(), "{bad}");
        }
    }
}
