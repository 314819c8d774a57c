//! One attempt to become the leader, which goes through three phases: probing, preparing and adopting.
//!
//! A [`Candidate`] sends messages and counts the answers. It cannot change the node's role or its promise.
//! When a phase is over, it returns a [`Transition`] for the core to make.

use std::collections::BTreeSet;

use synod_types::{Epoch, MemberId, Membership, NodeId, Position, Symptom, Witness};

use super::adoption::Adoption;
use super::tally::{Count, Tally};
use crate::leader_lease::LeaderLease;
use crate::local::Local;
use crate::{Event, LogSummary, Message, Time};

/// An operator's order to go on without a majority.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Forced {
    /// These replace the log's members.
    pub voters: Vec<NodeId>,
    /// These stay revoked, though the log may have missed that.
    pub revoked: synod_types::Revocations,
}

/// The state of one attempt to become the leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Candidate {
    /// The local store is not ready, so the epoch will have no primary.
    vacant: bool,
    forced: Option<Forced>,
    gives_up_at: Time,
    phase: Phase,
}

/// The steps of an election, in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Probing {
        granted: Tally,
        resend_at: Time,
    },
    Preparing {
        epoch: Epoch,
        promises: Tally,
        /// Since when it has been waiting for some voter's slow disk.
        waits_since: Option<Time>,
        /// It has a majority, but hopes until then for one that spares it a fetch over a slow link.
        settles_at: Option<Time>,
    },
    Adopting {
        adoption: Adoption,
        /// The promises so far, while it hopes for a majority without the member that it fetches from.
        promises: Option<Tally>,
    },
}

/// What the core must do now that a phase is over.
pub(super) enum Transition {
    /// A majority has granted the probe, so pick an epoch and ask for promises.
    Prepare { vacant: bool },
    /// The probe has shown that the local store is far behind `chosen`, so let another member stand.
    Defer { chosen: Position },
    /// A majority has promised `epoch`, so promise it too and adopt the highest log of `count`.
    Adopt { epoch: Epoch, count: Count },
    /// This node has the highest log, so open the epoch, with the `forced` membership if there is one.
    Lead { source: MemberId, has_primary: bool, forced: Option<Membership> },
}

impl Candidate {
    /// Begins with a probe, which the first poll sends.
    pub(super) fn probe(local: &Local, now: Time, vacant: bool) -> Self {
        let phase = Phase::Probing { granted: Tally::default(), resend_at: now };
        // A granted probe binds nobody, so the answers are thrown away after a while and asked for again.
        Self { vacant, forced: None, gives_up_at: now + local.config.liveness_timeout(), phase }
    }

    /// Begins by asking `recipients` to promise `epoch`.
    pub(super) fn prepare(
        local: &mut Local,
        epoch: Epoch,
        vacant: bool,
        forced: Option<Forced>,
        recipients: BTreeSet<MemberId>,
        gives_up_at: Time,
    ) -> Self {
        local.emit(Event::Standing { epoch, vacant });
        local.broadcast(recipients, &Message::Prepare { epoch, vacant, forced: forced.is_some() });
        let phase =
            Phase::Preparing { epoch, promises: Tally::default(), waits_since: None, settles_at: None };
        Self { vacant, forced, gives_up_at, phase }
    }

    pub fn handle_probe_granted(&mut self, from: Witness, summary: LogSummary) {
        if let Phase::Probing { granted, .. } = &mut self.phase {
            granted.add(from, summary);
        }
    }

    /// Ends the probe once a majority has granted it, and otherwise sends it again when that is due.
    pub(super) fn poll_probing(&mut self, local: &mut Local, now: Time) -> Option<Transition> {
        let Phase::Probing { granted, resend_at } = &mut self.phase else { return None };
        let resend = now >= *resend_at;
        if resend {
            *resend_at = now + local.config.resend_interval();
        }
        let count = granted.count(local);
        if count.elects() {
            return Some(match self.vacant || local.store_is_ready(now, count.best.chosen) {
                true => Transition::Prepare { vacant: self.vacant },
                false => Transition::Defer { chosen: count.best.chosen },
            });
        }
        if resend {
            let recipients = granted.recipients(local.log.membership());
            local.broadcast(recipients, &Message::Probe { vacant: self.vacant });
        }
        None
    }

    pub fn handle_promise(&mut self, local: &Local, from: Witness, promised: Epoch, summary: LogSummary) {
        match &mut self.phase {
            Phase::Preparing { epoch, promises, .. } if *epoch == promised => promises.add(from, summary),
            Phase::Adopting { promises: Some(promises), .. } if local.promised == promised => {
                promises.add(from, summary);
            }
            _ => {}
        }
    }

    /// Waits for a voter whose disk is slow, for as long as the longest election. Standing again would only give
    /// that disk one more promise to save.
    pub fn handle_promising(&mut self, local: &mut Local, now: Time, promised: Epoch) {
        let Phase::Preparing { epoch, promises, waits_since, .. } = &mut self.phase else { return };
        if *epoch != promised || self.forced.is_some() {
            return;
        }
        let limit = *waits_since.get_or_insert(now) + local.config.election_timeout(u32::MAX);
        self.gives_up_at = self.gives_up_at.max(limit.min(now + local.config.election_timeout(0)));
        // A voter with a quicker disk may have missed the first request.
        let silent = promises.count(local).silent_voters().into_iter().collect();
        local.broadcast(silent, &Message::Prepare { epoch: promised, vacant: self.vacant, forced: false });
    }

