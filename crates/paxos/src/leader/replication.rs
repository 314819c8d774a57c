//! Sending entries, and counting who has accepted them.
//!
//! Entries go out as soon as they are in the leader's memory, without waiting for its own disk or
//! for earlier ones to be acknowledged. Nothing is resent on a timer. Instead each heartbeat asks
//! a follower that lags whether it has the last entry sent, and only a "no" makes the leader back up.

use synod_types::planted::{self, Bug};
use synod_types::{Entry, Epoch, Slot, Witness};

use super::progress::Progress;
use crate::state::State;
use crate::{Accept, Ack, Core, Envelope, LogSlice, MatchHint, Message, Output, Time, quorum};

impl Core {
    pub(crate) fn handle_ack(&mut self, now: Time, from: Witness, ack: Ack) {
        let live_until = now + self.config.liveness_timeout();
        if ack.matched.max(ack.accepted) <= self.log.end()
            && let Some(peer) = self.peer_answering(&from, ack.epoch)
        {
            peer.record_ack(now, &ack, live_until);
        }
    }

    pub(crate) fn handle_reject(
        &mut self,
        now: Time,
        from: Witness,
        epoch: Epoch,
        attempt: u32,
        hint: MatchHint,
    ) {
        let (common, live_until) = (self.log.common(hint), now + self.config.liveness_timeout());
        if let Some(peer) = self.peer_answering(&from, epoch)
            && peer.attempt == attempt
        {
            peer.back_up(common, live_until);
        }
    }

    fn peer_answering(&mut self, from: &Witness, epoch: Epoch) -> Option<&mut Progress> {
        let State::Leader(leader) = &mut self.state else { return None };
        let peer =
            leader.peers.iter_mut().find(|peer| epoch == self.promised && peer.member == from.node.member)?;
        peer.identify(from);
        Some(peer)
    }

    /// Chooses the entries that a majority of the voters has fsynced. This is the moment of commit.
    pub(super) fn advance_chosen(&mut self, now: Time) {
        let State::Leader(leader) = &mut self.state else { return };
        // A change of voters may pause choosing for a round trip: see `copies`.
        if leader.holdback.choosing {
            return;
        }
        let own = self.disk.durable();
        assert_eq!(own.promised, self.promised, "a leader counts only what it wrote in its own epoch");
        assert!(own.slot <= self.log.end(), "a leader's log is never cut");
        let accepted = quorum::reached(self.log.membership(), |voter| {
            if voter == self.me.node { Some(own.slot) } else { Some(leader.progress_of(voter)?.accepted) }
        });
        // An inherited entry that a majority holds can still be overwritten, by a leader whose last
        // epoch is higher than the entry's (Raft's Figure 8). So nothing is chosen until a majority
        // also holds this epoch's record.
        let counts = |slot: &Slot| *slot >= leader.opened_at || planted::is_on(Bug::CountInherited);
        let Some(chosen) = accepted.filter(|slot| *slot > self.log.chosen()).filter(counts) else { return };
        leader.notice_at.get_or_insert(now + self.config.notice_delay());
        let was_changing = self.log.is_changing_membership();
        self.choose_through(chosen);
        if was_changing {
            self.track_members(now);
        }
    }

    /// Sends each follower the entries that it lacks, as far as its window allows, and the chosen
    /// point.
    pub(super) fn replicate(&mut self, now: Time) {
        let from = self.own_witness();
        let State::Leader(leader) = &mut self.state else { return };
        let (epoch, chosen) = (self.promised, self.log.chosen());
        let notice_is_due = leader.notice_at.take_if(|at| now >= *at).is_some();
        for peer in &mut leader.peers {
            while peer.sent < self.log.end() && peer.has_room(&self.config) {
                let slice = self.log.slice(peer.sent, self.config.slice_bytes);
                peer.record_sent(slice.end(), slice.entries.iter().map(Entry::bytes).sum());
                self.out.push(accept(from, epoch, chosen, peer, slice));
            }
            if notice_is_due && peer.told < chosen.min(peer.sent) {
                self.out.push(accept(from, epoch, chosen, peer, self.log.marker(peer.sent)));
            }
        }
    }

    /// Sends an empty `Accept` to each follower that lags. It is rejected if an earlier one was lost.
    pub(super) fn probe_for_loss(&mut self) {
        let from = self.own_witness();
        let State::Leader(leader) = &mut self.state else { return };
        for peer in leader.peers.iter_mut().filter(|peer| peer.matched < peer.sent && leader.round > 1) {
            self.out.push(accept(from, self.promised, self.log.chosen(), peer, self.log.marker(peer.sent)));
        }
    }
}

fn accept(from: Witness, epoch: Epoch, chosen: Slot, peer: &mut Progress, slice: LogSlice) -> Output {
    peer.told = chosen;
    let message = Message::Accept(Accept { epoch, attempt: peer.attempt, chosen, slice });
    Output::Send { to: peer.member, envelope: Envelope { from, witnesses: Vec::new(), message } }
}
