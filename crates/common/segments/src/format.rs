//! The bytes and names of a log's files. docs/reference/formats.md draws them.
//!
//! A record's checksum covers the log's owner, the segment and the offset, so bytes that are
//! zeroed, moved or left over from another file never validate. Records are *whitened*, so that
//! whatever they hold, a run of zeros on disk is space that was never written.

use std::io;

use bytes::{Buf, BufMut};

use crate::{File, Point, Seek, Span, Wrapper};

/// The version of segments and of the watermark.
pub const VERSION: u32 = 2;

const SEGMENT: Wrapper = Wrapper { magic: b"SynodSeg", version: VERSION };

/// Where a segment's first record starts.
pub const PREAMBLE_BYTES: u64 = 24;

pub const HEADER_BYTES: usize = 48;

/// Records are padded to a multiple of this, so at least this much of one lies in each of its sectors.
pub const WORD: usize = 8;

/// What a disk writes whole or not at all.
pub const SECTOR_BYTES: u64 = 512;

/// The distance between the locations of the sparse index, and so the most that a seek reads before its
/// record. A 64 MiB segment's index takes 6 KiB.
const INDEX_STRIDE: u64 = 256 << 10;

const LOCATION_BYTES: usize = 24;

pub fn preamble() -> Vec<u8> {
    SEGMENT.wrap(&[])
}

/// Refuses a segment of another version. A damaged preamble is let through, because each record has its own
/// checksum.
pub fn check_preamble(file: &dyn File) -> io::Result<()> {
    let mut bytes = [0; PREAMBLE_BYTES as usize];
    file.read_at(&mut bytes, 0)?;
    SEGMENT.open(&bytes).map(drop)
}

/// Ties checksums to one segment of one log.
#[derive(Clone, Copy, Debug)]
pub struct Salt {
    pub owner: u64,
    pub after: Point,
}

impl Salt {
    fn checksum(self, offset: u64, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update([self.owner, self.after.index, offset].map(u64::to_le_bytes).as_flattened());
        hasher.update(bytes);
        hasher.finalize()
    }

    /// Whitens whole words, by XOR with the mask. Doing it again restores them.
    pub fn whiten(self, bytes: &mut [u8]) {
        let mask = self.mask();
        for word in bytes.as_chunks_mut::<WORD>().0 {
            *word = (u64::from_le_bytes(*word) ^ mask).to_le_bytes();
        }
    }

    /// A word of a record is stored as zeros only if it equals this, which no client can guess.
    pub fn mask(self) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.after.index.to_le_bytes(), self.owner)
    }

    /// Where the segment's first record lies.
    pub fn start(self) -> Location {
        Location { offset: PREAMBLE_BYTES, point: self.after }
    }
}

/// The header before each record's payload.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub span: Span,
    pub length: u32,
    /// The watermark's generation when this was written.
    pub generation: u32,
    /// How much of the file was durable when this was written.
    pub synced: u64,
    pub payload_checksum: u32,
}

impl Header {
    /// The whole record's size, with its padding.
    pub fn record_bytes(&self) -> usize {
        HEADER_BYTES + (self.length as usize).next_multiple_of(WORD)
    }

    pub fn encode(&self, salt: Salt, offset: u64) -> [u8; HEADER_BYTES] {
        let Span { after, through } = self.span;
        let mut bytes = [0; HEADER_BYTES];
        let mut out = &mut bytes[..];
        out.put_u64_le(through.index);
        out.put_u64_le(through.key);
        out.put_u64_le(after.key);
        out.put_u64_le(self.synced);
        for field in [self.length, self.generation, self.payload_checksum] {
            out.put_u32_le(field);
        }
        let checksum = salt.checksum(offset, &bytes[..HEADER_BYTES - 4]);
        bytes[HEADER_BYTES - 4..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8], salt: Salt, offset: u64) -> Option<Self> {
        let (mut fields, checksum) = bytes.get(..HEADER_BYTES)?.split_last_chunk()?;
        if salt.checksum(offset, fields) != u32::from_le_bytes(*checksum) {
            return None;
        }
        let through = take_point(&mut fields);
        let after = Point { index: through.index.checked_sub(1)?, key: fields.get_u64_le() };
        Some(Self {
            span: Span { after, through },
            synced: fields.get_u64_le(),
            length: fields.get_u32_le(),
            generation: fields.get_u32_le(),
            payload_checksum: fields.get_u32_le(),
        })
    }

    /// The index that these bytes would name if they were a header: a cheap test before `decode`.
    pub fn peek_index(mut bytes: &[u8]) -> u64 {
        bytes.get_u64_le()
    }
}

