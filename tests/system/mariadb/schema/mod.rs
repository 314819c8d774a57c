//! Schema changes: under load, failing, slow, and cut short by a crash.

mod builds;
pub mod caches;
mod last_copy;
mod migrations;
pub mod outcomes;
pub mod parsing;
mod power_cuts;
mod private_state;
pub mod provisional;
mod takeover;

use std::time::Duration;

use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{Cluster, run, store, wait_until};

/// Hides what kind of statement follows, so that nobody can tell after a crash how far it got.
pub const DISGUISE: &str = "SET STATEMENT lock_wait_timeout = 86400 FOR";

pub async fn assert_no_rows_were_replaced(cluster: &Cluster, members: &[u8]) {
    cluster.wait_until_settled().await;
    for &member in members {
        let output = cluster.output(store(member));
        assert!(!output.contains("rebuilding them"), "member {member} lost its rows");
        assert!(!output.contains("files are a copy"), "member {member} took its rows for a copy");
    }
}

#[tokio::test]
async fn schema_changes_under_load_split_no_payment() {
    let cluster = mariadb(3).start().await;
    let payments = cluster.pay_with(8, 0).await;
    for round in 0..30 {
        let table = ["accounts", "payments"][round % 2];
        cluster.write(&format!("ALTER TABLE {table} COMMENT 'round {round}', FORCE")).await;
        payments.wait_for_more(5).await;
    }
    let ledger = payments.finish().await;
    assert!(!ledger.refused.is_empty(), "no schema change met a payment");
    for member in cluster.members() {
        ledger.check_member(&cluster, member).await;
    }
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

/// The server has `t` locked while it looks for the other tables of the `DROP`. That is then refused for the session's
/// variable, so it can be sent without a pause.
#[tokio::test]
async fn a_schema_change_does_not_interrupt_another_on_its_way_to_the_log() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let changes = async {
        let mut session = cluster.connect_primary().await;
        for _ in 0..10 {
            session.query("ALTER TABLE t FORCE").await.unwrap();
        }
    };
    let drops = async {
        let mut session = cluster.connect_primary().await;
        session.query("SET div_precision_increment = 9").await.unwrap();
        let drop = (0..50).fold("DROP TABLE t".to_string(), |text, other| format!("{text}, missing{other}"));
        loop {
            assert_eq!(error_of(&mut session, &drop).await, Some(1235));
        }
    };
    tokio::select! {
        () = changes => {}
        () = drops => {}
    }
}

#[tokio::test]
async fn a_statement_that_fails_leaves_all_members_the_same() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let tables = "CREATE TABLE t (id INT PRIMARY KEY, v INT); CREATE TABLE u (id INT PRIMARY KEY)";
    session.query(format!("{tables}; INSERT INTO t SELECT seq, seq FROM seq_1_to_100000")).await.unwrap();
    for (statement, error) in [
        ("CREATE TABLE t (id INT PRIMARY KEY)", 1050),
        ("DROP TABLE u, missing", 1180),
        ("SET max_statement_time = 0.005; ALTER TABLE t ADD INDEX (v), ALGORITHM = COPY", 1969),
        ("CREATE DEFINER = root@localhost TRIGGER r BEFORE INSERT ON t FOR EACH ROW SET NEW.v = 0", 1227),
        ("CREATE TABLE w (PRIMARY KEY (id)) SELECT 1 AS id", 1235),
        ("DO 0; CREATE OR REPLACE TABLE t (PRIMARY KEY (id)) SELECT 1 AS id", 1235),
    ] {
        let failure = session.query(statement).await.expect_err(statement);
        assert_eq!(failure.code(), Some(error), "{statement}");
        assert!(error != 1180 || failure.to_string().contains("failed with error 1051"), "{failure}");
        session.reset().await.unwrap();
    }
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    let indexes = "SELECT GROUP_CONCAT(TABLE_NAME, '.', INDEX_NAME) FROM information_schema.STATISTICS \
                   WHERE TABLE_SCHEMA = 'synod'";
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        assert_eq!(ask(&mut session, indexes).await, "t.PRIMARY");
        assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM information_schema.TRIGGERS").await, "0");
    }

    // No request shows the text of these.
    session.query("CREATE TABLE source LIKE t").await.unwrap();
    for (from, error) in
        [("FROM source", Some(1235)), ("FROM (SELECT * FROM source) AS s", Some(1235)), ("", Some(1235))]
    {
        let hidden =
            format!("CONCAT('CREATE OR REPLACE', ' TABLE t (PRIMARY KEY (id)) SELECT 1 AS id {from}')");
        let request = format!("BEGIN NOT ATOMIC EXECUTE IMMEDIATE {hidden}; END");
        assert_eq!(error_of(&mut cluster.connect_primary().await, &request).await, error, "{request}");
    }
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT COUNT(*) FROM t").await, "100000");
    }
}

#[tokio::test]
async fn a_member_on_which_a_change_ends_otherwise_is_rebuilt() {
    let cluster = mariadb(3).not_comparing().start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let stray = "SET wsrep_on = OFF, sql_log_bin = OFF; CREATE TABLE t (stray INT PRIMARY KEY)";
    as_owner(&cluster, replica, stray).await.ok();
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    cluster.wait_for_output(store(replica), "ended with errors [1050] here").await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(replica).await, "SELECT id FROM t").await, "1");
}

