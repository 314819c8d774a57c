//! `synod member force`: the one command that can lose an acknowledged commit.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use synod_types::{MemberId, Position};

use super::Target;
use crate::layout::Process;
use crate::remote::{Report, Survey};

/// Longer than usual: a member that is merely slow must not be given up.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Accept the loss without being asked
    #[arg(long)]
    yes: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = args.target.remote()?;
    let (keep, lost) = assess(&remote.survey(ANSWER_WITHIN).await, true)?;
    ensure!(args.yes || is_confirmed()?, "nothing was changed; to accept the loss, repeat with --yes");

    // The operator may have thought for a long time, and a member may have come back meanwhile.
    let survey = remote.survey(ANSWER_WITHIN).await;
    ensure!(assess(&survey, false)?.0 == keep, "the members that answer have changed: run this again");
    if let Some(folder) = args.target.folder()? {
        for &member in lost.iter().filter(|member| folder.members().contains(member)) {
            folder.stop(&Process::of(member)).await?;
            for kept in folder.set_data_aside(member)? {
                say!("Member {member}'s data is set aside, as {}.", kept.display());
            }
        }
    }
    let forced = tokio::time::timeout(PATIENCE, survey.best_log_node()?.0.force(keep.clone())).await;
    let view = forced.context("there was no answer: see `synod status` before trying again")??;
    say!("The cluster goes on in epoch {}, with the votes of {}.", view.epoch, list(&keep));
    if !lost.is_empty() {
        say!("Start {} with empty folders to regain their votes, or use `synod member remove`.", list(&lost));
    }
    Ok(())
}

/// Who would be kept and who given up, or why force is the wrong thing.
fn assess(survey: &Survey, is_explained: bool) -> Result<(Vec<MemberId>, Vec<MemberId>)> {
    survey.best_log_node()?;
    let membership = survey.membership().context("no member that answers has a log to go on from")?;
    let report = Report::of(survey);
    let (keep, lost): (Vec<_>, Vec<_>) = report.members.iter().partition(|member| member.log_error.is_none());
    let (present, votes) = (keep.iter().filter(|member| member.voter).count(), membership.voters().count());
    ensure!(
        report.primary.is_none() && present <= votes / 2,
        "{present} of {votes} voters answer, which is a majority: nothing needs forcing; see `synod status`"
    );
    let safe = keep.iter().filter_map(|member| member.chosen).max().unwrap_or_default();
    let [keep, lost] = [keep, lost].map(|members| members.iter().map(|member| member.id).collect::<Vec<_>>());
    if is_explained {
        say!("Only {present} of {votes} voters answer with their disks, so no majority can form.");
        explain(&keep, &lost, safe);
    }
    Ok((keep, lost))
}

fn explain(keep: &[MemberId], lost: &[MemberId], safe: Position) {
    say!("The cluster would go on from the best log of {}.\n", list(keep));
    say!("Safe:        every commit up to position {safe}.");
    say!("May be lost: any later commit, even if it was acknowledged. How many there are cannot be known");
    say!("             from here. Their IDs will read as aborted, and their positions will be used again.");
    if !lost.is_empty() {
        say!("Given up:    {}. If those disks can be brought back, do that instead. Afterwards", list(lost));
        say!("             they must NEVER run again with their data, or there may be two clusters.");
    }
}

fn is_confirmed() -> Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    eprint!("\nType `force` to go on: ");
    Ok(io::stdin().lines().next().transpose()?.is_some_and(|line| line.trim() == "force"))
}

fn list(members: &[MemberId]) -> String {
    let numbers: Vec<String> = members.iter().map(MemberId::to_string).collect();
    format!("member{} {}", if members.len() == 1 { "" } else { "s" }, numbers.join(", "))
}
