//! What the leader knows of one follower: how much it was sent, how much it has, and whether it is
//! live.
//!
//! All of it is about one boot of one disk. When another answers for the member, the leader starts
//! afresh, so it never counts a vote that the follower may have forgotten.

use std::collections::VecDeque;
use std::time::Duration;

use synod_types::{Headroom, MemberId, NodeId, Position, Slot, Symptom, Witness};

use crate::health::DelayMeter;
use crate::{Ack, Config, Delay, PeerStatus, StoreProgress, Time, Vitals};

/// For how many lease periods a follower still counts as sick after it last looked it, or last answered. On a link
/// that loses packets, TCP backs off for a second or two now and then.
const SICK_FOR_PERIODS: u32 = 3;

/// A slow follower is sent what it can accept in this many lease periods. Its next promise waits for all of that.
const QUEUE_PERIODS: u32 = 4;
/// It is never sent more than this many times `backlog_bytes`, since it holds all of that in memory.
const QUEUE_BACKLOGS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Progress {
    pub member: MemberId,
    /// The disk and the boot that all of the rest is about.
    answering: Option<Witness>,
    /// The last slot sent. It goes back after a `Reject`, but never below `matched`.
    pub sent: Slot,
    /// The follower's log is the same as the leader's up to this slot.
    pub matched: Slot,
    /// The follower has fsynced the leader's log up to this slot.
    pub accepted: Slot,
    /// When `accepted` last grew.
    pub advanced_at: Time,
    /// The chosen point that it was last sent.
    pub told: Slot,
    /// How often the leader has gone back. A `Reject` of an earlier attempt is ignored.
    pub attempt: u32,
    /// The newest heartbeat that it has acknowledged.
    pub round: u64,
    /// The newest that another disk or boot of this member had acknowledged.
    former_round: u64,
    pub kept_after: Option<Position>,
    pub store: StoreProgress,
    /// Until when its store counts as advancing, if it has been seen to advance.
    pub next_step_due: Option<Time>,
    pub headroom: Headroom,
    /// It is sent no entries, because its disk is full.
    pub is_paused: bool,
    pub vitals: Vitals,
    /// How long the leader has had to wait for it.
    pub waits: DelayMeter,
    /// What it was found to be sick of, and until when that counts.
    sick: Option<(Symptom, Time)>,
    /// Since when it could have taken over at any moment.
    pub fit_since: Option<Time>,
    /// A heartbeat that it has not answered, and when that was sent. One is timed at a time.
    timed_round: Option<(u64, Time)>,
    /// The last slot, the size and the time of each slice that is sent and not yet accepted, and how many bytes
    /// were in flight with it.
    in_flight: VecDeque<(Slot, usize, Time, usize)>,
    /// How many bytes may be in flight, if it is slow.
    window: Option<usize>,
    /// The end of the last slice that made it skip, until that is accepted.
    pub skip_end: Option<Slot>,
    in_flight_bytes: usize,
    /// How many of those have reached it, and wait for its disk.
    queued_bytes: usize,
    /// When an acknowledgement last showed that entries reach it.
    reached_at: Time,
    /// For how long no entries had reached it when it last answered, beyond what their size explains.
    pub stall: Duration,
    congested_until: Time,
    /// When it last answered, whether or not entries had reached it.
    heard_at: Option<Time>,
    live_until: Time,
}

impl Progress {
    /// Assumes that the follower holds everything up to `sent`. If it does not, it rejects the next
    /// `Accept`.
    pub fn new(member: MemberId, sent: Slot, live_until: Time) -> Self {
        Self {
            member,
            answering: None,
            sent,
            matched: Slot(0),
            accepted: Slot(0),
            advanced_at: Time::ZERO,
            told: Slot(0),
            attempt: 0,
            round: 0,
            former_round: 0,
            kept_after: None,
            store: StoreProgress::default(),
            next_step_due: None,
            headroom: Headroom::UNLIMITED,
            is_paused: false,
            vitals: Vitals::default(),
            waits: DelayMeter::default(),
            sick: None,
            fit_since: None,
            timed_round: None,
            in_flight: VecDeque::new(),
            window: None,
            skip_end: None,
            in_flight_bytes: 0,
            queued_bytes: 0,
            reached_at: Time::ZERO,
            stall: Duration::ZERO,
            congested_until: Time::ZERO,
            heard_at: None,
            live_until,
        }
    }

    pub fn node(&self) -> Option<NodeId> {
        self.answering.map(|from| from.node)
    }

    /// Whether it answers, and what is sent to it arrives.
    pub fn is_live(&self, now: Time) -> bool {
        now < self.live_until()
    }

