//! Electing a leader: probe, prepare, adopt.
//!
//! The candidate need not have the best log, only a ready store. It collects descriptions of
//! logs, and once it has them from a majority of the voters *of the highest one*, it fetches
//! that log. From there on all is as if the holder of that log had been elected.
//!
//! A candidate promises its own epoch last, when the others have. So a candidacy that fails
//! leaves it free to go on following, and does not force a new election on a healthy leader.
//!
//! `timer` says when to stand, `voter` is the other side of each step, and the election ends in
//! [`Core::open_epoch`].

mod adoption;
mod force;
mod survey;
mod tally;
mod timer;
mod voter;

use std::collections::BTreeSet;
use std::time::Duration;

use synod_types::{Epoch, Member, MemberId, Membership, NodeId, Witness};

use self::adoption::Adoption;
pub(crate) use self::survey::Survey;
use self::tally::Tally;
pub(crate) use self::timer::ElectionTimer;
use crate::leader_lease::LeaderLease;
use crate::state::State;
use crate::{Core, Event, LogSummary, Message, Reason, Time};

/// An operator's order to go on without a majority.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Forced {
    /// They replace the log's voters.
    voters: Vec<NodeId>,
    since_1970: Duration,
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
    Probing { granted: Tally, resend_at: Time },
    Preparing { epoch: Epoch, promises: Tally },
    Adopting(Adoption),
}

impl Candidate {
    pub fn deadline(&self) -> Time {
        match self.phase {
            Phase::Probing { resend_at, .. } => resend_at.min(self.gives_up_at),
            _ => self.gives_up_at,
        }
    }

    /// Whether a leader has turned up that makes this candidacy pointless.
    pub fn is_needless(&self, now: Time, leader_lease: &LeaderLease) -> bool {
        now < leader_lease.expires_at(self.vacant)
    }
}

impl Core {
    /// Stands at once, without waiting for the election timer or probing. Voters still honour a live
    /// lease.
    pub fn campaign(&mut self, now: Time) {
        let vacant = !self.local.store_is_ready(now, self.local.log.base().tip.position);
        self.prepare(now, vacant, None);
    }

    pub(crate) fn poll_election(&mut self, now: Time) {
        if matches!(&self.state, State::Candidate(candidate) if now >= candidate.gives_up_at) {
            self.step_down(now, Reason::Released);
            self.poll_survey(now);
        }
        self.poll_election_timer(now);
        self.poll_preparing(now);
        self.poll_adopting(now);
    }

    /// Starts probing if this node's time to stand has come.
    pub(crate) fn poll_election_timer(&mut self, now: Time) {
        if let Some((at, vacant)) = self.stands_at(now)
            && now >= at
        {
            self.step_down(now, Reason::Released);
            let phase = Phase::Probing { granted: Tally::default(), resend_at: now };
            // A granted probe binds nobody, so the answers are thrown away after a while and asked for
            // again.
            let gives_up_at = now + self.local.config.liveness_timeout();
            self.state = State::Candidate(Candidate { vacant, forced: None, gives_up_at, phase });
        }
        self.poll_probing(now);
    }

    /// Goes on to prepare once a majority has granted the probe, and otherwise sends it again when due.
    fn poll_probing(&mut self, now: Time) {
        let State::Candidate(Candidate { vacant, phase: Phase::Probing { granted, resend_at }, .. }) =
            &mut self.state
        else {
            return;
        };
        let (vacant, resend) = (*vacant, now >= *resend_at);
        if resend {
            *resend_at = now + self.local.config.resend_interval();
        }
        let count = granted.count(self.local.me.node, self.local.log.summary(), &self.local.witnesses);
        if count.elects() {
            if vacant || self.local.store_is_ready(now, count.best.chosen) {
                self.prepare(now, vacant, None);
            } else {
                // The others have shown how far behind this store is. One of them will do better.
                self.state = State::Follower;
                self.election_timer.defer(count.best.chosen, now + self.local.config.stagger());
            }
        } else if resend {
            let recipients = granted.recipients(self.local.log.membership());
            self.broadcast(recipients, &Message::Probe { vacant });
        }
    }

