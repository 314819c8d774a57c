//! The survey: checking a disk that may be old against the other members, before it votes again.
//!
//! A node surveys whenever it starts with a disk that is not [verified], which is so after every
//! reboot of its machine, and not after a mere restart of its process.
//!
//! Witnesses cannot expose a disk that went back while everyone who knows better is unreachable.
//! But whatever this node helped to decide, it decided with others, and any majority of the
//! *other* voters includes one of them. So before it votes again it takes over the highest
//! promise and the highest log among such a majority. The price is that it must wait for them.
//!
//! A member that is surveying too may have forgotten the same things, so it does not count toward
//! that majority. Where no majority can be had without such members, as after a power cut, the
//! answers of *all* the others will do: while only a minority of disks has lost anything, one of
//! them holds each decision.
//!
//! That leaves decisions still in the making: a leader outside that majority may hold a vote that
//! this node has forgotten, and be about to add to it one from a node just surveyed. So a node
//! answers a survey only once it has saved a witness of the new boot, and shows its witnesses with
//! every vote. The later vote then cancels the forgotten one.
//!
//! So nothing that the disk forgot before a finished survey can matter, and its witness says when that was.
//!
//! [verified]: synod_types::Recovered::verified

use std::collections::BTreeSet;

use synod_types::{Epoch, MemberId, Witness, Write};

use super::adoption::Adoption;
use super::tally::Tally;
use crate::state::State;
use crate::{Core, Event, LogSummary, Message, Time};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Survey {
    Collecting { answers: Tally, unverified: BTreeSet<MemberId>, promised: Epoch, resend_at: Time },
    Adopting { adoption: Adoption, gives_up_at: Time },
}

impl Survey {
    pub fn new(now: Time) -> Self {
        Self::Collecting {
            answers: Tally::default(),
            unverified: BTreeSet::new(),
            promised: Epoch(0),
            resend_at: now,
        }
    }

    pub fn deadline(&self) -> Time {
        let (Self::Collecting { resend_at: at, .. } | Self::Adopting { gives_up_at: at, .. }) = self;
        *at
    }
}

impl Core {
    /// A survey is answered in every state, or members that restart together would wait for each other.
    pub(crate) fn handle_survey(&mut self, now: Time, from: Witness) {
        let asker = (from.node.member, from.nonce);
        if !self.owed_surveys.iter().any(|(owed, _)| *owed == asker) {
            let witnessed = self.local.save_witness_of(now, &from);
            self.owed_surveys.push((asker, witnessed));
        }
    }

    /// An old log may name none of the present members, or none at all if it is from before this disk
    /// caught up. So a stranger that speaks is asked too, and its answer shows whom else to ask.
    pub(crate) fn survey_stranger(&mut self, peer: MemberId) {
        if self.local.log.membership().get(peer).is_none() {
            self.local.send_with_witnesses(peer, Message::Survey);
        }
    }

    fn answer_surveys(&mut self) {
        let due: Vec<_> =
            self.owed_surveys.extract_if(.., |(_, id)| self.local.disk.has_synced(*id)).collect();
        for ((asker, nonce), _) in due {
            let (promised, summary) = (self.local.promised, self.local.log.summary());
            let unverified = !self.verified;
            self.local.send_with_witnesses(asker, Message::Surveyed { nonce, promised, summary, unverified });
        }
    }

    pub(crate) fn handle_surveyed(
        &mut self,
        from: Witness,
        theirs: Epoch,
        summary: LogSummary,
        is_unverified: bool,
    ) {
        if let State::Surveying(Survey::Collecting { answers, unverified, promised, .. }) = &mut self.state {
            answers.add(from, summary);
            match is_unverified {
                true => unverified.insert(from.node.member),
                false => unverified.remove(&from.node.member),
            };
            *promised = theirs.max(*promised);
        }
    }

    pub(crate) fn poll_survey(&mut self, now: Time) {
        self.answer_surveys();
        if matches!(self.state, State::Surveying(Survey::Adopting { gives_up_at, .. }) if now >= gives_up_at)
        {
            self.state = State::Surveying(Survey::new(now));
        }
        if let State::Surveying(Survey::Collecting { answers, unverified, promised, resend_at }) =
            &mut self.state
        {
            let count = answers.count(&self.local);
            if count.covers_the_others(unverified) {
                let highest = *promised;
                if highest > self.local.promised {
                    self.promise(now, highest);
                }
                let (adoption, gives_up_at) =
                    (Adoption::start(&mut self.local, &count), now + self.local.config.lease);
                self.state = State::Surveying(Survey::Adopting { adoption, gives_up_at });
            } else if now >= *resend_at {
                *resend_at = now + self.local.config.heartbeat();
                let recipients = answers.recipients(self.local.log.membership());
                self.local.broadcast(recipients, &Message::Survey);
            }
        }
        // The adopted entries need not be synced yet, because every vote waits for all writes before
        // it.
        if matches!(&self.state, State::Surveying(Survey::Adopting { adoption, .. }) if adoption.is_done(&self.local.log))
        {
            self.local.me.surveyed = self.local.me.boot;
            self.local.save(now);
            self.end_survey();
            self.local.emit(Event::SurveyEnded);
        }
    }

    /// From now on this node votes, and its disk gets receipts.
    pub(crate) fn end_survey(&mut self) {
        if matches!(self.state, State::Surveying(_)) {
            self.state = State::Follower;
        }
        if !std::mem::replace(&mut self.verified, true) {
            self.local.disk.write(Write::Verified);
        }
    }

    /// The members whose answers this node's survey still lacks, or `None` if it is not surveying. The
    /// list is empty while it fetches the highest log.
    pub fn awaited(&self) -> Option<Vec<MemberId>> {
        let State::Surveying(survey) = &self.state else { return None };
        let Survey::Collecting { answers, .. } = survey else { return Some(Vec::new()) };
        Some(answers.count(&self.local).silent_voters())
    }
}
