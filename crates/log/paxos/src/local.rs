//! What a node keeps in every role: its log, its disk, its promise and its outputs.
//!
//! It is apart from the role's own state so that both can be borrowed at once. The leader's steps are
//! methods of `Leader` that take a [`Local`], so they cannot run on a node that does not lead, and
//! cannot change the node's role. A `Candidate`'s steps are written the same way.

use std::collections::BTreeSet;

use synod_types::{
    Durable, Epoch, Generation, Headroom, MemberId, OrderlyStop, Slot, Symptom, Witness, Write,
};

use crate::confirm::PendingReads;
use crate::disk::Disk;
use crate::health::{Frequency, Health};
use crate::leader_lease::LeaderLease;
use crate::log::Log;
use crate::retention::Retained;
use crate::store::LocalStore;
use crate::timeline::Timeline;
use crate::tokens::IssuedTokens;
use crate::witness::Witnesses;
use crate::{Config, Envelope, Event, Message, Output, Time, WriteId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Local {
    pub config: Config,
    /// This node's identity and boot. Its `reached` is not kept up to date: see [`Self::own_witness`].
    pub me: Witness,
    /// The highest epoch promised. It is durable only once [`Disk::durable`] says so.
    pub promised: Epoch,
    pub generation: Generation,
    pub log: Log,
    pub disk: Disk,
    pub saved: Saved,
    /// The write with which this node, as the sole voter, last gave a second vote. No entry leaves until it is
    /// synced. Otherwise this node could lose that record and go on alone, while the learner's log showed two voters.
    pub second_vote: WriteId,
    /// The write that saves that the last removal of a voter is chosen. Without it, a survey would wait for that voter.
    pub removal_saved: WriteId,
    pub leader_lease: LeaderLease,
    pub witnesses: Witnesses,
    /// The tokens that this node holds, from its stop until the end of its next survey.
    pub orderly_stop: Option<OrderlyStop>,
    pub issued: IssuedTokens,
    pub store: LocalStore,
    pub timeline: Timeline,
    pub reads: PendingReads,
    pub retained: Retained,
    pub headroom: Headroom,
    pub health: Health,
    pub out: Vec<Output>,
}

/// When the chosen point and the witnesses were last saved. Both are saved lazily.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Saved {
    chosen: Slot,
    witnesses: Vec<Witness>,
    /// The bytes chosen since the last save, which a restart would have to read back.
    bytes_since: usize,
    pub due: Time,
}

impl Local {
    pub fn member(&self) -> MemberId {
        self.me.node.member
    }

    /// What this node tells its peers about itself: its identity, its boot and how far its disk has
    /// got.
    pub fn own_witness(&self) -> Witness {
        Witness { reached: self.disk.durable(), ..self.me }
    }

    pub fn send(&mut self, to: MemberId, message: Message) {
        let envelope = Envelope { from: self.own_witness(), witnesses: Vec::new(), message };
        self.out.push(Output::Send { to, envelope });
    }

    pub fn send_with_witnesses(&mut self, to: MemberId, message: Message) {
        let witnesses = match message {
            // A candidate counts the voters of the highest log, and this one may not name them all yet.
            Message::Promise { .. } => self.witnesses.0.clone(),
            _ => self.witnesses.for_peer(to, self.log.membership()),
        };
        let envelope = Envelope { from: self.own_witness(), witnesses, message };
        self.out.push(Output::Send { to, envelope });
    }

    /// Sends `message` with the usual witnesses, and with `more`, for which the table may have had no room.
    pub fn send_passing_on(&mut self, to: MemberId, message: Message, more: &[Witness]) {
        let membership = self.log.membership();
        let mut witnesses = Witnesses(self.witnesses.for_peer(to, membership));
        for &seen in more.iter().filter(|seen| ![to, self.member()].contains(&seen.node.member)) {
            witnesses.record(seen, membership);
        }
        let envelope = Envelope { from: self.own_witness(), witnesses: witnesses.0, message };
        self.out.push(Output::Send { to, envelope });
    }

