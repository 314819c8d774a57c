//! Deciding which members are sick, the leader included. [`crate::health`] gives the rule.
//!
//! The leader times how long it waits for each follower. If it waits for one of them, that follower is to
//! blame. If it waits for a majority, either the leader is to blame or nobody is, and only a rehearsal among
//! the followers can tell which.

use std::cmp::Reverse;
use std::time::Duration;

use synod_types::{Entry, NodeId, Record, Symptom};

use super::Leader;
use super::progress::Progress;
use crate::health::{Delay, Frequency};
use crate::local::Local;
use crate::{Time, quorum};

/// A padded rehearsal that has lasted for the first number of periods pauses for the second, unless some follower
/// finds it quick. It adds to the load on a network that may be slow for everybody.
const REHEARSAL_PERIODS: [u32; 2] = [3, 6];

/// A sync or a round takes several threads in turn, and may queue behind another. Beside a crowd of sessions, a delay of
/// this many waits for a core therefore says nothing of the disk or the network.
const WAITS_FOR_A_CORE: u32 = 16;

/// Whether the followers are asked to rehearse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Rehearsals {
    Off,
    /// The leader waits for its own machine, so the followers need only show that they reach each other.
    Bare,
    /// It waits for the network, so they must show that they could carry its load.
    Padded {
        until: Time,
    },
    Paused {
        until: Time,
    },
}

impl Leader {
    /// Takes the measurements of one periodic heartbeat, and brings the list of sick members up to date.
    pub(super) fn diagnose(&mut self, local: &mut Local, now: Time, lateness: Duration) {
        local.health.record(now, &local.config, Symptom::Cpu, lateness);
        for peer in &mut self.peers {
            peer.measure(now, &local.config, self.round + 1);
        }
        if let Some(wait) = self.wait_for_majority(local, now, |peer| peer.overdue(now)) {
            local.health.record(now, &local.config, Symptom::Network, wait);
        }
        self.schedule_rehearsals(local, now);
        self.unheard = self.unheard_voters(local, now).map(|peer| peer.member).collect();
        let is_deaf = self.peers.iter().any(|peer| self.hears_more(peer, local, now));
        self.deaf_since = is_deaf.then(|| self.deaf_since.unwrap_or(now));
        for index in 0..self.peers.len() {
            if let Some(symptom) = self.symptom_of(&self.peers[index], local, now) {
                self.peers[index].record_symptom(now, &local.config, symptom);
            }
        }
        let own = local.health.vitals(now, &local.config).probation.map(|symptom| (local.member(), symptom));
        let peers =
            self.peers.iter().filter_map(|peer| Some((peer.member, peer.symptom(now, &local.config)?)));
        local.health.sick = own.into_iter().chain(peers).collect();
    }

    /// How many bytes the followers should rehearse with, if they should.
    pub(super) fn rehearsal_bytes(&self, now: Time) -> Option<u32> {
        let in_flight = self.peers.iter().filter(|peer| peer.is_live(now)).map(Progress::in_flight_bytes);
        match self.rehearsals {
            Rehearsals::Off | Rehearsals::Paused { .. } => None,
            Rehearsals::Bare => Some(0),
            Rehearsals::Padded { .. } => Some(in_flight.max().unwrap_or(0).try_into().unwrap_or(u32::MAX)),
        }
    }

    /// This leader's usual delay, if a majority of the voters have shown that they would clearly do better. Those
    /// that have lately handed over for the same symptom do not count, since it may follow the lease around.
    pub(super) fn own_sickness(&self, local: &Local, now: Time) -> Option<Delay> {
        // Until the followers have heard of that, their results are from before their stores took part.
        let have_stores_rehearsed =
            self.starved_since.is_some_and(|since| now >= since + 2 * local.config.late_after());
        let delay =
            self.usual_delay(local, now).filter(|it| it.symptom != Symptom::Cpu || have_stores_rehearsed)?;
        // A crowd of sessions follows the lease, and would starve any successor that waits for a core at all.
        let needs_free_core = delay.symptom == Symptom::Cpu && local.health.is_store_crowded;
        let is_better = |peer: &Progress| {
            peer.vitals.probation != Some(delay.symptom)
                && peer.would_do_better(delay, now, &local.config)
                && (!needs_free_core || peer.vitals.occasional.is_zero())
        };
        self.is_true_of_a_majority(local, now, is_better).then_some(delay)
    }

