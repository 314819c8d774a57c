//! Frames records onto the end of one segment file.

use std::io;
use std::sync::{Arc, LazyLock};

use crate::format::{self, HEADER_BYTES, Header, Place, Salt, SparseIndex};
use crate::{File, Point, Span};

/// Buffered records are written once they reach this size, which also bounds the idle buffer.
const BUFFER_BYTES: usize = 1 << 20;

/// A temporary switch, for measuring: `grow`, `allocate`, `zeros` or `direct`.
static MODE: LazyLock<String> = LazyLock::new(|| std::env::var("SYNOD_TAIL_WRITES").unwrap_or("grow".into()));

static MAX_AHEAD_BYTES: LazyLock<u64> =
    LazyLock::new(|| std::env::var("SYNOD_TAIL_AHEAD").map_or(1 << 20, |bytes| bytes.parse().unwrap_or(0)));

const BLOCK: u64 = 4096;

pub struct Appender {
    pub file: Arc<dyn File>,
    pub salt: Salt,
    pub index: SparseIndex,
    /// After the last record, written or buffered.
    pub end: Place,
    buffer: Vec<u8>,
    /// The size of the file, where that is beyond `end`.
    pub prepared: u64,
    /// The last block written directly, and its offset.
    block: (u64, Vec<u8>),
}

impl Appender {
    /// Starts on an empty file.
    pub fn start(file: Arc<dyn File>, salt: Salt) -> io::Result<Self> {
        file.write_at(&format::preamble(), 0)?;
        Ok(Self::resume(file, salt, SparseIndex::default(), salt.start()))
    }

    pub fn resume(file: Arc<dyn File>, salt: Salt, index: SparseIndex, end: Place) -> Self {
        Self { file, salt, index, end, buffer: Vec::new(), prepared: 0, block: (0, Vec::new()) }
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
            let offset = self.end.offset - self.buffer.len() as u64;
            if *MODE == "direct" {
                self.flush_direct(offset)?
            } else {
                self.file.write_at(&self.buffer, offset)?
            }
            self.buffer.clear();
            self.buffer.shrink_to(2 * BUFFER_BYTES);
        }
        Ok(())
    }

    fn flush_direct(&mut self, offset: u64) -> io::Result<()> {
        let (start, mut bytes) = std::mem::take(&mut self.block);
        let head = offset % BLOCK;
        if start + bytes.len() as u64 != offset {
            bytes = vec![0; head as usize];
            self.file.read_at(&mut bytes, offset - head)?;
        }
        bytes.extend_from_slice(&self.buffer);
        let tail = self.end.offset % BLOCK;
        self.block = (self.end.offset - tail, bytes[bytes.len() - tail as usize..].to_vec());
        bytes.resize(bytes.len().next_multiple_of(BLOCK as usize), 0);
        self.file.write_direct(&bytes, offset - head)
    }

    /// Makes room for the next syncs, if this one of `bytes` has to grow the file anyway.
    pub fn prepare(&mut self, bytes: u64) -> io::Result<()> {
        let end = self.end.offset;
        if *MODE == "grow" || end <= self.prepared || bytes > *MAX_AHEAD_BYTES / 4 {
            return Ok(());
        }
        self.prepared = (end + (end / 4).min(*MAX_AHEAD_BYTES)).next_multiple_of(BLOCK);
        let from = if *MODE == "direct" { end.next_multiple_of(BLOCK) } else { end };
        let zeros = || vec![0; (self.prepared - from) as usize];
        match MODE.as_str() {
            _ if from == self.prepared => Ok(()),
            "allocate" => self.file.allocate(from, self.prepared),
            "direct" => self.file.write_direct(&zeros(), from),
            _ => self.file.write_at(&zeros(), from),
        }
    }

    /// Adds the footer and makes the file durable. Returns its size.
    pub fn seal(&mut self) -> io::Result<u64> {
        self.flush()?;
        let size = self.index.write_footer(&*self.file, self.salt, self.end.offset)?;
        self.file.sync()?;
        Ok(size)
    }
}
