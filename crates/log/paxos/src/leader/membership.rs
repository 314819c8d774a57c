//! Changing who belongs and who votes.
//!
//! Each change gives or takes at most one vote, so any majority before it meets any majority
//! after it. A change waits for the one before it to be chosen, and for the leader's epoch record:
//! otherwise two leaders could each make one change, and be two apart.
//!
//! Operators only add and remove members. Votes follow by themselves: whichever disk answers for
//! a member gets that member's vote, once it has caught up, unless it is a standby. Whoever asks for it, a change of voters
//! also waits until the new voters hold enough copies of the data (`copies`).
//!
//! One of two voters is drained before it is removed. The other chooses the removal alone, so the drain is
//! the last record that both are sure to hold. It warns a survey that there may be more: see `election::tally`.

use serde::{Deserialize, Serialize};
use synod_types::{
    Addresses, ArchiveState, Candidacy, Epoch, Generation, Identity, Level, Member, MemberId, MemberKind,
    Membership, NodeId, Position, Preference, Record, Ruling, Serial,
};

use super::Leader;
use super::copies::{Copies, Holdback};
use super::progress::Progress;
use crate::local::Local;
use crate::state::State;
use crate::{Core, Event, Time, quorum};

/// What an operator may ask for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// Adds a learner, or gives a member new addresses.
    Add(MemberId, Addresses),
    /// Removes a member, and revokes its certificates.
    Remove(MemberId),
    /// Revokes that holder's certificates that are older than this one.
    Revoke(Identity, Serial),
    /// Says how much a member is wanted as the primary.
    Prefer(MemberId, Preference),
    /// Bars a member while its machine is worked on, or (`false`) ends that.
    Drain(MemberId, bool),
    /// Records the state of the archive in that place, or forgets the archive.
    Archive(String, Option<ArchiveState>),
    /// Raises the format level to this.
    Raise(Level),
    /// Records a ruling, and where the log ends now.
    Rule(Ruling, Position),
    /// Adds a log-only member or a standby.
    AddAs(MemberId, Addresses, MemberKind),
}

impl Change {
    /// Whether `membership` is already as asked.
    pub fn is_made_in(&self, membership: &Membership) -> bool {
        self.applied_to(membership) == *membership
    }

    fn applied_to(&self, current: &Membership) -> Membership {
        match self.clone() {
            Self::Add(id, addresses) => {
                current.with(Member { id, vote: current.get(id).and_then(|member| member.vote), addresses })
            }
            Self::AddAs(id, addresses, kind) => {
                Self::Add(id, addresses).applied_to(current).with_kind(id, kind)
            }
            Self::Remove(id) => current.removing(id),
            Self::Raise(level) => current.raised_to(level),
            Self::Rule(ruling, head) => current.with_ruling(&ruling, head),
            Self::Revoke(holder, before) => current.revoking_before(holder, before),
            Self::Prefer(id, preference) => {
                current.with_candidacy(id, Candidacy { preference, ..current.candidacy(id) })
            }
            Self::Drain(id, is_drained) => {
                current.with_candidacy(id, Candidacy { is_drained, ..current.candidacy(id) })
            }
            Self::Archive(place, state) => current.with_archive(place, state),
        }
    }
}

/// A change of voters that is due as soon as there are enough copies.
struct Due {
    next: Membership,
    copies: usize,
    event: Option<Event>,
}

impl Due {
    /// A removal gives up a copy by choice, so a whole majority of those who stay must hold one. Beside log-only members
    /// that could take more stores than there are. There it asks for what the invariant needs and, if a store goes, for more
    /// copies than there are log-only members.
    fn removal(current: &Membership, member: MemberId) -> Self {
        let next = current.removing(member);
        let (voters, log_only) = (next.voters().count(), next.of_kind(MemberKind::LogOnly).count());
        let copies = match log_only {
            0 => voters / 2 + 1,
            _ if current.kind(member).has_store() => voters.div_ceil(2).max(log_only + 1),
            _ => voters.div_ceil(2),
        };
        Self { copies, next, event: None }
    }

