//! Leading an epoch, from its epoch record to resignation.
//!
//! A commit passes through `append`, which admits it to the log, and `replication`, which sends it and
//! counts who has accepted it. This file opens the epoch, sends heartbeats, and resigns when the leader
//! can no longer commit.

mod append;
mod copies;
mod headroom;
mod lease;
mod membership;
mod progress;
mod replication;

use synod_types::{Entry, Epoch, Mark, MemberId, Membership, NodeId, Record, Slot};

use self::copies::Holdback;
use self::lease::Lease;
pub use self::membership::{Change, ChangeRefused};
use self::progress::Progress;
use crate::confirm::ReadRequest;
use crate::state::State;
use crate::{Config, Core, Event, Heartbeat, Message, Reason, Retention, Time, quorum};

/// The state of a node that leads the epoch it has promised.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    /// The slot of the epoch record.
    pub opened_at: Slot,
    pub peers: Vec<Progress>,
    /// The number of heartbeats sent.
    pub round: u64,
    /// The strong reads that wait for a round of heartbeats.
    pub read_requests: Vec<ReadRequest>,
    lease: Lease,
    /// The successor that an operator asked for.
    preferred: Option<MemberId>,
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

impl Leader {
    pub fn deadline(&self) -> Time {
        self.notice_at.map_or(self.heartbeat_at, |at| at.min(self.heartbeat_at))
    }

    /// The progress of that incarnation, or `None` if another disk answers for its member.
    pub fn progress_of(&self, node: NodeId) -> Option<&Progress> {
        self.peers.iter().find(|peer| peer.node() == Some(node))
    }
}

impl Core {
    /// Becomes the leader of the promised epoch, and proposes its epoch record. The lease is granted
    /// later, when that record is chosen.
    pub(crate) fn open_epoch(&mut self, now: Time, has_primary: bool, forced: Option<Membership>) {
        assert_eq!(self.disk.durable().promised, self.promised, "a leader's own promise is durable");
        assert!(self.verified || forced.is_some(), "a disk that may be old leads only by force");
        let (epoch, after) = (self.promised, self.log.tip().position);
        self.state = State::Leader(Box::new(Leader {
            opened_at: self.log.end().next(),
            peers: Vec::new(),
            round: 0,
            read_requests: Vec::new(),
            lease: if has_primary { Lease::Promised } else { Lease::Vacant },
            preferred: None,
            heartbeat_at: now,
            notice_at: None,
            recently_chosen: [self.log.end().next(); _],
            removal: None,
            holdback: Holdback::default(),
        }));
        self.emit(Event::Leading { epoch, vacant: !has_primary, after });
        self.election_timer.reset(now);
        self.retained.allow(Retention::default(), after);
        self.track_members(now);
        self.propose(Record::Epoch {
            previous: self.log.last_epoch(),
            primary: has_primary.then_some(self.member()),
        });
        if let Some(membership) = forced {
            self.propose_membership(now, membership);
        }
    }