    /// Picks an epoch above all that this node has seen, and asks for promises.
    fn prepare(&mut self, now: Time, vacant: bool, forced: Option<Forced>) {
        let own = self.local.log.membership();
        let mut recipients = match &self.state {
            State::Candidate(Candidate { phase: Phase::Probing { granted, .. }, .. }) => {
                granted.recipients(own)
            }
            _ => Tally::default().recipients(own),
        };
        if !self.local.disk.has_synced(self.identity_saved) || !(self.verified || forced.is_some()) {
            return;
        }
        self.step_down(now, Reason::Released);
        let highest = self.local.promised.max(self.election_timer.highest_seen);
        let mut epoch = highest.next_for(self.local.member());
        let mut gives_up_at = self.election_timer.back_off(now, &self.local.config);
        if let Some(Forced { voters, since_1970 }) = &forced {
            epoch = highest.forced_for(self.local.member(), *since_1970);
            recipients = voters.iter().map(|voter| voter.member).collect();
            gives_up_at += self.local.config.lease;
        }
        self.election_timer.highest_seen = epoch;
        self.local.emit(Event::Standing { epoch, vacant });
        self.broadcast(recipients, &Message::Prepare { epoch, vacant, forced: forced.is_some() });
        let phase = Phase::Preparing { epoch, promises: Tally::default() };
        self.state = State::Candidate(Candidate { vacant, forced, gives_up_at, phase });
    }

    /// Once a majority has promised, makes this node's own promise and starts to adopt the highest log.
    fn poll_preparing(&mut self, now: Time) {
        let State::Candidate(Candidate { forced, phase: Phase::Preparing { epoch, promises }, .. }) =
            &self.state
        else {
            return;
        };
        // This node's own promise is counted here and made below, with no step between.
        let count = promises.count(self.local.me.node, self.local.log.summary(), &self.local.witnesses);
        if !forced.as_ref().map_or_else(|| count.elects(), |forced| count.includes(&forced.voters)) {
            return;
        }
        let epoch = *epoch;
        assert!(epoch > self.local.promised, "any higher promise ends a candidacy");
        self.promise(now, epoch);
        let adoption = self.adopt(&count);
        if let State::Candidate(candidate) = &mut self.state {
            candidate.phase = Phase::Adopting(adoption);
            candidate.gives_up_at = now + self.local.config.lease;
        }
    }

    /// Opens the epoch once this node has the highest log.
    fn poll_adopting(&mut self, now: Time) {
        let State::Candidate(Candidate { vacant, forced, phase: Phase::Adopting(adoption), .. }) =
            &self.state
        else {
            return;
        };
        // Its own promise was part of the majority, so that too must survive a crash.
        if !adoption.is_done(&self.local.log) || self.local.disk.durable().promised != self.local.promised {
            return;
        }
        let forced =
            forced.as_ref().map(|forced| with_only_voters(self.local.log.membership(), &forced.voters));
        let has_primary =
            !vacant && self.local.store.progress(now).is_ready(self.local.log.base().tip.position, u64::MAX);
        self.open_epoch(now, has_primary, forced);
        self.end_survey();
    }

    pub(crate) fn handle_probe_granted(&mut self, from: Witness, summary: LogSummary) {
        if let State::Candidate(Candidate { phase: Phase::Probing { granted, .. }, .. }) = &mut self.state {
            granted.add(from, summary);
        }
    }

    pub(crate) fn handle_promise(&mut self, from: Witness, promised: Epoch, summary: LogSummary) {
        if let State::Candidate(Candidate { phase: Phase::Preparing { epoch, promises }, .. }) =
            &mut self.state
            && *epoch == promised
        {
            promises.add(from, summary);
        }
    }

    fn broadcast(&mut self, mut recipients: BTreeSet<MemberId>, message: &Message) {
        recipients.remove(&self.local.member());
        for to in recipients {
            self.local.send_with_witnesses(to, message.clone());
        }
    }
}

fn with_only_voters(membership: &Membership, voters: &[NodeId]) -> Membership {
    let vote = |id: MemberId| voters.iter().find(|voter| voter.member == id).map(|voter| voter.incarnation);
    membership.members().iter().fold(membership.clone(), |forced, member| {
        forced.with(Member { vote: vote(member.id), ..member.clone() })
    })
}
