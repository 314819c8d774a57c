//! Fills a hole with a file of its own, which appears whole or not at all.

use std::io;

use super::Segments;
use super::appender::Appender;
use crate::format::SegmentKind;
use crate::{Point, Span};

/// Records on their way into a hole. Dropped unfinished, it leaves nothing behind.
pub struct Patch {
    segments: Segments,
    appender: Appender,
}

impl Patch {
    pub(super) fn start(segments: Segments, after: Point) -> io::Result<Self> {
        let file = segments.folder.create(&SegmentKind::Draft.name(Span { after, through: after }))?;
        Ok(Self {
            appender: Appender::start(file, segments.salt(after), segments.options.segment_bytes)?,
            segments,
        })
    }

    /// The records so far.
    pub fn span(&self) -> Span {
        self.appender.span()
    }

    /// Whether it has reached the size of a segment, and should be finished.
    pub fn is_full(&self) -> bool {
        self.appender.is_full()
    }

    /// Adds the next record, as [`Log::append_with`](crate::Log::append_with) does.
    pub fn append_with(&mut self, key: u64, encode: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        self.appender.append(key, 0, 0, encode)
    }

    /// Writes out what it has so far, so that finishing does not flood the disk all at once.
    pub fn sync(&mut self) -> io::Result<()> {
        self.appender.flush()?;
        self.appender.file.sync()
    }

    /// Makes the records durable and readable.
    pub fn finish(mut self) -> io::Result<()> {
        let (span, folder) = (self.span(), &self.segments.folder);
        if span.is_empty() {
            return Ok(());
        }
        self.appender.flush()?;
        let bytes = self.appender.seal()?;
        self.appender.file.sync()?;
        folder.rename(&SegmentKind::Draft.name(span), &SegmentKind::Patch.name(span))?;
        folder.sync()?;
        let mut catalog = self.segments.catalog();
        catalog.segments.retain(|replaced| (replaced.kind, replaced.span) != (SegmentKind::Patch, span));
        catalog.add(SegmentKind::Patch, span, bytes);
        Ok(())
    }
}

impl Drop for Patch {
    fn drop(&mut self) {
        // A draft that cannot be removed now is removed when the log is next opened.
        let _ = self.segments.folder.remove(&SegmentKind::Draft.name(self.span()));
    }
}
