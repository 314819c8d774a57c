//! Compares a cluster with the ordinary server that it is adopting. Each pair of sessions has the old server's first.
//!
//! The caller gives both snapshots of the same transactions. It may renew them between calls: rows that were the same stay so,
//! since both sides then apply the same changes.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use synod_runtime::RowRange;

use super::catalog::Catalog;
use super::table::Table;
use super::{has_rows, list_tables, prepare_session};
use crate::{Client, Session};

/// The most rows that one statement reads.
const RANGE_ROWS: usize = 20_000;

/// Its database, and its own name.
type TableName = (String, String);

/// How far a comparison of all rows has got.
#[derive(Default)]
pub struct Comparison {
    finished_tables: BTreeSet<TableName>,
    /// The table under way, with a sum of its definition, and the last key that was the same in it.
    current: Option<(TableName, Vec<u64>, Vec<u8>)>,
    rows: u64,
    is_finished: bool,
}

impl Comparison {
    /// Gives a session its settings, before it takes a snapshot.
    pub fn prepare(sql: &mut Client) -> io::Result<()> {
        prepare_session(sql)?;
        // A table without a key is read in one statement, however large it is.
        sql.query("SET max_statement_time = 0, idle_transaction_timeout = 0")?;
        sql.timeout = Duration::MAX;
        Ok(())
    }

    /// How many rows have been found to be the same.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Whether that is all of them.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Goes on for about as long as `until`. It stops before a row that differs, and describes that.
    pub fn advance(&mut self, sides: &mut [Client; 2], until: Instant) -> io::Result<Option<String>> {
        for listed in BTreeSet::from_iter(list_tables(&mut sides[0])?).iter().filter(|it| has_rows(it)) {
            let name = (listed[0].clone(), listed[1].clone());
            if self.finished_tables.contains(&name) {
                continue;
            }
            let table = Table::read(&mut sides[0], &name)?;
            let definition = super::hashes_of_definitions(&mut sides[0], &[listed])?;
            while table.exists() {
                let current = self.current.as_ref().filter(|it| it.0 == name && it.1 == definition);
                let range = RowRange {
                    table: name.clone(),
                    after: current.map(|it| it.2.clone()),
                    rows: RANGE_ROWS,
                    is_as_stored: true,
                };
                let [old, new] = on_both(sides, |sql| table.digest(sql, &range))?;
                if old.hash != new.hash {
                    return describe_first_difference(sides, &table, range).map(Some);
                }
                let Some(last) = old.last else { break };
                (self.current, self.rows) =
                    (Some((name.clone(), definition.clone(), last)), self.rows + old.rows);
                if Instant::now() >= until {
                    return Ok(None);
                }
            }
            self.finished_tables.insert(name);
        }
        self.is_finished = true;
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
pub fn compare_catalogs(sides: &mut [Client; 2], follower: &str) -> io::Result<Option<String>> {
    let [old, new] = on_both(sides, |sql| list_tables(sql).and_then(|tables| Catalog::read(sql, &tables)))?;
    let follower = format!(" {follower}@%");
    // An account keeps this once a cut-over has locked it, and has then been given up.
    let plain = |text: Option<&str>| text.map(|it| it.replace(r#", "account_locked": false"#, ""));
    let found = old
        .differences(&new)
        .find(|(name, [old, new])| !name.contains(&follower) && plain(*old) != plain(*new));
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
