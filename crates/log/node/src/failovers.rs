//! Remembers the latest failovers that this node has seen, for its status.
//!
//! They are kept in memory only. Every log node keeps its own, so they outlive any one restart.

use std::collections::VecDeque;
use std::time::Duration;

use synod_client::{Cause, Failover};
use synod_paxos::{Reason, Time};
use synod_types::{Epoch, MemberId, Timestamp, Tip};

/// Every status carries them all, at about 25 bytes each. The oldest gives way.
const KEPT: usize = 16;

pub struct Failovers {
    /// How long a renewal is good for.
    validity: Duration,
    /// The latest primary that this node has known, even if its lease has ended.
    term: Option<Term>,
    tip: Tip,
    observed_at: Time,
    /// When a commit was last chosen under a live lease, and in which epoch.
    last_commit: Option<(Time, Epoch)>,
    seen: VecDeque<Failover>,
}

struct Term {
    primary: (MemberId, Epoch),
    /// When its last renewal or commit was.
    alive_at: Time,
    expires_at: Time,
    /// Why its store has been asked to hand over.
    asked: Option<Cause>,
    ended: Option<Cause>,
}

impl Failovers {
    pub fn new(validity: Duration) -> Self {
        let (tip, seen) = Default::default();
        Self { validity, term: None, tip, observed_at: Time::ZERO, last_commit: None, seen }
    }

    /// The oldest first.
    pub fn list(&self) -> Vec<Failover> {
        self.seen.iter().copied().collect()
    }

    /// Takes note of who holds a lease and until when, and of where the chosen log ends. Call it after each poll.
    pub fn observe(&mut self, now: Time, primary: Option<(Epoch, MemberId)>, expires_at: Time, tip: Tip) {
        self.observed_at = now;
        let has_grown = std::mem::replace(&mut self.tip, tip).position != tip.position;
        let Some((epoch, member)) = primary else { return self.end(now, Cause::EndedEarly) };
        if let Some(former) = self.term.take_if(|term| term.primary.1 != epoch) {
            self.seen.drain(..self.seen.len().saturating_sub(KEPT - 1));
            self.seen.push_back(Failover {
                from: former.primary,
                to: (member, epoch),
                at: Timestamp::now(),
                cause: former.ended.unwrap_or(former.unless_expired(now, Cause::EndedEarly)),
                gap: now - former.alive_at,
                commit_gap: None,
            });
        }
        let primary = (member, epoch);
        let term =
            self.term.get_or_insert(Term { primary, alive_at: now, expires_at, asked: None, ended: None });
        term.alive_at = term.alive_at.max(expires_at.saturating_sub(self.validity)).min(now);
        // A follower's copy of a lease can run out and be renewed, with no failover.
        (term.expires_at, term.ended) = (expires_at, None);

        // What an election adopts is chosen late, and says nothing of when the former primary was last alive.
        if has_grown && tip.id.epoch == epoch {
            term.alive_at = now;
            if let Some((at, former)) = self.last_commit.replace((now, epoch))
                && let Some(failover) =
                    self.seen.back_mut().filter(|it| it.from.1 == former && it.to == primary)
            {
                failover.commit_gap = Some(now - at);
            }
        }
    }

    /// The local store has been asked to give up its lease.
    pub fn handing_over(&mut self, cause: Cause) {
        self.term.iter_mut().for_each(|term| term.asked = Some(cause));
    }

    /// The local store's lease has ended.
    pub fn lease_ended(&mut self, now: Time, reason: Reason) {
        let Some(term) = &mut self.term else { return };
        term.ended = Some(match reason {
            // A sick leader may well have stalled too, and has said why already.
            _ if term.asked == Some(Cause::Sick) => Cause::Sick,
            // A leader polls at every heartbeat. One that has not done so for this long was itself the trouble,
            // whatever it found when it woke.
            _ if now - self.observed_at > self.validity / 2 => Cause::LogNodeStalled,
            Reason::Released | Reason::NotHandedOver | Reason::Stopping => {
                term.asked.unwrap_or(Cause::Released)
            }
            Reason::NotRenewed => Cause::StoreSilent,
            Reason::StoreGone => Cause::StoreGone,
            Reason::NoMajority => Cause::NoMajority,
            Reason::DiskStalled => Cause::DiskStalled,
            Reason::OldDisk => Cause::OldDisk,
            Reason::Preempted | Reason::NewElection => Cause::Election,
        });
    }

