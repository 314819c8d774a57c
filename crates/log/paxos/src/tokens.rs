//! Tokens: how a node that stops in order can vote after a reboot, though too few peers are up for a survey.
//!
//! A node that stops falls silent, and asks the other voters for a token each. If enough answer for a survey, it needs none.
//! If they are a majority only together with it, it saves their tokens. A disk that has those has all that the node ever
//! said, unless some start has voted since. Two rules let the next start find that out:
//!
//! - No start votes until each issuer has seen it, and so has *spent* its token. A receipt or an operator's word is no excuse.
//! - An issuer returns the token only to the start that spent it.
//!
//! So a start that gets all of its tokens back is the first, because any earlier start that voted has asked an issuer:
//!
//! - A disk with tokens waits for their issuers. An operator can only declare that an issuer's process has ended, and its
//!   token with it.
//! - Any other disk is old, and needs a whole survey. That reaches an issuer, since two majorities overlap. An issuer
//!   cancels its tokens when the voters change.
//!
//! An issuer keeps its tokens in memory only, so its own disk cannot bring a spent one back.

use std::collections::{BTreeMap, BTreeSet};

use synod_types::planted::{self, Bug};
use synod_types::{MemberId, NodeId, OrderlyStop, Token, Witness};

use crate::follower::FollowerState;
use crate::local::Local;
use crate::state::State;
use crate::{Core, Envelope, Event, Message, Reason, Time, quorum};

/// The tokens that this process has issued: the latest for each member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct IssuedTokens {
    last_serial: u64,
    by_holder: BTreeMap<MemberId, Issued>,
    /// This process is about to end, so its tokens would bind their holders and help nobody.
    is_closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Issued {
    token: Token,
    /// The nonce of the boot that asked for it.
    asked_by: u64,
    /// The nonce of the first other boot whose survey was answered.
    spent_by: Option<u64>,
}

impl IssuedTokens {
    /// Call this when the voters may have changed. A survey of the new ones need not reach any issuer.
    pub fn cancel_all(&mut self) {
        self.by_holder.clear();
    }
}

impl Local {
    /// Answers a voter that is stopping, if both agree on who the `voters` are.
    pub(crate) fn issue_token(&mut self, to: Witness, voters: &[NodeId]) {
        if self.log.is_changing_voters() || !self.log.membership().voters().eq(voters.iter().copied()) {
            return;
        }
        if self.issued.is_closed {
            return self.send(to.node.member, Message::Stopping { voters: Vec::new() });
        }
        let IssuedTokens { last_serial, by_holder, .. } = &mut self.issued;
        if by_holder.get(&to.node.member).is_none_or(|issued| issued.asked_by != to.nonce) {
            *last_serial += 1;
            let token = Token { issuer: self.me.node, nonce: self.me.nonce, serial: *last_serial };
            by_holder.insert(to.node.member, Issued { token, asked_by: to.nonce, spent_by: None });
        }
        let token = by_holder[&to.node.member].token;
        self.send(to.node.member, Message::Token { nonce: to.nonce, token });
    }

    /// Notes that `member` has started again, with that nonce. Returns its token, if no other start has spent it.
    pub(crate) fn spend_token(&mut self, member: MemberId, nonce: u64) -> Option<Token> {
        let issued = self.issued.by_holder.get_mut(&member).filter(|issued| issued.asked_by != nonce)?;
        let is_first = *issued.spent_by.get_or_insert(nonce) == nonce || planted::is_on(Bug::TokenSpentTwice);
        (is_first && !self.log.is_changing_voters()).then_some(issued.token)
    }
}

/// The steps of an orderly stop. The node votes in none of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Stop {
    Asking(Asking),
    /// The tokens are being saved, still without the end of the log, and so are of no use yet. That puts them in the receipt
    /// first. Otherwise a disk from just before could pass for current, and vote without spending them.
    Saving,
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Asking {
    tokens: BTreeMap<MemberId, Token>,
    /// The members that are known to be down, or to be stopping too.
    absent: BTreeSet<MemberId>,
    began_at: Time,
    resend_at: Time,
}

impl Stop {
    pub fn handle_message(&mut self, local: &Local, Envelope { from, message, .. }: Envelope) {
        match (message, self) {
            (Message::Token { nonce, token }, Self::Asking(asking))
                if nonce == local.me.nonce
                    && token.issuer == from.node
                    && local.log.membership().is_voter(from.node)
                    && local.witnesses.trusts(&from) =>
            {
                asking.absent.remove(&from.node.member);
                asking.tokens.insert(from.node.member, token);
            }
            (Message::Stopping { .. }, stop) => stop.handle_peer_down(from.node.member),
            _ => {}
        }
    }

