//! The payments: what each one is, and the SQL that makes it.

mod random;
mod tables;

use std::io::{self, Write};

use self::random::Picker;
pub use self::random::Random;
pub use self::tables::{OPENING_BALANCE, Tables};
use crate::{Args, PaymentKind, Skew, Style};

const HOT_ACCOUNT: u64 = 1;
const MAX_AMOUNT: u64 = 100;
const MAX_FEE: u64 = 3;

/// What stands between two statements of a payment. No value contains it.
pub const SEPARATOR: u8 = b';';

/// Stands in a statement for the balance that the statement before it has read. No value contains it.
pub const BALANCE_READ: u8 = b'?';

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
    account_bytes: usize,
    keeps_accounts: bool,
    for_update: bool,
    style: Style,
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
}

impl Payment {
    /// The change to each account's balance. The changes add up to zero.
    pub fn changes(&self) -> impl Iterator<Item = (u64, i64)> + use<> {
        self.changes.into_iter().filter(|&(_, change)| change != 0)
    }

    pub fn memo(mut self, bytes: usize, out: &mut Vec<u8>) {
        self.memo.letters(bytes, out);
    }
}

impl Workload {
    pub fn new(args: &Args) -> Self {
        Self {
            seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            accounts: args.accounts,
            kind: args.payment,
            memo_bytes: args.memo_bytes as usize,
            large_transaction_rows: args.large_transactions.unwrap_or(0),
            large_row_bytes: (args.large_transaction_bytes.unwrap_or(0)
                / args.large_transactions.unwrap_or(1)) as usize,
            tables: Tables::new(args.keep_accounts.clone()),
            account_bytes: args.account_bytes.into(),
            keeps_accounts: args.keep_accounts.is_some(),
            for_update: args.for_update,
            style: args.style,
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
        Payment { id, payer, payee, amount, changes, memo: random }
    }

    /// Replaces `sql` with the statements of payment `id`.
    pub fn write_sql(&self, id: u64, sql: &mut Vec<u8>) {
        sql.clear();
        self.append_sql(self.payment(id), sql).expect("writing to a vector cannot fail");
    }

    fn append_sql(&self, payment: Payment, sql: &mut Vec<u8>) -> io::Result<()> {
        let Tables { accounts, payments, entries, .. } = &self.tables;
        let (Payment { id, payer, payee, amount, .. }, changes) = (&payment, payment.changes());
        let id = *id;
        write!(sql, "BEGIN")?;
        for (account, change) in payment.changes() {
            let (sign, size) = (if change < 0 { '-' } else { '+' }, change.abs());
            if self.for_update {
                write!(sql, "; SELECT balance FROM {accounts} WHERE id = {account} FOR UPDATE")?;
            }
            write!(sql, "; UPDATE {accounts} SET balance = ")?;
            // A payment that is sent in one piece cannot wait to hear what it has read.
            let has_read = self.for_update && self.style == Style::Interactive;
            sql.extend(if has_read { &[BALANCE_READ][..] } else { b"balance" });
            write!(sql, " {sign} {size} WHERE id = {account}")?;
        }
        write!(sql, "; INSERT INTO {payments} (id, payer, payee, amount, memo) ")?;
        write!(sql, "VALUES ({id}, {payer}, {payee}, {amount}, '")?;
        payment.memo(self.memo_bytes, sql);
        write!(sql, "')")?;
        if self.kind == PaymentKind::DoubleEntry {
            write!(sql, "; INSERT INTO {entries} (payment, line, account, amount) VALUES")?;
            for (line, (account, change)) in changes.enumerate() {
                write!(sql, "{} ({id}, {line}, {account}, {change})", if line == 0 { "" } else { "," })?;
            }
        }
        write!(sql, "; COMMIT")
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
