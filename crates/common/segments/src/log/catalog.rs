//! Which files hold which records, shared between the writer and everyone else.
//!
//! Its lock is never held across I/O. Segments may overlap, where a patch covers damage.

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::spares::Spares;
use super::{Options, Patch, Reader};
use crate::format::{Salt, SegmentKind, SparseIndex};
use crate::{File, Folder, Point, Seek, Span};

#[derive(Clone)]
pub struct Segment {
    /// IDs are never reused, so that a late report of damage cannot be taken for one about a later
    /// segment.
    pub id: u64,
    pub kind: SegmentKind,
    pub span: Span,
    pub bytes: u64,
    /// The damaged spans, in order. They are not stored: after a restart the damage is found again, and
    /// any patch for it is still there.
    pub damage: Vec<Span>,
    /// The open file and its index. They are kept here while the segment has no footer, or is about to be
    /// renamed.
    pub open: Option<(Arc<dyn File>, SparseIndex)>,
}

impl Segment {
    pub fn name(&self) -> String {
        self.kind.name(self.span)
    }

    pub fn holds(&self, seek: Seek) -> bool {
        self.span.covers(seek) && !self.damage.iter().any(|span| span.covers(seek))
    }
}

#[derive(Default)]
pub struct SegmentCatalog {
    /// In order of `id`.
    pub segments: Vec<Segment>,
    /// How far records have been written.
    pub end: Point,
    pub spares: Spares,
    /// See [`Segments::save_bandwidth`].
    pub saves_bandwidth: bool,
    /// The reports of damage that [`Segments::take_damage`] has not collected yet.
    found: Vec<(String, Span)>,
    last_id: u64,
}

/// Reports of damage that nobody collects are dropped beyond this many; the holes remain.
const MAX_REPORTS: usize = 64;

impl SegmentCatalog {
    pub fn add(&mut self, kind: SegmentKind, span: Span, bytes: u64) -> &mut Segment {
        self.last_id += 1;
        self.segments.push(Segment { id: self.last_id, kind, span, bytes, damage: Vec::new(), open: None });
        self.segments.last_mut().expect("just pushed")
    }

    /// Puts `segment` in the place of the one with its ID, under a new ID, which it returns.
    pub fn reissue(&mut self, segment: Segment) -> u64 {
        self.remove(segment.id);
        self.last_id += 1;
        self.segments.push(Segment { id: self.last_id, ..segment });
        self.last_id
    }

    pub fn get(&mut self, id: u64) -> Option<&mut Segment> {
        let at = self.segments.binary_search_by_key(&id, |segment| segment.id).ok()?;
        self.segments.get_mut(at)
    }

    pub fn remove(&mut self, id: u64) {
        self.segments.retain(|segment| segment.id != id);
    }

    pub fn mark_damaged(&mut self, id: u64, span: Span) {
        let Some(segment) = self.get(id).filter(|segment| !segment.damage.contains(&span)) else { return };
        segment.damage.push(span);
        segment.damage.sort();
        let name = segment.name();
        if self.found.len() < MAX_REPORTS {
            self.found.push((name, span));
        }
    }
}

/// One file of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentInfo {
    /// The records that were written to it.
    pub span: Span,
    /// Its size.
    pub bytes: u64,
}

/// A log's files, for reading, trimming and patching from any thread. Clones share them.
#[derive(Clone)]
pub struct Segments {
    pub(super) folder: Arc<dyn Folder>,
    pub(super) options: Options,
    catalog: Arc<Mutex<SegmentCatalog>>,
}

impl Segments {
    pub(super) fn new(folder: Arc<dyn Folder>, options: Options, catalog: SegmentCatalog) -> Self {
        Self { folder, options, catalog: Arc::new(Mutex::new(catalog)) }
    }

    pub(super) fn catalog(&self) -> MutexGuard<'_, SegmentCatalog> {
        self.catalog.lock()
    }

    pub(super) fn salt(&self, after: Point) -> Salt {
        Salt { owner: self.options.owner, after }
    }

    /// Makes a new reader. It holds no file and no buffer between reads.
    pub fn reader(&self) -> Reader {
        Reader::new(self.clone())
    }

    /// Starts a file that will hold the records following `after`. They must never be cut.
    pub fn patch(&self, after: Point) -> io::Result<Patch> {
        Patch::start(self.clone(), after)
    }

    /// How far records have been flushed, and so can be read.
    pub fn end(&self) -> Point {
        self.catalog().end
    }

    /// The size of all files together, except for spares.
    pub fn bytes(&self) -> u64 {
        self.catalog().segments.iter().map(|segment| segment.bytes).sum()
    }

    /// Every file, oldest records first.
    pub fn list(&self) -> Vec<SegmentInfo> {
        let info = |segment: &Segment| SegmentInfo { span: segment.span, bytes: segment.bytes };
        let mut files: Vec<_> = self.catalog().segments.iter().map(info).collect();
        files.sort_by_key(|file| file.span);
        files
    }

    /// What each file is believed to hold undamaged, in order. The spans may overlap.
    pub fn held(&self) -> Vec<Span> {
        let good = |segment: &Segment| segment.span.without(&segment.damage);
        let mut held: Vec<_> = self.catalog().segments.iter().flat_map(good).collect();
        held.sort();
        held
    }

    /// All that is known to be missing before the end, in order: trimmed, skipped, lost or damaged.
    pub fn holes(&self) -> Vec<Span> {
        Span { after: Point::default(), through: self.end() }.without(&self.held())
    }

    /// The damage found since the last call, each with its file's name.
    pub fn take_damage(&self) -> Vec<(String, Span)> {
        std::mem::take(&mut self.catalog().found)
    }

    /// Removes the files whose records all have an index of at most `through`, but never the tail. Some
    /// may be [kept for reuse](Self::set_spare_budget).
    pub fn trim(&self, through: u64) -> io::Result<()> {
        let is_spent = |segment: &mut Segment| {
            segment.kind != SegmentKind::Tail && segment.span.through.index <= through
        };
        let mut spent: Vec<_> = self.catalog().segments.extract_if(.., is_spent).collect();
        spent.sort_by_key(|segment| segment.span);
        spent.iter().try_for_each(|segment| self.retire(segment))
    }
}
