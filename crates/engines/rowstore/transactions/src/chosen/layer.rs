//! A layer is a batch of transactions, read as the newest version of each row that the batch changes.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use synod_types::{Batch, Position};

use crate::data::Version;
use crate::engine::Put;
use crate::record::{Change, Changes};
use crate::{Key, KeyRange, Row};

/// A batch with an index by key. It holds no copy of any row, because the index points into the records.
pub(crate) struct Layer {
    batch: Batch,
    /// The records that were sent in parts and are committed in this batch, by the commit's position.
    assembled: Vec<(Position, Bytes)>,
    /// It has one transaction, which an operator has voided, and so it changes no row.
    pub is_void: bool,
    /// The first reader builds this, so that a store that only writes never pays for it.
    index: OnceLock<Vec<Indexed>>,
}

struct Indexed {
    key: Key,
    /// Empty for a deleted row.
    row: Range<u32>,
    position: Position,
}

impl Layer {
    /// `batch` must hold well-formed change records.
    pub fn new(batch: Batch) -> Self {
        Self::with_assembled(batch, Vec::new())
    }

    pub fn with_assembled(batch: Batch, assembled: Vec<(Position, Bytes)>) -> Self {
        Self { batch, assembled, is_void: false, index: OnceLock::new() }
    }

    pub fn void(batch: Batch) -> Self {
        assert_eq!(batch.count(), 1, "records are voided one by one");
        Self { is_void: true, ..Self::new(batch) }
    }

    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    pub fn through(&self) -> Position {
        self.batch.through().position
    }

    pub fn bytes(&self) -> usize {
        self.batch.body().len()
    }

    /// Its row changes in log order, each with its position.
    pub fn changes(&self) -> impl Iterator<Item = (Position, Change<'_>)> {
        self.batch.txns().filter(|_| !self.is_void).flat_map(|txn| {
            let record = self.assembled(txn.position).unwrap_or(txn.payload);
            Changes::of(record).map(move |change| (txn.position, change))
        })
    }

    pub fn get(&self, key: &Key) -> Option<Version> {
        let index = self.index();
        let at = index.binary_search_by(|entry| entry.key.cmp(key)).ok()?;
        let put = self.put(&index[at]);
        Some(Version { position: put.position, row: put.row.map(Row::from_bytes) })
    }

    /// Its rows in `range`, by rising key.
    pub fn range(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = Put<'_>> + use<'_> {
        let index = self.index();
        let below = |bound: &Key| index.partition_point(|entry| entry.key < *bound);
        index.get(below(&range.start)..below(&range.end)).unwrap_or(&[]).iter().map(|entry| self.put(entry))
    }

    fn index(&self) -> &[Indexed] {
        self.index.get_or_init(|| {
            let locate = |position, row: &[u8]| {
                let start = (row.as_ptr().addr() - self.source(position).as_ptr().addr()) as u32;
                start..start + row.len() as u32
            };
            let indexed = |put: Put<'_>| Indexed {
                key: put.key,
                row: put.row.map_or(0..0, |row| locate(put.position, row)),
                position: put.position,
            };
            net_effect([self]).into_iter().map(indexed).collect()
        })
    }

    fn put(&self, entry: &Indexed) -> Put<'_> {
        let range = entry.row.start as usize..entry.row.end as usize;
        let row = (!range.is_empty()).then(|| &self.source(entry.position)[range]);
        Put { key: entry.key.clone(), position: entry.position, row }
    }

    /// The bytes that hold the rows of the transaction at `position`.
    fn source(&self, position: Position) -> &[u8] {
        self.assembled(position).unwrap_or(self.batch.body())
    }

    fn assembled(&self, position: Position) -> Option<&[u8]> {
        self.assembled.iter().find(|(at, _)| *at == position).map(|(_, record)| &record[..])
    }
}

/// The last change that `layers` make to each key, by rising key.
pub(super) fn net_effect<'a>(layers: impl IntoIterator<Item = &'a Layer>) -> Vec<Put<'a>> {
    let mut puts = Vec::new();
    for (position, change) in layers.into_iter().flat_map(Layer::changes) {
        let put = Put { row: change.after(), key: change.key, position };
        puts.push((head(put.key.as_bytes()), put));
    }
    puts.sort_unstable_by(|(a_head, a), (b_head, b)| {
        a_head.cmp(b_head).then_with(|| a.key.cmp(&b.key)).then(b.position.cmp(&a.position))
    });
    puts.dedup_by(|(a_head, a), (b_head, b)| a_head == b_head && a.key == b.key);
    puts.into_iter().map(|(_, put)| put).collect()
}

/// A key's first bytes as a number, which decides most comparisons at once.
fn head(key: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    let length = key.len().min(bytes.len());
    bytes[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes)
}
