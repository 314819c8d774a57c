//! What one server knows and the others do not, such as its caches, must not make a schema change end otherwise there.

use crate::mariadb::rules::foreign_keys::inherit;
use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, behind_the_logs_back, error_of, mariadb};
use crate::support::{Cluster, store, wait_until};

async fn assert_all_agree(cluster: &Cluster) {
    cluster.write("CREATE TABLE last (id INT PRIMARY KEY)").await;
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

/// Runs `change`, which must need the table `t`, and keeps it waiting for that while `meanwhile` begins. Gives its error.
async fn hold_up(cluster: &Cluster, change: &str, meanwhile: impl Future<Output = ()>) -> Option<u16> {
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut session = cluster.connect(primary).await;
    let changing = async {
        let is_locked = "SELECT IS_USED_LOCK('held') IS NOT NULL";
        wait_until("the lock", async || ask(&mut session, is_locked).await == "1").await;
        session.query(change).await.err()?.code()
    };
    let interfering = async {
        let running = async || cluster.metric(store(primary), "synod_mariadb_schema_change_running").await;
        wait_until("the change to begin", async || running().await == 1.0).await;
        meanwhile.await
    };
    let locking = as_owner(cluster, primary, "LOCK TABLES t READ; DO GET_LOCK('held', 0), SLEEP(4)");
    tokio::join!(changing, interfering, locking).0
}

/// The trigger takes the server many milliseconds to parse, so the time limit runs out in the middle of that.
#[tokio::test]
async fn a_reader_that_is_interrupted_as_it_opens_a_table_leaves_the_triggers_whole() {
    let cluster = mariadb(3).start().await;
    let body = "SET NEW.id = NEW.id + 0; ".repeat(10_000);
    for (table, partitions) in [("t", ""), ("u", "PARTITION BY HASH (id) PARTITIONS 2")] {
        let trigger = |name| format!("CREATE TRIGGER {table}_{name} BEFORE INSERT ON {table} FOR EACH ROW");
        cluster.write(&format!("CREATE TABLE {table} (id INT PRIMARY KEY) {partitions}")).await;
        cluster.write(&format!("{} BEGIN {body} END", trigger("long"))).await;
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        for replica in cluster.others(primary) {
            // The timer's thread may be late. The read then sleeps until that comes, and says that it had opened the table.
            let read = format!(
                "SET STATEMENT max_statement_time = 0.01 FOR
                 SELECT @has_opened := 1, SLEEP(60) FROM (SELECT 1) one LEFT JOIN {table} ON TRUE"
            );
            let mut reader = cluster.connect(replica).await;
            reader.query("SET wsrep_sync_wait = 0").await.unwrap();
            wait_until("the limit to run out before the table is open", async || {
                as_owner(&cluster, replica, "FLUSH LOCAL TABLES").await.ok();
                reader.query("SET @has_opened = 0").await.unwrap();
                assert_eq!(error_of(&mut reader, &read).await, Some(1969));
                ask(&mut reader, "SELECT @has_opened").await == "0"
            })
            .await;
        }
        cluster.write(&format!("{} DO 0", trigger("short"))).await;
    }
    assert_all_agree(&cluster).await;
}

/// The server looks up a trigger's table before it offers the statement.
#[tokio::test]
async fn a_drop_trigger_whose_table_is_renamed_while_it_waits_must_be_sent_again() {
    let cluster = mariadb(3).start().await;
    cluster
        .write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 0")
        .await;
    let mut session = cluster.connect_primary().await;
    let dropping = async {
        assert_eq!(error_of(&mut session, "DROP TRIGGER g").await, Some(1213));
        session.query("DROP TRIGGER g").await.unwrap();
    };
    assert_eq!(hold_up(&cluster, "RENAME TABLE t TO u", dropping).await, None);
    assert_all_agree(&cluster).await;
}

/// The server renames `missing` back to `t`, and InnoDB takes the key that named `missing` along.
#[tokio::test]
async fn a_failure_that_has_changed_only_a_foreign_key_is_not_void() {
    let cluster = mariadb(3).start().await;
    let tables = "SET foreign_key_checks = 0; CREATE TABLE t (id INT PRIMARY KEY);
        CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES missing (id))";
    cluster.connect_primary().await.query(tables).await.unwrap();
    let rename = "RENAME TABLE t TO missing, other TO t";
    assert_eq!(error_of(&mut cluster.connect_primary().await, rename).await, Some(1180));
    assert_all_agree(&cluster).await;
}

