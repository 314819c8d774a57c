//! A cluster follows the running server that it adopts, and takes over from it.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::time::Duration;

use synod_mysql_protocol::client::{Connection, Options};
use tokio::process::{Child, Command};
use tokio::task::{JoinHandle, JoinSet};

use crate::mariadb::schema::provisional::{position, status_of};
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::*;

/// The application's account ignores `read_only`. A payment that is applied twice, or whose trigger fires again, leaves a trace.
const LEDGER: &str = "CREATE USER app, mover; GRANT ALL ON *.* TO app, mover WITH GRANT OPTION;
    CREATE DATABASE synod; USE synod; CREATE TABLE 0gate (id INT KEY);
    CREATE TABLE accounts (id INT PRIMARY KEY, balance INT); INSERT accounts SELECT seq, 0 FROM seq_0_to_9;
    CREATE TABLE payments (id INT PRIMARY KEY, account INT REFERENCES accounts (id) ON DELETE CASCADE);
    CREATE TABLE trail (id SERIAL PRIMARY KEY, payment INT);
    CREATE TRIGGER noted AFTER INSERT ON payments FOR EACH ROW INSERT trail (payment) VALUES (NEW.id)";

async fn old_server() -> OrdinaryServer {
    OrdinaryServer::start_with(None, &["--log-bin=old", "--binlog-format=ROW"], LEDGER).await
}

async fn session_on(old: &OrdinaryServer) -> Connection {
    let options = Options::new(old.options().address, "mover", "").database(DATABASE);
    eventually("the old server", async || Connection::open(&options).await.ok()).await
}

async fn adopt(old: &OrdinaryServer, members: u8) -> Cluster {
    adopt_with(old, mariadb(members)).await
}

async fn adopt_with(old: &OrdinaryServer, setup: Setup) -> Cluster {
    let backup = old.back_up("backup").await;
    let cluster = setup.options(&["--adopt", backup.to_str().unwrap(), "--follow"]).create();
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.wait_until_settled().await;
    cluster
}

async fn as_follower(cluster: &Cluster) -> Connection {
    let password = std::fs::read_to_string(cluster.folder.follower_password_file()).unwrap();
    let address = cluster.folder.address(store(cluster.primary().await)).unwrap().to_string();
    Connection::open(&Options::new(address, "synod_follower", password.trim())).await.unwrap()
}

fn line(command: &str, cluster: &Cluster, old: &OrdinaryServer) -> String {
    format!("{command} --dir {} --server {} --user mover", cluster.folder, old.options().address)
}

