//! The survey: checking a disk that may be old against the other members, before it votes again.
//!
//! A node surveys whenever it starts with a disk that is not [verified], which is so after every
//! reboot of its machine, and not after a mere restart of its process.
//!
//! Whatever this node helped to decide, it decided with others. So it asks until one of those others
//! must be among the answers, and takes over the highest promise and the highest log.
//!
//! # Assumptions
//!
//! A member is *forgetful* from when its disk is lost or goes back, until it has finished a survey or earned
//! a new vote.
//!
//! 1. **At most half of any set of two or more voters is forgetful,** for every set that the cluster has had or
//!    a leader has proposed. That is one of two or three, and two of four or five. So each majority that has
//!    decided anything has a member that remembers.
//! 2. No disk goes back from after a forced recovery to before it.
//! 3. A machine's memory does not go back with its disk, and whoever vouches for a disk is right. A disk that was
//!    moved, and vouched for, does not go back to its former machine until that has rebooted.
//!
//! # When it has asked enough
//!
//! Let *V* be the voters of the highest log that the node has seen. Suppose that this log lacks a chosen
//! entry, and take the first such entry. A change of voters moves one vote, and waits until the change
//! before it and its leader's epoch record are chosen. So the entry was chosen by a majority of *V*, or of
//! a set one vote away from *V*. **Any such majority includes at least half of *V*.**
//!
//! The survey must hear from a member of that majority who remembers. That member has a higher log, and
//! the count then starts again with that log's voters. Three kinds of answers make sure of it:
//!
//! - Those of more than half of *V*, not counting this node or any other that is surveying. More than half
//!   overlaps any half.
//! - Those of everybody, as after a power cut to all, unless this node may have been the only voter. One of
//!   them remembers, by assumption 1. If *V* is odd, "everybody" is *V*. If it is even, half of it can decide
//!   together with one outsider, who may be the only one to remember. "Everybody" then includes the learners,
//!   and any voter whose removal is not known to be chosen.
//! - Those of any majority of *V*, with this node, once an operator has [vouched](Core::vouch) for its disk.
//!   That has forgotten nothing, by assumption 3.
//!
//! After an orderly stop, the [tokens](crate::tokens) that come back with the answers can show that the disk is current.
//! A disk that has tokens surveys after a mere restart too, but only until it has spent them.
//!
//! # Five rules that close the gaps
//!
//! - **"Everybody" must have been in doubt at one moment.** Otherwise one disk could answer and be repaired,
//!   and another then be lost and answer too. So each member that is surveying or has no vote must have known
//!   the boots of all other such members when it answered. Requests carry those boots, and answers repeat
//!   them. This matters only with four or more voters.
//! - **A log is fetched only from the boot that described it.** A disk that has gone back since may end in
//!   entries that were never chosen, and taking those would cut chosen ones.
//! - **Before two voters become one,** both choose a record that drains the one that leaves. A node whose only
//!   fellow voter is drained may have been alone since, so it counts as a sole voter.
//! - **Before one voter becomes two,** it syncs that record, and only then sends it. Otherwise it could lose
//!   the record in a crash and go on alone, while the other's log showed two voters.
//! - **A forgotten vote is cancelled.** A candidate or leader may still hold one, but its quorum also needs a
//!   member that answered the survey. If that member had voted already, its answer carried the promise or the
//!   entry. If not, it saved a *witness* of the new boot before it answered, and sends that with its vote. A
//!   promise carries every witness, since the member's log may be too old to say who votes. A vouched disk
//!   still waits for a majority, so that enough peers have a witness of each boot.
//!
//! So nothing that the disk forgot before a finished survey can matter, and its witness says when that was.
//!
//! # What cannot be done
//!
//! - **A sole voter has nobody to ask.** A disk from when the cluster had one member looks exactly like the disk
//!   of a cluster that still has one. So a sole voter waits after every reboot, until a later member calls it or
//!   an operator vouches.
//! - **A bare majority that has lost power cannot go on by itself.** One of its disks may have lost entries that it
//!   chose with a member that is now down. That looks exactly like a plain power cut. The model checker finds the
//!   loss with `--vouches-blindly`.
//!
//! # What goes with it
//!
//! - A receipt in `/dev/shm` skips the survey after a mere restart, by showing that the disk has all that it
//!   said on this machine.
//! - Cold boots are numbered above warm ones. So a new boot's witness outranks the forgotten one's, and a disk
//!   that fits another machine's old receipt is caught.
//! - A disk that knows that it has lost something takes a new incarnation, and needs no survey.
//! - The argument needs no witnesses' marks, inodes, running checksums or nonces of epochs. Those often stop a
//!   cluster that has broken an assumption.
//!
//! [verified]: synod_types::Recovered::verified

