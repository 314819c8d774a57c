//! Only what was named is removed, and only by a statement that succeeds.

use synod_cluster::{Knob, Process, Shim};

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{ask, error_of, mariadb};
use crate::support::{store, wait_until};

/// The server's recovery drops whatever its own log says was about to be dropped.
#[tokio::test]
async fn a_refused_replacement_leaves_nothing_for_a_recovery_to_finish() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    let path = cluster.data(store(1)).join("engine/ddl_recovery.log");
    let before = std::fs::read(&path).unwrap();
    let mut session = cluster.connect_primary().await;
    for (rest, error) in [
        ("TABLE t (id INT PRIMARY KEY) SELECT 2 AS id", 1235),
        ("/*M!999999 TEMPORARY */ TABLE t (VALUES (2))", 1235),
        ("TABLE t (id INT PRIMARY KEY) ENGINE = MyISAM", 4165),
    ] {
        let hidden =
            format!("BEGIN NOT ATOMIC EXECUTE IMMEDIATE CONCAT('CREATE OR REP', 'LACE {rest}'); END");
        for request in [format!("CREATE OR REPLACE {rest}"), hidden] {
            assert_eq!(error_of(&mut session, &request).await, Some(error), "{request}");
            assert!(std::fs::read(&path).unwrap() == before, "{request} has reached the server's log");
        }
    }
    for request in [
        "CREATE OR REPLACE TABLE t (id INT KEY) MAX_ROWS = 1.0SELECT 2 AS id",
        "SET STATEMENT default_master_connection = temporary FOR CREATE OR REPLACE TABLE t (id INT KEY) SELECT 2 AS id",
        "CREATE OR REPLACE --\x7f TEMPORARY\n TABLE t (id INT KEY) SELECT 2 AS id",
        "SET sql_mode = NO_BACKSLASH_ESCAPES; CREATE OR REPLACE TABLE t (id INT KEY) COMMENT '\\' SELECT 2 AS id",
    ] {
        assert_eq!(error_of(&mut session, request).await, Some(1235), "{request}");
        assert!(std::fs::read(&path).unwrap() == before, "{request} has reached the server's log");
    }
    play(&mut session, "CREATE TEMPORARY TABLE scratch SELECT REPLACE('\\', 'a', 'b') AS c").await;
    play(&mut session, "CREATE OR REPLACE TEMPORARY TABLE scratch SELECT * FROM t").await;
    assert_eq!(ask(&mut session, "SELECT id FROM scratch").await, "1");
}

/// The server drops the old table first, so any failure after that would lose it.
#[tokio::test]
async fn no_table_or_sequence_is_replaced() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let objects = "SET NAMES utf8mb4 | CREATE DATABASE `a-b` | CREATE TABLE t (id INT PRIMARY KEY) | INSERT t VALUES (1)
        | CREATE TABLE `a-b`.`é.'` (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2 | INSERT `a-b`.`é.'` VALUES (1)
        | CREATE SEQUENCE s NOCACHE | DO NEXTVAL(s) | CREATE TABLE source LIKE t
        | CREATE PROCEDURE p() CREATE OR REPLACE TABLE t (id INT KEY) | PREPARE q FROM 'CREATE OR REPLACE TABLE t LIKE source'";
    play(&mut session, objects).await;
    for request in [
        "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, n INT)",
        "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY REFERENCES missing (id))",
        "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY) KEY_BLOCK_SIZE = 3",
        "CREATE OR REPLACE TABLE synod . `t` LIKE source",
        "CREATE OR REPLACE TABLE `a-b`.`é.'` LIKE source",
        "CREATE OR REPLACE SEQUENCE s NOCACHE",
        "CREATE OR REPLACE SEQUENCE t NOCACHE",
        "CREATE OR REPLACE TABLE s (id INT KEY)",
        "CREATE /*M! OR REPLACE */ TABLE t (id INT KEY)",
        "SET STATEMENT foreign_key_checks = 0 FOR create or /* */ replace table t (id INT KEY)",
        "CALL p()",
        "EXECUTE q",
        "LOCK TABLES t WRITE; CREATE OR REPLACE TABLE t (id INT KEY)",
        "UNLOCK TABLES; SET NAMES latin1; EXECUTE IMMEDIATE CONCAT('CREATE OR REPLACE TABLE `a-b`.`', _latin1 x'e9', '.''` LIKE t')",
        "SET NAMES utf8mb4; CREATE TEMPORARY TABLE t (id INT KEY); CREATE OR REPLACE TABLE t (id INT KEY)",
    ] {
        assert_eq!(error_of(&mut session, request).await, Some(1235), "{request}");
    }
    let allowed = "CREATE OR REPLACE TEMPORARY TABLE t (n INT) | DROP TEMPORARY TABLE t | CREATE OR REPLACE TABLE new LIKE t
        | CREATE OR REPLACE SEQUENCE `a-b`.s NOCACHE | RENAME TABLE source TO spare, new TO source | DROP TABLE spare";
    play(&mut session, allowed).await;
    assert_eq!(ask(&mut session, "SELECT NEXTVAL(s)").await, "2");
    for member in cluster.members() {
        let rows = "SELECT COUNT(*) FROM t, `a-b`.`é.'`";
        assert_eq!(ask(&mut cluster.connect(member).await, rows).await, "1");
    }
    assert_agreement(&cluster, 0).await;
}

