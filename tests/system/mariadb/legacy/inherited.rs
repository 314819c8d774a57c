//! A table that only an earlier build could make crashes no member and stops no replica, and can be mended.

use std::cell::Cell;

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::rules::foreign_keys::inherit;
use crate::mariadb::{ask, mariadb};
use crate::support::store;

#[tokio::test]
async fn a_cascade_into_a_virtual_index_crashes_no_server() {
    let cluster = mariadb(3).not_comparing().start().await;
    let tables = "CREATE TABLE p (id INT PRIMARY KEY); INSERT p VALUES (1), (2), (3), (4), (5);
        CREATE TABLE `c-1` (id INT PRIMARY KEY, a INT REFERENCES p (id) ON DELETE SET NULL); INSERT `c-1` SELECT id, id FROM p;
        CREATE TABLE g (id INT PRIMARY KEY, a INT REFERENCES `c-1` (a) ON UPDATE CASCADE, b INT, v INT AS (b + 1), KEY (v, a));
        CREATE TABLE q (id INT PRIMARY KEY); INSERT q VALUES (1);
        SET foreign_key_checks = 0;
        CREATE TABLE h (id INT PRIMARY KEY, n INT, UNIQUE (n) USING HASH, FOREIGN KEY (id) REFERENCES d (a) ON UPDATE CASCADE);
        CREATE TABLE d (id INT PRIMARY KEY, a INT UNIQUE, FOREIGN KEY (a) REFERENCES q (id) ON UPDATE SET NULL); INSERT d VALUES (1, 1)";
    inherit(&cluster, tables).await;
    let script = "INSERT g (id, a, b) SELECT id, id, 1 FROM p | DELETE FROM p WHERE id = 1
        | PREPARE s FROM 'DELETE FROM p WHERE id = ?' | EXECUTE s USING 0 | EXECUTE s USING 2
        | LOCK TABLES p WRITE | DELETE FROM p WHERE id = 3 | UNLOCK TABLES | REPLACE p VALUES (4)
        | INSERT h VALUES (1, 4) | 1451 UPDATE q SET id = 2
        | CREATE TABLE top (id INT PRIMARY KEY) | INSERT top SELECT id FROM p
        | 1235 ALTER TABLE p ADD FOREIGN KEY (id) REFERENCES top (id) ON DELETE CASCADE
        | 1235 ALTER TABLE g ADD FOREIGN KEY (a) REFERENCES top (id) ON DELETE CASCADE | ALTER TABLE g ADD n INT, FORCE";
    play(&mut cluster.connect_primary().await, script).await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT SUM(a) FROM g WHERE v = 2").await, "5");
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_broken_trigger_beside_a_virtual_index_stops_no_replica() {
    let cluster = mariadb(3).not_comparing().start().await;
    let child = "(id INT PRIMARY KEY REFERENCES $ (id) ON DELETE CASCADE, v INT AS (id + 1)";
    let tables = format!(
        "CREATE TABLE p (id INT PRIMARY KEY, n INT); INSERT p VALUES (1, 0); CREATE TABLE q LIKE p; INSERT q VALUES (1, 0);
        CREATE TABLE x LIKE p; INSERT x VALUES (1, 0); CREATE TABLE c {}); CREATE TABLE d {}, KEY (v))",
        child.replace('$', "p"),
        child.replace('$', "q")
    );
    inherit(&cluster, &tables).await;
    let script = "CREATE TABLE r (id INT PRIMARY KEY) PARTITION BY LIST (id) (PARTITION a VALUES IN (1), PARTITION b VALUES IN (2))
        | CREATE VIEW v AS SELECT * FROM r PARTITION (a)
        | CREATE TRIGGER g BEFORE UPDATE ON c FOR EACH ROW SET @n = (SELECT COUNT(*) FROM v)
        | CREATE TRIGGER h BEFORE UPDATE ON d FOR EACH ROW SET @n = (SELECT COUNT(*) FROM v)
        | CREATE TRIGGER i AFTER UPDATE ON x FOR EACH ROW INSERT q VALUES (2, 0)
        | ALTER TABLE r DROP PARTITION a | UPDATE p SET n = 1";
    let mut session = cluster.connect_primary().await;
    play(&mut session, script).await;
    // The trigger is on the way to the index here.
    assert!(session.query("UPDATE q SET n = 1").await.is_err());
    play(&mut session, "UPDATE x SET n = 1 | DROP TRIGGER h | UPDATE q SET n = 1").await;
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_range_over_a_key_of_32_parts_crashes_no_server() {
    let cluster = mariadb(1).not_comparing().start().await;
    let (columns, key) = (
        crate::mariadb::rules::crashes::list(" INT DEFAULT 0", ", "),
        crate::mariadb::rules::crashes::list("", ", "),
    );
    for options in [
        format!("PRIMARY KEY ({key}, n))"),
        format!("PRIMARY KEY ({key}, n)) PARTITION BY HASH (n) PARTITIONS 2"),
        format!("PRIMARY KEY (n), KEY ({key}))"),
    ] {
        inherit(
            &cluster,
            &format!("DROP TABLE IF EXISTS wide; CREATE TABLE wide ({columns}, n INT, {options}"),
        )
        .await;
        crate::mariadb::rules::crashes::assert_ranges_work(&mut cluster.connect(1).await).await;
    }
}

