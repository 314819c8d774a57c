//! Keeps trimmed segments, to become tails again. Appending to one allocates neither blocks nor memory.
//!
//! Recovery tells a torn record by the zeros where it did not land, so a spare is used only once it is
//! durably zero. Only memory knows which are: opening a log removes every spare, however far it had got.
//!
//! A file that is seen to be open elsewhere is not reused. One of our own readers would be safe even so: it
//! finds zeros, or records whose checksums belong to another segment, and reports a hole, which is what a
//! trimmed record is.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use synod_types::planted::{self, Bug};

use super::Segments;
use super::catalog::Segment;
use crate::File;
use crate::format::{self, SegmentKind};

/// Every spare's name starts with this.
pub const PREFIX: &str = "spare-";

/// The log is trimmed in bursts, when the stores flush. At default settings a burst is about this many files.
const MAX_SPARES: usize = 4;

/// Writing this much delays another file's sync by a fraction of a millisecond.
const STEP_BYTES: u64 = 256 << 10;

/// Small files take several steps too, so that tests meet a spare that is partly zeroed.
const MIN_STEPS: u64 = 3;

/// A file that exceeds a segment by more than this is not kept. Sealing it would free the excess at once,
/// while commits wait.
const MAX_EXCESS_BYTES: u64 = 1 << 20;

struct Spare {
    name: String,
    bytes: u64,
    /// How much of it is durably zero.
    zeroed: u64,
}

#[derive(Default)]
pub struct Spares {
    budget: u64,
    /// Oldest first, which puts those that are ready first.
    files: VecDeque<Spare>,
}

impl Spares {
    fn bytes(&self) -> u64 {
        self.files.iter().map(|spare| spare.bytes).sum()
    }

    fn pop_surplus(&mut self) -> Option<Spare> {
        if self.bytes() > self.budget { self.files.pop_back() } else { None }
    }
}

impl Spare {
    fn is_ready(&self) -> bool {
        self.zeroed == self.bytes
    }
}

impl Segments {
    /// The size of the trimmed files that are kept for reuse.
    pub fn spare_bytes(&self) -> u64 {
        self.catalog().spares.bytes()
    }

    /// Lets [`trim`](Self::trim) keep files of so many bytes in all, and removes any beyond that. At first it
    /// keeps none.
    pub fn set_spare_budget(&self, bytes: u64) -> io::Result<()> {
        self.catalog().spares.budget = bytes;
        let mut surplus = std::iter::from_fn(|| self.catalog().spares.pop_surplus());
        surplus.try_for_each(|spare| self.folder.remove(&spare.name))
    }

    /// While this is set, no zeros are written ahead of the records or over spares. That halves the bytes that reach the disk, but
    /// each sync must then allocate blocks.
    pub fn save_bandwidth(&self, saves: bool) {
        self.catalog().saves_bandwidth = saves;
    }

    /// Whether [`zero_spares`](Self::zero_spares) has work to do.
    pub fn has_spares_to_zero(&self) -> bool {
        let catalog = self.catalog();
        !catalog.saves_bandwidth && !catalog.spares.files.iter().all(Spare::is_ready)
    }

    /// Takes one short step toward making the spares ready. Only one thread may call it.
    pub fn zero_spares(&self) -> io::Result<()> {
        let describe = |spare: &Spare| (spare.name.clone(), spare.bytes, spare.zeroed);
        let next = self.catalog().spares.files.iter().find(|spare| !spare.is_ready()).map(describe);
        let Some((name, bytes, from)) = next else { return Ok(()) };
        let to = bytes.min(from + STEP_BYTES.min(bytes.div_ceil(MIN_STEPS)));
        if let Err(error) = self.zero(&name, bytes, from, to) {
            self.catalog().spares.files.retain(|spare| spare.name != name);
            return match error.kind() {
                ErrorKind::NotFound | ErrorKind::StorageFull => self.folder.remove(&name),
                _ => Err(error),
            };
        }
        if let Some(spare) = self.catalog().spares.files.iter_mut().find(|spare| spare.name == name) {
            spare.zeroed = to;
        }
        Ok(())
    }

    fn zero(&self, name: &str, bytes: u64, from: u64, to: u64) -> io::Result<()> {
        let file = self.open_spare(name, bytes)?.ok_or(ErrorKind::NotFound)?;
        let mut zeros = vec![0; (to - from) as usize];
        if from == 0 {
            // Otherwise a crash could bring the old name back, and the zeros would count as damage.
            self.folder.sync()?;
            zeros.iter_mut().zip(format::preamble()).for_each(|(zero, byte)| *zero = byte);
        }
        if !planted::is_on(Bug::SpareNotZeroed) {
            file.write_at(&zeros, from)?;
        }
        if planted::is_on(Bug::SpareNotSynced) { Ok(()) } else { file.sync() }
    }

    /// Opens a spare, unless someone has removed or resized it, or may still want it: a backup can have
    /// it open, or have given it a second name.
    fn open_spare(&self, name: &str, bytes: u64) -> io::Result<Option<Arc<dyn File>>> {
        let Some(file) = self.folder.open(name)? else { return Ok(None) };
        Ok((file.size()? == bytes && !file.is_shared()?).then_some(file))
    }

    /// Keeps a segment that has left the catalog as a spare, or else removes it.
    pub(super) fn retire(&self, segment: &Segment) -> io::Result<()> {
        let (bytes, full) = (segment.bytes, self.options.segment_bytes);
        let is_fit = segment.kind == SegmentKind::Sealed
            && segment.damage.is_empty()
            && (full..=full + MAX_EXCESS_BYTES).contains(&bytes);
        let has_room =
            |spares: &Spares| spares.files.len() < MAX_SPARES && spares.bytes() + bytes <= spares.budget;
        if !is_fit || !has_room(&self.catalog().spares) {
            return self.folder.remove(&segment.name());
        }
        let name = format!("{PREFIX}{}", segment.id);
        match self.folder.rename(&segment.name(), &name) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            renamed => renamed?,
        }
        self.catalog().spares.files.push_back(Spare { name, bytes, zeroed: 0 });
        Ok(())
    }

    /// Gives `name` to a spare, if one is ready. It holds a preamble and then zeros, durably.
    pub(super) fn take_spare(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let ready = self.catalog().spares.files.pop_front_if(|spare| spare.is_ready());
        let Some(spare) = ready else { return Ok(None) };
        let file = self.open_spare(&spare.name, spare.bytes)?;
        match file {
            Some(_) => self.folder.rename(&spare.name, name)?,
            None => self.folder.remove(&spare.name)?,
        }
        Ok(file)
    }
}