use std::collections::{BTreeMap, BTreeSet};

use synod_types::planted::{self, Bug};
use synod_types::{Epoch, MemberId, Token, Witness, Write};

use super::adoption::Adoption;
use super::tally::{Count, Tally};
use crate::state::State;
use crate::{Core, Event, LogSummary, Message, Time};

/// For each member, the nonces of the boots that it knew of when it last answered.
type KnownBoots = BTreeMap<MemberId, BTreeSet<u64>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Survey {
    Collecting {
        answers: Tally,
        unverified: BTreeSet<MemberId>,
        known: KnownBoots,
        /// The tokens that have come back.
        tokens: BTreeSet<Token>,
        promised: Epoch,
        resend_at: Time,
    },
    Adopting {
        adoption: Adoption,
        gives_up_at: Time,
    },
}

impl Survey {
    pub fn new(now: Time) -> Self {
        Self::Collecting {
            answers: Tally::default(),
            unverified: BTreeSet::new(),
            known: KnownBoots::new(),
            tokens: BTreeSet::new(),
            promised: Epoch(0),
            resend_at: now,
        }
    }

    pub fn deadline(&self) -> Time {
        let (Self::Collecting { resend_at: at, .. } | Self::Adopting { gives_up_at: at, .. }) = self;
        *at
    }
}

/// The members that must answer again before the answers of everybody suffice.
///
/// One disk may have been repaired since its answer, and another lost before its own. So each disk in doubt must
/// have known of the boots of all the others. Then all were in doubt at once, and one of them remembers. With fewer
/// than four voters, no other disk may forget while this one has.
fn outdated(
    answers: &Tally,
    count: &Count,
    unverified: &BTreeSet<MemberId>,
    known: &KnownBoots,
) -> Vec<MemberId> {
    let membership = &count.best.membership;
    if membership.voters().count() < 4 {
        return Vec::new();
    }
    let answerers = count.deciders().into_iter().filter_map(|member| answers.answerer(member));
    let in_doubt: Vec<_> = answerers
        .filter(|it| unverified.contains(&it.node.member) || !membership.is_voter(it.node))
        .collect();
    let knew_all = |member: &MemberId| {
        in_doubt.iter().all(|other| other.node.member == *member || known[member].contains(&other.nonce))
    };
    in_doubt.iter().map(|it| it.node.member).filter(|member| !knew_all(member)).collect()
}

impl Core {
    /// An operator says that this disk has not gone back. The survey then needs only a majority, which saves a
    /// witness of this boot. If the node is not surveying, nothing changes.
    pub fn vouch(&mut self) {
        self.is_vouched_for = true;
    }