#[tokio::test]
async fn an_unfit_key_that_wakes_at_a_restart_stops_no_replica() {
    let cluster = mariadb(3).not_comparing().start().await;
    let tables = "SET foreign_key_checks = 0; CREATE TABLE top (id INT PRIMARY KEY); INSERT top VALUES (1);
        CREATE TABLE c (id INT PRIMARY KEY, a VARCHAR(40) CHARSET latin1, n INT, CONSTRAINT k FOREIGN KEY (a) REFERENCES p (a));
        CREATE TABLE p (id INT PRIMARY KEY, t INT REFERENCES top (id) ON DELETE CASCADE, a VARCHAR(40) CHARSET utf8mb4, n INT, KEY (a))";
    inherit(&cluster, tables).await;
    let mut session = cluster.connect_primary().await;
    play(
        &mut session,
        "SET foreign_key_checks = 0 | INSERT p VALUES (1, 1, 'a', 0) | INSERT c VALUES (1, 'a', 0)",
    )
    .await;
    for replica in cluster.others(cluster.primary().await) {
        cluster.wait_until_settled().await;
        cluster.stop(store(replica)).await;
        cluster.restart(store(replica)).await;
    }
    cluster.wait_until_settled().await;
    let script = "1451 DELETE FROM p | 1451 DELETE IGNORE FROM p | 1451 UPDATE p SET a = 'b' | 1451 DELETE FROM top
        | 1452 INSERT c VALUES (2, 'a', 0) | 1452 UPDATE c SET id = 3
        | UPDATE p SET n = 1, a = 'a' | INSERT p VALUES (2, 1, 'b', 0) | UPDATE c SET n = 1 | INSERT c VALUES (2, NULL, 0)
        | DELETE FROM c WHERE id = 2 | SET STATEMENT foreign_key_checks = 0 FOR DELETE FROM p WHERE id = 2
        | ALTER TABLE c DROP FOREIGN KEY k | INSERT c VALUES (2, 'a', 0) | DELETE FROM top";
    play(&mut cluster.connect_primary().await, script).await;
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn only_the_harmful_writes_are_refused_until_the_table_is_mended() {
    let cluster = mariadb(3).not_comparing().start().await;
    let tables = "CREATE TABLE t (id INT PRIMARY KEY, a TEXT, FULLTEXT words (a)) WITH SYSTEM VERSIONING;
        CREATE TABLE s (id INT, s DATE, e DATE, PERIOD FOR p (s, e), PRIMARY KEY (id, p WITHOUT OVERLAPS)) PARTITION BY HASH (id) PARTITIONS 2;
        INSERT s VALUES (1, 20200101, 20210101), (2, 20200101, 20210101)";
    inherit(&cluster, tables).await;
    let script = "INSERT t VALUES (1, 'one'), (2, 'two') | UPDATE t SET a = 'other' | DELETE FROM t WHERE id = 2
        | BEGIN | REPLACE t VALUES (1, 'again') | 1235 DELETE HISTORY FROM t | COMMIT
        | ALTER TABLE t DROP INDEX words | DELETE HISTORY FROM t
        | 1235 INSERT s VALUES (8, 20200101, 20210101) | 1235 UPDATE s SET id = id + 5 | DELETE FROM s WHERE id = 1
        | ALTER TABLE s REMOVE PARTITIONING | INSERT s VALUES (8, 20200101, 20210101) | UPDATE s SET id = id + 10";
    play(&mut cluster.connect_primary().await, script).await;
    assert_agreement(&cluster, 0).await;
}

/// Plain inserts are safe. Those that may be run again are refused.
#[tokio::test]
async fn a_default_from_a_sequence_gives_each_insert_its_own_number() {
    let cluster = mariadb(3).not_comparing().start().await;
    cluster.write("CREATE SEQUENCE q NOCACHE").await;
    inherit(&cluster, "CREATE TABLE t (id INT DEFAULT NEXTVAL(q) PRIMARY KEY, n INT); FLUSH LOCAL TABLES")
        .await;
    let insert = async || {
        let mut session = cluster.connect_primary().await;
        for _ in 0..25 {
            play(&mut session, "INSERT t (n) VALUES (1), (1)").await;
        }
    };
    tokio::join!(insert(), insert(), insert(), insert());
    for member in cluster.members() {
        let rows = "SELECT CONCAT_WS(' ', SUM(n), MAX(id)) FROM t";
        assert_eq!(ask(&mut cluster.connect(member).await, rows).await, "200 200");
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_default_from_a_user_variable_reads_that_of_the_session_that_inserts() {
    let cluster = mariadb(1).not_comparing().start().await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        inherit(
            &cluster,
            &format!(
                "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, a TEXT DEFAULT @v) {options}"
            ),
        )
        .await;
        for id in 0..20 {
            let insert = format!("INSERT t (id) VALUES ({id})");
            let script = match id % 4 {
                0 => insert,
                1 => format!("LOCK TABLES t WRITE | {insert} | UNLOCK TABLES"),
                2 => format!(
                    "PREPARE s FROM '{insert}' | EXECUTE s | DELETE FROM t WHERE id = {id} | EXECUTE s"
                ),
                _ => format!("{insert} | SELECT * FROM t"),
            };
            play(&mut cluster.connect(1).await, &format!("SET @v = 'v{id}' | {script}")).await;
        }
        let right = "SELECT COUNT(*) FROM t WHERE a = CONCAT('v', id)";
        assert_eq!(ask(&mut cluster.connect(1).await, right).await, "20");
    }
}

/// InnoDB's list of keys has the new name a moment before the table's definition does.
#[tokio::test]
async fn a_key_is_not_taken_for_unfit_while_its_column_is_renamed() {
    let cluster = mariadb(1).not_comparing().start().await;
    let tables = "CREATE TABLE p (id INT PRIMARY KEY, a INT UNIQUE); INSERT p VALUES (1, 1);
        CREATE TABLE c (id SERIAL PRIMARY KEY, a INT REFERENCES p (a))";
    cluster.write(tables).await;
    let is_done = Cell::new(false);
    let insert = async || {
        let mut session = cluster.connect_primary().await;
        while !is_done.get() {
            if let Err(error) = session.query("INSERT c (a) VALUES (1)").await {
                assert!(matches!(error.code(), Some(1205 | 1213)), "{error}");
            }
        }
    };
    let rename = async {
        let mut session = cluster.connect_primary().await;
        for _ in 0..10 {
            play(&mut session, "ALTER TABLE p RENAME COLUMN a TO b | ALTER TABLE p RENAME COLUMN b TO a")
                .await;
        }
        is_done.set(true);
    };
    tokio::join!(insert(), insert(), insert(), rename);
}

#[tokio::test]
async fn a_key_is_not_taken_for_unfit_since_innodb_lists_it_under_a_cut_name() {
    let cluster = mariadb(1).not_comparing().start().await;
    let (table, database, key) = ("語".repeat(42), "語".repeat(27), "k".repeat(63));
    inherit(&cluster, &format!("CREATE DATABASE {database}")).await;
    let script = format!(
        "CREATE TABLE {table}a (id INT PRIMARY KEY) | CREATE TABLE {table}b (x CHAR(3) PRIMARY KEY)
        | CREATE TABLE c (id INT PRIMARY KEY REFERENCES {table}a (id), x CHAR(3) REFERENCES {table}b (x))
        | INSERT {table}a VALUES (1) | INSERT {table}b VALUES (1) | INSERT c VALUES (1, 1)
        | DELETE FROM c | DELETE FROM {table}a | DELETE FROM {table}b
        | USE {database} | CREATE TABLE p (id INT PRIMARY KEY)
        | CREATE TABLE c (a INT PRIMARY KEY, b INT, CONSTRAINT {key}a FOREIGN KEY (a) REFERENCES p (id),
            CONSTRAINT {key}b FOREIGN KEY (b) REFERENCES p (id))
        | INSERT p VALUES (1) | INSERT c VALUES (1, 1) | DELETE FROM c | DELETE FROM p"
    );
    play(&mut cluster.connect_primary().await, &script).await;
}

/// The two values of the `ENUM` read alike.
#[tokio::test]
async fn a_cascade_of_a_key_that_looks_unchanged_crashes_no_replica() {
    let cluster = mariadb(3).not_comparing().start().await;
    let tables = "SET sql_mode = ''; CREATE TABLE p (id INT PRIMARY KEY, a ENUM('', 'a') UNIQUE); INSERT p VALUES (1, 0);
        CREATE TABLE c (id INT PRIMARY KEY, a ENUM('', 'a') REFERENCES p (a) ON UPDATE CASCADE, v INT AS (id + 1), KEY (v, a));
        INSERT c (id, a) VALUES (1, 0); FLUSH LOCAL TABLES";
    inherit(&cluster, tables).await;
    cluster.write("UPDATE p SET a = 1").await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT a + 0 FROM c WHERE v = 2").await, "1");
    }
    assert_agreement(&cluster, 0).await;
}

/// Each member would end the child's row at another time.
#[tokio::test]
async fn a_cascade_leaves_the_same_history_on_all_members() {
    let cluster = mariadb(2).not_comparing().start().await;
    let tables = "CREATE TABLE top (id INT PRIMARY KEY); CREATE TABLE q (id INT PRIMARY KEY, n INT);
        CREATE TABLE p (id INT PRIMARY KEY REFERENCES top (id) ON DELETE CASCADE, n INT);
        CREATE TABLE c (id INT PRIMARY KEY, a INT, b INT, CONSTRAINT k FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE,
            CONSTRAINT l FOREIGN KEY (b) REFERENCES q (id) ON UPDATE SET NULL) WITH SYSTEM VERSIONING";
    inherit(&cluster, tables).await;
    let script = "INSERT top VALUES (1) | INSERT p VALUES (1, 0) | INSERT q VALUES (1, 0), (2, 0) | INSERT c VALUES (1, 1, 1)
        | 1451 DELETE FROM p | 1451 DELETE IGNORE FROM p | 1451 DELETE FROM top | 1451 REPLACE p VALUES (1, 1)
        | 1451 UPDATE q SET id = 3 WHERE id = 1 | UPDATE p SET n = 1 | UPDATE q SET n = 1 | DELETE FROM q WHERE id = 2
        | UPDATE c SET id = 2 | ALTER TABLE c DROP FOREIGN KEY k, DROP FOREIGN KEY l
        | ALTER TABLE c ADD FOREIGN KEY (a) REFERENCES p (id)
        | DELETE FROM c | DELETE FROM top | UPDATE q SET id = 3";
    play(&mut cluster.connect_primary().await, script).await;
    let history =
        "SELECT GROUP_CONCAT(id, ' ', a, ' ', b, ' ', row_end ORDER BY id) FROM c FOR SYSTEM_TIME ALL";
    let first = ask(&mut cluster.connect(1).await, history).await;
    assert_eq!(first, ask(&mut cluster.connect(2).await, history).await, "the history differs");
}

/// On a stock server, a second run points the table that the first has used, and that another session has now, at its own sequence.
#[tokio::test]
async fn a_default_from_a_sequence_is_refused_to_each_statement_that_may_run_again() {
    let cluster = mariadb(1).not_comparing().start().await;
    let schema = "CREATE SEQUENCE q NOCACHE; CREATE TABLE g (id INT PRIMARY KEY); CREATE TABLE u LIKE g; INSERT g VALUES (1);
        CREATE PROCEDURE p() INSERT t (n) VALUES (1); CREATE PROCEDURE r() SET @n = f();
        CREATE FUNCTION f() RETURNS INT BEGIN INSERT t (n) VALUES (1); RETURN 1; END;
        CREATE TRIGGER h AFTER INSERT ON u FOR EACH ROW INSERT t (n) VALUES (1);
        CREATE TRIGGER i AFTER UPDATE ON g FOR EACH ROW DO (SELECT COUNT(*) FROM u);
        CREATE PROCEDURE s() UPDATE g SET id = (SELECT MAX(DEFAULT(id)) FROM t)";
    cluster.write(schema).await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        let table =
            format!("CREATE OR REPLACE TABLE t (id INT DEFAULT NEXTVAL(q) PRIMARY KEY, n INT) {options}");
        inherit(&cluster, &format!("{table}; FLUSH LOCAL TABLES")).await;
        for statement in [
            "INSERT t (n) VALUES (1)",
            "REPLACE u VALUES (1)",
            "SELECT f()",
            "SELECT DEFAULT(id) FROM t",
            "UPDATE t, g SET t.id = DEFAULT WHERE t.n = 0",
        ] {
            let script = format!(
                "{statement} | 1235 PREPARE s FROM '{statement}' | 1235 EXECUTE IMMEDIATE '{statement}'
                | 1235 BEGIN NOT ATOMIC {statement}; END"
            );
            play(&mut cluster.connect(1).await, &script).await;
        }
        let mut session = cluster.connect(1).await;
        let script = "EXECUTE IMMEDIATE 'SELECT * FROM t' | 1235 CALL p() | 1235 CALL p() | 1235 CALL r() | 1235 CALL r()
            | 1235 CALL s() | 1235 CALL s()
            | LOCK TABLES t WRITE | 1235 CALL p() | 1235 CALL r() | UNLOCK TABLES
            | EXECUTE IMMEDIATE 'REPLACE g VALUES (1)'
            | EXECUTE IMMEDIATE 'ALTER TABLE t ALTER id SET DEFAULT 0' | CALL p()";
        play(&mut session, script).await;
        assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, "4");
    }
}
