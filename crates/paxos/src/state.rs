//! The core's state, and the calls that drive it.
//!
//! Start at [`Core::handle_message`], which hands each message to its step of the protocol, and at
//! [`Core::poll`], which runs the timers and collects the outputs. The other modules each add the
//! methods of one step to [`Core`].

use synod_types::planted::{self, Bug};
use synod_types::{Durable, Epoch, Headroom, Mark, MemberId, Recovered, Slot, Witness, Write};

use crate::confirm::PendingReads;
use crate::disk::Disk;
use crate::election::{Candidate, ElectionTimer, Survey};
use crate::follower::FollowerState;
use crate::leader::Leader;
use crate::leader_lease::LeaderLease;
use crate::log::Log;
use crate::retention::Retained;
use crate::store::LocalStore;
use crate::witness::Witnesses;
use crate::{Config, Envelope, Event, Message, Output, Reason, Time, WriteId};

/// The node's role, with the state that lasts only as long as that role.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum State {
    Surveying(Survey),
    Follower,
    Candidate(Candidate),
    Leader(Box<Leader>),
}

/// When the chosen point and the witnesses were last saved. Both are saved lazily.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Saved {
    chosen: Slot,
    witnesses: Vec<Witness>,
    /// The bytes chosen since the last save, which a restart would have to read back.
    bytes_since: usize,
    due: Time,
}

/// One log node's share of the protocol.
///
/// Make any number of calls, then [`poll`](Self::poll) and carry out what it returns, then sleep
/// until something happens or [`next_timeout`](Self::next_timeout) comes. Whatever arrives between
/// two polls shares one write and one message to each follower. `now` must never go back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Core {
    pub(crate) config: Config,
    /// This node's identity and boot. Its `reached` is not kept up to date: see [`Self::own_witness`].
    pub(crate) me: Witness,
    /// The write that saves this boot and identity. Until it is synced the node ignores all messages
    /// and sends none, or peers could witness a boot number that a crash would let it use again.
    pub(crate) identity_saved: WriteId,
    /// False from a start with a disk that may be old, until the survey is over. Meanwhile this node
    /// votes in no election but a forced one.
    pub(crate) verified: bool,
    /// The epoch of the last forced `Prepare`. Its leader needs no survey of this node's disk.
    pub(crate) forced_epoch: Option<Epoch>,
    /// The highest epoch promised. It is durable only once [`Disk::durable`] says so.
    pub(crate) promised: Epoch,
    /// The candidate, and its nonce, that gets a `Promise` once `promised` is durable.
    pub(crate) owed_promise: Option<(MemberId, u64)>,
    /// The members, with their nonces, whose surveys are answered once the given write is synced.
    pub(crate) owed_surveys: Vec<((MemberId, u64), WriteId)>,
    pub(crate) log: Log,
    pub(crate) disk: Disk,
    pub(crate) saved: Saved,
    pub(crate) state: State,
    pub(crate) follower: FollowerState,
    pub(crate) leader_lease: LeaderLease,
    pub(crate) election_timer: ElectionTimer,
    pub(crate) witnesses: Witnesses,
    pub(crate) store: LocalStore,
    pub(crate) reads: PendingReads,
    pub(crate) retained: Retained,
    pub(crate) headroom: Headroom,
    /// How far refused messages have widened what is [plausible](Self::is_plausible).
    pub(crate) stretched: u64,
    pub(crate) out: Vec<Output>,
}

impl Core {
    /// Starts from what was found on disk. `nonce` must be drawn at random for each start.
    pub fn new(config: Config, recovered: Recovered, nonce: u64, now: Time) -> Self {
        let Recovered { durable, entries, verified } = recovered;
        let boot = durable.next_boot(verified);
        let mut log = Log::new(durable.base);
        entries.into_iter().for_each(|entry| log.push(entry));
        let began = Mark { promised: durable.promised.max(log.last_epoch()), slot: log.end() };
        let promised = if planted::is_on(Bug::ForgetPromise) { log.last_epoch() } else { began.promised };
        let reached = Mark { promised, slot: Slot(0) };
        let mut core = Self {
            me: Witness { node: durable.node, boot, nonce, began, reached, old: false },
            identity_saved: WriteId::default(),
            verified,
            forced_epoch: None,
            promised,
            owed_promise: None,
            owed_surveys: Vec::new(),
            log,
            disk: Disk::new(reached, now),
            saved: Saved::default(),
            state: if verified { State::Follower } else { State::Surveying(Survey::new(now)) },
            follower: FollowerState::default(),
            leader_lease: LeaderLease::none(now),
            // Wait two heartbeats before standing, to hear from any leader that there is.
            election_timer: ElectionTimer::new(now + 2 * config.heartbeat()),
            witnesses: Witnesses(durable.witnesses),
            store: LocalStore::default(),
            reads: PendingReads::default(),
            retained: Retained::default(),
            headroom: Headroom::UNLIMITED,
            stretched: 0,
            out: Vec::new(),
            config,
        };
        core.identity_saved = core.save(now);
        core
    }

