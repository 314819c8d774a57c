//! SQL that is wrong, outside the subset or sent to a replica gets its error and changes nothing.

use synod_mysql_protocol::Value;

use super::ask;
use crate::support::*;

const MALFORMED: &[&str] = &[
    "DELETE",
    "DELETE FROM t WHERE",
    "DELETE FROM t WHERE id = 1 1",
    "DELETE FROM t WHERE id IN ()",
    "DELETE FROM t WHERE s = 'open",
    "DELETE FROM t /* open",
    "DELETE FROM t /*! LIMIT 1",
    "DELETE FROM t WHERE id = ?",
    "DELETE FROM t LIMIT -1",
    "DELETE FROM t LIMIT 1 OFFSET 1",
    "DELETE FROM t\0",
    "UPDATE t SET v = 1,",
    "UPDATE t SET v = (1",
    "INSERT INTO t VALUES",
    "CREATE TABLE u (id WIDGET PRIMARY KEY)",
    "CREATE TABLE u (id VARCHAR PRIMARY KEY)",
    "DROP TABLE t t",
    "SELECT select FROM t",
];

const UNSUPPORTED: &[&str] = &[
    "SELECT DISTINCT v FROM t",
    "SELECT v FROM t GROUP BY v",
    "SELECT COUNT(*) FROM t HAVING COUNT(*) > 0",
    "SELECT COUNT(DISTINCT v) FROM t",
    "SELECT SUM(v) OVER () FROM t",
    "SELECT * FROM t, t AS u",
    "SELECT * FROM t JOIN t AS u",
    "SELECT * FROM t LEFT JOIN t AS u ON 1",
    "SELECT * FROM (SELECT 1) AS u",
    "SELECT * FROM t UNION SELECT * FROM t",
    "SELECT * FROM t ORDER BY v",
    "SELECT * FROM t FORCE INDEX (PRIMARY)",
    "SELECT * FROM t FOR UPDATE NOWAIT",
    "SELECT * FROM t FOR UPDATE SKIP LOCKED",
    "SELECT * FROM t FOR SHARE",
    "SELECT * FROM t LOCK IN SHARE MODE",
    "SELECT * FROM t INTO OUTFILE 'x'",
    "SELECT AVG(v), NOW() FROM t",
    "SELECT CASE WHEN v THEN 1 END FROM t",
    "SELECT @mine",
    "WITH u AS (SELECT 1) SELECT * FROM u",
    "DELETE FROM t WHERE s LIKE '%'",
    "DELETE FROM t WHERE id IN (SELECT id FROM t)",
    "DELETE FROM t WHERE (id, v) = (1, 10)",
    "DELETE FROM t WHERE id = 0x01",
    "DELETE FROM t RETURNING id",
    "UPDATE t SET v = v | 1",
    "UPDATE IGNORE t SET v = 1",
    "UPDATE t, t AS u SET t.v = 1",
    "INSERT IGNORE INTO t VALUES (2, 2, '')",
    "INSERT INTO t VALUES (2, 2, '') ON DUPLICATE KEY UPDATE v = 1",
    "INSERT INTO t SELECT * FROM t",
    "REPLACE INTO t VALUES (1, 2, '')",
    "TRUNCATE t",
    "ALTER TABLE t ADD w INT",
    "RENAME TABLE t TO u",
    "LOCK TABLES t WRITE",
    "SAVEPOINT here",
    "ROLLBACK TO here",
    "COMMIT AND CHAIN",
    "XA START 'x'",
    "CREATE INDEX i ON t (v)",
    "CREATE VIEW u AS SELECT 1",
    "CREATE TEMPORARY TABLE u (id INT PRIMARY KEY)",
    "CREATE TABLE u LIKE t",
    "CREATE TABLE u (id INT PRIMARY KEY AUTO_INCREMENT)",
    "CREATE TABLE u (id INT UNSIGNED PRIMARY KEY)",
    "CREATE TABLE u (id INT PRIMARY KEY, at DATETIME)",
    "CREATE TABLE u (id INT PRIMARY KEY, v INT UNIQUE)",
    "CREATE TABLE u (id INT PRIMARY KEY, v INT, KEY (v))",
    "CREATE TABLE u (id INT PRIMARY KEY CHECK (id > 0))",
    "CREATE TABLE u (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES t (id))",
    "CREATE TABLE u (id INT PRIMARY KEY) ENGINE = MyISAM",
    "CREATE TABLE u (id INT PRIMARY KEY) COLLATE utf8mb4_general_ci",
    "CREATE TABLE u (id INT PRIMARY KEY) PARTITION BY HASH (id)",
    "SHOW PRIVILEGES",
];

const WRONG: &[(&str, u16)] = &[
    ("INSERT INTO t VALUES (2, 20, 'b'), (1, 10, 'a')", 1062),
    ("INSERT INTO t VALUES (2, 20, 'b'), (3, 2147483648, 'c')", 1264),
    ("INSERT INTO t VALUES (2, 20, 'b'), (3, 30, 'long')", 1406),
    ("INSERT INTO t VALUES (2, 20, x'ff')", 1366),
    ("UPDATE t SET v = 0, id = NULL", 1048),
    ("UPDATE t SET v = v / 0", 1365),
    ("DELETE FROM t WHERE s = 0", 1292),
    ("DELETE FROM nowhere", 1146),
    ("CREATE TABLE u (id INT)", 1173),
    ("CREATE TABLE u (id VARCHAR(2) PRIMARY KEY DEFAULT 'ab ')", 1067),
    ("CREATE TABLE u (id DECIMAL(39) PRIMARY KEY)", 1426),
];

