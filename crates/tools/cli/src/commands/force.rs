//! `synod member force`: going on without a majority, which can lose acknowledged commits.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use synod_net::revocation_list;
use synod_types::{Epoch, EpochStart, MemberId, Recovery, Revocations, StoreState, Survivor, TxnId};
use tokio::time::timeout;

use super::Target;
use crate::layout::{Folder, Process, record_forced_beside};
use crate::remote::{ClusterPoll, Remote, list};

/// Longer than usual: a member that is merely slow must not be given up.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(60);
const IDS_PER_LINE: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Accept the loss without being asked
    #[arg(long)]
    yes: bool,
    /// Go on even though a store holds, or may hold, commits that the forced log lacks
    // It lets a forced recovery go on past such a store. It is off because that may hold the last copy of acknowledged
    // commits. Use it only if the store cannot be brought back, or its rows adopted. The gain was not measured. See
    // journal/bugs/force-throws-away-the-survivors-commits.md.
    #[arg(long)]
    give_up_rows: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = args.target.remote()?;
    let poll = remote.poll(ANSWER_WITHIN).await;
    check_logs(&poll, &plan(&poll).await?).await?;
    let recovery = plan(&poll).await?;
    explain(&recovery);
    check_stores(&args, &poll, &recovery)?;
    ensure!(args.yes || is_confirmed("force")?, "nothing was changed; to accept the loss, repeat with --yes");

    // The operator may have thought for a long time, and a member may have come back meanwhile.
    let poll = remote.poll(ANSWER_WITHIN).await;
    let again = plan(&poll).await?;
    let end = |it: &Recovery| it.safe.0 + it.in_doubt.len() as u64;
    let is_same = again.keep == recovery.keep && end(&again) == end(&recovery) && again.safe >= recovery.safe;
    ensure!(is_same, "the members that answer have changed: run this again");
    check_stores(&args, &poll, &again)?;

    let keep = kept(&recovery);
    let forced = timeout(TIMEOUT, poll.0[&again.source].client.force(keep.clone())).await;
    let view = forced.context("there was no answer: see `synod status` before trying again")??;
    say!("The cluster goes on in epoch {}, with the votes of {}.", view.epoch, list(&keep));
    if let Some(folder) = args.target.folder()? {
        revoke_votes(&folder, &recovery.give_up).await?;
    }
    record(&args.target, &remote, view.epoch_to_record())
        .context("the recovery is done, but is not recorded here")?;
    if !recovery.give_up.is_empty() {
        say!("Start {} again, one member at a time, or use `synod member remove`.", list(&recovery.give_up));
    }
    Ok(())
}

/// Keeps commands, and routers that start anew, from the members that were given up.
fn record(target: &Target, remote: &Remote, epoch: Epoch) -> Result<()> {
    let Some(ca) = remote.credentials.authority_file() else { return Ok(()) };
    record_forced_beside(&ca, epoch)?;
    if let Some(folder) = target.folder()? {
        folder.record_revocations(&Revocations::default())?;
    }
    let file = revocation_list::forced_beside(&ca);
    say!("Copy {} into the tls folders of the routers and of other operators.", file.display());
    Ok(())
}

/// Asks every log node that is up what it holds, and decides from that and from what its store said.
async fn plan(poll: &ClusterPoll) -> Result<Recovery> {
    // Members that an earlier recovery gave up may be all that is left.
    if poll.0.values().all(|polled| polled.log.is_err()) {
        poll.best_log_node()?;
    }
    let mut survivors = Vec::new();
    for (member, polled) in poll.0.iter().filter(|(_, polled)| polled.log.is_ok()) {
        let answer = timeout(ANSWER_WITHIN, polled.client.survivor()).await.ok().and_then(Result::ok);
        let survivor =
            answer.with_context(|| format!("member {member} has stopped answering: run this again"))?;
        let store = polled.store.as_ref().ok().map(|it| StoreState { applied: it.tip, flushed: it.flushed });
        survivors.push(Survivor { store, ..survivor });
    }
    // A view does not show a rival that has yet to save its epoch as chosen, or that runs an earlier build.
    let views = poll.0.values().filter_map(|polled| Some(&polled.log.as_ref().ok()?.view));
    let in_use = views.map(|view| view.recovery_in_use).max().unwrap_or_default();
    survivors.retain(|it| !has_outbid(&it.log.epochs, in_use));
    let mut recovery = Recovery::plan(&survivors)?;
    // A store may well outlive its log node, and its member may have joined after the best log ends.
    let source = survivors.iter().find(|it| it.node.member == recovery.source).expect("it is a survivor");
    let keep = kept(&recovery);
    for (&member, polled) in poll.0.iter().filter(|(member, _)| !keep.contains(member)) {
        let tip = polled.store.as_ref().ok().map(|store| store.tip).or(polled.rival_rows);
        recovery
            .stores_ahead
            .extend(tip.filter(|&tip| !source.log.includes(tip)).map(|tip| (member, tip.position)));
    }
    Ok(recovery)
}

