//! The table that most tests use: `bank.accounts (id, balance)`.

use std::ops::{Bound, Deref};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use synod_transactions::testing::Standalone;
use synod_transactions::*;
use synod_types::{Batch, Position};

pub fn column(name: &str, kind: ColumnType) -> Column {
    Column { name: name.into(), kind, nullable: false, default: None, collation: Default::default() }
}

pub fn create_table(name: &str, second: ColumnType) -> SchemaChange {
    let columns = vec![column("id", ColumnType::BigInt), column("balance", second)];
    SchemaChange::CreateTable(Schema { database: "bank".into(), name: name.into(), columns, key: vec![0] })
}

pub fn drop_table(name: &str) -> SchemaChange {
    SchemaChange::DropTables(vec![("bank".into(), name.into())])
}

/// Polls once, and says whether the future has to wait.
pub fn is_waiting(future: Pin<&mut impl Future>) -> bool {
    future.poll(&mut Context::from_waker(Waker::noop())).is_pending()
}

pub fn would_wait(future: impl Future) -> bool {
    is_waiting(pin!(future))
}

pub fn int(row: &Row, column: usize) -> i64 {
    let Value::Int(number) = row.get(column) else { panic!("{row:?} has no number at {column}") };
    number
}

#[derive(Clone)]
pub struct Accounts(pub Arc<Table>);

impl Accounts {
    pub fn of(store: &Store) -> Self {
        Self(store.catalog().table("bank", "accounts").unwrap().clone())
    }

    pub fn key(&self, id: i64) -> Key {
        self.0.key(&[Value::Int(id)]).unwrap()
    }

    pub fn between(&self, low: i64, high: i64) -> KeyRange {
        self.0.range(&[], Bound::Included(&Value::Int(low)), Bound::Included(&Value::Int(high))).unwrap()
    }

    pub async fn get(&self, txn: &mut Transaction, id: i64) -> Result<Option<i64>> {
        Ok(txn.get(&self.0, &self.key(id)).await?.map(|row| int(&row, 1)))
    }

    pub async fn lock(&self, txn: &mut Transaction, id: i64) -> Result<Option<i64>> {
        let lock = txn.lock(&self.0, self.key(id)).await?;
        Ok(txn.row(lock).map(|row| int(row, 1)))
    }

    pub async fn set(&self, txn: &mut Transaction, id: i64, balance: impl Into<Option<i64>>) -> Result<()> {
        let row = balance.into().map(|balance| self.0.row(&[Value::Int(id), Value::Int(balance)]).unwrap());
        let lock = txn.lock(&self.0, self.key(id)).await?;
        txn.write(lock, row)
    }

    pub async fn add(&self, txn: &mut Transaction, id: i64, amount: i64) -> Result<()> {
        let balance = self.lock(txn, id).await?.unwrap_or(0);
        self.set(txn, id, balance + amount).await
    }

    pub async fn all(&self, txn: &mut Transaction) -> Vec<(i64, i64)> {
        drain(txn.scan(&self.0, self.0.all(), Direction::Forward).await.unwrap()).await.unwrap()
    }

    pub fn at(&self, snapshot: &Snapshot) -> Vec<(i64, i64)> {
        let rows = snapshot.rows(&self.0.all(), usize::MAX).unwrap();
        rows.iter().map(|(_, row)| (int(row, 0), int(row, 1))).collect()
    }
}

pub async fn drain(mut scan: Scan) -> Result<Vec<(i64, i64)>> {
    let mut rows = Vec::new();
    while let Some((_, row)) = scan.next().await? {
        rows.push((int(&row, 0), int(&row, 1)));
    }
    Ok(rows)
}

/// A standalone primary whose accounts 1 and 2 hold 10 and 20. Nothing is chosen until a test says so.
pub struct Bank {
    pub standalone: Standalone,
    pub accounts: Accounts,
    /// Every batch chosen so far.
    pub log: Vec<Batch>,
}

impl Deref for Bank {
    type Target = Accounts;

    fn deref(&self) -> &Accounts {
        &self.accounts
    }
}

impl Bank {
    pub async fn open() -> Self {
        Self::open_with(Options::default()).await
    }

    pub async fn open_with(options: Options) -> Self {
        let standalone = Standalone::manual_with(options);
        for change in [
            SchemaChange::CreateDatabase("bank".into(), Default::default()),
            create_table("accounts", ColumnType::BigInt),
        ] {
            let _ = standalone.primary().begin().commit_schema(change, &mut None).await.unwrap();
        }
        let log = standalone.choose_all();
        let mut bank = Self { accounts: Accounts::of(standalone.store()), standalone, log };
        bank.put(&[(1, 10), (2, 20)]).await;
        bank
    }

    pub fn store(&self) -> &Store {
        self.standalone.store()
    }

    pub fn term(&self) -> &PrimaryTerm {
        self.standalone.term()
    }

    pub fn begin(&self) -> Transaction {
        self.standalone.primary().begin()
    }

    pub fn choose(&mut self) {
        self.log.extend(self.standalone.choose_all());
    }

    /// Runs `work`, and chooses all that is sequenced while it waits.
    pub async fn choosing<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            match tokio::time::timeout(Duration::from_millis(1), &mut work).await {
                Ok(done) => return done,
                Err(_) => self.choose(),
            }
        }
    }

    /// Sequences `txn`, has it chosen, and waits for the acknowledgement.
    pub async fn commit(&mut self, txn: Transaction) -> Result<Position> {
        let commit = self.choosing(txn.commit(&mut None)).await?;
        self.choose();
        commit.chosen().await.map(|()| commit.position)
    }

    /// Sequences a transaction that sets these balances, and leaves it unchosen.
    pub async fn sequence(&self, balances: &[(i64, i64)]) -> Commit {
        let mut txn = self.begin();
        for &(id, balance) in balances {
            self.set(&mut txn, id, balance).await.unwrap();
        }
        txn.commit(&mut None).await.unwrap()
    }

    pub async fn put(&mut self, balances: &[(i64, i64)]) -> Position {
        let position = self.sequence(balances).await.position;
        self.choose();
        position
    }

    pub async fn alter(&mut self, change: SchemaChange) {
        let _ = self.begin().commit_schema(change, &mut None).await.unwrap();
        self.choose();
    }

    pub fn balances(&self) -> Vec<(i64, i64)> {
        self.at(&self.store().snapshot())
    }
}