fn spawn(line: String) -> Child {
    Command::new(BINARY).args(line.split(' ')).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

async fn session_of(user: &str, old: &OrdinaryServer) -> Connection {
    Connection::open(&Options::new(old.options().address, user, "").database(DATABASE)).await.unwrap()
}

async fn wait_for_waiters(server: &mut Connection, count: &str) {
    let query = "SELECT COUNT(*) FROM information_schema.processlist WHERE state LIKE '%metadata lock'";
    wait_until("a wait for a table", async || ask(server, query).await == count).await;
}

/// A cut-over begins by ending all sessions. This has `start` run one, and gives it with a later session that has sent `lock`
/// before any row was compared.
async fn cut_over_behind<T>(
    cluster: &Cluster,
    old: &OrdinaryServer,
    lock: &str,
    start: impl FnOnce(String) -> T,
) -> (T, Connection) {
    let mut gate = as_follower(cluster).await;
    gate.query("LOCK TABLES synod.0gate WRITE").await.unwrap();
    let cut_over = start(line("cut-over", cluster, old));
    wait_for_waiters(&mut gate, "1").await;
    let mut holder = session_of("app", old).await;
    holder.query(lock).await.unwrap();
    (cut_over, holder)
}

fn in_background(line: String) -> JoinHandle<Run> {
    tokio::spawn(async move { synod(&line).await })
}

/// Pays until its account is locked, and returns the payments that were acknowledged.
async fn pay(address: String, first: u32) -> BTreeSet<u32> {
    let (options, mut ids) = (Options::new(address, "app", "").database(DATABASE), first..);
    let mut acknowledged = BTreeSet::new();
    loop {
        let mut session = match Connection::open(&options).await {
            Ok(session) => session,
            Err(error) if error.code() == Some(4151) => return acknowledged,
            Err(_) => continue,
        };
        for id in &mut ids {
            let payment = format!(
                "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = {id} % 10;
                 INSERT payments VALUES ({id}, {id} % 10); COMMIT"
            );
            if session.query(payment).await.is_err() {
                break;
            }
            acknowledged.insert(id);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

async fn wait_for_more_payments(cluster: &Cluster) {
    let count =
        async || cluster.write("SELECT COUNT(*) FROM payments").await.text()[0][0].parse::<u32>().unwrap();
    let before = count().await;
    wait_until("the cluster to get more payments", async || count().await > before + 50).await;
}

async fn wait_until_same(cluster: &Cluster, old: &mut Connection, query: &str) {
    wait_until(query, async || {
        let status = old.query("SHOW SLAVE STATUS").await.unwrap().text();
        assert!(status.iter().all(|it| it[10] != "No" && it[11] != "No"), "a thread has stopped: {status:?}");
        ask(old, query).await == cluster.write(query).await.text()[0][0]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_payment_moves_once_through_failovers_and_the_old_server_is_a_way_back() {
    let mut old = old_server().await;
    let payers = JoinSet::from_iter((0..4).map(|it| pay(old.options().address, it * 100_000_000)));
    let cluster = adopt(&old, 3).await;
    let mut followers = [(); 2].map(|()| spawn(line("follow", &cluster, &old)));
    wait_for_more_payments(&cluster).await;

    let killed = cluster.primary().await;
    session_on(&old).await.query("ALTER TABLE trail ADD memo INT; FLUSH BINARY LOGS").await.unwrap();
    cluster.kill_member(killed);
    wait_for_more_payments(&cluster).await;
    cluster.restart_member(killed).await;
    cluster.wait_until_settled().await;
    followers[0].kill().await.unwrap();
    let frozen = cluster.primary().await;
    cluster.freeze(log(frozen));
    cluster.primary_other_than(frozen).await;
    cluster.wake(log(frozen));
    wait_for_more_payments(&cluster).await;
    assert_eq!(
        error_of(&mut cluster.connect_primary().await, "INSERT accounts VALUES (77, 1)").await,
        Some(1290)
    );

    println!("{}", synod(&line("cut-over", &cluster, &old)).await.ok());
    let acknowledged = BTreeSet::from_iter(payers.join_all().await.into_iter().flatten());
    let moved = cluster.write("SELECT id FROM payments").await.text().concat();
    assert!(BTreeSet::from_iter(moved.iter().map(|id| id.parse().unwrap())).is_superset(&acknowledged));
    let books = "SELECT CONCAT_WS(' ', SUM(balance), (SELECT COUNT(*) FROM trail)) FROM accounts";
    assert_eq!(cluster.write(books).await.text(), [[format!("{0} {0}", moved.len())]]);
    assert!(eventually("the follower to end", async || followers[1].try_wait().unwrap()).await.success());

    let mut session = session_on(&old).await;
    assert_eq!(ask(&mut session, books).await, format!("{0} {0}", moved.len()));
    assert_eq!(error_of(&mut session, "DELETE FROM trail").await, Some(1142));
    assert_eq!(error_of(&mut session, "UPDATE mysql.event SET comment = ''").await, Some(1792));
    cluster.write("INSERT IGNORE payments VALUES (-1, 1)").await;
    let way_back = format!(
        "SET GLOBAL tx_read_only = OFF; SET tx_read_only = OFF;
         CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = {}, MASTER_USER = '{USER}',
         MASTER_PASSWORD = '{PASSWORD}', MASTER_CONNECT_RETRY = 1, MASTER_USE_GTID = slave_pos; START SLAVE",
        cluster.ports.binlog().port()
    );
    session.query(way_back).await.unwrap();
    wait_until_same(&cluster, &mut session, books).await;

    old.restart().await;
    let (mut session, app) = (session_on(&old).await, Options::new(old.options().address, "app", ""));
    assert_eq!(Connection::open(&app).await.unwrap_err().code(), Some(4151));
    for write in ["INSERT accounts VALUES (77, 1)", "DELETE FROM trail", "TRUNCATE trail"] {
        assert_eq!(error_of(&mut session, write).await, Some(1142), "{write}");
    }
    cluster.write("INSERT IGNORE payments VALUES (-2, 1)").await;
    wait_until_same(&cluster, &mut session, books).await;
    let reopening = std::fs::read_to_string(cluster.folder.path().join("reopen-old-server.sql")).unwrap();
    session.query(format!("STOP SLAVE; {reopening}")).await.unwrap();
    Connection::open(&app).await.unwrap().query("INSERT synod.payments VALUES (-3, 1)").await.unwrap();
    session_on(&old).await.query("INSERT payments VALUES (-4, 1)").await.unwrap();
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn all_kinds_of_changes_are_followed_and_nobody_else_may_make_any() {
    let mut old = old_server().await;
    let mut session = session_on(&old).await;
    session.query("CREATE SEQUENCE numbers NOCACHE").await.unwrap();
    let cluster = adopt(&old, 2).await;
    let primary = cluster.primary().await;
    for write in ["INSERT accounts VALUES (77, 1)", "CREATE TABLE t (id INT KEY)", "SELECT NEXTVAL(numbers)"]
    {
        let refusal = cluster.connect(primary).await.query(write).await.unwrap_err();
        assert!(refusal.to_string().contains("until `synod cut-over`"), "{write}: {refusal}");
        as_owner(&cluster, primary, write).await.fails(1, "until `synod cut-over`");
    }

    let changes = "SELECT NEXTVAL(numbers); INSERT payments VALUES (NEXTVAL(numbers), 1), (NEXTVAL(numbers), 2);
        BEGIN; DELETE FROM accounts WHERE id = 1; SAVEPOINT s; DELETE FROM trail; ROLLBACK TO s; COMMIT;
        CREATE TABLE copied (PRIMARY KEY (id)) SELECT * FROM accounts; RENAME TABLE copied TO kept;
        UPDATE accounts JOIN kept USING (id) SET accounts.balance = id, kept.balance = -id;
        CREATE TABLE many (id INT PRIMARY KEY); INSERT many SELECT seq FROM seq_1_to_510000;
        CREATE TABLE keyless (n INT); INSERT keyless VALUES (1), (1), (2); UPDATE keyless SET n = 2 LIMIT 1; DELETE FROM keyless LIMIT 1;
        CREATE TABLE versioned (id INT PRIMARY KEY, n INT) WITH SYSTEM VERSIONING;
        INSERT versioned VALUES (1, 1), (2, 2); UPDATE versioned SET n = 3; DELETE FROM versioned WHERE id = 1;
        CREATE TABLE texts (id INT PRIMARY KEY, body LONGTEXT, size INT AS (LENGTH(body)), FULLTEXT (body));
        INSERT texts (id, body) VALUES (1, REPEAT('é ', 1000000)), (2, 'short'); UPDATE texts SET body = 'other' WHERE id = 2;
        SET foreign_key_checks = 0, time_zone = '+05:17', sql_mode = 'ANSI_QUOTES', NAMES latin1;
        INSERT payments VALUES (99, 99); CREATE TABLE days (paid TIMESTAMP PRIMARY KEY, hour INT AS (HOUR(paid)) STORED); INSERT days (paid) VALUES (NOW());
        ALTER TABLE \"kept\" ADD since DATETIME(6) DEFAULT NOW(6) COMMENT 'é';
        SET foreign_key_checks = 1, sql_mode = DEFAULT, NAMES utf8mb4;
        CREATE DATABASE other; CREATE VIEW other.sums AS SELECT SUM(balance) FROM accounts; CREATE PROCEDURE p() DO 1;
        CREATE USER clerk IDENTIFIED BY 'secret'; GRANT SELECT ON synod.* TO clerk; ANALYZE TABLE kept; FLUSH PRIVILEGES;
        CREATE EVENT sweep ON SCHEDULE EVERY 1 DAY DO DELETE FROM trail; TRUNCATE trail; FLUSH ENGINE LOGS;
        ALTER EVENT sweep COMMENT 'daily'; CREATE ROLE auditor; CREATE ROLE teller WITH ADMIN clerk";
    session.query(changes).await.unwrap();
    old.restart().await;
    session_on(&old)
        .await
        .query("SET GLOBAL binlog_checksum = NONE; INSERT payments VALUES (100, 2)")
        .await
        .unwrap();

    let said = synod(&line("cut-over", &cluster, &old)).await.ok();
    // The table without a key counts as one row.
    assert!(said.contains("accounts and 510030 rows"), "{said}");
    assert_eq!(cluster.write("SELECT NEXTVAL(numbers), COUNT(*) FROM many").await.text(), [["4", "510000"]]);
    assert_eq!(
        ask(&mut session_on(&old).await, "SELECT status FROM mysql.event").await,
        "SLAVESIDE_DISABLED"
    );
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
    assert!(!as_owner(&cluster, 1, "SELECT User FROM mysql.user").await.ok().contains("synod_follower"));
    synod(&line("follow", &cluster, &old)).await.fails(1, "follows no server");
}

#[tokio::test]
async fn what_cannot_be_followed_stops_the_move_and_the_old_server_stays_open() {
    let (old, stranger) = tokio::join!(old_server(), old_server());
    let mut session = session_on(&old).await;
    session.query("INSERT payments VALUES (1, 1)").await.unwrap();
    let cluster = adopt(&old, 1).await;
    synod(&line("follow", &cluster, &stranger)).await.fails(1, "not the server that the backup is from");

    let mut follow = line("follow", &cluster, &old);
    for (number, (change, complaint)) in [
        ("SET STATEMENT binlog_format = STATEMENT FOR DELETE FROM trail WHERE id = 0", "logged as a statement"),
        ("CREATE TABLE heap (id INT KEY) ENGINE = Aria; SET sql_log_bin = 0; DROP TABLE heap; SET sql_log_bin = 1", "4165"),
        ("INSERT mysql.time_zone VALUES (7, 'N')", "the server's own tables"),
    ]
    .into_iter()
    .enumerate()
    {
        session.query(format!("UPDATE accounts SET balance = {number} + 1; {change}")).await.unwrap();
        let said = synod(&follow).await.fails(1, complaint).stderr;
        assert_eq!(cluster.write("SELECT MIN(balance) - 1 FROM accounts").await.text(), [[number.to_string()]]);
        follow += &format!(" --skip {}", said.split("--skip ").nth(1).unwrap().trim_end_matches(['`', '\n']));
    }
    let _follower = spawn(follow);
    session.query("UPDATE accounts SET balance = 9").await.unwrap();
    wait_until_same(&cluster, &mut session, "SELECT SUM(balance) FROM accounts").await;

    let cut_over = line("cut-over", &cluster, &old);
    synod(&cut_over).await.fails(1, "uses the same account");
    drop(session);
    let app = Options::new(old.options().address, "app", "").database(DATABASE);
    let as_app = async |sql: &str| drop(Connection::open(&app).await.unwrap().query(sql).await.unwrap());
    for (change, complaint, repair) in [
        (
            "UPDATE accounts SET balance = 8 WHERE id = 6",
            "id = 6, balance = 8",
            "UPDATE accounts SET balance = 9",
        ),
        ("CREATE USER ghost", "account ghost@%", "DROP USER ghost"),
        // This shows only once the old server is closed.
        (
            "XA START 'x'; DELETE FROM trail; XA END 'x'; XA PREPARE 'x'",
            "takes writes again",
            "XA ROLLBACK 'x'",
        ),
    ] {
        as_app(&format!("SET sql_log_bin = 0; {change}")).await;
        synod(&cut_over).await.fails(1, complaint);
        assert_eq!(
            error_of(&mut cluster.connect_primary().await, "INSERT accounts VALUES (77, 1)").await,
            Some(1290)
        );
        as_app(&format!("SET sql_log_bin = 0; {repair}")).await;
    }

    as_app("FLUSH BINARY LOGS").await;
    // A table lock holds the command up just as it closes the old server.
    let (mut killed, holder) =
        cut_over_behind(&cluster, &old, "LOCK TABLES mysql.global_priv READ", spawn).await;
    wait_until("the closing", async || cluster.folder.path().join("reopen-old-server.sql").exists()).await;
    killed.kill().await.unwrap();
    drop(holder);
    synod(&cut_over).await.ok();
    cluster.write("REPLACE accounts VALUES (77, 1)").await;
    assert_eq!(ask(&mut session_on(&old).await, "SELECT @@userstat").await, "0");
}

#[tokio::test]
async fn two_followers_apply_a_row_once_though_no_key_would_stop_the_second() {
    let old = old_server().await;
    let mut session = session_on(&old).await;
    session.query("CREATE TABLE keyless (n INT)").await.unwrap();
    let cluster = adopt(&old, 1).await;
    session.query("INSERT keyless VALUES (1)").await.unwrap();
    let mut holder = as_follower(&cluster).await;
    holder.query("BEGIN; SELECT id FROM mysql.synod_following FOR UPDATE").await.unwrap();
    let _followers = [(); 2].map(|()| spawn(line("follow", &cluster, &old)));
    let waiting = "SELECT COUNT(*) >= 2 FROM information_schema.processlist WHERE info LIKE 'UPDATE mysql.%'";
    wait_until("both to wait for the mark", async || ask(&mut holder, waiting).await == "1").await;
    holder.query("ROLLBACK").await.unwrap();
    for n in 2..=5 {
        session.query(format!("INSERT keyless VALUES ({n})")).await.unwrap();
        wait_until_same(&cluster, &mut session, "SELECT IFNULL(MAX(n), 0) FROM keyless").await;
    }
    assert_eq!(cluster.write("SELECT COUNT(*) FROM keyless").await.text(), [["5"]]);
}

#[tokio::test]
async fn a_schema_change_that_failed_as_its_follower_died_is_sent_again() {
    let old = old_server().await;
    let (cluster, mut session) = (adopt(&old, 3).await, session_on(&old).await);
    for (table, is_primary_lost) in [("first", false), ("second", true)] {
        session
            .query(format!("CREATE TABLE {table} (id INT KEY); UPDATE accounts SET balance = balance + 1"))
            .await
            .unwrap();
        // This is what such a follower leaves behind.
        let primary = cluster.primary().await;
        let mut follower = as_follower(&cluster).await;
        let id = ask(&mut follower, "SELECT synod_txn_id()").await;
        assert_eq!(
            error_of(&mut follower, "ALTER TABLE synod.accounts ADD UNIQUE (balance)").await,
            Some(1062)
        );
        follower.query(format!("UPDATE mysql.synod_following SET sent = '{id}'")).await.unwrap();
        if is_primary_lost {
            cluster.kill_member(primary);
        }
        let _follower = spawn(line("follow", &cluster, &old));
        wait_until_same(&cluster, &mut session, "SELECT SUM(balance) FROM accounts").await;
        assert_eq!(cluster.write(&format!("SHOW TABLES LIKE '{table}'")).await.text(), [[table]]);
    }
}

/// The first change fails everywhere. A stray file fails the second on its primary alone. On a slow machine the primary may be
/// lost earlier or later, and no successor runs the change.
#[tokio::test]
async fn all_members_tell_a_follower_what_became_of_a_change_that_was_taken_over() {
    let old = old_server().await;
    let cluster = adopt_with(&old, mariadb(3).proxied()).await;
    for sql in ["DROP DATABASE made", "CREATE DATABASE made"] {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let stray = cluster.data(store(primary)).join("engine/made");
        std::fs::write(&stray, "").unwrap();
        let (mut follower, log) = (as_follower(&cluster).await, cluster.client(primary));
        let before = position(&mut follower).await;
        let id = ask(&mut follower, "SELECT synod_txn_id()").await;
        let links = || cluster.others(primary).into_iter().map(|it| cluster.link(Link::Store(primary, it)));
        links().for_each(|it| it.cut());
        follower.send(sql);
        follower.flush().await.unwrap();
        wait_until("the change", async || log.status().await.is_ok_and(|it| it.chosen.0 > before)).await;
        cluster.isolate(primary);
        links().for_each(|it| it.heal());
        cluster.primary_other_than(primary).await;
        std::fs::remove_file(stray).unwrap();
        cluster.heal();
        cluster.wait_until_settled().await;
        for member in cluster.members() {
            let status = status_of(&cluster, member, &id).await;
            let is_made = cluster.data(store(member)).join("engine/made").exists();
            assert_eq!(
                status,
                if is_made { "committed" } else { "void" },
                "{sql}, on {member} after {primary}"
            );
        }
    }
}

#[tokio::test]
async fn a_comparison_outlasts_a_frozen_primary_and_misses_no_schema_change() {
    let old = old_server().await;
    let as_app = |sql| send_as("app", &old, sql);
    as_app("CREATE TABLE a (id INT KEY); CREATE TABLE z LIKE a").await;
    let cluster = adopt(&old, 3).await;
    let cut_over_behind = async |lock| cut_over_behind(&cluster, &old, lock, in_background).await;

    // The comparison has passed `a` when it waits for `accounts`. The table that differs then gets that name.
    as_app("SET sql_log_bin = 0; INSERT z VALUES (1)").await;
    let (cut_over, mut holder) = cut_over_behind("LOCK TABLES accounts WRITE").await;
    wait_for_waiters(&mut holder, "1").await;
    let release = async {
        wait_for_waiters(&mut holder, "2").await;
        holder.query("UNLOCK TABLES").await.unwrap();
    };
    tokio::join!(as_app("RENAME TABLE a TO b, z TO a, b TO z"), release);
    cut_over.await.unwrap().fails(1, "differ in the rows");

    // A schema change slips in while this lock holds up the closing. The command gives up too if it waits for 2 s.
    as_app("SET sql_log_bin = 0; DELETE FROM a").await;
    let (cut_over, holder) = cut_over_behind("LOCK TABLES mysql.global_priv READ").await;
    let mut other = session_of("app", &old).await;
    let change_late = async {
        let script = cluster.folder.path().join("reopen-old-server.sql");
        wait_until("the closing", async || script.exists()).await;
        other.query("ALTER TABLE accounts ADD since DATETIME DEFAULT NOW()").await.unwrap();
        drop(holder);
        std::future::pending().await
    };
    tokio::select! {
        run = cut_over => run.unwrap().fails(1, "takes writes again"),
        never = change_late => never,
    };

    let (cut_over, mut holder) = cut_over_behind("LOCK TABLES accounts WRITE").await;
    wait_for_waiters(&mut holder, "1").await;
    cluster.freeze(store(cluster.primary().await));
    holder.query("UNLOCK TABLES").await.unwrap();
    cut_over.await.unwrap().ok();
}

/// Runs a cut-over, and awaits `change` once the table `a` has been compared.
async fn cut_over_around(cluster: &Cluster, old: &OrdinaryServer, change: impl Future<Output = ()>) -> Run {
    let (cut_over, mut holder) =
        cut_over_behind(cluster, old, "LOCK TABLES accounts WRITE", in_background).await;
    wait_for_waiters(&mut holder, "1").await;
    let (mut change, mut watcher) = (std::pin::pin!(change), old.connect().await);
    // A schema change waits for the comparison's snapshot.
    tokio::select! {
        () = &mut change => drop(holder),
        () = wait_for_waiters(&mut watcher, "2") => {
            drop(holder);
            change.await
        }
    }
    cut_over.await.unwrap()
}

async fn send_as(user: &str, old: &OrdinaryServer, sql: &str) {
    session_of(user, old).await.query(sql).await.unwrap();
}

#[tokio::test]
async fn a_write_that_bypasses_the_binlog_behind_the_comparison_stops_the_cut_over() {
    let old = old_server().await;
    let tables = "CREATE TABLE a (id INT KEY); CREATE USER clerk; GRANT ALL ON synod.* TO clerk;
        CREATE DEFINER = clerk PROCEDURE p(q TEXT) EXECUTE IMMEDIATE q";
    session_on(&old).await.query(tables).await.unwrap();
    let cluster = adopt(&old, 1).await;
    let unlogged = "SET sql_log_bin = 0; INSERT a VALUES (7); SET sql_log_bin = 1";
    let said = cut_over_around(&cluster, &old, send_as("app", &old, unlogged))
        .await
        .fails(1, "takes writes again")
        .stderr;
    assert!(said.contains("the old server has id = 7"), "{said}");
    session_on(&old).await.query("SET sql_log_bin = 0; DELETE FROM a").await.unwrap();

    // An ordinary account's writes and programs need no second comparison.
    let (cut_over, _idle) = cut_over_behind(&cluster, &old, "DO 0", in_background).await;
    let mut clerk = session_of("clerk", &old).await;
    while clerk.query("UPDATE accounts SET balance = balance + 1; DO SLEEP(0.01)").await.is_ok() {}
    let said = cut_over.await.unwrap().ok();
    assert!(!said.contains("comparing again"), "{said}");
}

#[tokio::test]
async fn a_session_that_has_outlived_its_privilege_cannot_write_behind_the_comparison() {
    let old = old_server().await;
    let tables = "CREATE TABLE a (id INT KEY); CREATE USER clerk; GRANT ALL ON synod.* TO clerk; GRANT SUPER ON *.* TO clerk";
    send_as("app", &old, tables).await;
    let mut clerk = session_of("clerk", &old).await;
    send_as("app", &old, "REVOKE SUPER ON *.* FROM clerk").await;
    let cluster = adopt(&old, 1).await;
    let write = async { drop(clerk.query("SET sql_log_bin = 0; INSERT a VALUES (7)").await) };
    cut_over_around(&cluster, &old, write).await.ok();
    let count = "SELECT COUNT(*) FROM a";
    assert_eq!(cluster.write(count).await.text(), [[ask(&mut session_on(&old).await, count).await]]);
}

#[tokio::test]
async fn a_write_that_is_hidden_from_the_counts_of_accounts_stops_the_cut_over() {
    let old = old_server().await;
    send_as("app", &old, "CREATE TABLE a (id INT KEY); CREATE USER clerk; GRANT ALL ON synod.* TO clerk")
        .await;
    let cluster = adopt(&old, 1).await;
    let prepared = "SET sql_log_bin = 0; XA START 'x'; INSERT a VALUES (7); XA END 'x'; XA PREPARE 'x'";
    let nested =
        "CREATE PROCEDURE hide() SQL SECURITY INVOKER BEGIN SET sql_log_bin = 0; INSERT a VALUES (7); END;
        CREATE OR REPLACE PROCEDURE p() CALL hide()";
    let dynamic = "CREATE PROCEDURE p(q TEXT) EXECUTE IMMEDIATE q";
    let resigning =
        "SET sql_log_bin = 0; INSERT a VALUES (7); SET sql_log_bin = 1; REVOKE SUPER ON *.* FROM clerk";
    for (preparation, user, write) in [
        (prepared, "app", "SET sql_log_bin = 0; XA COMMIT 'x'"),
        ("GRANT SUPER ON *.* TO clerk WITH GRANT OPTION", "clerk", resigning),
        (dynamic, "clerk", "CALL p('SET sql_log_bin = 0'); INSERT a VALUES (7)"),
        (nested, "clerk", "CALL p()"),
    ] {
        send_as("app", &old, preparation).await;
        let run = cut_over_around(&cluster, &old, send_as(user, &old, write)).await;
        run.fails(1, "the old server has id = 7");
        send_as("app", &old, "SET sql_log_bin = 0; DELETE FROM a").await;
    }
}

#[tokio::test]
async fn a_column_that_is_dropped_and_added_behind_the_comparison_is_compared_again() {
    let old = old_server().await;
    let table = "CREATE TABLE a (id INT KEY, share DECIMAL(9, 8)); INSERT a VALUES (1, 0)";
    session_on(&old).await.query(table).await.unwrap();
    let cluster = adopt(&old, 1).await;
    // The binlog lacks this setting, so each side fills the column with another value.
    let change = "SET div_precision_increment = 0; LOCK TABLES a WRITE;
        ALTER TABLE a DROP share, ADD share DECIMAL(9, 8) DEFAULT (CONCAT(1 / 3));
        ALTER TABLE a MODIFY share DECIMAL(9, 8); UNLOCK TABLES";
    cut_over_around(&cluster, &old, send_as("app", &old, change))
        .await
        .fails(1, "since the two differ in the rows of synod.a");
}

#[tokio::test]
async fn a_server_that_leaves_a_database_out_of_its_binlog_is_not_cut_over() {
    let options = ["--log-bin=old", "--binlog-format=ROW", "--binlog-ignore-db=synod"];
    let old = OrdinaryServer::start_with(None, &options, LEDGER).await;
    let cluster = adopt(&old, 1).await;
    synod(&line("cut-over", &cluster, &old)).await.fails(1, "keeps writes out of the binlog");
}

#[tokio::test]
async fn a_check_names_the_settings_accounts_and_events_that_would_change() {
    let script =
        "CREATE DATABASE d; CREATE EVENT d.sweep ON SCHEDULE EVERY 1 DAY DO DO 1; SET GLOBAL sql_mode = '';
        CREATE USER near@'10.0.0.%', boss, plain; GRANT SUPER ON *.* TO boss";
    let options = [
        "--transaction-isolation=READ-COMMITTED",
        "--max-statement-time=99",
        "--max-allowed-packet=64M",
        "--wait-timeout=28800",
    ];
    let old = OrdinaryServer::start_with(None, &options, script).await;
    let run = synod(&format!("check --server {} --user root", old.options().address)).await;
    println!("{}", run.stderr);
    for warning in [
        "setting sql_mode: it is ``",
        "setting tx_isolation: it is `READ-COMMITTED`, and `REPEATABLE-READ` on a member; to keep it",
        "setting max_statement_time: it is `99.000000`, and `0.000000` on a member; that cannot be changed",
        "setting character_set_server",
        "on a member; do not keep it, since an account with FILE",
        "account 'near'@'10.0.0.%': it is tied to a host",
        "account 'boss'@'%': it could bypass the log",
        "event d.sweep",
        "--follow: log_bin is off",
    ] {
        assert!(run.stderr.contains(warning), "{warning}");
    }
    for unchanged in ["max_allowed_packet", "wait_timeout", "'plain'", "datadir"] {
        assert!(!run.stderr.contains(unchanged), "{unchanged}");
    }
    run.ok();
}
