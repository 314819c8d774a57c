//! Who holds a cluster's certificates, and which of those no longer count.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::MemberId;

/// What a certificate says that its holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Identity {
    /// A member's log node or store.
    Member(MemberId),
    /// An operator.
    Admin,
    /// A router, which may only ask who is primary.
    Router,
    /// A binlog server, which may also read the chosen log.
    Binlog,
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(id) => write!(f, "member {id}"),
            Self::Admin => f.write_str("an admin"),
            Self::Router => f.write_str("a router"),
            Self::Binlog => f.write_str("a binlog server"),
        }
    }
}

/// Puts the certificates of one [`Identity`] in the order in which they were issued.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial {
    /// How often a member with this number had been removed before.
    pub generation: u32,
    /// Rises at each renewal within that generation, at least to the Unix time in seconds.
    pub renewal: u32,
}

impl Serial {
    /// The highest `renewal` that a clock may give, in 2096. The rest is kept for counting on from there.
    pub const LAST_SECOND: u32 = 4_000_000_000;

    /// The serial of the certificate that replaces this one.
    pub fn renewed(self) -> Self {
        Self { renewal: self.renewal.saturating_add(1), ..self }
    }

    /// The first serial of whoever gets the holder's number after its removal.
    pub fn next_generation(self) -> Self {
        Self { generation: self.generation.saturating_add(1), renewal: 0 }
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.generation, self.renewal)
    }
}

/// For each identity, the oldest certificate that still counts.
///
/// It names what is refused and not what is allowed, so a node that is far behind still lets in a
/// member that it has never heard of. Its size does not grow with the number of revocations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revocations(BTreeMap<Identity, Serial>);

impl Revocations {
    /// The lowest serial with which `holder` is let in.
    pub fn oldest_valid(&self, holder: Identity) -> Serial {
        self.0.get(&holder).copied().unwrap_or_default()
    }

    /// Revokes every certificate of `holder` that is older than `serial`. Nothing is ever restored.
    pub fn revoke_before(&mut self, holder: Identity, serial: Serial) {
        if serial > self.oldest_valid(holder) {
            self.0.insert(holder, serial);
        }
    }

    /// Revokes every certificate that the present holder of a member's number can have.
    pub fn revoke_generation(&mut self, member: MemberId) {
        let holder = Identity::Member(member);
        self.revoke_before(holder, self.oldest_valid(holder).next_generation());
    }

    /// The revocations that at least two of `lists` agree on. This is for a reader that cannot trust any
    /// single list.
    pub fn seconded(lists: &[&Self]) -> Self {
        let is_seconded = |&(holder, serial): &(Identity, Serial)| {
            lists.iter().filter(|list| list.oldest_valid(holder) >= serial).count() >= 2
        };
        lists.iter().flat_map(|list| list.iter()).filter(is_seconded).collect()
    }

    /// These revocations and those of `other` together.
    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    /// The identities that have had a certificate revoked, each with its oldest valid serial.
    pub fn iter(&self) -> impl Iterator<Item = (Identity, Serial)> + '_ {
        self.0.iter().map(|(&holder, &serial)| (holder, serial))
    }
}

impl FromIterator<(Identity, Serial)> for Revocations {
    fn from_iter<I: IntoIterator<Item = (Identity, Serial)>>(oldest_valid: I) -> Self {
        let mut revoked = Self::default();
        oldest_valid.into_iter().for_each(|(holder, serial)| revoked.revoke_before(holder, serial));
        revoked
    }
}
