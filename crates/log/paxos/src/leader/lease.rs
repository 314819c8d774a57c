//! The lease as its leader keeps it.
//!
//! The epoch record says who the primary is; the lease says whether it still is. It is renewed by
//! the store, not by the log node, so a frozen store loses it though its log node lives. It is
//! never written down and never revived: a store that wants it back needs a new epoch.
//!
//! A leader whose lease has ended goes on leading. It still replicates what was appended, and its
//! heartbeats say that the lease is over, until a higher epoch preempts it or it stands again itself.

use synod_types::{Epoch, Level, TurnedAway};

use super::Leader;
use crate::local::Local;
use crate::state::State;
use crate::{Config, Core, LeaseState, Output, Reason, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Lease {
    Vacant,
    /// The epoch record names the local store, and is not chosen yet.
    Proposed,
    Held {
        until: Time,
    },
    /// It is over, whether it was given up or ran out.
    Released,
}

impl Lease {
    /// What to tell the followers of the lease. They are never asked to honour it beyond `limit`.
    pub fn state(self, now: Time, limit: Time, config: &Config) -> LeaseState {
        let until = match self {
            Self::Vacant => return LeaseState::Vacant,
            Self::Released => return LeaseState::Released,
            Self::Proposed => now + config.lease_validity(),
            Self::Held { until } => until,
        };
        LeaseState::Held(until.min(limit).saturating_sub(now))
    }
}

impl Core {
    /// Extends the lease of the primary of `epoch`, unless it has already ended. It is not extended beyond
    /// the time allowed for a handover.
    pub fn renew(&mut self, now: Time, epoch: Epoch) -> Result<(), TurnedAway> {
        let (leader, local) = self.check_lease(now, epoch)?;
        let until = (now + local.config.lease_validity()).min(leader.handover_by.unwrap_or(Time::MAX));
        // After a stall the lease is close to expiring at the followers, so tell them at once.
        if local.leader_lease.primary_until + 3 * local.config.heartbeat() < until {
            leader.heartbeat_at = leader.heartbeat_at.min(now);
        }
        leader.lease = Lease::Held { until };
        local.leader_lease.primary_until = until;
        Ok(())
    }

    /// The primary of `epoch` gives up its lease. What it has appended is still replicated.
    pub fn release(&mut self, now: Time, epoch: Epoch) {
        if epoch == self.local.promised {
            self.if_leading(|leader, local| leader.end_lease(local, now, Reason::Released));
        }
    }

    /// Gives access to the leader's state only if the primary of `epoch` holds a live lease here.
    pub(super) fn check_lease(
        &mut self,
        now: Time,
        epoch: Epoch,
    ) -> Result<(&mut Leader, &mut Local), TurnedAway> {
        match &mut self.state {
            State::Leader(leader) if epoch == self.local.promised => match leader.lease {
                Lease::Held { until } if now < until => Ok((leader, &mut self.local)),
                Lease::Held { .. } | Lease::Released => Err(TurnedAway::LeaseLapsed),
                Lease::Vacant | Lease::Proposed => Err(TurnedAway::NotPrimary { primary: None }),
            },
            _ => Err(TurnedAway::NotPrimary { primary: self.local.primary(now).map(|(_, member)| member) }),
        }
    }
}

impl Leader {
    /// Grants the lease once the epoch record is chosen, at a level at which stores serve. Ends it if it has not
    /// been renewed.
    pub(super) fn poll_lease(&mut self, local: &mut Local, now: Time) {
        let is_served = local.log.base().membership.level() >= Level::SERVED;
        match self.lease {
            Lease::Proposed if local.log.chosen() >= self.opened_at && is_served => {
                assert_eq!(
                    local.log.tip(),
                    local.log.base().tip,
                    "a new primary inherits only chosen transactions"
                );
                self.lease = Lease::Held { until: now + local.config.lease_validity() };
                local.out.push(Output::Granted { epoch: local.promised, tip: local.log.tip() });
            }
            _ => self.lapse(now).into_iter().for_each(|reason| self.end_lease(local, now, reason)),
        }
    }

    /// Why the store's lease has run out, if it has.
    fn lapse(&self, now: Time) -> Option<Reason> {
        let reason = if self.handover_by.is_some() { Reason::NotHandedOver } else { Reason::NotRenewed };
        matches!(self.lease, Lease::Held { until } if now >= until).then_some(reason)
    }

    /// Ends the lease for good, and tells the followers at once so that they need not wait for it to
    /// expire.
    pub(crate) fn end_lease(&mut self, local: &mut Local, now: Time, reason: Reason) {
        // A candidate that has seen the lease run out may be heard before this node's own timer.
        let reason = self.lapse(now).filter(|_| reason == Reason::Preempted).unwrap_or(reason);
        match self.lease {
            Lease::Vacant | Lease::Released => return,
            Lease::Held { .. } => local.out.push(Output::LeaseEnded { epoch: local.promised, reason }),
            Lease::Proposed => {}
        }
        self.lease = Lease::Released;
        self.send_heartbeats(local, now, Local::send);
    }
}
