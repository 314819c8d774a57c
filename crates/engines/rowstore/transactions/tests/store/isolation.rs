//! One test for each anomaly, named as in Adya's thesis where it has a name there.

use std::pin::{Pin, pin};
use std::time::Duration;

use synod_transactions::*;

use crate::bank::*;

#[tokio::test]
async fn g0_writers_of_a_row_take_turns_in_order_of_arrival() {
    let mut bank = Bank::open().await;
    let accounts = bank.accounts.clone();
    let (mut first, mut second, mut third) = (bank.begin(), bank.begin(), bank.begin());
    accounts.set(&mut first, 1, 11).await.unwrap();
    {
        let mut second_write = pin!(accounts.add(&mut second, 1, 1));
        let mut third_write = pin!(accounts.add(&mut third, 1, 1));
        assert!(is_waiting(second_write.as_mut()) && is_waiting(third_write.as_mut()));
        bank.commit(first).await.unwrap();
        assert!(is_waiting(third_write));
        second_write.await.unwrap();
    }
    bank.commit(second).await.unwrap();
    assert_eq!(accounts.lock(&mut third, 1).await, Ok(Some(12)));
}

#[tokio::test]
async fn g1a_g1b_writes_of_an_open_or_rolled_back_transaction_are_never_seen() {
    let bank = Bank::open().await;
    let mut writer = bank.begin();
    bank.set(&mut writer, 1, 101).await.unwrap();
    assert_eq!(bank.get(&mut bank.begin(), 1).await, Ok(Some(10)));
    drop(writer);
    assert_eq!(bank.lock(&mut bank.begin(), 1).await, Ok(Some(10)));
}

#[tokio::test]
async fn g1c_two_open_transactions_learn_nothing_from_each_other() {
    let bank = Bank::open().await;
    let (mut a, mut b) = (bank.begin(), bank.begin());
    bank.set(&mut a, 1, 11).await.unwrap();
    bank.set(&mut b, 2, 22).await.unwrap();
    assert_eq!(bank.all(&mut a).await, [(1, 11), (2, 20)]);
    assert_eq!(bank.all(&mut b).await, [(1, 10), (2, 22)]);
}

#[tokio::test]
async fn g_single_and_phantoms_a_snapshot_stays_as_it_was_first_read() {
    let mut bank = Bank::open().await;
    let mut reader = bank.begin();
    bank.put(&[(1, 11)]).await;
    assert_eq!(bank.get(&mut reader, 1).await, Ok(Some(11)), "taken at the first read, not at begin");
    bank.put(&[(1, 1), (2, 30), (3, 0)]).await;
    assert_eq!(bank.all(&mut reader).await, [(1, 11), (2, 20)]);
    bank.store().flush().unwrap();
    assert_eq!(bank.all(&mut reader).await, [(1, 11), (2, 20)]);
}

#[tokio::test]
async fn p4_writing_a_row_that_changed_after_the_snapshot_fails() {
    let mut bank = Bank::open().await;
    let mut late = bank.begin();
    bank.set(&mut late, 2, 0).await.unwrap();
    bank.get(&mut late, 1).await.unwrap();
    bank.put(&[(1, 11)]).await;

    assert_eq!(bank.lock(&mut late, 1).await, Ok(Some(11)));
    assert_eq!(bank.set(&mut late, 1, 11).await, Err(Error::Conflict), "even to the value it has");
    drop(late);
    assert_eq!(bank.lock(&mut bank.begin(), 2).await, Ok(Some(20)), "its locks are gone");
}

#[tokio::test]
async fn p4_is_caught_after_the_changed_rows_have_left_memory() {
    let mut bank = Bank::open_with(Options { memory_bytes: 0, ..Options::default() }).await;
    let (mut updater, mut inserter) = (bank.begin(), bank.begin());
    updater.snapshot().await.unwrap();
    inserter.snapshot().await.unwrap();
    let mut other = bank.begin();
    bank.set(&mut other, 1, 11).await.unwrap();
    bank.set(&mut other, 2, None).await.unwrap();
    bank.commit(other).await.unwrap();
    for thousand in (1000..100_000).step_by(1000).flat_map(|start| [start, start]) {
        bank.put(&(thousand..thousand + 1000).map(|id| (id, bank.log.len() as i64)).collect::<Vec<_>>())
            .await;
    }
    assert_eq!(bank.set(&mut updater, 1, 0).await, Err(Error::Conflict));
    assert_eq!(bank.set(&mut inserter, 2, 0).await, Err(Error::Conflict));
}

