//! A log node's two steps of a forced recovery: entering a new generation, and founding it.

use std::time::Duration;

use synod_client::protocol::Answer;
use synod_types::{Epoch, Generation, MemberId, NodeId, Revocations};
use tokio::time::timeout;
use tracing::warn;

use super::orders::{Relay, done};
use super::questions::confirm;
use crate::node::Shared;

/// How many elections one order tries.
const TRIES: u32 = 3;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// Saves `generation` and has the process start again, which ends the caller's connection. The next process answers.
pub async fn enter(node: &Shared, generation: Generation) -> Result<Answer, String> {
    let own = node.credentials.generation();
    if generation == own {
        return Ok(done(node));
    }
    let (floor, promised) = (generation.floor(), node.look(|node, _| node.core.promised()));
    // No clock leads that far, and epochs must not be used up.
    let is_absurd = floor.0 / 2 > promised.max(Epoch::LAST_FROM_CLOCK).0;
    if generation < own || !floor.is_forced_since(promised) || is_absurd {
        return Err(format!("generation {generation} cannot follow generation {own} and epoch {promised}"));
    }
    if timeout(node.config.lease * 2, confirm(node)).await.is_ok() {
        return Err("the cluster has a majority, so nothing needs forcing; use `synod member remove`".into());
    }
    node.update(|node, now| node.core.enter(now, generation));
    std::future::pending().await
}

/// Makes the disks that now answer for `keep` the only members.
pub async fn found(
    node: &Shared,
    relay: &Relay,
    generation: Generation,
    keep: Vec<MemberId>,
    revoked: Revocations,
) -> Result<Answer, String> {
    if generation == Generation(0) {
        return Err("the command is of an older release than this member; use the member's".into());
    }
    if generation != node.credentials.generation() {
        return Err(format!(
            "member {} is not in generation {generation}; run this again",
            node.config.member
        ));
    }
    if !keep.contains(&node.config.member) {
        return Err("ask one of the members that are to be kept".into());
    }
    if node.look(|node, _| keep.iter().any(|&member| node.core.membership().get(member).is_none())) {
        return Err(
            "this node's log does not list all of those members; ask the one with the newest log".into()
        );
    }
    node.has_asked_peers.wait().await;
    let mut voters = vec![node.look(|node, _| node.core.node())];
    for &member in keep.iter().filter(|&&member| member != node.config.member) {
        voters.push(identify(node, relay, member).await?);
    }
    warn!("an operator is forcing the membership: commits that only other members hold are lost");
    for _ in 0..TRIES {
        node.update(|node, now| node.core.force(now, voters.clone(), revoked.clone()));
        let founded = node.wait_for(node.config.lease * 2, |node, _| {
            (node.core.base().membership.generation() == generation).then_some(())
        });
        if founded.await.is_some() {
            return Ok(done(node));
        }
    }
    Err("the members to be kept did not all agree; check that they can reach each other, and run this again"
        .into())
}

/// The disk of a member. Only one that has entered this generation answers.
async fn identify(node: &Shared, relay: &Relay, member: MemberId) -> Result<NodeId, String> {
    let client = relay.client(node, member).ok_or_else(|| format!("member {member} is not known here"))?;
    let status = timeout(ANSWER_WITHIN, client.status()).await.ok().and_then(Result::ok);
    status.map(|status| status.node).ok_or_else(|| format!("member {member} does not answer; run this again"))
}