/// The `TRUNCATE` would fail, but make the key seem to fit on the primary, which would then take the row.
#[tokio::test]
async fn a_table_is_not_truncated_while_its_foreign_key_does_not_fit() {
    let cluster = mariadb(3).not_comparing().start().await;
    let tables = "SET foreign_key_checks = 0;
        CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id)); TRUNCATE child";
    cluster.connect_primary().await.query(tables).await.unwrap();
    inherit(&cluster, "SET foreign_key_checks = 0; CREATE TABLE parent (id INT UNSIGNED PRIMARY KEY)").await;
    cluster.write("INSERT INTO parent VALUES (1)").await;
    let mut session = cluster.connect_primary().await;
    assert_eq!(error_of(&mut session, "TRUNCATE child").await, Some(1235));
    assert_eq!(error_of(&mut session, "INSERT INTO child VALUES (1)").await, Some(1452));
    session.query("ALTER TABLE child DROP FOREIGN KEY child_ibfk_1; TRUNCATE child").await.unwrap();
    assert_all_agree(&cluster).await;
}

/// In an earlier build's log, the primary's cache may have taken such a key for fit. Here it lacks the child, of a name that is not compared.
#[tokio::test]
async fn a_foreign_key_that_only_the_replicas_find_unfit_does_not_stop_them() {
    let cluster = mariadb(3).start().await;
    let child = "SET foreign_key_checks = 0;
        CREATE TABLE synod_rehearsal_0 (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id))";
    let replicas = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get());
    for &replica in &replicas {
        behind_the_logs_back(&cluster, replica, child).await;
    }
    let parent = "SET foreign_key_checks = 0; CREATE TABLE parent (id CHAR(8) PRIMARY KEY, v INT)";
    cluster.connect_primary().await.query(parent).await.unwrap();
    cluster.connect_primary().await.query("ALTER TABLE parent ADD CHECK (v < 5)").await.unwrap();
    cluster.wait_for_output(store(replicas[0]), "is run again without foreign_key_checks").await;
    assert_all_agree(&cluster).await;
}

/// Sends a statement that drops `t`, and then fails. `fault` comes while it waits.
async fn fail_after_a_drop(cluster: &Cluster, fault: impl FnOnce()) -> Option<u16> {
    hold_up(cluster, "DROP TABLE t, missing", async { fault() }).await
}

/// The first time its primary is cut off before it can log the failure, so nobody else drops the table.
#[tokio::test]
async fn a_failure_that_has_dropped_a_table_and_lost_its_primary_is_void() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    super::provisional::withhold_approvals(&cluster, primary);
    fail_after_a_drop(&cluster, || cluster.isolate(primary)).await;
    cluster.heal();
    cluster.wait_for_output(store(primary), "rebuilding them").await;
    cluster.write("REPLACE t VALUES (1)").await;
    cluster.wait_until_settled().await;
    assert_eq!(fail_after_a_drop(&cluster, || ()).await, Some(1180));
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    assert_no_rows_were_replaced(&cluster, &cluster.others(primary)).await;
    assert_eq!(cluster.output(store(primary)).matches("rebuilding them").count(), 1);
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn a_replacement_is_refused_if_its_name_is_taken_while_it_waits_for_its_turn() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE z LIKE t; INSERT z VALUES (1)").await;
    let (mut session, mut other) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let replacing = async {
        let taken = error_of(&mut session, "CREATE OR REPLACE TABLE old (id INT PRIMARY KEY)");
        let free = other.query("CREATE OR REPLACE TABLE c (id INT PRIMARY KEY)");
        let (taken, free) = tokio::join!(taken, free);
        assert_eq!(taken, Some(1235));
        free.unwrap();
    };
    assert_eq!(hold_up(&cluster, "RENAME TABLE t TO u, z TO old", replacing).await, None);
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM old").await, "1");
}

/// Replicas get the temporary table as the server prints it, and make their copy from that.
#[tokio::test]
async fn a_temporary_table_is_copied_only_if_replicas_would_make_the_same() {
    let cluster = mariadb(3).start().await;
    for (preparation, change) in [
        ("ALTER TABLE t RENAME COLUMN v TO w", "CREATE TABLE copy LIKE t"),
        ("SET sql_mode = ANSI", "CREATE TABLE copy LIKE t"),
        ("SET sql_mode = ANSI", "CREATE OR REPLACE TABLE copy LIKE t"),
    ] {
        let mut session = cluster.connect_primary().await;
        let table = "CREATE TEMPORARY TABLE t (id INT PRIMARY KEY, v INT AS (id), c CHAR(1)) CHARSET latin1";
        session.query(format!("{table}; {preparation}")).await.unwrap();
        assert_eq!(error_of(&mut session, change).await, Some(1235), "{preparation}; {change}");
    }
    let copy = "SET time_zone = '+05:00'; CREATE TEMPORARY TABLE t (id INT PRIMARY KEY AUTO_INCREMENT,
        at TIMESTAMP DEFAULT '2020-01-01 00:00:00', note TEXT, KEY (at)); CREATE TABLE copy LIKE t";
    cluster.connect_primary().await.query(copy).await.unwrap();
    assert_all_agree(&cluster).await;
}
