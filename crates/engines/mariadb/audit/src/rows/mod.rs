//! A server's content at one position, to compare with other members'.
//!
//! Rows are read in one InnoDB transaction, which the caller begins while nothing commits. Definitions and
//! accounts have no such snapshot, but only a schema change alters them. So the comparison is given up, with
//! an error, if a schema change begins before it ends. It never holds one up for longer than a statement.
//!
//! A snapshot is taken about every second, so it reads nothing until it is asked for it.

mod catalog;
mod outside;
mod sum;
mod table;

use std::any::Any;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::mpsc;
use std::time::Duration;

use synod_runtime::{Definitions, Objects, RangeDigest, RowRange, Sample, Sequences, Snapshot, TableList};

use self::catalog::{Catalog, hashes_of_definitions};
pub use self::outside::{Comparison, compare_catalogs, sequences};
pub use self::sum::RowSum;
use self::table::Table;
use crate::session::{NOT_THE_SERVERS, QueryError, REHEARSAL, Row, Session, quote, texts};

/// How soon an idle snapshot notices that it must end.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// Settings under which a value has one spelling, whatever the server's defaults. Keys are sorted in full. A statement ends
/// when its caller has given up on it, or each new try at a table that is slow to read would add one more.
const SETTINGS: &str = "SET NAMES utf8mb4, time_zone = '+00:00', sql_mode = '', sql_quote_show_create = ON,
    sql_select_limit = DEFAULT, sql_big_selects = ON, max_statement_time = 30, max_sort_length = 65536,
    sort_buffer_size = 8388608, tx_isolation = 'REPEATABLE-READ'";

/// The global variables that bear on the value of a virtual column, or on the result of a schema change.
const MEANINGS: [&str; 8] = [
    "default_regex_flags",
    "default_week_format",
    "div_precision_increment",
    "lc_time_names",
    "lower_case_table_names",
    "old_mode",
    "sql_mode",
    "time_zone",
];

/// Gives each table's database, its name, and a hash of the IDs that InnoDB has for it or its partitions. An ID goes with the
/// rows through a rename or an exchange, and a rebuild draws a new one. A name such as `aux` is stored with `@@@` after it.
const TABLE_IDS: &str = "SELECT CONVERT(CONVERT(MIN(folder) USING filename) USING utf8mb4),
        CONVERT(CONVERT(MIN(file) USING filename) USING utf8mb4), BIT_XOR(CAST(CONV(LEFT(MD5(table_id), 16), 16, 10) AS UNSIGNED))
    FROM (SELECT table_id, BINARY SUBSTRING_INDEX(name, '/', 1) AS folder,
            BINARY SUBSTRING_INDEX(SUBSTRING_INDEX(name, '/', -1), '#', 1) AS file
        FROM (SELECT table_id, REPLACE(name, '@@@', '') AS name FROM information_schema.INNODB_SYS_TABLES) AS plain) AS stored
    GROUP BY folder, file";

/// A handle on a snapshot, which ends when the last clone is dropped.
#[derive(Clone)]
pub struct Rows(mpsc::Sender<Request>);

type Request = Box<dyn FnOnce(&mut Reader<'_>) + Send>;

/// Gets the states of the named sequences from [`states_of`], in another session. A replica locks a sequence for each step,
/// and the snapshot's transaction must not be in the way of that.
type ReadSequences<'a> = dyn Fn(Vec<[String; 2]>) -> io::Result<Sequences> + 'a;

/// What the session's thread reads with.
struct Reader<'a> {
    sql: Undisturbed<'a>,
    read_sequences: &'a ReadSequences<'a>,
    /// The database, the name and the type of every table and view.
    listing: Option<Vec<[String; 3]>>,
    catalog: Option<Catalog>,
    tables: HashMap<(String, String), Table>,
}

/// A session whose statements fail once a schema change has begun.
struct Undisturbed<'a> {
    sql: &'a mut dyn Session,
    is_undisturbed: &'a dyn Fn() -> bool,
}

