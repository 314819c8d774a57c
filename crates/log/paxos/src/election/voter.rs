//! Answering candidates.
//!
//! A node answers even if its own log says that it has no vote: a newer log may say otherwise,
//! and it is the candidate who decides whom to count.

use synod_types::{Epoch, MemberId, Witness};

use super::Candidate;
use crate::{Core, Message, Reason, Time};

/// A promise that is sent as soon as it is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct OwedPromise {
    candidate: MemberId,
    nonce: u64,
    /// When the candidate is next told that it is on its way.
    pub notice_at: Time,
}

impl Core {
    pub(crate) fn handle_probe(&mut self, now: Time, candidate: MemberId, vacant: bool) {
        let is_about_to_lead = self.candidate().is_some_and(Candidate::is_about_to_lead);
        if !is_about_to_lead && !self.local.leader_lease.blocks(now, candidate, vacant) {
            self.local
                .send_with_witnesses(candidate, Message::ProbeGranted { summary: self.local.log.summary() });
        }
    }

    pub(crate) fn handle_prepare(&mut self, now: Time, from: Witness, epoch: Epoch, vacant: bool) {
        let candidate = from.node.member;
        // If two candidates prepare at once, the one with the higher epoch ignores the other.
        let own = self.candidate().and_then(Candidate::preparing).unwrap_or(self.local.promised);
        // An epoch is promised once only, so it is won once only, even by a proposer that has
        // lost its disk and thinks of the same number again.
        if epoch <= own
            || epoch.proposer() != Some(candidate)
            || self.local.leader_lease.blocks(now, candidate, vacant)
        {
            return;
        }
        self.step_down(now, Reason::Preempted);
        self.promise(now, epoch);
        let notice_at = now + self.local.config.heartbeat();
        self.owed_promise = Some(OwedPromise { candidate, nonce: from.nonce, notice_at });
    }

    /// Sends the promise once it is durable. While that takes long, it asks the candidate to wait.
    pub(crate) fn poll_owed_promise(&mut self, now: Time) {
        let Some(owed @ OwedPromise { candidate, nonce, notice_at }) = self.owed_promise else { return };
        let epoch = self.local.promised;
        if self.local.disk.durable().promised == epoch {
            let summary = self.local.log.summary();
            self.local.send_with_witnesses(candidate, Message::Promise { epoch, nonce, summary });
            self.owed_promise = None;
            self.election_timer.back_off(now, &self.local.config);
        } else if now >= notice_at {
            self.local.send(candidate, Message::Promising { epoch });
            self.owed_promise = Some(OwedPromise { notice_at: now + self.local.config.heartbeat(), ..owed });
        }
    }
}
