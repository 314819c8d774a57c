//! Random transactions on many threads, through failovers between two stores, against a model.
//!
//! Clients write down what they wrote, saw and were told. The model is built afterwards from what
//! *they* say they wrote, in the order in which the log holds their IDs. Every answer must match it.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use synod_transactions::*;
use synod_types::{Batch, Epoch, Position, TxnId};
use tempfile::TempDir;

use crate::bank::*;

const CLIENTS: u64 = 24;
const EPOCHS: u64 = 12;
const TXNS_AN_EPOCH: u64 = 1500;
/// Half of all picks fall on this many keys, to make waits and deadlocks.
const HOT_KEYS: i64 = 8;
const KEYS: i64 = 30_000;

type Writes = BTreeMap<i64, Option<i64>>;

/// A plain read of the keys from `low` to `high`.
struct Read {
    snapshot: Position,
    own: Writes,
    low: i64,
    high: i64,
    rows: Vec<(i64, i64)>,
}

#[derive(Default)]
struct Story {
    reads: Vec<Read>,
    /// What each row held when it was first locked.
    locked: Writes,
    /// A position at which `locked` was all chosen and still locked.
    settled: Option<Position>,
    /// For each key written after the snapshot was taken: the snapshot.
    checked: BTreeMap<i64, Position>,
    writes: Writes,
    commit: Option<(TxnId, Position, Result<()>)>,
    failure: Option<Error>,
}

struct Client {
    accounts: Accounts,
    random: StdRng,
}

impl Client {
    async fn run(mut self, primary: Primary) -> Vec<Story> {
        let mut stories = Vec::new();
        while !primary.is_deposed() {
            let mut story = Story::default();
            story.failure = self.transact(&primary, &mut story).await.err();
            stories.push(story);
        }
        stories
    }

    async fn transact(&mut self, primary: &Primary, story: &mut Story) -> Result<()> {
        let mut txn = primary.begin();
        txn.set_lock_timeout(Duration::from_secs(60));
        txn.set_outcome_timeout(Duration::from_secs(60));
        let mut reservation =
            self.random.random_bool(0.3).then(|| primary.reserve("app".into())).transpose()?;
        for _ in 0..self.random.random_range(1..6) {
            self.statement(&mut txn, story).await?;
            tokio::task::yield_now().await;
        }
        if self.random.random_bool(0.1) {
            txn.wait_for_dependencies().await?;
            let position = primary.store().position();
            story.settled = (!primary.is_deposed()).then_some(position);
            return Ok(());
        }
        let commit = txn.commit(&mut reservation).await?;
        let verdict = commit.chosen().await;
        story.commit = commit.id.map(|id| (id, commit.position, verdict));
        Ok(())
    }

    async fn statement(&mut self, txn: &mut Transaction, story: &mut Story) -> Result<()> {
        let keys = if self.random.random_bool(0.5) { HOT_KEYS } else { KEYS };
        let low = self.random.random_range(0..keys);
        let direction = if self.random.random() { Direction::Forward } else { Direction::Backward };
        let (accounts, before) = (self.accounts.clone(), story.writes.clone());
        if self.random.random_bool(0.3) {
            txn.read_ahead(accounts.key(low)).await?;
            tokio::task::yield_now().await;
        }
        txn.start_statement();
        match self.random.random_range(0..20) {
            0..2 => {
                let rows = accounts.get(txn, low).await?.map(|balance| (low, balance)).into_iter().collect();
                story.reads.push(Read { snapshot: txn.snapshot().await?, own: before, low, high: low, rows });
                return Ok(());
            }
            2..4 => {
                let high = low + self.random.random_range(0..400);
                let mut rows =
                    drain(txn.scan(&accounts.0, accounts.between(low, high), direction).await?).await?;
                if direction == Direction::Backward {
                    rows.reverse();
                }
                story.reads.push(Read { snapshot: txn.snapshot().await?, own: before, low, high, rows });
                return Ok(());
            }
            4 => {
                let newest = txn.newest(&accounts.0).await?;
                let scan = txn.scan_newest(&newest, accounts.between(low, low + 5), direction);
                for (id, _) in drain(scan).await? {
                    self.write(txn, story, id).await?;
                }
            }
            5 if low >= HOT_KEYS => {
                for id in low..low + 100 {
                    self.write(txn, story, id).await?;
                }
            }
            _ => self.write(txn, story, low).await?,
        }
        if self.random.random_bool(0.1) {
            txn.undo_statement();
            story.writes = before;
        }
        Ok(())
    }

