//! The lease as its leader keeps it, and who should have it next.
//!
//! The epoch record says who the primary is; the lease says whether it still is. It is renewed by
//! the store, not by the log node, so a frozen store loses it though its log node lives. It is
//! never written down and never revived: a store that wants it back needs a new epoch.

use std::cmp::Reverse;

use synod_types::{Epoch, MemberId, Position, TurnedAway};

use super::progress::Progress;
use crate::state::State;
use crate::{Config, Core, LeaseState, Output, Reason, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Lease {
    Vacant,
    /// The epoch record names the local store, and is not chosen yet.
    Promised,
    Held {
        until: Time,
    },
    Released,
}

impl Lease {
    /// What to tell the followers of the lease. They are never asked to honour it beyond `limit`.
    pub fn state(self, now: Time, limit: Time, config: &Config) -> LeaseState {
        let until = match self {
            Self::Vacant => return LeaseState::Vacant,
            Self::Released => return LeaseState::Released,
            Self::Promised => now + config.lease_validity(),
            Self::Held { until } => until,
        };
        LeaseState::Held(until.min(limit).saturating_sub(now))
    }
}

impl Core {
    /// Extends the lease of the primary of `epoch`, unless it has already ended.
    pub fn renew(&mut self, now: Time, epoch: Epoch) -> Result<(), TurnedAway> {
        self.check_lease(now, epoch)?;
        if let State::Leader(leader) = &mut self.state {
            let until = now + self.config.lease_validity();
            // After a stall the lease is close to expiring at the followers, so tell them at once.
            if self.leader_lease.primary_until + 3 * self.config.heartbeat() < until {
                leader.heartbeat_at = now;
            }
            leader.lease = Lease::Held { until };
            self.leader_lease.primary_until = until;
        }
        Ok(())
    }

    /// The primary of `epoch` gives up its lease. What it has appended is still replicated.
    pub fn release(&mut self, now: Time, epoch: Epoch) {
        if epoch == self.promised {
            self.end_lease(now, Reason::Released);
        }
    }

    /// Makes `member` the successor for the rest of this epoch. False unless its store is ready.
    pub fn prefer(&mut self, now: Time, member: MemberId) -> bool {
        let is_ready = self.ready_peers(now).any(|peer| peer.member == member);
        if is_ready && let State::Leader(leader) = &mut self.state {
            leader.preferred = Some(member);
        }
        is_ready
    }

    /// Who would stand first if the lease ended now. Only a leader knows.
    pub fn successor(&self, now: Time) -> Option<MemberId> {
        let State::Leader(leader) = &self.state else { return None };
        let merit = |peer: &&Progress| {
            (Some(peer.member) == leader.preferred, peer.store.report.applied, Reverse(peer.member))
        };
        self.ready_peers(now).max_by_key(merit).map(|peer| peer.member)
    }

    /// The furthest that any ready store has applied. A primary slows down rather than leave it far
    /// behind. `None` if every other store is silent or far behind already.
    pub fn successor_applied(&self, now: Time) -> Option<Position> {
        self.ready_peers(now).map(|peer| peer.store.report.applied).max()
    }

    /// The other voters that lack nothing and could take over now, and how far their stores have applied.
    pub fn standbys(&self, now: Time) -> impl Iterator<Item = (MemberId, Position)> {
        let lacks_nothing =
            |peer: &&Progress| peer.kept_after.is_some_and(|kept_after| peer.store.applied() >= kept_after);
        self.ready_peers(now).filter(lacks_nothing).map(|peer| (peer.member, peer.store.report.applied))
    }

    /// The live voters whose stores could take over without a long wait.
    pub(super) fn ready_peers(&self, now: Time) -> impl Iterator<Item = &Progress> {
        let peers = if let State::Leader(leader) = &self.state { &leader.peers[..] } else { &[] };
        peers.iter().filter(move |peer| {
            peer.is_live(now)
                && !peer.is_paused
                && peer.store.is_ready(self.log.base().tip.position, self.config.ready_lag)
                && peer.node().is_some_and(|node| self.log.membership().is_voter(node))
        })
    }

    pub(super) fn check_lease(&self, now: Time, epoch: Epoch) -> Result<(), TurnedAway> {
        match &self.state {
            State::Leader(leader) if epoch == self.promised => match leader.lease {
                Lease::Held { until } if now < until => Ok(()),
                Lease::Held { .. } | Lease::Released => Err(TurnedAway::LeaseLapsed),
                Lease::Vacant | Lease::Promised => Err(TurnedAway::NotPrimary { primary: None }),
            },
            _ => Err(TurnedAway::NotPrimary { primary: self.primary(now).map(|(_, member)| member) }),
        }
    }

    /// Grants the lease once the epoch record is chosen, and ends it if it has not been renewed.
    pub(super) fn poll_lease(&mut self, now: Time) {
        let State::Leader(leader) = &mut self.state else { return };
        match leader.lease {
            Lease::Promised if self.log.chosen() >= leader.opened_at => {
                assert_eq!(
                    self.log.tip(),
                    self.log.base().tip,
                    "a new primary inherits only chosen transactions"
                );
                leader.lease = Lease::Held { until: now + self.config.lease_validity() };
                self.out.push(Output::Granted { epoch: self.promised, tip: self.log.tip() });
            }
            Lease::Held { until } if now >= until => self.end_lease(now, Reason::NotRenewed),
            _ => {}
        }
    }

    /// Ends the lease for good, and tells the followers at once so that they need not wait for it to
    /// expire.
    pub(crate) fn end_lease(&mut self, now: Time, reason: Reason) {
        let State::Leader(leader) = &mut self.state else { return };
        match leader.lease {
            Lease::Vacant | Lease::Released => return,
            Lease::Held { .. } => self.out.push(Output::LeaseEnded { epoch: self.promised, reason }),
            Lease::Promised => {}
        }
        leader.lease = Lease::Released;
        self.send_heartbeats(now, Core::send);
    }
}
