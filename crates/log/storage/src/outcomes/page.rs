//! A page is a compressed set of transaction IDs. Its summary is a few bytes that tell which IDs it may hold,
//! so that a lookup reads only a page or two.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use synod_segments::Span;
use synod_types::{Entry, Epoch, TxnId};

use crate::span_of;

/// A summary lists the blocks of 65,536 numbers in which its page has IDs.
const BLOCK_BITS: u32 = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Ids(BTreeMap<Epoch, RoaringTreemap>);

impl Ids {
    fn contains(&self, epoch: Epoch, number: u64) -> bool {
        self.0.get(&epoch).is_some_and(|numbers| numbers.contains(number))
    }
}

/// The IDs of some chosen entries. A million in a row take a few hundred bytes, and a million with
/// random gaps about a bit for each number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    ids: Ids,
    /// The span from the lowest to the highest of its entries. The page need not hold all those in between.
    pub(super) span: Span,
    /// When it was closed, in seconds on its folder's clock. It is zero while the page is open.
    pub(super) closed_at: u64,
}

impl Page {
    pub(super) fn new(span: Span) -> Self {
        Self { ids: Ids::default(), span, closed_at: 0 }
    }

    pub(super) fn add(&mut self, entry: &Entry) {
        let Some(batch) = entry.batch() else { return };
        let Span { after, through } = span_of(entry);
        self.span = Span { after: self.span.after.min(after), through: self.span.through.max(through) };
        let set = self.ids.0.entry(batch.epoch()).or_default();
        let mut numbers = batch.txns().map(|txn| txn.id.number).peekable();
        while let Some(first) = numbers.next() {
            let mut last = first;
            while let Some(next) = numbers.next_if(|&next| Some(next) == last.checked_add(1)) {
                last = next;
            }
            if first == last {
                set.insert(first);
            } else {
                set.insert_range(first..=last);
            }
        }
    }

    pub(super) fn contains(&self, id: TxnId) -> bool {
        self.ids.contains(id.epoch, id.number)
    }

    pub(super) fn count(&self) -> u64 {
        self.ids.0.values().map(RoaringTreemap::len).sum()
    }

    pub(super) fn compress(&mut self) {
        for numbers in self.ids.0.values_mut() {
            numbers.optimize();
        }
    }

    pub(super) fn summary(&self, number: u64) -> PageSummary {
        let (mut blocks, mut highest) = (Ids::default(), TxnId::default());
        for (&epoch, numbers) in &self.ids.0 {
            let mut touched = RoaringTreemap::new();
            for block in numbers.iter().map(|number| number >> BLOCK_BITS) {
                // The push fails for a block that is listed already, which is harmless.
                let _ = touched.try_push(block);
            }
            touched.optimize();
            blocks.0.insert(epoch, touched);
            // A sequel must not take all later IDs of its epoch with it when it expires.
            let originals = numbers.iter().map(|number| TxnId { epoch, number }.original());
            highest = originals.max().unwrap_or(TxnId { epoch, number: 0 });
        }
        PageSummary { number, span: self.span, closed_at: self.closed_at, highest, blocks }
    }
}

/// What stays in memory of a page on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageSummary {
    /// The number in the name of the page's file.
    pub number: u64,
    pub span: Span,
    pub closed_at: u64,
    pub highest: TxnId,
    blocks: Ids,
}

impl PageSummary {
    pub fn may_contain(&self, id: TxnId) -> bool {
        self.blocks.contains(id.epoch, id.number >> BLOCK_BITS)
    }
}
