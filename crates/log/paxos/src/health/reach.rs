//! Which members a follower reaches.
//!
//! A leader that hears nothing from a voter cannot tell whether that one is down, or the link between them. So its
//! heartbeats name the voter, and the other followers ping it and say whether it answers them.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use synod_types::MemberId;

use crate::local::Local;
use crate::{Config, Message, Time};

/// What a member's store could do if that member led, from worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fitness {
    /// Nothing, as far as is known.
    #[default]
    Unfit,
    /// It runs, and may need only a leader in order to rejoin.
    Runs,
    /// It would take the lease.
    Stands,
}

impl Local {
    pub(crate) fn fitness(&self, now: Time) -> Fitness {
        let store = self.store.progress(now);
        if !store.live || store.report.is_full || self.headroom.is_used_up() {
            Fitness::Unfit
        } else if store.report.stands {
            Fitness::Stands
        } else if store.report.is_rebuilding() {
            Fitness::Unfit
        } else {
            Fitness::Runs
        }
    }
}

/// When each member last answered a ping of this follower's, and what it said of its store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Reach(BTreeMap<MemberId, (Time, Fitness)>);

impl Reach {
    /// Pings the voters that a heartbeat names. No round of a rehearsal has the number 0.
    pub fn ping(local: &mut Local, unheard: &[MemberId]) {
        let me = local.member();
        for &to in unheard.iter().filter(|&&to| to != me) {
            local.send(to, Message::Ping { round: 0, padding: Bytes::new() });
        }
    }

    pub fn handle_pong(&mut self, now: Time, from: MemberId, fitness: Fitness) {
        self.0.insert(from, (now, fitness));
    }

    /// The members that have answered within two of an idle leader's heartbeats.
    pub fn members(&self, now: Time, config: &Config) -> BTreeMap<MemberId, Fitness> {
        let recent = self.0.iter().filter(|&(_, &(at, _))| now < at + 4 * config.heartbeat());
        recent.map(|(&member, &(_, fitness))| (member, fitness)).collect()
    }
}
