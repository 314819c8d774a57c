//! Batches: runs of transactions, chained to the one before them.
//!
//! A [`Batch`] is valid by construction. Decoding one walks its transactions and works out the
//! running checksum again, so the chain is checked at every hop and at every read from disk.
//!
//! ```text
//! body = (number time length payload)*
//! ```
//!
//! The first three are varints. A transaction's number and time are given as differences from those of the
//! one before, so they take about a byte each, and no encoding can make the time go backward.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Checksum, ClusterId, Epoch, Position, Timestamp, TxnId};

/// The largest transaction: room for 64 MiB of rows, each with a before and an after image.
pub const MAX_TXN_BYTES: usize = 144 << 20;

/// The largest batch body: one transaction of the largest size, and 4 MiB of others.
pub const MAX_BATCH_BYTES: usize = MAX_TXN_BYTES + (4 << 20);

/// The most that comes before a payload.
const MAX_TXN_HEADER_BYTES: usize = 25;

/// A new batch starts with room for as much as the last one held, up to this, so that it seldom has to grow
/// under an engine's commit lock.
const MAX_RESERVED_BYTES: usize = 32 << 10;

/// Where a chain of transactions ends. The default is the empty chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tip {
    /// The last transaction's position.
    pub position: Position,
    /// The last transaction's ID.
    pub id: TxnId,
    /// The last transaction's commit time.
    pub time: Timestamp,
    /// A running checksum of the ID, time and payload of every transaction so far. It does not depend on how
    /// they were batched.
    pub checksum: Checksum,
}

impl Tip {
    /// The tip of a cluster that is founded with rows, which count as its first `position` transactions. The
    /// checksum ties them to that cluster, so that rows which another was founded with are not taken for them.
    pub fn inherited(cluster: ClusterId, epoch: Epoch, position: Position) -> Self {
        let id = TxnId { epoch, number: position.0 };
        if position == Position(0) {
            Self::default()
        } else {
            Self { position, id, checksum: Checksum(cluster.0), ..Self::default() }
        }
    }

    /// Whether both end the same chain. The time and the ID's number are left out: the checksum covers them,
    /// and an engine may have no room to store them with its rows.
    pub fn is_same_chain(self, other: Self) -> bool {
        (self.position, self.id.epoch, self.checksum) == (other.position, other.id.epoch, other.checksum)
    }

    /// The tip after one more transaction.
    pub fn then(self, id: TxnId, time: Timestamp, payload: &[u8]) -> Self {
        let mut name = [0; 24];
        name[..8].copy_from_slice(&id.epoch.0.to_le_bytes());
        name[8..16].copy_from_slice(&id.number.to_le_bytes());
        name[16..].copy_from_slice(&time.0.to_le_bytes());
        let seed = xxh3_64_with_seed(&name, self.checksum.0);
        Self {
            position: self.position.next(),
            id,
            time,
            checksum: Checksum(xxh3_64_with_seed(payload, seed)),
        }
    }
}

/// One transaction of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Txn<'a> {
    /// Its name.
    pub id: TxnId,
    /// Its place in the log.
    pub position: Position,
    /// When the primary sequenced it. This is never earlier than the time of the transaction before.
    pub time: Timestamp,
    /// The database's change record. The log never looks inside.
    pub payload: &'a [u8],
}

/// One or more consecutive transactions of one epoch. Cloning shares the bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Batch {
    after: Tip,
    through: Tip,
    body: Bytes,
}

impl Batch {
    /// The epoch of all its transactions.
    pub fn epoch(&self) -> Epoch {
        self.through.id.epoch
    }

    /// What the log must end with for this batch to follow.
    pub fn after(&self) -> Tip {
        self.after
    }

    /// What the log ends with once this batch is appended.
    pub fn through(&self) -> Tip {
        self.through
    }

    /// The number of transactions; never zero.
    pub fn count(&self) -> u64 {
        self.through.position.since(self.after.position)
    }

    /// The encoded transactions. `body().slice_ref(txn.payload)` shares a payload without a copy.
    pub fn body(&self) -> &Bytes {
        &self.body
    }

