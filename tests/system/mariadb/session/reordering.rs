//! A transaction that comes as one request updates its hottest rows last. No client may be able to tell.

use std::ops::Sub;

use synod_mysql_protocol::client::{Connection, Options, Tls};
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
    CREATE TABLE entries (id INT PRIMARY KEY, account INT, amount DECIMAL(9, 2));
    CREATE TABLE children (id INT PRIMARY KEY, account INT REFERENCES accounts (id));
    CREATE TABLE numbered (id INT PRIMARY KEY AUTO_INCREMENT);
    CREATE TABLE dated (id INT PRIMARY KEY, at DATETIME(6) DEFAULT NOW(6));
    CREATE TABLE counted (id INT PRIMARY KEY, n INT DEFAULT (RAND()));
    CREATE TABLE watched (id INT PRIMARY KEY);
    CREATE TRIGGER watch BEFORE INSERT ON watched FOR EACH ROW SET @seen = (SELECT balance FROM accounts WHERE id = 1);
    CREATE VIEW shown AS SELECT * FROM watched";
const ROWS: &str = "
    BEGIN; DELETE FROM entries; DELETE FROM children; DELETE FROM numbered; DELETE FROM dated; DELETE FROM counted;
    DELETE FROM watched; DELETE FROM accounts; INSERT INTO accounts VALUES (1, 100, 1), (2, 100, 2), (3, 100, 3);
    INSERT INTO entries VALUES (9, 9, 9); COMMIT";

/// How many requests were reordered, and how many of those were then run as they came.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Counts(f64, f64);

const UNTOUCHED: Counts = Counts(0.0, 0.0);
const REORDERED: Counts = Counts(1.0, 0.0);
const REPEATED: Counts = Counts(1.0, 1.0);

impl Sub for Counts {
    type Output = Self;

    fn sub(self, before: Self) -> Self {
        Self(self.0 - before.0, self.1 - before.1)
    }
}

async fn counts(cluster: &Cluster) -> Counts {
    let count = async |kind| {
        cluster
            .metric(Process::Store(MemberId::new(1)), &format!("synod_mariadb_{kind}_requests_total"))
            .await
    };
    Counts(count("reordered").await, count("repeated").await)
}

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

/// All that a new session can learn of `request`, down to the bytes of its OKs.
async fn observe(cluster: &Cluster, setting: &str, request: &str) -> Vec<String> {
    const MORE_RESULTS: u8 = 8;
    let tls = Tls::trusting(&std::fs::read(cluster.config(1).tls.unwrap().ca).unwrap()).unwrap();
    let (mut session, mut seen) = (Connection::open(&cluster.options(1).tls(tls)).await.unwrap(), Vec::new());
    session.query(format!("{ROWS}; {setting}")).await.unwrap();
    session.send(request);
    loop {
        let packet = session.read_packet().await;
        seen.push(format!("{packet:?}"));
        if !packet.is_ok_and(|it| it[3] & MORE_RESULTS != 0) {
            break;
        }
    }
    let questions =
        "SELECT ROW_COUNT(), LAST_INSERT_ID(), @seen, @@in_transaction, @@innodb_lock_wait_timeout;
        SHOW WARNINGS; SELECT * FROM accounts; SELECT * FROM entries; SELECT * FROM children; ROLLBACK";
    let answers = session.query_all(questions).await.unwrap();
    assert_eq!(answers.error, None);
    seen.extend(answers.replies.iter().map(|it| format!("{:?}", it.text())));
    seen
}

/// A session that has a temporary table is never reordered.
async fn assert_alike(cluster: &Cluster, setting: &str, request: &str, expected: Counts) {
    let before = counts(cluster).await;
    let as_it_came =
        observe(cluster, &format!("CREATE TEMPORARY TABLE own (n INT); {setting}"), request).await;
    assert_eq!(counts(cluster).await, before);
    assert_eq!(observe(cluster, setting, request).await, as_it_came, "{setting}; {request}");
    assert_eq!(counts(cluster).await - before, expected, "{setting}; {request}");
}

