//! Frames records onto the end of one segment file.
//!
//! Records are only ever written into zeros that are already durably part of the file. So a crash
//! leaves zeros where a write did not land, and never the end of the file: that is what recovery
//! relies on to tell a torn record from a damaged or truncated one.

use std::io;
use std::sync::Arc;

use crate::format::{self, HEADER_BYTES, Header, Location, Salt, SparseIndex, WORD};
use crate::{File, Point, Span};

/// Buffered records are written once they reach this size, which also bounds the idle buffer.
const BUFFER_BYTES: usize = 1 << 20;

/// The most zeros that are written ahead at once, to allocate blocks. Only one sync in many has to write
/// them, but all members do so at the same position, so no majority is spared the delay.
const MAX_ZEROS_BYTES: u64 = 256 << 10;

/// Zeros are written ahead only for syncs up to this size. Larger ones are limited by bandwidth, which
/// writing everything twice would halve.
const MAX_SMALL_SYNC_BYTES: u64 = MAX_ZEROS_BYTES;

const BLOCK_BYTES: u64 = 4096;

pub struct Appender {
    pub file: Arc<dyn File>,
    pub salt: Salt,
    pub index: SparseIndex,
    /// The location after the last record, whether it is written or still buffered.
    pub end: Location,
    buffer: Vec<u8>,
    /// The file's durable size. Most of it is sparse.
    size: u64,
    /// The offset up to which the file has blocks allocated.
    allocated: u64,
    segment_bytes: u64,
    /// By how much the file may pass the size of a segment before it is full.
    pub overrun: u64,
}

impl Appender {
    /// Starts on an empty file. Call [`clear_ahead`](Self::clear_ahead) before appending to a tail.
    pub fn start(file: Arc<dyn File>, salt: Salt, segment_bytes: u64) -> io::Result<Self> {
        file.write_at(&format::preamble(), 0)?;
        Ok(Self::resume(file, salt, SparseIndex::default(), salt.start(), segment_bytes))
    }

    /// Starts on a file that durably holds a preamble and then zeros.
    pub fn reuse(file: Arc<dyn File>, salt: Salt, segment_bytes: u64) -> io::Result<Self> {
        let size = file.size()?;
        let empty = Self::resume(file, salt, SparseIndex::default(), salt.start(), segment_bytes);
        Ok(Self { size, allocated: size, ..empty })
    }

    pub fn resume(
        file: Arc<dyn File>,
        salt: Salt,
        index: SparseIndex,
        end: Location,
        segment_bytes: u64,
    ) -> Self {
        Self { file, salt, index, end, buffer: Vec::new(), size: 0, allocated: 0, segment_bytes, overrun: 0 }
    }

    pub fn span(&self) -> Span {
        Span { after: self.salt.after, through: self.end.point }
    }

    pub fn is_full(&self) -> bool {
        self.end.offset >= self.segment_bytes + self.overrun && !self.span().is_empty()
    }

    /// Makes sure that everything after the last record is zeros, durably.
    pub fn clear_ahead(&mut self) -> io::Result<()> {
        self.file.set_size(self.end.offset)?;
        (self.size, self.allocated) = (self.end.offset, self.end.offset);
        self.grow()?;
        self.file.sync()
    }

    pub fn append(
        &mut self,
        key: u64,
        generation: u32,
        synced: u64,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<()> {
        let Location { offset, point: after } = self.end;
        assert!(key >= after.key, "keys never fall");
        let start = self.buffer.len();
        self.buffer.resize(start + HEADER_BYTES, 0);
        encode(&mut self.buffer);
        let (header_bytes, payload) = self.buffer[start..].split_at_mut(HEADER_BYTES);
        let header = Header {
            span: Span { after, through: Point { index: after.index + 1, key } },
            length: u32::try_from(payload.len()).expect("a record is under 4 GiB"),
            generation,
            synced,
            payload_checksum: crc32fast::hash(payload),
        };
        header_bytes.copy_from_slice(&header.encode(self.salt, offset));
        self.buffer.resize(self.buffer.len().next_multiple_of(WORD), 0);
        self.salt.whiten(&mut self.buffer[start..]);
        self.end = Location { offset: offset + header.record_bytes() as u64, point: header.span.through };
        self.index.note(self.end);
        if self.buffer.len() >= BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        if self.end.offset + HEADER_BYTES as u64 > self.size {
            // This costs a sync, so under heavy load it is done only once for a segment.
            if self.buffer.len() as u64 > MAX_SMALL_SYNC_BYTES {
                self.grow_to(u64::MAX)
            } else {
                self.grow()
            }?;
            self.file.sync()?;
        }
        self.file.write_at(&self.buffer, self.end.offset - self.buffer.len() as u64)?;
        self.buffer.clear();
        self.buffer.shrink_to(2 * BUFFER_BYTES);
        Ok(())
    }

    /// Makes the records after the offset `synced` durable, and with them room for those to come.
    pub fn sync(&mut self, synced: u64, saves_bandwidth: bool) -> io::Result<()> {
        self.flush()?;
        let end = self.end.offset;
        if end > self.size / 4 * 3 {
            self.grow()?;
        }
        // A sync that has to allocate blocks takes two to four times as long as one that does not.
        let is_small = end - synced <= MAX_SMALL_SYNC_BYTES && !saves_bandwidth;
        if end > self.allocated && is_small && !self.is_full() {
            self.allocated =
                (end + MAX_ZEROS_BYTES.min(end / 4)).next_multiple_of(BLOCK_BYTES).min(self.size);
            self.file.write_at(&vec![0; (self.allocated - end) as usize], end)?;
        }
        self.file.sync()
    }

    /// Doubles the file, up to a little over a segment. The caller syncs it.
    ///
    /// A disk that is allowed an overrun is slow. Many small writes wait for each of its syncs, and would double a
    /// new file ten times, at one more sync each. So it takes far larger steps.
    fn grow(&mut self) -> io::Result<()> {
        let needed = self.end.offset + HEADER_BYTES as u64;
        self.grow_to(if self.overrun > 0 { self.segment_bytes.max(8 * needed) } else { 2 * needed })
    }

    fn grow_to(&mut self, wanted: u64) -> io::Result<()> {
        let needed = self.end.offset + HEADER_BYTES as u64;
        let size = wanted.min(needed.max(self.segment_bytes + self.segment_bytes / 8 + self.overrun));
        if size > self.size {
            self.file.set_size(size)?;
            self.size = size;
        }
        Ok(())
    }

    /// Ends the file with its footer, and returns its size. Nothing may be buffered.
    pub fn seal(&self) -> io::Result<u64> {
        self.index.write_footer(&*self.file, self.salt, self.end.offset)
    }
}
