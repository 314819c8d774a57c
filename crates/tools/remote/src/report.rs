//! What `synod status` says, worked out from polls. `--json` prints these types as they are.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use synod_runtime::admin::StoreStatus;
use synod_runtime::{Dispute, Holdup, Throttling, Verdict};
use synod_types::{Build, Candidacy, Epoch, Level, MemberId, MemberKind, Position, Readiness, Symptom};

use super::{
    ANSWER_WITHIN, ArchiveReport, ClusterPoll, Difference, Disks, Margin, Obstacle, PolledMember, Remote,
    advice, differences, disks, disputes, expiry, in_seconds, margin, versions, writes,
};

/// The time between two polls, and the second one's limit. Together with the first poll that makes 1.7 s
/// at most.
const SECOND_POLL: Duration = Duration::from_millis(600);

/// The state of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterReport {
    /// The highest epoch that any log node knows to be open.
    pub epoch: Epoch,
    /// The member that takes writes.
    pub primary: Option<MemberId>,
    /// The database engine; unknown if no store answers.
    pub engine: Option<String>,
    /// The lease period; unknown if no log node answers.
    pub lease_ms: Option<u64>,
    /// The formats in use; unknown if no log node answers.
    pub format_level: Option<Level>,
    /// All of it in one word.
    pub health: Health,
    /// Whether it has a primary and other voters, of which none could take over within a lease period.
    #[serde(default)]
    pub lacks_successor: bool,
    /// How many more failures it can take. Unknown if not every member was asked.
    pub survives: Option<Margin>,
    /// The members, in order.
    pub members: Vec<MemberReport>,
    /// The places that hold its backups and its archived log.
    pub archives: Vec<ArchiveReport>,
    /// Where members are known to hold different rows.
    #[serde(default)]
    pub differences: Vec<Difference>,
    /// The records that some stores cannot apply.
    #[serde(default)]
    pub disputes: Vec<Dispute>,
    /// Why the router gave no answer, if it was asked.
    #[serde(default)]
    pub router_error: Option<String>,
    /// Whether the log nodes that answer have had a router, and have none now.
    #[serde(default)]
    pub has_lost_routers: bool,
    /// What is wrong and what to do about it, the most urgent first.
    pub advice: Vec<String>,
}

/// How well a cluster is, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// It takes no writes, or holds them up.
    Unavailable,
    /// It cannot be asked, because the members' names cannot be looked up.
    Unknown,
    /// It takes writes, but some member is down, behind, sick, short of disk or without its vote, or members differ.
    Degraded,
    /// Every member votes and is up to date.
    Healthy,
}