    /// When it stops counting as live, unless it answers. A large slice in flight earns it more time.
    pub fn live_until(&self) -> Time {
        let awaited = self.in_flight.iter().find(|(end, ..)| *end > self.matched);
        self.live_until + Config::transfer_time(awaited.map_or(0, |&(_, bytes, ..)| bytes))
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// The bytes in flight that are not known to have reached it.
    pub fn bytes_on_the_way(&self) -> usize {
        self.in_flight_bytes - self.queued_bytes
    }

    /// Whether a slice has reached it that still waits for its disk.
    pub fn has_queue(&self) -> bool {
        self.in_flight.front().is_some_and(|&(end, ..)| end <= self.matched)
    }

    /// Records how long an answer or an acceptance is overdue, just before heartbeat `round` is sent. A
    /// follower that has been silent for most of a period is down, and its waits are not held against it when it
    /// returns. A shorter silence must not erase them, since a link that loses packets has one every few seconds.
    pub fn measure(&mut self, now: Time, config: &Config, round: u64) {
        if self.is_silent_for(config.lease * 3 / 4, now) {
            (self.waits, self.vitals.usual, self.timed_round) = Default::default();
        }
        if !self.is_live(now) {
            return;
        }
        self.timed_round.take_if(|(timed, _)| *timed <= self.round);
        self.timed_round.get_or_insert((round, now));
        self.waits.record(now, config, self.overdue(now));
    }

    /// How long the timed heartbeat or the oldest slice has waited for it, beyond what the bytes in flight explain.
    pub fn overdue(&self, now: Time) -> Duration {
        let asked_at = self.timed_round.map_or(now, |(_, at)| at);
        let sent_at = self.in_flight.front().map_or(now, |&(.., at, _)| at);
        let unexplained = (now - sent_at).saturating_sub(Config::transfer_time(self.in_flight_bytes));
        unexplained.max(now - asked_at)
    }

    pub fn record_symptom(&mut self, now: Time, config: &Config, symptom: Symptom) {
        self.sick = Some((symptom, now + config.lease * SICK_FOR_PERIODS));
    }

    /// What it is sick of, by its own account or by the leader's. A member that has long been silent is down, and
    /// not sick. One that answers may be sick even if no entries reach it.
    pub fn symptom(&self, now: Time, config: &Config) -> Option<Symptom> {
        let found = self.sick.filter(|&(_, until)| now < until).map(|(symptom, _)| symptom);
        self.vitals.probation.or(found).filter(|_| !self.is_silent_for(config.lease * SICK_FOR_PERIODS, now))
    }

    /// Whether it is not live, and has not even answered for so long.
    pub fn is_silent_for(&self, time: Duration, now: Time) -> bool {
        !self.is_live(now) && self.heard_at.is_none_or(|at| now >= at + time)
    }

    /// Whether it is not sick, and does not wait for as long as a sick member either. It may do that without being
    /// called sick, if the leader is slow too.
    pub fn is_well(&self, now: Time, config: &Config) -> bool {
        self.symptom(now, config).is_none()
            && self.vitals.usual.is_none_or(|delay| delay.length < config.sick_delay())
    }

    /// Whether it has shown that it waits clearly less than `delay`, for its own machine and for a majority.
    pub fn would_do_better(&self, delay: Delay, now: Time, config: &Config) -> bool {
        let Vitals { occasional, rehearsed, .. } = self.vitals;
        // On crowded cores a wait grows with the load without limit, so no ratio shows that another crowded machine is better.
        let most = if delay.symptom == Symptom::Cpu { config.sick_delay() } else { Duration::MAX };
        let is_quicker = |wait| wait < most && config.is_clearly_quicker(wait, delay.length);
        self.is_live(now) && rehearsed.is_some_and(|round| is_quicker(occasional.max(round)))
    }

    pub fn status(&self, now: Time) -> PeerStatus {
        PeerStatus {
            member: self.member,
            live: self.is_live(now),
            accepted: self.accepted,
            store: self.store,
        }
    }

    /// Forgets what another disk, or an earlier boot, had said.
    pub fn identify(&mut self, from: &Witness) {
        self.forget_unless(|known| (known.node, known.nonce) == (from.node, from.nonce));
        self.answering.get_or_insert(*from);
    }

    pub fn forget_unless(&mut self, is_current: impl FnOnce(&Witness) -> bool) {
        if self.answering.is_some_and(|known| !is_current(&known)) {
            let former_round = self.former_round.max(self.round);
            *self = Self {
                attempt: self.attempt,
                former_round,
                ..Self::new(self.member, self.sent, self.live_until)
            };
        }
    }

    /// Whether another disk or boot has answered a later heartbeat. This one may then be gone, and its answer late.
    pub fn is_outdated(&self) -> bool {
        self.round < self.former_round
    }

    pub fn has_room(&self, config: &Config) -> bool {
        self.in_flight_bytes < self.window.unwrap_or(config.in_flight_bytes)
            && self.bytes_on_the_way() < config.in_flight_bytes
            && !self.is_paused
    }

    pub fn record_sent(&mut self, now: Time, end: Slot, bytes: usize) {
        assert!(end > self.sent, "each slice takes the follower further");
        self.sent = end;
        self.in_flight_bytes += bytes;
        self.in_flight.push_back((end, bytes, now, self.in_flight_bytes));
    }

    pub fn keep_live(&mut self, now: Time, config: &Config) {
        self.live_until = now + config.liveness_timeout();
    }

    /// Whether entries have lately been late while it answered. Its link may then be slow, and not dead.
    pub fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until
    }

