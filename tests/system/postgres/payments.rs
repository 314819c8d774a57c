//! Payments through the router, each under an ID that its client has asked for.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::support::{Session, read_everywhere};
use crate::support::{Cluster, eventually, wait_until};

const CLIENTS: usize = 6;
const ACCOUNTS: u64 = 20;

#[derive(Default)]
struct Record {
    next: AtomicU64,
    is_over: AtomicBool,
    acknowledged: Mutex<BTreeSet<u64>>,
    /// Each with its ID.
    unanswered: Mutex<Vec<(u64, String)>>,
}

pub struct Payments {
    record: Arc<Record>,
    clients: JoinSet<()>,
}

impl Payments {
    pub async fn start(cluster: &Cluster) -> Self {
        let schema = format!(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
             INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS}), 0;
             CREATE TABLE payments (id bigint PRIMARY KEY, payer int NOT NULL)"
        );
        Session::on_primary(cluster).await.run(&schema).await;
        let mut payments = Self { record: Arc::default(), clients: JoinSet::new() };
        for _ in 0..CLIENTS {
            payments.clients.spawn(pay(cluster.ports.router(), payments.record.clone()));
        }
        payments.wait_for_more(50).await;
        payments
    }

    pub async fn wait_for_more(&self, count: usize) {
        let goal = self.record.acknowledged.lock().len() + count;
        wait_until("more payments", async || self.record.acknowledged.lock().len() >= goal).await;
    }

    /// Asserts that every member has exactly the payments that were acknowledged or that a lookup calls committed, and
    /// balances to match. Returns how many had to be looked up.
    pub async fn check(self, cluster: &Cluster) -> usize {
        self.record.is_over.store(true, SeqCst);
        self.clients.join_all().await;
        let mut committed = self.record.acknowledged.lock().clone();
        let unanswered = self.record.unanswered.lock().clone();
        let session = Session::on_primary(cluster).await;
        for (payment, id) in &unanswered {
            let status = eventually("an outcome", async || {
                Some(session.status_of(id).await).filter(|it| it != "pending")
            })
            .await;
            assert!(
                status == "aborted" || (status == "committed" && committed.insert(*payment)),
                "{id} is {status}"
            );
        }
        let stored = read_everywhere(cluster, "SELECT id FROM payments ORDER BY id").await;
        assert_eq!(BTreeSet::from_iter(stored.iter().map(|id| id.parse().unwrap())), committed);
        let paid_by = |payer| committed.iter().filter(|&payment| payer_of(*payment) == payer).count() as i64;
        let balances =
            [committed.len() as i64].into_iter().chain((1..=ACCOUNTS).map(|payer| -paid_by(payer)));
        let stored = read_everywhere(cluster, "SELECT balance FROM accounts ORDER BY id").await;
        assert_eq!(stored, Vec::from_iter(balances.map(|balance| balance.to_string())));
        unanswered.len()
    }
}

fn payer_of(payment: u64) -> u64 {
    1 + payment % ACCOUNTS
}

/// Everybody pays account 0, so each payment builds on others that may not be chosen yet.
async fn pay(router: SocketAddr, record: Arc<Record>) {
    while !record.is_over.load(SeqCst) {
        let Ok(session) = Session::open(router).await else {
            tokio::time::sleep(Duration::from_millis(20)).await;
            continue;
        };
        let mut last = session.try_run("SELECT synod_txn_id()").await;
        while let (Ok([id]), false) =
            (last.as_deref().map(|rows| [rows[0].clone()]), record.is_over.load(SeqCst))
        {
            let payment = record.next.fetch_add(1, SeqCst);
            let payer = payer_of(payment);
            let sql = format!(
                "BEGIN; INSERT INTO payments VALUES ({payment}, {payer});
                 UPDATE accounts SET balance = balance - 1 WHERE id = {payer};
                 UPDATE accounts SET balance = balance + 1 WHERE id = 0; COMMIT; SELECT synod_txn_id()"
            );
            last = session.try_run(&sql).await;
            match last {
                Ok(_) => drop(record.acknowledged.lock().insert(payment)),
                Err(_) => record.unanswered.lock().push((payment, id)),
            }
        }
    }
}
