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
const SILENCE: Duration = Duration::from_secs(120);

/// A row is shown up to this many characters.
const SHOWN_CHARACTERS: usize = 1000;

/// Each is answered with a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for a snapshot at that position: [`Taking`], and the position applied.
    Take(Position),
    /// Asks for the snapshot's [`Contents`].
    Contents,
    /// Asks for the [`Digest`](synod_store::Digest) of some rows.
    Digest(Stretch),
    /// Asks for the first of some rows, if any, as a [`Sample`].
    Sample(Stretch),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Taking {
    Taken,
    /// Ask again.
    Waiting,
    /// The store was beyond the position already.
    Passed,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Contents {
    digest: u64,
    /// Each with its database.
    pub tables: Vec<(String, String)>,
}

/// Up to so many consecutive rows of a table.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Stretch {
    pub table: (String, String),
    pub after: Option<Key>,
    pub rows: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sample {
    pub key: Key,
    /// The key, for people.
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
        let request = timeout(SILENCE, receiver.recv()).await.map_err(|_| synod_net::Error::TimedOut)??;
        if let Request::Take(position) = request {
            let taking = take(&store, position, &mut wanted).await;
            reply(&sender, taking.map(|taking| (taking, store.position()))).await?;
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
) -> Result<Taking, Error> {
    wanted.take_if(|(earlier, _)| *earlier != position);
    let (_, stage) =
        wanted.get_or_insert_with(|| (position, Stage::Awaited(Box::pin(store.snapshot_at(position)))));
    if let Stage::Awaited(snapshot) = stage {
        match timeout(TAKE_WITHIN, snapshot).await {
            Err(_) => return Ok(Taking::Waiting),
            Ok(Ok(snapshot)) => *stage = Stage::Taken(snapshot),
            Ok(Err(error)) => {
                *wanted = None;
                return if matches!(error, Error::Passed(_)) { Ok(Taking::Passed) } else { Err(error) };
            }
        }
    }
    Ok(Taking::Taken)
}

async fn read(to: &Sender, snapshot: Snapshot, request: Request) -> Result<(), synod_net::Error> {
    match request {
        Request::Digest(stretch) => {
            let digest = move || snapshot.digest(&locate(&snapshot, &stretch)?.1, stretch.rows);
            reply(to, blocking(digest).await).await
        }
        Request::Sample(stretch) => reply(to, blocking(move || sample(&snapshot, &stretch)).await).await,
        Request::Contents | Request::Take(_) => reply(to, Ok(contents(&snapshot))).await,
    }
}

async fn reply<T: Serialize>(to: &Sender, answer: Result<T, Error>) -> Result<(), synod_net::Error> {
    to.post(&answer.map_err(|error| error.to_string()));
    to.drain_to(0).await
}

fn contents(snapshot: &Snapshot) -> Contents {
    let catalog = snapshot.catalog();
    let mut tables: Vec<_> =
        catalog.all_tables().map(|table| (table.database.clone(), table.name.clone())).collect();
    tables.sort();
    Contents { digest: catalog.digest(), tables }
}

fn locate(snapshot: &Snapshot, stretch: &Stretch) -> Result<(Arc<Table>, KeyRange), Error> {
    let (database, name) = &stretch.table;
    let table = snapshot.catalog().table(database, name).cloned();
    let table = table.ok_or_else(|| Error::NoSuchTable(format!("{database}.{name}")))?;
    let range = stretch.after.as_ref().map_or_else(|| table.all(), |key| table.all().after(key));
    Ok((table, range))
}

fn sample(snapshot: &Snapshot, stretch: &Stretch) -> Result<Option<Sample>, Error> {
    let (table, range) = locate(snapshot, stretch)?;
    Ok(snapshot.rows(&range, 1)?.pop().map(|(key, row)| {
        let row = table.to_json(&row);
        let columns = table.key.iter().map(|&column| &table.columns[column].name);
        let name: Vec<_> = columns.map(|column| format!("{column} = {}", row[column])).collect();
        Sample { key, name: name.join(", "), row: row.to_string().chars().take(SHOWN_CHARACTERS).collect() }
    }))
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "digest {:016x}, with tables", self.digest)?;
        self.tables.iter().try_for_each(|(database, name)| write!(f, " {database}.{name}"))
    }
}
