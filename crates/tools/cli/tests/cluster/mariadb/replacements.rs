//! Only what was named is removed, and only by a statement that succeeds.

use super::write_sets::{assert_agreement, play};
use super::{ask, error_of, mariadb};
use crate::support::store;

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
