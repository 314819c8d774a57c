//! The rows as members compare them: a hash of the visible rows on each page of each table, catalogs included.
//!
//! A primary has no snapshot at an exact position, and a standby could keep one only by holding up its replay. So each range
//! is read as it is at the time, and the runtime looks again at the [`Part`]s that differ. Physical WAL puts a row in the same
//! place on every member, so no table needs a key.
//!
//! The library does the reading. SQL that named a user's table would run that user's functions as a superuser.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use postgres::types::Type;
use postgres::{Client, Row};
use synod_postgres_shared::PAGE_BYTES;
use synod_postgres_shared::own_session::{PAGE_SUMS, SUMMED_PAGES};
use synod_runtime::{Part, RangeDigest, RowRange, Sample, Snapshot, TableList};
use synod_types::codec;
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::instance::Instance;
use crate::server::Server;

const RANGE_PAGES: u32 = 128;
/// A replica's replay or a client can cancel a query, and a table or a database can be dropped between two.
const TRIES: usize = 10;

const SETTINGS: &str =
    "SET enable_seqscan = off; SET enable_bitmapscan = off; SET idle_session_timeout = '30s'";

/// That limit marks one whose `DROP` has begun.
const NEXT_DATABASE: &str = "SELECT oid, namesend(datname) FROM pg_database WHERE oid >= $1 AND datconnlimit <> -2 ORDER BY 1 LIMIT 1";

/// A value that lies outside its row is summed with its TOAST table, so that a range is always little work.
const NEXT_TABLE: &str = "SELECT oid, textsend(oid::regclass::text), pg_relation_size(oid)
    FROM pg_class WHERE oid <= $1 AND relkind IN ('r', 'm', 't') AND relpersistence = 'p' AND pg_relation_size(oid) > 0
    ORDER BY 1 DESC LIMIT 1";

/// To the runtime, all pages are the rows of one table.
#[derive(Clone)]
pub struct Pages {
    server: Arc<Server>,
    /// A restore has none.
    member: Option<(Arc<Instance>, Handle)>,
    kept: Arc<Kept>,
}

/// Idle sessions, each with the OID of its database. They outlast a snapshot, since a login costs far more than a range.
/// There is one for each comparison that has run at the same time.
#[derive(Default)]
pub(crate) struct Kept(Mutex<Vec<(u32, Client)>>);

impl Kept {
    /// One in `database`, or else any.
    fn take(&self, database: u32) -> Option<(u32, Client)> {
        let mut sessions = self.0.lock();
        sessions.sort_by_key(|(oid, _)| *oid == database);
        sessions.pop()
    }
}

/// The OID of a database, the complement of a table's OID, and the number of a page. In this order they count up as one number.
///
/// So the newest table comes first, and a pass does not chase those that are made meanwhile. They come from the WAL alone.
/// A new database can be a copy of the member's own files, so the pass does go on to that.
#[derive(Clone, Copy)]
struct Place(u32, u32, u32);

impl Place {
    fn key(self) -> Vec<u8> {
        [self.0, self.1, self.2].map(u32::to_be_bytes).concat()
    }

    fn after(key: &[u8]) -> Self {
        let next = key.iter().fold(0, |number, &byte| number << 8 | u128::from(byte)).wrapping_add(1);
        Self((next >> 64) as u32, (next >> 32) as u32, next as u32)
    }
}

impl Pages {
    pub(crate) fn of_member(instance: Arc<Instance>) -> Self {
        let (server, kept) = (instance.server.clone(), instance.comparing.clone());
        Self { server, kept, member: Some((instance, Handle::current())) }
    }

    pub(crate) fn at_rest(server: Arc<Server>) -> Self {
        Self { server, member: None, kept: Arc::default() }
    }

    /// Reads the first range at or after `place`.
    fn read(&self, mut place: Place) -> Result<RangeDigest, Error> {
        let (mut current, mut session) = match self.kept.take(place.0) {
            Some(kept) => kept,
            None => (0, self.server.any_session()?),
        };
        while let Some(database) = find(&mut session, NEXT_DATABASE, place.0)? {
            let (oid, database): (u32, String) = (database.get(0), name_in(&database));
            if oid != place.0 {
                place = Place(oid, 0, 0);
            }
            if std::mem::replace(&mut current, oid) != oid {
                session = self.server.session_in(oid)?;
                session.batch_execute(SETTINGS)?;
            }
            if let Some(digest) = read_table(&mut session, &database, place)? {
                self.kept.0.lock().push((current, session));
                return Ok(digest);
            }
            let Some(next) = oid.checked_add(1) else { break };
            place = Place(next, 0, 0);
        }
        Ok(RangeDigest { parts: Some(Vec::new()), has_parts_as_stored: true, ..RangeDigest::default() })
    }
}

