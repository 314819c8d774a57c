//! A server's content at one position, for `synod verify`.
//!
//! Rows are read in one InnoDB transaction, which the caller begins while nothing commits. Definitions and
//! accounts have no such snapshot, but only a schema change alters them. So the comparison is given up, with
//! an error, if a schema change begins before it ends. It never holds one up for longer than a statement.

mod catalog;
mod table;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use synod_runtime::{RangeDigest, RowRange, Sample, Snapshot, TableList};

use self::catalog::Catalog;
use self::table::Table;
use crate::session::{NOT_THE_SERVERS, Session, texts};

/// How soon an idle snapshot notices that it must end.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// Settings under which a value has one spelling, whatever the server's defaults. Keys are sorted in full.
const SETTINGS: &str = "SET NAMES utf8mb4, time_zone = '+00:00', sql_mode = '', sql_quote_show_create = ON,
    sql_select_limit = DEFAULT, sql_big_selects = ON, max_statement_time = 0, max_sort_length = 65536,
    sort_buffer_size = 8388608, tx_isolation = 'REPEATABLE-READ'";

/// A handle on a snapshot, which ends when the last clone is dropped.
#[derive(Clone)]
pub struct Rows {
    tables: Arc<[(String, String)]>,
    requests: mpsc::Sender<Request>,
}

type Request = Box<dyn FnOnce(&mut Reader<'_>) + Send>;

/// What the session's thread reads with.
struct Reader<'a> {
    sql: &'a mut dyn Session,
    is_undisturbed: &'a dyn Fn() -> bool,
    catalog: Catalog,
    tables: HashMap<(String, String), Table>,
}

/// Starts the transaction that [`serve_snapshot`] reads in. No transaction may commit during this call.
pub fn begin_snapshot(sql: &mut dyn Session) -> io::Result<()> {
    sql.query(SETTINGS)?;
    sql.query("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY")?;
    Ok(())
}

/// Gives a handle to `deliver`, and answers its requests on this thread until it is dropped.
/// `is_undisturbed` says whether the server still runs, and has begun no schema change since the snapshot.
pub fn serve_snapshot(
    sql: &mut dyn Session,
    is_undisturbed: &dyn Fn() -> bool,
    deliver: impl FnOnce(io::Result<Rows>),
) {
    let (catalog, tables) = match unless_disturbed(describe(sql), is_undisturbed) {
        Ok(described) => described,
        Err(error) => return deliver(Err(error)),
    };
    let (requests, incoming) = mpsc::channel();
    deliver(Ok(Rows { tables: tables.into(), requests }));
    let mut reader = Reader { sql, is_undisturbed, catalog, tables: HashMap::new() };
    while is_undisturbed() {
        match incoming.recv_timeout(CHECK_EVERY) {
            Ok(request) => request(&mut reader),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// Reads the catalog, and lists the tables that have rows to compare. Sequences have none: a rolled back
/// transaction advances them on the primary alone.
fn describe(sql: &mut dyn Session) -> io::Result<(Catalog, Vec<(String, String)>)> {
    let list =
        "SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema";
    let all = texts(sql, &format!("{list} {NOT_THE_SERVERS}"))?;
    let catalog = Catalog::read(sql, &all)?;
    let with_rows = all.into_iter().filter(|[.., kind]| kind != "VIEW" && kind != "SEQUENCE");
    let mut tables: Vec<_> = with_rows.map(|[database, name, _]| (database, name)).collect();
    tables.push(TableList::catalog());
    tables.sort();
    Ok((catalog, tables))
}

fn unless_disturbed<T>(read: io::Result<T>, is_undisturbed: &dyn Fn() -> bool) -> io::Result<T> {
    if is_undisturbed() { read } else { Err(disturbed()) }
}

fn disturbed() -> io::Error {
    io::Error::other("a schema change or a shutdown ended the comparison; run it again")
}

impl Reader<'_> {
    fn table(&mut self, name: &(String, String)) -> io::Result<(&Table, &mut dyn Session)> {
        let table = match self.tables.entry(name.clone()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(Table::read(self.sql, &name.0, &name.1)?),
        };
        Ok((table, self.sql))
    }
}

impl Rows {
    fn ask<T: Send + 'static>(
        &self,
        range: &RowRange,
        of_catalog: fn(&Catalog, &RowRange) -> T,
        of_table: fn(&Table, &mut dyn Session, &RowRange) -> io::Result<T>,
    ) -> io::Result<T> {
        if self.tables.binary_search(&range.table).is_err() {
            return Err(io::Error::other("there is no such table"));
        }
        let (range, (answer, answered)) = (range.clone(), mpsc::channel());
        let request = move |reader: &mut Reader<'_>| {
            let read = match range.table == TableList::catalog() {
                true => Ok(of_catalog(&reader.catalog, &range)),
                false => reader.table(&range.table).and_then(|(table, sql)| of_table(table, sql, &range)),
            };
            let _ = answer.send(unless_disturbed(read, reader.is_undisturbed));
        };
        self.requests.send(Box::new(request)).map_err(|_| disturbed())?;
        answered.recv().map_err(|_| disturbed())?
    }
}

impl Snapshot for Rows {
    fn tables(&self) -> TableList {
        TableList { digest: 0, tables: self.tables.to_vec() }
    }

    fn digest(&self, range: &RowRange) -> io::Result<RangeDigest> {
        self.ask(range, Catalog::digest, Table::digest)
    }

    fn first_row(&self, range: &RowRange) -> io::Result<Option<Sample>> {
        self.ask(range, Catalog::first_row, Table::first_row)
    }
}