    /// A peer's message has arrived. The caller has checked that it comes from `envelope.from`.
    pub fn handle_message(&mut self, now: Time, envelope: Envelope) {
        let is_mine = envelope.from.node.member == self.member();
        if is_mine || !self.disk.has_synced(self.identity_saved) {
            return;
        }
        if !self.is_plausible(&envelope) || !self.hear_witnesses(now, &envelope) {
            return;
        }
        let Envelope { from, message, .. } = envelope;
        self.election_timer.highest_seen = self.election_timer.highest_seen.max(from.reached.promised);
        let (peer, my_nonce) = (from.node.member, self.me.nonce);
        self.notice_force(&message);
        match message {
            Message::Survey => self.handle_survey(now, from),
            Message::Fetch { epoch, hint } => self.handle_fetch(from, epoch, hint),
            Message::Surveyed { nonce, promised, summary, unverified } if nonce == my_nonce => {
                self.handle_surveyed(from, promised, summary, unverified);
            }
            Message::Fetched { epoch, nonce, slice } if nonce == my_nonce => {
                self.handle_fetched(now, peer, epoch, slice);
            }
            Message::Prepare { epoch, vacant, forced: true } => self.handle_prepare(now, from, epoch, vacant),
            Message::Promise { epoch, nonce, summary } if nonce == my_nonce => {
                self.handle_promise(from, epoch, summary);
            }
            // Every message below is a vote of some kind or leads to one, so a disk that may be old
            // ignores it.
            _ if !self.verified => self.survey_stranger(peer),
            Message::Probe { vacant } => self.handle_probe(now, peer, vacant),
            Message::ProbeGranted { summary } => self.handle_probe_granted(from, summary),
            Message::Prepare { epoch, vacant, .. } => self.handle_prepare(now, from, epoch, vacant),
            Message::Accept(accept) => self.handle_accept(now, peer, accept),
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(now, peer, heartbeat),
            Message::Ack(ack) => self.handle_ack(now, from, ack),
            Message::Reject { epoch, attempt, hint } => self.handle_reject(now, from, epoch, attempt, hint),
            Message::Preempted { promised } => self.handle_preempted(now, promised),
            Message::Confirm { ticket } => self.handle_confirm(peer, from.nonce, ticket),
            Message::Confirmed { nonce, ticket, position } if nonce == my_nonce => {
                self.handle_confirmed(ticket, position);
            }
            // These answer an earlier boot, or carry only witnesses, which were recorded above.
            Message::Surveyed { .. }
            | Message::Fetched { .. }
            | Message::Promise { .. }
            | Message::Confirmed { .. }
            | Message::Testimony => {}
        }
    }

    /// Reports that the write `id` and all before it are durable.
    pub fn handle_synced(&mut self, now: Time, id: WriteId) {
        self.disk.handle_synced(now, id);
    }

    /// Reports that `member`'s log node is known not to be running. If it was the leader, an election
    /// need not wait for its lease to expire.
    pub fn handle_peer_down(&mut self, now: Time, member: MemberId) {
        if self.leader_lease.leader == Some(member) {
            self.leader_lease.end(now);
        }
    }

    /// Acts on the calls since the last poll and on the passing of time, and adds the results to `out`.
    pub fn poll(&mut self, now: Time, out: &mut Vec<Output>) {
        if self.disk.has_synced(self.identity_saved) {
            self.poll_survey(now);
            self.poll_election(now);
            self.poll_reads(now);
            self.poll_leader(now);
            // A leader that has just resigned, or a candidate that deferred to others, may be due to
            // stand.
            self.poll_election_timer(now);
            self.poll_follower(now);
            self.poll_saved(now);
        }
        // Writes go first, so that the disk works while the network does.
        self.disk.poll(now, out);
        out.append(&mut self.out);
    }

