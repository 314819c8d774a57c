//! `synod switchover`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use synod_types::MemberId;

use super::Target;
use crate::remote::{ANSWER_WITHIN, ClusterReport, Remote, Role};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The next primary [default: the member that is best placed]
    #[arg(long, value_name = "MEMBER")]
    to: Option<MemberId>,
}

pub async fn run(args: Args) -> Result<()> {
    switch(&args.target.remote()?, args.to).await
}

/// Moves the lease, and returns once the new primary takes writes.
pub async fn switch(remote: &Remote, to: Option<MemberId>) -> Result<()> {
    let state = |poll: &_| ClusterReport::of(poll).member(to?).map(|it| (it.role, it.ready));
    let poll = look_again(|| remote.poll(ANSWER_WITHIN), state).await;
    let (log, _) = poll.best_log_node()?;
    let before = ClusterReport::of(&poll);
    let from = before.primary.context("there is no primary to take over from: see `synod status`")?;
    if let Some(to) = to {
        poll.member(to)?;
        if to == from {
            say!("Member {to} is primary already.");
            return Ok(());
        }
        let is_ready = before.member(to).is_some_and(|member| member.is_healthy());
        ensure!(is_ready, "member {to} is down, behind or without a vote: see `synod status`");
        let is_barred = before.member(to).is_some_and(|member| member.candidacy.is_barred());
        ensure!(
            !is_barred,
            "member {to} is barred or drained, and would hand the lease back: see `synod status`"
        );
    }

    // Sent once only: a repeat might move the lease twice. If the answer is lost, the poll tells.
    let answer = tokio::time::timeout(TIMEOUT, log.switchover(to)).await;
    if let Ok(Err(refusal)) = answer
        && !matches!(refusal, synod_client::Error::Disconnected(_))
    {
        return Err(refusal.into());
    }
    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        let after = ClusterReport::of(&remote.poll(ANSWER_WITHIN).await);
        if let Some(primary) = after.primary.filter(|_| after.epoch > before.epoch) {
            let is_as_asked = to.map_or(primary != from, |to| primary == to);
            ensure!(is_as_asked, "member {primary} won the election instead; nothing is lost, so try again");
            say!("Member {primary} has taken over from member {from}, in epoch {}.", after.epoch);
            let wish = |member| after.member(member).map(|it| it.candidacy.in_effect());
            if wish(from) > wish(primary) {
                say!(
                    "Member {from} is preferred to it, and takes the lease back unless it is stopped or barred."
                );
            }
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    bail!("no new primary has appeared: see `synod status`")
}

/// Polls again while `state` gives a replica that is not ready. The leader's news of a store that has just caught up may be a
/// heartbeat old.
async fn look_again<T, F: Future<Output = T>>(
    mut look: impl FnMut() -> F,
    state: impl Fn(&T) -> Option<(Role, bool)>,
) -> T {
    let mut poll = look().await;
    for _ in 0..5 {
        if state(&poll) != Some((Role::Replica, false)) {
            break;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        poll = look().await;
    }
    poll
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_replica_that_is_not_ready_gets_a_second_look() {
        for (role, ready_from, looks) in [
            (Some(Role::Replica), 1, 1),
            (Some(Role::Replica), 3, 3),
            (Some(Role::Replica), 99, 6),
            (Some(Role::Recovering), 99, 1),
            (None, 99, 1),
        ] {
            let mut polls = 1..;
            let state = |poll: &u8| role.map(|role| (role, *poll >= ready_from));
            assert_eq!(look_again(|| std::future::ready(polls.next().unwrap()), state).await, looks);
        }
    }
}
