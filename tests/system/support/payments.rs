//! Payments that go on in the background through the router, and the check that none was lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_mysql_protocol::client::{Connection, Options};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{BACKGROUND, Cluster, PATIENCE, wait_until};

const ACCOUNTS: i64 = 100;
/// After this long without an answer, a payer counts the outcome as unknown and reconnects.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// Between a payer's payments. Unpaced, they would starve the other tests on a small machine.
const PAUSE: Duration = Duration::from_millis(2);

/// What the payers were told.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    /// Payments that were acknowledged.
    pub acknowledged: BTreeSet<i64>,
    /// Payments that were said not to be committed.
    pub refused: BTreeSet<i64>,
    /// Payments that met error 1180, a lost connection or silence.
    pub unknown: BTreeSet<i64>,
    /// The longest time between two acknowledgements.
    pub longest_gap: Duration,
    last_acknowledged: Option<Instant>,
    issued: i64,
    expects_errors: bool,
}

/// Payers at work. They stop when this is dropped.
pub struct Payments {
    ledger: Arc<Mutex<Ledger>>,
    is_over: Arc<AtomicBool>,
    payers: JoinSet<()>,
}

impl Cluster {
    /// Creates the tables `accounts` and `payments`, and returns once payments flow. Once a cluster.
    pub async fn pay(&self) -> Payments {
        self.pay_with(4, 0).await
    }

    /// As [`pay`](Self::pay), with that many payers, and a memo of that many bytes in each payment.
    pub async fn pay_with(&self, payers: usize, memo_bytes: usize) -> Payments {
        let accounts: Vec<String> = (0..ACCOUNTS).map(|id| format!("({id}, 0)")).collect();
        self.write(&format!(
            "CREATE TABLE IF NOT EXISTS accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL);
             CREATE TABLE IF NOT EXISTS payments (id BIGINT PRIMARY KEY, memo LONGTEXT);
             BEGIN; DELETE FROM accounts; INSERT INTO accounts VALUES {}; COMMIT",
            accounts.join(", ")
        ))
        .await;
        let mut payments =
            Payments { ledger: Arc::default(), is_over: Arc::default(), payers: JoinSet::new() };
        for _ in 0..payers {
            let payer =
                pay(self.router_options(), memo_bytes, payments.ledger.clone(), payments.is_over.clone());
            payments.payers.spawn_on(payer, BACKGROUND.handle());
        }
        payments.wait_for_more(1).await;
        payments
    }
}

impl Payments {
    /// How many have been acknowledged.
    pub fn count(&self) -> usize {
        self.ledger.lock().acknowledged.len()
    }

    /// Waits until that many more have been acknowledged.
    pub async fn wait_for_more(&self, count: usize) {
        let goal = self.count() + count;
        wait_until(&format!("{count} more payments"), async || self.count() >= goal).await;
    }

    /// What the payers have been told so far.
    pub fn so_far(&self) -> Ledger {
        self.ledger.lock().clone()
    }

    /// From now on any error counts as a refusal, because the test is about to take a table away.
    pub fn expect_errors(&self) {
        self.ledger.lock().expects_errors = true;
    }

    /// Lets each payer finish the payment in hand, and stops.
    pub async fn finish(self) -> Ledger {
        self.is_over.store(true, Relaxed);
        self.payers.join_all().await;
        self.ledger.lock().clone()
    }
}

impl Ledger {
    /// [`check_member`](Self::check_member) for every member, and `synod verify`. All must be running.
    pub async fn check(&self, cluster: &Cluster) {
        for member in cluster.members() {
            self.check_member(cluster, member).await;
        }
        cluster.wait_until_settled().await;
        cluster.synod("verify").await.ok();
    }