/// A named pipe stands in for a table that takes long to copy: the primary waits at it, to read a table's triggers.
#[tokio::test]
async fn a_long_change_keeps_the_lease_and_a_crash_in_it_costs_only_the_primarys_rows() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u (id INT PRIMARY KEY)").await;
    cluster.write("REPLACE INTO t VALUES (1); REPLACE INTO u VALUES (2)").await;
    cluster.write("CREATE TABLE other (id INT PRIMARY KEY)").await;
    let before = cluster.wait_until_settled().await;
    let primary = before.primary.unwrap().get();
    let pipe = cluster.data(store(primary)).join("engine/synod/u.TRG");
    run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
    let mut session = cluster.connect(primary).await;
    session.send(format!("{DISGUISE} RENAME TABLE t TO swap, u TO t, swap TO u"));
    session.flush().await.unwrap();
    let is_running =
        async || cluster.metric(store(primary), "synod_mariadb_schema_change_running").await == 1.0;
    wait_until("the change to begin", is_running).await;
    // The watchdog's limit is five seconds.
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert!(is_running().await);
    assert_eq!(cluster.status().await.epoch, before.epoch);
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT COUNT(*) FROM other").await, "0");
    }
    cluster.kill(store(primary));

    cluster.primary_other_than(primary).await;
    cluster.restart(store(primary)).await;
    assert!(cluster.output(store(primary)).contains("in the middle of a schema change"));
    assert_no_rows_were_replaced(&cluster, &cluster.others(primary)).await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT id FROM t").await, "1", "it is void");
    }
}

/// The primary runs each change while the replicas run the one before, so one blow finds all of them inside a change.
#[tokio::test]
async fn a_crash_of_every_server_during_a_migration_costs_no_rows() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u (id INT PRIMARY KEY)").await;
    cluster.write("INSERT INTO t VALUES (1); INSERT INTO u VALUES (2)").await;
    // None of these may run twice, or be left out.
    let steps = "RENAME TABLE t TO swap, u TO t, swap TO u; ALTER TABLE t ADD v INT; ALTER TABLE t DROP v; \
                 CREATE TABLE w (id INT PRIMARY KEY); DROP TABLE w; ";
    for round in 0..4 {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let mut session = cluster.connect(primary).await;
        session.query("ALTER TABLE t DROP IF EXISTS v; DROP TABLE IF EXISTS w").await.unwrap();
        let changes = async || cluster.metric(store(primary), "synod_mariadb_schema_changes_total").await;
        let enough = changes().await + f64::from(5 + round);
        session.send(steps.repeat(1000));
        session.flush().await.unwrap();
        wait_until("the migration to be under way", async || changes().await >= enough).await;
        cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
        cluster.synod("up").await.ok();
        assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
        cluster.synod("verify").await.ok();
    }
}

/// Named pipes keep both replicas inside the first change.
#[tokio::test]
async fn one_blow_never_finds_every_member_inside_a_change_that_it_would_split() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut pipes = Vec::new();
    for replica in cluster.others(primary) {
        cluster.connect(replica).await.query("SELECT id FROM t").await.unwrap();
        let pipe = cluster.data(store(replica)).join("engine/synod/t.TRG");
        run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
        pipes.push(pipe);
    }
    let mut session = cluster.connect(primary).await;
    session.query(format!("{DISGUISE} RENAME TABLE t TO u")).await.unwrap();
    let second = "SET max_statement_time = 0.3; CREATE VIEW v AS SELECT 1";
    assert_eq!(error_of(&mut session, second).await, Some(1969));
    session.query("SET max_statement_time = 0; INSERT INTO u VALUES (2)").await.unwrap();

    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
    pipes.into_iter().for_each(|pipe| std::fs::remove_file(pipe).unwrap());
    cluster.synod("up").await.ok();
    assert_no_rows_were_replaced(&cluster, &[primary]).await;
    assert_eq!(cluster.write("SELECT id FROM u FOR UPDATE").await.text(), [["1"], ["2"]]);
}

/// A crash at the end of either statement would cost a member its rows, though neither speaks of foreign keys.
#[tokio::test]
async fn one_blow_never_finds_every_member_altering_a_table_that_a_foreign_key_involves() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE p (id INT PRIMARY KEY, v INT)").await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY REFERENCES p (id))").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    for replica in cluster.others(primary) {
        cluster.connect(replica).await.query("SELECT id FROM t").await.unwrap();
        let pipe = cluster.data(store(replica)).join("engine/synod/t.TRG");
        run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
    }
    let mut session = cluster.connect(primary).await;
    session.query("ALTER TABLE t RENAME TO u").await.unwrap();
    let second = "SET max_statement_time = 2; ALTER TABLE p MODIFY v BIGINT";
    assert_eq!(error_of(&mut session, second).await, Some(1969));

    // A dump must load however far behind the replicas are.
    let dump = "SET max_statement_time = 0; LOCK TABLES p WRITE; ALTER TABLE p DISABLE KEYS";
    session.query(dump).await.unwrap();
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
}

/// The replicas are stuck inside a `RENAME`, so a change that a crash could split waits for them, ahead of all others.
#[tokio::test]
async fn a_session_that_holds_table_locks_does_not_wait_long_for_the_replicas() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    for replica in cluster.others(primary) {
        cluster.connect(replica).await.query("SELECT id FROM t").await.unwrap();
        let pipe = cluster.data(store(replica)).join("engine/synod/t.TRG");
        run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
    }
    let mut waiter = cluster.connect(primary).await;
    waiter.query(format!("{DISGUISE} RENAME TABLE t TO u")).await.unwrap();
    waiter.send("CREATE VIEW v AS SELECT 1");
    waiter.flush().await.unwrap();

    let mut holder = cluster.connect(primary).await;
    holder.query("LOCK TABLES u WRITE").await.unwrap();
    assert_eq!(error_of(&mut holder, &format!("{DISGUISE} ALTER TABLE u FORCE")).await, Some(1205));
    holder.query("ALTER TABLE u FORCE").await.unwrap();
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
}
