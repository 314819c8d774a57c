//! The two threads behind a store: one writes chosen layers to the engine, the other flushes it.
//!
//! They keep `flushed <= written <= applied`. With nothing to do, neither wakes at all.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_types::Position;

use super::Layer;
use super::assembly::StoredPart;
use super::layer::net_effect;
use super::store::Shared;
use crate::engine::Update;
use crate::{Catalog, Result, TableId};

/// How long layers gather before they are written. The more go together, the fewer times a hot row
/// is written, and the closer together the keys of one write lie.
const LINGER: Duration = Duration::from_millis(40);

/// Every read searches all unwritten layers, so the writer stops waiting once there are this many.
const ENOUGH_LAYERS: usize = 48;

/// The largest size of one write, and so of the memory that it takes to prepare.
pub(super) const ENOUGH_BYTES: usize = 4 << 20;

/// The backlog gains room only at the end of a write, and a replica that waits long for that seems stuck.
/// So on a slow machine, writes shrink until each takes about this long, but not below this size.
const WRITE_TIME: Duration = Duration::from_millis(100);
const SMALLEST_WRITE_BYTES: usize = 64 << 10;

/// A replica applies ahead of the engine by at most this many writes.
const UNWRITTEN_WRITES: usize = 3;

/// What the engine holds that is not in its files.
#[derive(Default)]
pub(super) struct Unflushed {
    since: Option<Instant>,
    log_bytes: u64,
}

/// Consecutive layers that go to the engine together.
struct Group {
    layers: Vec<Arc<Layer>>,
    catalog: Arc<Catalog>,
    dropped: Vec<TableId>,
    parts: Vec<StoredPart>,
}

impl Shared {
    /// Whether so much is unwritten that the writer should not linger.
    pub(super) fn has_enough(&self, layers: usize) -> bool {
        let enough_bytes = ENOUGH_BYTES.min(self.options.backlog_bytes() / 4);
        layers >= ENOUGH_LAYERS || self.unwritten_bytes.load(SeqCst) >= enough_bytes
    }

    /// Runs until the store is closed and all is written, or until a fault, which the engine reports.
    pub(super) fn write_layers(&self) {
        while let Some(goal) = self.wait_for_layers() {
            if self.write_through(goal).is_err() {
                break;
            }
        }
        self.room.notify_waiters();
    }

    fn wait_for_layers(&self) -> Option<Position> {
        let mut prefix = self.prefix.lock();
        self.published.wait_while(&mut prefix, |prefix| prefix.unwritten.is_empty() && !self.is_closed());
        self.published.wait_while_for(
            &mut prefix,
            |prefix| !self.has_enough(prefix.unwritten.len()) && !self.is_closed(),
            LINGER,
        );
        // An explicit flush may have written the layers meanwhile. That is no reason for this thread to
        // stop.
        (!self.is_closed() || !prefix.unwritten.is_empty()).then_some(prefix.tip.position)
    }

    /// Writes layers until the engine holds `goal`, which must have been published.
    pub(super) fn write_through(&self, goal: Position) -> Result<()> {
        let mut stored_catalog = self.writing.lock();
        while self.written() < goal {
            let began = Instant::now();
            let Group { layers, catalog, dropped, parts } = self.next_group();
            let tip =
                layers.last().expect("what is published and not written is in a layer").batch().through();
            let mut puts = net_effect(layers.iter().map(Arc::as_ref));
            puts.extend(parts.iter().map(StoredPart::as_put));
            self.engine.write(&Update {
                tip,
                puts,
                catalog: (catalog.position() != *stored_catalog).then_some(&catalog),
                dropped,
            })?;
            *stored_catalog = catalog.position();
            self.retire(layers.len())?;
            let bytes = layers.iter().map(|layer| layer.bytes()).sum();
            self.note_written(tip.position, bytes);
            self.resize_writes(bytes, began.elapsed());
        }
        Ok(())
    }

