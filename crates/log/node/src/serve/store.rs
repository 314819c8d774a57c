//! The local store's two connections: [`attach`] serves the one for reports, renewals and the node's
//! answers, and [`append`] the one for batches. A batch goes from here to the core's append check.
//!
//! When either ends, so does the attachment, and with it the lease: a store that has died is replaced at
//! once, not after the lease has run out.

use std::time::Duration;

use synod_client::ProcessId;
use synod_client::protocol::{FromStore, ToStore};
use synod_net::{Connection, Error};
use synod_paxos::Time;
use synod_types::{Batch, Level, TurnedAway};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::cover;
use crate::node::{AttachedStore, Node, Shared};

/// How long a store that attaches waits for the previous one to detach, since the end of that
/// connection may still be on its way.
const WAIT_FOR_DETACH: Duration = Duration::from_millis(200);

/// How often to retry a batch while the log is overloaded. It is also retried whenever an entry is
/// chosen, but a sync can make room too, and nothing signals that.
const RETRY_OVERLOADED: Duration = Duration::from_millis(1);

/// A store that is too old calls again at once, so it waits this long for each refusal.
const REFUSE_AFTER: Duration = Duration::from_secs(5);

/// A store that only `reads` an earlier level is refused. It might misread a record, as by running a provisional change.
pub async fn attach(
    node: &Shared,
    connection: Connection,
    reads: Level,
    process: Option<ProcessId>,
) -> Result<(), Error> {
    let Connection { mut receiver, sender, .. } = connection;
    let level = node.look(|node, _| node.core.base().membership.level());
    if reads < level {
        warn!(
            "the store is refused: the cluster needs format level {level}, and it reads up to {reads}; upgrade it"
        );
        sleep(REFUSE_AFTER).await;
        return Ok(());
    }
    let (number, lease) = (rand::random(), node.config.lease);
    // A store that has been silent for a period has no lease to lose, and may well be the
    // newcomer's own former connection, whose end never arrived.
    let is_free =
        |node: &Node, now| node.store.as_ref().is_none_or(|store| now > store.heard_at + lease).then_some(());
    if node.wait_for(WAIT_FOR_DETACH, is_free).await.is_none() {
        return sender.send(&ToStore::AlreadyAttached).await;
    }
    sender.post(&ToStore::Attached { attachment: number, lease });
    node.update(|node, now| {
        node.core.handle_store(now, None);
        node.store = Some(AttachedStore::new(number, reads, sender, now));
    });
    info!("the store has attached");
    let _leaving = Leaving { node, number };
    let mut covering = JoinSet::new();
    process.map(|process| covering.spawn_local(cover::run(node.clone(), process)));
    loop {
        let message: FromStore = receiver.recv().await?;
        node.update(|node, now| {
            let store = node.store.as_mut().filter(|store| store.number == number).ok_or(Error::Closed)?;
            store.handle(&mut node.core, now, message);
            Ok::<_, Error>(())
        })?;
    }
}

/// Tells the store that its rows come from a log that a peer has contradicted.
pub async fn turn_away(connection: Connection) -> Result<(), Error> {
    connection.sender.send(&ToStore::Contradicted).await
}

/// Reads batches, and stops reading while the log is overloaded: TCP then slows the store down,
/// and nothing has to be sent twice.
pub async fn append(node: &Shared, connection: Connection, number: u64) -> Result<(), Error> {
    let Connection { mut receiver, sender: _kept_open, .. } = connection;
    let _leaving = Leaving { node, number };
    let mut chosen = node.look(|node, _| node.chosen.subscribe());
    loop {
        let batch: Batch;
        (receiver, batch) = receiver.recv_aside(&node.background).await?;
        let mut is_first_try = true;
        while let Err(reason) = node.update(|node, now| offer(node, now, number, &batch))? {
            if std::mem::take(&mut is_first_try) {
                node.meters.count_refusal(reason, batch.count());
            }
            if reason != TurnedAway::Overloaded {
                break;
            }
            chosen.mark_unchanged();
            let _ = timeout(RETRY_OVERLOADED, chosen.changed()).await;
        }
    }
}

fn offer(node: &mut Node, now: Time, number: u64, batch: &Batch) -> Result<Result<(), TurnedAway>, Error> {
    let store = node.store.as_ref().filter(|store| store.number == number).ok_or(Error::Closed)?;
    Ok(store.append(&mut node.core, now, batch).inspect_err(|&reason| {
        if reason != TurnedAway::Overloaded {
            store.turn_away(batch, reason);
        }
    }))
}

/// Detaches the store, however its connection ends.
struct Leaving<'a> {
    node: &'a Shared,
    number: u64,
}

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        self.node.update(|node, now| {
            if node.store.take_if(|store| store.number == self.number).is_some() {
                info!("the store has gone");
                node.core.handle_store(now, None);
            }
        });
    }
}
