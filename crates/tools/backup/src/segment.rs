//! A file of consecutive transactions of one epoch. Its body is a list of [`Batch`]es, in postcard.
//!
//! Its name says enough that a listing serves as an index, by position, by time and by ID:
//!
//! ```text
//! log/AFTER_CHECKSUM_THROUGH_CHECKSUM_LAST-TIME_EPOCH_LOWEST-NUMBER_HIGHEST-NUMBER
//! ```
//!
//! Equal names thus mean equal transactions, so it does no harm if two archivers write the same file.

use std::ops::RangeInclusive;

use synod_types::{Batch, Checksum, Epoch, Position, Timestamp, Tip, TxnId};

use crate::archive::{LOG, blocking};
use crate::{Archive, Result};

/// Batches are joined up to this size, which saves their headers and is what an engine applies best.
const JOINED_BYTES: usize = 256 << 10;

/// A place in a chain of transactions.
pub(crate) type Link = (Position, Checksum);

pub(crate) fn link(tip: Tip) -> Link {
    (tip.position, tip.checksum)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub after: Link,
    pub through: Link,
    pub last_time: Timestamp,
    epoch: Epoch,
    numbers: RangeInclusive<u64>,
}

impl Segment {
    /// Writes consecutive `batches` of one epoch. There must be at least one. The `voids` that are known by now go
    /// with them, for a reader whose catalog is older than the segment.
    pub async fn write(archive: &Archive, batches: Vec<Batch>, voids: &[Position]) -> Result<()> {
        let encode = move || {
            let segment = Self::of(&batches).expect("a segment holds consecutive batches of one epoch");
            (segment.file(), postcard::to_stdvec(&join(&batches)).expect("plain data encodes"))
        };
        let (file, body) = blocking(encode).await;
        archive.write_with_voids(&file, Some(voids.into()), body).await
    }

    /// Its transactions, once they are checked against their running checksum and its name.
    pub async fn read(&self, archive: &Archive) -> Result<Vec<Batch>> {
        let (body, named) = (archive.read(&self.file()).await?, self.clone());
        let decode = move || {
            postcard::from_bytes::<Vec<Batch>>(&body).ok().filter(|batches| Self::of(batches) == Some(named))
        };
        blocking(decode).await.ok_or_else(|| archive.damaged(&self.file(), "it is not what its name says"))
    }

    pub fn may_hold(&self, id: TxnId) -> bool {
        id.epoch == self.epoch && self.numbers.contains(&id.number)
    }

    pub fn file(&self) -> String {
        let Self { after: (after, after_sum), through: (through, through_sum), last_time, epoch, numbers } =
            self;
        let (time, lowest, highest) = (last_time.0, numbers.start(), numbers.end());
        format!("{LOG}/{after:0>20}_{after_sum}_{through}_{through_sum}_{time}_{epoch}_{lowest}_{highest}")
    }

    pub fn parse(file: &str) -> Option<Self> {
        let mut fields = file.strip_prefix(LOG)?.strip_prefix('/')?.split('_');
        let mut next = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let segment = Self {
            after: (Position(next(10)?), Checksum(next(16)?)),
            through: (Position(next(10)?), Checksum(next(16)?)),
            last_time: Timestamp(next(10)?),
            epoch: Epoch(next(10)?),
            numbers: next(10)?..=next(10)?,
        };
        (segment.file() == file && segment.after.0 < segment.through.0).then_some(segment)
    }

    fn of(batches: &[Batch]) -> Option<Self> {
        let (first, last) = (batches.first()?, batches.last()?);
        let follows =
            |pair: &[Batch]| pair[0].through() == pair[1].after() && pair[0].epoch() == pair[1].epoch();
        let numbers = batches.iter().flat_map(Batch::txns).map(|txn| txn.id.number);
        let (lowest, highest) = numbers.fold((u64::MAX, 0), |(low, high), it| (low.min(it), high.max(it)));
        batches.windows(2).all(follows).then_some(Self {
            after: link(first.after()),
            through: link(last.through()),
            last_time: last.through().time,
            epoch: last.epoch(),
            numbers: lowest..=highest,
        })
    }
}

fn join(mut batches: &[Batch]) -> Vec<Batch> {
    let mut joined = Vec::new();
    while !batches.is_empty() {
        let mut bytes = 0;
        let fits = |batch: &&Batch| {
            bytes += batch.body().len();
            bytes <= JOINED_BYTES
        };
        let group;
        (group, batches) = batches.split_at(batches.iter().take_while(fits).count().max(1));
        joined.extend(Batch::join(group));
    }
    joined
}