    /// A survey is answered in every state, or members that restart together would wait for each other.
    pub(crate) fn handle_survey(&mut self, now: Time, from: Witness, witnesses: Vec<Witness>) {
        let asker = (from.node.member, from.nonce);
        if !self.owed_surveys.iter().any(|(owed, ..)| *owed == asker) {
            let witnessed = self.local.save_witness_of(now, &from);
            self.owed_surveys.push((asker, witnessed, witnesses));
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
            self.owed_surveys.extract_if(.., |(_, id, _)| self.local.disk.has_synced(*id)).collect();
        for ((asker, nonce), _, told) in due {
            let (promised, summary) = (self.local.promised, self.local.log.summary());
            let (unverified, token) = (!self.verified, self.local.spend_token(asker, nonce));
            // The answer shows that it is recent by the boots that it was told of, with a vote or without.
            self.local.send_passing_on(
                asker,
                Message::Surveyed { nonce, promised, summary, unverified, token },
                &told,
            );
        }
    }

    pub(crate) fn handle_surveyed(
        &mut self,
        from: Witness,
        witnesses: &[Witness],
        theirs: Epoch,
        summary: LogSummary,
        is_unverified: bool,
        token: Option<Token>,
    ) {
        if let State::Surveying(Survey::Collecting { answers, unverified, known, tokens, promised, .. }) =
            &mut self.state
        {
            answers.add(from, summary);
            tokens.extend(token);
            known.insert(from.node.member, witnesses.iter().map(|seen| seen.nonce).collect());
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
        if let State::Surveying(Survey::Collecting {
            answers,
            unverified,
            known,
            tokens,
            promised,
            resend_at,
        }) = &mut self.state
        {
            let count = answers.count(&self.local);
            let stop = self.local.orderly_stop.as_ref();
            // An issuer that answers has spent its token, or has lost it. If its own disk is beyond doubt, it also knows of
            // any start that got the token back, and would have exposed this disk.
            let is_spent =
                |token: &Token| count.includes(&[token.issuer]) && !unverified.contains(&token.issuer.member);
            let has_spent = stop.is_none_or(|stop| stop.tokens.iter().all(is_spent));
            let is_first_start = has_spent
                && stop.is_some_and(|stop| {
                    stop.log == Some(self.local.log.height())
                        && stop.tokens.iter().all(|token| tokens.contains(token))
                });
            let is_current = is_first_start
                || (self.has_receipt && (has_spent || planted::is_on(Bug::TokenKeptByRestart)));
            let is_vouched_for = self.is_vouched_for && (has_spent || planted::is_on(Bug::TokenKeptByVouch));
            let has_enough = count.has_sound_majority(unverified)
                || (count.has_everybody() && outdated(answers, &count, unverified, known).is_empty())
                || (is_vouched_for && count.has_majority());
            if is_current {
                self.end_survey();
                self.local.save(now);
                self.local.emit(Event::SurveyEnded);
            } else if has_enough {
                let highest = *promised;
                if highest > self.local.promised {
                    self.promise(now, highest);
                }
                let (adoption, gives_up_at) =
                    (Adoption::start(&mut self.local, &count), now + self.local.config.lease);
                self.state = State::Surveying(Survey::Adopting { adoption, gives_up_at });
            } else if now >= *resend_at {
                *resend_at = now + self.local.config.heartbeat();
                let mut recipients = answers.recipients(self.local.log.membership());
                recipients.extend(count.best.leaving);
                recipients.remove(&self.local.member());
                let answerers = answers.answerers();
                for to in recipients {
                    self.local.send_passing_on(to, Message::Survey, &answerers);
                }
            }
        }
        // The adopted entries need not be synced yet, because every vote waits for all writes before
        // it.
        if matches!(&self.state, State::Surveying(Survey::Adopting { adoption, .. }) if adoption.is_done(&self.local.log))
        {
            // An operator's word makes up for nothing, so a peer that knows better may still expose the disk.
            if !self.is_vouched_for && !self.has_receipt {
                self.local.me.surveyed = self.local.me.boot;
            }
            self.end_survey();
            self.local.save(now);
            self.local.emit(Event::SurveyEnded);
        }
    }

    /// From now on this node votes, and its disk gets receipts.
    pub(crate) fn end_survey(&mut self) {
        self.local.orderly_stop = None;
        if matches!(self.state, State::Surveying(_)) {
            self.state = State::Follower;
        }
        if !std::mem::replace(&mut self.verified, true) {
            self.local.disk.write(Write::Verified);
        }
    }

    /// The members whose answers this node's survey still lacks, or `None` if it is not surveying. The
    /// list is empty while it fetches the highest log. A sole voter is on it, be it this node itself, until
    /// an operator has vouched for its disk. So is this node, once all have answered, if it may have become one.
    pub fn awaited(&self) -> Option<Vec<MemberId>> {
        let State::Surveying(survey) = &self.state else { return None };
        let Survey::Collecting { answers, unverified, known, .. } = survey else { return Some(Vec::new()) };
        let count = answers.count(&self.local);
        let voters: Vec<_> = count.best.membership.voters().map(|voter| voter.member).collect();
        if voters.len() == 1 {
            return Some(voters);
        }
        let mut silent = count.silent_deciders();
        if silent.is_empty() {
            silent = outdated(answers, &count, unverified, known);
        }
        if silent.is_empty() && count.may_have_been_left_alone() {
            silent.push(self.local.member());
        }
        Some(silent)
    }
}
