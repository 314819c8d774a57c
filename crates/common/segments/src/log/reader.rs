//! Reads records from any thread. Whatever fails its checksum becomes a hole, for every reader.

use std::io;

use bytes::Bytes;

use super::Segments;
use super::catalog::Segment;
use crate::format::{self, HEADER_BYTES, Location, SparseIndex};
use crate::scan::{Scanner, Step};
use crate::{File, Seek, Span};

/// The least that a read fetches, since a seek may have to walk over earlier records.
const MIN_READ_AHEAD: usize = 16 << 10;

/// The most that a read fetches at a time, since a payload that is kept pins its whole buffer.
const MAX_READ_AHEAD: usize = 1 << 20;

/// The most that a scrubber asks of the disk at once, since a commit's sync may have to wait behind it.
const MAX_UNCACHED_READ: usize = 64 << 10;

/// A record that has passed its checksum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its index and key are those of `span.through`.
    pub span: Span,
    /// What was appended.
    pub payload: Bytes,
}

/// What a read found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The record asked for, and perhaps some that follow it.
    Records(Vec<Record>),
    /// It was trimmed, skipped, lost or damaged.
    Hole,
    /// It lies beyond the end, or beyond the limit given.
    End,
}

/// Reads a log. A read that continues where the last one stopped needs no seek.
pub struct Reader {
    segments: Segments,
    /// The segment last read, and the location reached in it.
    cursor: Option<(u64, Location)>,
    uncached: bool,
}

impl Reader {
    pub(super) fn new(segments: Segments) -> Self {
        Self { segments, cursor: None, uncached: false }
    }

    /// Makes it read the disk and not the page cache, as a scrubber must.
    pub fn uncached(self) -> Self {
        Self { uncached: true, ..self }
    }

    /// Reads from the record that `from` names, until it has `max_bytes` or the index `through`.
    /// Records up to `through` must not be cut while this reader lives.
    pub fn read(&mut self, from: Seek, through: u64, max_bytes: usize) -> io::Result<Found> {
        // The loop ends, because each round either returns or marks the record as damaged in one more of the
        // files that hold it.
        loop {
            let segment = {
                let catalog = self.segments.catalog();
                match catalog.segments.iter().rev().find(|segment| segment.holds(from)) {
                    Some(segment) => segment.clone(),
                    None if from.is_after(catalog.end) => return Ok(Found::End),
                    None => return Ok(Found::Hole),
                }
            };
            match self.read_segment(&segment, from, through, max_bytes)? {
                Found::Hole => {}
                found => return Ok(found),
            }
        }
    }

    /// Declares records of the last read damaged, because their payloads make no sense.
    pub fn reject(&mut self, span: Span) {
        if let Some((id, _)) = self.cursor {
            self.segments.catalog().mark_damaged(id, span);
        }
    }

    fn read_segment(&mut self, segment: &Segment, from: Seek, through: u64, max: usize) -> io::Result<Found> {
        let lose = |segments: &Segments, span| segments.catalog().mark_damaged(segment.id, span);
        let file = match &segment.open {
            Some((file, _)) => Some(file.clone()),
            None => self.segments.folder.open(&segment.name())?,
        };
        let Some(file) = file else {
            lose(&self.segments, segment.span);
            return Ok(Found::Hole);
        };
        let start = self.start(segment, &*file, from)?;
        let mut read_ahead = max.clamp(MIN_READ_AHEAD, MAX_READ_AHEAD);
        if self.uncached && segment.open.is_none() {
            file.uncache(start.offset, max as u64);
            read_ahead = read_ahead.min(MAX_UNCACHED_READ);
        }
        let salt = self.segments.salt(segment.span.after);
        let mut scanner = Scanner::new(&*file, salt, start, read_ahead)?.up_to(segment.bytes);
        let (mut records, mut bytes) = (Vec::new(), 0);
        while scanner.location().point.index < through.min(segment.span.through.index) && bytes < max.max(1) {
            let lost = match scanner.step()? {
                Step::Record(header, payload) => {
                    self.cursor = Some((segment.id, scanner.location()));
                    if !from.is_after(header.span.through) {
                        bytes += HEADER_BYTES + payload.len();
                        records.push(Record { span: header.span, payload });
                    }
                    continue;
                }
                Step::Gap(span) if span.through <= segment.span.through => span,
                Step::Gap(Span { after, .. }) => Span { after, ..segment.span },
                Step::End => Span { after: scanner.location().point, ..segment.span },
            };
            lose(&self.segments, lost);
            if !from.is_after(lost.through) {
                return Ok(if records.is_empty() { Found::Hole } else { Found::Records(records) });
            }
        }
        if !records.is_empty() {
            return Ok(Found::Records(records));
        }
        if scanner.location().point.index >= through {
            return Ok(Found::End);
        }
        // The file does not hold what its name says.
        lose(&self.segments, segment.span);
        Ok(Found::Hole)
    }

    /// A location in `segment` shortly before the record wanted.
    fn start(&self, segment: &Segment, file: &dyn File, from: Seek) -> io::Result<Location> {
        if let Some((id, location)) = self.cursor
            && id == segment.id
            && [Seek::Index(location.point.index + 1), Seek::Key(location.point.key + 1)].contains(&from)
        {
            return Ok(location);
        }
        format::check_preamble(file)?;
        let salt = self.segments.salt(segment.span.after);
        let location = match &segment.open {
            Some((_, index)) => index.before(from),
            None => SparseIndex::read_footer(file, salt)?.before(from),
        };
        Ok(location.unwrap_or(salt.start()))
    }
}