/// The statement is not prepared first, since on a primary each answer waits for a round of the log.
fn find(session: &mut Client, sql: &str, oid: u32) -> Result<Option<Row>, Error> {
    Ok(session.query_typed(sql, &[(&oid, Type::OID)])?.pop())
}

/// A name can be in any encoding, and is only shown to the operator.
fn name_in(row: &Row) -> String {
    String::from_utf8_lossy(row.get(1)).into_owned()
}

fn read_table(session: &mut Client, database: &str, from: Place) -> Result<Option<RangeDigest>, Error> {
    let Some(table) = find(session, NEXT_TABLE, !from.1)? else { return Ok(None) };
    let (oid, name, bytes): (u32, String, i64) = (table.get(0), name_in(&table), table.try_get(2)?);
    let first = if !oid == from.1 { from.2 } else { 0 };
    let (last, left) = (first | (RANGE_PAGES - 1), (bytes as u64 / PAGE_BYTES).saturating_sub(first.into()));
    let (setting, starts) = (PAGE_SUMS.to_string_lossy(), (first..=last).take(left as usize));
    let sum_from = |page| format!("SELECT set_config('{setting}', '{oid} {page}', true);");
    let pages = String::from_iter(starts.step_by(SUMMED_PAGES as usize).map(sum_from));
    let parts = Vec::from_iter(numbers(session, &pages)?.into_iter().map(|[page, rows, hash]| {
        let key = Place(from.0, !oid, page as u32).key();
        Part { key, name: format!("{database}.{name}, page {page}"), rows, hash }
    }));
    Ok(Some(RangeDigest {
        rows: parts.iter().map(|part| part.rows).sum(),
        hash: xxh3_64(&codec::encode(&parts)),
        last: Some(Place(from.0, !oid, if left > RANGE_PAGES.into() { last } else { u32::MAX }).key()),
        bytes: left.min(RANGE_PAGES.into()) * PAGE_BYTES,
        parts: Some(parts),
        has_parts_as_stored: true,
    }))
}

/// The sums of several statements, which go in one request. Each has a snapshot of its own.
fn numbers(session: &mut Client, sql: &str) -> Result<Vec<[u64; 3]>, Error> {
    let mut numbers = Vec::new();
    for message in session.simple_query(sql)? {
        if let postgres::SimpleQueryMessage::Row(row) = message {
            for number in row.get(0).unwrap_or_default().split_whitespace() {
                numbers.push(number.parse().map_err(io::Error::other)?);
            }
        }
    }
    Ok(numbers.as_chunks().0.to_vec())
}

impl Snapshot for Pages {
    fn tables(&self) -> io::Result<TableList> {
        Ok(TableList { tables: vec![("*".into(), "*".into())], ..TableList::default() })
    }

    fn digest(&self, range: &RowRange) -> io::Result<RangeDigest> {
        if !range.wants_parts_as_stored {
            return Err(io::Error::other(Part::OTHER_SUMS));
        }
        let place = range.after.as_deref().map_or(Place(0, 0, 0), Place::after);
        let digest = (1..TRIES).fold(self.read(place), |digest, _| digest.or_else(|_| self.read(place)));
        // A standby shows WAL a moment before it reports that, and the next position must cover all that was read.
        if let Some((instance, tasks)) = &self.member {
            let fed = instance.feed.backlog.lock().received().tip.position;
            tasks.block_on(instance.progress.wait_applied(fed)).map_err(io::Error::other)?;
        }
        digest.map_err(io::Error::other)
    }

    fn first_row(&self, _: &RowRange) -> io::Result<Option<Sample>> {
        Err(io::Error::other("PostgreSQL's rows are compared by the page"))
    }
}

impl Drop for Kept {
    /// Closing a session blocks, and this can be dropped on a thread that must not.
    fn drop(&mut self) {
        let sessions = std::mem::take(self.0.get_mut());
        std::thread::spawn(move || drop(sessions));
    }
}
