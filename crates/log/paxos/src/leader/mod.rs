//! Leading an epoch, from its epoch record to resignation.
//!
//! A commit passes through `append`, which admits it to the log, and `replication`, which sends it and
//! counts who has accepted it. This file opens the epoch, sends heartbeats, and resigns when the leader
//! can no longer commit.

mod append;
mod copies;
mod diagnosis;
mod giving_way;
mod headroom;
mod lease;
mod membership;
mod progress;
mod readiness;
mod replication;
mod succession;
mod unreached;

use synod_types::{Entry, Epoch, Mark, MemberId, Membership, NodeId, Record, Slot, Symptom};

use self::copies::Holdback;
use self::diagnosis::Rehearsals;
pub(crate) use self::giving_way::StandingBack;
use self::lease::Lease;
pub use self::membership::{Change, ChangeRefused};
use self::progress::Progress;
pub use self::unreached::Complaints;
use self::unreached::Unreached;
use crate::confirm::ReadRequest;
use crate::local::Local;
use crate::state::State;
use crate::{Config, Core, Event, Heartbeat, Message, Reason, Retention, Time, quorum};

/// The state of a node that leads the epoch it has promised.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    /// The slot of the epoch record.
    pub opened_at: Slot,
    /// When that record was proposed.
    began_at: Time,
    /// The member whose log it adopted.
    pub source: MemberId,
    pub peers: Vec<Progress>,
    /// The number of heartbeats sent.
    pub round: u64,
    /// The strong reads that wait for a round of heartbeats.
    pub read_requests: Vec<ReadRequest>,
    lease: Lease,
    /// The successor of a planned switchover.
    nominee: Option<MemberId>,
    /// When the lease ends at the latest, if this leader has decided to hand over.
    handover_by: Option<Time>,
    rehearsals: Rehearsals,
    /// When this leader first waited for its CPU, during the present rehearsals.
    pub starved_since: Option<Time>,
    /// Since when some follower has reached a voter that this leader does not hear.
    deaf_since: Option<Time>,
    /// The voters that the next heartbeat names as unheard. Only periodic ones do, since strong reads send thousands.
    unheard: Vec<MemberId>,
    unreached: Unreached,
    /// A store that could serve if this leader gave way, and since when there has been one.
    shut_out: Option<(MemberId, Time)>,
    /// The members that the next heartbeat asks to stand back.
    stand_back: Vec<MemberId>,
    heartbeat_at: Time,
    /// When followers are told the chosen point, if no entries have carried it by then.
    notice_at: Option<Time>,
    /// The chosen point at each of the last few periodic heartbeats, oldest first. None is below the
    /// epoch record.
    recently_chosen: [Slot; 6],
    /// The voter that an operator wants removed, and until when that request stands.
    removal: Option<(MemberId, Time)>,
    holdback: Holdback,
}

impl Core {
    /// Becomes the leader of the promised epoch, and proposes its epoch record. The lease is granted
    /// later, when that record is chosen.
    pub(crate) fn open_epoch(
        &mut self,
        now: Time,
        source: MemberId,
        has_primary: bool,
        forced: Option<Membership>,
    ) {
        assert_eq!(
            self.local.disk.durable().promised,
            self.local.promised,
            "a leader's own promise is durable"
        );
        assert!(self.verified || forced.is_some(), "a disk that may be old leads only by force");
        let (epoch, after) = (self.local.promised, self.local.log.tip().position);
        let mut leader = Box::new(Leader {
            opened_at: self.local.log.end().next(),
            began_at: now,
            source,
            peers: Vec::new(),
            round: 0,
            read_requests: Vec::new(),
            lease: if has_primary { Lease::Proposed } else { Lease::Vacant },
            nominee: None,
            handover_by: None,
            rehearsals: Rehearsals::Off,
            starved_since: None,
            deaf_since: None,
            unheard: Vec::new(),
            unreached: Unreached::default(),
            shut_out: None,
            stand_back: Vec::new(),
            heartbeat_at: now,
            notice_at: None,
            recently_chosen: [self.local.log.end().next(); _],
            removal: None,
            holdback: Holdback::default(),
        });
        self.local.emit(Event::Leading { epoch, vacant: !has_primary, after });
        self.election_timer.reset(now);
        self.local.retained.allow(Retention::default(), after);
        leader.track_members(&self.local, now);
        let level = self.local.log.base().membership.level();
        self.local.propose(Record::Epoch {
            previous: self.local.log.last_epoch(),
            primary: has_primary.then_some(self.local.member()),
            nonce: if level >= Record::NONCE_LEVEL { self.local.me.nonce } else { 0 },
        });
        if let Some(membership) = forced {
            leader.propose_membership(&mut self.local, now, membership);
        }
        self.state = State::Leader(leader);
    }

    pub(crate) fn poll_leader(&mut self, now: Time) {
        if let State::Leader(leader) = &mut self.state
            && let Err(reason) = leader.poll(&mut self.local, now)
        {
            self.resign(now, reason);
        }
    }

    pub(crate) fn handle_preempted(&mut self, now: Time, promised: Epoch) {
        // Resign even if that epoch has no leader, because the sender accepts nothing until an election
        // goes above it.
        self.hear_epoch(promised, None);
        if matches!(self.state, State::Leader(_)) && promised > self.local.promised {
            self.resign(now, Reason::Preempted);
        }
    }

    pub(crate) fn resign(&mut self, now: Time, reason: Reason) {
        self.if_leading(|leader, local| leader.end_lease(local, now, reason));
        self.local.leader_lease.end(now);
        self.state = State::Follower;
        self.local.emit(Event::Resigned { epoch: self.local.promised, reason });
    }
}

