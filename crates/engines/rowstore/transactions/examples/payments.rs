//! Measures the store alone: double-entry payments on a primary whose "log" chooses at once, and then the same
//! log applied to a replica. No SQL, sockets or fsync of a log are in these figures.
//!
//! `cargo run --release -p synod-transactions --example payments -- [uniform|zipf|hot] [THREADS] [SECONDS]`

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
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
    entries: Arc<Table>,
    next_id: Arc<AtomicI64>,
}

impl Bank {
    async fn create(primary: Primary) -> Result<Self> {
        let column = |name: &str, kind| Column {
            name: name.into(),
            kind,
            nullable: false,
            default: None,
            collation: Default::default(),
        };
        let numbers =
            |names: &[&str]| names.iter().map(|name| column(name, ColumnType::BigInt)).collect::<Vec<_>>();
        let table = |name: &str, columns, key| {
            SchemaChange::CreateTable(Schema { database: "bank".into(), name: name.into(), columns, key })
        };
        let memo = vec![column("memo", ColumnType::VarChar(100))];
        for change in [
            SchemaChange::CreateDatabase("bank".into(), Default::default()),
            table("accounts", numbers(&["id", "balance"]), vec![0]),
            table("payments", [numbers(&["id", "payer", "payee", "amount"]), memo].concat(), vec![0]),
            table("entries", numbers(&["payment", "line", "account", "amount"]), vec![0, 1]),
        ] {
            primary.begin().commit_schema(change, &mut None).await?.chosen().await?;
        }
        let table = |name| primary.store().catalog().table("bank", name).expect("just created").clone();
        let [accounts, payments, entries] = ["accounts", "payments", "entries"].map(table);
        let bank = Self { accounts, payments, entries, next_id: Arc::default(), primary };
        for first in (0..ACCOUNTS).step_by(1000) {
            let mut txn = bank.primary.begin();
            for id in first..first + 1000 {
                insert(&mut txn, &bank.accounts, &[Value::Int(id), Value::Int(1_000_000)]).await?;
            }
            txn.commit(&mut None).await?.chosen().await?;
        }
        Ok(bank)
    }

    async fn pay(&self, id: i64, [payer, payee, agent]: [i64; 3], memo: Value) -> Result<()> {
        let mut txn = self.primary.begin();
        let mut legs = [(payer, -8), (payee, 7), (agent, 1)];
        legs.sort_unstable();
        for (account, amount) in legs {
            let lock = txn.lock(&self.accounts, self.accounts.key(&[Value::Int(account)])?).await?;
            let Some(Value::Int(balance)) = txn.row(lock).map(|row| row.get(1)) else { panic!("no account") };
            txn.write(lock, Some(self.accounts.row(&[Value::Int(account), Value::Int(balance + amount)])?))?;
        }
        let payment = [Value::Int(id), Value::Int(payer), Value::Int(payee), Value::Int(7), memo];
        insert(&mut txn, &self.payments, &payment).await?;
        for (line, (account, amount)) in (0..).zip(legs) {
            insert(&mut txn, &self.entries, &[id, line, account, amount].map(Value::Int)).await?;
        }
        txn.commit(&mut None).await?.chosen().await
    }

    /// Pays until `end`, and returns how long each payment took.
    async fn client(self, number: i64, skew: String, end: Instant) -> Result<Vec<Duration>> {
        let (mut random, mut latencies) = (SmallRng::seed_from_u64(number as u64), Vec::new());
        loop {
            let mut pick = || match skew.as_str() {
                // Log-uniform ranks are Zipf with an exponent of 1; the stride scatters them.
                "zipf" => (ACCOUNTS as f64).powf(random.random()) as i64 * 7_368_787 % ACCOUNTS,
                _ => random.random_range(0..ACCOUNTS),
            };
            let parties = [pick(), if skew == "hot" { 0 } else { pick() }, pick()];
            let memo = Value::Bytes((0..100).map(|_| b'a' + random.random::<u8>() % 26).collect());
            let start = Instant::now();
            if start >= end {
                break;
            }
            self.pay(self.next_id.fetch_add(1, Relaxed), parties, memo).await?;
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

/// The time on a CPU so far, in microseconds, of this process's threads by name.
fn cpu() -> BTreeMap<String, f64> {
    let mut times = BTreeMap::new();
    for thread in std::fs::read_dir("/proc/self/task").expect("Linux has /proc").flatten() {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).unwrap_or_default();
        let nanos = read("schedstat").split(' ').next().and_then(|nanos| nanos.parse().ok()).unwrap_or(0.0);
        *times.entry(read("comm").trim().to_owned()).or_default() += nanos / 1e3;
    }
    times
}

fn report(what: &str, count: usize, (start, before): (Instant, BTreeMap<String, f64>)) {
    print!("{what}: {:.0} payments/s; µs of CPU each:", count as f64 / start.elapsed().as_secs_f64());
    for (threads, time) in cpu() {
        print!(" {threads} {:.1},", (time - before.get(&threads).unwrap_or(&0.0)) / count as f64);
    }
    println!();
}

async fn measure(skew: String, seconds: u64) -> Result<()> {
    let standalone = Arc::new(Standalone::manual());
    let log = tokio::spawn(choose_everything(standalone.clone()));
    let bank = Bank::create(standalone.primary()).await?;
    let loaded = standalone.store().flush()?;

    let start = (Instant::now(), cpu());
    let end = start.0 + Duration::from_secs(seconds);
    let client = |number| bank.clone().client(number, skew.clone(), end);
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
    let start = (Instant::now(), cpu());
    apply(replica.store(), payments).await?;
    report("replica", latencies.len(), start);
    println!(
        "  {} bytes of log each",
        payments.iter().map(|batch| batch.body().len()).sum::<usize>() / latencies.len()
    );
    Ok(())
}

async fn apply(store: &Store, log: &[Batch]) -> Result<()> {
    // A replica that is behind gets its batches joined, to about this size.
    let mut rest = log;
    while !rest.is_empty() {
        let mut bytes = 0;
        let fits = |batch: &&Batch| {
            bytes += batch.body().len();
            bytes <= 256 << 10
        };
        let group = rest.split_off(..rest.iter().take_while(fits).count().max(1)).expect("it is that long");
        store.apply(Batch::join(group).expect("it has a batch")).await?;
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