/// The state of a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberReport {
    /// Its number.
    pub id: MemberId,
    /// What it is for.
    #[serde(default)]
    pub kind: MemberKind,
    /// What it does now.
    pub role: Role,
    /// Whether it has a vote, and is not waiting to cast it.
    pub voter: bool,
    /// Whether it alone could rebuild every commit, from its flushed store and its log.
    pub copy: Option<bool>,
    /// Set while its disk may be old, as after a reboot: the members that it has yet to hear from.
    pub awaited: Option<Vec<MemberId>>,
    /// What makes it much slower than a majority, or did when it lately handed over for that.
    pub sick: Option<Symptom>,
    /// Whether its store is ready, and yet some router cannot reach its SQL port.
    #[serde(default)]
    pub is_unreached: bool,
    /// How far its time of day is ahead of the other members', if it is far from theirs.
    pub clock_ahead_seconds: Option<i64>,
    /// Whether an operator prefers it as the primary, or has barred or drained it.
    #[serde(flatten)]
    pub candidacy: Candidacy,
    /// Its SQL address.
    pub sql: String,
    /// The last position that its log node knows to be chosen.
    pub chosen: Option<Position>,
    /// The last position that its store has applied.
    pub applied: Option<Position>,
    /// How many chosen transactions its store has yet to apply.
    pub lag: Option<u64>,
    /// How long the oldest of them has been chosen.
    pub lag_ms: Option<u64>,
    /// Whether it could take over within a lease period.
    #[serde(default)]
    pub ready: bool,
    /// Set while it is a primary on which no commit completes.
    pub holdup: Option<Holdup>,
    /// Whether it is a primary that is slowing down for its replicas.
    #[serde(default)]
    pub is_paced: bool,
    /// Whether its store is running a schema change.
    #[serde(default)]
    pub is_changing_schema: bool,
    /// The tables that its store cannot read, each with the error.
    #[serde(default)]
    pub unreadable: BTreeMap<String, String>,
    /// Whether it is a replica that lets no client in yet.
    #[serde(default)]
    pub refuses_logins: bool,
    /// Whether its store reaches its log node, and that reaches a leader.
    pub in_touch: bool,
    /// The size of its log's files.
    pub log_bytes: Option<u64>,
    /// How full its disks are.
    pub disks: Disks,
    /// What its log node runs.
    pub log_build: Option<Build>,
    /// What its store runs.
    pub store_build: Option<Build>,
    /// The release of its database server.
    #[serde(default)]
    pub server_version: Option<String>,
    /// Why its log node gave no answer.
    pub log_error: Option<String>,
    /// Why its store gave no answer.
    pub store_error: Option<String>,
    /// How it is catching up, if it is.
    pub progress: Option<CatchUpProgress>,
    /// What it waits for, if that may not come.
    pub obstacle: Option<Obstacle>,
}

/// What a member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It takes writes.
    Primary,
    /// It serves reads.
    Replica,
    /// It has no store, and its log node runs.
    #[serde(rename = "log-only")]
    LogOnly,
    /// It runs, but serves nothing yet.
    Recovering,
    /// Its log node, its store or both gave no answer.
    Down,
}

/// How far a member has got with catching up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatchUpProgress {
    /// What it is doing.
    pub task: String,
    /// How much is done: bytes where they are known, or else transactions.
    pub done: u64,
    /// Out of how much.
    pub total: u64,
    /// At the present pace; unknown while the gap is not closing.
    pub seconds_left: Option<u64>,
    /// Whether the gap shrank between two polls. It is unknown after only one.
    pub is_closing: Option<bool>,
}

impl Remote {
    /// The cluster's state, within two seconds whatever its members do.
    pub async fn report(&self) -> ClusterReport {
        let began = Instant::now();
        let poll = self.poll_within(ANSWER_WITHIN).await;
        let first = ClusterReport::of(&poll);
        let first_took = began.elapsed();
        if first_took < ANSWER_WITHIN && first.members.iter().all(|member| member.progress.is_none()) {
            return first;
        }
        // Poll again, because a rate needs two samples, and a frozen primary may have been replaced while
        // the first poll waited for it.
        tokio::time::sleep(SECOND_POLL.saturating_sub(first_took)).await;
        let between = began.elapsed();
        let poll = self.poll_within(SECOND_POLL).await;
        ClusterReport::after(&first, between, &poll)
    }
}

impl ClusterReport {
    /// What a poll shows, with the pace of catching up since a report that was made `elapsed` before it.
    pub(crate) fn after(earlier: &Self, elapsed: Duration, poll: &ClusterPoll) -> Self {
        let mut members: Vec<_> = poll.members().map(|(id, seen)| MemberReport::of(id, seen, poll)).collect();
        for member in &mut members {
            let before = earlier.member(member.id).and_then(|member| member.progress.as_ref());
            if let (Some(before), Some(now)) = (before, &mut member.progress) {
                now.estimate(before, elapsed);
            }
        }
        Self::with(poll, members)
    }

    /// What one poll shows.
    pub fn of(poll: &ClusterPoll) -> Self {
        Self::with(poll, poll.members().map(|(id, seen)| MemberReport::of(id, seen, poll)).collect())
    }

