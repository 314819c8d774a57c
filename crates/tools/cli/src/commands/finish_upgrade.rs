//! `synod finish-upgrade`.
//!
//! Asking the members first keeps the cluster whole, but safety does not rest on it: one that goes back to an
//! older release just after it has answered stops when it meets the new level.

use std::time::Duration;

use anyhow::{Context, Result, bail};

use super::Target;
use crate::remote::{ANSWER_WITHIN, ClusterPoll, ClusterReport};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let poll = args.target.remote()?.poll(ANSWER_WITHIN).await;
    let (log, status) = poll.best_log_node()?;
    let report = ClusterReport::of(&poll);
    let wanted = report.newest_level().unwrap_or_default();
    check_accounts(&poll, &report)?;
    if wanted <= status.view.membership.level() {
        say!("The cluster is at format level {} already.", status.view.membership.level());
        return Ok(());
    }
    for member in &report.members {
        let (id, version) = (member.id, member.version().unwrap_or_default());
        match member.readable_level() {
            None => bail!("member {id} does not answer, so it may be too old: start it, or remove it"),
            Some(level) if level < wanted => {
                bail!("member {id} runs {version}, which lacks format level {wanted}: upgrade it first")
            }
            Some(_) => {}
        }
    }
    let raised = tokio::time::timeout(TIMEOUT, log.raise_level(wanted)).await;
    raised.context("no answer in time; it is harmless to try again")??;
    say!("The cluster is at format level {wanted}.");
    Ok(())
}

/// The primary's accounts become everybody's. One that doubts its own does not log them, and so the upgrade would stay half done.
fn check_accounts(poll: &ClusterPoll, report: &ClusterReport) -> Result<()> {
    let doubts = |id| Some(poll.0.get(id)?.store.as_ref().ok()?.doubts_its_accounts);
    let Some(primary) = report.primary.as_ref().filter(|id| doubts(id) == Some(true)) else { return Ok(()) };
    let remedy = match poll.0.keys().find(|id| doubts(id) == Some(false)) {
        Some(other) => format!("run `synod switchover --to {other}` first"),
        None => "no other member that answers knows better, so check its accounts as the runbook says under \
                 \"Finishing an upgrade\""
            .into(),
    };
    bail!(
        "the primary, member {primary}, has replayed statements about accounts, and may have old passwords: {remedy}"
    )
}
