//! A transaction that comes as one request takes its rows in the written order, however busy they are.

use synod_mysql_protocol::client::{Connection, Options};
use synod_types::MemberId;
use tokio::task::JoinSet;

use super::row_waits::{begin_wait, outcome};
use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::{Cluster, Process, wait_until};

const HOT: &str = "UPDATE accounts SET balance = balance - 5 WHERE id = 1";
const COLD: &str = "UPDATE accounts SET balance = balance + 5 WHERE id = 2";
const ENTRIES: &str = "INSERT INTO entries VALUES (1, 1, 5), (2, 2, 5)";

const TABLES: &str = "
    CREATE TABLE accounts (id INT PRIMARY KEY, balance DECIMAL(9, 2) CHECK (balance >= 0), card INT UNIQUE);
    CREATE TABLE entries (id INT PRIMARY KEY, account INT, amount DECIMAL(9, 2))";
const ROWS: &str = "
    BEGIN; DELETE FROM entries; DELETE FROM accounts; INSERT INTO accounts VALUES (1, 100, 1), (2, 100, 2), (3, 100, 3);
    INSERT INTO entries VALUES (9, 9, 9); COMMIT";

/// A cluster in which account 1 is hot, and has been waited for.
async fn with_hot_account() -> Cluster {
    let cluster = mariadb(1).start().await;
    let (mut holder, mut waiter) = (cluster.connect(1).await, cluster.connect(1).await);
    holder.query(format!("{TABLES}; {ROWS}; BEGIN; {HOT}")).await.unwrap();
    begin_wait(&cluster, &mut waiter, HOT).await;
    holder.query("ROLLBACK").await.unwrap();
    assert_eq!(outcome(&mut waiter).await, None);
    for _ in 0..40 {
        let deposits = "UPDATE accounts SET balance = balance + 1 WHERE id = 1;".repeat(25);
        holder.query(format!("BEGIN; {deposits} COMMIT")).await.unwrap();
    }
    holder.query(ROWS).await.unwrap();
    cluster
}

async fn add_clerk(cluster: &Cluster, limits: &str) -> Options {
    as_owner(cluster, 1, &format!("CREATE USER clerk {limits}; GRANT ALL ON synod.* TO clerk")).await.ok();
    Options::new(cluster.options(1).address, "clerk", "").database("synod")
}

#[tokio::test]
async fn the_statements_of_init_connect_run_as_they_are() {
    let cluster = with_hot_account().await;
    let clerk = add_clerk(&cluster, "").await;
    let is_served_after = async |statements: &str| {
        as_owner(&cluster, 1, &format!("SET GLOBAL init_connect = '{statements}'")).await.ok();
        async { Connection::open(&clerk).await?.query("DO 0").await }.await.is_ok()
    };
    assert!(is_served_after("SET @a = 1; SET @b = 2").await);
    assert!(!cluster.output(Process::Store(MemberId::new(1))).contains("cut its request short"));
    // The server does not replicate a session's changes yet, so they are refused.
    assert!(!is_served_after(&format!("BEGIN; {HOT}; {ENTRIES}; COMMIT")).await);
    assert_eq!(as_owner(&cluster, 1, "SELECT id FROM entries").await.ok(), "9\n");
}

#[tokio::test]
async fn an_hourly_limit_counts_each_statement_once() {
    let cluster = with_hot_account().await;
    let mut clerk =
        Connection::open(&add_clerk(&cluster, "WITH MAX_QUERIES_PER_HOUR 4").await).await.unwrap();
    clerk.send(format!("BEGIN; {HOT}; INSERT INTO entries VALUES (9, 1, 5); COMMIT"));
    assert_eq!(outcome(&mut clerk).await, Some(1062));
    clerk.query("ROLLBACK").await.unwrap();
}

