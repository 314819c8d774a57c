//! The engine on RocksDB, with its write-ahead log off.
//!
//! A row is stored under its key as `varint(position) row`. The tip, the catalog, the size of the
//! largest row and the parts of unfinished transactions are stored under keys that start with a zero byte, as
//! no row's does. RocksDB checks each block that it reads, so damage becomes [`Fault::Corrupt`] and never a
//! row.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rocksdb::checkpoint::Checkpoint;
use rocksdb::{DB, ReadOptions, Snapshot, WriteBatch, WriteOptions};
use synod_types::{Position, Tip, codec};

use super::ceilings::Ceilings;
use super::latency::ReadLatency;
use super::pending::PendingSpace;
use super::{
    FirstFault, MAX_QUICK_ROW_BYTES, ReadGate, ReadView, RowVisitor, ScanLength, StorageEngine, Update,
    tuning,
};
use crate::data::{Version, varint};
use crate::read_mostly::ReadMostly;
use crate::{Catalog, Direction, Error, Fault, Key, KeyRange, Options, Result, Row};

/// The version of what is stored under each key. It is the first byte of the stored tip.
const FORMAT: u8 = 2;
const TIP_KEY: &[u8] = b"\0tip";
const CATALOG_KEY: &[u8] = b"\0catalog";
const LARGEST_ROW_KEY: &[u8] = b"\0largest-row";

/// A scrub links the files that it reads, which keeps compaction from freeing them. So it starts
/// afresh after this many bytes.
const SCRUB_STEP_BYTES: u64 = 4 << 30;
const SCRUB_PACE_BYTES: u64 = 1 << 20;
const SCRUB_FOLDER: &str = "scrub";

pub(crate) struct Rocks {
    shared: Arc<Shared>,
    dir: PathBuf,
    /// Scrubs take turns, since they use one folder.
    scrubbing: Mutex<()>,
    freezes: AtomicU64,
    pending: PendingSpace,
}

struct Shared {
    /// Only closing takes this lock for writing. The snapshots are owned here, so that the database can
    /// close while readers still refer to them.
    open: ReadMostly<Option<OpenDb>>,
    first_fault: FirstFault,
    latency: ReadLatency,
    ceilings: Ceilings,
    /// Only a primary's locking statements read the newest rows. They have a gate of their own, so that
    /// a payment does not queue behind the reports that read snapshots.
    newest_gate: ReadGate,
    snapshot_gate: ReadGate,
}

struct OpenDb {
    /// These borrow `db`, and are declared first so that they are dropped first.
    snapshots: Mutex<HashMap<u64, Arc<Snapshot<'static>>>>,
    /// Kept, since making them for each read would cost an allocation.
    newest: ReadOptions,
    db: Box<DB>,
}

impl Rocks {
    pub fn open(dir: &Path, options: &Options, first_fault: FirstFault) -> Result<Self> {
        std::fs::create_dir_all(dir).map_err(|error| Fault::Disk(format!("{}: {error}", dir.display())))?;
        let db = Box::new(DB::open(&tuning::for_store(options), dir).map_err(classify)?);
        remove_scrub_folders(dir);
        let largest_row = db.get(LARGEST_ROW_KEY).map_err(classify)?.unwrap_or_default();
        let largest_row = varint::take(&mut &largest_row[..]).unwrap_or(0) as usize;
        let [newest_gate, snapshot_gate] = [largest_row; 2].map(ReadGate::new);
        let newest = ReadOptions::default();
        let pending = PendingSpace::of(&db, options);
        let open = ReadMostly::new(Some(OpenDb { snapshots: Mutex::default(), newest, db }));
        let shared = Arc::new(Shared {
            open,
            first_fault,
            latency: ReadLatency::default(),
            ceilings: Ceilings::default(),
            newest_gate,
            snapshot_gate,
        });
        Ok(Self { shared, dir: dir.into(), scrubbing: Mutex::new(()), freezes: AtomicU64::new(0), pending })
    }

