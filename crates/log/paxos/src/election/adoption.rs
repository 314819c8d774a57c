//! Adopting a higher log than this node's own, which a candidate and a survey both do.
//!
//! The log is fetched in bounded slices from the boot that described it. The adoption is done when
//! this node's log is at least as high as that description. A lost message is not sent again: the
//! attempt times out, and starts afresh.

use synod_types::{Epoch, MemberId, NodeId, Slot, Witness};

use super::Survey;
use super::tally::Count;
use crate::follower::Mismatch;
use crate::local::Local;
use crate::log::Log;
use crate::state::State;
use crate::{Core, Event, Halt, LogSlice, MatchHint, Message, Output, Time};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Adoption {
    source: NodeId,
    source_nonce: u64,
    height: (Epoch, Slot),
    matched: Slot,
}

impl Adoption {
    /// Begins to adopt the highest log of `count`, under the current promise.
    pub(super) fn start(local: &mut Local, count: &Count) -> Self {
        let adoption = Self {
            source: count.holder,
            source_nonce: count.holder_nonce,
            height: count.best.height(),
            matched: Slot(0),
        };
        adoption.fetch_next(local);
        adoption
    }

    fn fetch_next(&self, local: &mut Local) {
        if !self.is_done(&local.log) {
            let (hint, chosen) = (local.log.match_hint(self.matched), Some(local.log.chosen()));
            local.send(self.source.member, Message::Fetch { epoch: local.promised, hint, chosen });
        }
    }

    pub(super) fn source(&self) -> MemberId {
        self.source.member
    }

    pub fn is_done(&self, log: &Log) -> bool {
        log.height() >= self.height
    }
}

impl Core {
    /// The member whose log this node has adopted in order to lead. It has just answered, which others may not.
    pub fn source_of_log(&self) -> Option<MemberId> {
        self.leading().map(|leader| leader.source).or_else(|| self.candidate()?.source())
    }

    pub(crate) fn handle_fetch(
        &mut self,
        now: Time,
        from: Witness,
        epoch: Epoch,
        hint: MatchHint,
        asked_at: Option<Slot>,
    ) {
        // After a higher promise this may no longer be the log that was described.
        if self.local.promised <= epoch && self.local.may_send_entries() {
            let Local { log, config, .. } = &self.local;
            let common = log.common(hint);
            // Nobody may stand in for a candidate that an operator has forced.
            let is_candidate = epoch.proposer() == Some(from.node.member) && self.forced_epoch != Some(epoch);
            // A candidate's store would wait for a hole, so the base is its last resort, beside many chosen entries.
            let lacks_many = is_candidate && log.has_more_chosen_than(4 * config.detour_bytes(), common);
            let slice = match lacks_many {
                true => log.slice_after_base(config.in_flight_bytes),
                false => log.slice(common, config.in_flight_bytes),
            };
            // A large entry would miss the candidate's deadline, and then be in the way when this node sends it again.
            let is_large = slice.entries.iter().any(|entry| config.is_large(entry.bytes()));
            if is_candidate && (lacks_many || is_large) && self.would_rather_lead(now) {
                return self.campaign(now);
            }
            self.local.send(from.node.member, Message::Fetched { epoch, nonce: from.nonce, slice, asked_at });
        }
    }

    /// Whether this node should stand in place of a candidate that lacks its log. It does so once for each chosen point,
    /// since it may be unable to lead.
    fn would_rather_lead(&mut self, now: Time) -> bool {
        let Local { log, me, health, disk, .. } = &self.local;
        matches!(self.state, State::Follower)
            && log.membership().is_voter(me.node)
            && !log.membership().candidacy(me.node.member).is_barred()
            && !health.is_sick(me.node.member)
            && now >= health.standing_back.until(false)
            && disk.is_idle()
            && self.election_timer.stood_in_at.replace(log.chosen()) != Some(log.chosen())
    }

    pub(crate) fn handle_fetched(
        &mut self,
        now: Time,
        from: Witness,
        epoch: Epoch,
        slice: LogSlice,
        asked_at: Option<Slot>,
    ) {
        let source = from.node.member;
        let Some(mut adoption) = self.adoption().map(|(adoption, _)| adoption.clone()) else { return };
        // A source that has started again may have lost the log that it described, and no witness need accuse it.
        // It may end in entries that were never chosen, for which this node would cut some that are.
        let is_as_described = (from.node, from.nonce) == (adoption.source, adoption.source_nonce);
        if epoch != self.local.promised || !is_as_described || adoption.is_done(&self.local.log) {
            return;
        }
        // This answers a fetch from before the chosen point moved, and its source may have cut those entries since.
        // If the source is of an earlier build, only the slice's start can show that.
        let chosen = self.local.log.chosen();
        if asked_at.is_some_and(|it| it < chosen) || (!slice.entries.is_empty() && slice.after < chosen) {
            return;
        }
        // Only this candidate can open its epoch, and it has not yet.
        let mut epochs = slice.entries.iter().map(|entry| entry.epoch).chain([slice.after_epoch]);
        if matches!(self.state, State::Candidate(_)) && epochs.any(|it| it == epoch) {
            return self.local.emit(Event::Implausible { from: source });
        }
        let matched = match self.take_slice(now, slice) {
            Ok(matched) => matched,
            // A node that surveys hears no leader, so this is where it learns that it was contradicted.
            Err(Mismatch::Diverged) => return self.local.out.push(Output::Halt(Halt::Diverged { chosen })),
            Err(Mismatch::Differs(slot)) => return self.local.out.push(Output::Halt(Halt::Differs { slot })),
            // Any other slice that does not fit ends the attempt, by letting it run out of time.
            Err(_) => return,
        };
        if matched > adoption.matched {
            adoption.matched = matched;
            adoption.fetch_next(&mut self.local);
            let extended = now + self.local.config.lease;
            if let Some((current, gives_up_at)) = self.adoption() {
                (*current, *gives_up_at) = (adoption, extended);
            }
        }
    }

    /// The adoption under way, if any, and its deadline.
    fn adoption(&mut self) -> Option<(&mut Adoption, &mut Time)> {
        match &mut self.state {
            State::Candidate(candidate) => candidate.adoption(),
            State::Surveying(Survey::Adopting { adoption, gives_up_at }) => Some((adoption, gives_up_at)),
            _ => None,
        }
    }
}
