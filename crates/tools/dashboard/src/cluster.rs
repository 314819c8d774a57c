//! What is known of one cluster, and the two forms in which the page gets it.

use std::time::{Duration, Instant};

use serde::Serialize;
use synod_remote::{ClusterPoll, ClusterReport, Health, Remote, Role};
use synod_types::MemberId;

use crate::failovers::{FailoverRow, Failovers};
use crate::samples::{Sample, Samples};

/// A report older than this is not shown, so that a stuck poll cannot pass for good health.
const STALE_AFTER: Duration = Duration::from_secs(10);
/// How many of its failovers a cluster adds to the fleet's list.
const FAILOVERS_IN_SUMMARY: usize = 3;

pub struct Cluster {
    name: String,
    latest: Option<(Instant, ClusterReport)>,
    members: Vec<Member>,
    samples: Samples,
    failovers: Failovers,
}

/// A cluster as the fleet's page shows it.
#[derive(Serialize)]
pub struct Summary {
    name: String,
    /// Unknown before the first poll, and if the last is stale.
    health: Option<Health>,
    /// How many more voters it can lose and still take writes.
    spare_votes: Option<usize>,
    /// Whether it is known to have no backup at all.
    lacks_backup: bool,
    advice: Vec<String>,
    members: Vec<Member>,
    rate: Option<f64>,
    failovers: Vec<FailoverRow>,
}

#[derive(Clone, Serialize)]
struct Member {
    id: MemberId,
    role: Role,
    zone: Option<String>,
    trouble: Option<String>,
}

/// A cluster as its own page shows it.
#[derive(Serialize)]
pub struct Detail {
    #[serde(flatten)]
    summary: Summary,
    /// What `synod status --json` gives.
    status: Option<ClusterReport>,
    samples: Vec<Sample>,
}

impl Cluster {
    pub fn new(name: String) -> Self {
        let (samples, failovers) = Default::default();
        Self { name, latest: None, members: Vec::new(), samples, failovers }
    }

    /// Takes in a poll that `began` then.
    pub fn record(&mut self, began: Instant, remote: &Remote, poll: &ClusterPoll, report: ClusterReport) {
        self.members.clear();
        self.members.extend(report.members.iter().map(|member| Member {
            id: member.id,
            role: member.role,
            zone: poll.0.get(&member.id).and_then(|seen| remote.zone(&seen.addresses)).map(String::from),
            trouble: member.trouble(),
        }));
        for (witness, seen) in poll.members() {
            seen.log.iter().flat_map(|log| &log.failovers).for_each(|it| self.failovers.add(witness, *it));
        }
        self.samples.add(began, poll, &report);
        self.latest = Some((began, report));
    }

    /// Takes in the report on a cluster that could not be polled.
    pub fn record_unusable(&mut self, report: ClusterReport) {
        self.members.clear();
        self.latest = Some((Instant::now(), report));
    }

    fn report(&self) -> Option<&ClusterReport> {
        self.latest.as_ref().filter(|(at, _)| at.elapsed() < STALE_AFTER).map(|(_, report)| report)
    }

    pub fn summary(&self) -> Summary {
        let report = self.report();
        let members = if report.is_some() { self.members.clone() } else { Vec::new() };
        Summary {
            name: self.name.clone(),
            health: report.map(|report| report.health),
            spare_votes: report.and_then(|report| report.survives?.votes),
            lacks_backup: report.is_some_and(lacks_backup),
            advice: report.map(|report| report.advice.clone()).unwrap_or_default(),
            rate: self
                .samples
                .all()
                .next_back()
                .and_then(|sample| sample.rate)
                .filter(|_| !members.is_empty()),
            members,
            failovers: self.failovers.newest_first().take(FAILOVERS_IN_SUMMARY).collect(),
        }
    }

    pub fn detail(&self) -> Detail {
        Detail {
            summary: Summary { failovers: self.failovers.newest_first().collect(), ..self.summary() },
            status: self.report().cloned(),
            samples: self.samples.all().copied().collect(),
        }
    }
}

/// Archives are known only if a log node answers, as is the lease period.
fn lacks_backup(report: &ClusterReport) -> bool {
    report.lease_ms.is_some() && report.archives.iter().all(|archive| archive.backup_age_seconds.is_none())
}

impl Summary {
    /// Lower is more urgent: those without writes, the degraded by how near they are to that, the unknown, and
    /// healthy ones with a warning.
    pub fn rank(&self) -> (u8, Option<usize>) {
        match self.health {
            Some(Health::Unavailable) => (0, None),
            Some(Health::Degraded) => (1, self.spare_votes),
            None | Some(Health::Unknown) => (2, None),
            Some(Health::Healthy) if !self.advice.is_empty() => (3, None),
            Some(Health::Healthy) => (4, None),
        }
    }
}