#[tokio::test]
async fn a_row_read_ahead_is_read_again_if_a_newer_version_has_come_and_gone() {
    let mut bank = Bank::open().await;
    let (mut early, mut late) = (bank.begin(), bank.begin());
    late.read_ahead(bank.key(3)).await.unwrap();
    early.read_ahead(bank.key(4)).await.unwrap();
    bank.put(&[(3, 30), (4, 40)]).await;
    assert_eq!(bank.lock(&mut early, 4).await, Ok(Some(40)));

    // Inserted rows leave memory once they are written and their shard is next used.
    bank.store().flush().unwrap();
    bank.put(&(10..10_000).map(|id| (id, 0)).collect::<Vec<_>>()).await;
    assert_eq!(bank.lock(&mut late, 3).await, Ok(Some(30)));
}

#[tokio::test]
async fn g2_write_skew_is_allowed_unless_the_rows_read_are_locked() {
    let mut bank = Bank::open().await;
    let (mut a, mut b) = (bank.begin(), bank.begin());
    assert_eq!(bank.all(&mut a).await, bank.all(&mut b).await);
    bank.set(&mut a, 1, 0).await.unwrap();
    bank.set(&mut b, 2, 0).await.unwrap();
    assert!(bank.commit(a).await.is_ok() && bank.commit(b).await.is_ok());

    let mut careful = bank.begin();
    assert_eq!(bank.lock(&mut careful, 3).await, Ok(None));
    assert!(would_wait(bank.set(&mut bank.begin(), 3, 1)), "a key without a row is locked too");
}

#[tokio::test]
async fn an_unchosen_version_is_built_on_at_once_but_shown_only_when_chosen() {
    let mut bank = Bank::open().await;
    let first = bank.sequence(&[(1, 11)]).await;
    assert_eq!(bank.get(&mut bank.begin(), 1).await, Ok(Some(10)));

    let mut next = bank.begin();
    assert_eq!(bank.lock(&mut next, 1).await, Ok(Some(11)));
    assert!(would_wait(next.wait_for_dependencies()) && would_wait(first.chosen()));
    let wrote_nothing = next.commit(&mut None).await.unwrap();
    assert!(wrote_nothing.id.is_none() && would_wait(wrote_nothing.chosen()));

    bank.choose();
    assert_eq!((first.chosen().await, wrote_nothing.chosen().await), (Ok(()), Ok(())));
}

#[tokio::test]
async fn otv_a_snapshot_waits_for_the_transaction_whose_row_was_locked() {
    let mut bank = Bank::open().await;
    let _ = bank.sequence(&[(1, 5), (2, 25)]).await;
    let mut txn = bank.begin();
    bank.add(&mut txn, 1, 1).await.unwrap();
    assert!(would_wait(bank.get(&mut txn, 2)), "20 would be half of the transfer");
    bank.choose();
    assert_eq!(bank.all(&mut txn).await, [(1, 6), (2, 25)]);
}

#[tokio::test]
async fn a_range_write_finds_unchosen_inserts_and_rests_on_unchosen_deletes() {
    let bank = Bank::open().await;
    let mut other = bank.begin();
    bank.set(&mut other, 1, None).await.unwrap();
    bank.set(&mut other, 3, 30).await.unwrap();
    let other = other.commit(&mut None).await.unwrap();

    let mut txn = bank.begin();
    bank.set(&mut txn, 4, 40).await.unwrap();
    let newest = txn.newest(&bank.0).await.unwrap();
    let scan = txn.scan_newest(&newest, bank.0.all(), Direction::Backward);
    bank.set(&mut txn, 0, 0).await.unwrap();
    assert_eq!(drain(scan).await.unwrap(), [(4, 40), (3, 30), (2, 20)]);
    assert_eq!(txn.rests_on(), other.position);
}

#[tokio::test]
async fn a_deadlock_of_three_equals_fails_the_last_to_wait_and_frees_the_others() {
    let bank = Bank::open().await;
    let (mut a, mut b, mut c) = (bank.begin(), bank.begin(), bank.begin());
    for (txn, id) in [(&mut a, 1), (&mut b, 2), (&mut c, 3)] {
        bank.set(txn, id, 0).await.unwrap();
    }
    let (mut a_waits, mut b_waits) = (pin!(bank.lock(&mut a, 2)), pin!(bank.lock(&mut b, 3)));
    assert!(is_waiting(a_waits.as_mut()) && is_waiting(b_waits.as_mut()));

    assert_eq!(bank.lock(&mut c, 1).await, Err(Error::Deadlock));
    drop(c);
    assert_eq!(b_waits.await, Ok(None));
    assert!(is_waiting(a_waits));
}