    /// Makes `dir` a copy of the database, out of hard links to its files.
    fn link_files(&self, dir: &Path) -> Result<()> {
        let made = self.shared.with(|open| {
            open.db.flush().map_err(classify)?;
            match Checkpoint::new(&open.db).and_then(|checkpoint| checkpoint.create_checkpoint(dir)) {
                Ok(()) => Ok(Ok(())),
                Err(error) => open.check_files(&self.dir).map(|()| Err(error)),
            }
        })?;
        // The trouble is with the copy's folder, and the store itself can go on.
        Ok(made.map_err(|error| Fault::Disk(format!("cannot make {}: {error}", dir.display())))?)
    }

    /// Runs a write or a flush, and then measures the space that is pending.
    fn change(&self, work: impl FnOnce(&DB) -> Result<(), rocksdb::Error>) -> Result<()> {
        self.shared.with(|OpenDb { db, .. }| {
            work(db).map_err(classify)?;
            self.pending.measure(db);
            Ok(())
        })
    }
}

impl Shared {
    fn with<T>(&self, work: impl FnOnce(&OpenDb) -> Result<T, Fault>) -> Result<T> {
        let open = self.open.read();
        work(open.as_ref().ok_or(Error::Closed)?).map_err(|fault| self.first_fault.report(fault))
    }
}

impl StorageEngine for Rocks {
    fn head(&self) -> Result<(Tip, Catalog)> {
        self.shared.with(|OpenDb { db, .. }| {
            let tip = read_tip(db)?;
            let catalog = match db.get(CATALOG_KEY).map_err(classify)? {
                None => Catalog::default(),
                Some(bytes) => Catalog::decode(&bytes)
                    .map_err(|too_new| Fault::Incompatible(too_new.to_string()))?
                    .ok_or_else(|| unreadable("the catalog"))?,
            };
            Ok((tip, catalog))
        })
    }

    fn newest(&self) -> Arc<dyn ReadView> {
        Arc::new(Reader { shared: self.shared.clone(), snapshot: None })
    }

    fn freeze(&self) -> Result<Arc<dyn ReadView>> {
        let name = self.freezes.fetch_add(1, Ordering::Relaxed);
        self.shared.with(|open| {
            // SAFETY: `db` is boxed, so it does not move. The snapshot is kept only in `snapshots`,
            // which is dropped before `db`, and is used only while `open` is borrowed.
            let snapshot =
                unsafe { std::mem::transmute::<Snapshot<'_>, Snapshot<'static>>(open.db.snapshot()) };
            open.snapshots.lock().insert(name, Arc::new(snapshot));
            Ok(())
        })?;
        Ok(Arc::new(Reader { shared: self.shared.clone(), snapshot: Some(name) }))
    }

    fn write(&self, update: &Update<'_>) -> Result<()> {
        self.shared.newest_gate.count_write();
        let mut batch = WriteBatch::default();
        batch.put(TIP_KEY, codec::encode(&(FORMAT, update.tip)));
        if let Some(catalog) = update.catalog {
            batch.put(CATALOG_KEY, catalog.encode());
        }
        let mut stored = Vec::new();
        let largest_row = update.puts.iter().filter_map(|put| put.row).map(<[u8]>::len).max().unwrap_or(0);
        self.shared.newest_gate.widen_for(largest_row);
        if self.shared.snapshot_gate.widen_for(largest_row) {
            varint::put(&mut stored, largest_row as _);
            batch.put(LARGEST_ROW_KEY, &stored);
        }
        for put in &update.puts {
            let Some(row) = put.row else {
                batch.delete(put.key.as_bytes());
                continue;
            };
            stored.clear();
            varint::put(&mut stored, put.position.0.into());
            stored.extend_from_slice(row);
            batch.put(put.key.as_bytes(), &stored);
        }
        for range in update.dropped.iter().map(|&table| KeyRange::table(table)) {
            batch.delete_range(range.start.as_bytes(), range.end.as_bytes());
        }
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.change(|db| self.shared.ceilings.raise(db, update).and_then(|()| db.write_opt(batch, &options)))
    }