    /// Ends the preparing once a majority has promised, or every voter that a forced recovery names.
    pub(super) fn poll_preparing(&mut self, local: &mut Local, now: Time) -> Option<Transition> {
        let Phase::Preparing { epoch, promises, settles_at, .. } = &mut self.phase else { return None };
        // This node's own promise is counted here, and the transition makes it with no step between.
        let count = promises.count(local);
        let has_won = match &self.forced {
            Some(forced) => count.includes(&forced.voters),
            None => count.elects(),
        };
        // Any majority holds every chosen entry. So if the highest log is behind a slow link, as that of a leader
        // which has just handed over for that reason is, a majority without it is worth a short wait.
        let (holder, settling) = (count.holder.member, settles_at.take());
        let is_slow_to_fetch =
            count.holder != local.me.node && local.health.sick.contains(&(holder, Symptom::Network));
        if has_won && is_slow_to_fetch && self.forced.is_none() {
            let others = promises.count_without(local, Some(holder));
            if others.elects() {
                return Some(Transition::Adopt { epoch: *epoch, count: others });
            }
            let until = settling.unwrap_or(now + local.config.stagger());
            if now < until && !count.silent_voters().is_empty() {
                *settles_at = Some(until);
                self.gives_up_at = self.gives_up_at.max(until + local.config.stagger());
                return None;
            }
        }
        has_won.then_some(Transition::Adopt { epoch: *epoch, count })
    }

    /// Starts to fetch the highest log of `count`. The node has just made its own promise.
    ///
    /// A leader that has restarted has forgotten whether its link is slow. If it is, the fetch is late, that member
    /// stands with the highest log, and wins again. So a majority without it is preferred, even one that comes later.
    pub(super) fn adopt(&mut self, local: &mut Local, now: Time, count: &Count) {
        let promises = match &mut self.phase {
            Phase::Preparing { promises, .. } if self.forced.is_none() => Some(std::mem::take(promises)),
            _ => None,
        };
        let promises = promises.filter(|promises| promises.has_restarted_since_it_led(count.holder.member));
        self.phase = Phase::Adopting { adoption: Adoption::start(local, count), promises };
        self.gives_up_at = now + local.config.lease;
    }

    /// Ends the election once this node has the highest log.
    pub(super) fn poll_adopting(&mut self, local: &mut Local, now: Time) -> Option<Transition> {
        let Phase::Adopting { adoption, promises } = &mut self.phase else { return None };
        // What it has fetched meanwhile is a part of a majority's highest log, so it has cut nothing that is chosen.
        let others = promises.as_ref().map(|promises| promises.count_without(local, Some(adoption.source())));
        if let Some(others) = others.filter(|others| others.elects() && !adoption.is_done(&local.log)) {
            (*adoption, *promises) = (Adoption::start(local, &others), None);
            self.gives_up_at = now + local.config.lease;
        }
        // Its own promise was part of the majority, so that too must survive a crash.
        if !adoption.is_done(&local.log) || local.disk.durable().promised != local.promised {
            return None;
        }
        let forced = self.forced.as_ref().map(|forced| {
            local.log.membership().revoking(&forced.revoked).forced(local.generation, &forced.voters)
        });
        let has_primary = !self.vacant && local.store.progress(now).stands();
        Some(Transition::Lead { source: adoption.source(), has_primary, forced })
    }

    /// The answers to its probe, while it is probing.
    pub(super) fn granted(&self) -> Option<&Tally> {
        if let Phase::Probing { granted, .. } = &self.phase { Some(granted) } else { None }
    }

    /// The epoch that it asks the others to promise, while it is preparing.
    pub(super) fn preparing(&self) -> Option<Epoch> {
        if let Phase::Preparing { epoch, .. } = self.phase { Some(epoch) } else { None }
    }

    /// Whether it lacks only the highest log, or is waiting for a slow disk that a rival would wait for too.
    pub(super) fn is_about_to_lead(&self) -> bool {
        matches!(self.phase, Phase::Adopting { .. } | Phase::Preparing { waits_since: Some(_), .. })
    }

    /// The member that it fetches from, while it is adopting.
    pub(super) fn source(&self) -> Option<MemberId> {
        if let Phase::Adopting { adoption, .. } = &self.phase { Some(adoption.source()) } else { None }
    }

    /// Its adoption and the deadline for that, while it is adopting.
    pub(super) fn adoption(&mut self) -> Option<(&mut Adoption, &mut Time)> {
        let Phase::Adopting { adoption, .. } = &mut self.phase else { return None };
        Some((adoption, &mut self.gives_up_at))
    }

    pub(super) fn has_timed_out(&self, now: Time) -> bool {
        now >= self.gives_up_at
    }

    pub fn deadline(&self) -> Time {
        match self.phase {
            Phase::Probing { resend_at, .. } => resend_at.min(self.gives_up_at),
            Phase::Preparing { settles_at: Some(at), .. } => at,
            _ => self.gives_up_at,
        }
    }

    /// Whether a leader has turned up that makes this candidacy pointless.
    pub fn is_needless(&self, now: Time, leader_lease: &LeaderLease) -> bool {
        now < leader_lease.expires_at(self.vacant)
    }
}
