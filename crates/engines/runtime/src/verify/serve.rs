//! One store's part in a comparison. A snapshot lasts until it is released, or the next is asked for.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_net::{Connection, Identity, Sender};
use synod_types::Position;
use synod_types::codec::Added;
use tokio::time::timeout;

use super::{RowRange, Snapshot};
use crate::compare::Notes;
use crate::error::blocking;
use crate::state::State;
use crate::{Engine, Lineage, Role};

/// How long a store waits for a position before it says where it is instead.
const TAKE_WITHIN: Duration = Duration::from_millis(200);

/// A snapshot keeps old rows on disk, so a caller that has frozen is hung up on.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// What the comparing side sends. Each request is answered with a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks for a snapshot at that position: [`Taking`].
    Take(Position),
    /// Asks for the snapshot's [`TableList`](super::TableList).
    TableList,
    /// Asks for the [`RangeDigest`](super::RangeDigest) of some rows.
    Digest(RowRange),
    /// Asks for the first of some rows, if any, as a [`Sample`](super::Sample).
    FirstRow(RowRange),
    /// Like `Digest`, by the quicker [sum](Snapshot::sum).
    Sum(RowRange),
    /// Asks for the snapshot's [`Definitions`](super::Definitions).
    Definitions,
    /// Ends the snapshot. This alone is not answered.
    Release,
    /// Offers the caller's notes on the continuous comparison, and asks for the newer of those and the store's.
    Share(Box<Notes>),
    /// Asks for the snapshot's [versions](Snapshot::versions).
    Versions,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Taking {
    pub snapshot: SnapshotState,
    pub applied: Position,
    #[serde(default, with = "Added::<252>")]
    pub lineage: Option<Lineage>,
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

pub(crate) async fn serve<E: Engine>(
    connection: Connection,
    me: Identity,
    state: &State<E>,
) -> Result<(), synod_net::Error> {
    let Connection { mut receiver, sender, peer, .. } = connection;
    let is_other_member = matches!(peer, Identity::Member(_)) && peer != me;
    let mut wanted = None;
    loop {
        let request =
            timeout(IDLE_TIMEOUT, receiver.recv()).await.map_err(|_| synod_net::Error::TimedOut)??;
        // A store that has not caught up may hold rows that are newer than the revocations it knows of. And one that may
        // be about to set its rows aside must not count in the majority that lets another do so.
        if is_other_member && (state.role() == Role::Recovering || state.comparison.is_on_trial()) {
            return Ok(());
        }
        match request {
            Request::Take(position) => {
                let engine = state.engine();
                let taken = take(&engine, position, &mut wanted).await;
                let (applied, lineage) = (engine.position(), Some(state.lineage()));
                reply(&sender, taken.map(|snapshot| Taking { snapshot, applied, lineage })).await?;
            }
            Request::Release => wanted = None,
            Request::Share(notes) => reply(&sender, Ok(state.comparison.merge(*notes))).await?,
            Request::TableList => read(&sender, &mut wanted, |rows| rows.tables()).await?,
            Request::Definitions => read(&sender, &mut wanted, |rows| rows.definitions()).await?,
            Request::Versions => read(&sender, &mut wanted, |rows| rows.versions()).await?,
            Request::Digest(range) => read(&sender, &mut wanted, move |rows| rows.digest(&range)).await?,
            Request::Sum(range) => read(&sender, &mut wanted, move |rows| rows.sum(&range)).await?,
            Request::FirstRow(range) => {
                read(&sender, &mut wanted, move |rows| rows.first_row(&range)).await?
            }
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

async fn read<S: Snapshot, T: Serialize + Send + 'static>(
    to: &Sender,
    wanted: &mut Option<(Position, Stage<S>)>,
    question: impl FnOnce(S) -> io::Result<T> + Send + 'static,
) -> Result<(), synod_net::Error> {
    let Some((_, Stage::Taken(snapshot))) = wanted else { return Err(synod_net::Error::Closed) };
    let snapshot = snapshot.clone();
    reply(to, blocking(move || question(snapshot)).await).await
}

async fn reply<T: Serialize>(to: &Sender, answer: io::Result<T>) -> Result<(), synod_net::Error> {
    to.post(&answer.map_err(|error| error.to_string()));
    to.drain_to(0).await
}
