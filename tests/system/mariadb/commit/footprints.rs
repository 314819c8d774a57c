//! An answer waits for the unchosen commits that it rests on and for no other, and a transaction waits for the majority only to read.

use std::collections::BTreeSet;

use synod_mysql_protocol::client::Connection;
use synod_mysql_protocol::command;
use tokio::task::JoinSet;

use super::escapes::{Heard, hear, start};
use crate::support::Cluster;

const TABLES: &str = "CREATE TABLE t (id INT PRIMARY KEY, v TEXT, n INT DEFAULT 0, u INT UNIQUE, k INT, KEY (k)); \
    INSERT INTO t SELECT seq, 'old', 0, seq, seq DIV 2 FROM seq_1_to_60; \
    CREATE TABLE child (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE SET NULL); \
    INSERT INTO child VALUES (1, 60), (2, NULL), (3, NULL); \
    CREATE TABLE pairs (a INT, b INT, PRIMARY KEY (a, b)); INSERT INTO pairs VALUES (1, 1), (1, 2), (2, 1); \
    CREATE TABLE names (id VARCHAR(20) PRIMARY KEY, v TEXT); INSERT INTO names VALUES ('ann', 'old'), ('bob', 'old'), ('cy', 'old'); \
    CREATE TABLE parts (id INT PRIMARY KEY, v TEXT) PARTITION BY HASH (id) PARTITIONS 2; INSERT INTO parts VALUES (1, 'old'), (2, 'old'); \
    CREATE TABLE other (id INT PRIMARY KEY, v TEXT); INSERT INTO other SELECT seq, 'old' FROM seq_1_to_200; \
    CREATE TABLE copies (id INT PRIMARY KEY, v TEXT); INSERT INTO copies VALUES (2, 'old'); \
    CREATE TRIGGER copier BEFORE UPDATE ON copies FOR EACH ROW SET NEW.v = (SELECT v FROM t WHERE id = NEW.id); \
    CREATE TABLE keyless (k INT NOT NULL, v TEXT, KEY (k)); INSERT INTO keyless VALUES (1, 'first'), (1, 'second'); \
    CREATE FUNCTION v_of(wanted INT) RETURNS TEXT RETURN (SELECT v FROM t WHERE id = wanted)";

async fn session_after(cluster: &Cluster, member: u8, sql: &str) -> Connection {
    let mut session = cluster.connect(member).await;
    session.query(sql).await.unwrap();
    session
}

/// Cuts the primary off while it commits `doomed`. Then each of `spared` must be answered, and none of `held`.
/// An attempt's requests are divided by bars, and all but the last must be answered.
async fn check(doomed: &str, spared: &[&'static str], held: &[&'static str]) {
    let cluster = start("", None).await;
    let old = cluster.primary().await;
    let doomed = format!("{TABLES}; BEGIN; UPDATE t SET v = 'UNCHOSEN' WHERE id = 1; {doomed}");
    let mut writer = session_after(&cluster, old, &doomed).await;
    let mut builder = session_after(&cluster, old, "BEGIN").await;
    let mut sessions = Vec::new();
    for &attempt in spared.iter().chain(held) {
        sessions.push((attempt, session_after(&cluster, old, "SET wsrep_sync_wait = 0; BEGIN").await));
    }
    cluster.isolate(old);
    writer.send("COMMIT");
    writer.flush().await.unwrap();
    let built = builder.query("UPDATE t SET n = 1 WHERE id = 1 AND v = 'UNCHOSEN'").await.unwrap();
    assert_eq!(built.affected_rows, 1, "InnoDB has the commit");
    let mut attempts = JoinSet::new();
    for (attempt, mut session) in sessions {
        attempts.spawn(async move {
            let mut requests = attempt.split('|');
            let last = requests.next_back().unwrap();
            for request in requests {
                session.query(request).await.unwrap_or_else(|error| panic!("{attempt}: {error}"));
            }
            session.send(last);
            session.flush().await.unwrap();
            hear(attempt, session).await
        });
    }
    let answered = attempts.join_all().await.into_iter().filter(|it| it.1 == Heard::Something);
    assert_eq!(BTreeSet::from_iter(answered.map(|it| it.0)), BTreeSet::from_iter(spared.iter().copied()));
}