    fn flush(&self) -> Result<()> {
        self.change(DB::flush)
    }

    fn pending_bytes(&self) -> u64 {
        self.pending.bytes()
    }

    fn checkpoint(&self, dir: &Path) -> Result<Position> {
        self.link_files(dir)?;
        // Updates go on meanwhile, so only the copy itself can say which was its last.
        let copy = DB::open_for_read_only(&tuning::for_scrub(), dir, false).map_err(classify)?;
        Ok(read_tip(&copy)?.position)
    }

    fn scrub(&self, pace: &mut dyn FnMut(u64) -> bool) -> Result<()> {
        let _turn = self.scrubbing.lock();
        // The live database would answer from its cache, so read hard links to its files instead.
        let copy = self.dir.join(SCRUB_FOLDER);
        let mut resume = Some(Vec::new());
        while let Some(from) = resume {
            self.link_files(&copy)?;
            let step = scrub_step(&copy, &from, pace).map_err(classify);
            remove_scrub_folders(&self.dir);
            resume = self.shared.with(|_| step)?;
        }
        Ok(())
    }

    fn close(&self) {
        self.shared.open.write().take();
    }
}

impl OpenDb {
    fn read_options(&self, snapshot: Option<u64>) -> ReadOptions {
        let mut options = ReadOptions::default();
        if let Some(name) = snapshot {
            options.set_snapshot(&self.snapshots.lock()[&name]);
        }
        options
    }

    /// Gives `None` for a row of more than `max_bytes`.
    fn get(&self, key: &Key, snapshot: Option<u64>, max_bytes: usize) -> Result<Option<Version>, Fault> {
        let options = if snapshot.is_some() { &self.read_options(snapshot) } else { &self.newest };
        match self.db.get_pinned_opt(key.as_bytes(), options).map_err(classify)? {
            None => Ok(Some(Version::default())),
            Some(stored) if stored.len() > max_bytes => Ok(None),
            Some(stored) => {
                let (position, row) = split_stored(&stored)?;
                Ok(Some(Version { position, row: Some(Row::from_bytes(row)) }))
            }
        }
    }

    /// Looks for missing files. One that RocksDB lists as live both before and after it was found missing
    /// is lost, and was not just compacted away.
    fn check_files(&self, dir: &Path) -> Result<(), Fault> {
        let live = || self.db.live_files().map_err(classify);
        let mut missing = live()?;
        missing.retain(|file| !dir.join(file.name.trim_start_matches('/')).exists());
        match live()?.iter().find(|file| missing.iter().any(|gone| gone.name == file.name)) {
            Some(file) => Err(Fault::Corrupt(format!("{}{} is missing", dir.display(), file.name))),
            None => Ok(()),
        }
    }
}

struct Reader {
    shared: Arc<Shared>,
    snapshot: Option<u64>,
}

impl ReadView for Reader {
    fn is_quick(&self) -> bool {
        self.shared.latency.is_quick()
    }

    fn gate(&self) -> &ReadGate {
        if self.snapshot.is_some() { &self.shared.snapshot_gate } else { &self.shared.newest_gate }
    }

    fn rules_out(&self, key: &Key) -> bool {
        self.shared.ceilings.rules_out(key)
    }

    fn try_get(&self, key: &Key) -> Option<Version> {
        let open = self.shared.open.read();
        let open = open.as_ref()?;
        if self.rules_out(key) {
            return Some(Version::default());
        }
        open.get(key, self.snapshot, MAX_QUICK_ROW_BYTES).ok()?
    }

    fn get(&self, key: &Key) -> Result<Version> {
        self.shared.with(|open| open.get(key, self.snapshot, usize::MAX)?.ok_or_else(|| unreadable("a row")))
    }

