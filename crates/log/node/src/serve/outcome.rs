//! Answering whether a transaction committed, for a client whose answer was lost.
//!
//! "Committed" needs only the ID among the chosen ones. "Aborted" needs a position beyond which
//! the ID can never appear, and every chosen ID up to there. That position comes from the epoch's
//! closing or, while the epoch is open, from its primary's answer to a fence.

use std::pin::pin;
use std::time::Duration;

use synod_client::protocol::Answer;
use synod_types::{Outcome, Position, TxnId};
use tokio::time::{Instant, sleep};

use super::orders::Relay;
use crate::node::Shared;

/// The pause between two looks doubles from the first to the last: most answers are a round trip
/// away, and the rest a failover.
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(32)];

pub async fn settle(
    node: &Shared,
    relay: &Relay,
    id: TxnId,
    user: Option<String>,
    wait: Duration,
) -> Outcome {
    let (began, mut pause) = (Instant::now(), PAUSES[0]);
    let (mut fence, mut fenced) = (pin!(fence(node, relay, id, user)), None);
    loop {
        if node.look(|node, _| node.core.base().membership.rulings().is_void(id)) {
            return Outcome::Void;
        }
        let last_chance = node.look(|node, _| node.core.base().last_chance(id.epoch)).or(fenced);
        let outcome = node.history.outcome(id, last_chance).await;
        if outcome != Outcome::Pending || began.elapsed() >= wait {
            return outcome;
        }
        tokio::select! {
            position = &mut fence, if last_chance.is_none() => fenced = Some(position),
            () = sleep(pause) => pause = (pause * 2).min(PAUSES[1]),
        }
    }
}

/// Asks the primary of the ID's epoch until it answers. It may never: the caller gives up.
async fn fence(node: &Shared, relay: &Relay, id: TxnId, user: Option<String>) -> Position {
    loop {
        let is_open = node.look(|node, _| node.core.base().epoch() == id.epoch);
        if let Some(primary) = id.epoch.proposer().filter(|_| is_open)
            && let Answer::Position(position) = relay.fence(node, primary, id, user.clone()).await
        {
            return position;
        }
        sleep(PAUSES[1]).await;
    }
}
