//! The sequencer gives each transaction its position, and keeps the batches until they are chosen.
//!
//! Positions have no gaps, and each transaction is chained to the one before it by a running checksum,
//! which the log checks. Batches are handed out in order, each once.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use synod_types::{Batch, BatchBuilder, CommitClock, Epoch, Position, Throttle, Tip};

use super::ids::IdAllocator;
use crate::chosen::Layer;
use crate::record::Stretch;
use crate::{Catalog, Table};

/// A batch is closed once it holds this much, so that one slow send cannot delay all behind it.
const FULL_BATCH_BYTES: usize = 1 << 20;

pub(super) struct Sequencer {
    pub ids: IdAllocator,
    pub throttle: Throttle,
    pub clock: CommitClock,
    /// The catalog after all that is sequenced.
    pub catalog: Arc<Catalog>,
    /// Whether the last attempt to take a batch found none, so that the taker needs waking.
    pub awaited: bool,
    stretch: Stretch,
    open: BatchBuilder,
    /// The records that were sent in parts and are committed in `open`.
    assembled: Vec<(Position, Bytes)>,
    /// Closed batches that are not known to be chosen, oldest first.
    closed: VecDeque<Arc<Layer>>,
    closed_bytes: usize,
    /// The last position that was handed out for the log.
    taken: Position,
}

impl Sequencer {
    pub fn new(epoch: Epoch, after: Tip, catalog: Arc<Catalog>) -> Self {
        Self {
            stretch: Stretch::new(&catalog),
            catalog,
            ids: IdAllocator::default(),
            throttle: Throttle::default(),
            clock: CommitClock::default(),
            awaited: false,
            open: BatchBuilder::new(epoch, after),
            assembled: Vec::new(),
            closed: VecDeque::new(),
            closed_bytes: 0,
            taken: after.position,
        }
    }

    pub fn position(&self) -> Position {
        self.open.tip().position
    }

    pub fn taken(&self) -> Position {
        self.taken
    }

    pub fn unchosen_bytes(&self) -> usize {
        self.closed_bytes + self.open.bytes()
    }

    pub fn push(&mut self, number: u64, record: &[u8], tables: &[&Arc<Table>]) -> Tip {
        if self.open.bytes() >= FULL_BATCH_BYTES {
            self.close_batch();
        }
        let payload = self.stretch.add_maps(self.position().next(), record, tables);
        self.open.set_time(self.clock.now());
        self.open.push(number, &payload)
    }

    /// Lets scans of what is sequenced see the `record` whose commit has just been pushed.
    pub fn attach(&mut self, record: Bytes) {
        self.assembled.push((self.position(), record));
    }

    /// The oldest batches that have not been handed out, as many as make one that is not overfull. There
    /// are several if [`unchosen`](Self::unchosen) has closed them early.
    pub fn take(&mut self) -> SmallVec<[Batch; 1]> {
        self.close_batch();
        let next = self.closed.partition_point(|layer| layer.through() <= self.taken);
        self.awaited = next == self.closed.len();
        let (mut batches, mut bytes) = (SmallVec::new(), 0);
        for layer in self.closed.range(next..) {
            bytes += layer.bytes();
            if bytes > FULL_BATCH_BYTES && !batches.is_empty() {
                break;
            }
            batches.push(layer.batch().clone());
            self.taken = layer.through();
        }
        batches
    }

    /// Everything that is not known to be chosen.
    pub fn unchosen(&mut self) -> Vec<Arc<Layer>> {
        self.close_batch();
        self.closed.iter().cloned().collect()
    }

    /// The batches that hold transactions up to `position`.
    pub fn reaching(&self, position: Position) -> Vec<Arc<Layer>> {
        self.closed.iter().take_while(|layer| layer.batch().after().position < position).cloned().collect()
    }

    /// Forgets the batches that end by `position`.
    pub fn forget(&mut self, position: Position) {
        while let Some(layer) = self.closed.pop_front_if(|layer| layer.through() <= position) {
            self.closed_bytes -= layer.bytes();
        }
    }

    /// Forgets every batch.
    pub fn discard(&mut self) {
        self.close_batch();
        self.forget(self.position());
    }

    fn close_batch(&mut self) {
        if let Some(batch) = self.open.take() {
            self.closed_bytes += batch.body().len();
            self.closed
                .push_back(Arc::new(Layer::with_assembled(batch, std::mem::take(&mut self.assembled))));
        }
    }
}