impl Leader {
    pub fn deadline(&self) -> Time {
        self.notice_at.map_or(self.heartbeat_at, |at| at.min(self.heartbeat_at))
    }

    /// The progress of that incarnation, or `None` if another disk answers for its member.
    pub fn progress_of(&self, node: NodeId) -> Option<&Progress> {
        self.peers.iter().find(|peer| peer.node() == Some(node))
    }

    /// Does all that is due, or returns why this node must resign.
    fn poll(&mut self, local: &mut Local, now: Time) -> Result<(), Reason> {
        local.timeline.lead(now);
        self.advance_chosen(local, now);
        self.raise_old_level(local, now);
        self.poll_voters(local, now);
        self.poll_lease(local, now);
        if now >= self.heartbeat_at {
            // A planned handover would only wait for commits that cannot finish.
            if self.is_blocked(local, now) {
                if !local.health.is_sick(local.member()) {
                    Self::blame_itself(local, now, Symptom::Network);
                }
                return Err(Reason::NoMajority);
            }
            match self.reason_to_resign(local, now) {
                Some(reason) => return Err(reason),
                None => self.tick(local, now),
            }
        }
        // Strong reads start a round at once. This loops because a sole voter's round ends as it begins.
        while self.answer_reads(local) {
            self.send_heartbeats(local, now, Local::send);
        }
        self.replicate(local, now);
        Ok(())
    }

    /// Why this node should let another lead, if it should (etcd's CheckQuorum). It must notice by
    /// itself: if it can send but not receive, its heartbeats keep up the lease of a primary that
    /// commits nothing.
    fn reason_to_resign(&self, local: &Local, now: Time) -> Option<Reason> {
        let backlog = local.disk.unsynced_bytes();
        let disk_is_stuck = backlog >= local.config.backlog_bytes
            && now > local.disk.moved_at() + local.config.liveness_timeout() + Config::transfer_time(backlog);
        if now >= self.quorum_until(local) {
            Some(Reason::NoMajority)
        } else {
            disk_is_stuck.then_some(Reason::DiskStalled)
        }
    }

    /// When this leader will be without a majority, unless it hears more.
    fn quorum_until(&self, local: &Local) -> Time {
        let live_until = |voter: NodeId| match self.peers.iter().find(|peer| peer.member == voter.member) {
            Some(peer) => peer.node().is_none_or(|node| node == voter).then(|| peer.live_until()),
            None => (voter == local.me.node).then_some(Time::MAX),
        };
        quorum::reached(local.log.membership(), live_until).unwrap_or_default()
    }

    /// Sends the periodic heartbeat, and does the checks that run at the same pace.
    fn tick(&mut self, local: &mut Local, now: Time) {
        self.diagnose(local, now, now - self.heartbeat_at);
        self.weigh_complaints(local, now);
        self.look_for_shut_out_store(local, now);
        self.give_way_if_vacant(local, now);
        self.consider_handover(local, now);
        // Heartbeats are nearly all that an idle cluster costs, so it sends half as many. Under load
        // the full rate leaves the lease more slack for stalls.
        let [.., last] = self.recently_chosen;
        let is_idle = last == local.log.end();
        self.heartbeat_at = now + local.config.heartbeat() * if is_idle { 2 } else { 1 };
        self.recently_chosen[0] = last.max(local.log.chosen());
        self.recently_chosen.rotate_left(1);
        local.retained.allow(self.allowed_retention(local, now), local.log.base().tip.position);
        self.send_heartbeats(local, now, Local::send_with_witnesses);
        self.check_for_loss(local);
        self.spare_full_disks(local, now);
    }

    /// Starts a new round of heartbeats, and updates this node's own view of the lease as a follower
    /// would.
    fn send_heartbeats(&mut self, local: &mut Local, now: Time, send: fn(&mut Local, MemberId, Message)) {
        // The lease is offered for no longer than its validity after a majority was last heard. A
        // leader that can no longer receive will release it, but cannot count on that message getting
        // out.
        let backed = self
            .quorum_until(local)
            .saturating_add(local.config.lease_validity() - local.config.liveness_timeout());
        let lease = self.lease.state(now, backed, &local.config);
        let successor = self.successor(local, now).map(|peer| peer.member);
        self.round += 1;
        let heartbeat = Heartbeat {
            epoch: local.promised,
            round: self.round,
            chosen: local.log.chosen(),
            lease,
            successor,
            retention: local.retained.retention(),
            sick: local.health.sick.clone(),
            rehearse: self.rehearsal_bytes(now),
            is_starved: self.starved_since.is_some(),
            unheard: std::mem::take(&mut self.unheard),
            stand_back: std::mem::take(&mut self.stand_back),
        };
        let followers: Vec<_> = self.peers.iter().map(|peer| peer.member).collect();
        local.leader_lease.observe(now, &local.config, local.me.node.member, heartbeat.lease);
        local.leader_lease.successor = successor;
        for to in followers {
            send(local, to, Message::Heartbeat(heartbeat.clone()));
        }
    }
}

impl Local {
    /// Adds a record to the leader's own log. The next poll writes it and sends it, both at once. This
    /// is private, so that only the leader's code can call it.
    fn propose(&mut self, record: Record) {
        let (slot, epoch) = (self.log.end().next(), self.promised);
        let position = match &record {
            Record::Batch(batch) => batch.through().position,
            _ => self.log.tip().position,
        };
        let entry = Entry { slot, epoch, position, record };
        self.log.push(entry.clone());
        self.disk.append(entry);
        self.disk.mark_when_synced(Mark { promised: epoch, slot });
    }
}
