//! Frames records onto the end of one segment file.

use std::io;
use std::sync::Arc;

use crate::format::{self, HEADER_BYTES, Header, Place, Salt, SparseIndex};
use crate::{File, Point, Span};

/// Buffered records are written once they reach this size, which also bounds the idle buffer.
const BUFFER_BYTES: usize = 1 << 20;

pub struct Appender {
    pub file: Arc<dyn File>,
    pub salt: Salt,
    pub index: SparseIndex,
    /// After the last record, written or buffered.
    pub end: Place,
    buffer: Vec<u8>,
}

impl Appender {
    /// Starts on an empty file.
    pub fn start(file: Arc<dyn File>, salt: Salt) -> io::Result<Self> {
        file.write_at(&format::preamble(), 0)?;
        Ok(Self::resume(file, salt, SparseIndex::default(), salt.start()))
    }

    pub fn resume(file: Arc<dyn File>, salt: Salt, index: SparseIndex, end: Place) -> Self {
        Self { file, salt, index, end, buffer: Vec::new() }
    }

    pub fn span(&self) -> Span {
        Span { after: self.salt.after, through: self.end.point }
    }

    pub fn append(
        &mut self,
        key: u64,
        generation: u32,
        synced: u64,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<()> {
        let Place { offset, point: after } = self.end;
        assert!(key >= after.key, "keys never fall");
        let start = self.buffer.len();
        self.buffer.resize(start + HEADER_BYTES, 0);
        encode(&mut self.buffer);
        let (header_bytes, payload) = self.buffer[start..].split_at_mut(HEADER_BYTES);
        let header = Header {
            span: Span { after, through: Point { index: after.index + 1, key } },
            length: u32::try_from(payload.len()).expect("a record is under 4 GiB"),
            generation,
            synced: u32::try_from(synced).expect("a segment is under 4 GiB"),
            payload_checksum: crc32fast::hash(payload),
        };
        header_bytes.copy_from_slice(&header.encode(self.salt, offset));
        self.end =
            Place { offset: offset + (HEADER_BYTES + payload.len()) as u64, point: header.span.through };
        self.index.note(self.end);
        if self.buffer.len() >= BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.file.write_at(&self.buffer, self.end.offset - self.buffer.len() as u64)?;
            self.buffer.clear();
            self.buffer.shrink_to(2 * BUFFER_BYTES);
        }
        Ok(())
    }

    /// Adds the footer and makes the file durable. Returns its size.
    pub fn seal(&mut self) -> io::Result<u64> {
        self.flush()?;
        let size = self.index.write_footer(&*self.file, self.salt, self.end.offset)?;
        self.file.sync()?;
        Ok(size)
    }
}