    /// When to poll again if nothing happens before. Call it right after a poll.
    pub fn next_timeout(&self, now: Time) -> Time {
        if !self.disk.has_synced(self.identity_saved) {
            return now + self.config.lease;
        }
        let state = match &self.state {
            State::Surveying(survey) => Some(survey.deadline()),
            State::Follower => self.stands_at(now).map(|(at, _)| at),
            State::Candidate(candidate) => Some(candidate.deadline()),
            State::Leader(leader) => Some(leader.deadline()),
        };
        [state, self.reads.deadline()].into_iter().flatten().fold(self.saved.due, Time::min)
    }

    pub(crate) fn member(&self) -> MemberId {
        self.me.node.member
    }

    /// What this node tells its peers about itself: its identity, its boot and how far its disk has
    /// got.
    pub(crate) fn own_witness(&self) -> Witness {
        Witness { reached: self.disk.durable(), ..self.me }
    }

    pub(crate) fn send(&mut self, to: MemberId, message: Message) {
        let envelope = Envelope { from: self.own_witness(), witnesses: Vec::new(), message };
        self.out.push(Output::Send { to, envelope });
    }

    pub(crate) fn send_with_witnesses(&mut self, to: MemberId, message: Message) {
        let witnesses = self.witnesses.for_peer(to, self.log.membership());
        let envelope = Envelope { from: self.own_witness(), witnesses, message };
        self.out.push(Output::Send { to, envelope });
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.out.push(Output::Event(event));
    }

    /// From now on, accepts nothing below `epoch`. Nobody is told until that is durable.
    pub(crate) fn promise(&mut self, now: Time, epoch: Epoch) {
        assert!(epoch > self.promised || planted::is_on(Bug::NoEpochCheck), "a promise only rises");
        assert!(!matches!(self.state, State::Leader(_)), "a leader resigns before it promises again");
        self.promised = epoch;
        self.owed_promise = None;
        self.follower = FollowerState::default();
        self.save(now);
        self.disk.mark_when_synced(Mark { promised: epoch, slot: Slot(0) });
    }

    /// Stops being a leader or a candidate. In any other role it does nothing.
    pub(crate) fn step_down(&mut self, now: Time, reason: Reason) {
        match self.state {
            State::Leader(_) => self.resign(now, reason),
            State::Candidate(_) if self.verified => self.state = State::Follower,
            State::Candidate(_) => self.state = State::Surveying(Survey::new(now)),
            State::Follower | State::Surveying(_) => {}
        }
    }

    /// Marks every entry up to `slot` as chosen, and outputs each in order.
    pub(crate) fn choose_through(&mut self, slot: Slot) {
        while self.log.chosen() < slot {
            let entry = self.log.choose_next();
            self.saved.bytes_since += entry.bytes();
            self.out.push(Output::Chosen(entry.clone()));
        }
    }

    pub(crate) fn save(&mut self, now: Time) -> WriteId {
        let durable = self.state_to_save(now);
        self.disk.write(Write::Save(durable))
    }

    /// Returns the state to be saved, and notes it as saved. The caller must issue the write.
    pub(crate) fn state_to_save(&mut self, now: Time) -> Box<Durable> {
        let (base, witnesses) = (self.log.base().clone(), self.witnesses.0.clone());
        self.saved = Saved {
            chosen: base.slot,
            witnesses: witnesses.clone(),
            bytes_since: 0,
            due: now + self.config.lease,
        };
        Box::new(Durable {
            node: self.me.node,
            boots: self.me.boot,
            promised: self.promised,
            base,
            witnesses,
        })
    }

    /// Returns a write after which the present boot of `peer` is on record, issuing one if need be.
    pub(crate) fn save_witness_of(&mut self, now: Time, peer: &Witness) -> WriteId {
        let is_saved = |saved: &Witness| (saved.node, saved.nonce) == (peer.node, peer.nonce);
        if self.saved.witnesses.iter().any(is_saved) { self.disk.last_write() } else { self.save(now) }
    }

    /// Saves the chosen point and the witnesses now and then, and drops old entries from memory.
    fn poll_saved(&mut self, now: Time) {
        self.log.forget_epochs(self.config.epochs_kept, self.retained.horizon());
        let mut window = self.config.window_bytes;
        if now >= self.saved.due || self.saved.bytes_since > window {
            if self.saved.chosen != self.log.chosen() || self.saved.witnesses != self.witnesses.0 {
                self.save(now);
            } else {
                // Nothing has changed for a whole period, so the node is idle and frees its window.
                self.saved.due = now + self.config.lease;
                window = 0;
            }
        }
        self.log.evict(window, self.disk.durable().slot);
    }
}
