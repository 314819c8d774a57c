//! `synod finish-upgrade`.
//!
//! Asking the members first keeps the cluster whole, but safety does not rest on it: one that goes back to an
//! older release just after it has answered stops when it meets the new level.

use std::time::Duration;

use anyhow::{Context, Result, bail};

use super::Target;
use crate::remote::{ANSWER_WITHIN, ClusterReport};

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
