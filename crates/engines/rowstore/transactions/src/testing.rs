//! A store without a log, and a way to damage one, for tests here and in the crates above.
//!
//! Everything here panics if it fails.

use std::path::Path;
use std::sync::Arc;

use synod_types::{Batch, Epoch};
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::engine::{Put, Update};
use crate::{Options, Primary, PrimaryTerm, Store, Value};

/// A primary in a temporary folder, whose "log" chooses whatever it is told to.
pub struct Standalone {
    chooser: Option<JoinHandle<()>>,
    term: Arc<PrimaryTerm>,
    store: Store,
    _dir: TempDir,
}

impl Standalone {
    /// The epoch in which it is primary.
    pub const EPOCH: Epoch = Epoch(11);

    /// Nothing is chosen until [`choose_all`](Self::choose_all).
    pub fn manual() -> Self {
        Self::manual_with(Options::default())
    }

    /// Like [`manual`](Self::manual), with other options.
    pub fn manual_with(options: Options) -> Self {
        let dir = TempDir::new().expect("a temporary folder");
        let store = Store::open(dir.path(), options).expect("an empty store opens");
        Self { chooser: None, term: Arc::new(store.promote(Self::EPOCH)), store, _dir: dir }
    }

    /// Everything is chosen as soon as it is sequenced, by a task of the current runtime.
    pub fn automatic() -> Self {
        let mut standalone = Self::manual();
        standalone.start_choosing();
        standalone
    }

    /// Turns a manual one into an automatic one.
    pub fn start_choosing(&mut self) {
        let term = self.term.clone();
        self.chooser = Some(tokio::spawn(async move {
            while let Some(batch) = term.next_batch().await {
                if term.chosen(batch.through().position).is_err() {
                    break;
                }
            }
        }));
    }

    /// Its store.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// A handle for sessions.
    pub fn primary(&self) -> Primary {
        self.term.primary()
    }

    /// The log's side, to choose in part, depose or refuse.
    pub fn term(&self) -> &PrimaryTerm {
        &self.term
    }

    /// Takes and chooses every batch that has not been taken.
    pub fn choose_all(&self) -> Vec<Batch> {
        let batches: Vec<_> = std::iter::from_fn(|| self.term.take_batch()).collect();
        if let Some(last) = batches.last() {
            self.term.chosen(last.through().position).expect("what was sequenced can be chosen");
        }
        batches
    }
}

impl Drop for Standalone {
    fn drop(&mut self) {
        self.chooser.iter().for_each(JoinHandle::abort);
        self.term.depose();
        _ = self.store.close();
    }
}

/// Alters the last column of a table's first row in the closed store in `dir`, behind the log's
/// back and with valid checksums. Returns the row as it now is.
pub fn tamper(dir: &Path, database: &str, table: &str) -> serde_json::Value {
    let store = Store::open(dir, Options::default()).expect("the store opens");
    let table = store.catalog().table(database, table).expect("the table exists").clone();
    let first = store.snapshot().rows(&table.all(), 1).expect("the table can be read").pop();
    let (key, row) = first.expect("the table has a row");

    let mut values: Vec<_> = row.values().collect();
    match values.last_mut().expect("a row has a column") {
        Value::Int(number) => *number ^= 1,
        Value::Decimal(number) => number.units ^= 1,
        Value::Bytes(bytes) => *bytes = if bytes.is_empty() { "x".into() } else { "".into() },
        Value::Null => panic!("the last column of the first row is NULL"),
    }
    let altered = table.row(&values).expect("the altered row fits");
    let tip = store.applied();
    let puts = vec![Put { key, position: tip.position, row: Some(altered.as_bytes()) }];
    store
        .engine()
        .write(&Update { tip, puts, catalog: None, dropped: Vec::new() })
        .expect("the row is written");
    store.close().expect("the store closes");
    table.to_json(&altered)
}

/// A temporary folder whose files can leave the page cache and be read directly, as they cannot if `/tmp` is in memory.
/// If this machine has none, it says that the test is skipped, or fails it if `CI` is set.
pub fn folder_on_disk() -> Option<TempDir> {
    let dir = TempDir::new_in("/var/tmp").expect("a temporary folder");
    let kind = rustix::fs::statfs(dir.path()).expect("the folder exists").f_type;
    let suitable = [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC, libc::BTRFS_SUPER_MAGIC];
    if !suitable.contains(&kind) {
        let why = "/var/tmp is not on ext4, XFS or Btrfs";
        assert!(std::env::var_os("CI").is_none(), "this test cannot run: {why}");
        eprintln!("SKIPPED: {why}");
        return None;
    }
    Some(dir)
}

/// Drops the files in `dir` from the page cache, so that reading them goes to the disk.
pub fn forget_cached_pages(dir: &Path) {
    let entries = std::fs::read_dir(dir).expect("the folder exists").flatten();
    for file in entries.filter_map(|entry| std::fs::File::open(entry.path()).ok()) {
        file.sync_all().expect("the file can be synced");
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).expect("the kernel takes advice");
    }
}
