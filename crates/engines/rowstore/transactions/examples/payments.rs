//! Measures the store alone: payments on a primary whose "log" chooses at once, and then the same
//! log applied to a replica. No SQL, sockets or fsync of a log are in these figures.
//!
//! `cargo run --release -p synod-transactions --example payments -- [uniform|zipf|hot] [THREADS] [SECONDS]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use synod_transactions::testing::Standalone;
use synod_transactions::*;
use synod_types::Batch;

const ACCOUNTS: i64 = 1_000_000;
const CLIENTS: i64 = 256;

#[derive(Clone)]
struct Bank {
    primary: Primary,
    accounts: Arc<Table>,
    payments: Arc<Table>,
}

impl Bank {
    async fn create(primary: Primary) -> Result<Self> {
        let column = |name: &str, kind| Column { name: name.into(), kind, nullable: false, default: None };
        let numbers =
            |names: &[&str]| names.iter().map(|name| column(name, ColumnType::BigInt)).collect::<Vec<_>>();
        let table = |name: &str, columns| {
            SchemaChange::CreateTable(Schema {
                database: "bank".into(),
                name: name.into(),
                columns,
                key: vec![0],
            })
        };
        let memo = vec![column("memo", ColumnType::VarChar(100))];
        for change in [
            SchemaChange::CreateDatabase("bank".into()),
            table("accounts", numbers(&["id", "balance"])),
            table("payments", [numbers(&["id", "payer", "payee", "amount"]), memo].concat()),
        ] {
            primary.begin().commit_schema(change, &mut None).await?.chosen().await?;
        }
        let table = |name| primary.store().catalog().table("bank", name).expect("just created").clone();
        let bank = Self { accounts: table("accounts"), payments: table("payments"), primary };
        for first in (0..ACCOUNTS).step_by(1000) {
            let mut txn = bank.primary.begin();
            for id in first..first + 1000 {
                insert(&mut txn, &bank.accounts, &[Value::Int(id), Value::Int(1_000_000)]).await?;
            }
            txn.commit(&mut None).await?.chosen().await?;
        }
        Ok(bank)
    }

    async fn pay(&self, id: i64, payer: i64, payee: i64, memo: Value) -> Result<()> {
        let mut txn = self.primary.begin();
        let mut legs = [(payer, -7), (payee, 7)];
        legs.sort_unstable();
        for (account, amount) in legs {
            let lock = txn.lock(&self.accounts, self.accounts.key(&[Value::Int(account)])?).await?;
            let Some(Value::Int(balance)) = txn.row(lock).map(|row| row.get(1)) else { panic!("no account") };
            txn.write(lock, Some(self.accounts.row(&[Value::Int(account), Value::Int(balance + amount)])?))?;
        }
        let payment = [Value::Int(id), Value::Int(payer), Value::Int(payee), Value::Int(7), memo];
        insert(&mut txn, &self.payments, &payment).await?;
        txn.commit(&mut None).await?.chosen().await
    }

    /// Pays until `end`, and returns how long each payment took.
    async fn client(self, number: i64, skew: String, end: Instant) -> Result<Vec<Duration>> {
        let (mut random, mut latencies) = (SmallRng::seed_from_u64(number as u64), Vec::new());
        for id in (number..).step_by(CLIENTS as usize) {
            let mut pick = || match skew.as_str() {
                // Log-uniform ranks are Zipf with an exponent of 1; the stride scatters them.
                "zipf" => (ACCOUNTS as f64).powf(random.random()) as i64 * 7_368_787 % ACCOUNTS,
                _ => random.random_range(0..ACCOUNTS),
            };
            let (payer, payee) = (pick(), if skew == "hot" { 0 } else { pick() });
            let memo = Value::Bytes((0..100).map(|_| b'a' + random.random::<u8>() % 26).collect());
            let start = Instant::now();
            if start >= end {
                break;
            }
            self.pay(id, payer, payee, memo).await?;
            latencies.push(start.elapsed());
        }
        Ok(latencies)
    }
}

async fn insert(txn: &mut Transaction, table: &Arc<Table>, values: &[Value]) -> Result<()> {
    let lock = txn.lock(table, table.key_of(values)?).await?;
    assert!(txn.row(lock).is_none(), "duplicate key");
    txn.write(lock, Some(table.row(values)?))
}

async fn choose_everything(standalone: Arc<Standalone>) -> Result<Vec<Batch>> {
    let mut log = Vec::new();
    while let Some(batch) = standalone.term().next_batch().await {
        standalone.term().chosen(batch.through().position)?;
        log.push(batch);
        // Stands in for a round of the log, so that batches form as they would.
        tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_micros(200)))
            .await
            .expect("it sleeps");
    }
    Ok(log)
}

/// All this process's threads, from the scheduler's count in hundredths of a second.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").expect("Linux has /proc");
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().expect("a count") / 100.0).sum()
}

fn report(what: &str, count: usize, (start, cpu): (Instant, f64)) {
    let (rate, micros) =
        (count as f64 / start.elapsed().as_secs_f64(), (cpu_seconds() - cpu) * 1e6 / count as f64);
    println!("{what}: {rate:.0} payments/s, {micros:.1} µs of CPU each");
}

async fn measure(skew: String, seconds: u64) -> Result<()> {
    let standalone = Arc::new(Standalone::manual());
    let log = tokio::spawn(choose_everything(standalone.clone()));
    let bank = Bank::create(standalone.primary()).await?;
    let loaded = standalone.store().flush()?;

    let start = (Instant::now(), cpu_seconds());
    let client = |number| bank.clone().client(number, skew.clone(), start.0 + Duration::from_secs(seconds));
    let clients: tokio::task::JoinSet<_> = (0..CLIENTS).map(client).collect();
    let mut latencies = clients.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    report("primary", latencies.len(), start);
    latencies.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|share| latencies[latencies.len() * share / 1000]);
    println!(
        "  p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, worst {:.1?}",
        latencies[latencies.len() - 1]
    );
    standalone.term().depose();
    standalone.store().close()?;

    let (log, replica) = (log.await.expect("the log's task ends")?, Standalone::manual());
    let (load, payments) = log.split_at(log.partition_point(|batch| batch.through().position <= loaded));
    apply(replica.store(), load).await?;
    let start = (Instant::now(), cpu_seconds());
    apply(replica.store(), payments).await?;
    report("replica", latencies.len(), start);
    println!(
        "  {} bytes of log each",
        payments.iter().map(|batch| batch.body().len()).sum::<usize>() / latencies.len()
    );
    Ok(())
}

async fn apply(store: &Store, log: &[Batch]) -> Result<()> {
    for batch in log {
        store.apply(batch.clone()).await?;
    }
    store.flush().map(drop)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |index, default: &str| std::env::args().nth(index).unwrap_or(default.into());
    let (skew, threads, seconds) =
        (argument(1, "zipf"), argument(2, "4").parse()?, argument(3, "10").parse()?);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    Ok(runtime.block_on(measure(skew, seconds))?)
}
