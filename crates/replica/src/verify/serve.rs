//! One store's part in a comparison. The snapshot lasts as long as the connection.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_net::{Connection, Sender};
use synod_store::{Error, Key, KeyRange, Snapshot, Store, Table};
use synod_types::Position;
use tokio::time::timeout;

use crate::error::blocking;

/// How long a store waits for a position before it says where it is instead.
const TAKE_WITHIN: Duration = Duration::from_millis(200);

/// A snapshot keeps old rows on disk, so a caller that has frozen is hung up on.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// A row is shown up to this many characters.
const SHOWN_CHARACTERS: usize = 1000;

/// What the comparing side sends. Each request is answered with a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for a snapshot at that position: [`SnapshotState`], and the position applied.
    Take(Position),
    /// Asks for the snapshot's [`TableList`].
    TableList,
    /// Asks for the [`Digest`](synod_store::Digest) of some rows.
    Digest(RowRange),
    /// Asks for the first of some rows, if any, as a [`Sample`].
    Sample(RowRange),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum SnapshotState {
    Taken,
    /// Ask again.
    Waiting,
    /// The store was beyond the position already.
    Passed,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct TableList {
    digest: u64,
    /// The database and the name of each table, sorted.
    pub tables: Vec<(String, String)>,
}

/// Up to so many consecutive rows of a table.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RowRange {
    pub table: (String, String),
    pub after: Option<Key>,
    pub rows: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sample {
    pub key: Key,
    /// The key, as it is shown to the operator.
    pub name: String,
    pub row: String,
}

enum Stage {
    Awaited(Pin<Box<dyn Future<Output = Result<Snapshot, Error>> + Send>>),
    Taken(Snapshot),
}

pub(crate) async fn serve(connection: Connection, store: Store) -> Result<(), synod_net::Error> {
    let Connection { mut receiver, sender, .. } = connection;
    let mut wanted = None;
    loop {
        let request =
            timeout(IDLE_TIMEOUT, receiver.recv()).await.map_err(|_| synod_net::Error::TimedOut)??;
        if let Request::Take(position) = request {
            let state = take(&store, position, &mut wanted).await;
            reply(&sender, state.map(|state| (state, store.position()))).await?;
        } else {
            let Some((_, Stage::Taken(snapshot))) = &mut wanted else { return Ok(()) };
            read(&sender, snapshot.clone(), request).await?;
        }
    }
}

async fn take(
    store: &Store,
    position: Position,
    wanted: &mut Option<(Position, Stage)>,
) -> Result<SnapshotState, Error> {
    wanted.take_if(|(earlier, _)| *earlier != position);
    let (_, stage) =
        wanted.get_or_insert_with(|| (position, Stage::Awaited(Box::pin(store.snapshot_at(position)))));
    if let Stage::Awaited(snapshot) = stage {
        match timeout(TAKE_WITHIN, snapshot).await {
            Err(_) => return Ok(SnapshotState::Waiting),
            Ok(Ok(snapshot)) => *stage = Stage::Taken(snapshot),
            Ok(Err(error)) => {
                *wanted = None;
                return if matches!(error, Error::Passed(_)) {
                    Ok(SnapshotState::Passed)
                } else {
                    Err(error)
                };
            }
        }
    }
    Ok(SnapshotState::Taken)
}

async fn read(to: &Sender, snapshot: Snapshot, request: Request) -> Result<(), synod_net::Error> {
    match request {
        Request::Digest(range) => {
            let digest = move || snapshot.digest(&locate(&snapshot, &range)?.1, range.rows);
            reply(to, blocking(digest).await).await
        }
        Request::Sample(range) => reply(to, blocking(move || sample(&snapshot, &range)).await).await,
        Request::TableList | Request::Take(_) => reply(to, Ok(contents(&snapshot))).await,
    }
}

async fn reply<T: Serialize>(to: &Sender, answer: Result<T, Error>) -> Result<(), synod_net::Error> {
    to.post(&answer.map_err(|error| error.to_string()));
    to.drain_to(0).await
}

fn contents(snapshot: &Snapshot) -> TableList {
    let catalog = snapshot.catalog();
    let mut tables: Vec<_> =
        catalog.all_tables().map(|table| (table.database.clone(), table.name.clone())).collect();
    tables.sort();
    TableList { digest: catalog.digest(), tables }
}

fn locate(snapshot: &Snapshot, range: &RowRange) -> Result<(Arc<Table>, KeyRange), Error> {
    let (database, name) = &range.table;
    let table = snapshot.catalog().table(database, name).cloned();
    let table = table.ok_or_else(|| Error::NoSuchTable(format!("{database}.{name}")))?;
    let keys = range.after.as_ref().map_or_else(|| table.all(), |key| table.all().after(key));
    Ok((table, keys))
}

fn sample(snapshot: &Snapshot, range: &RowRange) -> Result<Option<Sample>, Error> {
    let (table, keys) = locate(snapshot, range)?;
    Ok(snapshot.rows(&keys, 1)?.pop().map(|(key, row)| {
        let row = table.to_json(&row);
        let columns = table.key.iter().map(|&column| &table.columns[column].name);
        let name: Vec<_> = columns.map(|column| format!("{column} = {}", row[column])).collect();
        Sample { key, name: name.join(", "), row: row.to_string().chars().take(SHOWN_CHARACTERS).collect() }
    }))
}

impl fmt::Display for TableList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "digest {:016x}, with tables", self.digest)?;
        self.tables.iter().try_for_each(|(database, name)| write!(f, " {database}.{name}"))
    }
}
