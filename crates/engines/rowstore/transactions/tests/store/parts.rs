//! A large transaction goes to the log in parts, and still happens whole or not at all.

use std::pin::pin;
use std::sync::Arc;

use synod_transactions::record::{Decoded, Decoder};
use synod_transactions::*;
use synod_types::{Batch, Epoch, Position};
use tempfile::TempDir;

use crate::bank::*;
use crate::limits::{blob_table, write_blob};
use crate::records::read;

const BLOBS: usize = 3;

async fn large(bank: &Bank, table: &Arc<Table>, first_id: i64) -> Transaction {
    let mut txn = bank.begin();
    for id in (first_id..).take(BLOBS) {
        write_blob(&mut txn, table, id, b'x', 700_000).await.unwrap();
    }
    txn
}

fn blobs(store: &Store, table: &Table) -> usize {
    store.snapshot().rows(&table.all(), usize::MAX).unwrap().len()
}

/// Lets a commit go on until some of its parts are chosen, and others are still to come.
async fn get_halfway(bank: &mut Bank, mut commit: impl Future + Unpin) {
    let halfway = bank.store().position().0 + 4;
    while bank.store().position().0 < halfway {
        assert!(would_wait(&mut commit));
        bank.choose();
        tokio::task::yield_now().await;
    }
}

/// Applies the log a transaction at a time. After each, a new store takes over from a checkpoint.
async fn replay_through_checkpoints(log: &[Batch], check: impl Fn(&Store)) -> (Store, TempDir) {
    let dir = TempDir::new().unwrap();
    let mut store = Store::open(&dir.path().join("0"), Options::default()).unwrap();
    for batch in log {
        for txn in batch.txns() {
            store.apply(batch.split(txn.position).0.unwrap()).await.unwrap();
            check(&store);
            let copy = dir.path().join(txn.position.to_string());
            store.checkpoint(&copy).unwrap();
            store = Store::open(&copy, Options::default()).unwrap();
            check(&store);
        }
    }
    (store, dir)
}

#[tokio::test]
async fn others_commit_between_the_parts_and_a_store_may_restart_after_any() {
    let mut bank = Bank::open().await;
    let table = blob_table(&mut bank).await;
    let (mut none, mut neither) = (None, None);
    let mut first = pin!(large(&bank, &table, 0).await.commit(&mut none));
    let mut second = pin!(large(&bank, &table, 10).await.commit(&mut neither));
    get_halfway(&mut bank, &mut first).await;
    get_halfway(&mut bank, &mut second).await;
    let payment = bank.put(&[(1, 11)]).await;
    assert_eq!((bank.balances()[0], blobs(bank.store(), &table)), ((1, 11), 0));

    let commits = [bank.choosing(second).await.unwrap(), bank.choosing(first).await.unwrap()];
    let mut writer = bank.begin();
    let newest = writer.newest(&table).await.unwrap();
    let mut scan = writer.scan_newest(&newest, table.all(), Direction::Forward);
    assert_eq!(int(&scan.next().await.unwrap().unwrap().1, 0), 0, "a writer sees it before it is chosen");
    bank.choose();
    assert!(bank.log.iter().all(|batch| batch.body().len() < 600_000));

    let check = |store: &Store| {
        let committed = commits.iter().filter(|commit| commit.position <= store.position()).count();
        assert_eq!(blobs(store, &table), committed * BLOBS, "at {}", store.position());
    };
    let (replica, _dir) = replay_through_checkpoints(&bank.log, check).await;
    let digest = |store: &Store| store.snapshot().digest(&table.all(), 99).unwrap();
    assert_eq!((digest(&replica), replica.unfinished_transactions()), (digest(bank.store()), 0));

    let line = read(&bank.log, Position(1), commits[1].position).unwrap();
    assert_eq!(line["changes"][BLOBS - 1]["after"]["balance"], "x".repeat(700_000));
    assert_eq!(line["id"], commits[1].id.unwrap().to_string());
    assert_eq!(read(&bank.log, payment, commits[1].position), None, "its first parts are trimmed");
}

