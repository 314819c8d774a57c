//! Reading everything back. The tables pass if
//!
//! - every acknowledged payment is there, byte for byte, and no refused or unsent one is;
//! - each payment that is there has all its entries, and no other has any;
//! - each account holds its opening balance plus exactly what those payments moved.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::Serialize;
use synod_mysql_protocol::Value;

use crate::servers::{RetryingClient, Servers};
use crate::tally::{Ledger, PaymentState};
use crate::workload::{Tables, Workload};
use crate::{PaymentKind, block_on};

/// About how much one statement reads.
const PIECE_BYTES: usize = 2 << 20;

/// The most faults that are reported. The first few say what is wrong, and millions would only hide it.
const MAX_FAULTS: usize = 10;

type ResultRows = [Vec<Value>];

/// What the check found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CheckResult {
    /// Whether it was made and found nothing wrong.
    pub ok: bool,
    /// Payments in the table, the warm-up's included.
    pub payments: u64,
    /// Acknowledged payments that are not in the table.
    pub missing: u64,
    /// Payments whose outcome was still unknown at the end. They may be in the table or not.
    pub unknown: u64,
    /// The first few things that are wrong.
    pub faults: Vec<String>,
}

impl CheckResult {
    pub(crate) fn fault(&mut self, fault: String) {
        if self.faults.len() < MAX_FAULTS {
            self.faults.push(fault);
        }
    }
}

struct Audit<'a> {
    workload: &'a Workload,
    ledger: &'a Ledger,
    /// For each account that is checked, what the payments seen so far leave it with.
    balances: Vec<AtomicI64>,
    verdict: Mutex<&'a mut CheckResult>,
}

pub fn check(
    workload: &Workload,
    servers: &Servers,
    ledger: &Ledger,
    opening: &[i64],
    verdict: &mut CheckResult,
) -> anyhow::Result<()> {
    let Tables { accounts, payments, entries, bulk, .. } = &workload.tables;
    let audit = Audit::new(workload, ledger, opening, verdict);
    let select =
        async |client: &mut RetryingClient<'_>, table: &str, key: &str, order: &str, ids: &Range<u64>| {
            let Range { start, end } = ids;
            let sql =
                format!("SELECT * FROM {table} WHERE {key} >= {start} AND {key} < {end} ORDER BY {order}");
            anyhow::Ok(client.query(&sql).await?.rows)
        };

    let step = PIECE_BYTES.div_ceil(workload.memo_bytes + 100) as u64;
    servers.in_parallel(0..ledger.end(), step, async |client, ids| {
        let rows = select(client, payments, "id", "id", &ids).await?;
        let lines = match workload.kind {
            PaymentKind::Transfer => Vec::new(),
            PaymentKind::DoubleEntry => select(client, entries, "payment", "payment, line", &ids).await?,
        };
        audit.payments(ids, &rows, &lines);
        Ok(())
    })?;
    servers.in_parallel(1..opening.len() as u64 + 1, PIECE_BYTES as u64 / 100, async |client, ids| {
        audit.accounts(ids.clone(), &select(client, accounts, "id", "id", &ids).await?);
        Ok(())
    })?;
    if workload.large_transaction_rows > 0 {
        let sql = format!("SELECT MIN(balance), MAX(balance) FROM {bulk}");
        let extremes = block_on(RetryingClient::new(servers).query(&sql))?.rows.concat();
        if extremes.first() != extremes.last() {
            audit.fault("a large transaction changed only some of its rows".into());
        }
    }
    audit.conclude();
    Ok(())
}

impl<'a> Audit<'a> {
    fn new(
        workload: &'a Workload,
        ledger: &'a Ledger,
        opening: &[i64],
        verdict: &'a mut CheckResult,
    ) -> Self {
        let balances = opening.iter().copied().map(AtomicI64::new).collect();
        Self { workload, ledger, balances, verdict: Mutex::new(verdict) }
    }

    fn fault(&self, fault: String) {
        self.verdict.lock().fault(fault);
    }

    /// Compares the payments `ids` with their rows and entries, which are in order.
    fn payments(&self, ids: Range<u64>, rows: &ResultRows, entries: &ResultRows) {
        let (mut rest, mut due_entries) = (rows.iter().peekable(), Vec::new());
        let (mut missing, mut unknown) = (0, 0);
        for id in ids.clone().filter(|&id| !self.workload.is_read(id)) {
            let (outcome, row) = (self.ledger.outcome(id), rest.next_if(|row| row.first() == Some(&int(id))));
            unknown += u64::from(outcome == PaymentState::Unknown);
            match (outcome, row) {
                (PaymentState::Committed, None) => {
                    missing += 1;
                    self.fault(format!("payment {id} was acknowledged, but is not there"));
                }
                (PaymentState::Absent, Some(_)) => {
                    self.fault(format!("payment {id} is there, but was refused or never sent"))
                }
                (_, Some(row)) => self.payment(id, row, &mut due_entries),
                (_, None) => {}
            }
        }
        if rest.next().is_some() {
            self.fault(format!("payments {ids:?} came repeated or out of order"));
        }
        if entries != due_entries {
            self.fault(format!("the entries of payments {ids:?} are not those that the payments made"));
        }
        let mut verdict = self.verdict.lock();
        verdict.payments += rows.len() as u64;
        verdict.missing += missing;
        verdict.unknown += unknown;
    }