/// Gives a session the settings that [`begin_snapshot`] relies on.
pub fn prepare_session(sql: &mut dyn Session) -> io::Result<()> {
    sql.query(SETTINGS)?;
    Ok(())
}

/// Starts the transaction that [`serve_snapshot`] reads in. No transaction may commit during this call.
pub fn begin_snapshot(sql: &mut dyn Session) -> io::Result<()> {
    sql.query("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY")?;
    Ok(())
}

/// Gives a handle to `deliver`, and answers its requests on this thread until it is dropped.
/// `is_undisturbed` says whether the server still runs, and has begun no schema change since the snapshot.
pub fn serve_snapshot(
    sql: &mut dyn Session,
    is_undisturbed: &dyn Fn() -> bool,
    read_sequences: &ReadSequences<'_>,
    deliver: impl FnOnce(Rows),
) {
    let (requests, incoming) = mpsc::channel();
    deliver(Rows(requests));
    let sql = Undisturbed { sql, is_undisturbed };
    let mut reader = Reader { sql, read_sequences, listing: None, catalog: None, tables: HashMap::new() };
    while is_undisturbed() {
        match incoming.recv_timeout(CHECK_EVERY) {
            Ok(request) => request(&mut reader),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// The state of each of these sequences that can be read at once.
pub fn states_of(sql: &mut dyn Session, sequences: &[[String; 2]]) -> io::Result<BTreeMap<String, String>> {
    prepare_session(sql)?;
    sql.query("SET autocommit = 1, lock_wait_timeout = 0")?;
    let state_of = |[database, name]: &[String; 2]| {
        let state = "CONCAT('next value ', next_not_cached_value, ' of cycle ', cycle_count)";
        let rows = texts::<1>(sql, &format!("SELECT {state} FROM {}.{}", quote(database), quote(name)));
        Some((format!("{database}.{name}"), rows.ok()?.concat().pop()?))
    };
    Ok(sequences.iter().filter_map(state_of).collect())
}

fn disturbed() -> QueryError {
    QueryError { code: 0, message: "a schema change or a shutdown ended the comparison; run it again".into() }
}

impl Session for Undisturbed<'_> {
    fn query(&mut self, statement: &str) -> Result<Vec<Row>, QueryError> {
        let result = self.sql.query(statement);
        if (self.is_undisturbed)() { result } else { Err(disturbed()) }
    }

    fn bypass_caches(&mut self) -> Box<dyn Any> {
        self.sql.bypass_caches()
    }
}

/// Whether it has rows to compare. A sequence's row is in no snapshot, and is compared apart.
fn has_rows([.., kind]: &[String; 3]) -> bool {
    kind != "VIEW" && kind != "SEQUENCE"
}

/// The database, the name and the type of each of the users' tables and views.
fn list_tables(sql: &mut dyn Session) -> io::Result<Vec<[String; 3]>> {
    let list = "SELECT table_schema, table_name, table_type FROM information_schema.tables";
    texts(
        sql,
        &format!(
            "{list} WHERE table_schema {NOT_THE_SERVERS} AND LOCATE(BINARY '{REHEARSAL}', table_name) <> 1"
        ),
    )
}

impl Reader<'_> {
    fn listing(&mut self) -> io::Result<Vec<[String; 3]>> {
        if self.listing.is_none() {
            self.listing = Some(list_tables(&mut self.sql)?);
        }
        Ok(self.listing.clone().unwrap_or_default())
    }

    fn tables_with_rows(&mut self) -> io::Result<Vec<(String, String)>> {
        let with_rows = self.listing()?.into_iter().filter(has_rows);
        let mut tables: Vec<_> = with_rows.map(|[database, name, _]| (database, name)).collect();
        tables.push(TableList::catalog());
        tables.sort();
        Ok(tables)
    }

    fn catalog(&mut self) -> io::Result<&Catalog> {
        if self.catalog.is_none() {
            let listing = self.listing()?;
            self.catalog = Some(Catalog::read(&mut self.sql, &listing)?);
        }
        Ok(self.catalog.as_ref().expect("it has just been read"))
    }

    fn table(&mut self, range: &RowRange) -> io::Result<(&Table, &mut dyn Session)> {
        let table = match self.tables.entry(range.table.clone()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(Table::read(&mut self.sql, &range.table)?),
        };
        Ok((table, &mut self.sql))
    }
}

impl Rows {
    fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Reader<'_>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (answer, answered) = mpsc::channel();
        self.0.send(Box::new(move |reader| drop(answer.send(question(reader))))).map_err(|_| disturbed())?;
        answered.recv().map_err(|_| disturbed())?
    }

    /// A table that does not exist gives the default, as one without rows does.
    fn read<T: Default + Send + 'static>(
        &self,
        range: &RowRange,
        of_catalog: fn(&Catalog, &RowRange) -> T,
        of_table: fn(&Table, &mut dyn Session, &RowRange) -> io::Result<T>,
    ) -> io::Result<T> {
        let range = range.clone();
        self.ask(move |reader| {
            if range.table == TableList::catalog() {
                return Ok(of_catalog(reader.catalog()?, &range));
            }
            let (table, sql) = reader.table(&range)?;
            if table.exists() { of_table(table, sql, &range) } else { Ok(T::default()) }
        })
    }
}