    fn resize_writes(&self, bytes: usize, took: Duration) {
        let in_time = (bytes as f64 * WRITE_TIME.div_duration_f64(took)) as usize;
        let in_time = in_time.clamp(SMALLEST_WRITE_BYTES, ENOUGH_BYTES);
        if took > WRITE_TIME {
            self.write_bytes.store(in_time, SeqCst);
        } else {
            // A short write is mostly overhead, and is no sign that the machine is slow.
            self.write_bytes.fetch_max(in_time, SeqCst);
        }
    }

    /// Whether a replica has as much unwritten as it may. A new primary's first read indexes all of that, so more would
    /// lengthen a failover without showing as lag.
    pub(super) fn is_writer_behind(&self) -> bool {
        self.unwritten_bytes.load(SeqCst) >= UNWRITTEN_WRITES * self.write_bytes.load(SeqCst)
    }

    fn next_group(&self) -> Group {
        let prefix = self.prefix.lock();
        let mut group = Group {
            layers: Vec::new(),
            catalog: prefix.catalog.clone(),
            dropped: Vec::new(),
            parts: Vec::new(),
        };
        let mut bytes = 0;
        for unwritten in &prefix.unwritten {
            group.layers.push(unwritten.layer.clone());
            group.catalog = unwritten.catalog.clone();
            group.dropped.extend(&unwritten.dropped);
            group.parts.extend_from_slice(&unwritten.parts);
            bytes += unwritten.layer.bytes();
            // Stop where a snapshot is in use, to freeze the engine for it.
            if bytes >= self.write_bytes.load(SeqCst) || unwritten.view.strong_count() > 0 {
                break;
            }
        }
        group
    }

    /// Drops the oldest `count` layers, because the engine now holds their rows.
    fn retire(&self, count: usize) -> Result<()> {
        let base = self.engine.freeze()?;
        let mut prefix = self.prefix.lock();
        let retired: Vec<_> = prefix.unwritten.drain(..count).collect();
        let _old_base = std::mem::replace(&mut prefix.base, base.clone());
        drop(prefix);
        if let Some(view) = retired.last().and_then(|last| last.view.upgrade()) {
            view.rebase(base);
        }
        Ok(())
    }

    fn note_written(&self, position: Position, bytes: usize) {
        self.written.store(position.0, SeqCst);
        self.unwritten_bytes.fetch_sub(bytes, SeqCst);
        self.room.notify_waiters();

        let mut unflushed = self.unflushed.lock();
        unflushed.log_bytes += bytes as u64;
        if unflushed.since.is_none()
            || unflushed.log_bytes >= self.options.staggered(self.options.flush_log_bytes)
        {
            unflushed.since.get_or_insert_with(Instant::now);
            self.dirtied.notify_one();
        }
    }

    /// Runs until the store is closed, or until a fault, which the engine reports.
    pub(super) fn flush_when_due(&self) {
        while self.wait_until_flush_is_due() && self.flush_written().is_ok() {}
    }

    fn wait_until_flush_is_due(&self) -> bool {
        let interval = self.options.staggered_flush_every();
        let mut unflushed = self.unflushed.lock();
        while !self.is_closed() {
            match unflushed.since.map(|since| interval.saturating_sub(since.elapsed())) {
                None => self.dirtied.wait(&mut unflushed),
                Some(left)
                    if left.is_zero()
                        || unflushed.log_bytes >= self.options.staggered(self.options.flush_log_bytes) =>
                {
                    return true;
                }
                Some(left) => _ = self.dirtied.wait_for(&mut unflushed, left),
            }
        }
        false
    }

    pub(super) fn flush_written(&self) -> Result<Position> {
        // The count is reset first, so that a write which misses this flush asks for the next one.
        *self.unflushed.lock() = Unflushed::default();
        let position = self.written();
        self.engine.flush()?;
        self.flushed.fetch_max(position.0, SeqCst);
        Ok(position)
    }
}
