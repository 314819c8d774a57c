//! The writer: appends to the tail, and moves the end of the log in atomic steps.

mod appender;
mod catalog;
mod patch;
mod reader;
mod recover;
mod spares;
mod tidy;
mod watermark;

use std::io;
use std::sync::Arc;

use crate::format::{Location, SegmentKind};
use crate::{File, Folder, Point, Span};
use appender::Appender;
use catalog::Segment;
use watermark::Watermark;

pub use catalog::{SegmentInfo, Segments};
pub use patch::Patch;
pub use reader::{Found, Reader, Record};

/// How a log is kept.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Identifies the log's owner. It goes into every checksum, so that files of another owner read as
    /// damaged.
    pub owner: u64,
    /// A segment is sealed once it is this large. It is the unit of trimming, and the most that
    /// opening has to read.
    pub segment_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { owner: 0, segment_bytes: 64 << 20 }
    }
}

/// The writing end of a log. The caller keeps other processes out, with [`Folder::lock`].
pub struct Log {
    segments: Segments,
    tail: Appender,
    tail_id: u64,
    watermark: Watermark,
    watermark_file: Arc<dyn File>,
}

impl Log {
    /// Opens the log in `folder`, or starts an empty one. A torn tail is cut off and the rest made
    /// durable. Synced records that were lost still count toward the [`end`](Self::end), as holes.
    pub fn open(folder: Arc<dyn Folder>, options: Options) -> io::Result<Self> {
        recover::open(folder, options)
    }

    /// The handle for reading, trimming and patching.
    pub fn segments(&self) -> &Segments {
        &self.segments
    }

    /// The point just after the last record that was appended.
    pub fn end(&self) -> Point {
        self.tail.end.point
    }

    /// False if synced records may have been lost beyond the end: the watermark or the end of the tail
    /// was damaged or missing, as in a new folder. It stays false, across restarts, until a cut or a skip.
    pub fn is_end_certain(&self) -> bool {
        self.watermark.certain
    }

    /// Whether two segments other than patches claim the same record beyond `point`. One log never writes
    /// such files, so the files of another log must have been copied into the folder.
    pub fn is_mixed_after(&self, point: Point) -> bool {
        let catalog = self.segments.catalog();
        let own = catalog.segments.iter().filter(|segment| segment.kind != SegmentKind::Patch);
        let mut spans: Vec<_> = own.map(|segment| segment.span).collect();
        spans.retain(|span| span.through.index > point.index && !span.is_empty());
        spans.sort();
        spans.windows(2).any(|pair| pair[1].after.index < pair[0].through.index)
    }

    /// Lets a tail pass the size of a segment by so many bytes.
    pub fn allow_overrun(&mut self, bytes: u64) {
        self.tail.overrun = bytes;
    }

    /// Adds a record with the next index. `key` must not be below the last one.
    pub fn append(&mut self, key: u64, payload: &[u8]) -> io::Result<()> {
        self.append_with(key, |buffer| buffer.extend_from_slice(payload))
    }

    /// Adds a record whose payload is what `encode` pushes onto the buffer, which is not empty.
    pub fn append_with(&mut self, key: u64, encode: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        if self.tail.is_full() {
            self.roll()?;
        }
        self.tail.append(key, self.watermark.generation, self.watermark.synced.offset, encode)
    }

    /// Hands all records to the operating system: they can be read, and outlive this process.
    pub fn flush(&mut self) -> io::Result<()> {
        self.tail.flush()?;
        self.publish();
        Ok(())
    }

