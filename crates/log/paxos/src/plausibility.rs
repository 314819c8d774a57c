//! Refusing messages that no sound peer can have sent.
//!
//! Paxos trusts its members, and a member that lies plausibly can forge the log. But a bug or a bad
//! memory cell should not be able to stop a cluster for good with one message. Epochs, slots and boot
//! numbers only ever rise, so a single one near the end of its range would leave no room above it.
//!
//! No fixed limit helps, since a number just below it does the same harm. The limit here is relative:
//! no count in a message may be more than a [`STRIDE`] beyond this node's own. A node that really is
//! further behind than that must still catch up, so each message refused widens the limit by one
//! stride. It takes millions of messages, and not one, to use up the range.

use synod_types::{Base, Entry, Epoch, Generation, Mark, Membership, Record, Timestamp, Witness};

use crate::witness::MAX_WITNESSES;
use crate::{Core, Envelope, Event, LogSlice, LogSummary, MatchHint, Message, StoreReport};

/// More than a year of positions at 30,000 a second, and 2^-24 of the range.
const STRIDE: u64 = 1 << 40;

impl Core {
    /// Whether the message may be acted on. If not, it counts as lost.
    pub(crate) fn is_plausible(&mut self, envelope: &Envelope) -> bool {
        let own = max([
            count(self.local.promised),
            self.local.log.end().0,
            self.local.log.tip().position.0,
            self.local.me.boot,
        ]);
        let is_in_reach = largest_count(envelope) <= own.max(self.stretched).saturating_add(STRIDE);
        if !is_in_reach {
            self.stretched = own.max(self.stretched).saturating_add(STRIDE);
        }
        let is_plausible = is_in_reach && is_well_formed(envelope, self.local.generation);
        if !is_plausible {
            self.local.emit(Event::Implausible { from: envelope.from.node.member });
        }
        is_plausible
    }
}

/// A forced recovery leaps to an epoch that it takes from the time of day, and must be heard at once.
/// Those epochs are a tiny part of the range, so only what lies beyond them counts.
fn count(epoch: Epoch) -> u64 {
    epoch.0.saturating_sub(Epoch::LAST_FROM_CLOCK.0)
}

fn max(counts: impl IntoIterator<Item = u64>) -> u64 {
    counts.into_iter().max().unwrap_or(0)
}

/// The largest epoch, slot, position, boot or round. Nonces and incarnations are random, and are not counts.
fn largest_count(Envelope { from, witnesses, message }: &Envelope) -> u64 {
    let mark = |mark: Mark| count(mark.promised).max(mark.slot.0);
    let witness = |seen: &Witness| max([seen.boot, seen.surveyed, mark(seen.began), mark(seen.reached)]);
    let in_summary = |summary: &LogSummary| max([count(summary.last_epoch), summary.end.0, summary.chosen.0]);
    let in_hint = |hint: &MatchHint| max([hint.agreed.0, hint.end.0, count(hint.last_epoch)]);
    let in_message = match message {
        Message::Probe { .. } | Message::Survey | Message::Testimony | Message::Confirm { .. } => 0,
        Message::Stopping { .. } | Message::Token { .. } => 0,
        // These rounds are only echoed and compared.
        Message::Ping { .. } | Message::Pong { .. } => 0,
        Message::ProbeGranted { summary } => in_summary(summary),
        Message::Prepare { epoch, .. }
        | Message::Promising { epoch }
        | Message::Preempted { promised: epoch } => count(*epoch),
        Message::Promise { epoch, summary, .. } | Message::Surveyed { promised: epoch, summary, .. } => {
            count(*epoch).max(in_summary(summary))
        }
        Message::Fetch { epoch, hint, .. } | Message::Reject { epoch, hint, .. } => {
            count(*epoch).max(in_hint(hint))
        }
        Message::Fetched { epoch, slice, .. } => count(*epoch).max(largest_in_slice(slice)),
        Message::Accept(accept) => {
            max([count(accept.epoch), accept.chosen.0, largest_in_slice(&accept.slice)])
        }
        Message::Heartbeat(heartbeat) => max([
            count(heartbeat.epoch),
            heartbeat.round,
            heartbeat.chosen.0,
            heartbeat.retention.flushed.0,
            heartbeat.retention.needed.0,
        ]),
        Message::Ack(ack) => {
            let StoreReport { applied, flushed, .. } = ack.store.report;
            max([count(ack.epoch), ack.round, ack.matched.0, ack.accepted.0, applied.0, flushed.0])
        }
        Message::Confirmed { position, epoch, .. } => position.0.max(count(*epoch)),
    };
    max(witnesses.iter().chain([from]).map(witness)).max(in_message)
}

/// Entries are taken only if they continue the log one by one, and a well-formed base has no
/// number above its own slot, position and epoch.
fn largest_in_slice(slice: &LogSlice) -> u64 {
    max([slice.after.0, slice.base.as_ref().map_or(0, |base| base.tip.position.0)])
}

fn is_well_formed(Envelope { witnesses, message, .. }: &Envelope, generation: Generation) -> bool {
    witnesses.len() <= MAX_WITNESSES
        && match message {
            Message::Accept(accept) => is_sound_slice(&accept.slice, accept.epoch, generation),
            Message::Fetched { epoch, slice, .. } => is_sound_slice(slice, *epoch, generation),
            _ => true,
        }
}

/// Whether a node of `generation` that has promised `epoch` could hold this slice.
fn is_sound_slice(slice: &LogSlice, epoch: Epoch, generation: Generation) -> bool {
    let follows = |base: &Base| (base.slot, base.epoch()) == (slice.after, slice.after_epoch);
    let is_sound_entry = |entry: &Entry| match &entry.record {
        Record::Membership(membership) => can_govern(membership, generation),
        Record::Epoch { .. } | Record::Batch(_) => true,
    };
    slice.after_epoch <= epoch
        && slice.forks.iter().all(|fork| fork.epoch <= epoch)
        && slice.base.as_ref().is_none_or(|base| is_sound_base(base, generation) && follows(base))
        && slice.entries.iter().all(is_sound_entry)
}

fn is_sound_base(base: &Base, generation: Generation) -> bool {
    can_govern(&base.membership, generation)
        && base.epochs.is_sorted_by(|a, b| a.epoch < b.epoch && a.slot < b.slot && a.after <= b.after)
        && base.epochs.last().is_none_or(|last| last.slot <= base.slot && last.after <= base.tip.position)
        && (Record::may_have_nonce(base.membership.level())
            || base.epochs.iter().all(|start| start.nonce == 0))
        && base.tip.id.epoch <= base.epoch()
        && base.tip.time <= Timestamp::MAX
}

/// Without a voter no later record could be chosen, and a member listed twice would vote twice. Nobody could be
/// elected under the membership of a later generation.
fn can_govern(membership: &Membership, generation: Generation) -> bool {
    membership.generation() <= generation
        && membership.voters().next().is_some()
        && membership.members().is_sorted_by(|a, b| a.id < b.id)
}
