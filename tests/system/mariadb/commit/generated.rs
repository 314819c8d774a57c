//! A generated column has one value on all members, and its index stays whole, whoever computes it.

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::rules::foreign_keys::inherit;
use crate::mariadb::{ask, mariadb};
use crate::support::Cluster;

/// On every member, `query` gives `expected`, and the indexes of `t` agree with its rows.
async fn assert_everywhere(cluster: &Cluster, query: &str, expected: &str, case: &str) {
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        assert_eq!(ask(&mut session, query).await, expected, "member {member}: {case}");
        let check = session.query("CHECK TABLE t EXTENDED").await.unwrap().text();
        assert_eq!(check.last().unwrap()[3], "OK", "member {member}: {case}: {check:?}");
    }
}

/// A column and its value, an expression, a setting, and what the expression gives with that setting and without.
const CASES: [[&str; 6]; 5] = [
    ["DATETIME", "'2020-01-01'", "UNIX_TIMESTAMP(d)", "time_zone = '+05:30'", "1577817000", "1577836800"],
    ["TIMESTAMP", "FROM_UNIXTIME(86399)", "DATE(d)", "time_zone = '+05:30'", "1970-01-02", "1970-01-01"],
    ["INT", "20200230", "DATE(d) IS NULL", "sql_mode = ALLOW_INVALID_DATES", "0", "1"],
    ["INT", "1", "d / 3", "div_precision_increment = 0", "0.333333333", "0.333333333"],
    ["TEXT", "'a\\nb'", "d REGEXP 'a.b'", "default_regex_flags = DOTALL", "0", "0"],
];

#[tokio::test]
async fn a_stored_column_keeps_the_value_that_its_session_gave_it() {
    let cluster = mariadb(3).start().await;
    for [kind, value, expression, setting, with, _] in CASES {
        // An applier computes all of a table's columns anew if it has a hashed key.
        let columns =
            format!("id INT PRIMARY KEY, h TEXT UNIQUE, d {kind}, g CHAR(20) AS ({expression}) STORED");
        cluster.write(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")).await;
        let script = format!(
            "SET {setting} | INSERT t (id, d) VALUES (1, {value}), (2, {value}) | UPDATE t SET h = 'x' WHERE id = 2"
        );
        play(&mut cluster.connect_primary().await, &script).await;
        assert_everywhere(&cluster, "SELECT GROUP_CONCAT(DISTINCT g) FROM t", with, expression).await;
    }
    assert_agreement(&cluster, 0).await;
}

/// InnoDB writes only the columns in which the new row differs from the old one, and a replica has the true old one.
#[tokio::test]
async fn a_stored_column_is_not_computed_anew_for_a_row_that_is_replaced_or_deleted() {
    let cluster = mariadb(3).start().await;
    let table = "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, n INT, d DATETIME, g INT AS (UNIX_TIMESTAMP(d)) STORED)";
    for (options, change) in [
        ("", "REPLACE t (id, n, d) VALUES (1, 1, '2020-01-01')"),
        ("", "INSERT t (id) VALUES (1) ON DUPLICATE KEY UPDATE n = 1"),
        ("WITH SYSTEM VERSIONING", "DELETE FROM t"),
    ] {
        cluster.write(&format!("{table} {options}; INSERT t (id, d) VALUES (1, '2020-01-01')")).await;
        play(&mut cluster.connect_primary().await, &format!("SET time_zone = '+05:30' | {change}")).await;
        let history = if options.is_empty() { "" } else { "FOR SYSTEM_TIME ALL" };
        assert_everywhere(&cluster, &format!("SELECT g FROM t {history}"), "1577817000", change).await;
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn an_indexed_virtual_column_is_computed_under_the_servers_settings() {
    let cluster = mariadb(3).not_comparing().start().await;
    cluster.write("CREATE TABLE parent (id INT PRIMARY KEY)").await;
    for [kind, value, expression, setting, _, without] in CASES {
        let schema = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY REFERENCES parent (id) ON DELETE CASCADE,
                d {kind}, g CHAR(20) AS ({expression}));
            REPLACE parent SELECT * FROM seq_1_to_5"
        );
        cluster.write(&schema).await;
        inherit(&cluster, "ALTER TABLE t ADD KEY (g)").await;
        let insert = |ids| format!("INSERT IGNORE t (id, d) SELECT seq, {value} FROM seq_{ids}");
        play(&mut cluster.connect_primary().await, &format!("SET {setting} | {}", insert("1_to_3"))).await;
        play(
            &mut cluster.connect_primary().await,
            &format!("{} | DELETE FROM t WHERE id = 1", insert("4_to_5")),
        )
        .await;
        // A replica of the binlog would fill the key in the session's zone.
        let refusal = match setting.starts_with("time_zone") {
            true => "| 1235 ALTER TABLE t ADD KEY (g, id) | SET time_zone = DEFAULT",
            false => "",
        };
        let script = format!(
            "SET {setting} | DELETE FROM parent WHERE id = 4 {refusal}
            | SET sql_mode = '', div_precision_increment = DEFAULT, default_regex_flags = DEFAULT
            | ALTER TABLE t ADD KEY (g, id)"
        );
        play(&mut cluster.connect_primary().await, &script).await;
        let query =
            format!("SELECT GROUP_CONCAT(id ORDER BY id) FROM t FORCE INDEX (g) WHERE g = '{without}'");
        assert_everywhere(&cluster, &query, "2,3,5", expression).await;
    }

    // A time that is used as a date would get that of the statement.
    let script =
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, d TIME, g DATETIME AS (d), KEY (g))
        | SET timestamp = 1700000000 | INSERT t (id, d) VALUES (1, '12:00'), (2, '13:00')
        | SET timestamp = DEFAULT | DELETE FROM t WHERE id = 1";
    play(&mut cluster.connect_primary().await, script).await;
    assert_everywhere(&cluster, "SELECT g FROM t", "0000-00-00 13:00:00", script).await;

    // A virtual column that is in no index is still the session's own view of the row.
    let mut session = cluster.connect_primary().await;
    let script = "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, d TIMESTAMP, h TEXT UNIQUE, g DATE AS (DATE(d)))
        | INSERT t (id, d) VALUES (1, FROM_UNIXTIME(86399)) | SET time_zone = '+05:30', div_precision_increment = 1";
    play(&mut session, script).await;
    assert_eq!(ask(&mut session, "SELECT CONCAT(g, ' ', id / 3) FROM t").await, "1970-01-02 0.3");
    assert_agreement(&cluster, 0).await;
}

