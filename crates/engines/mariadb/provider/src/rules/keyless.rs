//! Guards the tables that have no [key for their rows](Indexes::has_row_key).
//!
//! A replica finds such a row by comparing all of its columns, perhaps with those of every other row. Of several equal rows it
//! changes any one. So members have the same rows, but each keeps them in another order.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_mariadb_server::{Definition, Indexes, tokens};
use synod_types::Level;
use wsrep::{ChangingRow, NewTable, Sql, Thread};

use crate::catalog::{Catalog, quoted};
use crate::client_error::{self, ClientError};
use crate::rules::definitions;

/// A primary of an earlier release lacks these guards, and would let replicas apply some of these rows side by side.
const LEVEL: Level = Level(4);

/// The most rows that a replica may have to compare for one transaction. A failover waits for that.
const MAX_COMPARED: u64 = 10_000_000;
/// A longer row counts as several.
const ROW_BYTES: u64 = 512;
/// No stored row is shorter.
const LEAST_ROW_BYTES: u64 = 24;
/// InnoDB's estimate goes back to the one that it last saved, perhaps 0, when a table is renamed or the server restarts. So an estimate
/// below this is checked by counting up to twice as many rows. If there are more, the size of the files stands in.
const TRUSTED_ROWS: u64 = 100_000;
/// A table's size is read again after this long.
const SIZE_LIFETIME: Duration = Duration::from_secs(1);

pub fn is_keyless(definition: &Definition, indexes: &Indexes) -> bool {
    !indexes.has_row_key() && !definition.is_sequence
}

/// A schema change is about to make `table`, which has this `definition`.
pub fn check_table(catalog: Catalog, table: &NewTable, definition: &Definition) -> Result<(), ClientError> {
    let indexes = Indexes::parse(&table.definition);
    if indexes.as_ref().is_some_and(|it| !is_keyless(definition, it)) {
        return Ok(());
    }
    let obstacles = [
        (!catalog.has_level(LEVEL), "until `synod finish-upgrade` has run"),
        // A replica computes it anew, perhaps otherwise, and then finds no such row.
        (!definition.virtual_columns.is_empty(), "if it has a virtual column"),
        (definition.has_hashed_key, "if it has a hashed UNIQUE key"),
        (definition.has_fulltext_key, "if it has a FULLTEXT index"),
        // A replica would search by that as if it were in order, and find nothing.
        (indexes.is_none_or(|it| !it.are_all_ordered()), "if it has a SPATIAL index"),
        (definition.has_period_key, "if it has a key WITHOUT OVERLAPS"),
        (definition.versioning.is_some(), "if it is system-versioned"),
    ];
    let Some((_, when)) = obstacles.into_iter().find(|it| it.0) else { return Ok(()) };
    let why = format!("a table needs a primary key {when}; that may be an INVISIBLE column");
    Err(ClientError::new(client_error::NO_PRIMARY_KEY, why))
}

/// Whether the change may be an `ALTER IGNORE` of such a table. That keeps the first of the rows which a new key makes duplicates.
pub fn may_drop_by_order(table: &NewTable) -> bool {
    let original = || Indexes::parse(&definitions::read(table.original.as_ref()?.with_extension("frm"))?);
    tokens(&table.statement).any(|word| word.eq_ignore_ascii_case(b"ignore"))
        && original().is_none_or(|it| !it.has_row_key())
}

/// Limits the searching that the updates and deletions in one such table cost a replica.
///
/// An index that is not unique does not count. Each replica chooses its own, and all rows may have one value in that.
pub struct SearchLimit {
    names: [String; 2],
    /// When the table was measured, and its rows with those inserted since.
    size: Mutex<Option<(Instant, u64)>>,
}

thread_local! {
    /// The thread's last transaction to change such a row, and how many rows a replica may have to compare for it. Statements
    /// that were rolled back count too.
    static COMPARED: Cell<(Option<u64>, u64)> = Cell::default();
}

impl SearchLimit {
    /// For the table with these names of its database and of itself.
    pub fn new(names: [&[u8]; 2]) -> Self {
        Self { names: names.map(|it| String::from_utf8_lossy(it).into()), size: Mutex::default() }
    }

    /// The current thread is about to change `row`.
    pub fn check(&self, catalog: Catalog, thread: &Thread, row: &ChangingRow) -> Result<(), ClientError> {
        if row.is_new() {
            self.size.lock().iter_mut().for_each(|(_, rows)| *rows += 1);
            return Ok(());
        }
        let ((transaction, before), rows) = (COMPARED.get(), self.rows(catalog)?);
        let compared = if transaction == thread.transaction() { before + rows } else { rows };
        if compared <= MAX_COMPARED {
            COMPARED.set((thread.transaction(), compared));
            return Ok(());
        }
        let why = format!(
            "this table has no primary key, so a replica searches its {rows} rows for each that changes, and a transaction \
             may update or delete only {}; split it, as with LIMIT, or move the rows to a table with a primary key",
            MAX_COMPARED / rows
        );
        Err(ClientError::new(client_error::TOO_LARGE, why))
    }

    fn rows(&self, catalog: Catalog) -> Result<u64, ClientError> {
        let mut size = self.size.lock();
        if size.is_none_or(|(measured, _)| measured.elapsed() > SIZE_LIFETIME) {
            *size = self.measure(catalog).map(|rows| (Instant::now(), rows));
        }
        let why = "this member cannot read the size of a table without a primary key; try again";
        size.map(|(_, rows)| rows).ok_or_else(|| ClientError::new(client_error::UNAVAILABLE, why))
    }

    fn measure(&self, catalog: Catalog) -> Option<u64> {
        let ask = |query: String| -> Option<u64> {
            let read = move |sql: &mut Sql| {
                sql.query("SET tx_isolation = 'READ-UNCOMMITTED', lock_wait_timeout = 0")?;
                sql.cells(&query)
            };
            catalog.look(read)?.concat().parse().ok()
        };
        let estimate = ask(format!(
            "SELECT GREATEST(table_rows, data_length DIV {ROW_BYTES}) FROM information_schema.tables WHERE {}",
            synod_mariadb_audit::is_table(&self.names[0], &self.names[1])
        ))?;
        if estimate >= TRUSTED_ROWS {
            return Some(estimate);
        }
        let (name, most) = (quoted(&self.names), 2 * TRUSTED_ROWS);
        let counted = ask(format!("SELECT COUNT(*) FROM (SELECT 1 FROM {name} LIMIT {most}) AS some_rows"));
        let path = wsrep::file_name(self.names.each_ref().map(|it| it.as_bytes()));
        let by_files = || definitions::bytes_of(path.as_ref()) / LEAST_ROW_BYTES;
        Some(counted.filter(|&rows| rows < most).unwrap_or_else(by_files).max(estimate))
    }
}
