//! The acceptor: making this log the same as the leader's, and reporting how much of it is durable.
//!
//! A follower accepts nothing from an epoch below its promise, never cuts a chosen entry, and
//! acknowledges only what it has fsynced. So [`Core::handle_accept`] only queues writes, and the `Ack`
//! leaves from [`Core::poll_follower`] after they are synced.

use synod_types::planted::{self, Bug};
use synod_types::{Base, Entry, Epoch, Mark, MemberId, Record, Slot, Symptom, Write};

use crate::health::{Reach, Rehearsal};
use crate::log::Log;
use crate::state::State;
use crate::timeline::Timeline;
use crate::{
    Accept, Ack, Core, Event, Halt, Heartbeat, LeaseState, LogSlice, Message, Output, Reason, Time, Vitals,
};

/// How far this node has followed the leader of the promised epoch. A new promise resets it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FollowerState {
    /// The leader, once it has sent something.
    pub leader: Option<MemberId>,
    /// This log is the leader's up to here.
    matched: Slot,
    /// The leader's chosen point, which may be ahead of `matched`.
    chosen: Slot,
    round: u64,
    /// The accepted slot that the leader was last told of.
    acked: Slot,
    owes_ack: bool,
    pub rehearsal: Option<Rehearsal>,
    pub reach: Reach,
}

/// Why a slice was not taken.
pub(crate) enum Mismatch {
    /// This log lacks the entry that the slice follows, or can no longer tell.
    Gap,
    /// The slice contradicts an entry that this node knows to be chosen, or an earlier release's recovery has given one up.
    Diverged,
    /// Both logs have this slot with the same epoch, and yet they differ there or before.
    Differs(Slot),
    /// No sound peer can have sent the slice: it breaks the chain, or it contradicts what the same
    /// leader has sent before.
    Unsound,
}

impl Core {
    pub(crate) fn handle_accept(&mut self, now: Time, leader: MemberId, accept: Accept) {
        let Accept { epoch, attempt, chosen, slice } = accept;
        if !self.follow(now, leader, epoch) {
            return;
        }
        match self.take_slice(now, slice) {
            Ok(matched) => {
                self.follower.matched = self.follower.matched.max(matched);
                self.local.disk.mark_when_synced(Mark { promised: epoch, slot: self.follower.matched });
                self.learn(now, chosen);
            }
            Err(Mismatch::Gap) => {
                let hint = self.local.log.match_hint(self.follower.matched);
                self.local.send(leader, Message::Reject { epoch, attempt, hint });
            }
            Err(Mismatch::Diverged) => {
                self.local.out.push(Output::Halt(Halt::Diverged { chosen: self.local.log.chosen() }))
            }
            Err(Mismatch::Differs(slot)) => self.local.out.push(Output::Halt(Halt::Differs { slot })),
            Err(Mismatch::Unsound) => self.local.emit(Event::Implausible { from: leader }),
        }
    }

    pub(crate) fn handle_heartbeat(&mut self, now: Time, leader: MemberId, heartbeat: Heartbeat) {
        // An overtaken heartbeat must not bring back a lease that a later one released.
        if !self.follow(now, leader, heartbeat.epoch) || heartbeat.round <= self.follower.round {
            return;
        }
        self.follower.round = heartbeat.round;
        self.follower.owes_ack = true;
        self.local.leader_lease.observe(now, &self.local.config, leader, heartbeat.lease);
        self.local.leader_lease.successor = heartbeat.successor;
        if heartbeat.sick.contains(&(leader, Symptom::Network)) {
            self.election_timer.doubt_holder();
        }
        self.follower.rehearsal =
            Rehearsal::follow(self.follower.rehearsal.take(), &heartbeat, now, &self.local.config);
        self.local.health.sick = heartbeat.sick;
        if matches!(heartbeat.lease, LeaseState::Held(_)) {
            self.local.health.standing_back.end_if_before(heartbeat.epoch);
        }
        if heartbeat.stand_back.contains(&self.local.member()) {
            self.local.health.standing_back.begin(now, &self.local.config, heartbeat.epoch, true);
        }
        Reach::ping(&mut self.local, &heartbeat.unheard);
        self.learn(now, heartbeat.chosen);
        // Across a recovery, the same positions may mean other transactions.
        if !heartbeat.epoch.is_forced_since(self.local.log.last_epoch()) {
            self.local.retained.allow(heartbeat.retention, self.local.log.base().tip.position);
        }
        if matches!(&self.state, State::Candidate(candidate) if candidate.is_needless(now, &self.local.leader_lease))
        {
            self.state = State::Follower;
        }
    }

