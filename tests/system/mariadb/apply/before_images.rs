//! A replica changes a row only if it has the row that the primary had.

use crate::mariadb::{as_owner, mariadb};
use crate::support::store;

#[tokio::test]
async fn a_row_that_differs_on_a_replica_is_named_at_its_next_change() {
    let cluster = mariadb(3).not_comparing().start().await;
    let table =
        "id INT PRIMARY KEY, balance INT DEFAULT 0, owner VARCHAR(9), memo INT, twice INT AS (2 * balance)";
    cluster.write(&format!("CREATE TABLE account ({table}) PARTITION BY HASH (id) PARTITIONS 2")).await;
    cluster
        .write("INSERT account (id, balance, owner) VALUES (1, 100, 'ann'), (2, 0, 'bob'), (3, 5, 'cy')")
        .await;
    let replica = cluster.others(cluster.primary().await)[0];
    for (fault, change, finding) in [
        (
            "SET balance = 99 WHERE id = 1",
            "UPDATE account SET memo = 1",
            "synod.account, row id = 1 has balance = 99 here, and had 100 on the primary",
        ),
        // InnoDB gives NULL for the virtual column too, and puts the default in place of a NULL's value.
        (
            "SET balance = NULL WHERE id = 2",
            "UPDATE account SET memo = 2",
            "row id = 2 has balance = NULL here, and had 0 on the primary",
        ),
        (
            "SET owner = 'CY ' WHERE id = 3",
            "DELETE FROM account WHERE id = 3",
            r#"row id = 3 has owner = "CY " here, and had "cy" on the primary"#,
        ),
    ] {
        cluster.wait_until_settled().await;
        let plant = format!("SET wsrep_on = OFF, sql_log_bin = OFF; UPDATE account {fault}");
        as_owner(&cluster, replica, &plant).await.ok();
        cluster.write(change).await;
        cluster.wait_for_output(store(replica), finding).await;
    }
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn rows_that_are_the_same_pass_whatever_their_table_is_like() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let kinds = [
        ("luck DOUBLE AS (RAND()), rare INT AS (IF(RAND() < 0.5, 1, NULL)) INVISIBLE", ""),
        ("twice INT AS (2 * n), KEY (twice), kept INT AS (n + 1) STORED", ""),
        ("third INT AS (n / 3) STORED", ""),
        ("long_text TEXT DEFAULT (id), UNIQUE (long_text)", ""),
        (
            "packed TEXT COMPRESSED DEFAULT (REPEAT('ab', 999)), large LONGBLOB DEFAULT (REPEAT('c', 99999))",
            "",
        ),
        ("b BIT(3) DEFAULT 5, c CHAR(99) CHARSET ucs2 DEFAULT 'é ', e ENUM('x', 'y') DEFAULT 'y'", ""),
        (
            "u UUID DEFAULT UUID(), g POINT DEFAULT POINT(1, 2), j JSON DEFAULT '[1]', f FLOAT DEFAULT -0.0",
            "",
        ),
        ("at TIMESTAMP(3) DEFAULT NOW(3) ON UPDATE NOW(3), words TEXT DEFAULT 'a b', FULLTEXT (words)", ""),
        ("memo TEXT DEFAULT 'm'", "PARTITION BY HASH (id) PARTITIONS 3"),
        ("memo TEXT DEFAULT 'm'", "WITH SYSTEM VERSIONING"),
    ];
    for (columns, options) in kinds {
        // Each table has the name of the last, so what an applier knows of its columns must not outlive it.
        session
            .query(format!("CREATE TABLE `a.b` (id INT PRIMARY KEY, n INT, {columns}) {options}"))
            .await
            .unwrap();
        for statement in [
            "INSERT `a.b` (id, n) SELECT seq, NULLIF(seq, 3) FROM seq_1_to_9",
            "UPDATE `a.b` SET n = n + 1",
            "SET STATEMENT div_precision_increment = 0 FOR DELETE FROM `a.b` WHERE id = 4",
            "UPDATE `a.b` SET id = id + 10 WHERE id > 7",
            "REPLACE `a.b` (id, n) VALUES (1, 0)",
            "INSERT `a.b` (id) VALUES (2) ON DUPLICATE KEY UPDATE n = NULL",
            "UPDATE `a.b` one JOIN `a.b` other ON one.id = other.id + 1 SET one.n = other.n",
            "DELETE FROM `a.b` ORDER BY n",
            "DROP TABLE `a.b`",
        ] {
            session.query(statement).await.unwrap_or_else(|error| panic!("{columns}: {statement}: {error}"));
        }
    }
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        let output = cluster.output(store(member));
        assert!(!output.contains("before image") && !output.contains("on the primary"), "{output}");
        assert_eq!(cluster.metric(store(member), "synod_store_damage_total").await, 0.0);
    }
}

#[tokio::test]
async fn a_statement_changes_no_row_that_a_cascade_has_changed_since_it_was_read() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let tables = "CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE other (id INT PRIMARY KEY); \
        CREATE TABLE `a.b` (id INT PRIMARY KEY, p INT, o INT, n INT, KEY (n), \
            FOREIGN KEY (p) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE, \
            FOREIGN KEY (o) REFERENCES other (id) ON DELETE SET NULL); \
        INSERT parent SELECT * FROM seq_1_to_9; INSERT other SELECT * FROM seq_1_to_9; \
        INSERT `a.b` SELECT seq, seq, seq, seq FROM seq_1_to_9";
    session.query(tables).await.unwrap();
    for (event, action, statement) in [
        ("DELETE", "DELETE FROM other WHERE id = OLD.o", "DELETE FROM `a.b` WHERE id = 1"),
        ("DELETE", "DELETE FROM parent WHERE id = OLD.p", "DELETE FROM `a.b` WHERE id IN (2, 3)"),
        ("UPDATE", "UPDATE parent SET id = id + 10 WHERE id = OLD.p", "UPDATE `a.b` SET n = 0 WHERE n > 7"),
        ("UPDATE", "DELETE FROM other WHERE id = OLD.o", "UPDATE `a.b` SET n = n + 1"),
        (
            "UPDATE",
            "UPDATE parent SET id = id + 10 WHERE id = OLD.p",
            "UPDATE `a.b` SET n = 7 ORDER BY id DESC",
        ),
    ] {
        // After the change, the same cascade is harmless: the statement reads its next row afresh.
        for (time, error) in [("BEFORE", Some(1442)), ("AFTER", None)] {
            let trigger = format!("CREATE TRIGGER t {time} {event} ON `a.b` FOR EACH ROW {action}");
            session.query(trigger).await.unwrap();
            let got = session.query(statement).await.err().map(|error| error.code().unwrap());
            assert_eq!(got, error, "{time}: {action}: {statement}");
            session.query("DROP TRIGGER t").await.unwrap();
        }
    }
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}