    pub fn handle_peer_down(&mut self, member: MemberId) {
        if let Self::Asking(asking) = self {
            asking.tokens.remove(&member);
            asking.absent.insert(member);
        }
    }

    pub fn poll(&mut self, local: &mut Local, now: Time) {
        match self {
            Self::Asking(asking) => {
                if let Some(next) = asking.poll(local, now) {
                    *self = next;
                }
            }
            Self::Saving if local.disk.is_idle() => {
                let stop = local.orderly_stop.as_mut().expect("it is being saved");
                stop.log = Some(local.log.height());
                let issuers = stop.tokens.iter().map(|token| token.issuer.member).collect();
                local.save(now);
                local.emit(Event::TookTokens { issuers });
                *self = Self::Done;
            }
            Self::Saving | Self::Done => {}
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        if let Self::Asking(asking) = self { Some(asking.resend_at) } else { None }
    }
}

impl Asking {
    /// Returns the next step, once it is known whether the tokens are worth keeping. They make the next start wait for their
    /// issuers, so they are kept only if a survey would wait too.
    fn poll(&mut self, local: &mut Local, now: Time) -> Option<Stop> {
        let (membership, waited) = (local.log.membership(), now - self.began_at);
        let has_issued = |voter: NodeId| self.tokens.contains_key(&voter.member);
        let could_survey = quorum::holds(membership, has_issued);
        let has_majority = quorum::holds(membership, |voter| voter == local.me.node || has_issued(voter));
        let may_get_majority = waited < local.config.stop_timeout()
            && quorum::holds(membership, |voter| !self.absent.contains(&voter.member));
        if could_survey || !(has_majority || may_get_majority) {
            return Some(Stop::Done);
        }
        if has_majority && waited >= local.config.late_after() {
            let tokens = self.tokens.values().copied().collect();
            local.orderly_stop = Some(OrderlyStop { node: local.me.node, tokens, log: None });
            local.save(now);
            return Some(Stop::Saving);
        }
        if now >= self.resend_at {
            self.resend_at = now + local.config.resend_interval();
            let voters = Vec::from_iter(membership.voters());
            let recipients = voters.iter().map(|voter| voter.member).collect();
            local.broadcast(recipients, &Message::Stopping { voters });
        }
        None
    }
}

impl Core {
    /// Says that this node will [stop](Self::stop) once it has handed over. It issues no more tokens.
    pub fn expect_stop(&mut self) {
        self.local.issued.is_closed = true;
    }

    /// Begins an orderly stop. The node votes no more, and the process may end once it [has stopped](Self::has_stopped).
    /// Ending it sooner is as safe as any crash.
    pub fn stop(&mut self, now: Time) {
        if matches!(self.state, State::Stopping(_)) {
            return;
        }
        self.step_down(now, Reason::Stopping);
        self.follower = FollowerState::default();
        let Local { log, me, .. } = &self.local;
        // Among fewer than three, a majority is everybody. But a survey of two voters waits for a learner too.
        let members = log.membership().members().iter();
        let may_vote = members.filter(|member| log.membership().kind(member.id).may_vote()).count();
        let may_need_tokens = self.verified
            && log.base().membership.level() >= OrderlyStop::LEVEL
            && !log.is_changing_voters()
            && log.membership().is_voter(me.node)
            && log.membership().voters().count() >= 2
            && may_vote >= 3;
        let asking =
            Asking { tokens: BTreeMap::new(), absent: BTreeSet::new(), began_at: now, resend_at: now };
        self.state = State::Stopping(if may_need_tokens { Stop::Asking(asking) } else { Stop::Done });
    }

    /// Whether an orderly stop is over, and any tokens are on disk.
    pub fn has_stopped(&self) -> bool {
        self.state == State::Stopping(Stop::Done)
            && (self.local.orderly_stop.is_none() || self.local.disk.is_idle())
    }

    /// The issuers of the tokens on this disk. Short of a whole survey, it votes only once they have answered.
    pub fn token_issuers(&self) -> Vec<NodeId> {
        self.local.orderly_stop.iter().flat_map(|stop| &stop.tokens).map(|token| token.issuer).collect()
    }

    /// An operator says that `member`'s log node is not running. A token that it has issued is gone with it, so no start
    /// can get all tokens back, and this one need not spend it.
    pub fn handle_fenced(&mut self, member: MemberId) {
        if !self.verified
            && let Some(stop) = &mut self.local.orderly_stop
        {
            stop.tokens.retain(|token| token.issuer.member != member);
            stop.log = None;
        }
    }
}
