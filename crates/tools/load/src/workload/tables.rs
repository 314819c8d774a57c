//! A run's own tables.

use std::ops::Range;

use synod_mysql_protocol::Value;

use super::{Random, Workload};
use crate::servers::{RetryingClient, Servers};
use crate::{PaymentKind, Protocol, block_on};

pub const OPENING_BALANCE: i64 = 1_000_000;

const ROWS_PER_INSERT: u64 = 1000;

/// How many accounts of a kept table are checked. A table is kept because it takes long to make, and it would
/// take long to read as well.
const KEPT_ACCOUNTS_CHECKED: u64 = 200_000;

/// The names of a run's tables.
pub struct Tables {
    pub prefix: String,
    pub accounts: String,
    pub payments: String,
    pub entries: String,
    /// The table that large transactions change.
    pub bulk: String,
}

impl Tables {
    pub(super) fn new(kept_accounts: Option<String>) -> Self {
        let prefix = format!("load_{:08x}", rand::random::<u32>());
        let [accounts, payments, entries, bulk] =
            ["accounts", "payments", "entries", "bulk"].map(|table| format!("{prefix}_{table}"));
        Self { prefix, accounts: kept_accounts.unwrap_or(accounts), payments, entries, bulk }
    }
}

impl Workload {
    /// Each table that this run needs, with its columns. A parent comes before its children.
    fn schema(&self) -> impl DoubleEndedIterator<Item = (&str, String)> {
        let Tables { accounts, payments, entries, bulk, .. } = &self.tables;
        let memo = text_type(self.protocol, self.memo_bytes);
        let balances = "id BIGINT NOT NULL PRIMARY KEY, balance BIGINT NOT NULL";
        let link = |column: &str, parent: &str| match self.has_foreign_keys {
            true => format!(", FOREIGN KEY ({column}) REFERENCES {parent} (id)"),
            false => String::new(),
        };
        let payment = format!(
            "id BIGINT NOT NULL PRIMARY KEY, payer BIGINT NOT NULL, payee BIGINT NOT NULL, \
             amount BIGINT NOT NULL, memo {memo} NOT NULL{}{}",
            link("payer", accounts),
            link("payee", accounts)
        );
        let entry = format!(
            "payment BIGINT NOT NULL, line INT NOT NULL, account BIGINT NOT NULL, \
             amount BIGINT NOT NULL, PRIMARY KEY (payment, line){}{}",
            link("payment", payments),
            link("account", accounts)
        );
        let account = match self.account_bytes {
            0 => balances.into(),
            bytes => format!("{balances}, profile VARCHAR({bytes}) NOT NULL"),
        };
        let large = match self.large_row_bytes {
            0 => balances.into(),
            _ if self.protocol == Protocol::Postgres => format!("{balances}, filler TEXT"),
            _ => format!("{balances}, filler LONGTEXT"),
        };
        [(accounts.as_str(), account), (payments, payment)]
            .into_iter()
            .chain((self.kind == PaymentKind::DoubleEntry).then_some((entries.as_str(), entry)))
            .chain((self.large_transaction_rows > 0).then_some((bulk.as_str(), large)))
    }

    /// Returns the opening balances of the accounts that are to be checked, from the first on.
    pub fn create_tables(&self, servers: &Servers) -> anyhow::Result<Vec<i64>> {
        block_on(async {
            let mut client = RetryingClient::new(servers);
            for (table, columns) in self.schema() {
                client.query(&format!("CREATE TABLE IF NOT EXISTS {table} ({columns})")).await?;
            }
            if let Some((create, _)) = &self.script.routine {
                client.query(create).await?;
            }
            anyhow::Ok(())
        })?;
        fill(servers, &format!("{} (id, balance)", self.tables.bulk), 1..self.large_transaction_rows + 1, 0)?;
        let accounts = &self.tables.accounts;
        let numbers = |sql: String| {
            let rows = block_on(RetryingClient::new(servers).query(&sql))?.rows;
            anyhow::Ok(rows.concat().iter().filter_map(Value::as_i64).collect::<Vec<_>>())
        };
        let last = numbers(format!("SELECT id FROM {accounts} ORDER BY id DESC LIMIT 1"))?.pop().unwrap_or(0);
        fill(servers, accounts, last as u64 + 1..self.accounts + 1, self.account_bytes)?;
        if !self.keeps_accounts {
            return Ok(vec![OPENING_BALANCE; self.accounts as usize]);
        }
        numbers(format!("SELECT balance FROM {accounts} ORDER BY id LIMIT {KEPT_ACCOUNTS_CHECKED}"))
    }

    pub async fn drop_tables(&self, servers: &Servers) -> anyhow::Result<()> {
        let mut client = RetryingClient::new(servers);
        for (table, _) in self.schema().rev() {
            client.query(&format!("DROP TABLE IF EXISTS {table}")).await?;
        }
        if let Some((_, drop)) = &self.script.routine {
            client.query(drop).await?;
        }
        Ok(())
    }
}

/// The type of a memo of this length.
pub(super) fn text_type(protocol: Protocol, bytes: usize) -> String {
    match protocol {
        _ if bytes <= 1000 => format!("VARCHAR({bytes})"),
        Protocol::Mysql => "MEDIUMTEXT".into(),
        Protocol::Postgres => "TEXT".into(),
    }
}

fn fill(servers: &Servers, table: &str, ids: Range<u64>, profile_bytes: usize) -> anyhow::Result<()> {
    let row = |id| {
        let mut profile = Vec::new();
        Random::new(0, id).letters(profile_bytes, &mut profile);
        match profile_bytes {
            0 => format!("({id}, {OPENING_BALANCE})"),
            _ => format!("({id}, {OPENING_BALANCE}, '{}')", String::from_utf8_lossy(&profile)),
        }
    };
    servers.in_parallel(ids, ROWS_PER_INSERT, async |client, ids| {
        let values: Vec<_> = ids.map(row).collect();
        client.insert(&format!("INSERT INTO {table} VALUES {}", values.join(", "))).await
    })
}
