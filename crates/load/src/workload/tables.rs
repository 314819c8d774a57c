//! A run's own tables.

use super::Workload;
use crate::servers::{Errand, Servers};
use crate::{PaymentKind, block_on};

pub const OPENING_BALANCE: i64 = 1_000_000;

const ROWS_PER_INSERT: u64 = 1000;

/// Their names.
pub struct Tables {
    pub prefix: String,
    pub accounts: String,
    pub payments: String,
    pub entries: String,
    /// What large transactions change.
    pub bulk: String,
}

impl Tables {
    pub(super) fn new() -> Self {
        let prefix = format!("load_{:08x}", rand::random::<u32>());
        let [accounts, payments, entries, bulk] =
            ["accounts", "payments", "entries", "bulk"].map(|table| format!("{prefix}_{table}"));
        Self { prefix, accounts, payments, entries, bulk }
    }
}

impl Workload {
    /// Each table that this run needs, with its columns.
    fn schema(&self) -> impl Iterator<Item = (&str, String)> {
        let Tables { accounts, payments, entries, bulk, .. } = &self.tables;
        let memo = if self.memo_bytes <= 1000 {
            format!("VARCHAR({})", self.memo_bytes)
        } else {
            "MEDIUMTEXT".into()
        };
        let balances = "id BIGINT NOT NULL PRIMARY KEY, balance BIGINT NOT NULL";
        let payment = format!(
            "id BIGINT NOT NULL PRIMARY KEY, payer BIGINT NOT NULL, payee BIGINT NOT NULL, \
             amount BIGINT NOT NULL, memo {memo} NOT NULL"
        );
        let entry = "payment BIGINT NOT NULL, line INT NOT NULL, account BIGINT NOT NULL, \
                     amount BIGINT NOT NULL, PRIMARY KEY (payment, line)";
        [(accounts.as_str(), balances.into()), (payments, payment)]
            .into_iter()
            .chain((self.kind == PaymentKind::DoubleEntry).then(|| (entries.as_str(), entry.into())))
            .chain((self.large_transaction_rows > 0).then(|| (bulk.as_str(), balances.into())))
    }

    pub fn create_tables(&self, servers: &Servers) -> anyhow::Result<()> {
        block_on(async {
            let mut errand = Errand::new(servers);
            for (table, columns) in self.schema() {
                errand.query(&format!("CREATE TABLE IF NOT EXISTS {table} ({columns})")).await?;
            }
            anyhow::Ok(())
        })?;
        fill(servers, &self.tables.accounts, self.accounts)?;
        fill(servers, &self.tables.bulk, self.large_transaction_rows)
    }

    pub async fn drop_tables(&self, servers: &Servers) -> anyhow::Result<()> {
        let mut errand = Errand::new(servers);
        for (table, _) in self.schema() {
            errand.query(&format!("DROP TABLE IF EXISTS {table}")).await?;
        }
        Ok(())
    }
}

fn fill(servers: &Servers, table: &str, rows: u64) -> anyhow::Result<()> {
    servers.in_parallel(1..rows + 1, ROWS_PER_INSERT, async |errand, ids| {
        let values: Vec<_> = ids.map(|id| format!("({id}, {OPENING_BALANCE})")).collect();
        errand.insert(&format!("INSERT INTO {table} (id, balance) VALUES {}", values.join(", "))).await
    })
}
