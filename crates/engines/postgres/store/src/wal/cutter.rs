//! Cuts a stream of WAL into the pieces that become log entries.
//!
//! Nothing comes out before its record is whole and has passed its checksum. Each commit ends a piece, so a position in the
//! log stands for at most one transaction. The layout of pages and records is the same in PostgreSQL 15 to 18.

use std::collections::{HashMap, VecDeque};

use bytes::{Bytes, BytesMut};
use synod_postgres_shared::{IdNote, Lsn, PAGE_BYTES};

use super::Ending;

const HEADER_BYTES: usize = 24;
/// The checksum is the header's last field, and covers the rest of the record and then the rest of the header.
const CHECKSUM_AT: usize = 20;
/// Enough of a record to hold an [`IdNote`].
const HEAD_BYTES: usize = 64;
/// No longer record may enter the log. PostgreSQL 15 can write one that it cannot read back, and later versions have this limit.
const MOST_NEW_RECORD_BYTES: u64 = 1020 << 20;
/// No longer record is in any log.
const MOST_STORED_RECORD_BYTES: u64 = 1 << 30;
/// A piece takes no further record once it is this long.
const ENOUGH_BYTES: u64 = 256 << 10;
/// A piece that is longer than this is cut into parts, at the multiples of this.
const PART_BYTES: u64 = 1 << 20;

/// A stretch of WAL that is to be one entry.
#[derive(Debug, PartialEq, Eq)]
pub struct Piece {
    pub start: Lsn,
    pub wal: Bytes,
    pub ending: Ending,
    /// The number that a session has given to the commit which ends it.
    pub number: Option<u64>,
}

/// The stream is not WAL from here on.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the WAL record after {at} {why}")]
pub struct Malformed {
    at: Lsn,
    why: &'static str,
}

pub struct Cutter {
    /// Where the last piece ended, which is where `bytes` begins.
    start: Lsn,
    bytes: BytesMut,
    /// How far it has been fed. After a switch record that is short of `start` for a while.
    fed: Lsn,
    /// The numbers of transactions that are about to commit, by their xids.
    numbers: HashMap<u32, u64>,
    ready: VecDeque<Piece>,
    most_record_bytes: u64,
}

/// What the cutter needs to know of a whole record.
struct Record {
    end: Lsn,
    xid: u32,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Note(IdNote),
    /// A commit, or either step of a two-phase commit.
    Commit,
    Abort,
    Switch,
    Other,
}

impl Cutter {
    /// For the stream that follows a record which ends at `start`.
    pub fn new(start: Lsn) -> Self {
        Self {
            start,
            bytes: BytesMut::new(),
            fed: start,
            numbers: HashMap::new(),
            ready: VecDeque::new(),
            most_record_bytes: MOST_NEW_RECORD_BYTES,
        }
    }

    /// The same for WAL that may be chosen already.
    pub fn of_stored(start: Lsn) -> Self {
        Self { most_record_bytes: MOST_STORED_RECORD_BYTES, ..Self::new(start) }
    }

    /// How far it has been fed, which may be inside a record.
    pub fn fed(&self) -> Lsn {
        self.fed
    }

    /// Where the last whole record ends.
    pub fn whole(&self) -> Lsn {
        self.start
    }

    /// The next piece. Every record that is whole is in one.
    pub fn pop(&mut self) -> Option<Piece> {
        self.ready.pop_front()
    }

    /// Takes the next bytes of the stream. If it fails, the records before the malformed one are still cut.
    pub fn feed(&mut self, more: &[u8]) -> Result<(), Malformed> {
        let unwanted = self.start.0.saturating_sub(self.fed.0).min(more.len() as u64);
        self.bytes.extend_from_slice(&more[unwanted as usize..]);
        self.fed = self.fed + more.len() as u64;
        let mut end = self.start;
        loop {
            let record = match self.record_after(end) {
                Ok(Some(record)) => record,
                other => {
                    self.cut(end, Ending::Record, None);
                    return other.map(drop).map_err(|why| Malformed { at: end, why });
                }
            };
            match record.kind {
                Kind::Note(note) if note.is_sequel() => {
                    self.cut(record.end, Ending::Record, Some(note.number))
                }
                Kind::Note(note) => drop(self.numbers.insert(record.xid, note.number)),
                Kind::Abort => drop(self.numbers.remove(&record.xid)),
                Kind::Commit => {
                    let number = self.numbers.remove(&record.xid);
                    self.cut(record.end, Ending::Record, number);
                }
                Kind::Switch => self.cut(record.end, Ending::Switch, None),
                Kind::Other => {}
            }
            end = record.end.max(self.start);
            if end - self.start >= ENOUGH_BYTES {
                self.cut(end, Ending::Record, None);
            }
        }
    }

