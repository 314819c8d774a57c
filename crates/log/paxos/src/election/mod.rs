//! Electing a leader: probe, prepare, adopt.
//!
//! The candidate need not have the best log, only a ready store. It collects descriptions of
//! logs, and once it has them from a majority of the voters *of the highest one*, it fetches
//! that log. From there on all is as if the holder of that log had been elected.
//!
//! A candidate promises its own epoch last, when the others have. So a candidacy that fails
//! leaves it free to go on following, and does not force a new election on a healthy leader.
//!
//! `timer` says when to stand, `candidate` has the three phases, and `voter` is the other side of each. This
//! file makes the transitions between the phases, and the election ends in [`Core::open_epoch`].

mod adoption;
mod candidate;
mod force;
mod survey;
mod tally;
mod timer;
mod voter;

use synod_types::Epoch;

pub(crate) use self::candidate::Candidate;
use self::candidate::{Forced, Transition};
pub(crate) use self::survey::Survey;
use self::tally::Tally;
pub(crate) use self::timer::ElectionTimer;
pub(crate) use self::voter::OwedPromise;
use crate::local::Local;
use crate::state::State;
use crate::{Core, Reason, Time};

impl Core {
    /// Stands at once, without waiting for the election timer or probing. Voters still honour a live
    /// lease.
    pub fn campaign(&mut self, now: Time) {
        let vacant = !self.local.store_is_ready(now, self.local.log.base().tip.position);
        self.prepare(now, vacant, None);
    }

    /// Takes an election as far as it can go now. A sole voter goes through several phases in one call.
    pub(crate) fn poll_election(&mut self, now: Time) {
        if self.candidate().is_some_and(|candidate| candidate.has_timed_out(now)) {
            self.election_timer.give_up(&self.local, now);
            self.step_down(now, Reason::NewElection);
            self.poll_survey(now);
        }
        self.poll_election_timer(now);
        self.poll_phase(now, Candidate::poll_preparing);
        self.poll_phase(now, Candidate::poll_adopting);
    }

    /// Starts probing if this node's time to stand has come.
    pub(crate) fn poll_election_timer(&mut self, now: Time) {
        if let Some((at, vacant)) = self.stands_at(now)
            && now >= at
        {
            self.step_down(now, Reason::NewElection);
            self.state = State::Candidate(Candidate::probe(&self.local, now, vacant));
        }
        self.poll_phase(now, Candidate::poll_probing);
    }

    /// Polls one phase, if this node is a candidate, and makes the transition that ends it.
    fn poll_phase(&mut self, now: Time, poll: fn(&mut Candidate, &mut Local, Time) -> Option<Transition>) {
        let State::Candidate(candidate) = &mut self.state else { return };
        let Some(transition) = poll(candidate, &mut self.local, now) else { return };
        match transition {
            Transition::Prepare { vacant } => self.prepare(now, vacant, None),
            Transition::Defer { chosen } => {
                self.state = State::Follower;
                self.election_timer.defer(chosen, now + self.local.config.stagger());
            }
            Transition::Adopt { epoch, count } => {
                assert!(epoch > self.local.promised, "any higher promise ends a candidacy");
                self.promise(now, epoch);
                self.election_timer.fetch(&self.local, now, count.best.height());
                self.if_candidate(|candidate, local| candidate.adopt(local, now, &count));
            }
            Transition::Lead { source, has_primary, forced } => {
                self.open_epoch(now, source, has_primary, forced);
                self.end_survey();
            }
        }
    }

    /// Picks an epoch above all that this node has seen, and asks for promises.
    fn prepare(&mut self, now: Time, vacant: bool, forced: Option<Forced>) {
        let may_vote = (self.verified || forced.is_some()) && !matches!(self.state, State::Stopping(_));
        if !self.local.disk.has_synced(self.identity_saved) || !may_vote {
            return;
        }
        // The answers to a probe may have named members that this node's own log does not.
        let granted = self.candidate().and_then(Candidate::granted);
        let mut recipients = granted.unwrap_or(&Tally::default()).recipients(self.local.log.membership());
        let answerers = granted.map(Tally::answerers).unwrap_or_default();
        self.step_down(now, Reason::NewElection);
        let known = self.local.promised.max(self.election_timer.highest_seen);
        let trusted = answerers.iter().filter(|from| self.local.witnesses.trusts(from));
        let highest = trusted.map(|from| from.reached.promised).fold(known, Epoch::max);
        let mut epoch = highest.next_for(self.local.member());
        let mut gives_up_at = self.election_timer.back_off(now, &self.local.config);
        if let Some(Forced { voters, .. }) = &forced {
            epoch = highest.max(self.local.generation.floor()).next_for(self.local.member());
            recipients = voters.iter().map(|voter| voter.member).collect();
            gives_up_at += self.local.config.lease;
        }
        self.election_timer.highest_seen = epoch;
        let candidate = Candidate::prepare(&mut self.local, epoch, vacant, forced, recipients, gives_up_at);
        self.state = State::Candidate(candidate);
    }

    /// The candidate's state, if this node is a candidate.
    fn candidate(&self) -> Option<&Candidate> {
        if let State::Candidate(candidate) = &self.state { Some(candidate) } else { None }
    }

    /// Takes a step that only a candidate takes. In any other role it does nothing.
    pub(crate) fn if_candidate(&mut self, step: impl FnOnce(&mut Candidate, &mut Local)) {
        if let State::Candidate(candidate) = &mut self.state {
            step(candidate, &mut self.local);
        }
    }
}