/// An adopted database has a narrow character set in `mysql`, and others have a wide one.
#[tokio::test]
async fn a_table_is_rehearsed_in_its_own_databases_character_set() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let other_engine = "PARTITION BY HASH (id) (PARTITION p ENGINE = MyISAM)";
    let script = format!(
        "CREATE DATABASE narrow CHARSET latin1 | 1235 CREATE TABLE narrow.t (id INT, c VARCHAR(30000)) {other_engine}
        | 1235 CREATE TABLE narrow.t (id INT, c VARCHAR(30000)) CHARSET DEFAULT {other_engine}
        | CREATE TABLE narrow.t (id INT KEY, c VARCHAR(30000))"
    );
    play(&mut session, &script).await;
    crate::mariadb::as_owner(&cluster, 1, "ALTER DATABASE mysql CHARSET latin1").await.ok();
    let script = "CREATE TABLE t (id INT PRIMARY KEY) | INSERT t VALUES (1)
        | 1235 CREATE TABLE u (id INT PRIMARY KEY, c VARCHAR(1000), UNIQUE (id, c)) PARTITION BY HASH (id)";
    play(&mut session, script).await;
    assert_eq!(ask(&mut session, "SELECT id FROM t").await, "1");
}

#[tokio::test]
async fn a_sequence_that_a_temporary_one_hides_is_not_dropped() {
    let cluster = mariadb(1).start().await;
    let script = "CREATE SEQUENCE tickets NOCACHE | CREATE SEQUENCE other NOCACHE | CREATE TEMPORARY SEQUENCE tickets NOCACHE
        | 1235 DROP SEQUENCE tickets, other | DROP SEQUENCE tickets | SELECT NEXTVAL(tickets) | DROP SEQUENCE tickets, other";
    play(&mut cluster.connect_primary().await, script).await;
}

/// Replicas do not have such a table, and nobody compares it.
#[tokio::test]
async fn nothing_is_logged_about_a_rehearsals_table() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    play(&mut session, "CREATE DATABASE shop | USE shop | CREATE TABLE t (id INT PRIMARY KEY)").await;
    let left = "synod_rehearsal_7_ab";
    let crash = format!("CREATE TABLE shop.{left} LIKE shop.t");
    crate::mariadb::behind_the_logs_back(&cluster, cluster.primary().await, &crash).await;
    let script = format!(
        "1235 INSERT {left} VALUES (1) | 1235 DROP TABLE {left} | 1235 CREATE TABLE u LIKE {left}
        | 1235 CREATE TABLE u (id INT KEY REFERENCES {left} (id)) | 1235 RENAME TABLE t TO synod_rehearsal_mine
        | 1235 CREATE TABLE `synod_rehearsal_1` LIKE t | DROP DATABASE shop | CREATE DATABASE shop"
    );
    play(&mut session, &script).await;
    assert_agreement(&cluster, 0).await;
}