#[tokio::test]
async fn a_reordered_request_is_answered_as_it_came() {
    let cluster = with_hot_account().await;
    let (duplicate, overdraft) = ("INSERT INTO entries VALUES (9, 1, 5)", HOT.replace('5', "500"));
    for (statements, expected) in [
        (&[HOT, COLD, ENTRIES][..], REORDERED),
        (&[ENTRIES, HOT, COLD], REORDERED),
        (&[HOT, COLD, ENTRIES, "INSERT INTO watched VALUES (1)", duplicate], REORDERED),
        (&[HOT, COLD, "INSERT INTO children VALUES (1, 7)"], REORDERED),
        (&[HOT, COLD, duplicate], REPEATED),
        (&[&overdraft, COLD, ENTRIES], REPEATED),
        (&[&overdraft, duplicate], REPEATED),
        (&[HOT, "INSERT INTO entries (nothing) VALUES (1)"], REPEATED),
        (&[HOT, "INSERT INTO entries (order) VALUES (1)"], REPEATED),
        (&[HOT, "INSERT INTO entries VALUES (1, 1, 0.001)"], REPEATED),
        (&[&HOT.replace('5', "0.001"), ENTRIES], REPEATED),
        (&[&format!("{HOT} AND balance >= 500"), ENTRIES], REPEATED),
        (&[HOT, "INSERT INTO watched VALUES (1)"], UNTOUCHED),
        (&[HOT, "INSERT INTO shown VALUES (1)"], UNTOUCHED),
        (&[HOT, "INSERT INTO children VALUES (1, 1)"], UNTOUCHED),
        (&[HOT, "INSERT INTO numbered VALUES (1)"], UNTOUCHED),
        (&[HOT, "INSERT INTO dated (id) VALUES (1)"], UNTOUCHED),
        (&[&overdraft, "INSERT INTO counted (id) VALUES (1)"], UNTOUCHED),
        (
            &["UPDATE accounts SET card = 2 WHERE id = 1", "UPDATE accounts SET card = 7 WHERE id = 2"],
            UNTOUCHED,
        ),
    ] {
        assert_alike(&cluster, "DO 0", &format!("BEGIN; {}; COMMIT", statements.join("; ")), expected).await;
    }
    let failing = format!("{HOT}; {duplicate}; COMMIT");
    for (setting, begin, expected) in [
        ("SET autocommit = 0; COMMIT", "", REPEATED),
        ("DO 0", "", UNTOUCHED),
        ("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN;", REPEATED),
        ("SET innodb_lock_wait_timeout = 7", "START TRANSACTION;", REPEATED),
        ("SET TRANSACTION READ ONLY", "BEGIN;", UNTOUCHED),
        ("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN;", UNTOUCHED),
        ("SET completion_type = CHAIN", "BEGIN;", UNTOUCHED),
        ("SET session_track_transaction_info = CHARACTERISTICS", "BEGIN;", UNTOUCHED),
        ("SET autocommit = 0; SAVEPOINT kept", "", UNTOUCHED),
        (&format!("SET autocommit = 0; {COLD}"), "", UNTOUCHED),
        (&format!("BEGIN; {COLD}"), "BEGIN;", UNTOUCHED),
        ("DO synod_txn_id()", "BEGIN;", REPEATED),
    ] {
        assert_alike(&cluster, setting, &format!("{begin} {failing}"), expected).await;
    }
}

#[tokio::test]
async fn a_request_that_commits_on_its_way_is_reordered_only_before_that() {
    let cluster = with_hot_account().await;
    for (setting, start, expected) in [
        ("DO 0", format!("BEGIN; {COLD}; BEGIN"), UNTOUCHED),
        ("SET autocommit = 0; COMMIT", format!("{COLD}; START TRANSACTION"), UNTOUCHED),
        ("DO 0", format!("BEGIN; {HOT}; {COLD}; {COLD}; BEGIN"), REORDERED),
        ("DO 0", format!("BEGIN; {HOT}; {COLD}; COMMIT; BEGIN"), REORDERED),
    ] {
        let request = format!("{start}; {HOT}; INSERT INTO entries VALUES (9, 1, 5); COMMIT");
        assert_alike(&cluster, setting, &request, expected).await;
    }
}

#[tokio::test]
async fn row_count_tells_of_the_statement_that_the_client_has_put_before_it() {
    let cluster = with_hot_account().await;
    for reader in [
        "SET @seen = ROW_COUNT()",
        "GET DIAGNOSTICS @seen = ROW_COUNT",
        "INSERT INTO entries VALUES (3, ROW_COUNT(), 0)",
    ] {
        let request = format!("BEGIN; {HOT}; {COLD}; {ENTRIES}; {reader}; COMMIT");
        assert_alike(&cluster, "DO 0", &request, REORDERED).await;
    }
}

/// An update's OK is longest in Georgian.
#[tokio::test]
async fn the_longest_answers_are_put_in_order_too() {
    let request = format!("BEGIN; {HOT}; {} COMMIT", format!("{COLD};").repeat(30));
    assert_alike(&with_hot_account().await, "SET lc_messages = ka_GE", &request, REORDERED).await;
}

async fn add_clerk(cluster: &Cluster, limits: &str) -> Options {
    as_owner(cluster, 1, &format!("CREATE USER clerk {limits}; GRANT ALL ON synod.* TO clerk")).await.ok();
    Options::new(cluster.options(1).address, "clerk", "").database("synod")
}

