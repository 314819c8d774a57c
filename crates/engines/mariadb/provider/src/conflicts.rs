//! Works out, on the primary, which earlier transaction each one must wait for on a replica.

use synod_types::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Keys that share a slot count as one, which only costs replicas some parallelism. A few hundred payments are
/// applied at a time, so with a million slots that is rare. They take 16 MiB.
const SLOTS: usize = 1 << 20;

/// A transaction with more keys is applied alone. That bounds the time that it holds the commit lock.
const MAX_KEYS: usize = 4096;

/// The rows and tables that a transaction has touched.
#[derive(Default)]
pub struct Keys {
    slots: Vec<(u32, bool)>,
    is_serial: bool,
}

impl Keys {
    pub fn add<'a>(&mut self, parts: impl Iterator<Item = &'a [u8]>, is_write: bool) {
        if self.slots.len() == MAX_KEYS {
            return self.set_serial();
        }
        let hash = parts.fold(0, |seed, part| xxh3_64_with_seed(part, seed));
        self.slots.push(((hash % SLOTS as u64) as u32, is_write));
    }

    /// Makes it conflict with everything.
    pub fn set_serial(&mut self) {
        self.is_serial = true;
    }
}

pub struct Conflicts {
    /// For each slot, the last position that wrote it, and the last that touched it at all.
    slots: Vec<[u64; 2]>,
    /// The last position that conflicts with everything.
    barrier: Position,
}

impl Conflicts {
    /// Nothing is known about the keys up to `start`.
    pub fn new(start: Position) -> Self {
        Self { slots: vec![[0; 2]; SLOTS], barrier: start }
    }

    pub fn set_barrier(&mut self, position: Position) {
        self.barrier = position;
    }

    /// Records the transaction at `position`, and returns the last earlier one that it conflicts with.
    pub fn add(&mut self, position: Position, keys: &Keys) -> Position {
        if keys.is_serial {
            self.barrier = position;
            return position.previous();
        }
        let conflict = |&(slot, is_write): &(u32, bool)| self.slots[slot as usize][usize::from(is_write)];
        let depends_on = keys.slots.iter().map(conflict).fold(self.barrier.0, u64::max);
        for &(slot, is_write) in &keys.slots {
            let [written, touched] = &mut self.slots[slot as usize];
            *touched = position.0;
            if is_write {
                *written = position.0;
            }
        }
        Position(depends_on)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_wait_for_writers_and_writers_for_both() {
        let (mut conflicts, mut position) = (Conflicts::new(Position(10)), Position(10));
        let mut add = |touched: &[(&str, bool)]| {
            let mut keys = Keys::default();
            touched.iter().for_each(|(key, is_write)| keys.add([key.as_bytes()].into_iter(), *is_write));
            position = position.next();
            conflicts.add(position, &keys).0
        };
        assert_eq!(add(&[("a", true), ("a", true)]), 10);
        assert_eq!(add(&[("a", false)]), 11);
        assert_eq!(add(&[("a", false), ("b", true)]), 11);
        assert_eq!(add(&[("a", true)]), 13);
        assert_eq!(add(&[("c", true)]), 10);
        assert_eq!(add(&[("d", true); MAX_KEYS + 1]), 15);
        assert_eq!(add(&[("e", true)]), 16);
    }
}