#[tokio::test]
async fn an_answer_waits_only_for_the_writers_of_what_it_has_read() {
    let doomed = "UPDATE t SET v = 'UNCHOSEN' WHERE id IN (2, 3, 4, 5); DELETE FROM t WHERE id IN (10, 14, 16, 18); \
        INSERT INTO t (id, v) VALUES (70, 'UNCHOSEN'), (71, 'UNCHOSEN'); DELETE FROM pairs WHERE a = 1 AND b = 1; \
        UPDATE names SET v = 'UNCHOSEN' WHERE id = 'ANN'; DELETE FROM names WHERE id = 'cy'; INSERT INTO names VALUES ('CY', 'UNCHOSEN'); \
        UPDATE parts SET v = 'UNCHOSEN' WHERE id = 1; UPDATE t SET v = 'UNCHOSEN' WHERE u = 6; \
        DELETE FROM keyless WHERE v = 'first'";
    let spared = [
        "SELECT v FROM t WHERE id = 30",
        "SELECT v FROM t WHERE id = 31 FOR UPDATE | UPDATE t SET n = 1 WHERE id = 31 | SELECT v FROM t WHERE id = 32 FOR UPDATE",
        "SELECT v FROM names WHERE id = 'bob'",
        "SELECT b FROM pairs WHERE a = 1 AND b = 2",
        "SELECT v FROM parts WHERE id = 2",
        "SELECT MAX(v) FROM other",
    ];
    let held = [
        "SELECT v FROM t WHERE id = 2",
        "SELECT v FROM t WHERE id = 3 FOR UPDATE",
        "SELECT v FROM t WHERE id = 6",
        "SELECT 1 FROM t WHERE id = 70",
        "SELECT v FROM t WHERE id = 10",
        "SELECT v FROM t WHERE id IN (10, 30)",
        "SELECT id FROM t WHERE id >= 10 ORDER BY id LIMIT 1",
        "SELECT id FROM t WHERE k = 5 LIMIT 1",
        "SELECT v FROM t WHERE u = 2",
        "SELECT b FROM pairs WHERE a = 1 LIMIT 1",
        "SELECT MIN(b) FROM pairs WHERE a = 1",
        "SELECT v FROM names WHERE id = 'ann'",
        "SELECT v FROM names WHERE id = 'Ann '",
        "SELECT v FROM names WHERE id = 'cy'",
        "SELECT v FROM names WHERE id = 'CY'",
        "SELECT v FROM parts WHERE id = 1",
        "SELECT v FROM keyless FORCE INDEX (k) WHERE k = 1 LIMIT 1",
        "SELECT v_of(2)",
        "SELECT t.v FROM other JOIN t USING (id) WHERE other.id = 2",
        "SELECT v, synod_position() FROM t WHERE id = 30",
        "SELECT v FROM t WHERE id = 30 | SELECT v FROM t WHERE id = 2",
        "UPDATE t SET n = LENGTH(@v := v) WHERE id = 4 | SELECT @v FROM t WHERE id = 30",
        "UPDATE other SET v = (SELECT v FROM t WHERE id = 5) WHERE id = 1 | SELECT v FROM other WHERE id = 1",
        "UPDATE copies SET v = 'mine' WHERE id = 2; SELECT v FROM copies WHERE id = 2",
        // Only InnoDB's own checks of keys have seen the commit.
        "UPDATE t SET u = 14 WHERE id = 33 | SELECT u FROM t WHERE id = 33",
        "INSERT INTO t (id, u) VALUES (80, 18) | SELECT u FROM t WHERE id = 80",
        "UPDATE child SET p = 70 WHERE id = 2 | SELECT p FROM child WHERE id = 2",
        "UPDATE IGNORE child SET p = 10 WHERE id = 3",
        "INSERT IGNORE INTO t (id) VALUES (71)",
    ];
    check(doomed, &spared, &held).await;
}

#[tokio::test]
async fn a_row_that_a_cascade_has_changed_is_held_back() {
    check(
        "DELETE FROM t WHERE id = 60",
        &[],
        &["SELECT p FROM child WHERE id = 1", "SELECT MAX(p) FROM child"],
    )
    .await;
}

#[tokio::test]
async fn so_is_each_row_of_a_large_commit() {
    let held = ["SELECT v FROM other WHERE id = 1", "SELECT v FROM other WHERE id = 200"];
    check("UPDATE other SET v = 'UNCHOSEN'", &[], &held).await;
}

