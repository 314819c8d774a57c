//! Catching a disk that has gone back in time.
//!
//! Paxos is safe only while no acceptor forgets. A disk restored from a snapshot has forgotten,
//! and looks perfectly healthy. But its peers remember how far it had got, and tell each other.
//! Each boot announces what it began with; if that is less than an earlier boot reached, the
//! disk is old. Nobody listens to an old disk, and it gives up its identity when it hears so.

use synod_types::{Incarnation, MemberId, Membership, NodeId, Witness};

use crate::{Core, Envelope, Event, Message, Output, Reason, Time};

/// Room for every member's disk and a few former ones each. Non-voters are forgotten first.
pub(crate) const MAX_WITNESSES: usize = 32;

/// Whether a recovery was forced between two accounts of a node. The operator took the disks as they
/// were, so what a member that was given up remembers of them from before then counts no more.
fn supersedes(newer: Witness, older: Witness) -> bool {
    newer.reached.promised.is_forced_since(older.reached.promised)
}

/// Whether the node has finished a survey since the boot of an older account, or in that very boot. The survey has
/// made up for whatever the disk forgot before it, so testimony that comes this late must not cost a vote.
fn excuses(newer: Witness, older: Witness) -> bool {
    let is_rival = newer.boot == older.boot && newer.nonce != older.nonce;
    newer.surveyed > older.surveyed && newer.surveyed >= older.boot && !is_rival
}

/// What two accounts of one node say together.
fn merge(a: Witness, b: Witness) -> Witness {
    if supersedes(a, b) || supersedes(b, a) {
        return if a.reached > b.reached { a } else { b };
    }
    let (earlier, later) = if (a.boot, a.surveyed) <= (b.boot, b.surveyed) { (a, b) } else { (b, a) };
    if excuses(later, earlier) {
        return later;
    }
    let old = a.old || b.old;
    if earlier.boot < later.boot {
        Witness { old: old || earlier.reached > later.began, ..later }
    } else {
        Witness { old: old || a.nonce != b.nonce, reached: a.reached.max(b.reached), ..a }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Witnesses(pub Vec<Witness>);

impl Witnesses {
    pub fn record(&mut self, seen: Witness, membership: &Membership) {
        if let Some(known) = self.0.iter_mut().find(|known| known.node == seen.node) {
            *known = merge(*known, seen);
            return;
        }
        if self.0.len() >= MAX_WITNESSES {
            self.0.remove(self.0.iter().position(|known| !membership.is_voter(known.node)).unwrap_or(0));
        }
        self.0.push(seen);
    }

    /// Whether to believe a node that says this of itself. A claim from an earlier boot is not
    /// believed, because it is either a late message or from an old disk.
    pub fn trusts(&self, claim: &Witness) -> bool {
        !self.0.iter().any(|known| known.node == claim.node && (known.old || known.boot > claim.boot))
    }

    /// The witnesses to send to `to`: those about itself and about the voters.
    pub fn for_peer(&self, to: MemberId, membership: &Membership) -> Vec<Witness> {
        let matters = |known: &&Witness| known.node.member == to || membership.is_voter(known.node);
        self.0.iter().filter(matters).copied().collect()
    }
}

impl Core {
    /// Whether this node would find `peer`'s disk to be old, if it heard from it now. This is for a
    /// checker, which sees every core.
    pub fn would_distrust(&self, peer: &Self) -> bool {
        let (mut witnesses, claim) = (self.local.witnesses.clone(), peer.local.own_witness());
        witnesses.record(claim, self.local.log.membership());
        !witnesses.trusts(&claim)
    }

    /// Records what an envelope shows of its sender and others. Returns false if the message must be
    /// dropped, because the sender's disk or this node's own is old.
    pub(crate) fn hear_witnesses(&mut self, now: Time, envelope: &Envelope) -> bool {
        let me = self.local.own_witness();
        let mut exposed = false;
        for &seen in envelope.witnesses.iter().chain([&envelope.from]) {
            if seen.node == me.node {
                // If peers saw this same boot further on, the machine's memory was rolled back with its
                // disk.
                let is_further_on = (seen.boot, seen.reached) > (me.boot, me.reached) || supersedes(seen, me);
                exposed |= !supersedes(me, seen) && (is_further_on || merge(me, seen).old);
            } else {
                self.local.witnesses.record(seen, self.local.log.membership());
            }
        }
        if exposed {
            self.renounce(now);
            return false;
        }
        self.if_leading(|leader, local| {
            for peer in &mut leader.peers {
                peer.forget_unless(|claim| local.witnesses.trusts(claim));
            }
        });
        let believed = self.local.witnesses.trusts(&envelope.from);
        // A testimony is never answered with another, or two old disks would accuse each other for
        // ever.
        if !believed && envelope.message != Message::Testimony {
            self.local.send_with_witnesses(envelope.from.node.member, Message::Testimony);
        }
        believed
    }

    /// Goes on under a new identity, which has promised and accepted nothing that it could have
    /// forgotten. The entries stay: the leader keeps those that are right.
    fn renounce(&mut self, now: Time) {
        self.step_down(now, Reason::OldDisk);
        let old = self.local.me.node;
        let incarnation = Incarnation(old.incarnation.0.rotate_left(1) ^ self.local.me.nonce);
        self.local.me.node = NodeId { incarnation, ..old };
        self.owed_promise = None;
        self.identity_saved = self.local.save(now);
        // With nothing to have forgotten, it needs no survey either.
        self.end_survey();
        self.local.out.push(Output::Event(Event::Renounced { old, new: self.local.me.node }));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use synod_types::{Epoch, Mark, Slot};

    use super::*;

    #[test]
    fn an_account_from_after_a_forced_recovery_prevails_whichever_is_heard_first() {
        let node = NodeId { member: MemberId::new(1), incarnation: Incarnation::FOUNDING };
        let account = |boot, promised| {
            let (began, reached) = (Mark::default(), Mark { promised, slot: Slot(9) });
            Witness { node, boot, nonce: boot, surveyed: 0, began, reached, old: false }
        };
        let (before, after) =
            (account(5, Epoch(11)), account(2, Epoch(11).forced_for(node.member, Duration::ZERO)));
        assert_eq!([merge(before, after), merge(after, before)], [after; 2]);
    }
}
