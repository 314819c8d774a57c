//! Walks one segment, checking every record and finding its way past those that are damaged.

use std::io;

use bytes::Bytes;

use crate::format::{HEADER_BYTES, Header, Location, SECTOR_BYTES, Salt, WORD};
use crate::{File, Span};

pub enum Step {
    Record(Header, Bytes),
    /// These records cannot be read, but the header of the next one can.
    Gap(Span),
    /// Nothing further is valid.
    End,
}

pub struct Scanner<'a> {
    file: &'a dyn File,
    salt: Salt,
    size: u64,
    read_ahead: usize,
    window: Bytes,
    window_offset: u64,
    location: Location,
}

impl<'a> Scanner<'a> {
    pub fn new(file: &'a dyn File, salt: Salt, location: Location, read_ahead: usize) -> io::Result<Self> {
        Ok(Self {
            file,
            salt,
            size: file.size()?,
            read_ahead,
            window: Bytes::new(),
            window_offset: 0,
            location,
        })
    }

    /// Makes it read no further than `size`.
    pub fn up_to(self, size: u64) -> Self {
        Self { size: self.size.min(size), ..self }
    }

    /// Just after the last record or gap returned.
    pub fn location(&self) -> Location {
        self.location
    }

    pub fn step(&mut self) -> io::Result<Step> {
        let Location { offset, point } = self.location;
        let header = Header::decode(&self.fetch(offset, HEADER_BYTES)?, self.salt, offset);
        if let Some(header) = header.filter(|header| header.span.after == point) {
            let (start, length) = (offset + HEADER_BYTES as u64, header.length as usize);
            let mut payload = self.fetch(start, length.next_multiple_of(WORD))?;
            payload.truncate(length);
            if payload.len() == length && crc32fast::hash(&payload) == header.payload_checksum {
                self.location =
                    Location { offset: offset + header.record_bytes() as u64, point: header.span.through };
                return Ok(Step::Record(header, payload));
            }
        }
        Ok(match self.find_later_header()? {
            Some(location) => {
                self.location = location;
                Step::Gap(Span { after: point, through: location.point })
            }
            None => Step::End,
        })
    }

    /// Whether the bad record at `offset` has a sector that was never written. If so it was never
    /// synced. If not, it was written whole, and then damaged or cut short by someone else.
    pub fn is_torn(&mut self, offset: u64) -> io::Result<bool> {
        let header = Header::decode(&self.fetch(offset, HEADER_BYTES)?, self.salt, offset);
        let length = header.map_or(HEADER_BYTES, |header| header.record_bytes());
        let (bytes, unwritten) = (self.fetch(offset, length)?, self.salt.mask().to_le_bytes());
        let record = &bytes[..length.min(bytes.len())];
        let (first, rest) =
            record.split_at(record.len().min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize));
        let mut parts = [first].into_iter().chain(rest.chunks(SECTOR_BYTES as usize));
        Ok(parts.any(|part| !part.is_empty() && part.chunks(WORD).all(|word| word == unwritten)))
    }

    fn find_later_header(&mut self) -> io::Result<Option<Location>> {
        let lost = self.location.point.index.saturating_add(1);
        let plausible = lost.saturating_add(1)..=lost.saturating_add(self.size / HEADER_BYTES as u64);
        let mut start = self.location.offset + HEADER_BYTES as u64;
        loop {
            let bytes = self.fetch(start, HEADER_BYTES)?;
            if bytes.len() < HEADER_BYTES {
                return Ok(None);
            }
            for (offset, candidate) in (start..).step_by(WORD).zip(bytes.windows(HEADER_BYTES).step_by(WORD))
            {
                if plausible.contains(&Header::peek_index(candidate))
                    && let Some(header) = Header::decode(candidate, self.salt, offset)
                {
                    return Ok(Some(Location { offset, point: header.span.after }));
                }
            }
            start += (bytes.len() - HEADER_BYTES + WORD) as u64;
        }
    }

    /// Returns the bytes from `offset` on, with the whitening undone. There are at least `length` of them,
    /// unless the file ends first.
    fn fetch(&mut self, offset: u64, length: usize) -> io::Result<Bytes> {
        let window_end = self.window_offset + self.window.len() as u64;
        if offset < self.window_offset || offset + length as u64 > window_end {
            let wanted = length.max(self.read_ahead).next_multiple_of(WORD) as u64;
            let mut bytes = vec![0; wanted.min(self.size.saturating_sub(offset)) as usize];
            let read = self.file.read_at(&mut bytes, offset)?;
            bytes.truncate(read / WORD * WORD);
            self.salt.whiten(&mut bytes);
            (self.window, self.window_offset) = (bytes.into(), offset);
        }
        Ok(self.window.slice((offset - self.window_offset) as usize..))
    }
}
