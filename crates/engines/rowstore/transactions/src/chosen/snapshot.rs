//! All rows as of one position.
//!
//! A snapshot starts as a frozen engine plus the layers that the engine had not got yet. If it is
//! still in use when the engine reaches its position, the writer freezes the engine exactly there
//! and takes the layers away. So a snapshot that is kept for hours holds no rows in memory.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_types::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Layer, Scan};
use crate::data::Version;
use crate::engine::{self, ReadView};
use crate::{Catalog, Direction, Key, KeyRange, Result, Row};

/// Shows every transaction up to its position, whole, and none after it. Cloning is cheap.
#[derive(Clone)]
pub struct Snapshot(Arc<View>);

pub(super) struct View {
    position: Position,
    catalog: Arc<Catalog>,
    sources: Mutex<Arc<Sources>>,
}

pub(super) struct Sources {
    pub engine: Arc<dyn ReadView>,
    /// The layers over the engine, oldest first. A row in a later one hides the same row in earlier ones.
    pub layers: Vec<Arc<Layer>>,
}

impl View {
    /// Replaces the view's layers with `engine`, which must be frozen at this view's position. Returns
    /// what the view no longer holds.
    pub fn rebase(&self, engine: Arc<dyn ReadView>) -> Arc<Sources> {
        std::mem::replace(&mut self.sources.lock(), Arc::new(Sources { engine, layers: Vec::new() }))
    }
}

/// A summary of consecutive rows, by which two stores can be compared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// How many rows it covers.
    pub rows: u64,
    /// A hash of their keys and values, in order.
    pub hash: u64,
    /// The last of their keys.
    pub last: Option<Key>,
}

impl Snapshot {
    pub(super) fn new(position: Position, catalog: Arc<Catalog>, sources: Sources) -> Self {
        Self(Arc::new(View { position, catalog, sources: Mutex::new(Arc::new(sources)) }))
    }

    pub(super) fn watch(&self) -> Weak<View> {
        Arc::downgrade(&self.0)
    }

    pub(super) fn sources(&self) -> Arc<Sources> {
        self.0.sources.lock().clone()
    }

    /// The position of the last transaction that it shows.
    pub fn position(&self) -> Position {
        self.0.position
    }

    /// The tables that existed then.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.0.catalog
    }

    /// The first `max_rows` rows of `range`. It blocks the calling thread while it reads the disk.
    pub fn rows(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<(Key, Row)>> {
        self.walk(range).take(max_rows).collect()
    }

    /// Sums up the first `max_rows` rows of `range`, in bounded memory. It blocks the calling thread
    /// while it reads the disk.
    pub fn digest(&self, range: &KeyRange, max_rows: usize) -> Result<Digest> {
        Ok(self.digest_within(range, max_rows, u64::MAX)?.0)
    }

    /// The same, up to the row with which keys and values reach `max_bytes`. It also returns their size.
    pub fn digest_within(&self, range: &KeyRange, max_rows: usize, max_bytes: u64) -> Result<(Digest, u64)> {
        let mut digest = Digest::default();
        let mut bytes = 0;
        for next in self.walk(range).take(max_rows) {
            let (key, row) = next?;
            bytes += (key.as_bytes().len() + row.as_bytes().len()) as u64;
            let hash = xxh3_64_with_seed(row.as_bytes(), xxh3_64_with_seed(key.as_bytes(), digest.hash));
            digest = Digest { rows: digest.rows + 1, hash, last: Some(key) };
            if bytes >= max_bytes {
                break;
            }
        }
        Ok((digest, bytes))
    }

    fn walk(&self, range: &KeyRange) -> impl Iterator<Item = Result<(Key, Row)>> + use<> {
        let mut scan = Scan::new(self.clone(), Vec::new(), Vec::new(), range.clone(), Direction::Forward);
        std::iter::from_fn(move || scan.next_blocking().transpose())
    }

    pub(crate) async fn get(&self, key: &Key) -> Result<Version> {
        let sources = self.sources();
        match sources.in_layers(key) {
            Some(version) => Ok(version),
            None => engine::fetch(&sources.engine, key).await,
        }
    }

    pub(crate) fn get_blocking(&self, key: &Key) -> Result<Version> {
        let sources = self.sources();
        sources.in_layers(key).map_or_else(|| sources.engine.get(key), Ok)
    }
}

impl Sources {
    pub fn in_layers(&self, key: &Key) -> Option<Version> {
        self.layers.iter().rev().find_map(|layer| layer.get(key))
    }
}