    /// The transactions, in log order.
    pub fn txns(&self) -> impl Iterator<Item = Txn<'_>> {
        Txns::new(self.epoch(), self.after, &self.body)
    }

    /// One batch with the transactions of all these, unless there are none.
    ///
    /// # Panics
    /// Unless they are consecutive, of one epoch, and within [`MAX_BATCH_BYTES`] together.
    pub fn join(batches: &[Batch]) -> Option<Batch> {
        let [first, .., last] = batches else { return batches.first().cloned() };
        assert!(batches.windows(2).all(|pair| pair[0].through == pair[1].after), "batches with a gap");
        let body = batches.iter().map(|batch| &batch.body[..]).collect::<Vec<_>>().concat();
        assert!(first.epoch() == last.epoch() && body.len() <= MAX_BATCH_BYTES, "too much for one batch");
        Some(Batch { after: first.after, through: last.through, body: body.into() })
    }

    /// The transactions up to and including `position`, and those after it.
    pub fn split(&self, position: Position) -> (Option<Batch>, Option<Batch>) {
        if position <= self.after.position {
            return (None, Some(self.clone()));
        }
        if position >= self.through.position {
            return (Some(self.clone()), None);
        }
        let mut txns = Txns::new(self.epoch(), self.after, &self.body);
        let middle = chain(self.after, txns.by_ref().take(position.since(self.after.position) as usize));
        let offset = self.body.len() - txns.rest.len();
        (
            Some(Batch { after: self.after, through: middle, body: self.body.slice(..offset) }),
            Some(Batch { after: middle, through: self.through, body: self.body.slice(offset..) }),
        )
    }
}

fn chain<'a>(after: Tip, txns: impl Iterator<Item = Txn<'a>>) -> Tip {
    txns.fold(after, |tip, txn| tip.then(txn.id, txn.time, txn.payload))
}

/// Reads a body. If that is malformed, it stops before `rest` is empty.
struct Txns<'a> {
    last: Txn<'a>,
    rest: &'a [u8],
}

impl<'a> Txns<'a> {
    fn new(epoch: Epoch, Tip { position, id, time, .. }: Tip, body: &'a [u8]) -> Self {
        Self { last: Txn { id: TxnId { epoch, ..id }, position, time, payload: &[] }, rest: body }
    }
}

impl<'a> Iterator for Txns<'a> {
    type Item = Txn<'a>;

    fn next(&mut self) -> Option<Txn<'a>> {
        let ((step, elapsed, payload), rest) = postcard::take_from_bytes::<Framed<'_>>(self.rest).ok()?;
        let Txn { id, position, time, .. } = self.last;
        self.last = Txn {
            id: TxnId { number: id.number.wrapping_add_signed(step), ..id },
            position: position.next(),
            time: time.0.checked_add(elapsed).map(Timestamp).filter(|time| *time <= Timestamp::MAX)?,
            payload,
        };
        self.rest = rest;
        Some(self.last)
    }
}

/// A transaction in a body: the step from the last number, the time since the last, and the payload.
type Framed<'a> = (i64, u64, &'a [u8]);

/// Why bytes that claim to be a batch are not one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedBatch {
    /// No transactions, or more bytes than [`MAX_BATCH_BYTES`].
    #[error("the batch is empty or too large")]
    Size,
    /// The body stops in the middle of a transaction.
    #[error("the batch ends inside a transaction")]
    Truncated,
    /// The transactions do not lead to the tip that the batch claims.
    #[error("the batch's running checksum does not match its transactions")]
    Chain,
}

#[derive(Deserialize)]
struct Unchecked {
    after: Tip,
    through: Tip,
    body: Bytes,
}

impl TryFrom<Unchecked> for Batch {
    type Error = MalformedBatch;

    fn try_from(Unchecked { after, through, body }: Unchecked) -> Result<Self, MalformedBatch> {
        if body.is_empty() || body.len() > MAX_BATCH_BYTES {
            return Err(MalformedBatch::Size);
        }
        let mut txns = Txns::new(through.id.epoch, after, &body);
        let tip = chain(after, txns.by_ref());
        if !txns.rest.is_empty() {
            return Err(MalformedBatch::Truncated);
        }
        if tip != through || tip.position.0 == u64::MAX {
            return Err(MalformedBatch::Chain);
        }
        Ok(Self { after, through, body })
    }
}

/// Sequences transactions into one batch after another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchBuilder {
    epoch: Epoch,
    after: Tip,
    tip: Tip,
    time: Timestamp,
    body: Vec<u8>,
}

