//! The core's state, and the calls that drive it.
//!
//! Start at [`Core::handle_message`], which hands each message to its step of the protocol, and at
//! [`Core::poll`], which runs the timers and collects the outputs. A [`Core`] is a role ([`State`]) and
//! what every role shares ([`Local`]). Each of the other modules holds one step.

use synod_types::planted::{self, Bug};
use synod_types::{Epoch, Headroom, Mark, MemberId, Recovered, Slot, Witness};

use crate::confirm::PendingReads;
use crate::disk::Disk;
use crate::election::{Candidate, ElectionTimer, OwedPromise, Survey};
use crate::follower::FollowerState;
use crate::health::Health;
use crate::leader::Leader;
use crate::leader_lease::LeaderLease;
use crate::local::{Local, Saved};
use crate::log::Log;
use crate::retention::Retained;
use crate::store::LocalStore;
use crate::timeline::Timeline;
use crate::tokens::{IssuedTokens, Stop};
use crate::witness::Witnesses;
use crate::{Config, Envelope, Halt, Message, Output, Reason, Time, WriteId};

/// The node's role, with the state that lasts only as long as that role.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum State {
    Surveying(Survey),
    Follower,
    Candidate(Candidate),
    Leader(Box<Leader>),
    Stopping(Stop),
}

/// One log node's share of the protocol.
///
/// Make any number of calls, then [`poll`](Self::poll) and carry out what it returns, then sleep
/// until something happens or [`next_timeout`](Self::next_timeout) comes. Whatever arrives between
/// two polls shares one write and one message to each follower. `now` must never go back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Core {
    pub(crate) local: Local,
    /// The write that saves this boot and identity. Until it is synced the node ignores all messages
    /// and sends none, or peers could witness a boot number that a crash would let it use again.
    pub(crate) identity_saved: WriteId,
    /// False from a start with a disk that may be old or has tokens to spend, until the survey is over. Meanwhile
    /// this node votes in no election but a forced one.
    pub(crate) verified: bool,
    /// The machine knew at this start that the disk was current.
    pub(crate) has_receipt: bool,
    /// An operator has said that the disk with which this process started had not gone back.
    pub(crate) is_vouched_for: bool,
    /// The epoch of the last forced `Prepare`. Its leader needs no survey of this node's disk.
    pub(crate) forced_epoch: Option<Epoch>,
    /// It has [entered](Self::enter) a new generation since it started, and only waits for that to be saved.
    pub(crate) has_left_generation: bool,
    pub(crate) owed_promise: Option<OwedPromise>,
    /// The members, with their nonces, whose surveys are answered once the given write is synced, and
    /// the witnesses that came with each request.
    pub(crate) owed_surveys: Vec<((MemberId, u64), WriteId, Vec<Witness>)>,
    pub(crate) state: State,
    pub(crate) follower: FollowerState,
    pub(crate) election_timer: ElectionTimer,
    /// How far refused messages have widened what is [plausible](Self::is_plausible).
    pub(crate) stretched: u64,
}

impl Core {
    /// Starts from what was found on disk. `nonce` must be drawn at random for each start.
    pub fn new(config: Config, recovered: Recovered, nonce: u64, now: Time) -> Self {
        let Recovered { durable, entries, verified: has_receipt } = recovered;
        let (node, boot, surveyed) = (durable.node, durable.next_boot(has_receipt), durable.surveyed);
        let orderly_stop = durable.orderly_stop.filter(|stop| stop.node == node);
        let verified = has_receipt && orderly_stop.is_none();
        let mut log = Log::new(durable.base);
        entries.into_iter().for_each(|entry| log.push(entry));
        let began = Mark { promised: durable.promised.max(log.last_epoch()), slot: log.end() };
        let promised = if planted::is_on(Bug::ForgetPromise) { log.last_epoch() } else { began.promised };
        let reached = Mark { promised, slot: Slot(0) };
        let mut core = Self {
            identity_saved: WriteId::default(),
            verified,
            has_receipt,
            is_vouched_for: false,
            forced_epoch: None,
            has_left_generation: false,
            owed_promise: None,
            owed_surveys: Vec::new(),
            state: if verified { State::Follower } else { State::Surveying(Survey::new(now)) },
            follower: FollowerState::default(),
            // Wait two heartbeats before standing, to hear from any leader that there is.
            election_timer: ElectionTimer::new(now + 2 * config.heartbeat()),
            stretched: 0,
            local: Local {
                config,
                me: Witness { node, boot, nonce, surveyed, began, reached, old: false },
                promised,
                generation: durable.generation,
                timeline: Timeline::new(now, log.base().tip.position),
                log,
                disk: Disk::new(reached, now),
                saved: Saved::default(),
                second_vote: WriteId::default(),
                removal_saved: WriteId::default(),
                leader_lease: LeaderLease::none(now),
                witnesses: Witnesses(durable.witnesses),
                orderly_stop,
                issued: IssuedTokens::default(),
                store: LocalStore::default(),
                reads: PendingReads::default(),
                retained: Retained::default(),
                headroom: Headroom::UNLIMITED,
                health: Health::default(),
                out: Vec::new(),
            },
        };
        core.identity_saved = core.local.save(now);
        core
    }

