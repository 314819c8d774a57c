//! Only what was named is removed, and only by a statement that succeeds.

use synod_cluster::{Knob, Process, Shim};

use super::write_sets::{assert_agreement, play};
use super::{ask, error_of, mariadb};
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

#[tokio::test]
async fn a_replacement_that_fails_leaves_the_old_table() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let tables = "CREATE DATABASE shop CHARSET utf32 | USE shop | CREATE TABLE parent (id INT PRIMARY KEY, c CHAR(9) UNIQUE)
        | CREATE TABLE other (id INT PRIMARY KEY, CONSTRAINT taken FOREIGN KEY (id) REFERENCES parent (id))
        | CREATE TABLE t (id INT PRIMARY KEY) | INSERT t VALUES (1)";
    play(&mut session, tables).await;
    let wide = Vec::from_iter((0..40).map(|n| format!("c{n} BINARY(250)"))).join(", ");
    for (definition, error) in [
        ("(id INT PRIMARY KEY REFERENCES missing (id))", 1005),
        ("(id INT PRIMARY KEY REFERENCES missing (id)) WITH SYSTEM VERSIONING", 1005),
        ("(id BIGINT PRIMARY KEY, FOREIGN KEY (id) REFERENCES shop.`parent` (id))", 1005),
        ("(id BIGINT PRIMARY KEY, up INT REFERENCES t (id))", 1005),
        ("(id INT PRIMARY KEY, CONSTRAINT `taken` FOREIGN KEY (id) REFERENCES parent (id))", 1005),
        ("(id INT PRIMARY KEY) KEY_BLOCK_SIZE = 3", 1005),
        (&format!("(id INT PRIMARY KEY, {wide})"), 1118),
        (&format!("(id INT PRIMARY KEY, {wide}) PARTITION BY HASH (id)"), 1118),
    ] {
        let request = format!("CREATE OR REPLACE TABLE t {definition}");
        assert_eq!(error_of(&mut session, &request).await, Some(error), "{request}");
        assert_eq!(ask(&mut session, "SELECT id FROM t").await, "1");
    }
    let fit = "CREATE OR REPLACE TABLE t (id BIGINT PRIMARY KEY, up BIGINT REFERENCES t (id), c CHAR(9),
        CONSTRAINT own FOREIGN KEY (c) REFERENCES parent (c))";
    let unchecked = "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY REFERENCES missing (id))";
    let script =
        format!("{fit} | {fit} | {fit} WITH SYSTEM VERSIONING | SET foreign_key_checks = 0 | {unchecked}");
    play(&mut session, &script).await;
    let trials = "SELECT COUNT(*) FROM information_schema.INNODB_SYS_TABLES WHERE name LIKE '%rehearsal%'";
    assert_eq!(super::as_owner(&cluster, cluster.primary().await, trials).await.ok().trim(), "0");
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
    super::as_owner(&cluster, 1, "ALTER DATABASE mysql CHARSET latin1").await.ok();
    let script = "CREATE TABLE t (id INT PRIMARY KEY) | INSERT t VALUES (1)
        | 1235 CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, c VARCHAR(1000), UNIQUE (id, c)) PARTITION BY HASH (id)";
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
async fn nothing_is_logged_about_a_trials_table() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    play(&mut session, "CREATE DATABASE shop | USE shop | CREATE TABLE t (id INT PRIMARY KEY)").await;
    let left = "synod_rehearsal_7_ab";
    let crash = format!("CREATE TABLE shop.{left} LIKE shop.t");
    super::behind_the_logs_back(&cluster, cluster.primary().await, &crash).await;
    let script = format!(
        "1235 INSERT {left} VALUES (1) | 1235 DROP TABLE {left} | 1235 CREATE TABLE u LIKE {left}
        | 1235 CREATE TABLE u (id INT KEY REFERENCES {left} (id)) | 1235 RENAME TABLE t TO synod_rehearsal_mine
        | 1235 CREATE TABLE `synod_rehearsal_1` LIKE t | DROP DATABASE shop | CREATE DATABASE shop"
    );
    play(&mut session, &script).await;
    assert_agreement(&cluster, 0).await;
}