/// Whether a log with that epoch table has gone on to a higher epoch without `recovery`, and without any later one.
fn has_outbid(rows: &[EpochStart], recovery: Epoch) -> bool {
    let (before, since) = rows.split_at(rows.partition_point(|row| row.epoch < recovery));
    !before.is_empty() && !since.is_empty() && !since.iter().any(|row| row.epoch.can_be_forced())
}

/// Commits that are still at hand are not given up with the same word as those that are gone.
fn check_stores(args: &Args, poll: &ClusterPoll, recovery: &Recovery) -> Result<()> {
    if args.give_up_rows {
        return Ok(());
    }
    if let Some((member, reaches)) = recovery.stores_ahead.iter().max_by_key(|(_, reaches)| reaches) {
        bail!(
            "nothing was changed: member {member}'s store holds commits up to position {reaches} that would be lost. To keep \
             them, stop that store, and give its folder to `synod init --adopt`. To lose them, repeat with --give-up-rows"
        );
    }
    let silent = Vec::from_iter(kept(recovery).into_iter().filter(|member| poll.0[member].store.is_err()));
    ensure!(
        silent.is_empty(),
        "nothing was changed: the store of {} does not answer, and may hold commits that are in no log. Start it, or \
         repeat with --give-up-rows",
        list(&silent)
    );
    Ok(())
}

/// Has the kept members read the log files that `draft` counts on, so that the next plan knows of any damage.
async fn check_logs(poll: &ClusterPoll, draft: &Recovery) -> Result<()> {
    say!("Checking the log files after position {}.", draft.flushed);
    for member in kept(draft) {
        let checked = poll.0[&member].client.check_log(draft.flushed).await;
        checked.with_context(|| format!("member {member} could not check its log"))?;
    }
    Ok(())
}

fn explain(recovery: &Recovery) {
    let Recovery { source, give_up, safe, in_doubt, stores_ahead, .. } = recovery;
    // First, because there may be thousands, and the rest must stay on the screen.
    if !in_doubt.is_empty() {
        say!("Transactions in doubt:");
        for ids in in_doubt.chunks(IDS_PER_LINE) {
            say!("    {}", ids.iter().map(TxnId::to_string).collect::<Vec<_>>().join(" "));
        }
        say!("");
    }
    say!("No majority can form. The cluster would go on with {},", list(&kept(recovery)));
    say!("from the log of member {source}.\n");
    say!("Safe:        every commit up to position {safe}. The kept stores and logs hold them all.");
    if !in_doubt.is_empty() {
        say!(
            "In doubt:    the {} listed above will be COMMITTED. Their clients may have been told",
            in_doubt.len()
        );
        say!("             that they were refused, and have paid again. Keep the list, and check each.");
    }
    say!("May be lost: any later commit, even if it was acknowledged. How many there are cannot be known");
    say!("             from here. Their IDs will read as aborted, and their positions will be used again.");
    for (member, reaches) in stores_ahead {
        say!(
            "Lost:        member {member}'s store holds commits, as far as position {reaches}, that are in no log."
        );
        say!("             It will keep those rows in `store/diverged-*`, and be rebuilt.");
    }
    if !give_up.is_empty() {
        say!("Given up:    {}. If those disks can be brought back, do that instead. Any two", list(give_up));
        say!("             that run out of reach of the kept members may form a second cluster.");
    }
}

/// `synod up` would start the members in this folder together, and they might elect one of their own.
async fn revoke_votes(folder: &Folder, given_up: &[MemberId]) -> Result<()> {
    for &member in given_up.iter().filter(|member| folder.members().contains(member)) {
        folder.stop(&Process::of(member)).await?;
        let config = folder.member(member)?;
        if config.log.dir.exists() {
            synod_node::revoke_vote(&config)?;
            say!("Member {member}'s data stays where it is, without a vote.");
        }
    }
    Ok(())
}

fn kept(recovery: &Recovery) -> Vec<MemberId> {
    recovery.keep.iter().map(|node| node.member).collect()
}

/// Whether an operator at a terminal types `word`.
pub fn is_confirmed(word: &str) -> Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    eprint!("\nType `{word}` to go on: ");
    Ok(io::stdin().lines().next().transpose()?.is_some_and(|line| line.trim() == word))
}

#[cfg(test)]
mod tests {
    use synod_types::{Position, Slot};

    use super::*;

    #[test]
    fn only_a_log_that_has_outbid_the_recovery_in_use_is_left_out() {
        let row = |&epoch: &u64| EpochStart {
            epoch: Epoch(epoch),
            slot: Slot(2),
            after: Position(0),
            primary: None,
            nonce: 0,
        };
        let is_left_out =
            |epochs: &[u64], recovery| has_outbid(&Vec::from_iter(epochs.iter().map(row)), Epoch(recovery));
        assert!(is_left_out(&[11, 9_000_023], 9_000_012));
        assert!(!is_left_out(&[11, 9_000_023], 0));
        // These are empty, lag, hold it, have forgotten it, or have been forced since.
        for epochs in
            [&[][..], &[11], &[11, 9_000_012, 9_000_023], &[9_000_023], &[11, 9_000_023, 12_000_013]]
        {
            assert!(!is_left_out(epochs, 9_000_012), "{epochs:?}");
        }
    }
}
