//! The acceptor: making this log the same as the leader's, and saying how far it is.

use synod_types::planted::{self, Bug};
use synod_types::{Base, Epoch, Mark, MemberId, Slot, Write};

use crate::driver::State;
use crate::log::Log;
use crate::{Accept, Ack, Beat, Core, Event, Message, Output, Piece, Reason, Time};

/// This node's standing with the leader of the promised epoch. A new promise starts it afresh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Following {
    /// Known once it has sent something.
    pub leader: Option<MemberId>,
    /// This log is the leader's up to here.
    matched: Slot,
    /// The leader's chosen point, which may be ahead of `matched`.
    chosen: Slot,
    round: u64,
    /// The accepted slot that the leader was last told of.
    acked: Slot,
    owes_ack: bool,
}

/// Why a piece was not taken.
pub(crate) enum Misfit {
    /// This log lacks the entry that the piece follows, or can no longer tell.
    Gap,
    /// The piece contradicts an entry that this node knows to be chosen, or that a forced
    /// recovery has given up.
    Diverged,
}

impl Core {
    pub(crate) fn handle_accept(&mut self, now: Time, leader: MemberId, accept: Accept) {
        let Accept { epoch, attempt, chosen, piece } = accept;
        if !self.follow(now, leader, epoch) {
            return;
        }
        match self.take_piece(now, piece) {
            Ok(matched) => {
                self.following.matched = self.following.matched.max(matched);
                self.disk.vouch(Mark { promised: epoch, slot: self.following.matched });
                self.learn(chosen);
            }
            Err(Misfit::Gap) => {
                let held = self.log.held(self.following.matched);
                self.send(leader, Message::Reject { epoch, attempt, held });
            }
            Err(Misfit::Diverged) => self.out.push(Output::Halt(self.divergence())),
        }
    }

    pub(crate) fn handle_beat(&mut self, now: Time, leader: MemberId, beat: Beat) {
        // An overtaken beat must not bring back a lease that a later one released.
        if !self.follow(now, leader, beat.epoch) || beat.round <= self.following.round {
            return;
        }
        self.following.round = beat.round;
        self.following.owes_ack = true;
        self.loyalty.hear(now, &self.config, leader, beat.lease);
        self.loyalty.heir = beat.heir;
        self.learn(beat.chosen);
        self.retained.allow(beat.retention, self.log.base().tip.position);
        if matches!(&self.state, State::Candidate(candidate) if candidate.is_needless(now, &self.loyalty)) {
            self.state = State::Follower;
        }
    }

    /// The epoch check. False if the sender has been deposed, which it is then told.
    fn follow(&mut self, now: Time, leader: MemberId, epoch: Epoch) -> bool {
        if epoch.proposer() != Some(leader) {
            return false;
        }
        if epoch < self.promised && !planted::is_on(Bug::NoEpochCheck) {
            self.send(leader, Message::Outranked { promised: self.promised });
            return false;
        }
        if epoch != self.promised {
            self.stand_down(now, Reason::Outranked);
            self.promise(now, epoch);
        }
        if self.following.leader.replace(leader).is_none() {
            self.turn.settle(now + self.config.heartbeat());
            self.tell(Event::Following { epoch, leader });
        }
        true
    }

    /// Only matched entries are chosen: beyond them, the same slot may hold something else here.
    fn learn(&mut self, chosen: Slot) {
        self.following.chosen = self.following.chosen.max(chosen);
        self.choose_through(self.following.chosen.min(self.following.matched));
    }

    /// Makes this log agree with a piece of another, and returns the slot up to which it does.
    pub(crate) fn take_piece(&mut self, now: Time, piece: Piece) -> Result<Slot, Misfit> {
        if self.is_given_up_by(&piece) {
            return Err(Misfit::Diverged);
        }
        if let Some(base) = piece.base {
            self.take_base(now, *base)?;
        }
        let mut matched = piece.after;
        // Nothing before the epoch table can be compared, so the sender is told to go on from later.
        if self.log.base().horizon().is_some_and(|oldest| matched < oldest.slot) {
            return Err(Misfit::Gap);
        }
        if self.log.epoch_at(matched) != Some(piece.after_epoch) {
            return Err(if matched <= self.log.chosen() { Misfit::Diverged } else { Misfit::Gap });
        }
        for entry in piece.entries {
            if entry.slot != matched.next() || entry.epoch > self.promised {
                break;
            }
            // Entries that are here already stay, and so does what follows them: this may be a
            // late copy of a piece, and what follows may have been acknowledged since.
            if self.log.epoch_at(entry.slot) != Some(entry.epoch) {
                self.cut(matched)?;
                if !self.log.is_continued_by(&entry) {
                    break;
                }
                self.log.push(entry.clone());
                self.disk.append(entry);
            }
            matched = matched.next();
        }
        Ok(matched)
    }

    fn cut(&mut self, after: Slot) -> Result<(), Misfit> {
        if after < self.log.chosen() {
            return Err(Misfit::Diverged);
        }
        if after < self.log.end() {
            self.tell(Event::Cut { after, entries: self.log.end().since(after) });
            self.log.cut(after);
            self.disk.write(Write::Cut { after });
        }
        Ok(())
    }

    /// Moves the chosen point to a peer's base, keeping every entry that the base bears out.
    fn take_base(&mut self, now: Time, base: Base) -> Result<(), Misfit> {
        let own = self.log.base();
        let (shorter, longer) = if own.slot <= base.slot { (own, &base) } else { (&base, own) };
        if !longer.shares_chosen(shorter.slot, shorter.epoch()) {
            return Err(Misfit::Diverged);
        }
        // An unchosen entry stays only if the base can still name its epoch.
        let agrees =
            |log: &Log, slot| log.epoch_at(slot).is_some_and(|epoch| base.epoch_at(slot) == Some(epoch));
        while self.log.chosen() < base.slot && agrees(&self.log, self.log.chosen().next()) {
            self.choose_through(self.log.chosen().next());
        }
        let keep = self.log.chosen();
        if keep < base.slot {
            self.out.push(Output::Skipped { after: keep, through: base.slot });
            self.retained.skip_to(base.slot);
            self.log = Log::new(base);
            let durable = self.snapshot(now);
            self.disk.write(Write::Skip { keep, durable });
        }
        Ok(())
    }

    /// Says what has become durable since the last poll, and answers a beat.
    pub(crate) fn poll_follower(&mut self, now: Time) {
        let durable = self.disk.durable();
        let promise_is_durable = durable.promised == self.promised;
        if promise_is_durable && let Some((candidate, nonce)) = self.owed_promise.take() {
            let summary = self.log.summary();
            self.send_with_witnesses(candidate, Message::Promise { epoch: self.promised, nonce, summary });
            self.turn.give_way(now, &self.config);
        }
        let Some(leader) = self.following.leader else { return };
        let accepted = if promise_is_durable { durable.slot } else { Slot(0) };
        if std::mem::take(&mut self.following.owes_ack) || accepted > self.following.acked {
            self.following.acked = accepted;
            let ack = Ack {
                epoch: self.promised,
                round: self.following.round,
                matched: self.following.matched,
                accepted,
                kept_after: self.retained.kept_after(),
                headroom: self.headroom,
                store: self.store.progress(now),
            };
            // With witnesses, so that this vote cancels any that an old disk has forgotten.
            self.send_with_witnesses(leader, Message::Ack(ack));
        }
    }
}
