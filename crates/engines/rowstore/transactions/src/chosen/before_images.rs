//! Holds each change in a batch against the row that it replaces, before the batch is published.
//!
//! So a difference between two stores stops at the row's next change, instead of spreading or being overwritten.
//! Reading every row would take a replica longer than its primary takes to make the changes. So [`RecentChanges`]
//! vouches for rows that the log has lately updated, and the others are read side by side. Only a row that has been
//! read can fail the check, so stores with the same rows agree, whatever each of them remembers.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use synod_types::Position;
use tokio::runtime::Handle;

use super::Layer;
use super::recent::{Recalled, RecentChanges, Trace};
use super::snapshot::Sources;
use crate::data::Version;
use crate::engine::{self, READ_THREADS, ScanLength};
use crate::{Catalog, Direction, Fault, Key, KeyRange, Result, Row};

/// Fewer reads than this are not worth another thread. It is also how many each thread has under way at once.
const READS_PER_THREAD: usize = 32;
/// Fewer reads than this are not worth starting a scan.
const READS_PER_SCAN: usize = 256;

/// The row that a change expects to find.
#[derive(Clone)]
struct Expected {
    position: Position,
    key: Key,
    row: Option<Row>,
    /// Whether a layer may have the key. A search of all layers takes longer than a read of the engine.
    may_be_in_layers: bool,
}

/// A change that has not found the row that it expects.
pub(super) struct Difference {
    expected: Expected,
    found: Option<Row>,
}

/// Finds the first change in `layer` that does not fit `rows`, which it must continue. All are noted in `recent`.
pub(super) async fn check(
    layer: &Layer,
    rows: Sources,
    recent: &mut RecentChanges,
) -> Result<Option<Difference>> {
    let written = rows.layers.first().map_or(layer, Arc::as_ref).batch().after().position;
    let changes =
        Vec::from_iter(layer.changes().map(|(position, change)| (position, change.before(), change)));
    let traces = changes.iter().map(|(_, before, change)| {
        Trace::of(&change.key, before.as_ref().map(Row::as_bytes), change.after())
    });
    let recalled = recent.note(&Vec::from_iter(traces), layer.through(), written);

    let (mut unread, mut difference) = (Vec::new(), None);
    for (index, ((position, row, change), recalled)) in changes.iter().zip(recalled).enumerate() {
        let may_be_in_layers = recalled == Recalled::Otherwise || recent.since() > written;
        let is_new_key = || row.is_none() && !may_be_in_layers && rows.engine.rules_out(&change.key);
        if recalled == Recalled::AsExpected || is_new_key() {
            continue;
        }
        let expected =
            Expected { position: *position, key: change.key.clone(), row: row.clone(), may_be_in_layers };
        let earlier = if recalled == Recalled::Otherwise { &changes[..index] } else { &[] };
        match earlier.iter().rfind(|(.., earlier)| earlier.key == change.key) {
            Some((.., earlier)) => difference = expected.compare(earlier.after().map(Row::from_bytes)),
            None => unread.push(expected),
        }
        // The search above is slow, and after one difference every change may need it.
        if difference.is_some() {
            break;
        }
    }
    Ok(first_of([difference, read_and_compare(unread, Arc::new(rows)).await?]))
}

async fn read_and_compare(unread: Vec<Expected>, rows: Arc<Sources>) -> Result<Option<Difference>> {
    let (difference, unread, per_thread) = match unread.len() {
        ..=READS_PER_THREAD => {
            let (difference, slow) = compare_without_blocking(unread, &rows).await;
            (difference, slow, 1)
        }
        count => (None, unread, count.div_ceil(READ_THREADS).max(READS_PER_THREAD)),
    };
    let reads = unread.chunks(per_thread).map(|share| {
        let (mut share, reader) = (share.to_vec(), rows.clone());
        rows.engine.gate().off_thread(move || {
            share.drain(..count_neighbors(&share, &reader)?);
            let (difference, slow) = Handle::current().block_on(compare_without_blocking(share, &reader));
            let compare = |expected: &Expected| {
                reader.engine.get(&expected.key).map(|found| expected.compare(found.row)).transpose()
            };
            Ok(first_of([difference, slow.iter().find_map(compare).transpose()?]))
        })
    });
    Ok(first_of(try_join_all(reads).await?.into_iter().chain([difference])))
}