    /// The connection to `member`'s log node has closed.
    pub fn peer_down(&mut self, now: Time, member: MemberId) {
        let Some(term) = self.term.as_mut().filter(|term| term.primary.0 == member) else { return };
        // When a whole member crashes, its log node may just have time to say that its store is gone.
        if term.ended.is_none_or(|cause| cause == Cause::EndedEarly) {
            term.ended = Some(term.unless_expired(now, Cause::Disconnected));
        }
    }

    fn end(&mut self, now: Time, cause: Cause) {
        if let Some(term) = self.term.as_mut().filter(|term| term.ended.is_none()) {
            term.ended = Some(term.unless_expired(now, cause));
        }
    }
}

impl Term {
    fn unless_expired(&self, now: Time, cause: Cause) -> Cause {
        if now < self.expires_at { cause } else { Cause::Expired }
    }
}

#[cfg(test)]
mod tests {
    use synod_types::{Position, TxnId};

    use super::*;

    const VALIDITY: u64 = 650;

    fn ms(ms: u64) -> Time {
        Time::from_millis(ms)
    }

    impl Failovers {
        /// At `now`, member N is primary of epoch N and has just renewed. The log ends at (epoch, position).
        fn see(&mut self, now: u64, primary: Option<u8>, (epoch, position): (u64, u64)) {
            let id = TxnId { epoch: Epoch(epoch), number: position };
            let tip = Tip { position: Position(position), id, ..Tip::default() };
            let primary = primary.map(|member| (Epoch(member.into()), MemberId::new(member)));
            self.observe(ms(now), primary, ms(now + VALIDITY), tip);
        }
    }

    fn with_a_primary() -> Failovers {
        let mut failovers = Failovers::new(ms(VALIDITY));
        failovers.see(1000, Some(1), (1, 5));
        failovers
    }

    #[test]
    fn the_gap_of_a_freeze_includes_the_wait_for_the_lease() {
        let mut failovers = with_a_primary();
        failovers.see(1650, None, (1, 5));
        failovers.see(1660, Some(2), (1, 9));
        assert_eq!(failovers.list()[0].commit_gap, None, "adopted transactions are not new commits");
        failovers.see(1700, Some(2), (2, 10));
        failovers.see(1800, Some(2), (2, 11));
        let [Failover { cause, gap, commit_gap, .. }] = failovers.list()[..] else { panic!() };
        assert_eq!((cause, gap, commit_gap), (Cause::Expired, ms(660), Some(ms(700))));
    }

    #[test]
    fn a_lease_that_comes_back_is_no_failover_and_leaves_no_cause_behind() {
        let mut failovers = with_a_primary();
        failovers.see(1650, None, (1, 5));
        failovers.see(1700, Some(1), (1, 5));
        assert_eq!(failovers.list(), []);
        failovers.peer_down(ms(1710), MemberId::new(1));
        failovers.see(1720, Some(2), (1, 5));
        assert_eq!(failovers.list()[0].cause, Cause::Disconnected);
    }

    #[test]
    fn a_log_node_that_was_frozen_does_not_blame_its_store() {
        for (polled_at, cause) in [(1000, Cause::LogNodeStalled), (1600, Cause::StoreSilent)] {
            let mut failovers = with_a_primary();
            failovers.observed_at = ms(polled_at);
            failovers.lease_ended(ms(1650), Reason::NotRenewed);
            failovers.see(1660, Some(2), (1, 5));
            assert_eq!(failovers.list()[0].cause, cause);
        }
    }

    #[test]
    fn only_the_latest_are_kept() {
        let mut failovers = with_a_primary();
        let member = MemberId::new(1);
        (2..100).for_each(|epoch| {
            failovers.observe(ms(2000), Some((Epoch(epoch), member)), ms(2650), Tip::default())
        });
        assert_eq!((failovers.list().len(), failovers.list()[KEPT - 1].to.1), (KEPT, Epoch(99)));
    }
}
