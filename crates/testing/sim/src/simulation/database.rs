//! A stand-in for the database beside a log node. It behaves worse than a real one, to test the log's append
//! check.
//!
//! It sends each batch from a random earlier point, cut at a random place. It goes on appending
//! and renewing after its lease has ended, until it learns that its epoch is closed.

use rand::Rng;
use rand::rngs::SmallRng;
use synod_paxos::Core;
use synod_types::{Batch, BatchBuilder, Closing, Epoch, Tip, TxnId};

use crate::oracle::ensure;
use crate::{Oracle, Verdict};

/// It sequences no more while this many are unacknowledged.
const MAX_UNACKNOWLEDGED: usize = 24;

#[derive(Default)]
pub(super) struct Database {
    term: Option<PrimaryTerm>,
}

struct PrimaryTerm {
    epoch: Epoch,
    began: Tip,
    /// The tip after each transaction sequenced.
    tips: Vec<Tip>,
    acknowledged: usize,
}

fn payload(id: TxnId) -> Vec<u8> {
    vec![id.number as u8; (id.number * 37 % 150) as usize]
}

impl PrimaryTerm {
    fn batch(&self, from: usize, to: usize) -> Option<Batch> {
        let mut builder =
            BatchBuilder::new(self.epoch, self.tips[..from].last().copied().unwrap_or(self.began));
        for tip in &self.tips[from..to] {
            builder.push(tip.id.number, &payload(tip.id));
        }
        builder.take()
    }
}

impl Database {
    pub fn epoch(&self) -> Option<Epoch> {
        self.term.as_ref().map(|term| term.epoch)
    }

    pub fn grant(&mut self, epoch: Epoch, began: Tip) {
        self.term = Some(PrimaryTerm { epoch, began, tips: Vec::new(), acknowledged: 0 });
    }

    /// Sequences a few transactions, and returns batches that hold them and some earlier ones.
    pub fn write(&mut self, random: &mut SmallRng) -> Vec<Batch> {
        let Some(term) = &mut self.term else { return Vec::new() };
        let sent = term.tips.len();
        while term.tips.len() < term.acknowledged + MAX_UNACKNOWLEDGED && random.random_bool(0.7) {
            // IDs need not be in log order.
            let id = TxnId { epoch: term.epoch, number: (term.tips.len() as u64 + 2) ^ 1 };
            term.tips.push(term.tips.last().unwrap_or(&term.began).then(id, term.began.time, &payload(id)));
        }
        let from = if random.random_bool(0.5) { sent } else { term.acknowledged.saturating_sub(2) };
        let middle = random.random_range(from..=term.tips.len());
        [term.batch(from, middle), term.batch(middle, term.tips.len())].into_iter().flatten().collect()
    }

    /// A batch at the right position that names another previous transaction.
    pub fn forge(&self, tip: Tip) -> Option<Batch> {
        let id = TxnId { number: tip.id.number + 1, ..tip.id };
        let mut builder = BatchBuilder::new(self.epoch()?, Tip { id, ..tip });
        builder.push(0, b"forged");
        builder.take()
    }

    /// Tells its clients what its own log node knows, and returns how many are (committed, refused).
    pub fn answer(&mut self, core: &Core, oracle: &Oracle) -> Result<(u64, u64), String> {
        let Some(term) = &mut self.term else { return Ok((0, 0)) };
        let closed_at = match core.base().closing(term.epoch) {
            Closing::Open => None,
            Closing::At(position) => Some(position),
            Closing::Forgotten => {
                // The oracle has checked this table against the true one.
                let later = core.base().epochs.iter().filter(|start| start.epoch > term.epoch).count();
                ensure!(later >= core.config().epochs_kept, "epoch {} is forgotten too soon", term.epoch);
                self.term = None;
                return Ok((0, 0));
            }
        };
        let chosen = closed_at.unwrap_or(core.base().tip.position).since(term.began.position) as usize;
        let waiting = &term.tips[term.acknowledged..];
        let (committed, rest) = waiting.split_at(chosen.saturating_sub(term.acknowledged).min(waiting.len()));
        let refused = if closed_at.is_some() { rest } else { &[] };
        check_fate(committed, true, oracle)?;
        check_fate(refused, false, oracle)?;
        let counts = (committed.len() as u64, refused.len() as u64);
        term.acknowledged += committed.len();
        self.term.take_if(|_| closed_at.is_some());
        Ok(counts)
    }
}

fn check_fate(answered: &[Tip], committed: bool, oracle: &Oracle) -> Verdict {
    for Tip { id, .. } in answered {
        ensure!(oracle.is_committed(*id) == committed, "the client of {id} was told committed = {committed}");
    }
    Ok(())
}