#[tokio::test]
async fn a_reader_that_has_missed_some_parts_asks_for_them_and_shows_no_half() {
    let mut bank = Bank::open().await;
    let (table, mut none) = (blob_table(&mut bank).await, None);
    let (start, mut txn) = (bank.store().position(), bank.begin());
    // With the record's head and the table's, the first row ends exactly where the first part does.
    for (id, length) in [(1, (256 << 10) - 11), (2, 700_000), (3, 700_000)] {
        write_blob(&mut txn, &table, id, b'x', length).await.unwrap();
    }
    let commit = bank.choosing(pin!(txn.commit(&mut none))).await.unwrap();
    bank.choose();
    let mut parts: Vec<_> = bank.log.iter().flat_map(Batch::txns).filter(|it| it.position > start).collect();
    let last = parts.pop().unwrap();

    // It loses its connection while it goes back for the parts, and then comes to the commit again.
    for seen in 0..parts.len() {
        let mut decoder = Decoder::default();
        let needs = Decoded::Needs(start.next()..=commit.position);
        assert_eq!(decoder.decode(last).unwrap(), needs);
        parts[..seen].iter().for_each(|&part| decoder.learn(part).unwrap());
        let shown = |decoded| {
            if let Decoded::Json(line) = decoded { line["changes"].as_array().map(Vec::len) } else { None }
        };
        assert_eq!(decoder.decode(last).map(shown), Ok(None), "after {seen} parts");
        parts.iter().for_each(|&part| decoder.learn(part).unwrap());
        assert_eq!(decoder.decode(last).map(shown), Ok(Some(3)));
    }
}

#[tokio::test]
async fn parts_are_forgotten_after_a_cancellation_a_dropped_table_or_a_fence() {
    let mut bank = Bank::open().await;
    let table = blob_table(&mut bank).await;
    let cancelled = large(&bank, &table, 0).await;
    get_halfway(&mut bank, Box::pin(cancelled.commit(&mut None))).await;

    let mut reservation = Some(bank.standalone.primary().reserve("root".into()).unwrap());
    let id = reservation.as_ref().unwrap().id();
    let mut fenced = pin!(large(&bank, &table, 0).await.commit(&mut reservation));
    get_halfway(&mut bank, &mut fenced).await;
    bank.standalone.primary().fence(id, None).unwrap();
    assert_eq!(bank.choosing(fenced).await.err(), Some(Error::Fenced));

    let mut none = None;
    let mut orphan = pin!(large(&bank, &table, 0).await.commit(&mut none));
    get_halfway(&mut bank, &mut orphan).await;
    bank.alter(drop_table("blobs")).await;
    assert!(matches!(bank.choosing(orphan).await, Err(Error::NoSuchTable(_))));
    bank.choose();

    let (replica, _dir) =
        replay_through_checkpoints(&bank.log, |store| assert_eq!(blobs(store, &table), 0)).await;
    assert_eq!(replica.unfinished_transactions(), 0);
}

#[tokio::test]
async fn parts_are_forgotten_in_the_epoch_after_a_failover() {
    let mut bank = Bank::open().await;
    let (table, mut none) = (blob_table(&mut bank).await, None);
    let mut commit = pin!(large(&bank, &table, 0).await.commit(&mut none));
    get_halfway(&mut bank, &mut commit).await;
    bank.term().depose();
    assert_eq!(commit.await.err(), Some(Error::NotPrimary));

    let (successor, _dir) = replay_through_checkpoints(&bank.log, |_| {}).await;
    assert_eq!(successor.unfinished_transactions(), 1);
    let term = successor.promote(Epoch(22));
    let mut txn = term.primary().begin();
    bank.set(&mut txn, 1, 11).await.unwrap();
    let _ = txn.commit(&mut None).await.unwrap();
    bank.log.extend(term.take_batch());

    let (replica, _dir) =
        replay_through_checkpoints(&bank.log, |store| assert_eq!(blobs(store, &table), 0)).await;
    assert_eq!(replica.unfinished_transactions(), 0);
}