/// The server has one or two buffers for a generated blob, and can have more versions of the row in hand.
#[tokio::test]
async fn a_generated_blob_in_a_key_is_not_overwritten_by_another_version_of_its_row() {
    let cluster = mariadb(3).start().await;
    let stored = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, x TEXT AS (a + 1) STORED UNIQUE)
        | INSERT t (id, a) VALUES (1, 1) | DELETE FROM t | INSERT t (id, a) VALUES (1, 5), (2, 6)
        | UPDATE IGNORE t SET b = 1";
    play(&mut cluster.connect_primary().await, stored).await;
    assert_everywhere(&cluster, "SELECT GROUP_CONCAT(x ORDER BY id) FROM t", "6,7", stored).await;

    let versioned =
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, a INT, x TEXT AS (a + 1), KEY (x(9)))
        WITH SYSTEM VERSIONING | INSERT t (id, a) VALUES (1, 1) | 1235 UPDATE t SET a = 5";
    play(&mut cluster.connect_primary().await, versioned).await;
    assert_everywhere(&cluster, "SELECT x FROM t", "2", versioned).await;
    assert_agreement(&cluster, 0).await;
}

/// The server computes the columns of such a statement before the trigger only.
#[tokio::test]
async fn a_trigger_in_an_update_of_several_tables_leaves_no_index_behind() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE u (id INT PRIMARY KEY); INSERT u VALUES (1), (2)").await;
    for (rest, error, left) in [
        ("v INT AS (b + 1), KEY (v))", "", "1,7"),
        ("w INT AS (b + 1), v INT AS (w + 1), UNIQUE (v))", "", "1,7"),
        ("v INT AS (b + 1), KEY (v)) PARTITION BY HASH (id) PARTITIONS 2", "", "1,7"),
        ("UNIQUE (b) USING HASH)", "1235", "1,2"),
        ("v TEXT AS (REPEAT(b, 999)), KEY (v(9)))", "1235", "1,2"),
    ] {
        let script = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, b INT, {rest} | INSERT t (id, b) VALUES (1, 1), (2, 2)
            | CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW SET NEW.b = 7
            | {error} UPDATE u STRAIGHT_JOIN t USING (id) SET t.id = 5 WHERE u.id = 2"
        );
        play(&mut cluster.connect_primary().await, &script).await;
        assert_everywhere(&cluster, "SELECT GROUP_CONCAT(b ORDER BY b) FROM t", left, rest).await;
        cluster.write("UPDATE t SET id = 9 WHERE id > 1; DELETE FROM t").await;
    }
    assert_agreement(&cluster, 0).await;
}

/// An applier opens a table's children by the kind of a statement's first row change, and InnoDB needs them for their columns.
#[tokio::test]
async fn a_cascade_from_a_later_change_of_a_statement_reaches_a_virtual_index() {
    let cluster = mariadb(3).not_comparing().start().await;
    let schema = "CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE log (id INT PRIMARY KEY, n INT);
        CREATE TABLE t (id INT PRIMARY KEY REFERENCES parent (id) ON DELETE CASCADE, v INT AS (id + 1));
        CREATE TRIGGER g AFTER UPDATE ON log FOR EACH ROW DELETE FROM parent WHERE id = NEW.id;
        CREATE TRIGGER h AFTER INSERT ON log FOR EACH ROW DELETE FROM parent WHERE id = NEW.n;
        INSERT log VALUES (1, 0)";
    cluster.write(schema).await;
    inherit(&cluster, "ALTER TABLE t ADD KEY (v)").await;
    for statement in ["REPLACE parent VALUES (9), (1)", "UPDATE log SET n = 7", "INSERT log VALUES (2, 1)"] {
        cluster
            .write("DELETE FROM parent; INSERT parent VALUES (1), (2); INSERT t (id) VALUES (1), (2)")
            .await;
        cluster.write(statement).await;
        assert_everywhere(&cluster, "SELECT GROUP_CONCAT(v) FROM t", "3", statement).await;
    }
    assert_agreement(&cluster, 0).await;
}

