//! Which members a follower reaches.
//!
//! A leader that hears nothing from a voter cannot tell whether that one is down, or the link between them. So its
//! heartbeats name the voter, and the other followers ping it and say whether it answers them.

use std::collections::BTreeMap;

use bytes::Bytes;
use synod_types::MemberId;

use crate::local::Local;
use crate::{Config, Message, Time};

/// When each member last answered a ping of this follower's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Reach(BTreeMap<MemberId, Time>);

impl Reach {
    /// Pings the voters that a heartbeat names. No round of a rehearsal has the number 0.
    pub fn ping(local: &mut Local, unheard: &[MemberId]) {
        let me = local.member();
        for &to in unheard.iter().filter(|&&to| to != me) {
            local.send(to, Message::Ping { round: 0, padding: Bytes::new() });
        }
    }

    pub fn handle_pong(&mut self, now: Time, from: MemberId) {
        self.0.insert(from, now);
    }

    /// The members that have answered within two of an idle leader's heartbeats.
    pub fn members(&self, now: Time, config: &Config) -> Vec<MemberId> {
        let recent = self.0.iter().filter(|&(_, &at)| now < at + 4 * config.heartbeat());
        recent.map(|(&member, _)| member).collect()
    }
}
