//! Forcing: the operator's way out when no majority can form.
//!
//! A recovery founds a new [`Generation`], in two steps:
//!
//! 1. Each kept member [enters](Core::enter) it: it saves the number and starts again. From then on it exchanges no message
//!    with the members that are given up. The caller sees to that, and the step is never undone.
//! 2. One of them [holds an election](Core::force) in which the kept members stand in for a majority. That is outside
//!    Paxos, since a commit that none of them holds is lost. Its first records remove all other members.
//!
//! Between the two steps no ordinary election can be won, so a recovery that fails is simply forced again.

use synod_types::{Entry, Epoch, Generation, NodeId, Position, Revocations, Survivor};

use super::Forced;
use crate::{Accept, Core, Heartbeat, Message, Time};

impl Core {
    /// This node's account for [`Recovery::plan`](synod_types::Recovery::plan). `files` are the
    /// stretches of chosen transactions in its history.
    pub fn survivor(&self, files: Vec<(Position, Position)>) -> Survivor {
        let mut log = self.local.log.base().clone();
        self.local.log.unchosen().for_each(|entry| log.advance(entry));
        let txns = self.local.log.unchosen().filter_map(Entry::batch).flat_map(|batch| batch.txns());
        Survivor {
            node: self.local.me.node,
            is_waiting: !self.verified,
            log,
            chosen: self.local.log.chosen(),
            unchosen: txns.map(|txn| txn.id).collect(),
            files,
            store: None,
            generation: self.local.generation,
            promised: self.local.promised,
        }
    }

    /// Below level 4, the latest epoch of this log that may have been a recovery, or 0.
    pub fn last_recovery(&self) -> Option<Epoch> {
        let last = self.local.log.forks().last().map_or(Epoch(0), |fork| fork.epoch);
        (self.base().membership.level() < Generation::LEVEL).then_some(last)
    }

    /// The generation that this node is in.
    pub fn generation(&self) -> Generation {
        self.local.generation
    }

    /// Leaves this generation for a later one. The node falls silent, and [halts](crate::Halt::NewGeneration) once that is
    /// saved. For any other generation it does nothing.
    pub fn enter(&mut self, now: Time, generation: Generation) {
        if generation > self.local.generation {
            (self.local.generation, self.has_left_generation) = (generation, true);
            self.identity_saved = self.local.save(now);
        }
    }

    /// Tries once to found the generation that this node has entered, with `voters` as its only members. All of them must
    /// answer. The forced membership also has the revocations that the operator knows of. It does nothing if the
    /// generation is known to be founded.
    pub fn force(&mut self, now: Time, voters: Vec<NodeId>, revoked: Revocations) {
        if self.base().membership.generation() != self.local.generation && !self.has_left_generation {
            self.prepare(now, true, Some(Forced { voters, revoked }));
        }
    }

    /// A survey would wait for the very members that are being given up, so a forced epoch ends it.
    /// That takes word from the epoch's leader. An attempt that fails excuses no disk.
    pub(crate) fn notice_force(&mut self, message: &Message) {
        match *message {
            Message::Prepare { epoch, forced: true, .. } if epoch > self.local.promised => {
                self.forced_epoch = Some(epoch);
            }
            Message::Accept(Accept { epoch, .. }) | Message::Heartbeat(Heartbeat { epoch, .. })
                if self.forced_epoch == Some(epoch) && epoch == self.local.promised =>
            {
                self.end_survey();
            }
            _ => {}
        }
    }
}