    /// Whether a majority answers heartbeats and gets no entries, and has shown that it could carry them itself.
    /// Without that proof the network may have become slow for everybody. The proof is held to a fixed standard,
    /// since on such a network a stall can be many times as long as the next one.
    pub(super) fn is_blocked(&self, local: &Local, now: Time) -> bool {
        let delay = Delay { symptom: Symptom::Network, length: local.config.liveness_timeout() };
        // The proof is of one slice in a quarter of that time. No forbearance excuses a slower pace than that.
        let slices = local.log.unchosen_bytes() / local.config.slice_bytes;
        // Its own failures do not make a leader more patient here, for it may be the only one whose links are bad.
        let forbearance = if self.has_another_failed(local) { self.forbearance(local) } else { 1 };
        let stall = self.stall(local, now);
        if stall < delay.length * forbearance.pow(2).min(1 + (slices / 4) as u32) {
            return false;
        }
        // A large entry shows nothing until it has arrived, so it gets half as long again as a follower would need.
        let largest = local.log.unchosen().map(Entry::bytes).filter(|&it| local.config.is_large(it)).max();
        let crossing = |peer: &Progress| {
            let round = peer.vitals.rehearsed.unwrap_or_default().max(local.config.sick_delay() / 4);
            round.saturating_mul((largest.unwrap_or(0) / local.config.slice_bytes * 3 / 2) as u32)
        };
        self.is_true_of_a_majority(local, now, |peer| {
            peer.would_do_better(delay, now, &local.config) && stall - delay.length >= crossing(peer)
        })
    }

    /// Whether another member has led with the entries that are still unchosen.
    fn has_another_failed(&self, local: &Local) -> bool {
        let opened_by_another = |entry: &Entry| {
            matches!(entry.record, Record::Epoch { .. }) && entry.epoch.proposer() != Some(local.member())
        };
        local.log.unchosen().any(opened_by_another)
    }

    /// Names this member as sick to the followers, so that it stands last in the election that follows.
    pub(super) fn blame_itself(local: &mut Local, now: Time, symptom: Symptom) {
        let me = local.member();
        local.health.begin_probation(now, &local.config, symptom);
        local.health.sick.retain(|&(member, _)| member != me);
        local.health.sick.push((me, symptom));
    }

    /// For how long a follower has reached a voter that this leader does not hear, if that is long enough to matter.
    pub(super) fn deafness(&self, local: &Local, now: Time) -> Option<Delay> {
        let length = now - self.deaf_since?;
        (length >= local.config.deaf_after()).then_some(Delay { symptom: Symptom::Network, length })
    }

    /// A follower that probes does not hear this leader, though the leader hears it. So it is that one which is deaf,
    /// unless the leader has lost touch with others that are up.
    pub(crate) fn note_probe(&mut self, local: &Local, now: Time) {
        let is_up = |unheard: &&Progress| {
            self.peers.iter().any(|peer| peer.is_live(now) && peer.vitals.reaches.contains(&unheard.member))
        };
        if self.unheard_voters(local, now).filter(is_up).count() <= 1 {
            self.deaf_since = None;
        }
    }

    /// Whether `peer` reaches a voter that this leader does not hear. The silence of a sick voter is its own fault.
    pub(super) fn hears_more(&self, peer: &Progress, local: &Local, now: Time) -> bool {
        let mut well = self.unheard_voters(local, now).filter(|it| it.symptom(now, &local.config).is_none());
        peer.is_live(now) && well.any(|unheard| peer.vitals.reaches.contains(&unheard.member))
    }

    pub(super) fn unheard_voters(&self, local: &Local, now: Time) -> impl Iterator<Item = &Progress> {
        self.peers.iter().filter(move |peer| {
            peer.is_silent_for(local.config.liveness_timeout(), now)
                && local.log.membership().voters().any(|voter| voter.member == peer.member)
        })
    }

    /// Whether the followers that pass a test are a majority without this leader. One that the leader does not hear
    /// cannot speak for itself, so it counts if one that passes reaches it.
    pub(super) fn is_true_of_a_majority(
        &self,
        local: &Local,
        now: Time,
        test: impl Fn(&Progress) -> bool,
    ) -> bool {
        let is_spoken_for = |member| {
            self.unheard_voters(local, now).any(|peer| peer.member == member)
                && self.peers.iter().any(|peer| test(peer) && peer.vitals.reaches.contains(&member))
        };
        quorum::holds(local.log.membership(), |voter| {
            self.progress_of(voter).is_some_and(&test) || is_spoken_for(voter.member)
        })
    }

    /// For how long no majority has got any entries, though it has answered.
    fn stall(&self, local: &Local, now: Time) -> Duration {
        self.wait_for_majority(local, now, |peer| peer.stall).unwrap_or_default()
    }

