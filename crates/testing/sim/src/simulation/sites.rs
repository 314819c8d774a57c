//! A cut between two sites that never ends, in any layout, and a router at one of them.
//!
//! The members at the router's site are a majority with those at a third, which reach both. They have a store, so the
//! router's clients must get their commits, whoever leads when the link is cut.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use synod_paxos::{Change, Complaints};
use synod_types::{MemberId, Preference};

use super::plan::{LEASE, around};
use super::{Fault, World};
use crate::Verdict;

const FOR_GOOD: Duration = Duration::from_secs(100_000);

/// A complaint counts after 3 s, and the first successor may have to catch up.
const RESUMES_WITHIN: Duration = Duration::from_secs(8);

impl World {
    /// What the router tells that member's log node.
    pub(super) fn complaints_at(&self, member: MemberId) -> Complaints {
        match self.far_site.is_empty() || self.far_site.contains(&member) {
            true => Complaints::default(),
            false => Complaints { routers: 1, against: self.far_site.iter().map(|&it| (it, 1)).collect() },
        }
    }

    pub(super) fn cut_between_sites(&mut self) -> Verdict {
        self.run_until("a commit", 5 * LEASE, |world| world.counts.acknowledged > 0)?;
        let membership = self.oracle.base().membership.clone();
        let mut members = self.all_but_standbys();
        members.shuffle(&mut self.random);
        for &member in &members {
            if self.random.random_bool(0.2) {
                self.order(Change::Prefer(member, Preference::Barred))?;
                self.run_for(LEASE / 10)?;
            }
        }
        self.run_for(7 * LEASE)?;
        if self.random.random_bool(0.8) {
            members.sort_by_key(|&member| Some(member) != self.primary());
        }
        let rest = members.split_off(self.random.random_range(1..=(members.len() - 1) / 2));
        let (far, near) = (members, self.random.random_range(0..=rest.len()));
        self.note(|| format!("cutting {far:?} off from {:?}", &rest[..near]));
        for &one in &far {
            for &other in &rest[..near] {
                self.inject(one, Fault::CutTo(other, FOR_GOOD))?;
                if self.random.random_bool(0.9) {
                    self.inject(other, Fault::CutTo(one, FOR_GOOD))?;
                }
            }
        }
        // The router's site falls behind.
        let time = around(&mut self.random, LEASE);
        self.run_for(time)?;
        if self.random.random() {
            self.far_site = far.clone();
        } else {
            for &member in far.iter().filter(|&&member| membership.kind(member).has_store()) {
                self.inject(member, Fault::KillDatabase(FOR_GOOD))?;
            }
        }
        let serves = |world: &World| world.primary().is_some_and(|primary| !far.contains(&primary));
        self.run_until("a primary that clients reach", RESUMES_WITHIN, serves)?;
        self.run_for(15 * LEASE)?;
        for _ in 0..10 {
            let before = self.counts.acknowledged;
            self.run_until("a commit", LEASE, |world| serves(world) && world.counts.acknowledged > before)?;
            self.run_for(LEASE)?;
        }
        Ok(())
    }
}
