//! Compares a cluster with the ordinary server that it is adopting. Each pair of sessions has the old server's first.
//!
//! The caller gives both snapshots of the same transactions. It may renew them between calls: rows that were the same stay so,
//! since both sides then apply the same changes. A schema change can put other rows under a name, so that table is read again.
//! It may do so on one side alone. Each member has IDs of its own, so all tables are read again after a failover.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Instant;

use synod_runtime::RowRange;

use super::catalog::Catalog;
use super::table::Table;
use super::{TABLE_IDS, has_rows, hashes_of_definitions, list_tables, prepare_session};
use crate::session::NOT_THE_SERVERS;
use crate::{Client, Session, texts};

/// The most rows that one statement reads.
const RANGE_ROWS: usize = 20_000;

/// Its database, and its own name.
type TableName = (String, String);

/// The IDs that InnoDB has for a table, a sum of its definition, and when that was written. Only the last changes if a column is
/// dropped and added again without a rebuild.
type Version = (Option<String>, Vec<u64>, Option<String>);

/// When each table's definition was written, and whether that was just now. The time is in whole seconds, so it may then stay
/// the same through another change.
const DEFINED_AT: &str = "SELECT table_schema, table_name, IFNULL(create_time, ''),
    ABS(TIMESTAMPDIFF(SECOND, create_time, NOW())) <= 5 IS TRUE FROM information_schema.tables WHERE table_schema";

/// How far a comparison of all rows has got.
#[derive(Default)]
pub struct Comparison {
    tables: BTreeMap<TableName, Progress>,
    is_finished: bool,
}

#[derive(Default)]
struct Progress {
    versions: [Version; 2],
    is_recently_defined: bool,
    /// The last key that was the same, and the number of rows up to there.
    last: Option<Vec<u8>>,
    rows: u64,
    is_finished: bool,
}

/// One side's IDs of its tables, when each was defined, and whether that was just now.
struct Stamps {
    ids: BTreeMap<TableName, String>,
    defined: BTreeMap<TableName, (String, bool)>,
}

impl Stamps {
    fn read(sql: &mut Client) -> io::Result<Self> {
        let ids = texts(sql, TABLE_IDS)?.into_iter().map(|[database, name, id]| ((database, name), id));
        let defined = texts(sql, &format!("{DEFINED_AT} {NOT_THE_SERVERS}"))?.into_iter();
        let defined =
            defined.map(|[database, name, time, is_recent]| ((database, name), (time, is_recent == "1")));
        Ok(Self { ids: ids.collect(), defined: defined.collect() })
    }

    fn version(&self, sql: &mut Client, listed: &[String; 3]) -> io::Result<Version> {
        let name = name_of(listed);
        let time = self.defined.get(&name).map(|(time, _)| time.clone());
        Ok((self.ids.get(&name).cloned(), hashes_of_definitions(sql, &[listed])?, time))
    }

    fn is_recent(&self, name: &TableName) -> bool {
        self.defined.get(name).is_none_or(|&(_, is_recent)| is_recent)
    }
}

fn name_of([database, name, _]: &[String; 3]) -> TableName {
    (database.clone(), name.clone())
}

impl Comparison {
    /// Gives a session its settings, before it takes a snapshot.
    pub fn prepare(sql: &mut Client) -> io::Result<()> {
        prepare_session(sql)?;
        // A table without a key is read in one statement, however large it is.
        sql.query("SET max_statement_time = 0, idle_transaction_timeout = 0, sql_select_limit = 18446744073709551615")?;
        sql.is_patient = true;
        Ok(())
    }

    /// How many rows have been found to be the same.
    pub fn rows(&self) -> u64 {
        self.tables.values().map(|it| it.rows).sum()
    }

    /// Whether that was all of them, at the end of the last call.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Has those tables read again whose versions may not show a schema change. Call it after one.
    pub fn forget_recently_defined(&mut self) {
        self.tables.retain(|_, it| !it.is_recently_defined);
    }

