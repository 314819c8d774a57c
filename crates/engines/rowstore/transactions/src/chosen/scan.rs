//! Range scans, a chunk at a time.
//!
//! Between chunks a scan holds no engine cursor, so one that a slow client leaves half read pins
//! no write buffers. Each chunk takes a bounded run of rows from every source, and covers the keys
//! up to the earliest point at which one of those runs was cut short.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::{Layer, Snapshot};
use crate::engine::{MAX_QUICK_ROW_BYTES, Put, ScanLength};
use crate::{Direction, Key, KeyRange, Result, Row};

/// The size of the first chunk, which is all that most scans need. Later chunks grow, and are always read
/// on another thread, so that a long scan cannot hold up commits.
const FIRST_CHUNK_ROWS: usize = 32;
const MAX_CHUNK_ROWS: usize = 4096;
const MAX_CHUNK_BYTES: usize = 512 << 10;

/// A key's row, or `None` to hide an older one.
type ScanEntry = (Key, Option<Row>);

/// Yields the rows of a range in order. Writes made after it was created do not affect it.
pub struct Scan {
    plan: Arc<ScanPlan>,
    ready: std::vec::IntoIter<(Key, Row)>,
    unread: Option<KeyRange>,
    chunk_rows: usize,
    chunk_bytes: usize,
}

struct ScanPlan {
    snapshot: Snapshot,
    /// The layers that were sequenced after the snapshot, oldest first.
    unchosen: Vec<Arc<Layer>>,
    /// The transaction's own writes within the range, in scan order.
    own: Vec<ScanEntry>,
    direction: Direction,
}

struct Chunk {
    rows: Vec<(Key, Row)>,
    unread: Option<KeyRange>,
}

impl Scan {
    pub(crate) fn new(
        snapshot: Snapshot,
        unchosen: Vec<Arc<Layer>>,
        mut own: Vec<ScanEntry>,
        range: KeyRange,
        direction: Direction,
    ) -> Self {
        own.sort_unstable_by(|(a, _), (b, _)| direction.compare(a, b));
        Self {
            plan: Arc::new(ScanPlan { snapshot, unchosen, own, direction }),
            ready: Vec::new().into_iter(),
            unread: (!range.is_empty()).then_some(range),
            chunk_rows: FIRST_CHUNK_ROWS,
            chunk_bytes: 0,
        }
    }

    /// The next row, or `None` at the end. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<Option<(Key, Row)>> {
        while let Some(range) = self.wanted() {
            let (plan, rows) = (self.plan.clone(), self.chunk_rows);
            let engine = plan.snapshot.sources().engine.clone();
            let is_quick = rows == FIRST_CHUNK_ROWS && engine.is_quick();
            let quick = if is_quick { plan.try_read(&range, rows, MAX_QUICK_ROW_BYTES)? } else { None };
            self.accept(match quick {
                Some(chunk) => chunk,
                None => engine.gate().off_thread(move || plan.read(&range, rows)).await?,
            });
        }
        Ok(self.ready.next())
    }

    /// An upper bound on the memory of the rows that it has read ahead and of the row that it gave last.
    pub fn held_bytes(&self) -> usize {
        self.chunk_bytes
    }

    pub(super) fn next_blocking(&mut self) -> Result<Option<(Key, Row)>> {
        while let Some(range) = self.wanted() {
            self.accept(self.plan.read(&range, self.chunk_rows)?);
        }
        Ok(self.ready.next())
    }

    fn wanted(&self) -> Option<KeyRange> {
        if self.ready.len() == 0 { self.unread.clone() } else { None }
    }

    fn accept(&mut self, chunk: Chunk) {
        let bytes =
            |(key, row): &(Key, Row)| size_of::<ScanEntry>() + key.as_bytes().len() + row.as_bytes().len();
        self.chunk_bytes = chunk.rows.iter().map(bytes).sum();
        self.ready = chunk.rows.into_iter();
        self.unread = chunk.unread;
        self.chunk_rows = (self.chunk_rows * 4).min(MAX_CHUNK_ROWS);
    }
}

