//! `synod fleet status`.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::commands::status::{or_dash, word};
use crate::layout::Folder;
use crate::remote::{ClusterReport, Health, MemberReport, Remote};

/// One limit for all clusters, which leaves time to start and to print within two seconds.
const ANSWER_WITHIN: Duration = Duration::from_millis(1600);

#[derive(Serialize)]
struct Line {
    cluster: String,
    #[serde(flatten)]
    report: ClusterReport,
}

pub async fn run(fleet: &Path, json: bool) -> Result<()> {
    let deadline = Instant::now() + ANSWER_WITHIN;
    let looks: JoinSet<Line> =
        super::clusters(fleet)?.into_iter().map(|folder| look(folder, deadline)).collect();
    let mut lines = looks.join_all().await;
    lines.sort_by(|a, b| (a.report.health, &a.cluster).cmp(&(b.report.health, &b.cluster)));
    if json {
        say!("{}", serde_json::to_string(&lines)?);
        return Ok(());
    }

    let count =
        |health| format!("{} {}", lines.iter().filter(|it| it.report.health == health).count(), word(health));
    let mut counts = Vec::from([Health::Unavailable, Health::Degraded, Health::Healthy].map(count));
    counts.extend(lines.iter().any(|it| it.report.health == Health::Unknown).then(|| count(Health::Unknown)));
    say!("{} clusters: {}\n", lines.len(), counts.join(", "));
    say!("cluster  health       members  primary       chosen  trouble");
    lines.iter().for_each(|line| say!("{}", line.row().trim_end()));
    if let Some(worst) = lines.first().filter(|line| line.report.health != Health::Healthy) {
        say!("\n`synod status --dir {}` says what to do.", fleet.join(&worst.cluster).display());
    }
    Ok(())
}

impl Line {
    fn row(&self) -> String {
        let Self { cluster, report: ClusterReport { members, primary, health, router_error, .. } } = self;
        let trouble = |member: &MemberReport| Some(format!("{} is {}", member.id, member.trouble()?));
        let mut trouble: Vec<String> = members.iter().filter_map(trouble).collect();
        let well = format!("{}/{}", members.len() - trouble.len(), members.len());
        trouble.extend(router_error.iter().map(|why| format!("the router: {why}")));
        trouble.extend((self.report.has_lost_routers && router_error.is_none()).then(|| "no router".into()));
        let chosen = or_dash(members.iter().filter_map(|member| member.chosen).max());
        let (health, primary, trouble) = (word(health), or_dash(*primary), trouble.join("; "));
        format!("{cluster:<7}  {health:<11}  {well:<7}  {primary:<7}  {chosen:>11}  {trouble}")
    }
}

/// One cluster's unreadable file must not hide the state of all the others.
async fn look(folder: Folder, deadline: Instant) -> Line {
    let report = match Remote::load(&folder.admin_file()) {
        Ok(remote) => {
            let limit = deadline.saturating_duration_since(Instant::now());
            remote.with_router(limit, remote.quick_report(limit)).await
        }
        Err(error) => ClusterReport::of_unusable(&error),
    };
    Line { cluster: folder.path().file_name().unwrap_or_default().to_string_lossy().into(), report }
}
