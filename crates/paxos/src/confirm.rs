//! Confirmed positions, for reads that must see every acknowledged commit.
//!
//! A leader cannot tell from its own state that it has been deposed. So it answers only after a
//! majority has acknowledged a heartbeat that it sent after the question arrived: at that moment no
//! higher epoch had a majority, and so none had committed anything. No clock is involved, and
//! nothing is written. All questions that wait at one time share a round.

use serde::{Deserialize, Serialize};
use synod_types::{MemberId, Position};

use crate::state::State;
use crate::{Core, Message, Output, Time, quorum};

/// Stands for one request for a confirmed position. An answer covers all earlier tickets too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// This node's own requests for a confirmed position: the last ticket drawn, sent and answered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct PendingReads {
    drawn: Ticket,
    sent: Ticket,
    answered: Ticket,
    resend_at: Time,
}

impl PendingReads {
    pub fn deadline(&self) -> Option<Time> {
        (self.answered < self.drawn).then_some(self.resend_at)
    }
}

/// A request that the leader holds until a majority has acknowledged the heartbeat of `round`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ReadRequest {
    asker: MemberId,
    nonce: u64,
    ticket: Ticket,
    round: u64,
}

impl Core {
    /// Asks for a confirmed position. [`Output::Confirmed`] follows once some leader has a majority.
    pub fn confirm(&mut self) -> Ticket {
        self.reads.drawn.0 += 1;
        self.reads.drawn
    }

    pub(crate) fn poll_reads(&mut self, now: Time) {
        let PendingReads { drawn: ticket, sent, answered, resend_at } = self.reads;
        if answered == ticket || (sent == ticket && now < resend_at) {
            return;
        }
        self.reads.sent = ticket;
        self.reads.resend_at = now + self.config.resend_interval();
        match self.follower.leader {
            Some(leader) => self.send(leader, Message::Confirm { ticket }),
            None => self.handle_confirm(self.member(), self.me.nonce, ticket),
        }
    }

    pub(crate) fn handle_confirm(&mut self, asker: MemberId, nonce: u64, ticket: Ticket) {
        let State::Leader(leader) = &mut self.state else { return };
        // An answer covers earlier tickets, so each asker needs one question for the next round.
        // Its oldest stays too, or a steady stream of questions would never be answered.
        let round = leader.round + 1;
        let mut its =
            leader.read_requests.iter_mut().filter(|held| (held.asker, held.nonce) == (asker, nonce));
        match its.nth(1) {
            Some(held) if held.ticket < ticket => (held.ticket, held.round) = (ticket, round),
            Some(_) => {}
            None => leader.read_requests.push(ReadRequest { asker, nonce, ticket, round }),
        }
    }

    pub(crate) fn handle_confirmed(&mut self, ticket: Ticket, position: Position) {
        if self.reads.answered < ticket && ticket <= self.reads.drawn {
            self.reads.answered = ticket;
            self.out.push(Output::Confirmed { through: ticket, position });
        }
    }

    /// Answers the requests whose round a majority has acknowledged. Returns true if the rest need a
    /// new round, and none is under way.
    pub(crate) fn answer_reads(&mut self) -> bool {
        let State::Leader(leader) = &mut self.state else { return false };
        // Until its epoch record is chosen, a leader does not know what earlier epochs committed.
        if leader.read_requests.is_empty() || self.log.chosen() < leader.opened_at {
            return false;
        }
        let heard = quorum::reached(self.log.membership(), |voter| {
            if voter == self.me.node { Some(leader.round) } else { Some(leader.progress_of(voter)?.round) }
        });
        let ready: Vec<_> =
            leader.read_requests.extract_if(.., |request| Some(request.round) <= heard).collect();
        let needs_round = heard == Some(leader.round) && !leader.read_requests.is_empty();
        assert_eq!(
            self.log.base().epoch(),
            self.promised,
            "a read is confirmed only once earlier epochs are closed"
        );
        let position = self.log.base().tip.position;
        for ReadRequest { asker, nonce, ticket, .. } in ready {
            if asker == self.member() {
                self.handle_confirmed(ticket, position);
            } else {
                self.send(asker, Message::Confirmed { nonce, ticket, position });
            }
        }
        needs_round
    }
}
