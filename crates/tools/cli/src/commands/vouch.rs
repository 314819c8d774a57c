//! `synod member vouch`: the operator's word that no disk has gone back, so that a majority goes on.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use synod_types::MemberId;
use tokio::time::{sleep, timeout};

use super::Target;
use crate::remote::{ANSWER_WITHIN, ClusterPoll, Remote, list};

/// A survey takes a few round trips and a sync on each member.
const TIMEOUT: Duration = Duration::from_secs(20);
/// No survey can end then, so this only allows for a voter that is just starting or has missed a poll.
const TIMEOUT_IN_A_MINORITY: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(50);

pub async fn run(target: Target, fenced: &[MemberId]) -> Result<()> {
    let vouched = vouch(&target.remote()?, fenced).await?;
    if vouched.is_empty() {
        say!("Nothing was changed: the cluster is not waiting for anybody's word.");
    } else {
        say!("Vouched for the disks of {}, which vote again.", list(&vouched));
    }
    Ok(())
}

/// Vouches for the members that are surveying, waits until they have finished, and returns them.
pub async fn vouch(remote: &Remote, fenced: &[MemberId]) -> Result<Vec<MemberId>> {
    let poll = remote.poll(ANSWER_WITHIN).await;
    let (_, best) = poll.best_log_node()?;
    // A primary has a majority that is beyond doubt, and that ends any survey without an operator's word.
    if best.view.primary.is_some() {
        return Ok(Vec::new());
    }
    let vouched = surveying(&poll);
    let fences: Vec<_> =
        vouched.iter().map(|&member| needed_fence(&poll, member, fenced)).collect::<Result<_>>()?;
    for (member, fence) in vouched.iter().zip(fences) {
        let client = &poll.0[member].client;
        let answer = match fence.is_empty() {
            true => timeout(ANSWER_WITHIN, client.vouch()).await,
            false => timeout(ANSWER_WITHIN, client.vouch_fenced(fence)).await,
        };
        answer.with_context(|| format!("member {member} has stopped answering: run this again"))??;
    }
    let began = Instant::now();
    loop {
        let poll = remote.poll(ANSWER_WITHIN).await;
        let has_finished = |member| {
            poll.0.get(member).is_some_and(|it| it.log.as_ref().is_ok_and(|log| log.awaited.is_none()))
        };
        if vouched.iter().all(has_finished) {
            return Ok(vouched);
        }
        let voters = Vec::from_iter(poll.membership().into_iter().flat_map(|it| it.voters()));
        let is_up = |member| poll.member(member).is_ok_and(|it| it.log.is_ok());
        let up = voters.iter().filter(|voter| is_up(voter.member)).count();
        let patience = if up * 2 > voters.len() { TIMEOUT } else { TIMEOUT_IN_A_MINORITY };
        ensure!(
            began.elapsed() < patience,
            "vouching helps only if a majority of the voters is up, and they reach each other; {up} of {} voters \
             answered, so see `synod status`",
            voters.len()
        );
        sleep(RETRY_AFTER).await;
    }
}

/// A member that holds tokens must spend them before it votes. This returns the issuers that do not answer, and fails unless the
/// operator has fenced them. An issuer that is only cut off would still take a copy of the disk for current.
fn needed_fence(poll: &ClusterPoll, member: MemberId, fenced: &[MemberId]) -> Result<Vec<MemberId>> {
    let status = |member| poll.0.get(&member)?.log.as_ref().ok();
    let issuers = status(member).into_iter().flat_map(|status| &status.token_issuers);
    let missing = issuers.filter(|issuer| status(issuer.member).is_none_or(|log| log.node != **issuer));
    let missing = Vec::from_iter(missing.map(|issuer| issuer.member));
    ensure!(
        missing.iter().all(|issuer| fenced.contains(issuer)),
        "nothing was changed: member {member} must hear from the log nodes that were up when it stopped. Start {}, or make \
         sure that no such log node is running and use `synod member vouch --fenced {}`",
        list(&missing),
        Vec::from_iter(missing.iter().map(MemberId::to_string)).join(",")
    );
    Ok(missing)
}

fn surveying(poll: &ClusterPoll) -> Vec<MemberId> {
    let waiting =
        poll.members().filter(|(_, polled)| polled.log.as_ref().is_ok_and(|log| log.awaited.is_some()));
    waiting.map(|(member, _)| member).collect()
}