    /// Sends `message`, with witnesses, to each of `recipients` but this node itself.
    pub fn broadcast(&mut self, mut recipients: BTreeSet<MemberId>, message: &Message) {
        recipients.remove(&self.member());
        for to in recipients {
            self.send_with_witnesses(to, message.clone());
        }
    }

    /// See [`Self::second_vote`].
    pub fn may_send_entries(&self) -> bool {
        self.disk.has_synced(self.second_vote)
    }

    pub fn emit(&mut self, event: Event) {
        self.out.push(Output::Event(event));
    }

    /// Marks every entry up to `slot` as chosen, and outputs each in order.
    pub fn choose_through(&mut self, now: Time, slot: Slot) {
        let was_removing = self.log.leaving().is_some();
        if self.log.is_changing_voters() {
            self.issued.cancel_all();
        }
        while self.log.chosen() < slot {
            let entry = self.log.choose_next();
            self.saved.bytes_since += entry.bytes();
            if let Some(batch) = entry.batch() {
                self.timeline.record(now, &self.config, entry.slot, batch);
            }
            self.out.push(Output::Chosen(entry.clone()));
        }
        if was_removing && self.log.leaving().is_none() {
            self.removal_saved = self.save(now);
        }
    }

    pub fn save(&mut self, now: Time) -> WriteId {
        let durable = self.state_to_save(now);
        self.disk.write(Write::Save(durable))
    }

    /// Returns the state to be saved, and notes it as saved. The caller must issue the write.
    pub fn state_to_save(&mut self, now: Time) -> Box<Durable> {
        let (base, witnesses) = (self.log.base().clone(), self.witnesses.0.clone());
        // A save takes two syncs, and whatever comes meanwhile waits for them, even a promise that a failover needs.
        // So a slow disk saves less often.
        let sync = self.health.wait_for(Symptom::LogDisk, now, &self.config, Frequency::Occasionally);
        self.saved = Saved {
            chosen: base.slot,
            witnesses: witnesses.clone(),
            bytes_since: 0,
            due: now + (40 * sync).clamp(self.config.lease, 10 * self.config.lease),
        };
        Box::new(Durable {
            node: self.me.node,
            boots: self.me.boot,
            surveyed: self.me.surveyed,
            promised: self.promised,
            base,
            witnesses,
            generation: self.generation,
            orderly_stop: self.orderly_stop.clone(),
        })
    }

    /// Returns a write after which the present boot of `peer` is on record, issuing one if need be.
    pub fn save_witness_of(&mut self, now: Time, peer: &Witness) -> WriteId {
        let is_saved = |saved: &Witness| (saved.node, saved.nonce) == (peer.node, peer.nonce);
        if self.saved.witnesses.iter().any(is_saved) { self.disk.last_write() } else { self.save(now) }
    }

    /// Saves the chosen point and the witnesses now and then, and drops old entries from memory.
    pub fn poll_saved(&mut self, now: Time) {
        self.log.forget_epochs(self.config.epochs_kept, self.retained.horizon());
        let mut window = self.config.window_bytes;
        let is_slow = || {
            self.health.wait_for(Symptom::LogDisk, now, &self.config, Frequency::Occasionally)
                >= self.config.late_after()
        };
        let bytes = self.saved.bytes_since;
        if now >= self.saved.due || (bytes > window && (bytes > 4 * window || !is_slow())) {
            if self.saved.chosen != self.log.chosen() || self.saved.witnesses != self.witnesses.0 {
                self.save(now);
            } else {
                // Nothing has changed for a whole period, so the node frees its window. It keeps it through a
                // failover, or the voter that all are waiting for would have to skip as well.
                self.saved.due = now + self.config.lease;
                if now < self.leader_lease.expires_at(true) && self.log.chosen() == self.log.end() {
                    window = 0;
                }
            }
        }
        self.log.evict(window, self.disk.durable().slot);
    }
}
