//! An orderly stop while no voter is to spare, and two starts from the disk that it leaves.
//!
//! Another minority may be away at each of the three moments. So the first start can commit with members that the second
//! does not reach, and the second can reach issuers of tokens that know nothing of those commits.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use synod_paxos::Core;
use synod_types::MemberId;

use super::faults::{DiskFault, Fault};
use super::plan::{LEASE, around, pick};
use super::world::World;
use super::{RECOVERY_PERIODS, demand_progress};
use crate::Verdict;

impl World {
    pub(super) fn stop_and_start_twice(&mut self) -> Verdict {
        self.run_for(2 * LEASE)?;
        let member = self.draw_member();
        let first = self.draw_minority(member);
        self.cut_off_only(&first);
        self.inject(member, Fault::BackUp)?;
        let time = around(&mut self.random, LEASE);
        self.run_for(time)?;

        self.call(member, Core::stop)?;
        self.run_while(2 * LEASE, member, |core| !core.has_stopped())?;
        if self.random.random_bool(0.9) {
            self.inject(member, Fault::BackUp)?;
        }
        let end = pick(&mut self.random, &[Fault::Kill(time), Fault::PowerCut(time), Fault::Move(time)]);
        // A machine that the disk has left keeps its receipt. Without tokens, a copy that returns there looks just like a
        // restart, to a peer that a vouched survey has not asked. The survey's proof assumes that away.
        let may_vouch = !matches!(end, Fault::Move(_))
            || self.core(member).is_some_and(|core| core.has_stopped() && !core.token_issuers().is_empty());
        self.inject(member, end)?;

        match self.random.random_range(0..3) {
            // With no other fault, the same majority must go on by itself.
            0 if self.plan.kinds.is_empty() => {
                let majority = Vec::from_iter(self.members().into_iter().filter(|it| !first.contains(it)));
                self.run_for(time + LEASE)?;
                demand_progress(self, &majority, self.now + RECOVERY_PERIODS * LEASE)?;
            }
            // The issuers see the start, and nothing that it does.
            1 => {
                self.run_for(time)?;
                self.run_while(LEASE, member, |core| core.awaited().is_some())?;
            }
            _ => {}
        }
        let second = self.draw_minority(member);
        self.cut_off_only(&second);
        self.run_for(time)?;
        if self.random.random() && may_vouch {
            self.call(member, |core, _| core.vouch())?;
        }
        self.run_for(3 * LEASE)?;

        let third = if self.random.random_bool(0.7) { first } else { self.draw_minority(member) };
        self.cut_off_only(&third);
        self.inject(member, Fault::LoseDisk(DiskFault::RolledBack, Duration::ZERO))?;
        self.run_for(3 * LEASE)
    }

    /// The largest minority, without `member`.
    fn draw_minority(&mut self, member: MemberId) -> Vec<MemberId> {
        let others = self.members().into_iter().filter(|&other| other != member);
        others.choose_multiple(&mut self.random, (self.machines.len() - 1) / 2)
    }

    fn cut_off_only(&mut self, side: &[MemberId]) {
        self.members().into_iter().for_each(|member| self.split(&[member], Duration::ZERO));
        self.split(side, 1000 * LEASE);
    }

    /// Makes a call on the member's core, if it is running.
    fn call(&mut self, member: MemberId, call: impl FnOnce(&mut Core, Duration)) -> Verdict {
        let now = self.now;
        let machine = self.machine(member);
        let Some(process) = machine.process.as_mut().filter(|_| now >= machine.paused_until) else {
            return Ok(());
        };
        call(&mut process.core, machine.clock.read(now));
        self.poll(member)
    }

    /// Runs while the member is running and passes the test, but no longer than `limit`.
    fn run_while(&mut self, limit: Duration, member: MemberId, test: fn(&Core) -> bool) -> Verdict {
        let end = self.now + limit;
        while self.now < end && self.core(member).is_some_and(test) {
            self.run_for(LEASE / 1000)?;
        }
        Ok(())
    }
}