impl ScanPlan {
    fn read(&self, range: &KeyRange, max_rows: usize) -> Result<Chunk> {
        Ok(self.try_read(range, max_rows, usize::MAX)?.expect("no row is that long"))
    }

    /// Gives up if the engine comes to a row of more than `max_row_bytes`.
    fn try_read(&self, range: &KeyRange, max_rows: usize, max_row_bytes: usize) -> Result<Option<Chunk>> {
        let direction = self.direction;
        let sources = self.snapshot.sources();
        let mut merge =
            Merge { direction, max_rows, covered: range.clone(), stop: None, entries: Vec::new() };

        // Oldest source first: of the entries for one key, the last one gathered wins.
        let mut run = merge.run();
        let scan_length = if max_rows == FIRST_CHUNK_ROWS { ScanLength::Short } else { ScanLength::Long };
        let mut is_too_long = false;
        sources.engine.scan(range, direction, scan_length, &mut |key, row| {
            is_too_long = row.len() > max_row_bytes;
            if is_too_long {
                return ControlFlow::Break(());
            }
            run.push((Key::from_bytes(key), Some(Row::from_bytes(row))))
        })?;
        if is_too_long {
            return Ok(None);
        }
        merge.add(run);
        for layer in sources.layers.iter().chain(&self.unchosen) {
            let entry = |put: Put<'_>| (put.key, put.row.map(Row::from_bytes));
            let entries = layer.range(&merge.covered).map(entry);
            match direction {
                Direction::Forward => merge.gather(entries),
                Direction::Backward => merge.gather(entries.rev()),
            }
        }
        let passed = self.own.partition_point(|(key, _)| !range.contains(key));
        merge.gather(self.own[passed..].iter().cloned());

        let unread = merge.stop.as_ref().map(|stop| range.split(stop, direction).1);
        Ok(Some(Chunk { rows: merge.finish(), unread: unread.filter(|range| !range.is_empty()) }))
    }
}

struct Merge {
    direction: Direction,
    max_rows: usize,
    /// The keys for which every source so far has been read in full.
    covered: KeyRange,
    /// The last key of `covered`, if any source was cut short.
    stop: Option<Key>,
    entries: Vec<ScanEntry>,
}

impl Merge {
    fn run(&self) -> SortedRun {
        SortedRun { entries: Vec::new(), bytes: 0, max_rows: self.max_rows }
    }

    fn gather(&mut self, entries: impl Iterator<Item = ScanEntry>) {
        let mut run = self.run();
        _ = entries.take_while(|(key, _)| self.covered.contains(key)).try_for_each(|entry| run.push(entry));
        self.add(run);
    }

    fn add(&mut self, mut run: SortedRun) {
        if let Some((last, _)) = run.entries.last().filter(|_| run.is_full()) {
            self.covered = self.covered.split(last, self.direction).0;
            self.stop = Some(last.clone());
            self.entries.retain(|(key, _)| self.covered.contains(key));
        }
        self.entries.append(&mut run.entries);
    }

    fn finish(mut self) -> Vec<(Key, Row)> {
        self.entries.sort_by(|(a, _), (b, _)| self.direction.compare(a, b));
        self.entries.dedup_by(|newer, kept| {
            let same = newer.0 == kept.0;
            if same {
                kept.1 = newer.1.take();
            }
            same
        });
        self.entries.into_iter().filter_map(|(key, row)| Some((key, row?))).collect()
    }
}

/// Consecutive entries of one source.
struct SortedRun {
    entries: Vec<ScanEntry>,
    bytes: usize,
    max_rows: usize,
}

impl SortedRun {
    fn push(&mut self, entry: ScanEntry) -> ControlFlow<()> {
        self.bytes += entry.1.as_ref().map_or(0, |row| row.as_bytes().len());
        self.entries.push(entry);
        if self.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= self.max_rows || self.bytes >= MAX_CHUNK_BYTES
    }
}