    /// Makes pieces of everything before `end`.
    fn cut(&mut self, end: Lsn, ending: Ending, number: Option<u64>) {
        while end - self.start > PART_BYTES {
            self.cut_one((self.start + 1).round_up(PART_BYTES), Ending::Part, None);
        }
        if end > self.start {
            self.cut_one(end, ending, number);
        }
    }

    fn cut_one(&mut self, end: Lsn, ending: Ending, number: Option<u64>) {
        let wal = self.bytes.split_to((end - self.start) as usize).freeze();
        self.ready.push_back(Piece { start: self.start, wal, ending, number });
        self.start = ending.next_after(end);
        let _unused = self.bytes.split_to(self.bytes.len().min((self.start - end) as usize));
    }

    /// Checks the record that follows `at`, if all of it has come.
    fn record_after(&self, at: Lsn) -> Result<Option<Record>, &'static str> {
        // Records are aligned to eight bytes, so a length is never split between two pages.
        let Some((first, _)) = self.fragment(at, 4)? else { return Ok(None) };
        let length = u64::from(word(first, 0));
        if !(HEADER_BYTES as u64..=self.most_record_bytes).contains(&length) {
            return Err("has an impossible length");
        }
        if at + length > self.fed {
            return Ok(None);
        }
        let (mut head, mut checksum, mut done, mut end) = ([0; HEAD_BYTES], 0, 0, at);
        while done < length as usize {
            let Some((fragment, after)) = self.fragment(end, length - done as u64)? else { return Ok(None) };
            let for_head = HEAD_BYTES.saturating_sub(done).min(fragment.len());
            head[done.min(HEAD_BYTES)..][..for_head].copy_from_slice(&fragment[..for_head]);
            let in_header = HEADER_BYTES.saturating_sub(done).min(fragment.len());
            checksum = crc32c::crc32c_append(checksum, &fragment[in_header..]);
            (done, end) = (done + fragment.len(), after);
        }
        if crc32c::crc32c_append(checksum, &head[..CHECKSUM_AT]) != word(&head, CHECKSUM_AT) {
            return Err("fails its checksum");
        }
        let record = Record {
            end: end.round_up(8),
            xid: word(&head, 4),
            kind: kind_of(&head[..done.min(HEAD_BYTES)]),
        };
        Ok(Some(record).filter(|record| record.end <= self.fed))
    }

    /// Up to `most` bytes of a record, as far as they lie on the page of `at`, and where they end.
    fn fragment(&self, at: Lsn, most: u64) -> Result<Option<(&[u8], Lsn)>, &'static str> {
        let from = at.max(at.page_header_end());
        let to = (from + most).min(at.page_start() + PAGE_BYTES);
        if to > self.fed {
            return Ok(None);
        }
        let between =
            |from: Lsn, to: Lsn| &self.bytes[(from - self.start) as usize..(to - self.start) as usize];
        if at == at.page_start() && between(at + 8, at + 16) != at.0.to_ne_bytes() {
            return Err("lies on a page that has another address");
        }
        Ok(Some((between(from, to), to)))
    }
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_ne_bytes(*bytes[at..].first_chunk().expect("the word is there"))
}

fn kind_of(head: &[u8]) -> Kind {
    const XLOG: u8 = 0;
    const TRANSACTION: u8 = 1;
    /// What comes before the data of a record that has no pages: a marker, and the data's length.
    const SHORT_DATA_HEADER_BYTES: usize = 2;
    let (operation, resource_manager) = (head[16], head[17]);
    match (resource_manager, operation & 0xf0, operation & 0x70) {
        (XLOG, 0x20, _) => {
            let data = head.get(HEADER_BYTES + SHORT_DATA_HEADER_BYTES..);
            data.and_then(IdNote::decode).map_or(Kind::Other, Kind::Note)
        }
        (XLOG, 0x40, _) => Kind::Switch,
        // These are COMMIT, PREPARE and COMMIT_PREPARED.
        (TRANSACTION, _, 0x00 | 0x10 | 0x30) => Kind::Commit,
        (TRANSACTION, _, 0x20) => Kind::Abort,
        _ => Kind::Other,
    }
}

#[cfg(test)]
mod tests;