/// Its sessions keep their role here, and its own commits have the positions that its successor confirms.
#[tokio::test]
async fn a_deposed_primary_answers_no_strong_read_however_late_its_role_ends() {
    const READS: [&str; 8] = [
        "SHOW TABLES",
        "SELECT COUNT(*) FROM information_schema.TABLES",
        "SELECT v FROM other WHERE id = 1",
        "BEGIN | SHOW TABLES",
        "BEGIN | SELECT synod_role() | SELECT v FROM other WHERE id = 1",
        "BEGIN | UPDATE other SET v = 'mine' WHERE id = 2 | SELECT v FROM other WHERE id = 1",
        "BEGIN | UPDATE other SET v = 'mine' WHERE id = 1 AND v = 'new'",
        "BEGIN | UPDATE other SET v = CONCAT(@v := v, 'er') WHERE id = 3 | SELECT @v",
    ];
    let cluster = start("", Some("lasting-role")).await;
    let old = cluster.primary().await;
    cluster.write(TABLES).await;
    let (mut writers, mut readers, mut attempts) = (Vec::new(), Vec::new(), JoinSet::new());
    for read in READS {
        writers.push(cluster.connect(old).await);
        readers.push((read, cluster.connect(old).await));
    }
    // The round of this `BEGIN` is over before the next session's is, and must not count for a later transaction.
    let earlier = session_after(&cluster, old, "BEGIN").await;
    session_after(&cluster, old, "SHOW TABLES").await;
    let mut late_readers = vec![("BEGIN NOT ATOMIC START TRANSACTION; SHOW TABLES; END", earlier)];

    cluster.isolate(old);
    for writer in &mut writers {
        writer.send("UPDATE t SET n = n + 1 WHERE id = 1");
        writer.flush().await.unwrap();
    }
    let mut attempt = async |name, mut session: Connection, sql| {
        session.send(sql);
        session.flush().await.unwrap();
        attempts.spawn(async move { (name, session.read_packet().await.map(drop).map_err(|it| it.code())) });
    };
    for (read, mut session) in readers {
        let Some((writes, last)) = read.rsplit_once('|') else {
            late_readers.push((read, session));
            continue;
        };
        for request in writes.split('|') {
            session.query(request).await.expect("this needs no majority");
        }
        attempt(read, session, last).await;
    }
    let news = "UPDATE other SET v = 'new'; CREATE TABLE new (id INT PRIMARY KEY)";
    session_after(&cluster, cluster.primary_other_than(old).await, news).await;
    cluster.heal();
    for (read, session) in late_readers {
        attempt(read, session, read).await;
    }
    let mut answers = attempts.join_all().await;
    answers.retain(|(_, heard)| ![Err(None), Err(Some(1205))].contains(heard));
    assert_eq!(answers, []);
}

/// An interruption does not stop a prepared statement that opens no table, so each of these runs after its wait has failed.
#[tokio::test]
async fn a_prepared_statement_tells_nothing_once_its_confirmation_has_failed() {
    const READS: [&str; 6] = [
        "SELECT @v",
        "SELECT synod_position()",
        "SHOW WARNINGS",
        "SHOW GRANTS",
        "SHOW CREATE DATABASE synod",
        "CALL tell()",
    ];
    let cluster = start("", Some("lasting-role")).await;
    let old = cluster.primary().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v TEXT, n INT)").await;
    cluster.write("INSERT INTO t SELECT seq, 'old', 1 FROM seq_1_to_9").await;
    cluster.write("CREATE PROCEDURE tell() SELECT 'old'").await;
    let (mut readers, mut attempts) = (Vec::new(), JoinSet::new());
    for read in READS {
        let mut session = cluster.connect(old).await;
        let statement = session.prepare(read).await.unwrap();
        // The session now has the procedure, and opens no table to find it.
        session.query("CALL tell()").await.unwrap();
        readers.push((read, statement, session));
    }

    cluster.isolate(old);
    for (id, (read, statement, mut session)) in (1..).zip(readers) {
        attempts.spawn(async move {
            session.query("BEGIN").await.expect("this needs no majority");
            let write = format!("UPDATE IGNORE t SET n = (@v := v) WHERE id = {id}");
            session.query(write).await.expect("nor does this");
            // Once, and without a cursor.
            let execution = [&statement.id.to_le_bytes()[..], &[0, 1, 0, 0, 0]].concat();
            session.send_command(command::STMT_EXECUTE, &execution);
            (read, session.read_packet().await.map(drop).map_err(|it| it.code()))
        });
    }
    let mut answers = attempts.join_all().await;
    answers.retain(|(_, heard)| ![Err(None), Err(Some(1205))].contains(heard));
    assert_eq!(answers, []);
}