/// Compares rows, reading those that are on disk side by side. Returns the first difference, and the rows before it that
/// only a blocking read can get.
async fn compare_without_blocking(
    unread: Vec<Expected>,
    rows: &Sources,
) -> (Option<Difference>, Vec<Expected>) {
    let read = |expected: Expected| async move {
        match expected.in_layers(rows) {
            None => (engine::try_fetch(&*rows.engine, &expected.key).await, expected),
            found => (found, expected),
        }
    };
    let (mut reads, mut slow) = (stream::iter(unread).map(read).buffered(READS_PER_THREAD), Vec::new());
    while let Some((found, expected)) = reads.next().await {
        match found.map(|found| expected.compare(found.row)) {
            None => slow.push(expected),
            Some(None) => {}
            Some(difference) => return (difference, slow),
        }
    }
    (None, slow)
}

/// How many of the first of these lie in the engine one after another, just as expected. Those of a large transaction often
/// all do, and a failover waits far less for one scan than for a search for each.
fn count_neighbors(share: &[Expected], rows: &Sources) -> Result<usize> {
    let is_plain = |expected: &&Expected| expected.row.is_some() && !expected.may_be_in_layers;
    let run = &share[..share.iter().take_while(is_plain).count()];
    if run.len() < READS_PER_SCAN || !run.is_sorted_by_key(|expected| &expected.key) {
        return Ok(0);
    }
    let keys = KeyRange { start: run[0].key.clone(), end: run[run.len() - 1].key.clone().beyond() };
    let mut count = 0;
    rows.engine.scan(&keys, Direction::Forward, ScanLength::Long, &mut |key, row| match run.get(count) {
        Some(Expected { key: its_key, row: Some(its_row), .. })
            if its_key.as_bytes() == key && its_row.as_bytes() == row =>
        {
            count += 1;
            ControlFlow::Continue(())
        }
        _ => ControlFlow::Break(()),
    })?;
    Ok(count)
}

fn first_of(differences: impl IntoIterator<Item = Option<Difference>>) -> Option<Difference> {
    differences.into_iter().flatten().min_by_key(|difference| difference.expected.position)
}

impl Expected {
    fn in_layers(&self, rows: &Sources) -> Option<Version> {
        if self.may_be_in_layers { rows.in_layers(&self.key) } else { None }
    }

    fn compare(&self, found: Option<Row>) -> Option<Difference> {
        (found != self.row).then(|| Difference { expected: self.clone(), found })
    }
}

impl Difference {
    /// Names the row and its first column that differs, if `catalog` has the table.
    pub fn into_fault(self, catalog: &Catalog) -> Fault {
        let Expected { position, key, row: logged, .. } = self.expected;
        let Some(table) = catalog.all_tables().find(|table| Some(table.id()) == key.table()) else {
            return Fault::Mismatch(position, "a row of a new table is not as the primary had it".into());
        };
        let name = |row: &Row| {
            let value = |&column: &usize| format!("{} = {}", table.columns[column].name, quote(row, column));
            format!("{}, row {}", table.full_name(), Vec::from_iter(table.key.iter().map(value)).join(", "))
        };
        let why = match (&self.found, &logged) {
            (Some(found), Some(logged)) => {
                let column =
                    (0..table.columns.len()).find(|&at| found.get(at) != logged.get(at)).unwrap_or(0);
                let (row, here, there) = (name(found), quote(found, column), quote(logged, column));
                format!(
                    "{row} has {} = {here} here, and had {there} on the primary",
                    table.columns[column].name
                )
            }
            (Some(found), None) => format!("{} is here already, and was new on the primary", name(found)),
            (None, Some(logged)) => format!("{} is missing here, and was there on the primary", name(logged)),
            (None, None) => unreachable!("the rows differ"),
        };
        Fault::Mismatch(position, why)
    }
}

/// The start of a value. The whole may take megabytes.
fn quote(row: &Row, column: usize) -> String {
    format!("{:.100}", row.get(column).to_json().to_string())
}