    fn with(poll: &ClusterPoll, members: Vec<MemberReport>) -> Self {
        let best = poll.best_log_node().ok().map(|(_, status)| status);
        let primary = members.iter().find(|member| member.role == Role::Primary).map(|member| member.id);
        let votes = poll.membership().map_or(members.len(), |membership| membership.voters().count());
        let format_level = best.map(|status| status.view.membership.level());
        let margin = Margin::of(poll, votes, &members);
        let archives = best.map(ArchiveReport::all).unwrap_or_default();
        let differences = Difference::all(poll);
        let disputes = poll.disputes();
        let health = match primary {
            None if poll.lacks_names() => Health::Unknown,
            None => Health::Unavailable,
            Some(_) if disputes.iter().any(|it| it.verdict == Verdict::Deadlocked) => Health::Unavailable,
            Some(_) if members.iter().any(|it| it.disks.throttling == Some(Throttling::Refused)) => {
                Health::Unavailable
            }
            Some(_) if members.iter().any(|member| member.holdup.is_some()) => Health::Unavailable,
            Some(_) if best.is_some_and(|status| status.is_out_of_reach) => Health::Unavailable,
            Some(_) if !differences.is_empty() => Health::Degraded,
            Some(_) if !disputes.is_empty() => Health::Degraded,
            Some(_) if margin.is_short_of_copies(votes) => Health::Degraded,
            Some(_) if members.iter().any(|member| member.sick.is_some() || member.is_unreached) => {
                Health::Degraded
            }
            Some(_) if members.iter().all(MemberReport::is_healthy) => Health::Healthy,
            Some(_) => Health::Degraded,
        };
        Self {
            epoch: poll.epoch(),
            engine: poll.members().find_map(|(_, seen)| Some(seen.store.as_ref().ok()?.engine.clone())),
            lease_ms: best.map(|status| status.view.lease.as_millis() as u64),
            format_level,
            advice: [
                differences.iter().map(Difference::advice).collect(),
                disputes.iter().map(disputes::advice).collect(),
                disks::advice(&members),
                writes::advice(votes, &members),
                match health {
                    Health::Unknown => vec![advice::ON_NAMES.into()],
                    _ => advice::on(primary, votes, &members),
                },
                Vec::from_iter(best.and(margin.advice(&members))),
                Vec::from_iter(margin::on_log_only(poll, &members)),
                archives.iter().filter_map(ArchiveReport::advice).collect(),
                differences::on_kept_rows(poll),
                Vec::from_iter(expiry::warning(poll)),
                Vec::from_iter(versions::advice(format_level, &members)),
            ]
            .concat(),
            primary,
            health,
            lacks_successor: writes::lacks_successor(votes, &members),
            archives,
            differences,
            disputes,
            router_error: None,
            has_lost_routers: poll.members().filter_map(|(_, seen)| seen.log.as_ref().ok()?.routers).max()
                == Some(0),
            survives: best.map(|_| margin),
            members,
        }
    }

    /// The report on a cluster that cannot be asked, because its files cannot be used.
    pub fn of_unusable(error: &anyhow::Error) -> Self {
        Self { advice: vec![format!("{error:#}")], ..Self::of(&ClusterPoll(Default::default())) }
    }

    /// What needs an operator at once, if anything does. `synod status` then exits with 1.
    pub fn alarm(&self) -> Option<&'static str> {
        if !self.differences.is_empty() {
            Some("members are known to differ")
        } else if !self.disputes.is_empty() {
            Some("not all members can apply the log")
        } else if self.holdup().is_some() {
            Some("writes are held up")
        } else if self.router_error.is_some() {
            Some("the router does not answer")
        } else if self.health == Health::Unknown {
            Some("the members' names cannot be looked up")
        } else if self.health == Health::Unavailable {
            Some("the cluster takes no writes")
        } else if self.members.iter().any(|member| !member.unreadable.is_empty()) {
            Some("a table cannot be read")
        } else if self.lacks_successor {
            Some("no member could take over")
        } else {
            None
        }
    }

    /// Set while no commit completes on the primary.
    pub fn holdup(&self) -> Option<Holdup> {
        self.members.iter().find_map(|member| member.holdup)
    }

    /// One member's part.
    pub fn member(&self, id: MemberId) -> Option<&MemberReport> {
        self.members.iter().find(|member| member.id == id)
    }
}

