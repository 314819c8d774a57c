//! Remembers which commit last wrote each row and each table, so that the [gate](crate::session::gate) need wait for no other.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use synod_types::Position;
use wsrep::Footprint;

/// Parts that share a slot count as one, which only makes an answer wait longer. Just the unchosen commits matter, and those
/// have a few hundred parts.
const SLOTS: usize = 1 << 15;

pub struct Writers {
    slots: Box<[AtomicU64]>,
    /// The last commit that may have written anything.
    of_everything: AtomicU64,
}

impl Default for Writers {
    fn default() -> Self {
        Self { slots: (0..SLOTS).map(|_| AtomicU64::new(0)).collect(), of_everything: 0.into() }
    }
}

impl Writers {
    fn slot(&self, part: u64) -> &AtomicU64 {
        &self.slots[part as usize % SLOTS]
    }

    /// Notes a commit. InnoDB must not show it yet.
    pub fn note(&self, position: Position, written: &Footprint) {
        match written.parts() {
            Some(parts) => parts.iter().for_each(|&part| _ = self.slot(part).fetch_max(position.0, SeqCst)),
            None => _ = self.of_everything.fetch_max(position.0, SeqCst),
        }
    }

    /// No later early commit has made a difference to what has been `read`. It is `None` if any may have.
    pub fn last(&self, read: &Footprint) -> Option<Position> {
        let writers = read.parts()?.iter().map(|&part| self.slot(part).load(SeqCst));
        Some(Position(writers.fold(self.of_everything.load(SeqCst), u64::max)))
    }
}
