//! A network that loses, repeats, delays and reorders, and whose links can be cut one way.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use synod_paxos::{Envelope, Message};
use synod_types::planted::{self, Bug};
use synod_types::{Generation, MemberId};

use super::plan::{LEASE, Plan, around};

const SIDE: usize = MemberId::MAX as usize + 1;

#[derive(Default)]
pub(super) struct Network {
    cut_until: [[Duration; SIDE]; SIDE],
    /// While this is set, what a survey needs gets through every cut.
    pub spares_surveys: bool,
}

impl Network {
    pub fn cut(&mut self, from: MemberId, to: MemberId, until: Duration) {
        self.cut_until[usize::from(from.get())][usize::from(to.get())] = until;
    }

    pub fn is_open(&self, now: Duration, from: MemberId, to: MemberId) -> bool {
        now >= self.cut_until[usize::from(from.get())][usize::from(to.get())]
    }

    pub fn carries(&self, now: Duration, envelope: &Envelope, to: MemberId) -> bool {
        use Message::{Fetch, Fetched, Survey, Surveyed};
        let is_of_survey =
            matches!(envelope.message, Survey | Surveyed { .. } | Fetch { .. } | Fetched { .. });
        self.is_open(now, envelope.from.node.member, to) || (self.spares_surveys && is_of_survey)
    }
}

/// Whether processes of these generations accept each other's connections.
pub(super) fn talk(one: Generation, other: Generation) -> bool {
    one == other || planted::is_on(Bug::GenerationsTalk)
}

/// When each copy of one message arrives: there may be none, or two.
pub(super) fn delays(plan: &Plan, random: &mut SmallRng) -> Vec<Duration> {
    let copies =
        usize::from(!random.random_bool(plan.loss)) + usize::from(random.random_bool(plan.duplication));
    let mut delay = || {
        let mean = if random.random_bool(plan.straggling) { LEASE } else { plan.latency };
        around(random, mean)
    };
    (0..copies).map(|_| delay()).collect()
}
