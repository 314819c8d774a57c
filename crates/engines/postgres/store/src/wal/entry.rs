//! The format of a log entry.
//!
//! ```text
//! entry = "PG" version:u8 ending:u8 timeline:u32 start:u64 wal        numbers are little-endian
//! ```
//!
//! `wal` is a stretch of the server's WAL, page headers included. Within a timeline, each entry starts where the last one
//! ended. Each epoch that commits anything has a timeline of its own, which starts where the last whole record ended.

use synod_postgres_shared::{Lsn, SEGMENT_BYTES};

use crate::Error;

const TAG: &[u8] = b"PG";
const VERSION: u8 = 1;

/// A stretch of WAL in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// The timeline that it belongs to.
    pub timeline: u32,
    /// The LSN of its first byte.
    pub start: Lsn,
    /// How it ends.
    pub ending: Ending,
    /// The bytes.
    pub wal: &'a [u8],
}

/// How an entry ends. At most its last record is a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With the end of a record.
    Record = 0,
    /// At the end of a page, inside a record that the next entries continue. If the timeline ends before that record does,
    /// this entry has no effect.
    Part = 1,
    /// With a record that switches to the next segment. The rest of this one is zeros, which are left out.
    Switch = 2,
}

impl Ending {
    /// Where the next entry starts, after one whose bytes end at `last`.
    pub(crate) fn next_after(self, last: Lsn) -> Lsn {
        if self == Self::Switch { last.round_up(SEGMENT_BYTES) } else { last }
    }
}

impl<'a> Entry<'a> {
    /// Whether `payload` is an entry of this engine, in any version of the format.
    pub fn is_tagged(payload: &[u8]) -> bool {
        payload.starts_with(TAG)
    }

    /// The payload.
    pub fn encode(&self) -> Vec<u8> {
        let kind = [VERSION, self.ending as u8];
        [TAG, &kind, &self.timeline.to_le_bytes(), &self.start.0.to_le_bytes(), self.wal].concat()
    }

    /// Reads a payload.
    pub fn decode(payload: &'a [u8]) -> Result<Self, Error> {
        let decode = || {
            let [VERSION, ending, rest @ ..] = payload.strip_prefix(TAG)? else { return None };
            let ending =
                [Ending::Record, Ending::Part, Ending::Switch].into_iter().find(|it| *it as u8 == *ending)?;
            let (timeline, rest) = rest.split_first_chunk()?;
            let (start, wal) = rest.split_first_chunk()?;
            Some(Self {
                timeline: u32::from_le_bytes(*timeline),
                start: Lsn(u64::from_le_bytes(*start)),
                ending,
                wal,
            })
        };
        decode().ok_or_else(|| {
            Error::TooNew("a record of the log is no PostgreSQL entry of a known format".into())
        })
    }

    /// Where the next entry starts.
    pub fn end(&self) -> Lsn {
        self.ending.next_after(self.start + self.wal.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_format_stays_readable_and_a_later_one_is_refused() {
        let stored = *b"PG\x01\x02\x07\0\0\0\x28\0\0\x03\0\0\0\0wal";
        let entry = Entry { timeline: 7, start: Lsn(0x300_0028), ending: Ending::Switch, wal: b"wal" };
        assert_eq!((Entry::decode(&stored).unwrap(), entry.encode()), (entry, stored.to_vec()));
        assert_eq!(entry.end(), Lsn(0x400_0000));
        let later = [b"PG\x02", &stored[3..]].concat();
        assert!(matches!(Entry::decode(&later), Err(Error::TooNew(_))));
    }
}