impl Snapshot for Rows {
    fn tables(&self) -> io::Result<TableList> {
        self.ask(|reader| {
            let names = reader.listing()?.into_iter().filter(|[.., kind]| kind == "SEQUENCE");
            let names = Vec::from_iter(names.map(|[database, name, _]| [database, name]));
            let sequences =
                if names.is_empty() { Sequences::default() } else { (reader.read_sequences)(names)? };
            // This query comes last, so that it fails if a schema change has begun while the sequences were read.
            let globals = MEANINGS.map(|name| format!("@@GLOBAL.{name}")).join(", ");
            let values = texts::<{ MEANINGS.len() }>(&mut reader.sql, &format!("SELECT {globals}"))?.concat();
            let settings = MEANINGS.map(String::from).into_iter().zip(values).collect();
            Ok(TableList { digest: 0, tables: reader.tables_with_rows()?, settings, sequences })
        })
    }

    fn definitions(&self) -> io::Result<Definitions> {
        self.ask(|reader| {
            let listing = reader.listing()?;
            let tables = Vec::from_iter(listing.iter().filter(|table| has_rows(table)));
            let hashes = hashes_of_definitions(&mut reader.sql, &tables)?;
            let names = tables.into_iter().map(|[database, name, _]| (database.clone(), name.clone()));
            Ok(names.zip(hashes).chain([(TableList::catalog(), 0)]).collect())
        })
    }

    fn versions(&self) -> io::Result<Definitions> {
        self.ask(|reader| {
            let mut versions =
                Definitions::from_iter(reader.tables_with_rows()?.into_iter().map(|it| (it, 0)));
            for [database, name, ids] in texts(&mut reader.sql, TABLE_IDS)? {
                let ids = ids.parse().map_err(io::Error::other)?;
                versions.entry((database, name)).and_modify(|version| *version = ids);
            }
            Ok(versions)
        })
    }

    fn objects(&self) -> io::Result<Objects> {
        self.ask(|reader| Catalog::objects(&mut reader.sql))
    }

    fn digest(&self, range: &RowRange) -> io::Result<RangeDigest> {
        self.read(range, Catalog::digest, Table::digest)
    }

    fn sum(&self, range: &RowRange) -> io::Result<RangeDigest> {
        self.read(range, Catalog::digest, Table::sum)
    }

    fn first_row(&self, range: &RowRange) -> io::Result<Option<Sample>> {
        self.read(range, Catalog::first_row, Table::first_row)
    }
}