#[tokio::test]
async fn a_waiting_request_keeps_its_id_and_hears_of_kills_and_schema_changes() {
    let cluster = with_hot_account().await;
    let (mut payer, mut other) = (cluster.connect(1).await, cluster.connect(1).await);
    let payment = format!("BEGIN; {HOT}; {COLD}; {ENTRIES}; COMMIT");
    let connection = ask(&mut payer, "SELECT CONNECTION_ID()").await;

    // While it waits for its first row, it holds no other.
    let id = ask(&mut payer, "SELECT synod_txn_id()").await;
    other.query(format!("BEGIN; {HOT}")).await.unwrap();
    begin_wait(&cluster, &mut payer, &payment).await;
    other.query(format!("{COLD}; COMMIT")).await.unwrap();
    assert_eq!(outcome(&mut payer).await, None);
    assert_eq!(ask(&mut other, &format!("SELECT synod_txn_status('{id}')")).await, "committed");

    let wait_for_table = async |payer: &mut Connection, other: &mut Connection| {
        other.query(format!("{ROWS}; LOCK TABLES entries WRITE")).await.unwrap();
        payer.send(&payment);
        payer.flush().await.unwrap();
        let state = format!("SELECT state FROM information_schema.processlist WHERE id = {connection}");
        wait_until("its wait", async || as_owner(&cluster, 1, &state).await.ok().contains("metadata lock"))
            .await;
    };
    wait_for_table(&mut payer, &mut other).await;
    other.query(format!("KILL QUERY {connection}; UNLOCK TABLES")).await.unwrap();
    assert_eq!(outcome(&mut payer).await, Some(1317));
    payer.query("ROLLBACK").await.unwrap();

    wait_for_table(&mut payer, &mut other).await;
    let trigger = "CREATE TRIGGER late BEFORE INSERT ON entries FOR EACH ROW
        SET @seen = CONCAT_WS(' ', @seen, (SELECT balance FROM accounts WHERE id = 1))";
    other.query(format!("{trigger}; UNLOCK TABLES")).await.unwrap();
    assert_eq!(outcome(&mut payer).await, None);
    assert_eq!(ask(&mut payer, "SELECT @seen").await, "95.00 95.00");
}

/// Every payment begins with account 1, so its holder is the only one who can have account 2.
#[tokio::test]
async fn a_statement_that_waits_for_no_row_finds_none_locked_out_of_order() {
    for option in ["NOWAIT", "SKIP LOCKED"] {
        let cluster = with_hot_account().await;
        let (mut payer, mut holder) = (cluster.connect(1).await, cluster.connect(1).await);
        holder.query(format!("BEGIN; {HOT}")).await.unwrap();
        payer.send(format!("BEGIN; {HOT}; {COLD}; COMMIT"));
        payer.flush().await.unwrap();
        let read = format!("DO SLEEP(0.02); SELECT COUNT(*) FROM accounts WHERE id = 2 FOR UPDATE {option}");
        assert_eq!(ask(&mut holder, &read).await, "1");
        holder.query("COMMIT").await.unwrap();
        assert_eq!(outcome(&mut payer).await, None);
    }
}

/// Every payment begins with account 1, so the clients may take the others in any order.
#[tokio::test]
async fn payments_that_cannot_deadlock_do_not() {
    const SESSIONS: u32 = 12;
    const PAYMENTS: u32 = 100;
    let (cluster, mut payers) = (with_hot_account().await, JoinSet::new());
    for number in 0..SESSIONS {
        let mut session = cluster.connect(1).await;
        payers.spawn(async move {
            for id in (0..PAYMENTS).map(|it| 10 + number * PAYMENTS + it) {
                let update =
                    |account| format!("UPDATE accounts SET balance = balance + 1 WHERE id = {account};");
                let updates = [1, 2 + id % 2, 3 - id % 2].map(update).concat();
                let payment = format!("BEGIN; {updates} INSERT INTO entries VALUES ({id}, 1, 1); COMMIT");
                for request in payment.split(|letter| letter == ';' && number % 3 == 0) {
                    session.query(request).await.unwrap();
                }
            }
        });
    }
    payers.join_all().await;
    let balances =
        ask(&mut cluster.connect(1).await, "SELECT GROUP_CONCAT(DISTINCT balance) FROM accounts").await;
    assert_eq!(balances, format!("{}.00", 100 + SESSIONS * PAYMENTS));
}