impl MemberReport {
    fn of(id: MemberId, seen: &PolledMember, poll: &ClusterPoll) -> Self {
        let (log, store) = (seen.log.as_ref().ok(), seen.store.as_ref().ok());
        let (head, kind) = (poll.head(), poll.kind(id));
        let voter = match (poll.membership(), log) {
            (Some(membership), Some(log)) => log.voter && membership.is_voter(log.node),
            (Some(membership), None) => membership.get(id).is_some_and(|member| member.vote.is_some()),
            (None, log) => log.is_none_or(|log| log.voter),
        };
        let obstacle = Obstacle::of(id, seen, poll);
        let awaited = log.and_then(|log| log.awaited.clone());
        let sick = poll.best_log_node().map_or(&[][..], |(_, status)| &status.sick);
        let clocks = poll.best_log_node().map_or(&[][..], |(_, status)| &status.wrong_clocks);
        let (role, readiness) = (role(id, seen, poll), readiness(id, seen, poll));
        let lease = log.map_or(Duration::MAX, |log| log.view.lease);
        let is_behind = role != Role::Primary && readiness.is_some_and(|it| it.lag >= lease);
        let primary = store.filter(|_| role == Role::Primary);
        let report = Self {
            id,
            kind,
            role,
            voter: voter && awaited.is_none(),
            copy: None,
            awaited,
            sick: sick.iter().find(|(member, _)| *member == id).map(|&(_, symptom)| symptom),
            is_unreached: poll.best_log_node().is_ok_and(|(_, status)| status.unreached.contains(&id)),
            clock_ahead_seconds: clocks.iter().find(|(member, _)| *member == id).map(|&(_, ahead)| ahead),
            candidacy: poll.membership().map(|membership| membership.candidacy(id)).unwrap_or_default(),
            sql: seen.addresses.sql.clone(),
            chosen: log.map(|log| log.chosen),
            applied: store.map(|store| store.applied),
            lag: store.map(|store| head.since(store.applied)),
            lag_ms: readiness.map(|it| it.lag.as_millis() as u64),
            ready: role == Role::Replica && readiness.is_some_and(|it| it.is_ready),
            holdup: primary.and_then(|store| store.holdup),
            is_paced: primary.is_some_and(|store| store.is_paced),
            is_changing_schema: store.is_some_and(|store| store.is_changing_schema),
            unreadable: store.map(|store| store.unreadable.clone()).unwrap_or_default(),
            refuses_logins: store.is_some_and(|store| store.refuses_logins),
            in_touch: log
                .is_some_and(|log| log.leader.is_some() && (log.store.is_some() || !kind.has_store()))
                && !matches!(obstacle, Some(Obstacle::NoLeader | Obstacle::CutOff)),
            log_bytes: log.map(|log| log.history.bytes),
            disks: Disks::of(seen),
            log_build: log.map(|log| log.build.clone()),
            store_build: store.map(|store| store.build.clone()),
            server_version: store.and_then(|store| store.server_version.clone()),
            log_error: seen.log.clone().err(),
            store_error: seen.store.clone().err().filter(|_| kind.has_store()),
            progress: CatchUpProgress::of(seen, poll, is_behind),
            obstacle,
        };
        Self { copy: margin::holds_a_copy(poll, &report), ..report }
    }