impl BatchBuilder {
    /// Starts a chain of `epoch`'s transactions that follows `after`.
    pub fn new(epoch: Epoch, after: Tip) -> Self {
        Self { epoch, after, tip: after, time: after.time, body: Vec::new() }
    }

    /// Sets the commit time of the transactions that are pushed from now on. While `now` is behind a time
    /// that is in the chain already, as it may be after a failover, they get that time instead.
    pub fn set_time(&mut self, now: Timestamp) {
        self.time = now.min(Timestamp::MAX).max(self.tip.time);
    }

    /// Adds transaction `epoch-number` and returns the new tip.
    ///
    /// # Panics
    /// If the batch would pass [`MAX_BATCH_BYTES`]. Callers refuse payloads over
    /// [`MAX_TXN_BYTES`] and [`take`](Self::take) a batch well before it holds 4 MiB.
    pub fn push(&mut self, number: u64, payload: &[u8]) -> Tip {
        assert!(self.body.len() + MAX_TXN_HEADER_BYTES + payload.len() <= MAX_BATCH_BYTES, "batch too large");
        let step = number.wrapping_sub(self.tip.id.number) as i64;
        let mut header = [0; MAX_TXN_HEADER_BYTES];
        let header = postcard::to_slice(&(step, self.time.0 - self.tip.time.0, payload.len()), &mut header);
        self.body.extend_from_slice(header.expect("a header has room for its numbers"));
        self.body.extend_from_slice(payload);
        self.tip = self.tip.then(TxnId { epoch: self.epoch, number }, self.time, payload);
        self.tip
    }

    /// The tip after everything pushed so far.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// The size of what has been pushed and not yet taken.
    pub fn bytes(&self) -> usize {
        self.body.len()
    }

    /// Closes the current batch, if it holds anything. The next one follows it.
    pub fn take(&mut self) -> Option<Batch> {
        let room = self.body.len().min(MAX_RESERVED_BYTES);
        (!self.body.is_empty()).then(|| Batch {
            after: std::mem::replace(&mut self.after, self.tip),
            through: self.tip,
            body: std::mem::replace(&mut self.body, Vec::with_capacity(room)).into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch_of(payloads: &[&str]) -> Batch {
        let mut builder = BatchBuilder::new(Epoch(11), Tip::default());
        for (number, payload) in (1..).zip(payloads) {
            builder.set_time(Timestamp(1000 * number));
            builder.push(number ^ 1, payload.as_bytes());
        }
        builder.take().unwrap()
    }

    #[test]
    fn the_chain_does_not_depend_on_where_batches_are_split() {
        let whole = batch_of(&["a", "", "ccc"]);
        let (Some(head), Some(tail)) = whole.split(Position(2)) else { panic!("not split") };
        assert_eq!(head, batch_of(&["a", ""]));
        assert_eq!((tail.after(), tail.through()), (head.through(), whole.through()));
        assert!(head.txns().chain(tail.txns()).eq(whole.txns()));
        assert_eq!(Batch::join(&[head, tail]), Some(whole));
    }

    #[test]
    fn time_stands_still_while_a_new_primary_has_a_slower_clock() {
        let mut builder = BatchBuilder::new(Epoch(22), batch_of(&["a", "b"]).through());
        for (number, now) in (1..).zip([1500, 2500, 2400, 2600]) {
            builder.set_time(Timestamp(now));
            builder.push(number, b"");
        }
        let times: Vec<_> = builder.take().unwrap().txns().map(|txn| txn.time.0).collect();
        assert_eq!(times, [2000, 2500, 2500, 2600]);
    }

    #[test]
    fn no_altered_or_shortened_batch_decodes() {
        let batch = batch_of(&["first", "second"]);
        let bytes = crate::codec::encode(&batch);
        assert_eq!(postcard::from_bytes::<Batch>(&bytes).unwrap(), batch);
        for at in bytes.len() - batch.body().len()..bytes.len() {
            let mut altered = bytes.clone();
            altered[at] ^= 1;
            assert!(postcard::from_bytes::<Batch>(&altered).is_err(), "flip at {at}");
            assert!(postcard::from_bytes::<Batch>(&bytes[..at]).is_err(), "cut at {at}");
        }
    }
}
