//! Rejoining: cutting from the binlog what this store sequenced as primary and the log never chose. It is
//! the first thing that a store does after a start, and after each term as primary.
//!
//! The rows need no undo, because they hold only what is chosen. A term's waiting clients have been
//! answered by then, in `primary`, which asks [`closed_at`] the same question.

use synod_client::{Client, Error};
use synod_types::{Epoch, Position};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Carryover, Supervisor};
use crate::handle::RETRY_AFTER;
use crate::{Binlog, Engine};

/// Asks which of the binlog's transactions were never agreed, and cuts them off.
///
/// The answer never changes and the cut is one atomic step, so a store that is killed at any point
/// of this does the same again at its next start.
pub(super) async fn discard_unagreed<E: Engine>(supervisor: &Supervisor<E>, carryover: &mut Carryover) {
    let Some(epoch) = supervisor.binlog.last_epoch().await else { return };
    let Some(closed) = closed_at(supervisor, carryover, epoch).await else {
        // The rows hold only what is chosen, so nothing but the binlog depends on the answer.
        tracing::info!("rejoined: the log has forgotten where epoch {epoch} ended, so the binlog is emptied");
        return supervisor.binlog.discard_all().await;
    };
    let discarded = supervisor.binlog.discard_after(closed).await;
    supervisor.counters.discarded.add(discarded);
    tracing::info!(
        "rejoined: discarded {discarded} unagreed transactions of epoch {epoch}, closed at position {closed}"
    );
}

/// Waits until `epoch` is closed, and says where, unless the log has forgotten that.
///
/// Any log node that knows gives the same answer, so all are asked: the local one may be the very
/// reason why the lease was lost, and clients are waiting to hear what became of their commits.
pub(super) async fn closed_at<E: Engine>(
    supervisor: &Supervisor<E>,
    carryover: &mut Carryover,
    epoch: Epoch,
) -> Option<Position> {
    let peers = supervisor.peers(carryover).into_iter();
    let peers = peers.map(|(id, at)| Client::of_member(supervisor.credentials.clone(), at.log, id));
    let mut asking = JoinSet::new();
    for log in [supervisor.log.clone()].into_iter().chain(peers) {
        asking.spawn(async move {
            loop {
                match log.closed_at(epoch).await {
                    Ok(position) => return Some(position),
                    Err(Error::Forgotten { .. }) => return None,
                    Err(_) => sleep(4 * RETRY_AFTER).await,
                }
            }
        });
    }
    asking.join_next().await.expect("the local node is asked").expect("asking does not panic")
}