#[tokio::test]
async fn the_statements_of_init_connect_run_as_they_are() {
    let cluster = with_hot_account().await;
    let (clerk, before) = (add_clerk(&cluster, "").await, counts(&cluster).await);
    let is_served_after = async |statements: &str| {
        as_owner(&cluster, 1, &format!("SET GLOBAL init_connect = '{statements}'")).await.ok();
        async { Connection::open(&clerk).await?.query("DO 0").await }.await.is_ok()
    };
    assert!(is_served_after("SET @a = 1; SET @b = 2").await);
    assert!(!cluster.output(Process::Store(MemberId::new(1))).contains("cut its request short"));
    // The server does not replicate a session's changes yet, so they are refused.
    assert!(!is_served_after(&format!("BEGIN; {HOT}; {ENTRIES}; COMMIT")).await);
    assert_eq!(counts(&cluster).await, before);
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
async fn a_reordered_request_keeps_its_id_and_hears_of_kills_and_schema_changes() {
    let cluster = with_hot_account().await;
    let (mut payer, mut other) = (cluster.connect(1).await, cluster.connect(1).await);
    let payment = format!("BEGIN; {HOT}; {COLD}; {ENTRIES}; COMMIT");
    let connection = ask(&mut payer, "SELECT CONNECTION_ID()").await;

    // While it waits for its first row, it holds no other.
    let id = ask(&mut payer, "SELECT synod_txn_id()").await;
    other.query(format!("BEGIN; {HOT}")).await.unwrap();
    let before = counts(&cluster).await;
    begin_wait(&cluster, &mut payer, &payment).await;
    other.query(format!("{COLD}; COMMIT")).await.unwrap();
    assert_eq!((outcome(&mut payer).await, counts(&cluster).await - before), (None, REPEATED));
    assert_eq!(ask(&mut other, &format!("SELECT synod_txn_status('{id}')")).await, "committed");

    let wait_for_table = async |payer: &mut Connection, other: &mut Connection| {
        other.query(format!("{ROWS}; LOCK TABLES entries WRITE")).await.unwrap();
        let before = counts(&cluster).await;
        payer.send(&payment);
        payer.flush().await.unwrap();
        let state = format!("SELECT state FROM information_schema.processlist WHERE id = {connection}");
        wait_until("its wait", async || as_owner(&cluster, 1, &state).await.ok().contains("metadata lock"))
            .await;
        before
    };
    let before = wait_for_table(&mut payer, &mut other).await;
    other.query(format!("KILL QUERY {connection}; UNLOCK TABLES")).await.unwrap();
    assert_eq!((outcome(&mut payer).await, counts(&cluster).await - before), (Some(1317), REPEATED));
    payer.query("ROLLBACK").await.unwrap();

    // An abort by a schema change is no kill.
    let before = wait_for_table(&mut payer, &mut other).await;
    as_owner(&cluster, 1, "ALTER TABLE accounts COMMENT 'new'").await.ok();
    other.query("UNLOCK TABLES").await.unwrap();
    assert_eq!((outcome(&mut payer).await, counts(&cluster).await - before), (None, REPEATED));

    let before = wait_for_table(&mut payer, &mut other).await;
    let trigger = "CREATE TRIGGER late BEFORE INSERT ON entries FOR EACH ROW
        SET @seen = CONCAT_WS(' ', @seen, (SELECT balance FROM accounts WHERE id = 1))";
    other.query(format!("{trigger}; UNLOCK TABLES")).await.unwrap();
    assert_eq!(outcome(&mut payer).await, None);
    assert_eq!(ask(&mut payer, "SELECT @seen").await, "95.00 95.00");
    assert_eq!(counts(&cluster).await - before, REPEATED);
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
        // The request has account 2 for only 50 ms. On a slow machine this may miss those, and then shows nothing.
        let read = format!("DO SLEEP(0.02); SELECT COUNT(*) FROM accounts WHERE id = 2 FOR UPDATE {option}");
        assert_eq!(ask(&mut holder, &read).await, "1");
        holder.query("COMMIT").await.unwrap();
        assert_eq!(outcome(&mut payer).await, None);
        assert_alike(&cluster, "DO 0", &format!("BEGIN; {HOT}; {COLD}; COMMIT"), UNTOUCHED).await;
    }
}

/// Every payment begins with account 1, so the clients may take the others in any order.
#[tokio::test]
async fn payments_that_cannot_deadlock_do_not_when_some_are_reordered() {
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
    let Counts(reordered, repeated) = counts(&cluster).await;
    assert!(reordered > repeated);
}
