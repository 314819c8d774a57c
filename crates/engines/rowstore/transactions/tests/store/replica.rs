//! Applying the log: no gaps, no duplicates, and the same rows at the same position.

use synod_transactions::*;
use synod_types::{BatchBuilder, Epoch, Position};
use tempfile::TempDir;

use crate::bank::*;

async fn replica_of(bank: &Bank) -> (Store, TempDir) {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path(), Options::default()).unwrap();
    for batch in &bank.log {
        store.apply(batch.clone()).await.unwrap();
    }
    (store, dir)
}

#[tokio::test]
async fn overlapping_batches_apply_once_and_a_gap_is_a_fault() {
    let mut bank = Bank::open().await;
    let (replica, _dir) = replica_of(&bank).await;
    let start = replica.position();
    for balance in [11, 12, 13] {
        let _ = bank.sequence(&[(1, balance)]).await;
    }
    bank.choose();
    let batch = bank.log.last().unwrap().clone();
    let (Some(head), Some(tail)) = batch.split(start.next()) else { panic!("not split") };

    assert!(matches!(replica.apply(tail).await, Err(Error::Fault(Fault::Diverged(_)))));
    assert_eq!(replica.position(), start);
    for resend in [head.clone(), batch.clone(), head, batch] {
        replica.apply(resend).await.unwrap();
    }
    assert_eq!((replica.applied(), bank.at(&replica.snapshot())), (bank.store().applied(), bank.balances()));
    assert_eq!(bank.set(&mut replica.begin(), 1, 0).await, Err(Error::NotPrimary));
}

#[tokio::test]
async fn a_batch_with_a_foreign_payload_is_not_applied_even_in_part() {
    // A record of a later version needs a newer build. A malformed one needs an operator's ruling.
    for (payload, is_later) in [(b"\x7f\x00\x09", true), (b"\x02\x00\x09", false)] {
        let mut bank = Bank::open().await;
        let (replica, _dir) = replica_of(&bank).await;
        bank.put(&[(1, 11)]).await;
        let mut builder = BatchBuilder::new(Epoch(21), replica.applied());
        builder.push(1, bank.log.last().unwrap().txns().next().unwrap().payload);
        let foreign = builder.push(2, payload).position;
        match replica.apply(builder.take().unwrap()).await {
            Err(Error::Fault(Fault::Incompatible(_))) => assert!(is_later),
            Err(Error::Fault(Fault::Mismatch(position, _))) => assert!(!is_later && position == foreign),
            other => panic!("{other:?}"),
        }
        assert_eq!(bank.at(&replica.snapshot()), [(1, 10), (2, 20)]);
    }
}

#[tokio::test]
async fn stores_are_compared_at_a_position_inside_a_batch() {
    let mut bank = Bank::open().await;
    let (replica, _dir) = replica_of(&bank).await;
    let position = Position(replica.position().0 + 2);
    let snapshot_requests = (bank.store().snapshot_at(position), replica.snapshot_at(position));
    for balance in [11, 12, 13] {
        let _ = bank.sequence(&[(1, balance)]).await;
    }
    bank.choose();
    replica.apply(bank.log.last().unwrap().clone()).await.unwrap();
    replica.flush().unwrap();

    let (ours, theirs) = (snapshot_requests.0.await.unwrap(), snapshot_requests.1.await.unwrap());
    let digest = |snapshot: &Snapshot| snapshot.digest(&bank.0.all(), 99).unwrap();
    assert_eq!(bank.at(&theirs), [(1, 12), (2, 20)]);
    assert_eq!((digest(&ours), ours.catalog().digest()), (digest(&theirs), theirs.catalog().digest()));
    assert_ne!(digest(&ours), digest(&replica.snapshot()));
    assert_eq!(replica.snapshot_at(position).await.err(), Some(Error::Passed(position.next())));
}

#[tokio::test]
async fn a_new_primary_builds_on_what_it_applied_a_moment_ago() {
    let bank = Bank::open().await;
    let (replica, _dir) = replica_of(&bank).await;
    let term = replica.promote(Epoch(22));
    assert_eq!(bank.lock(&mut term.primary().begin(), 2).await, Ok(Some(20)));
}

#[tokio::test]
async fn an_idle_snapshot_and_a_half_read_scan_keep_no_batch_in_memory() {
    let mut bank = Bank::open().await;
    let (replica, _dir) = replica_of(&bank).await;
    let mut bodies = Vec::new();
    let mut scans = Vec::new();
    for round in 0..20 {
        bank.put(&(1..=100).map(|id| (id, round)).collect::<Vec<_>>()).await;
        let batch = bank.log.pop().unwrap();
        bodies.push(batch.body().clone());
        replica.apply(batch).await.unwrap();
        let mut scan = replica.begin().scan(&bank.0, bank.0.all(), Direction::Forward).await.unwrap();
        scan.next().await.unwrap();
        scans.push(scan);
    }
    bank.store().flush().unwrap();
    replica.flush().unwrap();

    assert!(bodies.iter().all(|body| body.is_unique()));
    for (round, scan) in (0..).zip(scans) {
        assert_eq!(drain(scan).await.unwrap(), (2..=100).map(|id| (id, round)).collect::<Vec<_>>());
    }
}