    fn scan(
        &self,
        range: &KeyRange,
        direction: Direction,
        scan_length: ScanLength,
        visit: &mut RowVisitor<'_>,
    ) -> Result<()> {
        self.shared.with(|open| {
            let mut options = open.read_options(self.snapshot);
            options.set_iterate_lower_bound(range.start.as_bytes());
            options.set_iterate_upper_bound(range.end.as_bytes());
            options.fill_cache(scan_length == ScanLength::Short);
            let mut cursor = open.db.raw_iterator_opt(options);
            self.shared.latency.time(|| match direction {
                Direction::Forward => cursor.seek_to_first(),
                Direction::Backward => cursor.seek_to_last(),
            });
            while let Some((key, stored)) = cursor.item() {
                if visit(key, split_stored(stored)?.1).is_break() {
                    break;
                }
                match direction {
                    Direction::Forward => cursor.next(),
                    Direction::Backward => cursor.prev(),
                }
            }
            cursor.status().map_err(classify)
        })
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if let (Some(name), Some(open)) = (self.snapshot, &*self.shared.open.read()) {
            // Releasing takes RocksDB's own lock, so do it after letting go of ours.
            let snapshot = open.snapshots.lock().remove(&name);
            drop(snapshot);
        }
    }
}

/// Reads rows from `from` on, and returns the key to go on from, if there is more to do.
fn scrub_step(
    dir: &Path,
    from: &[u8],
    pace: &mut dyn FnMut(u64) -> bool,
) -> Result<Option<Vec<u8>>, rocksdb::Error> {
    let db = DB::open_for_read_only(&tuning::for_scrub(), dir, false)?;
    let mut cursor = db.raw_iterator();
    let (mut paced, mut unpaced) = (0, 0);
    cursor.seek(from);
    while let Some((key, stored)) = cursor.item() {
        if paced >= SCRUB_STEP_BYTES {
            return Ok(Some(key.into()));
        }
        unpaced += (key.len() + stored.len()) as u64;
        if unpaced >= SCRUB_PACE_BYTES {
            paced += unpaced;
            if !pace(std::mem::take(&mut unpaced)) {
                break;
            }
        }
        cursor.next();
    }
    cursor.status().map(|()| None)
}

fn read_tip(db: &DB) -> Result<Tip, Fault> {
    match db.get(TIP_KEY).map_err(classify)?.as_deref() {
        None => Ok(Tip::default()),
        Some([FORMAT, tip @ ..]) => codec::decode(tip).map_err(|_| unreadable("the tip")),
        Some([other, ..]) => Err(Fault::Incompatible(format!("the store is of format {other}"))),
        Some([]) => Err(unreadable("the tip")),
    }
}

fn remove_scrub_folders(dir: &Path) {
    // If they cannot be removed, the next scrub fails and says why.
    for folder in [SCRUB_FOLDER.to_owned(), format!("{SCRUB_FOLDER}.tmp")] {
        _ = synod_segments::reclaim::remove_dir_all(&dir.join(folder));
    }
}

fn split_stored(mut stored: &[u8]) -> Result<(Position, &[u8]), Fault> {
    let position = varint::take(&mut stored).ok_or_else(|| unreadable("a row"))?;
    Ok((Position(position as u64), stored))
}

fn unreadable(what: &str) -> Fault {
    Fault::Corrupt(format!("{what} cannot be read"))
}

pub(super) fn classify(error: rocksdb::Error) -> Fault {
    classify_message(error.into_string())
}

/// Tells damage, which a peer's checkpoint repairs, from a full disk and from one that is failing.
pub(super) fn classify_message(text: String) -> Fault {
    // RocksDB calls a missing file an I/O error, and a damaged footer or CURRENT all sorts of things.
    if !text.starts_with("IO error") || text.contains("No such file") || super::bad_sector::explains(&text) {
        Fault::Corrupt(text)
    } else if text.contains("No space left") || text.contains("quota exceeded") {
        Fault::Full(text)
    } else if text.contains("LOCK") {
        Fault::Disk(format!("another store is using the folder ({text})"))
    } else {
        Fault::Disk(text)
    }
}
