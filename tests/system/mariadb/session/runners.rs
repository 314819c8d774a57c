//! A few threads run the transactions in place of the sessions' own. No client may be able to tell, or to hold them up.

use std::os::unix::process::ExitStatusExt;

use rustix::process::{Pid, Signal};
use synod_mysql_protocol::client::Connection;
use tokio::task::JoinSet;

use super::row_waits::outcome;
use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::{Cluster, eventually, store, wait_until};

const DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id";
const DOZE: &str = "INSERT INTO notes VALUES (1, SLEEP(600))";
const ENDLESS: &str = "BENCHMARK(1000000000000, MD5(RAND()))";
const RUNNER: &str = "(synod-run)";

async fn with_one_runner() -> Cluster {
    let cluster = mariadb(1).set("mariadb.runners=1").start().await;
    let tables = "
        CREATE TABLE accounts (id INT PRIMARY KEY, balance INT); INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0), (3, 0);
        CREATE TABLE notes (id INT PRIMARY KEY, n INT)";
    cluster.connect(1).await.query(tables).await.unwrap();
    cluster
}

async fn rides(cluster: &Cluster) -> f64 {
    cluster.metric(store(1), "synod_mariadb_runner_transactions_total").await
}

/// Sends `sql`, and gives its session and that one's ID once it has begun on a runner, and the process list shows it in `state`.
async fn stick(cluster: &Cluster, sql: &str, state: &str) -> (Connection, String) {
    eventually(sql, async || {
        let (mut session, before) = (cluster.connect(1).await, rides(cluster).await);
        let id = ask(&mut session, "SELECT CONNECTION_ID()").await;
        session.send(sql);
        session.flush().await.unwrap();
        let question = format!("SELECT state FROM information_schema.processlist WHERE id = {id}");
        wait_until(state, async || as_owner(cluster, 1, &question).await.ok().trim() == state).await;
        if rides(cluster).await > before {
            return Some((session, id));
        }
        // On a crowded machine the runner may come too late.
        as_owner(cluster, 1, &format!("KILL {id}")).await.ok();
        None
    })
    .await
}

/// The ID and the name of the server's first thread to compute for another half second.
async fn computing_thread(cluster: &Cluster) -> (Pid, String) {
    let tasks = format!("/proc/{}/task", cluster.pid(store(1)).unwrap().as_raw_nonzero());
    let mut first_ticks = std::collections::HashMap::new();
    eventually("a thread to compute", async || {
        std::fs::read_dir(&tasks).unwrap().flatten().find_map(|task| {
            let stat = std::fs::read_to_string(task.path().join("stat")).ok()?;
            let words = Vec::from_iter(stat.split(' '));
            let (id, ticks) = (Pid::from_raw(words[0].parse().ok()?)?, words[13].parse::<u32>().ok()?);
            (ticks > *first_ticks.entry(id).or_insert(ticks) + 50).then(|| (id, words[1].into()))
        })
    })
    .await
}

#[tokio::test]
async fn a_session_leaves_its_runner_before_it_writes_to_its_client() {
    let cluster = with_one_runner().await;
    let request = format!("BEGIN; {DEPOSIT} = 1; INSERT INTO notes VALUES (1, {ENDLESS})");
    let (mut session, _) = stick(&cluster, &format!("{request}; SELECT 1"), "Update").await;
    for _ in ["BEGIN", DEPOSIT] {
        session.read_packet().await.unwrap();
    }
    assert_ne!(computing_thread(&cluster).await.1, RUNNER);
}

