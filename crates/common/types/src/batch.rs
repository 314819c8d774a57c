//! Batches: runs of transactions, chained to the one before them.
//!
//! A [`Batch`] is valid by construction. Decoding one walks its transactions and works out the
//! running checksum again, so the chain is checked at every hop and at every read from disk.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Checksum, Epoch, Position, TxnId};

/// The largest transaction: room for 64 MiB of rows, each with a before and an after image.
pub const MAX_TXN_BYTES: usize = 144 << 20;

/// The largest batch body: one transaction of the largest size, and 4 MiB of others.
pub const MAX_BATCH_BYTES: usize = MAX_TXN_BYTES + (4 << 20);

/// The size of the header before each payload: the transaction's number (8 bytes) and the payload's length
/// (4).
const TXN_HEADER_BYTES: usize = 12;

/// Where a chain of transactions ends. The default is the empty chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tip {
    /// The last transaction's position.
    pub position: Position,
    /// The last transaction's ID.
    pub id: TxnId,
    /// A running checksum of the ID and payload of every transaction so far. It does not depend on how they
    /// were batched.
    pub checksum: Checksum,
}

impl Tip {
    /// The tip after one more transaction.
    pub fn then(self, id: TxnId, payload: &[u8]) -> Self {
        let mut name = [0; 16];
        name[..8].copy_from_slice(&id.epoch.0.to_le_bytes());
        name[8..].copy_from_slice(&id.number.to_le_bytes());
        let seed = xxh3_64_with_seed(&name, self.checksum.0);
        Self { position: self.position.next(), id, checksum: Checksum(xxh3_64_with_seed(payload, seed)) }
    }
}

/// One transaction of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Txn<'a> {
    /// Its name.
    pub id: TxnId,
    /// Its place in the log.
    pub position: Position,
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
        let (mut rest, mut position) = (&self.body[..], self.after.position);
        std::iter::from_fn(move || {
            let (number, payload) = take_txn(&mut rest)?;
            position = position.next();
            Some(Txn { id: TxnId { epoch: self.epoch(), number }, position, payload })
        })
    }

    /// The transactions up to and including `position`, and those after it.
    pub fn split(&self, position: Position) -> (Option<Batch>, Option<Batch>) {
        if position <= self.after.position {
            return (None, Some(self.clone()));
        }
        if position >= self.through.position {
            return (Some(self.clone()), None);
        }
        let (mut middle, mut offset) = (self.after, 0);
        for txn in self.txns().take_while(|txn| txn.position <= position) {
            middle = middle.then(txn.id, txn.payload);
            offset += TXN_HEADER_BYTES + txn.payload.len();
        }
        (
            Some(Batch { after: self.after, through: middle, body: self.body.slice(..offset) }),
            Some(Batch { after: middle, through: self.through, body: self.body.slice(offset..) }),
        )
    }
}

fn take_txn<'a>(rest: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (number, tail) = rest.split_first_chunk()?;
    let (length, tail) = tail.split_first_chunk()?;
    let (payload, tail) = tail.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *rest = tail;
    Some((u64::from_le_bytes(*number), payload))
}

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
        let (mut rest, mut tip) = (&body[..], after);
        while !rest.is_empty() {
            let (number, payload) = take_txn(&mut rest).ok_or(MalformedBatch::Truncated)?;
            tip = tip.then(TxnId { epoch: through.id.epoch, number }, payload);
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
    body: Vec<u8>,
}

impl BatchBuilder {
    /// Starts a chain of `epoch`'s transactions that follows `after`.
    pub fn new(epoch: Epoch, after: Tip) -> Self {
        Self { epoch, after, tip: after, body: Vec::new() }
    }

    /// Adds transaction `epoch-number` and returns the new tip.
    ///
    /// # Panics
    /// If the batch would pass [`MAX_BATCH_BYTES`]. Callers refuse payloads over
    /// [`MAX_TXN_BYTES`] and [`take`](Self::take) a batch well before it holds 4 MiB.
    pub fn push(&mut self, number: u64, payload: &[u8]) -> Tip {
        assert!(self.body.len() + TXN_HEADER_BYTES + payload.len() <= MAX_BATCH_BYTES, "batch too large");
        self.body.extend_from_slice(&number.to_le_bytes());
        self.body.extend_from_slice(&(payload.len() as u32).to_le_bytes());
        self.body.extend_from_slice(payload);
        self.tip = self.tip.then(TxnId { epoch: self.epoch, number }, payload);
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
        (!self.body.is_empty()).then(|| Batch {
            after: std::mem::replace(&mut self.after, self.tip),
            through: self.tip,
            body: std::mem::take(&mut self.body).into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch_of(payloads: &[&str]) -> Batch {
        let mut builder = BatchBuilder::new(Epoch(11), Tip::default());
        for (number, payload) in (1..).zip(payloads) {
            builder.push(number, payload.as_bytes());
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
    }

    #[test]
    fn no_altered_or_shortened_batch_decodes() {
        let batch = batch_of(&["first", "second"]);
        let bytes = postcard::to_stdvec(&batch).unwrap();
        assert_eq!(postcard::from_bytes::<Batch>(&bytes).unwrap(), batch);
        for at in bytes.len() - batch.body().len()..bytes.len() {
            let mut altered = bytes.clone();
            altered[at] ^= 1;
            assert!(postcard::from_bytes::<Batch>(&altered).is_err(), "flip at {at}");
            assert!(postcard::from_bytes::<Batch>(&bytes[..at]).is_err(), "cut at {at}");
        }
    }
}