/// Its rehearsal and its trial go by another name, and so do their keys.
#[tokio::test]
async fn a_definition_is_judged_as_under_its_own_name() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let script = "CREATE DATABASE t | CREATE TABLE t.p (id INT PRIMARY KEY) | USE t
        | CREATE TABLE t (t.id INT KEY CHECK (t.t.id > 0), `key` INT, b INT AS (`t` . `id` + 1), CHECK (t.key > 0.5))
        | CREATE OR REPLACE TABLE t.t (id INT KEY) PARTITION BY HASH (t.id) | CREATE OR REPLACE TABLE t LIKE t.p
        | CREATE OR REPLACE TABLE t (id INT KEY CHECK (t.id > 0), FOREIGN KEY (id) REFERENCES t.p (id))";
    play(&mut session, script).await;
    let key = "FOREIGN KEY (b) REFERENCES p (id)";
    for (name, rest, error) in [
        (&*"t".repeat(57), key.into(), 1059),
        ("t", format!("{key}, CONSTRAINT t_ibfk_1 FOREIGN KEY (id) REFERENCES p (id)"), 1005),
        ("t", format!("CONSTRAINT GEN_CLUST_INDEX {key}"), 1280),
        ("t", "CHECK (other.t.id > 0)".into(), 1901),
    ] {
        let head = format!("CREATE OR REPLACE TABLE {name} (id INT KEY, b INT");
        play(&mut session, &format!("{head}) | {error} {head}, {rest}) | SELECT * FROM {name}")).await;
    }
}

/// A rehearsal ends at the first partition.
#[tokio::test]
async fn a_trial_makes_no_file_in_another_folder() {
    let cluster = mariadb(1).start().await;
    let folder = cluster.data(store(1)).join("elsewhere");
    let head = "CREATE OR REPLACE TABLE t (id INT KEY)";
    let parts =
        format!("PARTITION BY HASH (id) (PARTITION a, PARTITION b DATA DIRECTORY '{}')", folder.display());
    play(&mut cluster.connect_primary().await, &format!("{head} | 1235 {head} {parts} | SELECT * FROM t"))
        .await;
    assert!(!folder.exists());
}

/// The names of a table and of its partition are too long for one file, and those of its trial are not.
#[tokio::test]
async fn a_replacement_whose_files_cannot_be_named_leaves_the_old_table() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let (name, partition) = ("-".repeat(48), "p".repeat(30));
    let head = format!("CREATE OR REPLACE TABLE `{name}` (id INT KEY)");
    play(&mut session, &format!("{head} | 1235 {head} PARTITION BY HASH (id) (PARTITION {partition})")).await;
    session.query(format!("SELECT * FROM `{name}`")).await.expect("the old table is gone");
}

/// A folder is in the way of the new table's file, on the primary alone. A full disk fails the same step.
#[tokio::test]
async fn a_replacement_whose_file_cannot_be_made_leaves_the_old_table() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    std::fs::create_dir_all(cluster.data(store(primary)).join("engine/synod/t#P#p0.ibd/full")).unwrap();
    let change = "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY) PARTITION BY HASH (id)";
    assert_eq!(error_of(&mut cluster.connect(primary).await, change).await, None);
    cluster.wait_for_output(store(primary), "rebuilding them").await;
    cluster.write("REPLACE t VALUES (2)").await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT SUM(id) FROM t").await, "3");
    }
    super::schema::assert_no_rows_were_replaced(&cluster, &cluster.others(primary)).await;
    cluster.synod("verify").await.ok();
}