#[tokio::test]
async fn statements_that_wait_on_runners_hold_up_no_other_and_can_be_ended() {
    let cluster = with_one_runner().await;
    let (mut holder, mut payer) = (cluster.connect(1).await, cluster.connect(1).await);
    holder.query(format!("BEGIN; {DEPOSIT} = 1; DO GET_LOCK('name', 0)")).await.unwrap();
    let patient = format!("SET STATEMENT innodb_lock_wait_timeout = 600 FOR {DEPOSIT} BETWEEN 1 AND 2");
    let (mut for_row, _) = stick(&cluster, &patient, "Updating").await;
    let (mut for_name, first) =
        stick(&cluster, "INSERT INTO notes VALUES (1, GET_LOCK('name', 600))", "User lock").await;
    let (mut killed, second) = stick(&cluster, DOZE, "User sleep").await;
    let _until_the_stop = stick(&cluster, DOZE, "User sleep").await;

    let before = rides(&cluster).await;
    wait_until("a payment on a new runner", async || {
        payer.query(format!("{DEPOSIT} = 0")).await.unwrap();
        rides(&cluster).await > before
    })
    .await;

    payer.query(format!("KILL QUERY {first}; KILL {second}")).await.unwrap();
    assert_eq!(outcome(&mut for_name).await, Some(1317));
    assert!(!killed.receive().await.is_ok_and(|it| it.error.is_none()));
    holder.query("COMMIT").await.unwrap();
    assert_eq!(outcome(&mut for_row).await, None);
    let all = "SELECT CONCAT_WS(';', GROUP_CONCAT(balance ORDER BY id), (SELECT COUNT(*) FROM notes)) FROM accounts WHERE id > 0";
    assert_eq!(ask(&mut for_name, all).await, "2,1,0;0");
    assert!(cluster.stop(store(1)).await.success());
}

#[tokio::test]
async fn readers_and_payments_of_round_trips_get_no_runner() {
    let cluster = with_one_runner().await;
    let (mut session, before) = (cluster.connect(1).await, rides(&cluster).await);
    let deposit = format!("{DEPOSIT} = 1");
    let reads = ["SELECT * FROM accounts", "SELECT * FROM accounts FOR UPDATE"];
    for statement in ["BEGIN", &deposit, "COMMIT"].repeat(20).into_iter().chain(reads.repeat(20)) {
        session.query(statement).await.unwrap();
    }
    assert!(rides(&cluster).await <= before + 1.0, "only a session's first transaction is unknown");
    wait_until("a whole transaction on a runner", async || {
        session.query(&deposit).await.unwrap();
        rides(&cluster).await > before + 1.0
    })
    .await;
}

#[tokio::test]
async fn a_session_whose_cpu_time_is_measured_gets_no_runner() {
    let cluster = with_one_runner().await;
    as_owner(&cluster, 1, "SET GLOBAL userstat = 1").await.ok();
    let (mut session, before) = (cluster.connect(1).await, rides(&cluster).await);
    for _ in 0..20 {
        session.query(format!("{DEPOSIT} = 1")).await.unwrap();
    }
    assert_eq!(rides(&cluster).await, before);
}

#[tokio::test]
async fn many_payments_that_share_a_runner_and_a_few_rows_all_count() {
    let cluster = with_one_runner().await;
    let mut payers = JoinSet::new();
    for payer in 0..48 {
        let mut session = cluster.connect(1).await;
        let (first, second) = (format!("{DEPOSIT} = 0"), format!("{DEPOSIT} = {}", payer % 3 + 1));
        let plain = format!("START TRANSACTION; {first}; {second}; COMMIT");
        let payment = if payer % 2 == 0 { plain } else { format!("BEGIN NOT ATOMIC {plain}; END") };
        payers.spawn(async move {
            for _ in 0..50 {
                session.query(&payment).await.unwrap();
            }
        });
    }
    payers.join_all().await;
    let balances = "SELECT GROUP_CONCAT(balance ORDER BY id) FROM accounts";
    assert_eq!(ask(&mut cluster.connect(1).await, balances).await, "2400,800,800,800");
    assert!(rides(&cluster).await > 1.0);
}

#[tokio::test]
async fn a_crash_on_a_runner_is_reported_with_its_statement() {
    let cluster = with_one_runner().await;
    let endless = &format!("INSERT INTO notes VALUES (1, {ENDLESS})");
    let _stuck = stick(&cluster, endless, "Update").await;
    let (runner, name) = computing_thread(&cluster).await;
    assert_eq!(name, RUNNER);
    let [server, runner] = [cluster.pid(store(1)).unwrap(), runner].map(|it| it.as_raw_nonzero().get());
    // SAFETY: the call takes only numbers. After a plain `kill`, any thread of the server could take the signal.
    assert_eq!(unsafe { libc::syscall(libc::SYS_tgkill, server, runner, libc::SIGSEGV) }, 0);
    assert_eq!(cluster.exit_status(store(1)).await.signal(), Some(Signal::SEGV.as_raw()));
    let output = cluster.output(store(1));
    assert!(output.contains("got signal 11") && output.contains(endless), "{output}");
}
