//! Who belongs to a cluster, who votes, and who should be its primary.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::{
    ArchiveState, Generation, Identity, Incarnation, Level, MemberId, NodeId, Position, Revocations, Ruling,
    Rulings, Serial,
};

/// Where a member listens, each as `host:port`. A member's own configuration may override them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Addresses {
    /// The log node: for peers, its store and administration.
    pub log: String,
    /// The store: for checkpoints and administration.
    pub store: String,
    /// The store's MySQL port.
    pub sql: String,
}

/// One member of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// Its number.
    pub id: MemberId,
    /// The disk that holds its vote. Without one it is a *learner*, until it has caught up.
    pub vote: Option<Incarnation>,
    /// Where to find it.
    pub addresses: Addresses,
}

/// What a member is for. That changes only in a forced recovery, which makes a full member of each standby that it keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum MemberKind {
    /// It votes and has a store, and so may be the primary.
    #[default]
    Full,
    /// It votes and holds the log, but has no store.
    LogOnly,
    /// It follows the log and serves reads, but never votes.
    Standby,
}

impl MemberKind {
    /// The level that brings any kind but the first.
    pub const LEVEL: Level = Level(4);

    /// Whether it is the ordinary kind.
    pub fn is_full(&self) -> bool {
        *self == Self::Full
    }

    /// Whether such a member has a store.
    pub fn has_store(self) -> bool {
        self != Self::LogOnly
    }

    /// Whether such a member gets a vote once it has caught up.
    pub fn may_vote(self) -> bool {
        self != Self::Standby
    }
}

/// How much an operator wants a member as the primary, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Preference {
    /// It is the primary only while no other healthy member can be.
    Barred,
    /// It keeps the lease if it has it.
    #[default]
    Normal,
    /// It is handed the lease whenever it is fit to take it.
    Preferred,
}

/// An operator's wishes for one member. They order the candidates, and never keep one from voting or standing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Candidacy {
    /// What is wanted of it in the long run.
    pub preference: Preference,
    /// Its machine is being worked on. That bars it, and leaves its preference for afterwards.
    pub is_drained: bool,
}

impl Candidacy {
    /// The preference that applies now.
    pub fn in_effect(self) -> Preference {
        if self.is_drained { Preference::Barred } else { self.preference }
    }

    /// Whether it is barred now, for either reason.
    pub fn is_barred(self) -> bool {
        self.in_effect() == Preference::Barred
    }
}

/// The members of a cluster, in order of number, the certificates that it no longer accepts, its archives and its rulings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    members: Vec<Member>,
    revoked: Revocations,
    /// Only those that differ from the default.
    candidacies: BTreeMap<MemberId, Candidacy>,
    /// By the name of the place: a folder's path, or a URL.
    archives: BTreeMap<String, ArchiveState>,
    #[serde(default, with = "crate::level::in_use")]
    level: Level,
    #[serde(default, with = "Added::<20, 2>")]
    rulings: Rulings,
    #[serde(default, with = "Added::<650, 4>")]
    generation: Generation,
    /// Only of those that are not full members.
    #[serde(default, with = "Added::<813, 4>")]
    kinds: BTreeMap<MemberId, MemberKind>,
}

impl Membership {
    /// The membership that a cluster is created with: everyone votes.
    pub fn founding(members: impl IntoIterator<Item = (MemberId, Addresses)>) -> Self {
        members.into_iter().fold(Self::default(), |membership, (id, addresses)| {
            membership.with(Member { id, vote: Some(Incarnation::FOUNDING), addresses })
        })
    }

    /// Voters and learners alike.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The member with that number.
    pub fn get(&self, id: MemberId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// What that member is for.
    pub fn kind(&self, id: MemberId) -> MemberKind {
        self.kinds.get(&id).copied().unwrap_or_default()
    }

    /// The members of one kind.
    pub fn of_kind(&self, kind: MemberKind) -> impl Iterator<Item = MemberId> + '_ {
        self.members.iter().map(|member| member.id).filter(move |&id| self.kind(id) == kind)
    }

    /// This membership with that member of another kind. A standby loses its vote.
    pub fn with_kind(&self, id: MemberId, kind: MemberKind) -> Self {
        let mut changed = self.clone();
        changed.kinds.insert(id, kind);
        changed.kinds.retain(|_, kind| !kind.is_full());
        if let Some(member) = changed.members.iter_mut().find(|member| member.id == id && !kind.may_vote()) {
            member.vote = None;
        }
        changed
    }

