//! The log node's metrics, and its health, which is read off them.

use synod_paxos::HandoverCause;
use synod_telemetry::{Counter, Gauge, Health, Histogram, Metrics};
use synod_types::{Base, MemberId, Symptom, Timestamp, TurnedAway};

const REASONS: [&str; 5] = ["not_primary", "lease_lapsed", "out_of_order", "broken_chain", "overloaded"];

#[derive(Clone)]
pub struct Meters {
    pub fsync: Histogram,
    pub batch: Histogram,
    pub elections: Counter,
    pub dropped: Counter,
    pub chosen: Gauge,
    pub epoch: Gauge,
    pub leader: Gauge,
    pub voter: Gauge,
    pub standby: Gauge,
    pub surveying: Gauge,
    pub contradicted: Gauge,
    pub has_primary: Gauge,
    refusals: [Counter; REASONS.len()],
    /// For sickness, and for a preference.
    handovers: [Counter; 2],
    /// One for each number that a member can have.
    sick: Vec<Gauge>,
    /// Likewise.
    clock_errors: Vec<Gauge>,
    archives: ArchiveMeters,
}

/// With several archives, each shows the worst.
#[derive(Clone)]
struct ArchiveMeters {
    count: Gauge,
    lag: Gauge,
    lag_seconds: Gauge,
    gaps: Gauge,
    backed_up_at: Gauge,
}

impl Meters {
    pub fn new(metrics: &Metrics) -> Self {
        let refusals = |reason| {
            let help = "Transactions whose append was turned away, or held back by overload";
            metrics.labelled("reason", reason).counter("synod_log_refusals_total", help)
        };
        let handovers = |cause| {
            let help = "Times that this node began to hand the lease over without an order to";
            metrics.labelled("cause", cause).counter("synod_log_handovers_total", help)
        };
        let sick = |member: u8| {
            let help = "1 if that member is alive but much slower than a majority, as the leader last said";
            metrics.labelled("peer", &member.to_string()).gauge("synod_log_peer_sick", help)
        };
        let clock_error = |member: u8| {
            let help = "How far that member's time of day is from the median, or 0 if it is within 2 seconds";
            metrics.labelled("peer", &member.to_string()).gauge("synod_log_peer_clock_error_seconds", help)
        };
        Self {
            fsync: metrics.durations("synod_log_fsync_seconds", "Time to write and sync what was queued"),
            batch: metrics.sizes("synod_log_batch_transactions", "Transactions in each chosen batch"),
            elections: metrics.counter("synod_log_elections_total", "Elections in which this node stood"),
            dropped: metrics
                .counter("synod_log_dropped_messages_total", "Messages for links that were down or full"),
            chosen: metrics.gauge("synod_log_chosen_position", "The last position known to be chosen"),
            epoch: metrics.gauge("synod_log_epoch", "The newest epoch known to be chosen"),
            leader: metrics.gauge("synod_log_leader", "1 if this node leads"),
            standby: metrics.gauge("synod_log_standby", "1 if this member is a standby, which never votes"),
            voter: metrics.gauge("synod_log_voter", "1 if this node's disk holds a vote, and may cast it"),
            contradicted: metrics.gauge(
                "synod_log_contradicted",
                "1 if this node has stopped because a peer's log contradicts its own",
            ),
            surveying: metrics
                .gauge("synod_log_surveying", "1 while this node checks its disk against its peers"),
            has_primary: metrics.gauge("synod_log_has_primary", "1 if this node knows of a live lease"),
            refusals: REASONS.map(refusals),
            handovers: ["sick", "preference"].map(handovers),
            sick: (1..=MemberId::MAX).map(sick).collect(),
            clock_errors: (1..=MemberId::MAX).map(clock_error).collect(),
            archives: ArchiveMeters {
                count: metrics.gauge("synod_archives", "Places that `synod backup` writes to"),
                lag: metrics.gauge("synod_archive_lag_transactions", "Chosen, and not yet archived"),
                lag_seconds: metrics
                    .gauge("synod_archive_lag_seconds", "How long those may have been waiting"),
                gaps: metrics
                    .gauge("synod_archive_gaps", "Archives whose log has a gap after the newest backup"),
                backed_up_at: metrics
                    .gauge("synod_backup_timestamp_seconds", "When the newest backup was taken, or 0"),
            },
        }
    }

    pub fn count_handover(&self, cause: HandoverCause) {
        self.handovers[usize::from(cause == HandoverCause::Preference)].inc();
    }

    pub fn show_sick(&self, sick: &[(MemberId, Symptom)]) {
        for (number, gauge) in (1..).zip(&self.sick) {
            gauge.set(sick.iter().any(|(member, _)| member.get() == number).into());
        }
    }

    pub fn show_wrong_clocks(&self, wrong: &[(MemberId, i64)]) {
        for (number, gauge) in (1..).zip(&self.clock_errors) {
            let ahead = wrong.iter().find(|(member, _)| member.get() == number);
            gauge.set(ahead.map_or(0, |(_, seconds)| seconds.unsigned_abs()));
        }
    }

    pub fn show_archives(&self, base: &Base) {
        let (meters, archives) = (&self.archives, base.membership.archives().values());
        let (chosen, now) = (base.tip.position, Timestamp::now());
        let archived = archives.clone().filter_map(|it| it.archived).min();
        let lag = archives.clone().filter_map(|it| it.lag(chosen, now)).max();
        let backed_up_at = archives.clone().map(|it| it.backed_up_at).min().flatten();
        meters.count.set(archives.len() as u64);
        meters.lag.set(archived.map_or(0, |archived| chosen.since(archived)));
        meters.lag_seconds.set(lag.unwrap_or_default().as_secs());
        meters.gaps.set(archives.filter(|it| it.has_gap).count() as u64);
        meters.backed_up_at.set(backed_up_at.unwrap_or_default().since(Timestamp(0)).as_secs());
    }

    pub fn count_refusal(&self, reason: TurnedAway, transactions: u64) {
        let index = match reason {
            TurnedAway::NotPrimary { .. } => 0,
            TurnedAway::LeaseLapsed => 1,
            TurnedAway::OutOfOrder { .. } => 2,
            TurnedAway::BrokenChain { .. } => 3,
            TurnedAway::Overloaded => 4,
        };
        self.refusals[index].add(transactions);
    }

    /// Healthy means doing its share, which it cannot do in a minority.
    pub fn health(&self) -> Health {
        match (self.voter.get(), self.leader.get()) {
            _ if self.contradicted.get() == 1 => Err("stopped: a peer's log contradicts this one".into()),
            (0, _) if self.surveying.get() == 1 => Err("no vote: waiting for peers to check its disk".into()),
            (0, _) if self.standby.get() == 0 => Err("no vote: still catching up, or not a member".into()),
            _ if self.has_primary.get() == 0 => Err("it hears from no primary".into()),
            (0, _) => Ok("standby".into()),
            (_, 0) => Ok("voter".into()),
            _ => Ok("leader".into()),
        }
    }
}