const TABLE: &str =
    "CREATE TABLE t (id INT PRIMARY KEY, v INT, s VARCHAR(3)); INSERT INTO t VALUES (1, 10, 'a')";

#[tokio::test]
async fn bad_and_unsupported_sql_gets_its_error_and_reaches_no_log() {
    let cluster = Cluster::start().await;
    let mut session = cluster.connect_primary().await;
    let position = session.query(TABLE).await.unwrap().position;
    let cases = MALFORMED.iter().map(|sql| (*sql, 1064)).chain(UNSUPPORTED.iter().map(|sql| (*sql, 1235)));
    for (sql, code) in cases.chain(WRONG.iter().copied()) {
        assert_eq!(ask(&mut session, sql).await, format!("error {code}"), "{sql}");
        // A `?` is the one mistake that preparing repairs.
        let prepared = match session.prepare(&sql.replace('?', "??")).await {
            Ok(statement) => session.execute(statement, &[]).await.unwrap_err(),
            Err(error) => error,
        };
        assert_eq!(prepared.code(), Some(code), "prepared: {sql}");
    }
    assert_eq!(session.query(b"DELETE FROM \xff").await.unwrap_err().code(), Some(1300));
    let rows = session.query("SELECT * FROM t").await.unwrap();
    assert_eq!(rows.text(), [["1", "10", "a"]]);
    assert_eq!(rows.position, position);
}

#[tokio::test]
async fn a_double_that_stands_for_several_keys_changes_none_of_them() {
    let cluster = Cluster::of(1).start().await;
    let mut session = cluster.connect_primary().await;
    for (kind, keys, double) in [
        ("BIGINT", ["1152921504606846975", "1152921504606846976", "1152921504606847000"], 2_f64.powi(60)),
        ("BIGINT", ["-9007199254740993", "-9007199254740992", "0"], -(2_f64.powi(53))),
        ("DECIMAL(30, 20)", ["0.1", "0.10000000000000000001", "0.2"], 0.1),
    ] {
        let rows = keys.map(|key| format!("({key}, 0)")).join(", ");
        let fill = format!("CREATE TABLE t (id {kind} PRIMARY KEY, v INT); INSERT INTO t VALUES {rows}");
        session.query(fill).await.unwrap();
        for condition in ["id = ?", "? <=> id", "id IN (5, ?)", "id BETWEEN ? AND ?", "NOT id <> ?"] {
            for sql in ["DELETE FROM t", "UPDATE t SET v = 1"].map(|verb| format!("{verb} WHERE {condition}"))
            {
                assert_eq!(
                    ask(&mut session, &sql.replace('?', &format!("{double:e}"))).await,
                    "error 1235",
                    "{sql}"
                );
                let values = vec![Value::Double(double); sql.matches('?').count()];
                let statement = session.prepare(&sql).await.unwrap();
                assert_eq!(
                    session.execute(statement, &values).await.unwrap_err().code(),
                    Some(1235),
                    "{sql}"
                );
            }
        }
        session.query("INSERT INTO t VALUES (7, 0); DELETE FROM t WHERE id = 7e0").await.unwrap();
        assert_eq!(ask(&mut session, "SELECT COUNT(*), SUM(v) FROM t").await, "3 0");
        session.query("DROP TABLE t").await.unwrap();
    }
}

#[tokio::test]
async fn a_replica_refuses_every_write_and_names_the_primary() {
    let cluster = Cluster::start().await;
    cluster.connect_primary().await.query(TABLE).await.unwrap();
    let primary = cluster.primary().await;
    let mut session = cluster.connect(cluster.others(primary)[0]).await;
    session.query("SET synod_read = 'latest', autocommit = 0").await.unwrap();
    assert_eq!(ask(&mut session, "SELECT synod_role(), @@read_only, v FROM t").await, "replica 1 10");
    for sql in [
        "DELETE FROM t",
        "SELECT * FROM t FOR UPDATE",
        "DROP TABLE t",
        "CREATE DATABASE d",
        "SELECT synod_txn_id()",
    ] {
        let error = session.query(sql).await.unwrap_err();
        assert_eq!(error.code(), Some(1290), "{sql}");
        assert!(error.to_string().contains(&cluster.config(primary).store.sql.to_string()), "{error}");
    }
    assert_eq!(ask(&mut session, "COMMIT; SELECT v FROM t").await, "10");
}

/// "No such row" and "duplicate key" are reads too, though they put nothing in the log.
#[tokio::test]
async fn a_primary_without_a_majority_vouches_for_nothing() {
    let cluster = Cluster::of(3).proxied().start().await;
    cluster.connect_primary().await.query(TABLE).await.unwrap();
    let primary = cluster.primary().await;
    let mut sessions = Vec::new();
    for sql in [
        "UPDATE t SET v = 0 WHERE id = 2",
        "BEGIN; UPDATE t SET v = 0 WHERE v = 11",
        "INSERT INTO t VALUES (1, 0, '')",
        "SELECT v FROM t FOR UPDATE",
        "BEGIN; INSERT INTO t VALUES (3, 0, ''); DELETE FROM t WHERE id = 3; COMMIT",
        "DROP TABLE IF EXISTS u",
        "SHOW TABLES",
    ] {
        let mut session = cluster.connect(primary).await;
        session.query("SET synod_wait_ms = 60000").await.unwrap();
        sessions.push((session, sql));
    }
    cluster.isolate(primary);
    let answers = sessions.iter_mut().map(async |(session, sql)| (*sql, session.query(*sql).await));
    for (sql, answer) in futures_util::future::join_all(answers).await {
        // On a slow machine the session may be closed before its statement arrives.
        assert!(
            matches!(&answer, Err(error) if matches!(error.code(), Some(1290) | None)),
            "{sql}: {answer:?}"
        );
    }
}