#[tokio::test]
async fn a_wait_that_runs_out_or_is_cancelled_leaves_no_lock_behind() {
    let bank = Bank::open().await;
    let (mut holder, mut impatient, mut cancelled) = (bank.begin(), bank.begin(), bank.begin());
    bank.lock(&mut holder, 1).await.unwrap();
    impatient.set_lock_timeout(Duration::from_millis(1));
    assert_eq!(bank.lock(&mut impatient, 1).await, Err(Error::LockTimeout));
    {
        let mut wait = pin!(bank.lock(&mut cancelled, 1));
        assert!(is_waiting(wait.as_mut()));
        drop(holder);
    }
    assert!(!would_wait(bank.lock(&mut bank.begin(), 1)));
}

#[tokio::test]
async fn a_sleeper_is_overtaken_at_most_once_and_still_counts_for_deadlocks() {
    let bank = Bank::open().await;
    let (mut holder, mut sleeper, mut overtaker) = (bank.begin(), bank.begin(), bank.begin());
    bank.lock(&mut holder, 1).await.unwrap();
    bank.lock(&mut sleeper, 2).await.unwrap();
    let mut wait = pin!(bank.lock(&mut sleeper, 1));
    assert!(is_waiting(wait.as_mut()));
    drop(holder);
    bank.lock(&mut overtaker, 1).await.unwrap();
    assert!(is_waiting(wait.as_mut()));

    assert_eq!(bank.lock(&mut overtaker, 2).await, Err(Error::Deadlock));
    drop(overtaker);
    assert!(would_wait(bank.lock(&mut bank.begin(), 1)), "this time the lock is kept for the sleeper");
    assert_eq!(wait.await, Ok(Some(10)));
}

#[tokio::test]
async fn a_sleeper_that_is_woken_and_gives_up_wakes_the_next() {
    let bank = Bank::open().await;
    let (mut holder, mut quitter, mut patient) = (bank.begin(), bank.begin(), bank.begin());
    bank.lock(&mut holder, 1).await.unwrap();
    let (mut given_up, mut wait) = (Box::pin(bank.lock(&mut quitter, 1)), pin!(bank.lock(&mut patient, 1)));
    assert!(is_waiting(Pin::new(&mut given_up)) && is_waiting(wait.as_mut()));
    drop(holder);
    drop(given_up);
    assert!(!is_waiting(wait));
}

#[tokio::test]
async fn a_failed_statement_changes_nothing_and_a_row_passed_over_is_not_held() {
    let mut bank = Bank::open().await;
    let mut txn = bank.begin();
    bank.set(&mut txn, 1, 11).await.unwrap();
    txn.start_statement();
    bank.set(&mut txn, 1, None).await.unwrap();
    bank.set(&mut txn, 1, 12).await.unwrap();
    bank.set(&mut txn, 3, 30).await.unwrap();
    txn.undo_statement();

    for id in [1, 2] {
        let lock = txn.lock(&bank.0, bank.key(id)).await.unwrap();
        txn.unlock(lock);
    }
    assert!(would_wait(bank.lock(&mut bank.begin(), 1)) && !would_wait(bank.lock(&mut bank.begin(), 2)));
    bank.commit(txn).await.unwrap();
    assert_eq!(bank.balances(), [(1, 11), (2, 20)]);
}

#[tokio::test]
async fn the_victim_of_a_deadlock_is_the_one_that_has_done_least_wherever_it_is_in_the_cycle() {
    let bank = Bank::open().await;
    let (mut medium, mut small, mut large) = (bank.begin(), bank.begin(), bank.begin());
    for (txn, ids) in [(&mut medium, 10..12), (&mut small, 20..21), (&mut large, 30..33)] {
        for id in ids {
            bank.set(txn, id, 0).await.unwrap();
        }
    }
    let mut medium_waits = Box::pin(bank.lock(&mut medium, 20));
    let mut small_waits = Box::pin(bank.lock(&mut small, 30));
    let mut large_waits = pin!(bank.lock(&mut large, 10));
    assert!(is_waiting(medium_waits.as_mut()) && is_waiting(small_waits.as_mut()));
    assert!(is_waiting(large_waits.as_mut()), "it closes the cycle, but has done most");

    assert_eq!(small_waits.await, Err(Error::Deadlock));
    drop(small);
    assert_eq!(medium_waits.await, Ok(None));
    drop(medium);
    assert_eq!(large_waits.await, Ok(None));
}