    /// Follows `leader`, promising its epoch if that is new. Returns false, and tells the sender, if
    /// this node has promised a higher one.
    fn follow(&mut self, now: Time, leader: MemberId, epoch: Epoch) -> bool {
        if epoch.proposer() != Some(leader) {
            return false;
        }
        if epoch < self.local.promised && !planted::is_on(Bug::NoEpochCheck) {
            self.local.send(leader, Message::Preempted { promised: self.local.promised });
            return false;
        }
        if epoch != self.local.promised {
            self.step_down(now, Reason::Preempted);
            self.promise(now, epoch);
        }
        if self.follower.leader.replace(leader).is_none() {
            self.election_timer.reset(now + self.local.config.heartbeat());
            self.local.health.standing_back.times = 0;
            self.local.emit(Event::Following { epoch, leader });
        }
        true
    }

    /// Takes in the leader's chosen point, but only up to `matched`. A later slot may hold a different
    /// entry here.
    fn learn(&mut self, now: Time, chosen: Slot) {
        self.follower.chosen = self.follower.chosen.max(chosen);
        self.local.timeline.hear(now, &self.local.config, chosen, self.local.log.chosen());
        self.local.choose_through(now, self.follower.chosen.min(self.follower.matched));
    }

    /// Makes this log agree with a slice of another, and returns the slot up to which it does.
    pub(crate) fn take_slice(&mut self, now: Time, slice: LogSlice) -> Result<Slot, Mismatch> {
        if self.is_given_up_by(&slice) {
            return Err(Mismatch::Diverged);
        }
        if let Some(slot) = self.first_difference(&slice) {
            return Err(Mismatch::Differs(slot));
        }
        if let Some(base) = slice.base {
            self.take_base(now, *base)?;
        }
        let mut matched = slice.after;
        // Nothing before the epoch table can be compared, so the sender is told to go on from later.
        if self.local.log.base().horizon().is_some_and(|oldest| matched < oldest.slot) {
            return Err(Mismatch::Gap);
        }
        if self.local.log.epoch_at(matched) != Some(slice.after_epoch) {
            return Err(if matched <= self.local.log.chosen() { Mismatch::Diverged } else { Mismatch::Gap });
        }
        for entry in slice.entries {
            if entry.slot != matched.next() || entry.epoch > self.local.promised {
                return Err(Mismatch::Unsound);
            }
            // Entries that are here already stay, and so does what follows them: this may be a
            // late copy of a slice, and what follows may have been acknowledged since.
            if self.local.log.epoch_at(entry.slot) != Some(entry.epoch) {
                self.make_room_for(&entry)?;
                self.local.log.push(entry.clone());
                self.local.disk.append(entry);
            }
            matched = matched.next();
        }
        Ok(matched)
    }

    /// Whether a recovery below level 4 went on from a lower log than this one. What it lacks may be the only copy of an
    /// acknowledged commit, even if this node does not know that it is chosen.
    fn is_given_up_by(&self, slice: &LogSlice) -> bool {
        let log = &self.local.log;
        let missed = slice.forks.iter().find(|fork| fork.epoch.is_forced_since(log.last_epoch()));
        missed.is_some_and(|fork| fork.from < log.height())
    }

    /// Paxos lets an epoch write each slot only once, so logs are matched by their epochs. Disks that have
    /// forgotten more than they may can break that. This looks for such a slot, as far as both logs are in memory.
    fn first_difference(&self, slice: &LogSlice) -> Option<Slot> {
        let log = &self.local.log;
        if let Some(slot) = self.opened_twice(slice) {
            return Some(slot);
        }
        if log.epoch_at(slice.after) == Some(slice.after_epoch)
            && let (Some(own), Some(theirs)) = (log.tip_at_slot(slice.after), slice.checksum)
            && own.checksum != theirs
        {
            return Some(slice.after);
        }
        // If a skip passes over transactions, history compares the checksums when it fills them in.
        if let Some(base) = slice.base.as_ref().filter(|_| slice.checksum.is_some())
            && let kept = log.borne_out_by(base)
            && kept < base.slot
            && base.epoch_at(kept).is_some_and(|epoch| log.epoch_at(kept) == Some(epoch))
            && log.tip_at_slot(kept).is_some_and(|own| own.position >= base.tip.position && own != base.tip)
        {
            return Some(kept);
        }
        let differs = |entry: &&Entry| {
            log.entry(entry.slot).is_some_and(|own| own.epoch == entry.epoch && own != *entry)
        };
        slice.entries.iter().find(differs).map(|entry| entry.slot)
    }

