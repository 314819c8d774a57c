//! Who should be the primary next, and when the leader hands over of its own accord.
//!
//! It does so if it is sick or out of reach, or if an operator would rather have another member. It is a planned
//! switchover: the store finishes its commits and releases the lease. A store that is too sick for that finds
//! that its renewals have stopped counting, and an ordinary election follows.

use std::cmp::Reverse;

use synod_types::{MemberId, Position, Preference};

use super::Leader;
use super::lease::Lease;
use super::progress::Progress;
use crate::local::Local;
use crate::{Core, HandoverCause, Output, Time};

impl Core {
    /// Makes `member` the successor for the rest of this epoch. False unless its store is ready.
    pub fn prefer(&mut self, now: Time, member: MemberId) -> bool {
        let is_ready = self.ready_peers(now).any(|peer| peer.member == member);
        if is_ready {
            self.if_leading(|leader, _| leader.nominee = Some(member));
        }
        is_ready
    }

    /// Who would stand first if the lease ended now. Only a leader knows.
    pub fn successor(&self, now: Time) -> Option<MemberId> {
        self.leading()?.successor(&self.local, now).map(|peer| peer.member)
    }

    /// The other voters that lack nothing and could take over now, and how far their stores have applied.
    pub fn standbys(&self, now: Time) -> impl Iterator<Item = (MemberId, Position)> {
        let lacks_nothing =
            |peer: &&Progress| peer.kept_after.is_some_and(|kept_after| peer.store.applied() >= kept_after);
        self.ready_peers(now).filter(lacks_nothing).map(|peer| (peer.member, peer.store.report.applied))
    }

    fn ready_peers(&self, now: Time) -> impl Iterator<Item = &Progress> {
        self.leading().into_iter().flat_map(move |leader| leader.ready_peers(&self.local, now))
    }
}

impl Leader {
    pub(super) fn successor(&self, local: &Local, now: Time) -> Option<&Progress> {
        self.best_of(self.ready_peers(local, now), local, now)
    }

    /// The best successor among some ready members. Health comes before the operator's wishes, so a barred
    /// member takes over if the only other choice is a sick one.
    pub(super) fn best_of<'a>(
        &self,
        peers: impl Iterator<Item = &'a Progress>,
        local: &Local,
        now: Time,
    ) -> Option<&'a Progress> {
        peers.max_by_key(|peer| {
            let wish = local.log.membership().candidacy(peer.member).in_effect();
            // A preference for a member that lags would lengthen a failover.
            let wish = if peer.is_close(local, now) { wish } else { wish.min(Preference::Normal) };
            let is_nominee = Some(peer.member) == self.nominee;
            (
                is_nominee,
                Reverse(self.unreached.against(peer.member)),
                peer.is_well(now, &local.config),
                wish,
                peer.store.report.applied,
                Reverse(peer.member),
            )
        })
    }

    /// Begins a handover if there is cause for one, and nobody has begun one yet.
    pub(super) fn consider_handover(&mut self, local: &mut Local, now: Time) {
        for peer in &mut self.peers {
            let is_fit =
                can_write(peer) && peer.is_ready(local, now) && peer.symptom(now, &local.config).is_none();
            peer.fit_since = is_fit.then(|| peer.fit_since.unwrap_or(now));
        }
        if !matches!(self.lease, Lease::Held { .. }) || self.handover_by.is_some() {
            return;
        }
        let mut due = self.due_handover(local, now);
        if due.is_none() && self.unreached.keeps_clients_from(local.member(), now) {
            due = self.give_way_as_primary(local, now).map(|to| (to, HandoverCause::Unreached));
        }
        let Some((to, cause)) = due else { return };
        match cause {
            HandoverCause::Sick(delay) => Self::blame_itself(local, now, delay.symptom),
            HandoverCause::Unreached => {}
            HandoverCause::Preference => local.health.note_trial(now, &local.config, to),
        }
        (self.nominee, self.handover_by) = (Some(to), Some(now + local.config.lease_validity()));
        local.out.push(Output::HandOver { epoch: local.promised, to, cause });
    }

    fn due_handover(&self, local: &Local, now: Time) -> Option<(MemberId, HandoverCause)> {
        let against = |member| self.unreached.against(member);
        let can_serve = |peer: &Progress| can_write(peer) && against(peer.member) <= against(local.member());
        let ready = self.ready_peers(local, now).filter(|peer| can_serve(peer));
        if self.unreached.keeps_clients_from(local.member(), now) {
            let better = self
                .ready_peers(local, now)
                .filter(|peer| can_write(peer) && against(peer.member) < against(local.member()));
            if let Some(peer) = self.best_of(better, local, now) {
                return Some((peer.member, HandoverCause::Unreached));
            }
        }
        if let Some(delay) = self.own_sickness(local, now) {
            let better = ready.filter(|peer| {
                peer.vitals.probation.is_none() && peer.would_do_better(delay, now, &local.config)
            });
            return Some((self.best_of(better, local, now)?.member, HandoverCause::Sick(delay)));
        }
        let wish = |member| local.log.base().membership.candidacy(member).in_effect();
        // Clients still reach this primary, so this is no reason to go against the operator's wishes.
        if let Some(delay) = self.deafness(local, now) {
            let better = self.ready_peers(local, now).filter(|peer| {
                can_serve(peer)
                    && peer.is_well(now, &local.config)
                    && wish(peer.member) >= wish(local.member())
                    && self.hears_more(peer, local, now)
            });
            if let Some(peer) = self.best_of(better, local, now) {
                return Some((peer.member, HandoverCause::Sick(delay)));
            }
        }
        let is_proven = |peer: &Progress| {
            peer.is_close(local, now)
                && peer.fit_since.is_some_and(|since| {
                    now >= since + local.health.must_be_fit_for(now, &local.config, peer.member)
                })
        };
        let wanted = ready.filter(|peer| wish(peer.member) > wish(local.member()) && is_proven(peer));
        Some((self.best_of(wanted, local, now)?.member, HandoverCause::Preference))
    }
}

/// Whether both of its disks have room for a primary's writes.
pub(super) fn can_write(peer: &Progress) -> bool {
    !peer.headroom.is_used_up() && !peer.store.report.is_full
}