    /// Rehearsals begin well before the leader can be called sick, so that their result is in by then.
    fn schedule_rehearsals(&mut self, local: &Local, now: Time) {
        let symptom = match self.stall(local, now) > local.config.late_after() {
            true => Some(Symptom::Network),
            false => self.own_delay(local, now, Frequency::Occasionally).map(|delay| delay.symptom),
        };
        self.starved_since =
            symptom.and(self.starved_since.or((symptom == Some(Symptom::Cpu)).then_some(now)));
        let [running, paused] = REHEARSAL_PERIODS.map(|periods| now + local.config.lease * periods);
        let is_quick = |peer: &Progress| {
            peer.is_live(now) && peer.vitals.rehearsed.is_some_and(|it| it < local.config.sick_delay())
        };
        let is_harmless = self.peers.iter().any(is_quick);
        self.rehearsals = match (symptom, self.rehearsals) {
            (None, _) => Rehearsals::Off,
            (Some(Symptom::Network), Rehearsals::Padded { until }) if now >= until && !is_harmless => {
                Rehearsals::Paused { until: paused }
            }
            (
                Some(Symptom::Network),
                going @ (Rehearsals::Padded { until } | Rehearsals::Paused { until }),
            ) if now < until => going,
            (Some(Symptom::Network), _) => Rehearsals::Padded { until: running },
            (Some(_), _) => Rehearsals::Bare,
        };
    }

    /// How long this leader usually waits, whatever for, if that is long enough to matter. Two causes may each hold
    /// it up for less than half of the time, so the one to blame need only be occasional.
    fn usual_delay(&self, local: &Local, now: Time) -> Option<Delay> {
        let occasional = self.own_delay(local, now, Frequency::Occasionally)?;
        let mixed = Delay { length: local.health.usual_wait(now, &local.config), ..occasional };
        let single = self.own_delay(local, now, Frequency::Usually);
        single.or(Some(mixed)).filter(|delay| delay.length >= local.config.sick_delay())
    }

    /// The longest wait within the quickest majority, given that for each live follower.
    fn wait_for_majority(
        &self,
        local: &Local,
        now: Time,
        wait: impl Fn(&Progress) -> Duration,
    ) -> Option<Duration> {
        let longest = quorum::reached(local.log.membership(), |voter| match voter == local.me.node {
            true => Some(Reverse(Duration::ZERO)),
            false => Some(Reverse(wait(self.live_peer(voter, now)?))),
        });
        longest.map(|Reverse(length)| length)
    }

    /// What this leader waits for that often, if that is long enough to matter. It counts too if each follower of a
    /// majority keeps it waiting, though not at the same moments, as over a link that loses packets.
    fn own_delay(&self, local: &Local, now: Time, frequency: Frequency) -> Option<Delay> {
        let round =
            self.wait_for_majority(local, now, |peer| peer.waits.level(now, &local.config, frequency));
        let round = round.map(|length| Delay { symptom: Symptom::Network, length });
        let delays = local.health.delay(now, &local.config, frequency).into_iter().chain(round);
        let delay = Delay::longest(delays).filter(|delay| delay.length >= local.config.sick_delay())?;
        let for_a_core = local.health.wait_for(Symptom::Cpu, now, &local.config, Frequency::Occasionally);
        let is_crowds_doing = local.health.is_store_crowded && delay.length <= for_a_core * WAITS_FOR_A_CORE;
        Some(if is_crowds_doing { Delay { symptom: Symptom::Cpu, ..delay } } else { delay })
    }

    /// What makes a follower much slower than a majority just now, if anything does.
    fn symptom_of(&self, peer: &Progress, local: &Local, now: Time) -> Option<Symptom> {
        let config = &local.config;
        // A member is often barred, or a standby, because it is far away, so its distance is not held against it.
        let waits =
            Delay { symptom: Symptom::Network, length: peer.waits.level(now, config, Frequency::Usually) };
        let membership = local.log.membership();
        let may_be_far =
            membership.candidacy(peer.member).is_barred() || !membership.kind(peer.member).may_vote();
        let waits = (!may_be_far).then_some(waits);
        let delay = Delay::longest(peer.vitals.usual.into_iter().chain(waits))
            .filter(|delay| delay.length >= config.sick_delay())?;
        let occasional = |voter| match voter == local.me.node {
            true => Some(local.health.vitals(now, config).occasional),
            false => self.live_peer(voter, now).map(|other| {
                other.vitals.occasional.max(other.waits.level(now, config, Frequency::Occasionally))
            }),
        };
        let is_quicker =
            |voter| occasional(voter).is_some_and(|it| config.is_clearly_quicker(it, delay.length));
        quorum::holds(local.log.membership(), is_quicker).then_some(delay.symptom)
    }

    fn live_peer(&self, node: NodeId, now: Time) -> Option<&Progress> {
        self.progress_of(node).filter(|peer| peer.is_live(now))
    }
}