    /// A peer's message has arrived. The caller has checked that it comes from `envelope.from`, and that the
    /// sender is of this node's [generation](Self::generation).
    pub fn handle_message(&mut self, now: Time, envelope: Envelope) {
        let is_mine = envelope.from.node.member == self.local.member();
        if is_mine || self.has_left_generation || !self.local.disk.has_synced(self.identity_saved) {
            return;
        }
        if let State::Stopping(stop) = &mut self.state {
            return stop.handle_message(&self.local, envelope);
        }
        if !self.is_plausible(&envelope) || !self.hear_witnesses(now, &envelope) {
            return;
        }
        let Envelope { from, witnesses, message } = envelope;
        let log = if let Message::ProbeGranted { summary } = &message { Some(summary) } else { None };
        self.hear_epoch(from.reached.promised, log);
        let (peer, my_nonce) = (from.node.member, self.local.me.nonce);
        self.notice_force(&message);
        match message {
            Message::Survey => {
                // If it was the leader, it has rebooted. Were its lease left to run out, it would be the first to
                // stand, and a machine that keeps rebooting would always be the primary.
                // A disk without the vote may be another machine's, beside a leader that is well.
                if self.local.log.membership().is_voter(from.node) {
                    self.handle_peer_down(now, peer);
                }
                self.handle_survey(now, from, witnesses);
            }
            Message::Fetch { epoch, hint, chosen } => self.handle_fetch(now, from, epoch, hint, chosen),
            Message::Surveyed { nonce, promised, summary, unverified, token } if nonce == my_nonce => {
                self.handle_surveyed(from, &witnesses, promised, summary, unverified, token);
            }
            Message::Fetched { epoch, nonce, slice, asked_at } if nonce == my_nonce => {
                self.handle_fetched(now, from, epoch, slice, asked_at);
            }
            Message::Prepare { epoch, vacant, forced: true } => self.handle_prepare(now, from, epoch, vacant),
            Message::Promise { epoch, nonce, summary } if nonce == my_nonce => {
                self.if_candidate(|candidate, local| candidate.handle_promise(local, from, epoch, summary));
            }
            // Every message below is a vote of some kind or leads to one, so a disk that may be old
            // ignores it.
            _ if !self.verified => self.survey_stranger(peer),
            Message::Probe { vacant } => {
                self.if_leading(|leader, local| leader.note_probe(local, now));
                self.handle_probe(now, peer, vacant);
            }
            Message::ProbeGranted { summary } => {
                self.if_candidate(|candidate, _| candidate.handle_probe_granted(from, summary));
            }
            Message::Prepare { epoch, vacant, .. } => self.handle_prepare(now, from, epoch, vacant),
            Message::Accept(accept) => self.handle_accept(now, peer, accept),
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(now, peer, heartbeat),
            Message::Ack(ack) => self.if_leading(|leader, local| leader.handle_ack(local, now, from, ack)),
            Message::Reject { epoch, attempt, hint } => {
                self.if_leading(|leader, local| leader.handle_reject(local, now, from, epoch, attempt, hint));
            }
            Message::Preempted { promised } => self.handle_preempted(now, promised),
            Message::Confirm { ticket } => {
                self.if_leading(|leader, _| leader.handle_confirm(peer, from.nonce, ticket))
            }
            Message::Confirmed { nonce, ticket, position, epoch } if nonce == my_nonce => {
                self.local.handle_confirmed(ticket, position, epoch);
            }
            Message::Promising { epoch } => {
                self.if_candidate(|candidate, local| candidate.handle_promising(local, now, epoch));
            }
            Message::Stopping { voters } => self.local.issue_token(from, &voters),
            Message::Ping { round, .. } => {
                let fitness = self.local.fitness(now);
                self.local.send(peer, Message::Pong { round, fitness });
            }
            Message::Pong { round, fitness } => {
                self.follower.reach.handle_pong(now, peer, fitness);
                self.follower.rehearsal.iter_mut().for_each(|rehearsal| rehearsal.handle_pong(peer, round));
            }
            // These answer an earlier boot, or carry only witnesses, which were recorded above.
            Message::Surveyed { .. }
            | Message::Fetched { .. }
            | Message::Promise { .. }
            | Message::Confirmed { .. }
            | Message::Token { .. }
            | Message::Testimony => {}
        }
    }