    /// What is wrong with it, in a word or a few.
    pub fn trouble(&self) -> Option<String> {
        Some(match (self.role, &self.progress) {
            _ if self.is_unreached => "out of a router's reach".into(),
            _ if self.is_healthy() => return self.sick.map(|symptom| format!("sick: {symptom}")),
            (Role::Down, _) => "down".into(),
            _ if let Some(holdup) = self.holdup => format!("holding up writes ({})", holdup.cause),
            _ if !self.unreadable.is_empty() => "unable to read a table".into(),
            (_, Some(progress)) => self.describe_lag(progress),
            (Role::Recovering, _) => "recovering".into(),
            _ if self.lacks_vote() => "without a vote".into(),
            _ if !self.in_touch => "out of touch".into(),
            _ if self.disks.is_full() => "out of disk".into(),
            _ if self.refuses_logins => "refusing logins".into(),
            (Role::Primary, _) => "holding writes back".into(),
            _ => "not ready to take over".into(),
        })
    }

    /// How far it is behind, and what it is doing about that, to follow "Member 2 is".
    pub fn describe_lag(&self, progress: &CatchUpProgress) -> String {
        let doing =
            if self.is_changing_schema { "running a schema change".into() } else { progress.to_string() };
        match self.lag_ms {
            Some(lag_ms) if !self.ready => format!("{} behind, and {doing}", in_seconds(lag_ms)),
            _ => doing,
        }
    }

    /// Whether it is meant to vote, and does not.
    pub fn lacks_vote(&self) -> bool {
        self.kind.may_vote() && !self.voter
    }

    /// Whether it does all that its kind is for, and is up to date.
    pub fn is_healthy(&self) -> bool {
        let serves = match self.kind {
            MemberKind::Full => self.role == Role::Primary || self.ready,
            MemberKind::LogOnly => self.role == Role::LogOnly,
            MemberKind::Standby => self.role == Role::Replica,
        };
        serves
            && self.holdup.is_none()
            && self.unreadable.is_empty()
            && !self.refuses_logins
            && !self.lacks_vote()
            && self.in_touch
            && self.progress.is_none()
            && !self.disks.is_full()
            && self.disks.throttling.is_none()
    }
}

/// The leader knows best, since a member that is cut off cannot tell what it lacks.
fn readiness(id: MemberId, seen: &PolledMember, poll: &ClusterPoll) -> Option<Readiness> {
    let by_leader = poll.best_log_node().ok().and_then(|(_, status)| status.readiness_of(id));
    by_leader.or_else(|| seen.log.as_ref().ok()?.readiness_of(id))
}

/// A deposed primary may not know it yet, so its word counts only in the highest epoch seen.
fn role(id: MemberId, seen: &PolledMember, poll: &ClusterPoll) -> Role {
    if seen.log.is_ok() && !poll.kind(id).has_store() {
        return Role::LogOnly;
    }
    let (Ok(log), Ok(store), Ok((_, best))) = (&seen.log, &seen.store, poll.best_log_node()) else {
        return Role::Down;
    };
    let holds_lease = log.view.epoch == best.view.epoch && log.view.primary == Some(id);
    match store.role {
        synod_runtime::Role::Primary if holds_lease => Role::Primary,
        synod_runtime::Role::Replica => Role::Replica,
        _ => Role::Recovering,
    }
}