/// The disk fills after the trial. No replica could take over with the old table.
#[tokio::test]
async fn a_replacement_that_no_replica_can_undo_waits_for_room() {
    let cluster = mariadb(1).start().await;
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    for member in cluster.members() {
        cluster.stop(store(member)).await;
        cluster.spawn_with(store(member), |command| shim.preload(Process::Store(member), command).unwrap());
        cluster.wait_until_settled().await;
    }
    cluster.write("CREATE TABLE starved (id INT PRIMARY KEY)").await;
    let primary = cluster.primary().await;
    let waits = || cluster.output(store(primary)).matches("and waits for room").count();
    for (file, rest) in [
        (2, ", t TEXT, FULLTEXT (t))"),
        (3, ", t TEXT, FULLTEXT (t))"),
        (1, ")"),
        (2, ") PARTITION BY HASH (id) PARTITIONS 2"),
    ] {
        let (before, mut session) = (waits(), cluster.connect(primary).await);
        shim.set(Process::Store(primary), Knob::Starved, file).unwrap();
        let script = format!(
            "CREATE OR REPLACE TABLE starved (id INT PRIMARY KEY{rest} | INSERT starved (id) VALUES (1)"
        );
        let make_room = async {
            wait_until("the statement to wait", async || waits() > before).await;
            shim.set(Process::Store(primary), Knob::Starved, 0).unwrap();
        };
        tokio::join!(play(&mut session, &script), make_room);
    }
    cluster.wait_until_settled().await;
    super::schema::assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

/// The disk fails after the trial, with EIO, ENOMEM or EMFILE, and no replica could take over with the old table.
#[tokio::test]
async fn a_replacement_that_no_replica_can_undo_outlasts_a_fault_of_the_machine() {
    let cluster = mariadb(1).start().await;
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    cluster.stop(store(1)).await;
    cluster.spawn_with(store(1), |command| shim.preload(Process::Store(1), command).unwrap());
    cluster.write("CREATE TABLE starved (id INT PRIMARY KEY)").await;
    let waits = || cluster.output(store(1)).matches("has dropped its old table, and waits").count();
    for (file, error, rest) in
        [(2, 5, ""), (1, 5, ""), (3, 5, ", t TEXT, FULLTEXT (t)"), (2, 12, ""), (1, 24, "")]
    {
        let (before, mut session) = (waits(), cluster.connect(1).await);
        shim.set(Process::Store(1), Knob::StarvedBy, error).unwrap();
        shim.set(Process::Store(1), Knob::Starved, file).unwrap();
        let script = format!(
            "CREATE OR REPLACE TABLE starved (id INT PRIMARY KEY{rest}) | INSERT starved (id) VALUES (1)"
        );
        let mend = async {
            wait_until("the statement to wait", async || waits() > before).await;
            shim.set(Process::Store(1), Knob::Starved, 0).unwrap();
        };
        tokio::join!(play(&mut session, &script), mend);
    }
}

/// Each of these once passed its trial, and failed after the drop.
#[tokio::test]
async fn a_trial_has_the_real_names_and_the_sessions_clock() {
    let cluster = mariadb(1).start().await;
    let (long, partition) = (format!("`{}`", "-".repeat(48)), "p".repeat(30));
    let key = |name: &str| format!("CONSTRAINT `{name}` FOREIGN KEY (id) REFERENCES shop.p (id)");
    let [accent, alike, plain] = ["é", "©", "k"].map(key);
    let head = "CREATE OR REPLACE TABLE t (id INT KEY";
    let script = format!(
        "SET NAMES utf8mb4 | CREATE DATABASE shop | CREATE DATABASE SHOP | USE shop | CREATE TABLE p (id INT KEY) | {head})
        | CREATE TABLE parts (id INT KEY) PARTITION BY HASH (id) (PARTITION {partition})
        | CREATE TABLE halves (id INT KEY) PARTITION BY HASH (id) PARTITIONS 2
        | CREATE OR REPLACE TABLE {long} LIKE halves | 1235 CREATE OR REPLACE TABLE {long} LIKE parts | SELECT * FROM {long}
        | 1005 {head}, {accent}, {alike}) | SELECT * FROM t | {head}, {accent}) | {head}, {alike}) | {head})
        | CREATE TABLE other (id INT KEY, {accent}) | 1005 {head}, {alike}) | SELECT * FROM t
        | CREATE TABLE SHOP.t (id INT KEY, {plain}) | 1005 {head}, {plain}) | SELECT * FROM t
        | SET timestamp = 2147483000
        | 1690 {head}) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME INTERVAL 1 DAY PARTITIONS 5 | SELECT * FROM t"
    );
    play(&mut cluster.connect_primary().await, &script).await;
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
    super::schema::assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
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
    super::schema::assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}
