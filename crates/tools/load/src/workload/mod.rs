//! The payments: what each one is, and the SQL that makes it.

mod random;
mod statements;
mod tables;

use synod_mysql_protocol::Value;

use self::random::Picker;
pub use self::random::Random;
pub use self::statements::{Script, Statement};
pub use self::tables::{OPENING_BALANCE, Tables};
use crate::{Args, PaymentKind, Protocol, Skew};

const HOT_ACCOUNT: u64 = 1;
const MAX_AMOUNT: u64 = 100;
const MAX_FEE: u64 = 3;

/// All that is needed to say what any payment of a run is.
pub struct Workload {
    pub seed: u64,
    pub accounts: u64,
    pub kind: PaymentKind,
    pub memo_bytes: usize,
    pub large_transaction_rows: u64,
    /// The length of the text in each of those rows.
    pub large_row_bytes: usize,
    pub tables: Tables,
    pub script: Script,
    read_percent: u8,
    protocol: Protocol,
    account_bytes: usize,
    keeps_accounts: bool,
    has_foreign_keys: bool,
    skew: Skew,
    picker: Picker,
}

pub struct Payment {
    pub id: u64,
    pub payer: u64,
    pub payee: u64,
    pub amount: i64,
    /// Each account with its change, in order of account so that payments cannot deadlock.
    changes: [(u64, i64); 3],
    memo: Random,
    memo_bytes: usize,
}

impl Payment {
    /// The change to each account's balance. The changes add up to zero.
    pub fn changes(&self) -> impl Iterator<Item = (u64, i64)> + use<> {
        self.changes.into_iter().filter(|&(_, change)| change != 0)
    }

    pub fn memo(&self) -> Vec<u8> {
        let mut letters = Vec::with_capacity(self.memo_bytes + 8);
        self.memo.clone().letters(self.memo_bytes, &mut letters);
        letters
    }
}

impl Workload {
    pub fn new(args: &Args) -> Self {
        let tables = Tables::new(args.keep_accounts.clone());
        Self {
            seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            accounts: args.accounts,
            kind: args.payment,
            memo_bytes: args.memo_bytes as usize,
            large_transaction_rows: args.large_transactions.unwrap_or(0),
            large_row_bytes: (args.large_transaction_bytes.unwrap_or(0)
                / args.large_transactions.unwrap_or(1)) as usize,
            script: Script::new(args, &tables),
            tables,
            read_percent: args.read_percent,
            protocol: args.protocol(),
            account_bytes: args.account_bytes.into(),
            keeps_accounts: args.keep_accounts.is_some(),
            has_foreign_keys: args.foreign_keys,
            skew: args.skew,
            picker: Picker::new(args.skew, args.accounts),
        }
    }

    pub fn payment(&self, id: u64) -> Payment {
        let mut random = Random::new(self.seed, id);
        let (amount, fee) = (random.up_to(MAX_AMOUNT) as i64, random.up_to(MAX_FEE) as i64);
        let mut pick = |taken: &[u64]| self.picker.pick_other_than(taken, &mut random);
        let payee = if self.skew == Skew::Hot { HOT_ACCOUNT } else { pick(&[]) };
        let payer = pick(&[payee]);
        let (agent, fee) = match self.kind {
            PaymentKind::Transfer => (0, 0),
            PaymentKind::DoubleEntry => (pick(&[payee, payer]), fee),
        };
        let mut changes = [(payer, -amount - fee), (payee, amount), (agent, fee)];
        changes.sort_unstable();
        Payment { id, payer, payee, amount, changes, memo: random, memo_bytes: self.memo_bytes }
    }

    /// Whether a read of its payee's balance is sent in place of payment `id`.
    pub fn is_read(&self, id: u64) -> bool {
        Random::new(!self.seed, id).up_to(100) <= self.read_percent.into()
    }

    pub fn only_reads(&self) -> bool {
        self.read_percent == 100
    }

    /// Whether `rows` can be the answer to the read that replaces `payment`. The balance is known only if nothing
    /// has changed it.
    pub fn is_right_answer(&self, payment: &Payment, rows: &[Vec<Value>]) -> bool {
        let [row] = rows else { return false };
        let [Value::Int(balance), Value::Int(id)] = row[..] else { return false };
        id as u64 == payment.payee
            && (balance == OPENING_BALANCE || self.keeps_accounts || !self.only_reads())
    }
}

#[cfg(test)]
pub mod tests {
    use clap::{Args as _, Command, FromArgMatches};

    use super::*;

    pub fn workload(options: &str) -> Workload {
        let matches = Args::augment_args(Command::new("load").no_binary_name(true))
            .get_matches_from(options.split(' '));
        Workload::new(&Args::from_arg_matches(&matches).unwrap())
    }

    #[test]
    fn every_payment_balances_and_locks_distinct_accounts_in_order() {
        for (kind, accounts) in [("transfer", 2), ("double-entry", 3)] {
            for skew in ["uniform", "zipf", "hot"] {
                let workload = workload(&format!("--accounts 3 --payment {kind} --skew {skew}"));
                for payment in (0..1000).map(|id| workload.payment(id)) {
                    let (touched, changes): (Vec<u64>, Vec<i64>) = payment.changes().unzip();
                    assert!(
                        touched.is_sorted_by(|a, b| a < b) && touched.iter().all(|id| (1..=3).contains(id))
                    );
                    assert_eq!((touched.len(), changes.iter().sum()), (accounts, 0));
                    assert!(skew != "hot" || payment.payee == HOT_ACCOUNT);
                }
            }
        }
    }
}