impl CatchUpProgress {
    fn of(seen: &PolledMember, poll: &ClusterPoll, is_behind: bool) -> Option<Self> {
        let head = poll.head();
        let (log, store) = (seen.log.as_ref().ok()?, seen.store.as_ref().ok());
        let task = |task: &str, done, total| Self {
            task: task.into(),
            done,
            total,
            seconds_left: None,
            is_closing: None,
        };
        let reported = |name, job: synod_runtime::Progress| Self {
            seconds_left: job.time_left.map(|left| left.as_secs()),
            ..task(name, job.done, job.total)
        };
        if let Some(rebuild) = store.and_then(|store| store.rebuild) {
            return Some(reported("copying a checkpoint", rebuild));
        }
        if let Some(store) = store.filter(|_| is_behind) {
            if poll.disputes().iter().any(|it| it.stopped.contains(&log.node.member)) {
                return Some(task("waiting at a record that it cannot apply", 0, 0));
            }
            let stores = || poll.members().filter_map(|(_, seen)| seen.store.as_ref().ok());
            let is_running_next = |other: &StoreStatus| {
                other.role == synod_runtime::Role::Primary
                    && other.is_changing_schema
                    && other.applied == store.applied
            };
            if !store.is_changing_schema && stores().any(is_running_next) {
                return Some(task("waiting for the result of a schema change", 0, 0));
            }
        }
        // The store can apply only what its log node has, so its lag is the measure of the whole.
        if let Some(store) = store.filter(|_| is_behind) {
            // In bytes where it can be, since a million payments may weigh less than one bulk update.
            let logs = poll.0.values().filter_map(|seen| seen.log.as_ref().ok());
            if let Some(left) = logs.filter_map(|log| log.history.bytes_after(store.applied)).max() {
                let seconds_left = store.catch_up.and_then(|job| job.time_left).map(|left| left.as_secs());
                return Some(Self {
                    seconds_left,
                    ..task("catching up", store.catch_up_bytes, store.catch_up_bytes + left)
                });
            }
            let from_outside = || task("catching up", store.applied.0, head.0);
            return Some(store.catch_up.map_or_else(from_outside, |job| reported("catching up", job)));
        }
        // Old entries that its own store has no need of are fetched only for members that lag.
        let flushed = match poll.kind(log.node.member).has_store() {
            true => log.holdings.flushed,
            false => {
                poll.0.values().filter_map(|seen| Some(seen.log.as_ref().ok()?.history.trimmed)).max()?
            }
        };
        if flushed >= log.history.whole_after {
            return None;
        }
        let kept = log.chosen.since(log.history.trimmed).max(log.history.missing);
        (log.history.missing > 0).then(|| task("filling its log", kept - log.history.missing, kept))
    }

    /// Whether there is nothing for the member itself to do.
    pub(crate) fn is_waiting(&self) -> bool {
        self.task.starts_with("waiting")
    }

    fn estimate(&mut self, before: &Self, elapsed: Duration) {
        let left = |progress: &Self| progress.total.saturating_sub(progress.done);
        let closed = left(before).saturating_sub(left(self));
        self.is_closing = (self.task == before.task).then_some(closed > 0);
        if self.is_closing == Some(false) {
            // The store's own estimate is an average, which stays hopeful long after it has stalled.
            self.seconds_left = None;
        } else if self.is_closing == Some(true) && self.seconds_left.is_none() {
            self.seconds_left =
                Some((elapsed.as_secs_f64() * left(self) as f64 / closed as f64).ceil() as u64);
        }
    }
}

impl std::fmt::Display for CatchUpProgress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.is_waiting() {
            return f.write_str(&self.task);
        }
        write!(f, "{}, {}% done", self.task, u128::from(self.done) * 100 / u128::from(self.total.max(1)))?;
        let Some(seconds) = self.seconds_left else { return Ok(()) };
        write!(f, ", about {} left", humantime::format_duration(Duration::from_secs(seconds.max(1))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_goes_by_how_fast_the_gap_closes() {
        let after_a_second = |done, total| {
            let at = |done, total| CatchUpProgress {
                task: "catching up".into(),
                done,
                total,
                seconds_left: None,
                is_closing: None,
            };
            let mut now = at(done, total);
            now.estimate(&at(0, 9_100), Duration::from_secs(1));
            now.to_string()
        };
        assert_eq!(after_a_second(1_000, 10_000), "catching up, 10% done, about 1m 30s left");
        assert_eq!(after_a_second(1_000, 20_000), "catching up, 5% done");
    }
}
