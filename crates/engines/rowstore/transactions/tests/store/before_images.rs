//! A replica applies a change only to the row that the primary had, wherever it has to look for that.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use synod_transactions::*;
use synod_types::{Batch, BatchBuilder, Epoch};
use tempfile::TempDir;

use crate::bank::*;
use crate::limits::{blob_table, write_blob};

/// A change to one account: its ID, and its balance before and after.
type Change = (i64, Option<i64>, Option<i64>);

async fn replica_with(log: &[Batch], options: Options) -> (Store, TempDir) {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path(), options).unwrap();
    for batch in log {
        store.apply(batch.clone()).await.unwrap();
    }
    (store, dir)
}

/// Has the primary write a record with these changes, by first giving it the rows that they replace.
async fn record_of(bank: &mut Bank, changes: &[Change]) -> Vec<u8> {
    for is_after in [false, true] {
        let mut txn = bank.begin();
        for &(id, before, after) in changes {
            bank.set(&mut txn, id, if is_after { after } else { before }).await.unwrap();
        }
        let _ = txn.commit(&mut None).await.unwrap();
        bank.choose();
    }
    bank.log.last().unwrap().txns().last().unwrap().payload.to_vec()
}

fn batch_of(replica: &Store, records: &[Vec<u8>]) -> Batch {
    let mut builder = BatchBuilder::new(Epoch(21), replica.applied());
    for record in records {
        builder.push(builder.tip().position.0, record);
    }
    builder.take().unwrap()
}

#[tokio::test]
async fn a_mismatch_names_the_row_and_its_batch_changes_nothing() {
    for (change, wanted) in [
        (
            (2, Some(21), Some(5)),
            "bank.accounts, row id = 2 has balance = 20 here, and had 21 on the primary",
        ),
        ((2, Some(21), None), "bank.accounts, row id = 2 has balance = 20 here, and had 21 on the primary"),
        ((2, None, Some(20)), "bank.accounts, row id = 2 is here already, and was new on the primary"),
        ((3, Some(30), Some(5)), "bank.accounts, row id = 3 is missing here, and was there on the primary"),
    ] {
        let mut bank = Bank::open().await;
        let (replica, _dir) = replica_with(&bank.log, Options::default()).await;
        let records =
            [record_of(&mut bank, &[(1, Some(10), Some(11))]).await, record_of(&mut bank, &[change]).await];
        let batch = batch_of(&replica, &records);
        let fault = Fault::Mismatch(batch.through().position, wanted.into());
        assert_eq!(replica.apply(batch).await, Err(fault.clone().into()));
        assert_eq!((replica.failed().await, bank.at(&replica.snapshot())), (fault, vec![(1, 10), (2, 20)]));
    }
}

#[tokio::test]
async fn a_row_for_a_table_whose_creation_is_void_is_a_mismatch() {
    let bank = Bank::open().await;
    let (replica, _dir) = replica_with(&[], Options::default()).await;
    let (whole, _whole_dir) = replica_with(&bank.log, Options::default()).await;
    let created = whole.catalog().table("bank", "accounts").unwrap().id().0;
    let error = loop {
        let rest = bank.log.iter().find_map(|batch| batch.split(replica.position()).1);
        let next = rest.expect("the rows were applied").split(replica.position().next()).0.unwrap();
        if next.through().position.0 == created {
            replica.skip(next).await.unwrap();
        } else if let Err(error) = replica.apply(next).await {
            break error;
        }
    };
    let why =
        format!("the table that position {created} created is missing here, and was there on the primary");
    assert_eq!(error, Fault::Mismatch(replica.position().next(), why).into());
}

/// The replica has so little memory that keys share slots. The rows lie in the same batch, in layers and in the engine,
/// and are read in place or on other threads. A wrong change often expects a balance that its row has had earlier.
#[tokio::test]
async fn the_first_wrong_change_is_found_and_no_other_whatever_the_replica_remembers() {
    let options = Options { memory_bytes: 16 << 20, ..Options::default() };
    for seed in 0..4 {
        let (mut bank, mut random) = (Bank::open().await, SmallRng::seed_from_u64(seed));
        let (mut replica, dir) = replica_with(&bank.log, options.clone()).await;
        let (accounts, most_rows) = [(4, 2), (3000, 300)][seed as usize % 2];
        let mut balances = BTreeMap::from([(1, Some(10)), (2, Some(20))]);
        for _ in 0..100 {
            let (mut next, mut records, mut first_wrong) = (balances.clone(), Vec::new(), None);
            for index in 0..random.random_range(1..4) {
                let ids = (0..random.random_range(1..=most_rows)).map(|_| random.random_range(0..accounts));
                let ids = std::collections::BTreeSet::from_iter(ids);
                let wrong = ids.last().copied().filter(|_| random.random_ratio(1, 8));
                first_wrong = first_wrong.or(wrong.map(|_| index));
                let mut changes = Vec::new();
                for id in ids {
                    let held = next.get(&id).copied().flatten();
                    let before = if wrong == Some(id) { other_than(held, &mut random) } else { held };
                    let after = other_than(before, &mut random);
                    next.insert(id, after);
                    changes.push((id, before, after));
                }
                records.push(record_of(&mut bank, &changes).await);
            }
            let batch = batch_of(&replica, &records);
            let wanted = first_wrong.map(|index| batch.txns().nth(index).unwrap().position);
            match replica.apply(batch).await {
                Err(Error::Fault(Fault::Mismatch(position, _))) => {
                    assert_eq!(Some(position), wanted, "seed {seed}")
                }
                applied => assert_eq!((applied, wanted), (Ok(()), None), "seed {seed}"),
            }
            if wanted.is_some() {
                replica.close().unwrap();
                replica = Store::open(dir.path(), options.clone()).unwrap();
                continue;
            }
            balances = next;
            if random.random_ratio(1, 5) {
                replica.flush().unwrap();
            }
        }
    }
}

