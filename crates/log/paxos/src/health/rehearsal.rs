//! A follower's trial of how quickly it could reach a majority without the leader.
//!
//! While its leader asks for it, a follower sends rounds of pings to the other voters. They are padded to the
//! size of what the leader has in flight, and travel on the connections that entries would take. Small pings
//! would slip through a thin link, and make every follower look better than a leader whose link is no worse.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use synod_types::{MemberId, Symptom};

use super::{DelayMeter, Frequency};
use crate::local::Local;
use crate::{Config, Heartbeat, Message, Time, quorum};

/// A round that is still open shows only that rounds take longer than the rehearsal has lasted, which may be far
/// less than the leader waits. So there is no result until this many have been completed.
const LEAST_ROUNDS: u64 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Rehearsal {
    began: Time,
    /// When it ends, unless the leader asks again.
    until: Time,
    padding: usize,
    pub is_leader_starved: bool,
    round: u64,
    /// When the round that is open was due, or else when the next is. A late start counts as a wait, because
    /// a node that does not get to run would be a slow leader too.
    due: Time,
    /// When the open round is sent again, if there is one.
    resend_at: Option<Time>,
    answered: BTreeSet<MemberId>,
    /// Those who owe an answer to some round. They are sent no new one, so that pings cannot pile up.
    busy: BTreeSet<MemberId>,
    meter: DelayMeter,
}

impl Rehearsal {
    /// Starts, prolongs or ends a rehearsal, as a heartbeat asks.
    pub fn follow(current: Option<Self>, heartbeat: &Heartbeat, now: Time, config: &Config) -> Option<Self> {
        let (padding, until) =
            (config.slice_bytes.min(heartbeat.rehearse? as usize), now + config.lease_validity());
        let (round, resend_at, answered, busy, meter) = Default::default();
        let is_leader_starved = heartbeat.is_starved;
        let fresh = Self {
            began: now,
            until,
            padding,
            is_leader_starved,
            round,
            due: now,
            resend_at,
            answered,
            busy,
            meter,
        };
        let current = current.unwrap_or(fresh);
        // The store takes part only from now on.
        let began = if is_leader_starved && !current.is_leader_starved { now } else { current.began };
        Some(Self { began, padding, until, is_leader_starved, ..current })
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.until
    }

    pub fn deadline(&self) -> Time {
        self.resend_at.unwrap_or(self.due)
    }

    pub fn handle_pong(&mut self, from: MemberId, round: u64) {
        self.busy.remove(&from);
        if round == self.round {
            self.answered.insert(from);
        }
    }

    /// Measures the open round, closes it once a majority has answered, and sends the pings that are due.
    pub fn poll(&mut self, local: &mut Local, now: Time, leader: MemberId) {
        let (me, config) = (local.member(), &local.config);
        let waited = now.saturating_sub(self.due).saturating_sub(Config::transfer_time(self.padding));
        self.meter.record(now, config, waited);
        let has_answered = |member| member == me || self.answered.contains(&member);
        if self.resend_at.is_some() && quorum::holds(local.log.membership(), |it| has_answered(it.member)) {
            (self.due, self.resend_at) = (now + config.resend_interval(), None);
        }
        if now < self.deadline() {
            return;
        }
        if self.resend_at.replace(now + config.liveness_timeout()).is_some() {
            self.busy.clear();
        } else {
            self.round += 1;
            self.answered.clear();
        }
        let voters: Vec<_> = local.log.membership().voters().map(|voter| voter.member).collect();
        let ping = Message::Ping { round: self.round, padding: Bytes::from(vec![0; self.padding]) };
        for to in voters.into_iter().filter(|&to| to != me && to != leader && self.busy.insert(to)) {
            local.send(to, ping.clone());
        }
    }

    /// How long its slower rounds have taken, or its store has waited for a core, once there have been enough to tell.
    pub fn result(&self, now: Time, Local { config, health, .. }: &Local) -> Option<Duration> {
        let level = |meter: &DelayMeter| meter.level_since(self.began, now, config, Frequency::Occasionally);
        (self.round > LEAST_ROUNDS && now >= self.began + DelayMeter::least_span(config))
            .then(|| level(&self.meter).max(level(&health.meters[Symptom::Cpu as usize])))
    }
}