    /// Adds a record to the leader's own log. The next poll writes it and sends it, both at once.
    fn propose(&mut self, record: Record) {
        assert!(matches!(self.state, State::Leader(_)), "only a leader proposes");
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

    pub(crate) fn poll_leader(&mut self, now: Time) {
        self.advance_chosen(now);
        self.poll_voters(now);
        self.poll_lease(now);
        let State::Leader(leader) = &self.state else { return };
        if now >= leader.heartbeat_at {
            match self.reason_to_resign(leader, now) {
                Some(reason) => return self.resign(now, reason),
                None => self.tick(now),
            }
        }
        // Strong reads start a round at once. This loops because a sole voter's round ends as it
        // begins.
        while self.answer_reads() {
            self.send_heartbeats(now, Core::send);
        }
        self.replicate(now);
    }

    /// Why this node should let another lead, if it should (etcd's CheckQuorum). It must notice by
    /// itself: if it can send but not receive, its heartbeats keep up the lease of a primary that
    /// commits nothing.
    fn reason_to_resign(&self, leader: &Leader, now: Time) -> Option<Reason> {
        let backlog = self.disk.unsynced_bytes();
        let disk_is_stuck = backlog >= self.config.backlog_bytes
            && now > self.disk.moved_at() + self.config.liveness_timeout() + Config::transfer_time(backlog);
        if now >= self.quorum_until(leader) {
            Some(Reason::NoMajority)
        } else {
            disk_is_stuck.then_some(Reason::DiskStalled)
        }
    }

    /// When this leader will be without a majority, unless it hears more.
    fn quorum_until(&self, leader: &Leader) -> Time {
        let live_until = |voter: NodeId| match leader.peers.iter().find(|peer| peer.member == voter.member) {
            Some(peer) => peer.node().is_none_or(|node| node == voter).then(|| peer.live_until()),
            None => (voter == self.me.node).then_some(Time::MAX),
        };
        quorum::reached(self.log.membership(), live_until).unwrap_or_default()
    }

    pub(crate) fn handle_preempted(&mut self, now: Time, promised: Epoch) {
        // Resign even if that epoch has no leader, because the sender accepts nothing until an election
        // goes above it.
        self.election_timer.highest_seen = self.election_timer.highest_seen.max(promised);
        if matches!(self.state, State::Leader(_)) && promised > self.promised {
            self.resign(now, Reason::Preempted);
        }
    }

    pub(crate) fn resign(&mut self, now: Time, reason: Reason) {
        self.end_lease(now, reason);
        self.leader_lease.end(now);
        self.state = State::Follower;
        self.emit(Event::Resigned { epoch: self.promised, reason });
    }

    /// Sends the periodic heartbeat, and does the checks that run at the same pace.
    fn tick(&mut self, now: Time) {
        let State::Leader(leader) = &mut self.state else { return };
        // Heartbeats are nearly all that an idle cluster costs, so it sends half as many. Under load
        // the full rate leaves the lease more slack for stalls.
        let [.., last] = leader.recently_chosen;
        let is_idle = last == self.log.end();
        leader.heartbeat_at = now + self.config.heartbeat() * if is_idle { 2 } else { 1 };
        leader.recently_chosen[0] = last.max(self.log.chosen());
        leader.recently_chosen.rotate_left(1);
        let State::Leader(leader) = &self.state else { return };
        self.retained.allow(self.allowed_retention(leader, now), self.log.base().tip.position);
        self.send_heartbeats(now, Core::send_with_witnesses);
        self.probe_for_loss();
        self.spare_full_disks(now);
    }

    /// Starts a new round of heartbeats, and updates this node's own view of the lease as a follower
    /// would.
    fn send_heartbeats(&mut self, now: Time, send: fn(&mut Core, MemberId, Message)) {
        let State::Leader(leader) = &self.state else { return };
        // The lease is offered for no longer than its validity after a majority was last heard. A
        // leader that can no longer receive will release it, but cannot count on that message getting
        // out.
        let backed = self
            .quorum_until(leader)
            .saturating_add(self.config.lease_validity() - self.config.liveness_timeout());
        let (lease, successor) = (leader.lease.state(now, backed, &self.config), self.successor(now));
        let State::Leader(leader) = &mut self.state else { return };
        leader.round += 1;
        let heartbeat = Heartbeat {
            epoch: self.promised,
            round: leader.round,
            chosen: self.log.chosen(),
            lease,
            successor,
            retention: self.retained.retention(),
        };
        let followers: Vec<_> = leader.peers.iter().map(|peer| peer.member).collect();
        self.leader_lease.observe(now, &self.config, self.me.node.member, heartbeat.lease);
        self.leader_lease.successor = successor;
        for to in followers {
            send(self, to, Message::Heartbeat(heartbeat.clone()));
        }
    }
}