    async fn write(&mut self, txn: &mut Transaction, story: &mut Story, id: i64) -> Result<()> {
        let found = self.accounts.lock(txn, id).await?;
        let original = *story.locked.entry(id).or_insert(found);
        assert_eq!(found, *story.writes.get(&id).unwrap_or(&original));
        let balance = self.random.random_bool(0.75).then(|| self.random.random());
        self.accounts.set(txn, id, balance).await?;
        story.writes.insert(id, balance);
        story.checked.extend(txn.snapshot_position().map(|snapshot| (id, snapshot)));
        Ok(())
    }
}

/// Every version of every key.
#[derive(Default)]
struct Model(BTreeMap<i64, BTreeMap<Position, Option<i64>>>);

impl Model {
    fn get(&self, id: i64, position: Position) -> Option<i64> {
        *self.0.get(&id)?.range(..=position).next_back()?.1
    }

    fn rows(&self, low: i64, high: i64, position: Position, own: &Writes) -> Vec<(i64, i64)> {
        let balance = |id| own.get(&id).copied().unwrap_or_else(|| self.get(id, position));
        (low..=high).filter_map(|id| Some((id, balance(id)?))).collect()
    }

    fn check(&self, story: &Story, log: &HashMap<TxnId, Position>) {
        for read in &story.reads {
            assert_eq!(read.rows, self.rows(read.low, read.high, read.snapshot, &read.own));
        }
        let mut locked_at = story.settled;
        if let Some((id, position, verdict)) = &story.commit {
            assert!(matches!(verdict, Ok(()) | Err(Error::NotPrimary)), "{verdict:?}");
            assert_eq!(log.get(id), verdict.is_ok().then_some(position), "the verdict on {id}");
            locked_at = verdict.is_ok().then(|| position.previous());
        }
        let Some(position) = locked_at else { return };
        for (&id, &balance) in &story.locked {
            assert_eq!(balance, self.get(id, position), "a lock missed the newest version of {id}");
        }
        for (&id, &snapshot) in &story.checked {
            assert_eq!(self.get(id, snapshot), self.get(id, position), "an update of {id} was lost");
        }
    }
}

/// Plays the log for one epoch: chooses at random points, and ends it with a suffix refused.
async fn play_log(term: &PrimaryTerm, random: &mut StdRng) -> Vec<Batch> {
    let start = term.primary().store().position();
    let (mut batches, mut chosen, mut sent) = (Vec::new(), start, start);
    while sent.since(start) < TXNS_AN_EPOCH {
        if let Some(batch) = term.take_batch() {
            sent = batch.through().position;
            batches.push(batch);
        }
        chosen = Position(random.random_range(chosen.0..=sent.0));
        term.chosen(chosen).unwrap();
        tokio::task::yield_now().await;
    }
    // Let more be sequenced on top of what is about to be refused.
    tokio::time::sleep(Duration::from_millis(5)).await;
    term.depose();
    batches.extend(std::iter::from_fn(|| term.take_batch()));
    let end = Position(random.random_range(chosen.0..=term.sequenced().0));
    term.settle(end).unwrap();
    batches.iter().filter_map(|batch| batch.split(end).0).collect()
}

async fn run(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let bank = Bank::open().await;
    let (mut log, mut stories) = (bank.log.clone(), Vec::new());
    let dirs = [TempDir::new().unwrap(), TempDir::new().unwrap()];
    let options = Options { memory_bytes: 0, flush_log_bytes: 200_000, ..Options::default() };
    let mut stores = dirs.each_ref().map(|dir| Store::open(dir.path(), options.clone()).unwrap());

    for epoch in 2..2 + EPOCHS {
        let next = random.random_range(0..2);
        if random.random_bool(0.3) {
            stores[next].close().unwrap();
            stores[next] = Store::open(dirs[next].path(), options.clone()).unwrap();
        }
        catch_up(&stores[next], &log).await;
        let term = stores[next].promote(Epoch(epoch * 10 + 1));
        let client = |_| Client { accounts: bank.accounts.clone(), random: StdRng::from_rng(&mut random) };
        let clients: Vec<_> =
            (0..CLIENTS).map(client).map(|client| tokio::spawn(client.run(term.primary()))).collect();
        log.extend(play_log(&term, &mut random).await);
        for client in clients {
            stories.extend(client.await.unwrap());
        }
    }

    let positions: HashMap<_, _> =
        log.iter().flat_map(Batch::txns).map(|txn| (txn.id, txn.position)).collect();
    let model = build_model(&stories, &positions, &bank);
    stories.iter().for_each(|story| model.check(story, &positions));
    for store in &stores {
        catch_up(store, &log).await;
        assert_eq!(bank.at(&store.snapshot()), model.rows(0, 2 * KEYS, store.position(), &Writes::new()));
    }
    assert_everything_happened(&stories);
}

