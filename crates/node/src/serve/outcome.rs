//! Did this transaction commit?
//!
//! "Committed" needs only the ID among the chosen ones. "Aborted" needs a position beyond which
//! the ID can never appear, and every chosen ID up to there. That position comes from the epoch's
//! closing or, while the epoch is open, from its primary's answer to a fence.

use std::pin::pin;
use std::time::Duration;

use synod_client::protocol::{Answer, Order};
use synod_storage::Lookup;
use synod_types::{Base, Outcome, Position, TxnId};
use tokio::time::{Instant, sleep};

use super::orders::Relay;
use crate::node::Shared;

/// The pause between two looks doubles from the first to the last: most answers are a round trip
/// away, and the rest a failover.
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(32)];

pub async fn settle(node: &Shared, relay: &Relay, id: TxnId, wait: Duration) -> Outcome {
    let (began, mut pause) = (Instant::now(), PAUSES[0]);
    let (mut fence, mut fenced) = (pin!(fence(node, relay, id)), None);
    loop {
        let last_chance = node.look(|node, _| last_chance(node.core.base(), id)).or(fenced);
        match node.history.lookup(id).await {
            Lookup::Committed => return Outcome::Committed,
            Lookup::Forgotten => return Outcome::Forgotten,
            Lookup::Absent { through } if last_chance.is_some_and(|last| last <= through) => {
                return Outcome::Aborted;
            }
            Lookup::Absent { .. } if began.elapsed() >= wait => return Outcome::Pending,
            Lookup::Absent { .. } => {}
        }
        tokio::select! {
            position = &mut fence, if last_chance.is_none() => fenced = Some(position),
            () = sleep(pause) => pause = (pause * 2).min(PAUSES[1]),
        }
    }
}

/// The last position that `id` can have, if the log alone tells.
fn last_chance(base: &Base, id: TxnId) -> Option<Position> {
    let vacant = base.epochs.last().filter(|start| start.epoch == id.epoch && start.primary.is_none());
    base.closed_at(id.epoch).or(vacant.map(|start| start.after))
}

/// Asks the primary of the ID's epoch until it answers. It may never: the caller gives up.
async fn fence(node: &Shared, relay: &Relay, id: TxnId) -> Position {
    loop {
        let is_open = node.look(|node, _| node.core.base().epoch() == id.epoch);
        if let Some(primary) = id.epoch.proposer().filter(|_| is_open)
            && let Ok(Answer::Position(position)) = relay.order(node, primary, Order::Fence(id)).await
        {
            return position;
        }
        sleep(PAUSES[1]).await;
    }
}
