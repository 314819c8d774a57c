//! Keeping the members' disks from filling.
//!
//! Each log node tells the leader how much more its disk can take. The leader tells its primary
//! what holds for itself and for a majority, and the primary slows down and then refuses writes. The
//! log never refuses an entry for want of room: one that is sequenced has to be settled, and reads
//! and elections wait for that. A primary whose own disks are to blame hands over, if that would help.
//!
//! A follower that has no room, and that the majority can do without, is sent no entries until it
//! has. It stays up, and so goes on trimming, answering heartbeats and voting. None of this bears on
//! safety: to the protocol it is only a slow follower.

use synod_types::{Headroom, MemberId};

use super::Leader;
use super::succession::can_write;
use crate::local::Local;
use crate::{Core, Time, quorum};

impl Core {
    /// Says how much more this node's disk can take.
    pub fn set_headroom(&mut self, headroom: Headroom) {
        self.local.headroom = headroom;
    }

    /// How much more may be appended. Only a leader knows of more than its own disk.
    pub fn headroom(&self, now: Time) -> Headroom {
        let own = self.local.headroom;
        let majority = self.leading().and_then(|leader| leader.majority_headroom(&self.local, now));
        majority.map_or(own, |majority| majority.min(own))
    }

    /// The member to hand the lease to, if this one's own disks stop writes and that one's would not.
    pub fn successor_with_room(&self, now: Time) -> Option<MemberId> {
        let (leader, local) = (self.leading()?, &self.local);
        let is_full = local.headroom.is_used_up() || local.store.progress(now).report.is_full;
        if !is_full || leader.majority_headroom(local, now)?.is_used_up() {
            return None;
        }
        let roomy = leader.ready_peers(local, now).filter(|peer| can_write(peer));
        leader.best_of(roomy, local, now).map(|peer| peer.member)
    }
}

impl Leader {
    /// Decides which followers are sent no entries until the next heartbeat.
    pub(super) fn spare_full_disks(&mut self, local: &Local, now: Time) {
        let majority = self.majority_headroom(local, now);
        for peer in &mut self.peers {
            // A majority of live voters has strictly more room, so it does not include this one.
            peer.is_paused = peer.headroom.is_used_up() && Some(peer.headroom) < majority;
        }
    }

    /// What each member of the roomiest majority of live voters has at least.
    fn majority_headroom(&self, local: &Local, now: Time) -> Option<Headroom> {
        quorum::reached(local.log.membership(), |voter| match voter == local.me.node {
            true => Some(local.headroom),
            false => self.progress_of(voter).filter(|peer| peer.is_live(now)).map(|peer| peer.headroom),
        })
    }
}
