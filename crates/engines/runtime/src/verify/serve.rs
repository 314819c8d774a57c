//! One store's part in a comparison. The snapshot lasts as long as the connection.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_net::{Connection, Sender};
use synod_types::Position;
use tokio::time::timeout;

use super::{RowRange, Snapshot};
use crate::Engine;
use crate::error::blocking;

/// How long a store waits for a position before it says where it is instead.
const TAKE_WITHIN: Duration = Duration::from_millis(200);

/// A snapshot keeps old rows on disk, so a caller that has frozen is hung up on.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// What the comparing side sends. Each request is answered with a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for a snapshot at that position: [`SnapshotState`], and the position applied.
    Take(Position),
    /// Asks for the snapshot's [`TableList`](super::TableList).
    TableList,
    /// Asks for the [`RangeDigest`](super::RangeDigest) of some rows.
    Digest(RowRange),
    /// Asks for the first of some rows, if any, as a [`Sample`](super::Sample).
    FirstRow(RowRange),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum SnapshotState {
    Taken,
    /// Ask again.
    Waiting,
    /// The store was beyond the position already.
    Passed,
}

enum Stage<S> {
    Awaited(Pin<Box<dyn Future<Output = io::Result<Option<S>>> + Send>>),
    Taken(S),
}

pub(crate) async fn serve<E: Engine>(connection: Connection, engine: E) -> Result<(), synod_net::Error> {
    let Connection { mut receiver, sender, .. } = connection;
    let mut wanted = None;
    loop {
        let request =
            timeout(IDLE_TIMEOUT, receiver.recv()).await.map_err(|_| synod_net::Error::TimedOut)??;
        if let Request::Take(position) = request {
            let state = take(&engine, position, &mut wanted).await;
            reply(&sender, state.map(|state| (state, engine.position()))).await?;
        } else {
            let Some((_, Stage::Taken(snapshot))) = &mut wanted else { return Ok(()) };
            read(&sender, snapshot.clone(), request).await?;
        }
    }
}

async fn take<E: Engine>(
    engine: &E,
    position: Position,
    wanted: &mut Option<(Position, Stage<E::Snapshot>)>,
) -> io::Result<SnapshotState> {
    wanted.take_if(|(earlier, _)| *earlier != position);
    // The first request is for position 0. An engine that can go back there must not be compared there.
    if wanted.is_none() && engine.position() > position {
        return Ok(SnapshotState::Passed);
    }
    let (_, stage) =
        wanted.get_or_insert_with(|| (position, Stage::Awaited(Box::pin(engine.snapshot_at(position)))));
    if let Stage::Awaited(snapshot) = stage {
        match timeout(TAKE_WITHIN, snapshot).await {
            Err(_) => return Ok(SnapshotState::Waiting),
            Ok(Ok(Some(snapshot))) => *stage = Stage::Taken(snapshot),
            Ok(missed) => {
                *wanted = None;
                return missed.map(|_| SnapshotState::Passed);
            }
        }
    }
    Ok(SnapshotState::Taken)
}

async fn read(to: &Sender, snapshot: impl Snapshot, request: Request) -> Result<(), synod_net::Error> {
    match request {
        Request::Digest(range) => reply(to, blocking(move || snapshot.digest(&range)).await).await,
        Request::FirstRow(range) => reply(to, blocking(move || snapshot.first_row(&range)).await).await,
        Request::TableList | Request::Take(_) => reply(to, Ok(snapshot.tables())).await,
    }
}

async fn reply<T: Serialize>(to: &Sender, answer: io::Result<T>) -> Result<(), synod_net::Error> {
    to.post(&answer.map_err(|error| error.to_string()));
    to.drain_to(0).await
}
