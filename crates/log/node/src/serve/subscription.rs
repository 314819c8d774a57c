//! Streaming the chosen log to a subscriber.
//!
//! A subscription is nothing but a position. Each step sends what follows it: from the core's
//! window if that still holds it, and else from history's files. So passing from one to the other
//! needs no protocol, and a slow reader costs one step's worth of memory.

use std::sync::Arc;
use std::time::Duration;

use synod_client::protocol::Delivery;
use synod_net::{Connection, Error, Sender};
use synod_types::{Entry, Position, Voids};
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use crate::history::Reader;
use crate::node::{Node, Shared};

/// Encoding and encrypting this much holds the loop thread for about a tenth of a millisecond.
const STEP_BYTES: usize = 256 << 10;

/// A step that waits at a hole shows so many signs of life, a second apart. They outlast the wait for a silent peer, so that a
/// subscriber hears that its place is trimmed. After them it may try another log node.
const SIGNS_OF_LIFE: u32 = 12;

pub async fn serve(node: &Shared, connection: Connection, after: Position) -> Result<(), Error> {
    let Connection { peer, mut receiver, sender, .. } = connection;
    let is_own = peer == node.credentials.identity();
    tokio::select! {
        biased;
        ended = stream(node, Arc::new(sender), after, is_own) => ended,
        hung_up = receiver.recv::<()>() => hung_up,
    }
}

async fn stream(node: &Shared, sender: Arc<Sender>, mut sent: Position, is_own: bool) -> Result<(), Error> {
    let mut chosen = node.look(|node, _| node.chosen.subscribe());
    let mut views = node.look(|node, _| node.view.subscribe());
    let mut files = None;
    let mut voids_sent = Voids::new();
    loop {
        // A ruling adds no transaction, and must not wait for one.
        let woken = tokio::select! {
            biased;
            more = chosen.wait_for(|chosen| *chosen > sent) => more.map(drop),
            ruled = views.wait_for(|view| view.membership.rulings().voids.len() > voids_sent.len()) => ruled.map(drop),
        };
        woken.map_err(|_| Error::Closed)?;
        let chosen = *chosen.borrow();
        // The store may have attached before this node knew the level. It starts over now, and is refused.
        if is_own && node.look(|node, _| has_outgrown_store(node)) {
            return Err(Error::Closed);
        }
        // Nothing beyond `chosen` is sent in this step, so no batch overtakes a ruling that was chosen before it.
        node.look(|node, _| {
            let voids = &node.core.base().membership.rulings().voids;
            if voids.len() > voids_sent.len() {
                voids_sent = voids.clone();
                sender.post(&Delivery::Voids(voids.clone()));
            }
        });
        if chosen <= sent {
            sender.drain_to(0).await?;
            continue;
        }
        let from_window = node
            .look(|node, _| Some(queue(&sender, node.core.chosen_since(sent)?, sent, chosen, STEP_BYTES)));
        (sent, files) = match from_window {
            Some(sent) => (sent, None),
            None => {
                let reader = files.unwrap_or_else(|| node.history.reader());
                // A set, so that a step which waits at a hole ends when the subscriber does.
                let mut step = JoinSet::new();
                step.spawn_on(
                    from_files(reader, sender.clone(), sent, chosen, voids_sent.clone()),
                    &node.background,
                );
                let (sent, reader) = step.join_next().await.and_then(Result::ok).ok_or(Error::Closed)??;
                (sent, Some(reader))
            }
        };
        sender.drain_to(0).await?;
        if sent < chosen {
            // Live commits go first.
            yield_now().await;
        }
    }
}

fn has_outgrown_store(node: &Node) -> bool {
    node.store.as_ref().is_some_and(|store| store.reads < node.core.base().membership.level())
}

async fn from_files(
    mut reader: Reader,
    sender: Arc<Sender>,
    sent: Position,
    chosen: Position,
    voids: Voids,
) -> Result<(Position, Reader), Error> {
    // Repeating the voids tells the subscriber nothing new.
    let show_life = async {
        for _ in 0..SIGNS_OF_LIFE {
            sleep(Duration::from_secs(1)).await;
            sender.post(&Delivery::Voids(voids.clone()));
        }
        std::future::pending().await
    };
    match tokio::select! { read = reader.read(sent) => read, never = show_life => never } {
        Ok(entries) => {
            let sent = queue(&sender, entries.iter(), sent, chosen, usize::MAX);
            sender.flush();
            Ok((sent, reader))
        }
        Err(trimmed) => {
            sender.send(&Delivery::Trimmed { oldest: trimmed.oldest }).await?;
            Err(Error::Closed)
        }
    }
}

/// Queues about `bytes` of the transactions after `sent`, and returns the last one's position.
fn queue<'a>(
    sender: &Sender,
    entries: impl Iterator<Item = &'a Entry>,
    mut sent: Position,
    chosen: Position,
    mut bytes: usize,
) -> Position {
    for batch in entries.filter_map(Entry::batch).take_while(|batch| batch.after().position < chosen) {
        let (_, Some(batch)) = batch.split(sent) else { continue };
        let size = batch.body().len();
        (sent, bytes) = (batch.through().position, bytes.saturating_sub(size));
        sender.queue_sized(Delivery::Batch { batch, chosen: chosen.max(sent) }, size);
        if bytes == 0 {
            break;
        }
    }
    sent
}