    /// Goes on for about as long as `until`. It stops before a row that differs, and describes that.
    pub fn advance(&mut self, sides: &mut [Client; 2], until: Instant) -> io::Result<Option<String>> {
        self.is_finished = false;
        let listing = BTreeSet::from_iter(list_tables(&mut sides[0])?.into_iter().filter(has_rows));
        let stamps = on_both(sides, Stamps::read)?;
        let versions_of = |[old, new]: &mut [Client; 2], listed| -> io::Result<_> {
            Ok([stamps[0].version(old, listed)?, stamps[1].version(new, listed)?])
        };
        for listed in &listing {
            let name = name_of(listed);
            let progress = self.tables.entry(name.clone()).or_default();
            if progress.is_finished {
                continue;
            }
            let versions = versions_of(sides, listed)?;
            if progress.versions != versions {
                let is_recently_defined = stamps.iter().any(|it| it.is_recent(&name));
                *progress = Progress { versions, is_recently_defined, ..Progress::default() };
            }
            let table = Table::read(&mut sides[0], &name)?;
            while table.exists() {
                let after = progress.last.clone();
                let range = RowRange {
                    table: name.clone(),
                    after,
                    rows: RANGE_ROWS,
                    is_as_stored: true,
                    wants_parts_as_stored: true,
                };
                let [old, new] = on_both(sides, |sql| table.digest(sql, &range))?;
                if old.hash != new.hash {
                    return describe_first_difference(sides, &table, range).map(Some);
                }
                let Some(last) = old.last else { break };
                (progress.last, progress.rows) = (Some(last), progress.rows + old.rows);
                if Instant::now() >= until {
                    return Ok(None);
                }
            }
            progress.is_finished = true;
        }
        let mut versions = BTreeMap::new();
        for listed in &listing {
            versions.insert(name_of(listed), versions_of(sides, listed)?);
        }
        self.tables.retain(|name, it| versions.get(name) == Some(&it.versions));
        self.is_finished = self.tables.len() == versions.len();
        Ok(None)
    }
}

/// Halves `range` until its first row is the one that differs.
fn describe_first_difference(
    sides: &mut [Client; 2],
    table: &Table,
    mut range: RowRange,
) -> io::Result<String> {
    while range.rows > 1 {
        range.rows = range.rows.div_ceil(2);
        let [old, new] = on_both(sides, |sql| table.digest(sql, &range))?;
        if old.hash == new.hash {
            range.after = old.last;
        }
    }
    let rows = on_both(sides, |sql| table.first_row(sql, &range))?;
    let (database, name) = &range.table;
    Ok(describe(
        &format!("the rows of {database}.{name}"),
        rows.each_ref().map(|it| it.as_ref().map(|it| &*it.row)),
    ))
}

/// Describes the first definition, account or grant that differs. Those of the members' own accounts, and of `follower`, may.
/// If the old server is closed, so may the account of its `closer`, and the locks of all others.
pub fn compare_catalogs(
    sides: &mut [Client; 2],
    follower: &str,
    closer: Option<&str>,
) -> io::Result<Option<String>> {
    let [old, new] = on_both(sides, |sql| list_tables(sql).and_then(|tables| Catalog::read(sql, &tables)))?;
    let exempt = [Some(format!(" {follower}@%")), closer.map(|it| format!(" {it}"))];
    // An account keeps this once a cut-over has locked it, and has then been given up.
    let without = |text: &str, lock: bool| text.replace(&format!(r#", "account_locked": {lock}"#), "");
    let unmarked = |text: &str| without(text, false).replace(r#", "synod_closed": true"#, "");
    let plain = |text: Option<&str>| text.map(|it| without(&unmarked(it), closer.is_some()));
    let found = old.differences(&new).find(|(name, [old, new])| {
        !exempt.iter().flatten().any(|it| name.contains(it)) && plain(*old) != plain(*new)
    });
    Ok(found.map(|(name, values)| describe(&name, values)))
}

/// The database and the name of each sequence.
pub fn sequences(sql: &mut dyn Session) -> io::Result<Vec<[String; 2]>> {
    let sequences = list_tables(sql)?.into_iter().filter(|[.., kind]| kind == "SEQUENCE");
    Ok(sequences.map(|[database, name, _]| [database, name]).collect())
}

fn describe(subject: &str, values: [Option<&str>; 2]) -> String {
    let [old, new] = values.map(|it| it.unwrap_or("nothing").replace('\n', " "));
    format!("{subject}\n  the old server has {old}\n  the cluster has {new}")
}

/// Has both servers work at once.
fn on_both<T: Send>(
    [old, new]: &mut [Client; 2],
    read: impl Fn(&mut Client) -> io::Result<T> + Sync,
) -> io::Result<[T; 2]> {
    std::thread::scope(|scope| {
        let (old, new) = (scope.spawn(|| read(old)), read(new));
        Ok([old.join().expect("a panic ends the process")?, new?])
    })
}
