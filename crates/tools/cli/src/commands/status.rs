//! `synod status`.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Result, anyhow};
use serde::Serialize;
use synod_types::{Candidacy, MemberKind, Preference};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Target;
use crate::remote::{ANSWER_WITHIN, ClusterReport, Health, MemberReport, in_seconds};

const WATCH_EVERY: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
    /// Print it again every second
    #[arg(long)]
    pub(super) watch: bool,
}

/// What the members say, and what only the configuration knows.
#[derive(Serialize)]
struct Json<'a> {
    #[serde(flatten)]
    report: &'a ClusterReport,
    reader: &'a Option<String>,
    binlog: &'a Option<String>,
    binlog_listens: Option<bool>,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = args.target.remote()?;
    let is_redrawn = args.watch && !args.json && io::stdout().is_terminal();
    loop {
        let next = tokio::time::sleep(WATCH_EVERY);
        let (report, binlog_listens) = tokio::join!(
            remote.with_router(ANSWER_WITHIN, remote.report()),
            listens(remote.binlog.as_deref())
        );
        let text = match &remote.binlog {
            binlog if args.json => serde_json::to_string(&Json {
                report: &report,
                reader: &remote.reader,
                binlog,
                binlog_listens,
            })?,
            Some(address) if binlog_listens == Some(true) => {
                format!("{}\n\nBinlog readers connect to {address}.", describe(&report))
            }
            // It is optional, so this is no alarm.
            Some(address) => format!(
                "{}\n\nThe binlog server at {address} does not answer. Start it if anything reads the binlog.",
                describe(&report)
            ),
            None => describe(&report),
        };
        let written = writeln!(io::stdout(), "{}{text}", if is_redrawn { CLEAR_SCREEN } else { "" });
        if !args.watch || written.is_err() {
            return report.alarm().map_or(Ok(()), |alarm| Err(anyhow!(alarm)));
        }
        next.await;
    }
}

async fn listens(address: Option<&str>) -> Option<bool> {
    Some(matches!(timeout(ANSWER_WITHIN, TcpStream::connect(address?)).await, Ok(Ok(_))))
}

pub fn describe(report: &ClusterReport) -> String {
    let without = if report.health == Health::Unknown {
        "the members' names cannot be looked up"
    } else {
        "no primary"
    };
    let primary = report.primary.map_or(without.into(), |id| format!("member {id} is primary"));
    let lease = report.lease_ms.map(|ms| format!(" in epoch {}, lease {ms} ms", report.epoch));
    let mut lines = vec![
        format!("{}: {primary}{}\n", word(report.health), lease.unwrap_or_default()),
        row([
            "member",
            "role",
            "vote",
            "copy",
            "chosen",
            "applied",
            "lag",
            "log",
            "as primary",
            "build",
            "server",
            "sql",
        ]
        .map(String::from)),
    ];
    lines.extend(report.members.iter().map(member_row));
    lines.extend(report.survives.map(|margin| format!("\n{margin}")));
    lines.extend(report.archives.iter().map(ToString::to_string));
    if !report.advice.is_empty() {
        lines.push(format!("\n{}", report.advice.join("\n")));
    }
    lines.join("\n")
}

fn member_row(member: &MemberReport) -> String {
    row([
        member.id.to_string(),
        word(member.role),
        yes_or_no(member.voter).into(),
        or_dash(member.copy.map(yes_or_no)),
        or_dash(member.chosen),
        or_dash(member.applied),
        or_dash(member.lag_ms.map(in_seconds)),
        or_dash(member.log_bytes.map(|bytes| format!("{} MiB", bytes >> 20))),
        standing(member),
        or_dash(build(member)),
        or_dash(member.server_version.as_ref()),
        or_dash(member.kind.has_store().then_some(&member.sql)),
    ])
}

/// Its release, and the format level that it reads, as in `0.1.0+L4`.
fn build(member: &MemberReport) -> Option<String> {
    let level = member.log_build.iter().chain(&member.store_build).map(|build| build.level).min()?;
    Some(format!("{}+L{level}", member.version()?))
}

/// What makes it more or less likely to be the primary.
fn standing(member: &MemberReport) -> String {
    match member.candidacy {
        _ if member.is_unreached => "unreached".into(),
        _ if member.sick.is_some() => "sick".into(),
        _ if member.kind == MemberKind::Standby => "standby".into(),
        Candidacy { is_drained: true, .. } => "drained".into(),
        Candidacy { preference: Preference::Normal, .. } => "-".into(),
        Candidacy { preference, .. } => word(preference),
    }
}

fn row(
    [id, role, vote, copy, chosen, applied, lag, log, standing, build, server, sql]: [String; 12],
) -> String {
    format!(
        "{id:<6}  {role:<10}  {vote:<4}  {copy:<4}  {chosen:>11}  {applied:>11}  {lag:>9}  {log:>10}  \
         {standing:<10}  {build:<8}  {server:<8}  {sql}"
    )
}

fn yes_or_no(value: bool) -> &'static str {
    if value { "yes" } else { "no" }
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// The word that JSON has for a role or a state of health.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().trim_matches('"').into()
}