    /// The slot in which this log opens an epoch that the slice's log has opened with another nonce. That shows
    /// without any entry of the epoch, so also if those are trimmed.
    fn opened_twice(&self, slice: &LogSlice) -> Option<Slot> {
        let rows = slice.base.iter().flat_map(|base| &base.epochs).map(|start| (start.epoch, start.nonce));
        let records = slice.entries.iter().filter_map(|entry| match entry.record {
            Record::Epoch { nonce, .. } => Some((entry.epoch, nonce)),
            _ => None,
        });
        let openings = rows.chain([(slice.after_epoch, slice.opened_with)]).chain(records);
        openings.filter(|&(_, nonce)| nonce != 0).find_map(|(epoch, nonce)| {
            self.local
                .log
                .opening_of(epoch)
                .filter(|&(_, own)| own != 0 && own != nonce)
                .map(|(slot, _)| slot)
        })
    }

    /// Cuts the log back to the slot before `entry`, but only if `entry` can then be taken. What is cut
    /// may be a copy of a commit that this node does not know to be chosen.
    fn make_room_for(&mut self, entry: &Entry) -> Result<(), Mismatch> {
        let after = entry.slot.previous();
        if after < self.local.log.chosen() {
            return Err(Mismatch::Diverged);
        }
        if after < self.follower.matched || !self.local.log.could_take(entry) {
            return Err(Mismatch::Unsound);
        }
        if after < self.local.log.end() {
            self.local.emit(Event::Cut { after, entries: self.local.log.end().since(after) });
            self.local.log.cut(after);
            self.local.disk.write(Write::Cut { after });
        }
        Ok(())
    }

    /// Moves the chosen point to a peer's base. Entries that agree with the base are kept, and the rest
    /// of the way becomes a hole.
    fn take_base(&mut self, now: Time, base: Base) -> Result<(), Mismatch> {
        let keep = self.local.log.borne_out_by(&base);
        if keep == self.local.log.chosen() && !self.local.log.is_in_line_with(&base) {
            return Err(Mismatch::Diverged);
        }
        self.local.choose_through(now, keep);
        if keep < base.slot {
            if base.slot <= self.follower.matched || base.tip.position < self.local.log.base().tip.position {
                return Err(Mismatch::Unsound);
            }
            self.local.out.push(Output::Skipped { after: keep, through: base.slot });
            self.local.retained.skip_to(base.slot);
            self.local.issued.cancel_all();
            self.local.timeline = Timeline::new(now, base.tip.position);
            self.local.log = Log::new(base);
            let durable = self.local.state_to_save(now);
            self.local.disk.write(Write::Skip { keep, durable });
        }
        Ok(())
    }

    /// Sends the acknowledgement of what has become durable, answers a heartbeat, and goes on with any rehearsal.
    pub(crate) fn poll_follower(&mut self, now: Time) {
        let durable = self.local.disk.durable();
        let promise_is_durable = durable.promised == self.local.promised;
        let Some(leader) = self.follower.leader else { return };
        self.follower.rehearsal.take_if(|rehearsal| rehearsal.is_over(now));
        if let Some(rehearsal) = &mut self.follower.rehearsal {
            rehearsal.poll(&mut self.local, now, leader);
        }
        let accepted = if promise_is_durable { durable.slot } else { Slot(0) };
        if std::mem::take(&mut self.follower.owes_ack) || accepted > self.follower.acked {
            assert!(self.verified, "a disk that may be old acknowledges nothing");
            assert!(
                accepted <= self.follower.matched,
                "only entries that match the leader's are acknowledged"
            );
            self.follower.acked = accepted;
            let rehearsed = self.follower.rehearsal.as_ref().and_then(|it| it.result(now, &self.local));
            let fitness = self.follower.reach.members(now, &self.local.config);
            let reaches = fitness.keys().copied().collect();
            let ack = Ack {
                epoch: self.local.promised,
                round: self.follower.round,
                matched: self.follower.matched,
                accepted,
                kept_after: self.local.retained.kept_after(),
                headroom: self.local.headroom,
                store: self.local.store.progress(now),
                vitals: Vitals {
                    rehearsed,
                    reaches,
                    fitness,
                    ..self.local.health.vitals(now, &self.local.config)
                },
            };
            // The witnesses go along, so that the leader discards any vote that an old disk has
            // forgotten.
            self.local.send_with_witnesses(leader, Message::Ack(ack));
        }
    }
}