    /// Reports that the write `id` and all before it are durable.
    pub fn handle_synced(&mut self, now: Time, id: WriteId) {
        self.local.measure_disk(now);
        self.local.disk.handle_synced(now, id);
    }

    /// Whether this node would still know after a power cut that each removal in its base is chosen.
    pub fn has_saved_removals(&self) -> bool {
        self.local.disk.has_synced(self.local.removal_saved)
    }

    /// Reports that `member`'s log node is known not to be running. If it was the leader, an election
    /// need not wait for its lease to expire.
    pub fn handle_peer_down(&mut self, now: Time, member: MemberId) {
        if self.local.leader_lease.leader == Some(member) {
            self.local.leader_lease.end(now);
        }
        if let State::Stopping(stop) = &mut self.state {
            stop.handle_peer_down(member);
        }
    }

    /// Acts on the calls since the last poll and on the passing of time, and adds the results to `out`.
    pub fn poll(&mut self, now: Time, out: &mut Vec<Output>) {
        let is_saved = self.local.disk.has_synced(self.identity_saved);
        if is_saved && self.has_left_generation {
            self.local.out.push(Output::Halt(Halt::NewGeneration(self.local.generation)));
        } else if is_saved && let State::Stopping(stop) = &mut self.state {
            stop.poll(&mut self.local, now);
        } else if is_saved {
            self.local.measure_disk(now);
            self.poll_survey(now);
            self.poll_election(now);
            self.poll_reads(now);
            self.poll_leader(now);
            // A leader that has just resigned, or a candidate that deferred to others, may be due to
            // stand.
            self.poll_election_timer(now);
            self.poll_owed_promise(now);
            self.poll_follower(now);
            self.local.poll_saved(now);
        }
        // Writes go first, so that the disk works while the network does.
        self.local.disk.poll(now, out);
        out.append(&mut self.local.out);
    }

    /// When to poll again if nothing happens before. Call it right after a poll.
    pub fn next_timeout(&self, now: Time) -> Time {
        if self.has_left_generation || !self.local.disk.has_synced(self.identity_saved) {
            return now + self.local.config.lease;
        }
        let state = match &self.state {
            State::Surveying(survey) => Some(survey.deadline()),
            State::Follower => self.stands_at(now).map(|(at, _)| at),
            State::Candidate(candidate) => Some(candidate.deadline()),
            State::Leader(leader) => Some(leader.deadline()),
            State::Stopping(stop) => return stop.deadline().unwrap_or(now + self.local.config.lease),
        };
        let promise = self.owed_promise.map(|owed| owed.notice_at);
        let rehearsal = self.follower.rehearsal.as_ref().map(|rehearsal| rehearsal.deadline());
        [state, promise, rehearsal, self.local.reads.deadline()]
            .into_iter()
            .flatten()
            .fold(self.local.saved.due, Time::min)
    }

    /// The leader's state, if this node leads.
    pub(crate) fn leading(&self) -> Option<&Leader> {
        if let State::Leader(leader) = &self.state { Some(leader) } else { None }
    }

    /// Takes a step that only a leader takes. In any other role it does nothing.
    pub(crate) fn if_leading(&mut self, step: impl FnOnce(&mut Leader, &mut Local)) {
        if let State::Leader(leader) = &mut self.state {
            step(leader, &mut self.local);
        }
    }

    /// From now on, accepts nothing below `epoch`. Nobody is told until that is durable.
    pub(crate) fn promise(&mut self, now: Time, epoch: Epoch) {
        assert!(epoch > self.local.promised || planted::is_on(Bug::NoEpochCheck), "a promise only rises");
        assert!(!matches!(self.state, State::Leader(_)), "a leader resigns before it promises again");
        self.local.promised = epoch;
        self.owed_promise = None;
        self.follower = FollowerState::default();
        self.local.save(now);
        self.local.disk.mark_when_synced(Mark { promised: epoch, slot: Slot(0) });
    }

    /// Stops being a leader or a candidate. In any other role it does nothing.
    pub(crate) fn step_down(&mut self, now: Time, reason: Reason) {
        match self.state {
            State::Leader(_) => self.resign(now, reason),
            State::Candidate(_) if self.verified => self.state = State::Follower,
            State::Candidate(_) => self.state = State::Surveying(Survey::new(now)),
            State::Follower | State::Surveying(_) | State::Stopping(_) => {}
        }
    }
}
