//! What a schema change leaves behind: members compare it, skip it if it is nothing, and keep it through a power cut.

use synod_cluster::disk::Disk;

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::promises::filling_disks::SmallDisk;
use crate::support::{Cluster, store, wait_until};

/// The statement succeeds everywhere, so only the digest shows that this member has made something else of it.
#[tokio::test]
async fn a_member_that_makes_another_definition_of_a_statement_says_so() {
    let cluster = mariadb(3).not_comparing().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let stray = "SET wsrep_on = OFF, sql_log_bin = OFF; ALTER DATABASE synod COLLATE latin1_bin";
    as_owner(&cluster, replica, stray).await.ok();
    cluster.write("CREATE TABLE u (name CHAR(9) PRIMARY KEY)").await;
    cluster.wait_for_output(store(replica), "left other definitions here").await;
}

/// The replica has none of the reasons for which these fail, and reads them only after their epoch is over.
#[tokio::test]
async fn a_failure_that_changed_nothing_is_skipped_even_by_a_replica_that_lags() {
    let cluster = mariadb(3).start().await;
    cluster
        .write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t; INSERT INTO u VALUES (1)")
        .await;
    for _ in 0..3 {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let [lagging, heir] = cluster.others(primary)[..] else { unreachable!() };
        cluster.freeze(store(lagging));
        for (request, error) in [
            ("LOCK TABLES t READ; CREATE TABLE w (id INT PRIMARY KEY)", 1100),
            ("LOCK TABLES t READ; CREATE PROCEDURE p() DO 1", 1192),
            (
                "CREATE TEMPORARY TABLE u (id INT); CREATE TRIGGER g BEFORE INSERT ON u FOR EACH ROW DO 1",
                1361,
            ),
            ("LOCK TABLES t AS other WRITE; DROP TABLE u", 1100),
            ("ALTER TABLE t ADD v INT, ALGORITHM = COPY, LOCK = NONE", 1846),
        ] {
            assert_eq!(
                error_of(&mut cluster.connect(primary).await, request).await,
                Some(error),
                "{request}"
            );
        }
        cluster.synod(&format!("switchover --to {heir}")).await.ok();
        cluster.wake(store(lagging));
    }
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();

    let fail_halfway = async |statement| {
        assert!(!as_owner(&cluster, cluster.primary().await, statement).await.stderr.is_empty());
        cluster.wait_until_settled().await;
    };
    // These fail after they have done a part of their work, which the replicas must do too.
    fail_halfway("CREATE USER first; CREATE USER second, first").await;
    fail_halfway("DROP TABLE u, missing").await;
    cluster.synod("verify").await.ok();
}

/// File systems of their own for the stores, which can lose power.
pub struct Disks(pub Vec<Disk>);

impl Disks {
    fn cut_power(&self, cluster: &Cluster) {
        cluster.members().into_iter().for_each(|member| cluster.freeze(store(member)));
        self.0.iter().for_each(|disk| disk.cut_power().unwrap());
        cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
        self.0.iter().for_each(|disk| disk.remount(|_| Ok(())).unwrap());
    }
}

impl Drop for Disks {
    fn drop(&mut self) {
        for disk in &self.0 {
            let _ = std::process::Command::new("umount").arg("--lazy").arg(&disk.0).status();
        }
    }
}

#[tokio::test]
async fn every_kind_of_schema_change_survives_a_power_cut_to_all() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let cluster = mariadb(3).create();
    let disks =
        Disks(cluster.members().into_iter().map(|member| Disk(cluster.data(store(member)))).collect());
    disks.0.iter().for_each(|disk| disk.format().unwrap());
    cluster.synod("up").await.ok();
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    let changes = "CREATE TABLE ledger (id INT PRIMARY KEY, amount INT)
            PARTITION BY RANGE (id) (PARTITION jan VALUES LESS THAN (1000));
        INSERT INTO ledger VALUES (1, 100);
        ALTER TABLE ledger ADD PARTITION (PARTITION feb VALUES LESS THAN (2000));
        ALTER TABLE ledger FORCE; ALTER TABLE ledger FORCE;
        CREATE DATABASE shop COLLATE utf8mb4_bin;
        CREATE OR REPLACE DATABASE shop COLLATE utf8mb4_bin;
        CREATE VIEW total AS SELECT SUM(amount) AS amount FROM ledger;
        CREATE TRIGGER twice BEFORE INSERT ON ledger FOR EACH ROW SET NEW.amount = 2 * NEW.amount;
        CREATE FUNCTION fee() RETURNS INT RETURN 7;
        CREATE USER clerk; GRANT SELECT ON synod.ledger TO clerk";
    as_owner(&cluster, cluster.wait_until_settled().await.primary.unwrap().get(), changes).await.ok();
    cluster.wait_until_settled().await;

    disks.cut_power(&cluster);
    cluster.synod("up").await.ok();
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.write("INSERT INTO ledger VALUES (1001, fee())").await;
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        assert_eq!(ask(&mut session, "SELECT amount FROM total").await, "114");
        assert_eq!(ask(&mut session, "USE shop; SELECT @@collation_database").await, "utf8mb4_bin");
        assert!(as_owner(&cluster, member, "SHOW GRANTS FOR clerk").await.ok().contains("`ledger`"));
    }
}