    /// Moving a vote is a repair, so it asks only for what the invariant needs: one copy more than
    /// the failures that these voters can outvote.
    fn vote(next: Membership, event: Event) -> Self {
        Self { copies: next.voters().count().div_ceil(2), next, event: Some(event) }
    }
}

/// Why a change was not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ChangeRefused {
    #[error("this log node is not the leader")]
    NotLeader { leader: Option<MemberId> },
    #[error("an election or another change is still under way; try again")]
    Busy,
    #[error("that member is the leader; switch over to another first")]
    IsLeader,
    #[error("there is no such member")]
    NoSuchMember,
    #[error(
        "too few of the remaining members are up to form a majority; repair or remove the dead ones first"
    )]
    NoMajority,
    #[error("too few of the remaining voters hold a copy of the data yet")]
    TooFewCopies,
    #[error("full members must outnumber log-only ones; add a full member, or remove a log-only one, first")]
    TooFewStores,
    #[error("a member cannot change its kind; remove it, and add it again")]
    OtherKind,
    #[error("log-only members and standbys need format level 4; run `synod finish-upgrade` first")]
    LevelTooLow,
}

impl Core {
    /// Begins a change. It is done once the chosen membership [shows it](Change::is_made_in).
    ///
    /// A request can safely be repeated, and must be until it is done: the removal of a voter waits
    /// for [enough copies](ChangeRefused::TooFewCopies) for one lease period after it was last asked for.
    pub fn change_membership(&mut self, now: Time, change: Change) -> Result<(), ChangeRefused> {
        match &mut self.state {
            State::Leader(leader) => leader.change_membership(&mut self.local, now, change),
            _ => Err(ChangeRefused::NotLeader { leader: self.leader() }),
        }
    }

    /// The voter whose removal is waiting for copies, if this node leads.
    pub fn waiting_removal(&self) -> Option<MemberId> {
        self.leading()?.removal.map(|(member, _)| member)
    }
}

impl Leader {
    fn change_membership(
        &mut self,
        local: &mut Local,
        now: Time,
        change: Change,
    ) -> Result<(), ChangeRefused> {
        if !self.may_change(local) {
            return Err(ChangeRefused::Busy);
        }
        if change == Change::Remove(local.member()) {
            return Err(ChangeRefused::IsLeader);
        }
        if let Change::Prefer(id, _) | Change::Drain(id, _) = change
            && local.log.membership().get(id).is_none()
        {
            return Err(ChangeRefused::NoSuchMember);
        }
        if let Change::AddAs(id, _, kind) = change {
            check_newcomer(local.log.membership(), id, kind)?;
        }
        let (current, next) = (local.log.membership(), change.applied_to(local.log.membership()));
        if next == *current {
            return Ok(());
        }
        if !next.has_enough_stores() && spare_stores(&next) < spare_stores(current) {
            return Err(ChangeRefused::TooFewStores);
        }
        if !self.could_choose(local, now, &next) {
            return Err(ChangeRefused::NoMajority);
        }
        match change {
            Change::Remove(id) if next.voters().ne(current.voters()) => {
                let due = Due::removal(current, id);
                let copies = self.copies(local, now, &due.next, due.copies);
                self.removal = Some((id, now + local.config.lease));
                match copies {
                    Copies::Lacking | Copies::Flushing(_) => return Err(ChangeRefused::TooFewCopies),
                    Copies::Trailing(_) | Copies::Enough => self.poll_voters(local, now),
                }
            }
            _ => self.propose_change(local, now, next),
        }
        Ok(())
    }

    /// Raises a cluster that an older build has left below [`Level::SERVED`].
    pub(super) fn raise_old_level(&mut self, local: &mut Local, now: Time) {
        if local.log.membership().level() < Level::SERVED && self.may_change(local) {
            self.propose_change(local, now, local.log.membership().raised_to(Level::SERVED));
        }
    }

