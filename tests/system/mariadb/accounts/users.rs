//! What a read-only user, or a stranger, can take from the others.

use std::time::{Duration, Instant};

use synod_mysql_protocol::client::{Connection, Options};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{ask, mariadb};
use crate::rowstore::limits::{log_in, start};
use crate::support::{Cluster, PATIENCE, store, wait_until};

async fn pay(app: &mut Connection) {
    let payment = app.query("SET innodb_lock_wait_timeout = 1000; UPDATE t SET n = n + 1");
    timeout(PATIENCE, payment).await.expect("no row stays locked").unwrap();
}

#[tokio::test]
async fn a_read_only_user_keeps_no_row_from_a_writer() {
    let cluster = start(mariadb(1)).await;
    let (mut report, mut app) = (log_in(&cluster, 1, "report").await, log_in(&cluster, 1, "app").await);
    play(&mut app, "CREATE VIEW v AS SELECT * FROM t | BEGIN | SELECT * FROM t FOR UPDATE | COMMIT").await;
    play(&mut report, "SET idle_transaction_timeout = 0").await;
    for script in [
        "BEGIN | 1142 SELECT * FROM t WHERE id = 1 FOR UPDATE | SELECT * FROM t",
        "BEGIN | 1142 SELECT * FROM v LOCK IN SHARE MODE SKIP LOCKED",
        "BEGIN | 1142 SELECT * FROM t AS a, (SELECT * FROM t LOCK IN SHARE MODE) AS b",
        "BEGIN | PREPARE s FROM 'SELECT * FROM t FOR UPDATE' | 1142 EXECUTE s",
        "COMMIT | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | BEGIN | 1142 SELECT * FROM t",
    ] {
        play(&mut report, script).await;
        pay(&mut app).await;
    }
    // These ask for no locks, and InnoDB would take some all the same.
    assert_eq!(ask(&mut report, "COMMIT; BEGIN; SET @v = (SELECT SUM(n) FROM t); SELECT @v").await, "10");
    for script in [
        "DO (SELECT SUM(n) FROM v)",
        "IF (SELECT SUM(n) FROM t) THEN DO 0; END IF",
        "SHOW TABLES WHERE (SELECT SUM(n) FROM t)",
        "PREPARE s FROM 'SET @v = (SELECT SUM(n) FROM t)' | EXECUTE s",
        "1142 SET @v = (SELECT SUM(n) FROM t FOR UPDATE)",
        "COMMIT | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | BEGIN | 1142 DO (SELECT SUM(n) FROM t)",
        "COMMIT | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | BEGIN | 1142 CHECKSUM TABLE t",
    ] {
        play(&mut report, script).await;
        play(&mut app, "SET innodb_lock_wait_timeout = 0 | UPDATE t SET n = n + 1").await;
    }
    assert_eq!(ask(&mut report, "COMMIT; SET @v = (SELECT SUM(n) FROM t); SELECT @v").await, "24");
}

/// Opens sessions until one is refused with 1040.
async fn take_all(cluster: &Cluster, user: &str) -> Vec<Connection> {
    let (options, mut sessions) = (Options { user: user.into(), ..cluster.options(1) }, Vec::new());
    loop {
        match Connection::open(&options).await {
            Ok(session) => sessions.push(session),
            Err(refusal) if refusal.code() == Some(1040) => return sessions,
            Err(refusal) => panic!("{refusal}"),
        }
        assert!(sessions.len() <= 20, "there is no limit");
    }
}

#[tokio::test]
async fn neither_strangers_nor_one_kind_of_user_take_all_connections() {
    let cluster = start(mariadb(1).set("store.max_connections=20")).await;
    let mut silent = Vec::new();
    for _ in 0..40 {
        let mut stranger = TcpStream::connect(cluster.config(1).store.sql).await.unwrap();
        stranger.read_u8().await.unwrap();
        silent.push(stranger);
    }
    let (reports, apps) = (take_all(&cluster, "report").await, take_all(&cluster, "app").await);
    assert_eq!((reports.len(), apps.len()), (10, 9));
    let dba = Options { user: "dba".into(), ..cluster.options(1) };
    wait_until("an administrator's login", async || Connection::open(&dba).await.is_ok()).await;
    drop(reports);
    wait_until("the sessions to be free again", async || take_all(&cluster, "report").await.len() == 10)
        .await;
}

#[tokio::test]
async fn wrong_passwords_are_slowed_logged_and_counted() {
    let cluster = start(mariadb(1)).await;
    let guess = async |options: Options| {
        let began = Instant::now();
        assert_eq!(Connection::open(&options).await.unwrap_err().code(), Some(1045));
        assert!(began.elapsed() >= Duration::from_millis(500));
    };
    let wrong = |user: &str| Options { user: user.into(), password: "guess".into(), ..cluster.options(1) };
    guess(wrong("app")).await;
    cluster.wait_for_output(store(1), "login denied for user \"app\" from 127.0.0.1").await;

    let began = Instant::now();
    JoinSet::from_iter((0..210).map(|_| guess(wrong("app")))).join_all().await;
    assert!(began.elapsed() >= Duration::from_secs(2), "a hundred are checked in a second");
    assert_eq!(cluster.metric(store(1), "synod_sql_denied_logins_total").await, 211.0);
    log_in(&cluster, 1, "app").await.ping().await.unwrap();
}
