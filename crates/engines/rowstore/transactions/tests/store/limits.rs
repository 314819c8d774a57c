//! Every bound gives a clear refusal, and leaves the store working.

use std::pin::pin;
use std::sync::Arc;

use synod_transactions::*;

use crate::bank::*;

fn smallest() -> Options {
    Options { memory_bytes: 0, ..Options::default() }
}

pub async fn blob_table(bank: &mut Bank) -> Arc<Table> {
    bank.alter(create_table("blobs", ColumnType::Blob(u32::MAX))).await;
    bank.store().catalog().table("bank", "blobs").unwrap().clone()
}

pub async fn write_blob(
    txn: &mut Transaction,
    table: &Arc<Table>,
    id: i64,
    fill: u8,
    bytes: usize,
) -> Result<()> {
    let values = [Value::Int(id), Value::Bytes(vec![fill; bytes].into())];
    let lock = txn.lock(table, table.key_of(&values)?).await?;
    txn.write(lock, Some(table.row(&values)?))
}

#[tokio::test]
async fn a_transaction_may_change_100_000_rows_and_no_more() {
    let mut bank = Bank::open_with(smallest()).await;
    let mut txn = bank.begin();
    for id in 1..=100_000 {
        bank.set(&mut txn, id, id).await.unwrap();
    }
    assert_eq!(bank.set(&mut txn, 0, 0).await, Err(Error::TooLarge));
    bank.add(&mut txn, 1, 1).await.unwrap();
    bank.commit(txn).await.unwrap();
    assert_eq!(bank.balances().len(), 100_000);
}

#[tokio::test]
async fn a_transaction_may_change_64_mib_even_with_both_images() {
    let mut bank = Bank::open_with(smallest()).await;
    let table = blob_table(&mut bank).await;
    for fill in [1, 2] {
        bank.store().flush().unwrap();
        let mut txn = bank.begin();
        for id in 0..8 {
            write_blob(&mut txn, &table, id, fill, 8 << 20).await.unwrap();
        }
        assert_eq!(write_blob(&mut txn, &table, 8, fill, 300).await, Err(Error::TooLarge));
        bank.commit(txn).await.unwrap();
    }
}

#[tokio::test]
async fn large_transactions_share_a_budget_that_small_ones_never_feel() {
    let mut bank = Bank::open_with(smallest()).await;
    let table = blob_table(&mut bank).await;
    let (mut first, mut second) = (bank.begin(), bank.begin());
    write_blob(&mut first, &table, 1, 0, 4 << 20).await.unwrap();
    assert_eq!(write_blob(&mut second, &table, 2, 0, 1 << 20).await, Err(Error::Overloaded));
    bank.put(&[(1, 11)]).await;
    drop(first);
    write_blob(&mut second, &table, 2, 0, 1 << 20).await.unwrap();
}

#[tokio::test]
async fn a_full_backlog_makes_commits_wait_and_then_refuses_them() {
    let mut bank = Bank::open_with(smallest()).await;
    let table = blob_table(&mut bank).await;
    for id in [1, 2] {
        let mut large = bank.begin();
        write_blob(&mut large, &table, id, 0, 1 << 19).await.unwrap();
        let _ = large.commit(&mut None).await.unwrap();
    }

    let (mut refused, mut patient, mut none) = (bank.begin(), bank.begin(), None);
    bank.set(&mut refused, 1, 0).await.unwrap();
    assert_eq!(refused.commit(&mut none).await.err(), Some(Error::Overloaded));
    bank.add(&mut patient, 1, 1).await.unwrap();
    let mut commit = pin!(patient.commit(&mut none));
    assert!(is_waiting(commit.as_mut()));

    bank.choose();
    let _ = commit.await.unwrap();
    bank.choose();
    assert_eq!(bank.balances()[0], (1, 11));
}