    /// Makes a change of voters that is due, or else lets the copies that it waits for catch up.
    pub(super) fn poll_voters(&mut self, local: &mut Local, now: Time) {
        self.removal
            .take_if(|&mut (member, until)| now >= until || local.log.membership().get(member).is_none());
        let (mut holdback, mut ready) = (Holdback::default(), None);
        for due in self.due_changes(local, now).filter(|due| self.could_choose(local, now, &due.next)) {
            let is_harmless = due.next.has_log_only() && self.is_harmless(local, now, &due);
            match if is_harmless { Copies::Enough } else { self.copies_for(local, now, &due) } {
                Copies::Enough => {
                    (holdback, ready) = (Holdback::default(), Some(due));
                    break;
                }
                waiting => holdback.add(waiting),
            }
        }
        let was_choosing_held = std::mem::replace(&mut self.holdback, holdback).choosing;
        if let Some(Due { next, event, .. }) = ready {
            event.into_iter().for_each(|event| local.emit(event));
            let step = first_step(local.log.membership(), next);
            self.propose_change(local, now, step);
        }
        if was_choosing_held {
            self.advance_chosen(local, now);
        }
    }

    /// Whether the change takes a lost disk's vote from an odd number of voters. A majority then keeps its size, so each new one
    /// was one before.
    fn is_harmless(&self, local: &Local, now: Time, due: &Due) -> bool {
        matches!(due.event, Some(Event::VoteTaken { .. }))
            && due.next.voters().count().is_multiple_of(2)
            && self.copies(local, now, &due.next, 1) != Copies::Lacking
    }

    /// Beside log-only members, a minority of failures can leave a single store, and no repair would have enough copies. So
    /// there a new voter's own copy is enough: each new majority either has that voter, or holds an old majority.
    fn copies_for(&self, local: &Local, now: Time, due: &Due) -> Copies {
        match (self.copies(local, now, &due.next, due.copies), &due.event) {
            (Copies::Lacking, Some(Event::VoteGiven { node })) if due.next.has_log_only() => {
                let newcomer = due.next.get(node.member).expect("it gets a vote").clone();
                let alone =
                    Membership::default().with(newcomer).with_kind(node.member, due.next.kind(node.member));
                self.copies(local, now, &alone, 1)
            }
            (copies, _) => copies,
        }
    }

    fn due_changes(&self, local: &Local, now: Time) -> impl Iterator<Item = Due> {
        let current = local.log.membership();
        let removal = self.removal.map(|(member, _)| Due::removal(current, member));
        // A log-only member may have been added since the removal was asked for.
        let removal = removal
            .filter(|due| due.next.has_enough_stores() || spare_stores(&due.next) >= spare_stores(current));
        let present =
            self.peers.iter().filter(|peer| !peer.is_outdated() && current.kind(peer.member).may_vote());
        let votes = present.filter_map(move |peer| self.vote_due(local, now, peer.node()?));
        let given_up = current.members().iter().filter(|member| is_given_up(local, member));
        let given_up = given_up
            .map(|&Member { id, .. }| Due::vote(current.removing(id), Event::Removing { member: id }));
        self.may_change(local).then(|| removal.into_iter().chain(given_up).chain(votes)).into_iter().flatten()
    }

    /// A disk that has caught up gets its member's vote in two steps: the former disk loses it first.
    fn vote_due(&self, local: &Local, now: Time, node: NodeId) -> Option<Due> {
        let current = local.log.membership();
        let member = current.get(node.member).filter(|member| member.vote != Some(node.incarnation))?;
        self.holder(local, now, node).filter(|holder| holder.has_caught_up(local.retained.horizon()))?;
        let (vote, event) = match member.vote {
            Some(incarnation) => (None, Event::VoteTaken { node: NodeId { incarnation, ..node } }),
            None => (Some(node.incarnation), Event::VoteGiven { node }),
        };
        Some(Due::vote(current.with(Member { vote, ..member.clone() }), event))
    }