    /// Its link counts as congested for `patience` after entries have arrived late on it, or have stopped arriving.
    pub fn record_ack(&mut self, now: Time, ack: &Ack, config: &Config, patience: Duration) {
        self.watch_link(now, ack.matched, config, patience);
        // Answering heartbeats is not enough, for entries travel on another connection. But a slow
        // disk does not count against it: no other leader would find that disk any faster.
        if ack.matched > self.matched || ack.matched >= self.sent {
            self.keep_live(now, config);
            (self.reached_at, self.stall) = (now, Duration::ZERO);
        }
        // An acknowledgement that was overtaken may be from before a skip, and know nothing of the hole.
        if (ack.matched, ack.round) >= (self.matched, self.round) {
            (self.kept_after, self.store, self.vitals) = (ack.kept_after, ack.store, ack.vitals.clone());
        }
        self.matched = self.matched.max(ack.matched);
        if ack.accepted > self.accepted {
            (self.accepted, self.advanced_at) = (ack.accepted, now);
        }
        self.sent = self.sent.max(self.matched);
        self.round = self.round.max(ack.round);
        self.headroom = ack.headroom;
        let mut newest = None;
        while let Some((_, bytes, sent_at, load)) =
            self.in_flight.pop_front_if(|(end, ..)| *end <= self.accepted)
        {
            self.in_flight_bytes -= bytes;
            newest = Some((load, now - sent_at));
        }
        if let Some((load, took)) = newest {
            self.window = (took > config.late_after()).then(|| self.window_after(load, took, config));
        }
        // What has waited behind a skip is timed from here. Otherwise the ten syncs of each skip would keep the
        // window so small that the next one followed at once.
        if self.skip_end.take_if(|end| *end <= self.accepted).is_some() {
            let mut ahead = 0;
            for (_, bytes, at, load) in &mut self.in_flight {
                ahead += *bytes;
                (*at, *load) = (now, ahead);
            }
        }
        let arrived = self.in_flight.iter().take_while(|(end, ..)| *end <= self.matched);
        self.queued_bytes = arrived.map(|(_, bytes, ..)| bytes).sum();
    }

    /// The window of a follower that `took` so long to accept a `load` of bytes.
    ///
    /// A disk whose syncs are slow keeps up if each carries more, and one that falls behind spends ten syncs on each
    /// skip. A disk that writes slowly must be sent less. A small load shows nothing of that, unless it took too long.
    fn window_after(&self, load: usize, took: Duration, config: &Config) -> usize {
        let limit = config.lease * QUEUE_PERIODS;
        let proven = (load as f64 * limit.div_duration_f64(took)) as usize;
        let least = match took > limit {
            true => config.slice_bytes.min(config.in_flight_bytes),
            false => self.window.unwrap_or(config.in_flight_bytes),
        };
        proven.min(QUEUE_BACKLOGS * config.backlog_bytes).max(least)
    }

    /// Notes what an answer shows of the oldest slice that had not arrived.
    fn watch_link(&mut self, now: Time, matched: Slot, config: &Config, patience: Duration) {
        self.heard_at = Some(now);
        let awaited = self.in_flight.iter().find(|(end, ..)| *end > self.matched);
        let Some(&(end, bytes, sent_at, _)) = awaited else { return };
        if end > matched {
            let since = sent_at.max(self.reached_at);
            self.stall = now.saturating_sub(since + Config::transfer_time(bytes));
            if self.stall > config.late_after() {
                self.congested_until = self.congested_until.max(since + patience);
            }
        } else if now > sent_at + config.late_after() {
            self.congested_until = now + patience;
        }
    }

    /// Goes back to send everything after `common` again.
    pub fn back_up(&mut self, common: Slot, live_until: Time) {
        self.sent = common.max(self.matched);
        self.attempt = self.attempt.wrapping_add(1);
        (self.live_until, self.stall) = (live_until, Duration::ZERO);
        while let Some((_, bytes, ..)) = self.in_flight.pop_back_if(|(end, ..)| *end > self.sent) {
            self.in_flight_bytes -= bytes;
        }
    }
}
