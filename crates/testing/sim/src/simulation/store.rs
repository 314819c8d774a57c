//! The rows of the database beside a log node, of which only the positions matter here.
//!
//! A store applies late and flushes later, and a restart takes it back to its last flush. When the
//! log cannot bring it up to date, it copies a checkpoint from a peer, which takes a while.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use synod_history::Trimmed;
use synod_paxos::StoreReport;
use synod_types::{Entry, MemberId, Position};

use super::machine::Machine;
use super::plan::around;
use super::world::World;
use crate::Verdict;
use crate::oracle::ensure;

#[derive(Default)]
pub(super) struct Store {
    pub applied: Position,
    pub flushed: Position,
    /// Whether it has caught up with its log node since it started. Only then may it stand, or be a donor.
    has_caught_up: bool,
    rebuild: Option<Rebuild>,
}

/// A checkpoint on its way.
#[derive(Clone, Copy)]
struct Rebuild {
    donor: MemberId,
    position: Position,
    done_at: Duration,
}

impl Machine {
    /// The store's process ends, and all that it had not flushed is gone.
    pub fn restart_store(&mut self) {
        self.store = Store { applied: self.store.flushed, flushed: self.store.flushed, ..Store::default() };
        self.process.iter_mut().for_each(|process| process.upkeep.reading = None);
    }

    pub fn lose_store(&mut self) {
        self.store.flushed = Position(0);
        self.restart_store();
    }
}

impl World {
    /// How far that member's store has applied.
    pub fn applied(&self, member: MemberId) -> Position {
        self.machines[usize::from(member.get() - 1)].store.applied
    }

    /// The store applies and perhaps flushes, then reports, and renews any lease.
    pub(super) fn run_store(&mut self, member: MemberId) -> Verdict {
        self.finish_rebuild(member);
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        let (store, process) = (&mut machine.store, machine.process.as_mut().expect("running"));
        let (now, core, upkeep) = (machine.clock.read(self.now), &mut process.core, &mut process.upkeep);
        let behind = core.base().tip.position.since(store.applied);
        let is_free = store.rebuild.is_none() && upkeep.reading.is_none();
        if is_free && (behind == 0 || core.chosen_since(store.applied).is_some()) {
            store.applied.0 += if self.random.random_bool(0.7) { behind } else { behind / 2 };
        } else if is_free {
            let (mut reader, after) = (upkeep.history.reader(), store.applied);
            upkeep.reading = Some(Box::pin(async move { reader.read(after).await }));
        }
        store.has_caught_up |= store.applied >= core.base().tip.position;
        let flush_chance = self.plan.config.heartbeat().div_duration_f64(self.plan.flush_every);
        if self.random.random_bool(flush_chance.min(1.0)) {
            store.flushed = store.applied;
        }

        let database = process.database.get_or_insert_default();
        let report = StoreReport {
            stands: store.has_caught_up && database.epoch().is_none(),
            applied: store.applied,
            flushed: store.flushed,
            needed: store.rebuild.map_or(store.flushed, |rebuild| rebuild.position),
            is_full: false,
        };
        core.handle_store(now, Some(report));
        if let Some(epoch) = database.epoch() {
            core.renew(now, epoch).ok();
        }
        if upkeep.reading.is_some() { self.run_upkeep(member) } else { Ok(()) }
    }

    /// History has answered the store's request for old entries.
    pub(super) fn apply_read(&mut self, member: MemberId, read: Result<Vec<Entry>, Trimmed>) -> Verdict {
        let entries = match read {
            Ok(entries) => entries,
            Err(Trimmed { oldest }) => {
                self.begin_rebuild(member, oldest);
                return Ok(());
            }
        };
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        for entry in entries {
            let (slot, applied) = (entry.slot, machine.store.applied);
            ensure!(self.oracle.entry(slot) == Some(&entry), "member {member} read a wrong slot {slot}");
            let after = entry.batch().map_or(entry.position, |batch| batch.after().position);
            ensure!(after <= applied, "member {member} read from position {after}, and had only {applied}");
            machine.store.applied = applied.max(entry.position);
        }
        Ok(())
    }

    fn begin_rebuild(&mut self, member: MemberId, oldest: Position) {
        let donors: Vec<_> =
            self.members().into_iter().filter(|&donor| self.can_donate(donor, member, oldest)).collect();
        let Some(donor) = donors.into_iter().choose(&mut self.random) else { return };
        let done_at = self.now + around(&mut self.random, self.plan.rebuild);
        // Making a checkpoint flushes the donor.
        let source = &mut self.machine(donor).store;
        source.flushed = source.applied;
        let position = source.flushed;
        self.note(|| format!("{member} copies a checkpoint at {position} from {donor}"));
        let store = &mut self.machine(member).store;
        (store.rebuild, store.has_caught_up) = (Some(Rebuild { donor, position, done_at }), false);
    }

    fn finish_rebuild(&mut self, member: MemberId) {
        let now = self.now;
        let rebuild = self.machine(member).store.rebuild.take_if(|rebuild| now >= rebuild.done_at);
        if let Some(Rebuild { donor, position, .. }) = rebuild
            && self.can_donate(donor, member, position)
        {
            let store = &mut self.machine(member).store;
            (store.applied, store.flushed) = (position, position);
            self.counts.rebuilds += 1;
        }
    }

    fn can_donate(&self, donor: MemberId, recipient: MemberId, at_least: Position) -> bool {
        let machine = &self.machines[usize::from(donor.get() - 1)];
        let is_peer = self.core(recipient).is_some_and(|core| core.base().membership.get(donor).is_some());
        is_peer
            && !machine.is_given_up
            && machine.store.has_caught_up
            && machine.store.applied >= at_least
            && self.now >= machine.database_stopped_until
            && self.network.is_open(self.now, donor, recipient)
    }
}