    fn may_change(&self, local: &Local) -> bool {
        local.log.chosen() >= self.opened_at && !local.log.is_changing_membership()
    }

    /// A record governs as soon as it is written, so one that cannot be chosen stops the cluster.
    fn could_choose(&self, local: &Local, now: Time, membership: &Membership) -> bool {
        quorum::holds(membership, |voter| {
            voter == local.me.node || self.progress_of(voter).is_some_and(|peer| peer.is_live(now))
        })
    }

    /// Proposes any membership but a forced one. The module's opening says why these rules keep it safe.
    fn propose_change(&mut self, local: &mut Local, now: Time, next: Membership) {
        let current = local.log.membership();
        let only_in = |a: &Membership, b: &Membership| a.voters().filter(|&voter| !b.is_voter(voter)).count();
        assert!(only_in(current, &next) + only_in(&next, current) <= 1, "a change moves at most one vote");
        assert!(!local.log.is_changing_membership(), "a change waits for the one before it");
        assert_eq!(local.log.base().epoch(), local.promised, "a change waits for the epoch record");
        let is_second_vote = current.voters().count() == 1 && next.voters().count() == 2;
        self.propose_membership(local, now, next);
        if is_second_vote {
            local.second_vote = local.disk.last_write();
        }
    }

    pub(super) fn propose_membership(&mut self, local: &mut Local, now: Time, membership: Membership) {
        local.propose(Record::Membership(membership));
        self.track_members(local, now);
    }

    /// Keeps a `Progress` for every other member. One that is leaving keeps it until that is
    /// chosen, so that it usually learns of its removal.
    pub(super) fn track_members(&mut self, local: &Local, now: Time) {
        let memberships = [local.log.membership(), &local.log.base().membership];
        self.peers.retain(|peer| memberships.iter().any(|membership| membership.get(peer.member).is_some()));
        for id in memberships.iter().flat_map(|membership| membership.members()).map(|member| member.id) {
            if id != local.me.node.member && !self.peers.iter().any(|peer| peer.member == id) {
                self.peers.push(Progress::new(id, local.log.end(), now + local.config.liveness_timeout()));
            }
        }
    }
}

fn check_newcomer(current: &Membership, id: MemberId, kind: MemberKind) -> Result<(), ChangeRefused> {
    if current.level() < MemberKind::LEVEL {
        return Err(ChangeRefused::LevelTooLow);
    }
    if current.get(id).is_some() && current.kind(id) != kind {
        return Err(ChangeRefused::OtherKind);
    }
    Ok(())
}

/// By how many the full members outnumber the log-only ones. A forced recovery may leave too few, and any change that does not
/// make that worse must still be possible.
fn spare_stores(membership: &Membership) -> isize {
    let count = |kind| membership.of_kind(kind).count() as isize;
    count(MemberKind::Full) - count(MemberKind::LogOnly)
}

/// Whether `member` has been away since a recovery below level 4 gave it up. Such a recovery founded no generation, so only
/// a removal keeps that member from the cluster. A number that was removed before belongs to a newcomer.
fn is_given_up(local: &Local, member: &Member) -> bool {
    let (membership, epoch) = (local.log.membership(), local.log.base().epoch());
    let accounts = local.witnesses.0.iter().filter(|seen| seen.node.member == member.id);
    member.vote.is_none()
        && membership.level() < Generation::LEVEL
        && membership.revoked().oldest_valid(Identity::Member(member.id)).generation == 0
        && accounts
            .map(|seen| seen.reached.promised)
            .max()
            .is_some_and(|last| last > Epoch(0) && epoch.is_forced_since(last))
}

/// `next`, unless that would remove one of two voters before it is drained.
fn first_step(current: &Membership, next: Membership) -> Membership {
    match current.voters().map(|voter| voter.member).find(|&member| next.get(member).is_none()) {
        Some(leaving) if next.voters().count() == 1 && !current.candidacy(leaving).is_drained => {
            Change::Drain(leaving, true).applied_to(current)
        }
        _ => next,
    }
}