/// The server logs the first deletion as an update, and InnoDB goes on from the second with one.
#[tokio::test]
async fn a_cascade_of_another_kind_than_the_logged_row_reaches_a_virtual_index() {
    let cluster = mariadb(3).not_comparing().start().await;
    let schema = "CREATE TABLE history (id INT PRIMARY KEY) WITH SYSTEM VERSIONING;
        CREATE TABLE t (id INT PRIMARY KEY REFERENCES history (id) ON DELETE CASCADE, v INT AS (id + 1));
        INSERT history VALUES (1), (2); INSERT t (id) VALUES (1), (2);
        CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE log (id INT PRIMARY KEY);
        CREATE TABLE child (id INT PRIMARY KEY, p INT UNIQUE REFERENCES parent (id) ON DELETE SET NULL);
        CREATE TABLE u (id INT PRIMARY KEY, p INT REFERENCES child (p) ON UPDATE CASCADE, v INT AS (p + 1));
        INSERT parent VALUES (1), (2); INSERT child VALUES (1, 1), (2, 2); INSERT u (id, p) VALUES (1, 1), (2, 2);
        CREATE TRIGGER g AFTER INSERT ON log FOR EACH ROW BEGIN
            DELETE FROM parent WHERE id = 1; UPDATE child SET p = p WHERE id = 0;
        END";
    cluster.write(schema).await;
    inherit(&cluster, "ALTER TABLE t ADD KEY (v); ALTER TABLE u ADD KEY (v)").await;
    for (statement, table) in [("DELETE FROM history WHERE id = 1", "t"), ("INSERT log VALUES (1)", "u")] {
        cluster.write(statement).await;
        assert_everywhere(&cluster, &format!("SELECT GROUP_CONCAT(v) FROM {table}"), "3", statement).await;
    }
    assert_agreement(&cluster, 0).await;
}

/// InnoDB tells such an update from a deletion by the kind of the applier's statement.
#[tokio::test]
async fn an_update_of_a_versioned_parent_after_a_deletion_is_not_taken_for_one() {
    let cluster = mariadb(3).start().await;
    for action in ["RESTRICT", "CASCADE"] {
        let schema = format!(
            "DROP TABLE IF EXISTS t, parent, log; CREATE TABLE log (id INT PRIMARY KEY); INSERT log VALUES (1);
            CREATE TABLE parent (id INT PRIMARY KEY) WITH SYSTEM VERSIONING; INSERT parent VALUES (1);
            CREATE TABLE t (id INT PRIMARY KEY REFERENCES parent (id) ON UPDATE CASCADE ON DELETE {action}); INSERT t VALUES (1);
            CREATE TRIGGER g AFTER DELETE ON log FOR EACH ROW UPDATE parent SET id = 7"
        );
        cluster.write(&schema).await;
        cluster.write("DELETE FROM log WHERE id = 1").await;
        assert_everywhere(&cluster, "SELECT SUM(id) FROM parent JOIN t USING (id)", "7", action).await;
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_trigger_in_an_update_of_several_tables_leaves_no_stored_column_behind() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE u (id INT PRIMARY KEY, v INT); INSERT u VALUES (1, 0)").await;
    let update = "UPDATE u STRAIGHT_JOIN t USING (id) SET u.v = u.v + 1, t.a =";
    for column in [
        "s INT AS (a * 2) STORED",
        "w INT AS (a * 2), s INT AS (w) STORED",
        "s TEXT AS (CONCAT(a * 2, SPACE(a * 99))) STORED",
        "s TEXT AS (a * 2) STORED, v TEXT AS (CONCAT(s, '.')), z TEXT AS (v) STORED",
    ] {
        let script = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, a INT, {column},
                at TIMESTAMP(6) DEFAULT NOW(6) ON UPDATE NOW(6), since DATETIME(6) AS (at) STORED)
            | INSERT t (id, a) VALUES (1, 1) | {update} 2
            | CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW SET NEW.a = LEAST(NEW.a, 50)
            | {update} 7 | 1235 {update} 99"
        );
        play(&mut cluster.connect_primary().await, &script).await;
        assert_everywhere(
            &cluster,
            "SELECT CONCAT(a, ' ', TRIM(s), ' ', at = since) FROM t",
            "7 14 1",
            column,
        )
        .await;
    }
    let moves = format!(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, a INT, s INT AS (a * 2) STORED) PARTITION BY HASH (id) PARTITIONS 2
        | INSERT t (id, a) VALUES (1, 1) | CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW SET NEW.a = LEAST(NEW.a, 50)
        | 1235 {update} 99, t.id = 2 | {update} 7, t.id = 2"
    );
    play(&mut cluster.connect_primary().await, &moves).await;
    assert_agreement(&cluster, 0).await;
}