pub fn put_point(out: &mut Vec<u8>, point: Point) {
    out.put_u64_le(point.index);
    out.put_u64_le(point.key);
}

pub fn take_point(bytes: &mut &[u8]) -> Point {
    Point { index: bytes.get_u64_le(), key: bytes.get_u64_le() }
}

/// A point in the log, with the offset in its segment at which the next record starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub offset: u64,
    pub point: Point,
}

/// A few locations in one segment, in order. It only saves time, so any part of it may be missing.
#[derive(Clone, Debug, Default)]
pub struct SparseIndex(Vec<Location>);

impl SparseIndex {
    pub fn note(&mut self, location: Location) {
        if location.offset >= self.0.last().map_or(0, |last| last.offset) + INDEX_STRIDE {
            self.0.push(location);
        }
    }

    pub fn truncate(&mut self, through: Point) {
        self.0.retain(|location| location.point <= through);
    }

    /// Updates this index to match `other`, which has grown or been truncated since the last call.
    pub fn catch_up(&mut self, other: &Self) {
        self.0.truncate(other.0.len());
        self.0.extend_from_slice(&other.0[self.0.len()..]);
    }

    /// The last location before the record that `seek` names.
    pub fn before(&self, seek: Seek) -> Option<Location> {
        self.0[..self.0.partition_point(|location| seek.is_after(location.point))].last().copied()
    }

    /// Ends a segment whose records stop at `offset`. Returns the file's size.
    pub fn write_footer(&self, file: &dyn File, salt: Salt, offset: u64) -> io::Result<u64> {
        let mut bytes = Vec::new();
        for location in &self.0 {
            bytes.put_u64_le(location.offset);
            put_point(&mut bytes, location.point);
        }
        let checksum = salt.checksum(offset, &bytes);
        bytes.put_u32_le(self.0.len() as u32);
        bytes.put_u32_le(checksum);
        file.write_at(&bytes, offset)?;
        let size = offset + bytes.len() as u64;
        file.set_size(size)?;
        Ok(size)
    }

    /// The index at the end of a sealed segment; an empty one if that is damaged.
    pub fn read_footer(file: &dyn File, salt: Salt) -> io::Result<Self> {
        let (size, mut trailer) = (file.size()?, [0; 8]);
        file.read_at(&mut trailer, size.saturating_sub(8))?;
        let mut trailer = &trailer[..];
        let length = u64::from(trailer.get_u32_le()).min(size / INDEX_STRIDE) * LOCATION_BYTES as u64;
        let offset = size.saturating_sub(8 + length);
        let mut bytes = vec![0; length as usize];
        file.read_at(&mut bytes, offset)?;
        if salt.checksum(offset, &bytes) != trailer.get_u32_le() {
            return Ok(Self::default());
        }
        let location =
            |mut bytes: &[u8]| Location { offset: bytes.get_u64_le(), point: take_point(&mut bytes) };
        Ok(Self(bytes.chunks_exact(LOCATION_BYTES).map(location).collect()))
    }
}

/// The part that a segment plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentKind {
    /// The segment that is being appended to. Its name says only where it starts.
    Tail,
    /// A segment that is no longer appended to.
    Sealed,
    /// A segment that fills a hole.
    Patch,
    /// A patch that is not finished.
    Draft,
}

impl SegmentKind {
    const ALL: [Self; 4] = [Self::Tail, Self::Sealed, Self::Patch, Self::Draft];

    fn extension(self) -> &'static str {
        match self {
            Self::Tail => "tail",
            Self::Sealed => "seg",
            Self::Patch => "patch",
            Self::Draft => "draft",
        }
    }

    /// The name of a file that holds this span. The span is part of the name, so that opening a log needs
    /// only a listing of the folder.
    pub fn name(self, Span { after, through }: Span) -> String {
        let (start, extension) = (format!("{:012}_{}", after.index, after.key), self.extension());
        match self {
            Self::Tail | Self::Draft => format!("{start}.{extension}"),
            Self::Sealed | Self::Patch => {
                format!("{start}-{:012}_{}.{extension}", through.index, through.key)
            }
        }
    }

    pub fn parse(name: &str) -> Option<(Self, Span)> {
        let point = |text: &str| {
            let (index, key) = text.split_once('_')?;
            Some(Point { index: index.parse().ok()?, key: key.parse().ok()? })
        };
        let (stem, extension) = name.split_once('.')?;
        let kind = Self::ALL.into_iter().find(|kind| kind.extension() == extension)?;
        let (after, through) = stem.split_once('-').unwrap_or((stem, stem));
        let span = Span { after: point(after)?, through: point(through)? };
        (kind.name(span) == name).then_some((kind, span))
    }
}