async fn catch_up(store: &Store, log: &[Batch]) {
    for batch in log {
        store.apply(batch.clone()).await.unwrap();
    }
}

fn build_model(stories: &[Story], positions: &HashMap<TxnId, Position>, bank: &Bank) -> Model {
    let (mut model, mut claimed) = (Model::default(), bank.store().position().0);
    for (id, balance) in bank.balances() {
        model.0.entry(id).or_default().insert(bank.store().position(), Some(balance));
    }
    for story in stories {
        let Some(&position) = story.commit.as_ref().and_then(|(id, ..)| positions.get(id)) else { continue };
        claimed += 1;
        for (&id, &balance) in &story.writes {
            model.0.entry(id).or_default().insert(position, balance);
        }
    }
    assert_eq!(claimed, positions.len() as u64, "the log holds a transaction that no client sequenced");
    model
}

fn assert_everything_happened(stories: &[Story]) {
    let expected = [Error::Deadlock, Error::Conflict, Error::NotPrimary];
    let failures: Vec<_> = stories.iter().filter_map(|story| story.failure.as_ref()).collect();
    assert!(expected.iter().all(|error| failures.contains(&error)));
    assert_eq!(
        failures.iter().find(|error| !expected.contains(error) && ***error != Error::Overloaded),
        None
    );
    assert!(stories.iter().any(|story| matches!(story.commit, Some((.., Err(_))))), "nothing was refused");
}

/// `SYNOD_STORE_SEEDS=100` runs more. A seed fixes the choices but not the threads' timing.
#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn every_answer_agrees_with_the_log() {
    let seeds = std::env::var("SYNOD_STORE_SEEDS").map_or(2, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        run(seed).await;
    }
}

/// Adds to accounts 1 and 2 until the primary is deposed. Returns the sum of what was acknowledged.
async fn keep_adding(primary: Primary, accounts: Accounts, mut random: StdRng) -> [i64; 2] {
    let mut sums = [0; 2];
    while !primary.is_deposed() {
        let amounts = [(); 2].map(|()| random.random_range(1..100));
        let attempt = async {
            let mut txn = primary.begin();
            txn.set_lock_timeout(Duration::from_secs(60));
            txn.set_outcome_timeout(Duration::from_secs(60));
            let mut kept = amounts;
            for (id, amount) in (1..).zip(&mut kept) {
                txn.start_statement();
                let increment = Increment::add(&accounts.0, 1, (*amount).into()).unwrap();
                let lock = txn.lock_to_add(&accounts.0, accounts.key(id), &[increment]).await?;
                let sum = int(txn.row(lock).unwrap(), 1) + *amount;
                txn.write(lock, Some(accounts.0.row(&[Value::Int(id), Value::Int(sum)])?))?;
                if random.random_bool(0.1) {
                    txn.undo_statement();
                    *amount = 0;
                }
                tokio::task::yield_now().await;
            }
            if random.random_bool(0.1) {
                txn.snapshot().await?;
            }
            txn.commit(&mut None).await?.chosen().await.map(|()| kept)
        };
        match attempt.await {
            Ok(kept) => sums = [sums[0] + kept[0], sums[1] + kept[1]],
            Err(error) => assert!(matches!(error, Error::Deadlock | Error::NotPrimary), "{error:?}"),
        }
    }
    sums
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn shared_rows_hold_exactly_what_was_acknowledged_after_each_failover() {
    let mut random = StdRng::seed_from_u64(0);
    let (bank, dir) = (Bank::open().await, TempDir::new().unwrap());
    let store = Store::open(dir.path(), Options { meetings_until_hot: 0, ..Options::default() }).unwrap();
    catch_up(&store, &bank.log).await;
    let mut balances = bank.balances();
    for epoch in 2..2 + EPOCHS {
        let term = store.promote(Epoch(epoch * 10 + 1));
        let client = |_| keep_adding(term.primary(), bank.accounts.clone(), StdRng::from_rng(&mut random));
        let clients: Vec<_> = (0..CLIENTS).map(client).map(tokio::spawn).collect();
        play_log(&term, &mut random).await;
        for client in clients {
            balances.iter_mut().zip(client.await.unwrap()).for_each(|((_, balance), sum)| *balance += sum);
        }
        assert_eq!(bank.at(&store.snapshot()), balances);
    }
    store.close().unwrap();
}
