//! Keeping enough copies of the data, which is not the same as keeping enough votes.
//!
//! **The invariant:** whichever minority of the voters is lost, the others can rebuild every chosen
//! transaction from their logs and their flushed stores.
//!
//! While the voters stay the same, it holds by itself. An entry is chosen only when a majority has
//! it on disk, and is trimmed only when a majority's stores have flushed it. A follower that skips
//! ahead gives up nothing that it had.
//!
//! A log-only voter has flushed nothing and is no copy. So beside such voters a majority may take every store, and
//! nothing is trimmed while one of those is down.
//!
//! A change of voters can break it, because a voter need not hold the past: it may have skipped, or
//! its store may be hours from being rebuilt. So each change waits until enough of the *new* voters
//! each hold a *copy*: a flushed store, and a log without holes from there through the chosen point.
//!
//! Under load both ends of that keep moving, and the copies might never be seen level with them. So
//! once enough voters are nearly there, the leader lets them catch up. First it allows no more
//! trimming than their stores have flushed, which costs nothing. Then it chooses nothing more until
//! they have accepted all that is chosen, which takes a round trip. It gives up after two
//! heartbeats if they fall silent, and after six if they crawl.

use synod_types::planted::{self, Bug};
use synod_types::{MemberId, Membership, NodeId, Position, Slot};

use super::Leader;
use crate::local::Local;
use crate::{Retention, StoreProgress, Time, quorum};

/// What a live voter has, by its own last account.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    /// Its log can be counted on after this position, so its store must reach it.
    kept_after: Position,
    applied: Position,
    flushed: Position,
    accepted: Slot,
}

impl Holder {
    /// Whether it will hold a copy as soon as its store next flushes.
    pub fn is_nearly_a_copy(&self) -> bool {
        self.applied >= self.kept_after
    }

    /// Whether its log has everything that the stores of a majority, or its own, do not.
    pub fn has_caught_up(&self, horizon: Position) -> bool {
        self.kept_after <= horizon.max(self.flushed)
    }
}

/// How near some voters are to holding enough copies, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Copies {
    /// Too many of them are down, behind or being rebuilt.
    Lacking,
    /// Their stores have yet to flush. Enough of them have got this far.
    Flushing(Position),
    /// Their stores have flushed this far, which is enough, but their logs trail the chosen point.
    Trailing(Position),
    /// There are enough.
    Enough,
}

/// What the leader holds back, so that the next voters can draw level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Holdback {
    /// Trimming is allowed no further than this.
    pub trimming: Option<Position>,
    /// Nothing more is chosen.
    pub choosing: bool,
}

impl Holdback {
    pub fn add(&mut self, copies: Copies) {
        if let Copies::Flushing(flushed) | Copies::Trailing(flushed) = copies {
            self.trimming = Some(self.trimming.map_or(flushed, |limit| limit.min(flushed)));
        }
        self.choosing |= matches!(copies, Copies::Trailing(_));
    }
}

impl Leader {
    /// `None` unless that very disk answers, and keeps up with what is chosen.
    pub(super) fn holder(&self, local: &Local, now: Time, node: NodeId) -> Option<Holder> {
        let [earlier, .., lately] = self.recently_chosen;
        let (kept_after, accepted, due) = if node == local.me.node {
            (local.retained.kept_after()?, local.disk.durable().slot, lately)
        } else {
            let peer = self.progress_of(node).filter(|peer| peer.is_live(now))?;
            // Under load a distant follower always trails by its round trip, but it never stands still.
            let is_moving = now < peer.advanced_at + 2 * local.config.heartbeat();
            (peer.kept_after?, peer.accepted, if is_moving { earlier } else { lately })
        };
        let store = self.store_of(local, now, node);
        let (applied, flushed) = (store.applied(), store.flushed());
        // A heartbeat that allows more trimming may be on its way to it.
        let kept_after = kept_after.max(local.retained.horizon());
        (accepted >= due).then_some(Holder { kept_after, applied, flushed, accepted })
    }

    /// Whether `wanted` of these voters hold a copy each.
    pub(super) fn copies(&self, local: &Local, now: Time, voters: &Membership, wanted: usize) -> Copies {
        if planted::is_on(Bug::VoteIsACopy) {
            return Copies::Enough;
        }
        let holders = voters
            .voters()
            .filter(|voter| voters.kind(voter.member).has_store())
            .filter_map(|voter| self.holder(local, now, voter));
        let mut near: Vec<_> = holders.filter(Holder::is_nearly_a_copy).collect();
        near.sort_by_key(|holder| std::cmp::Reverse(holder.flushed));
        let Some(flushed) = near.get(wanted - 1).map(|holder| holder.flushed) else { return Copies::Lacking };
        near.retain(|holder| holder.flushed >= holder.kept_after);
        if near.len() < wanted {
            return Copies::Flushing(flushed);
        }
        near.retain(|holder| holder.accepted >= local.log.chosen());
        if near.len() < wanted { Copies::Trailing(flushed) } else { Copies::Enough }
    }

    /// How far every node may trim.
    pub(super) fn allowed_retention(&self, local: &Local, now: Time) -> Retention {
        // Until its epoch record is chosen, a change of voters that this log lacks may yet win.
        if local.log.chosen() < self.opened_at {
            return Retention::default();
        }
        // While a change is not chosen, either set of voters may turn out to be the next.
        let by_majority = [&local.log.base().membership, local.log.membership()].map(|voters| {
            let flushed = |voter: NodeId| match planted::is_on(Bug::LogOnlyHasFlushed)
                && !voters.kind(voter.member).has_store()
            {
                true => Some(Position(u64::MAX)),
                false => Some(self.store_of(local, now, voter).flushed()),
            };
            quorum::reached(voters, flushed).unwrap_or_default()
        });
        let flushed = by_majority.into_iter().chain(self.holdback.trimming).min().unwrap_or_default();
        // A store that has gone silent is expected back, and needs what it last said.
        let needed_by = |member: MemberId| match self.peers.iter().find(|peer| peer.member == member) {
            Some(peer) => peer.store.report.needed,
            None => local.store.progress(now).report.needed,
        };
        let members = local.log.membership().members().iter().map(|member| member.id);
        let needed = members.filter(|&id| local.log.membership().kind(id).has_store()).map(needed_by);
        let archived = local.log.membership().archives().values().filter_map(|archive| archive.archived);
        Retention { flushed, needed: needed.chain(archived).fold(flushed, Ord::min) }
    }

    /// The store beside that very disk. Of a silent member nothing is known: its disk may be gone.
    fn store_of(&self, local: &Local, now: Time, node: NodeId) -> StoreProgress {
        if node == local.me.node {
            return local.store.progress(now);
        }
        self.progress_of(node).filter(|peer| peer.is_live(now)).map(|peer| peer.store).unwrap_or_default()
    }
}