    fn payment(&self, id: u64, row: &[Value], due_entries: &mut Vec<Vec<Value>>) {
        for (account, change) in self.workload.payment(id).changes() {
            if let Some(balance) = self.balances.get(account as usize - 1) {
                balance.fetch_add(change, Relaxed);
            }
        }
        let (due_row, entries) = rows_of(self.workload, id);
        due_entries.extend(entries);
        if row != due_row {
            self.fault(format!("payment {id} is not as it was sent"));
        }
    }

    fn accounts(&self, ids: Range<u64>, rows: &ResultRows) {
        if rows.len() as u64 != ids.end - ids.start {
            return self.fault(format!("there are {} of the accounts {ids:?}", rows.len()));
        }
        for (id, row) in ids.zip(rows) {
            let due = self.balances[id as usize - 1].load(Relaxed);
            if !row.starts_with(&[int(id), due.into()]) {
                self.fault(format!("account {id} reads {row:?}, but its payments leave it {due}"));
            }
        }
    }

    fn conclude(self) {
        let verdict = self.verdict.into_inner();
        if verdict.payments == 0 && !self.workload.only_reads() {
            verdict.fault("no payment was committed".into());
        }
        verdict.ok = verdict.faults.is_empty();
    }
}

/// The payment row and the entries that payment `id` writes.
fn rows_of(workload: &Workload, id: u64) -> (Vec<Value>, Vec<Vec<Value>>) {
    let payment = workload.payment(id);
    let entry = |(line, (account, change))| vec![int(id), int(line), int(account), Value::Int(change)];
    let entries = (0..)
        .zip(payment.changes())
        .filter(|_| workload.kind == PaymentKind::DoubleEntry)
        .map(entry)
        .collect();
    let row =
        vec![int(id), int(payment.payer), int(payment.payee), payment.amount.into(), payment.memo().into()];
    (row, entries)
}

fn int(number: u64) -> Value {
    Value::Int(number as i64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tally::PaymentStates;
    use crate::workload::tests::workload;

    const OPENING_BALANCE: i64 = 1000;

    /// Payments 0 and 1 were acknowledged, 2 is unknown and 3 was refused. The tables hold those
    /// in `present`, until `spoil` has been at the payments, entries and accounts.
    fn faults(present: &[u64], spoil: impl Fn(&mut [Vec<Vec<Value>>; 3])) -> String {
        let workload = workload("--accounts 5 --payment double-entry");
        let mut outcomes = PaymentStates::default();
        (0..)
            .zip([PaymentState::Committed, PaymentState::Committed, PaymentState::Unknown])
            .for_each(|(id, outcome)| outcomes.set(id, outcome));

        let (payments, entries): (Vec<_>, Vec<_>) = present.iter().map(|&id| rows_of(&workload, id)).unzip();
        let changes = || present.iter().flat_map(|&id| workload.payment(id).changes());
        let moved = |id| changes().filter(|change| change.0 == id).map(|change| change.1).sum::<i64>();
        let accounts = (1..=5).map(|id| vec![int(id), (OPENING_BALANCE + moved(id)).into()]).collect();
        let mut tables = [payments, entries.concat(), accounts];
        spoil(&mut tables);

        let (ledger, mut verdict) = (Ledger(vec![outcomes]), CheckResult::default());
        let audit = Audit::new(&workload, &ledger, &[OPENING_BALANCE; 5], &mut verdict);
        audit.payments(0..ledger.end(), &tables[0], &tables[1]);
        audit.accounts(1..6, &tables[2]);
        audit.conclude();
        assert_eq!(verdict.ok, verdict.faults.is_empty());
        verdict.faults.join("; ")
    }

    #[test]
    fn an_unknown_payment_may_be_there_or_not() {
        assert_eq!(faults(&[0, 1], |_| {}), "");
        assert_eq!(faults(&[0, 1, 2], |_| {}), "");
    }

    #[test]
    fn each_way_of_losing_or_making_money_is_caught() {
        assert!(faults(&[0], |_| {}).contains("payment 1 was acknowledged"));
        assert!(faults(&[0, 1, 3], |_| {}).contains("payment 3 is there"));
        assert!(
            faults(&[0, 1], |[payments, ..]| payments[1][4] = "x".into()).contains("payment 1 is not as")
        );
        assert!(faults(&[0, 1], |[_, entries, _]| entries.truncate(5)).contains("the entries"));
        assert!(faults(&[0, 1], |[.., accounts]| accounts.truncate(4)).contains("4 of the accounts"));
        // Applied twice: the total is still right, and the payment has only one row.
        assert!(
            faults(&[0, 1, 1], |[payments, entries, _]| (payments.truncate(2), entries.truncate(6)).0)
                .contains("account")
        );
    }
}