/// So many neighbors are read by a scan. The replica's one odd row lies in its engine, or in a layer over the expected one.
#[tokio::test]
async fn one_odd_row_among_thousands_of_neighbors_is_found() {
    let mut bank = Bank::open().await;
    let (start, ids) = (bank.log.clone(), 10..8010);
    let fill = record_of(&mut bank, &Vec::from_iter(ids.clone().map(|id| (id, None, Some(7))))).await;
    let update = record_of(&mut bank, &Vec::from_iter(ids.map(|id| (id, Some(7), Some(8))))).await;
    for id in [10, 509, 510, 4321, 8009] {
        for (odd, is_flushed) in [(Some(9), true), (Some(9), false), (None, true), (None, false)] {
            let (replica, _dir) = replica_with(&start, Options::default()).await;
            replica.apply(batch_of(&replica, std::slice::from_ref(&fill))).await.unwrap();
            replica.flush().unwrap();
            // A term as primary makes it forget those changes.
            drop(replica.promote(Epoch(21)));
            replica
                .apply(batch_of(&replica, &[record_of(&mut bank, &[(id, Some(7), odd)]).await]))
                .await
                .unwrap();
            if is_flushed {
                replica.flush().unwrap();
                drop(replica.promote(Epoch(21)));
            }
            let refusal = replica.apply(batch_of(&replica, std::slice::from_ref(&update))).await.unwrap_err();
            assert!(refusal.to_string().contains(&format!("row id = {id} ")), "{refusal}");
        }
    }
}

fn other_than(balance: Option<i64>, random: &mut SmallRng) -> Option<i64> {
    let others = Vec::from_iter([None, Some(10), Some(20)].into_iter().filter(|other| *other != balance));
    others[random.random_range(0..others.len())]
}

#[tokio::test]
async fn a_row_that_was_updated_or_deleted_long_ago_is_not_taken_for_its_earlier_self() {
    for last in [Some(12), None] {
        let mut bank = Bank::open().await;
        let (replica, _dir) = replica_with(&bank.log, Options::default()).await;
        let others = (3..7).map(|id| (id, None, Some(0)));
        for change in [(1, Some(10), Some(11)), (1, Some(11), last)].into_iter().chain(others) {
            replica.apply(batch_of(&replica, &[record_of(&mut bank, &[change]).await])).await.unwrap();
            replica.flush().unwrap();
        }
        let stale = record_of(&mut bank, &[(1, Some(11), Some(13))]).await;
        let refusal = replica.apply(batch_of(&replica, &[stale])).await;
        assert!(matches!(refusal, Err(Error::Fault(Fault::Mismatch(..)))), "{refusal:?}");
    }
}

#[tokio::test]
async fn a_replica_does_not_go_by_what_it_remembers_from_before_its_term_as_primary() {
    let mut bank = Bank::open().await;
    bank.put(&[(1, 11)]).await;
    let (replica, _dir) = replica_with(&bank.log, Options::default()).await;
    let term = replica.promote(Epoch(21));
    let mut txn = term.primary().begin();
    bank.set(&mut txn, 1, 12).await.unwrap();
    let _ = txn.commit(&mut None).await.unwrap();
    term.settle(term.take_batch().unwrap().through().position).unwrap();

    let right = record_of(&mut bank, &[(2, Some(20), Some(21))]).await;
    let stale = record_of(&mut bank, &[(1, Some(11), Some(13))]).await;
    replica.apply(batch_of(&replica, &[right])).await.unwrap();
    let refusal = replica.apply(batch_of(&replica, &[stale])).await.unwrap_err();
    assert!(refusal.to_string().contains("has balance = 12 here, and had 11"), "{refusal}");
}

#[tokio::test]
async fn a_record_that_comes_in_parts_is_checked_at_its_commit() {
    let mut bank = Bank::open().await;
    let table = blob_table(&mut bank).await;
    let (before, mut txn) = (bank.log.len(), bank.begin());
    for id in 0..3 {
        write_blob(&mut txn, &table, id, b'x', 700_000).await.unwrap();
    }
    bank.set(&mut txn, 1, 5).await.unwrap();
    let commit = bank.commit(txn).await.unwrap();
    let (start, parts) = bank.log.split_at(before);
    assert!(parts.len() > 3);

    for joined_from in [0, 2, parts.len() - 1] {
        let (replica, dir) = replica_with(start, Options::default()).await;
        replica.close().unwrap();
        testing::tamper(dir.path(), "bank", "accounts");
        let replica = Store::open(dir.path(), Options::default()).unwrap();
        for part in &parts[..joined_from] {
            replica.apply(part.clone()).await.unwrap();
        }
        let refusal = replica.apply(Batch::join(&parts[joined_from..]).unwrap()).await;
        assert!(matches!(refusal, Err(Error::Fault(Fault::Mismatch(at, _))) if at == commit), "{refusal:?}");
    }
}