/// The server writes a definition for the `CREATE TABLE ... SELECT`, and deletes it after the refusal.
#[tokio::test]
async fn another_sessions_refused_table_is_no_part_of_an_outcome() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let mut other = cluster.connect_primary().await;
    let changes = async {
        for _ in 0..30 {
            session.query("CREATE TABLE t (id INT PRIMARY KEY); DROP TABLE t").await.unwrap();
        }
    };
    let refusals = async {
        loop {
            assert_eq!(
                error_of(&mut other, "CREATE TABLE u (PRIMARY KEY (id)) SELECT 1 AS id").await,
                Some(1235)
            );
        }
    };
    tokio::select! {
        () = changes => {}
        () = refusals => {}
    }
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn a_table_whose_defaults_call_synods_functions_can_be_altered() {
    let cluster = mariadb(3).start().await;
    let table =
        "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, txn VARCHAR(50) NOT NULL DEFAULT (synod_txn_id()),
        role VARCHAR(9) DEFAULT (synod_role()), position BIGINT DEFAULT (synod_position()))";
    cluster.write(table).await;
    let changes = "INSERT INTO t (id) VALUES (1); ALTER TABLE t COMMENT 'in place'; ALTER TABLE t ADD n INT;
        ALTER TABLE t FORCE, ALGORITHM = COPY; INSERT INTO t (id) VALUES (2)";
    cluster.connect_primary().await.query(changes).await.unwrap();
    for member in cluster.members() {
        let filled = "SELECT COUNT(*) FROM t WHERE txn <> '' AND role = 'primary' AND position > 0";
        assert_eq!(ask(&mut cluster.connect(member).await, filled).await, "2");
    }
    cluster.synod("verify").await.ok();
}

/// Replicas rebuild the table, and the primary only answers with a row that says why it has not.
#[tokio::test]
async fn an_optimize_that_fails_on_the_primary_alone_stops_nobody() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t").await;
    let mut session = cluster.connect_primary().await;
    session.query("CREATE TEMPORARY TABLE t (id INT); OPTIMIZE TABLE t, u").await.unwrap();
    session
        .query("CREATE TABLE parts (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2")
        .await
        .unwrap();
    session
        .query("LOCK TABLES u READ; ALTER TABLE parts OPTIMIZE PARTITION p0; UNLOCK TABLES")
        .await
        .unwrap();
    session.query("INSERT u VALUES (1)").await.unwrap();
    cluster.synod("verify").await.ok();
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

/// The owner's lock keeps the `ALTER TABLE` waiting until its session's time limit, and the primary is deposed meanwhile.
#[tokio::test]
async fn a_primary_that_fails_a_change_and_cannot_log_that_skips_it_like_the_others() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1)").await;
    for fate in ["replaced", "restarted", "reelected"] {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let mut session = cluster.connect(primary).await;
        let change = format!("SET max_statement_time = 4; ALTER TABLE t ADD INDEX {fate} (v)");
        let changing = async {
            let is_locked = "SELECT IS_USED_LOCK('held') IS NOT NULL";
            wait_until("the lock", async || ask(&mut session, is_locked).await == "1").await;
            session.query(&change).await
        };
        let cutting = async {
            let running =
                async || cluster.metric(store(primary), "synod_mariadb_schema_change_running").await;
            wait_until("the change to begin", async || running().await == 1.0).await;
            cluster.isolate(primary);
            if fate == "reelected" {
                cluster.isolate(cluster.others(primary)[0]);
            }
        };
        let locking = as_owner(&cluster, primary, "LOCK TABLES t READ; DO GET_LOCK('held', 0), SLEEP(6)");
        let (answer, (), _) = tokio::join!(changing, cutting, locking);
        assert_eq!(answer.unwrap_err().code(), Some(1180), "another error would say that it is not made");
        if fate == "restarted" {
            cluster.kill(store(primary));
            cluster.spawn(store(primary));
        }
        cluster.heal();
        cluster.write("UPDATE t SET v = v + 1").await;
        assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
        let by_index = format!("SELECT v FROM t FORCE INDEX ({fate})");
        assert_eq!(error_of(&mut cluster.connect(primary).await, &by_index).await, Some(1176));
    }
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn the_deepest_expression_that_a_session_can_define_fits_every_members_stack() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v INT)").await;
    let mut session = cluster.connect_primary().await;
    for change in
        ["ALTER TABLE t MODIFY v INT DEFAULT (#)", "CREATE OR REPLACE VIEW w AS SELECT # AS v FROM t"]
    {
        let mut depth = 0;
        for step in (0..12).rev().map(|bit| 1 << bit) {
            let nested = format!("{}id{}", "CAST(".repeat(depth + step), " AS SIGNED)".repeat(depth + step));
            match session.query(change.replace('#', &nested)).await {
                Ok(_) => depth += step,
                Err(error) => assert_eq!(error.code(), Some(1436), "{error}"),
            }
        }
        assert!((100..4095).contains(&depth), "{depth}");
    }
    session.query("INSERT INTO t (id) VALUES (7)").await.unwrap();
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT t.v + w.v FROM t, w").await, "14");
    }
    cluster.synod("verify").await.ok();
}
