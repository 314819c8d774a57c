//! What each client is told when its primary is deposed, or its transaction is looked up.

use std::pin::pin;
use std::time::Duration;

use synod_transactions::testing::Standalone;
use synod_transactions::*;
use synod_types::{Epoch, TxnId};

use crate::bank::*;

#[tokio::test]
async fn an_epoch_that_ends_inside_a_batch_commits_the_head_and_refuses_the_rest() {
    let bank = Bank::open().await;
    let (kept, refused) = (bank.sequence(&[(1, 11)]).await, bank.sequence(&[(1, 12), (3, 30)]).await);
    bank.term().take_batch().unwrap();
    let never_sent = bank.sequence(&[(2, 21)]).await;
    let mut saw_refused = bank.begin();
    bank.lock(&mut saw_refused, 1).await.unwrap();

    bank.term().depose();
    assert!(would_wait(kept.chosen()) && would_wait(refused.chosen()));
    assert_eq!(bank.term().settle(kept.position), Ok(2));

    assert_eq!(kept.chosen().await, Ok(()));
    assert_eq!(refused.chosen().await, Err(Error::NotPrimary));
    assert_eq!(never_sent.chosen().await, Err(Error::NotPrimary));
    assert_eq!(saw_refused.wait_for_dependencies().await, Err(Error::NotPrimary));
    assert_eq!(bank.balances(), [(1, 11), (2, 20)]);
}

#[tokio::test]
async fn a_later_epoch_reusing_a_position_does_not_commit_its_former_owner() {
    let bank = Bank::open().await;
    let mut txn = bank.begin();
    txn.set_outcome_timeout(Duration::from_millis(1));
    bank.set(&mut txn, 1, 666).await.unwrap();
    let lost = txn.commit(&mut None).await.unwrap();
    bank.term().depose();

    let next = bank.store().promote(Epoch(21));
    let mut txn = next.primary().begin();
    bank.add(&mut txn, 1, 1).await.unwrap();
    let winner = txn.commit(&mut None).await.unwrap();
    next.chosen(next.take_batch().unwrap().through().position).unwrap();

    assert_eq!((winner.position, bank.balances()[0]), (lost.position, (1, 11)));
    assert_eq!(lost.chosen().await, Err(Error::Unknown(lost.id)));
}

#[tokio::test]
async fn a_term_dropped_without_a_verdict_says_unknown_not_refused() {
    let bank = Bank::open().await;
    bank.term().depose();
    let term = bank.store().promote(Epoch(21));
    let mut txn = term.primary().begin();
    bank.set(&mut txn, 1, 11).await.unwrap();
    let commit = txn.commit(&mut None).await.unwrap();
    drop(term);
    assert_eq!(commit.chosen().await, Err(Error::Unknown(commit.id)));
}

#[tokio::test]
async fn being_deposed_ends_open_transactions_and_their_waits() {
    let mut bank = Bank::open().await;
    let accounts = bank.accounts.clone();
    let (mut holder, mut waiter) = (bank.begin(), bank.begin());
    accounts.set(&mut holder, 1, 11).await.unwrap();
    let mut wait = pin!(accounts.lock(&mut waiter, 1));
    assert!(is_waiting(wait.as_mut()));

    bank.term().depose();
    assert_eq!(wait.await, Err(Error::NotPrimary));
    assert_eq!(bank.commit(holder).await, Err(Error::NotPrimary));
    assert_eq!(bank.term().next_batch().await, None);
}

#[tokio::test]
async fn a_verdict_that_contradicts_the_primary_is_a_fault() {
    let bank = Bank::open().await;
    let unsent = bank.sequence(&[(1, 11)]).await;
    assert!(matches!(bank.term().chosen(unsent.position), Err(Error::Fault(Fault::Diverged(_)))));
    assert!(bank.term().settle(bank.store().position().previous()).is_err());
    assert!(matches!(bank.store().failed().await, Fault::Diverged(_)));
}

#[tokio::test]
async fn a_reserved_id_survives_a_rollback_and_names_the_next_commit() {
    let bank = Bank::open().await;
    let mut reservation = Some(bank.standalone.primary().reserve("app".into()).unwrap());
    let id = reservation.as_ref().map(Reservation::id);
    assert_ne!(bank.sequence(&[(2, 21)]).await.id, id);
    assert_eq!(bank.begin().commit(&mut reservation).await.unwrap().id, None);

    let mut txn = bank.begin();
    bank.set(&mut txn, 1, 10).await.unwrap();
    let commit = txn.commit(&mut reservation).await.unwrap();
    assert_eq!(commit.id, id, "though the write changed nothing");
    assert!(reservation.is_none());
    assert_eq!(bank.standalone.primary().fence(id.unwrap(), None), Some(commit.position));
}

#[tokio::test]
async fn a_fenced_session_commits_nothing_under_any_id() {
    let bank = Bank::open().await;
    let reservation = bank.standalone.primary().reserve("app".into()).unwrap();
    assert!(would_wait(reservation.fenced()));
    assert_eq!(bank.standalone.primary().fence(reservation.id(), None), Some(bank.store().position()));
    reservation.fenced().await;

    let mut reservation = Some(reservation);
    for _ in 0..2 {
        let mut txn = bank.begin();
        bank.set(&mut txn, 1, 11).await.unwrap();
        assert_eq!(txn.commit(&mut reservation).await.err(), Some(Error::Fenced));
    }
    assert_eq!(bank.term().take_batch(), None);
}

#[tokio::test]
async fn an_id_fenced_before_it_was_handed_out_is_skipped() {
    let bank = Bank::open().await;
    let (primary, last) = (bank.standalone.primary(), bank.store().applied().id.number);
    let id = |number| TxnId { epoch: Standalone::EPOCH, number };
    assert!(primary.fence(id(last + 1), None).is_some() && primary.fence(id(u64::MAX), None).is_some());
    assert_eq!(primary.fence(TxnId { epoch: Epoch(21), number: 1 }, None), None);
    assert_eq!(bank.sequence(&[(1, 11)]).await.id, Some(id(last + 2)));
}

#[tokio::test]
async fn range_writes_do_not_cut_what_goes_to_the_log_into_small_batches() {
    let mut bank = Bank::open().await;
    let batches = bank.log.len();
    for balance in 11..=20 {
        let _ = bank.sequence(&[(1, balance)]).await;
        bank.begin().newest(&bank.0).await.unwrap();
    }
    bank.choose();
    assert_eq!((bank.log.len() - batches, bank.balances()[0]), (1, (1, 20)));
}