/// Its rehearsal goes by another name.
#[tokio::test]
async fn a_definition_is_judged_as_under_its_own_name() {
    let cluster = mariadb(1).start().await;
    let script = "CREATE DATABASE t | CREATE TABLE t.p (id INT PRIMARY KEY) | USE t
        | CREATE TABLE t (t.id INT KEY CHECK (t.t.id > 0), `key` INT, b INT AS (`t` . `id` + 1), CHECK (t.key > 0.5))
        | DROP TABLE t | CREATE TABLE t.t (id INT KEY) PARTITION BY HASH (t.id) | DROP TABLE t | CREATE TABLE t LIKE t.p
        | DROP TABLE t | CREATE TABLE t (id INT KEY CHECK (t.id > 0), FOREIGN KEY (id) REFERENCES t.p (id))
        | DROP TABLE t | 1901 CREATE TABLE t (id INT KEY, CHECK (other.t.id > 0))";
    play(&mut cluster.connect_primary().await, script).await;
}

/// A rehearsal ends at the first partition.
#[tokio::test]
async fn a_later_partition_makes_no_file_in_another_folder() {
    let cluster = mariadb(1).start().await;
    let folder = cluster.data(store(1)).join("elsewhere");
    let parts =
        format!("PARTITION BY HASH (id) (PARTITION a, PARTITION b DATA DIRECTORY '{}')", folder.display());
    play(
        &mut cluster.connect_primary().await,
        &format!("1235 CREATE OR REPLACE TABLE t (id INT KEY) {parts}"),
    )
    .await;
    assert!(!folder.exists());
}

/// No other member could outvote the two, so a dispute would stop all writes.
#[tokio::test]
async fn replicas_that_lack_room_for_a_change_wait_for_it() {
    let cluster = mariadb(3).start().await;
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, body TEXT); INSERT t VALUES (1, 'paid')").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replicas = cluster.others(primary);
    for &member in &replicas {
        cluster.stop(store(member)).await;
        cluster.spawn_with(store(member), |command| shim.preload(Process::Store(member), command).unwrap());
    }
    let starve =
        |file| replicas.iter().for_each(|&it| shim.set(Process::Store(it), Knob::Starved, file).unwrap());
    let count = |member, text| cluster.output(store(member)).matches(text).count();
    // A recovery makes the file of the index again, so that fault must be over by then.
    for (file, tries, change) in
        [(4, 1, "ALTER TABLE t ADD FULLTEXT (body)"), (1, 2, "CREATE TABLE starved (id INT KEY)")]
    {
        cluster.wait_until_settled().await;
        let before = Vec::from_iter(replicas.iter().map(|&it| (it, count(it, "until it has room"))));
        starve(file);
        cluster.connect(primary).await.query(change).await.unwrap();
        for (member, before) in before {
            wait_until("the change to fail", async || {
                assert_eq!(count(member, "cannot apply the record"), 0, "{change} is disputed");
                count(member, "until it has room") >= before + tries
            })
            .await;
        }
        starve(0);
    }
    cluster.write("REPLACE starved VALUES (1)").await;
    cluster.wait_until_settled().await;
    crate::mariadb::schema::assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

/// As under a quota, the disks seem to have room, so nothing keeps the replicas from trying.
#[tokio::test]
async fn replicas_that_lack_room_for_rows_wait_for_it() {
    let cluster = mariadb(3).start().await;
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    cluster.write("CREATE TABLE starved (id INT PRIMARY KEY, body TEXT)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replicas = cluster.others(primary);
    for &member in &replicas {
        cluster.stop(store(member)).await;
        cluster.spawn_with(store(member), |command| shim.preload(Process::Store(member), command).unwrap());
    }
    let starve =
        |file| replicas.iter().for_each(|&it| shim.set(Process::Store(it), Knob::Starved, file).unwrap());
    cluster.wait_until_settled().await;
    starve(5);
    cluster.write("REPLACE starved SELECT seq, REPEAT('x', 2000) FROM seq_1_to_500").await;
    for &member in &replicas {
        wait_until("the rows to be refused twice", async || {
            let output = cluster.output(store(member));
            assert!(!output.contains("cannot apply the record"), "the rows are disputed");
            output.matches("until it has room").count() >= 2
        })
        .await;
    }
    starve(0);
    cluster.wait_until_settled().await;
    crate::mariadb::schema::assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}