    /// Whether any member is log-only.
    pub fn has_log_only(&self) -> bool {
        self.kinds.values().any(|kind| !kind.has_store())
    }

    /// Whether full members outnumber log-only ones. Only then does every majority have a store, and can a majority flush
    /// what the log is to trim.
    pub fn has_enough_stores(&self) -> bool {
        self.of_kind(MemberKind::Full).count() > self.of_kind(MemberKind::LogOnly).count()
    }

    /// The voters that have a store. Only they have a say in whose rows are right.
    pub fn voting_stores(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.voters().map(|voter| voter.member).filter(|&id| self.kind(id).has_store())
    }

    /// The identities that vote.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().filter_map(|member| Some(NodeId { member: member.id, incarnation: member.vote? }))
    }

    /// Whether that member votes, and with that incarnation.
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters().any(|voter| voter == node)
    }

    /// This membership with `member` added. It replaces any member that has the same number.
    pub fn with(&self, member: Member) -> Self {
        let mut changed = self.without(member.id);
        let at = changed.members.partition_point(|other| other.id < member.id);
        changed.members.insert(at, member);
        changed
    }

    /// This membership without that member.
    pub fn without(&self, id: MemberId) -> Self {
        let mut changed = self.clone();
        changed.members.retain(|member| member.id != id);
        changed
    }

    /// This membership after that member's removal, which revokes its certificates for good.
    pub fn removing(&self, id: MemberId) -> Self {
        let mut changed = self.without(id);
        if self.get(id).is_some() {
            changed.revoked.revoke_generation(id);
            changed.candidacies.remove(&id);
            changed.kinds.remove(&id);
        }
        changed
    }

    /// This membership with every certificate of `holder` that is older than `serial` revoked.
    pub fn revoking_before(&self, holder: Identity, serial: Serial) -> Self {
        let mut changed = self.clone();
        changed.revoked.revoke_before(holder, serial);
        changed
    }

    /// This membership with all of `revoked` revoked too.
    pub fn revoking(&self, revoked: &Revocations) -> Self {
        Self { revoked: self.revoked.union(revoked), ..self.clone() }
    }

    /// The membership with which a forced recovery founds `generation`. All of `kept` vote, standbys too, and all others are removed.
    pub fn forced(&self, generation: Generation, kept: &[NodeId]) -> Self {
        let mut start = Self { generation, ..self.raised_to(Generation::LEVEL) };
        start.kinds.retain(|_, kind| kind.may_vote());
        self.members.iter().fold(start, |forced, member| {
            match kept.iter().find(|node| node.member == member.id) {
                Some(node) => forced.with(Member { vote: Some(node.incarnation), ..member.clone() }),
                None => forced.removing(member.id),
            }
        })
    }

    /// The generation whose members these are.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// What the operator wishes for that member.
    pub fn candidacy(&self, id: MemberId) -> Candidacy {
        self.candidacies.get(&id).copied().unwrap_or_default()
    }

    /// This membership with other wishes for that member.
    pub fn with_candidacy(&self, id: MemberId, candidacy: Candidacy) -> Self {
        let mut changed = self.clone();
        changed.candidacies.insert(id, candidacy);
        changed.candidacies.retain(|_, candidacy| *candidacy != Candidacy::default());
        changed
    }

    /// The places that hold backups of the cluster or a copy of its log.
    pub fn archives(&self) -> &BTreeMap<String, ArchiveState> {
        &self.archives
    }

    /// This membership with a new state for the archive in `place`, or without that archive.
    pub fn with_archive(&self, place: String, state: Option<ArchiveState>) -> Self {
        let mut changed = self.clone();
        match state {
            Some(state) => changed.archives.insert(place, state),
            None => changed.archives.remove(&place),
        };
        changed
    }

    /// What operators have ruled on disputed records.
    pub fn rulings(&self) -> &Rulings {
        &self.rulings
    }

    /// This membership with a ruling that is made when the log ends at `head`.
    pub fn with_ruling(&self, ruling: &Ruling, head: Position) -> Self {
        let mut changed = self.clone();
        changed.rulings.add(ruling, head);
        changed
    }

    /// The formats that every member reads. What a level brings may be written once a membership with that
    /// level is chosen.
    pub fn level(&self) -> Level {
        self.level
    }

    /// This membership at `level` or above. A level is never lowered, since the log may hold what it brought.
    pub fn raised_to(&self, level: Level) -> Self {
        Self { level: self.level.max(level), ..self.clone() }
    }

    /// The certificates that no longer count.
    pub fn revoked(&self) -> &Revocations {
        &self.revoked
    }
}