    /// Asserts that a member has every acknowledged payment, no refused one, and balances to match.
    pub async fn check_member(&self, cluster: &Cluster, member: u8) {
        let engine = cluster.engine(member);
        let settings = format!("{}; {}", engine.read_latest, (engine.limit_waits)(PATIENCE));
        let sql =
            format!("{settings}; BEGIN; SELECT id, balance FROM accounts; SELECT id FROM payments; COMMIT");
        let response = super::eventually(&format!("member {member} to read the books"), async || {
            let response = cluster.connect(member).await.query_all(&sql).await.ok()?;
            match &response.error {
                Some(error) if matches!(error.code, 1040 | 1205 | 1290) => None,
                Some(error) => panic!("member {member} cannot read the books: {error}"),
                None => Some(response),
            }
        })
        .await;
        let rows = |reply: usize| response.replies[reply].text().into_iter();
        let number = |text: &String| text.parse::<i64>().unwrap();
        let balances: BTreeMap<i64, i64> = rows(3).map(|row| (number(&row[0]), number(&row[1]))).collect();
        let present: BTreeSet<i64> = rows(4).map(|row| number(&row[0])).collect();

        let lost: Vec<_> = self.acknowledged.difference(&present).collect();
        assert!(lost.is_empty(), "member {member} lacks acknowledged payments {lost:?}");
        let undead: Vec<_> = self.refused.intersection(&present).collect();
        assert!(undead.is_empty(), "member {member} has refused payments {undead:?}");
        let mut expected: BTreeMap<i64, i64> = (0..ACCOUNTS).map(|account| (account, 0)).collect();
        for (account, change) in present.into_iter().flat_map(changes) {
            *expected.entry(account).or_default() += change;
        }
        assert_eq!(balances, expected, "member {member}'s balances are not the sum of its payments");
    }

    fn acknowledge(&mut self, id: i64) {
        self.acknowledged.insert(id);
        if let Some(last) = self.last_acknowledged.replace(Instant::now()) {
            self.longest_gap = self.longest_gap.max(last.elapsed());
        }
    }
}

/// What a payment does to two balances, lower account first so that payers never deadlock.
fn changes(id: i64) -> [(i64, i64); 2] {
    let (payer, amount) = (id % ACCOUNTS, 1 + id % 97);
    let payee = (payer + 1 + id / ACCOUNTS % (ACCOUNTS - 1)) % ACCOUNTS;
    let mut changes = [(payer, -amount), (payee, amount)];
    changes.sort();
    changes
}

async fn pay(options: Options, memo_bytes: usize, ledger: Arc<Mutex<Ledger>>, is_over: Arc<AtomicBool>) {
    use rand::distr::{Alphanumeric, SampleString};
    let mut session: Option<Connection> = None;
    while !is_over.load(Relaxed) {
        sleep(PAUSE).await;
        let Some(mut connection) = session.take() else {
            session = timeout(ANSWER_WITHIN, Connection::open(&options)).await.ok().and_then(Result::ok);
            continue;
        };
        let id = {
            let mut ledger = ledger.lock();
            ledger.issued += 1;
            ledger.issued
        };
        let update =
            |(account, by)| format!("UPDATE accounts SET balance = balance + {by} WHERE id = {account}");
        let ([first, second], memo) =
            (changes(id).map(update), Alphanumeric.sample_string(&mut rand::rng(), memo_bytes));
        let sql = format!("BEGIN; {first}; {second}; INSERT INTO payments VALUES ({id}, '{memo}'); COMMIT");
        match timeout(ANSWER_WITHIN, connection.query(sql))
            .await
            .map(|answer| answer.map_err(|e| (e.code(), e)))
        {
            Ok(Ok(_)) => {
                ledger.lock().acknowledge(id);
                session = Some(connection);
            }
            Ok(Err((Some(1020 | 1040 | 1205 | 1213 | 1290), _))) => drop(ledger.lock().refused.insert(id)),
            Ok(Err((None | Some(1180), _))) | Err(_) => drop(ledger.lock().unknown.insert(id)),
            Ok(Err(_)) if ledger.lock().expects_errors => drop(ledger.lock().refused.insert(id)),
            Ok(Err((_, error))) => panic!("payment {id}: {error}"),
        }
    }
}