    /// Makes all records durable, with one write and one fsync.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.watermark.synced == self.tail.end {
            return Ok(());
        }
        let saves_bandwidth = self.segments.catalog().saves_bandwidth;
        self.tail.sync(self.watermark.synced.offset, saves_bandwidth)?;
        self.publish();
        self.watermark.synced = self.tail.end;
        self.watermark.write(&*self.watermark_file, self.segments.options.owner)
    }

    /// Starts a new tail if someone has deleted the file of this one, whose records then become a hole.
    /// Without this check, writes to the deleted file would succeed and be lost at the next restart.
    pub fn check_tail(&mut self) -> io::Result<()> {
        if self.segments.folder.open(&SegmentKind::Tail.name(self.tail.span()))?.is_some() {
            return Ok(());
        }
        if self.tail.span().is_empty() { self.move_tail(self.end(), self.end()) } else { self.roll() }
    }

    /// Removes the records after `keep`, atomically and durably.
    pub fn cut(&mut self, keep: Point) -> io::Result<()> {
        self.skip(keep, keep)
    }

    /// Removes the records after `keep` and goes on from `resume`, leaving a hole in between;
    /// atomically and durably. `skip(Point::default(), resume)` starts afresh.
    pub fn skip(&mut self, keep: Point, resume: Point) -> io::Result<()> {
        assert!(keep.index <= resume.index, "a log skips forward");
        self.sync()?;
        self.watermark.certain = true;
        if keep == resume
            && let Some(location) = tidy::locate(&*self.tail.file, self.tail.salt, &self.tail.index, keep)?
        {
            return self.rewind(location);
        }
        self.move_tail(keep.min(self.end()), resume)
    }

    /// Durably removes the patches that reach beyond the end. A cut or a skip leaves every patch alone, since
    /// patched records are never meant to be cut. Whoever does so anyway must call this before appending.
    pub fn remove_patches_beyond_end(&mut self) -> io::Result<()> {
        let (end, folder) = (self.end(), &self.segments.folder);
        let is_stray = |it: &mut Segment| it.kind == SegmentKind::Patch && it.span.through.index > end.index;
        let stray: Vec<_> = self.segments.catalog().segments.extract_if(.., is_stray).collect();
        stray.iter().try_for_each(|patch| folder.remove(&patch.name()))?;
        if stray.is_empty() { Ok(()) } else { folder.sync() }
    }

    /// Ends the tail at `location`. Raising the generation is what invalidates the records beyond it.
    fn rewind(&mut self, location: Location) -> io::Result<()> {
        self.commit(Watermark { synced: location, ready: false, ..self.watermark })?;
        self.tail.end = location;
        self.tail.index.truncate(location.point);
        self.publish();
        if let Some(tail) = self.segments.catalog().get(self.tail_id) {
            tail.damage.retain(|span| span.after < location.point);
        }
        self.tail.clear_ahead()?;
        self.mark_ready()
    }

    fn roll(&mut self) -> io::Result<()> {
        self.sync()?;
        let (id, span) = (self.tail_id, self.tail.span());
        self.commit_tail(span.through, span.through)?;
        tidy::rename_sealed(&self.segments, id, span, self.tail.seal()?)?;
        self.start_tail()
    }

    fn move_tail(&mut self, sealed: Point, tail: Point) -> io::Result<()> {
        self.commit_tail(sealed, tail)?;
        tidy::enforce(&self.segments, sealed, None)?;
        self.start_tail()
    }

    fn commit_tail(&mut self, sealed: Point, tail: Point) -> io::Result<()> {
        let synced = self.segments.salt(tail).start();
        self.commit(Watermark { sealed, tail, synced, ready: false, ..self.watermark })
    }

    fn commit(&mut self, watermark: Watermark) -> io::Result<()> {
        self.watermark = Watermark { generation: watermark.generation + 1, ..watermark };
        self.watermark.write(&*self.watermark_file, self.segments.options.owner)?;
        self.watermark_file.sync()
    }

    fn start_tail(&mut self) -> io::Result<()> {
        let (after, folder) = (self.watermark.tail, &self.segments.folder);
        let span = Span { after, through: after };
        let (name, salt) = (SegmentKind::Tail.name(span), self.segments.salt(after));
        let segment_bytes = self.segments.options.segment_bytes;
        let overrun = self.tail.overrun;
        self.tail = match self.segments.take_spare(&name)? {
            Some(spare) => Appender::reuse(spare, salt, segment_bytes)?,
            None => {
                let mut tail = Appender::start(folder.create(&name)?, salt, segment_bytes)?;
                tail.overrun = overrun;
                tail.clear_ahead()?;
                tail
            }
        };
        self.tail.overrun = overrun;
        folder.sync()?;
        self.tail_id = self.segments.catalog().add(SegmentKind::Tail, span, 0).id;
        self.publish();
        self.mark_ready()
    }

    /// Records that the tail holds only zeros after its records, which must be durably so.
    fn mark_ready(&mut self) -> io::Result<()> {
        self.commit(Watermark { ready: true, ..self.watermark })
    }

    /// Shows readers the tail as it is now. Nothing may be buffered.
    fn publish(&self) {
        let mut catalog = self.segments.catalog();
        catalog.end = self.end();
        let tail = catalog.get(self.tail_id).expect("the tail is never trimmed");
        (tail.span, tail.bytes) = (self.tail.span(), self.tail.end.offset);
        let (_, index) = tail.open.get_or_insert_with(|| (self.tail.file.clone(), Default::default()));
        index.catch_up(&self.tail.index);
    }
}
