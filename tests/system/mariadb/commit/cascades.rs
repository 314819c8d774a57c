//! A write set is sequenced only if a replica will do just the same with it, whatever others have done meanwhile.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::sleep;

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{ask, mariadb};
use crate::support::{Cluster, wait_until};

async fn assert_everywhere(cluster: &Cluster, query: &str, expected: &str) {
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, query).await, expected, "member {member}");
    }
}

#[tokio::test]
async fn a_cascade_does_not_commit_after_a_child_that_it_has_missed() {
    let cluster = mariadb(3).start().await;
    let (mut first, mut second) = (cluster.connect_primary().await, cluster.connect_primary().await);
    for (key, action, checks, cascade) in [
        ("UNIQUE", "DELETE CASCADE", 0, "DELETE FROM `a-parent` WHERE id = 2"),
        ("KEY", "UPDATE SET NULL", 1, "UPDATE `a-parent` SET a = 6 WHERE id = 2"),
    ] {
        let tables = format!(
            "DROP TABLE IF EXISTS `a-child`, `a-parent` | CREATE TABLE `a-parent` (id INT PRIMARY KEY, a INT, {key} (a))
            | CREATE TABLE `a-child` (id INT PRIMARY KEY, a INT REFERENCES `a-parent` (a) ON {action})
            | INSERT `a-parent` VALUES (1, 4 + {checks}), (2, 5) | INSERT `a-child` VALUES (10, 5)"
        );
        play(&mut first, &format!("{tables} | BEGIN | {cascade}")).await;
        play(&mut second, &format!("SET foreign_key_checks = {checks} | INSERT `a-child` VALUES (3, 5)"))
            .await;
        play(&mut first, "1213 COMMIT").await;
        assert_everywhere(&cluster, "SELECT COUNT(a) FROM `a-child`", "2").await;
        play(&mut first, cascade).await;
        assert_everywhere(&cluster, "SELECT COUNT(a) FROM `a-child`", "0").await;
    }
    assert_agreement(&cluster, 0).await;
}

/// InnoDB drops the lock on a gap if the entry that carries it is removed during a `REPLACE`.
#[tokio::test]
async fn a_lost_lock_on_a_gap_fails_only_a_transaction_that_has_removed_a_parent() {
    let cluster = mariadb(3).start().await;
    let tables = "CREATE TABLE parent (id INT PRIMARY KEY, k INT UNIQUE, balance INT); CREATE TABLE other (id INT KEY, n INT);
        CREATE TABLE child (id INT PRIMARY KEY, k INT REFERENCES parent (k) ON DELETE CASCADE);
        INSERT parent VALUES (5, 5, 0), (6, 6, 0), (7, 7, 0), (9, 9, 0)";
    cluster.write(tables).await;
    let (mut remover, mut bystander) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let mut loader = cluster.connect_primary().await;
    play(&mut loader, "SET foreign_key_checks = 0").await;
    play(&mut remover, "SET tx_isolation = 'READ-COMMITTED'").await;
    for (id, change, commit) in [
        (5, "DELETE FROM parent", "1213 COMMIT"),
        (6, "UPDATE parent SET k = NULL", "1213 COMMIT"),
        (7, "UPDATE parent SET balance = 1", "COMMIT"),
    ] {
        play(&mut bystander, "BEGIN | INSERT child VALUES (1, 9) | DO GET_LOCK('gate', 0)").await;
        play(&mut remover, &format!("BEGIN | {change} WHERE id = {id}")).await;
        let replacing =
            play(&mut remover, "REPLACE other VALUES (1, GET_LOCK('gate', 99) + RELEASE_LOCK('gate'))");
        let undoing = async {
            let waiting = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE state = 'User lock'";
            wait_until("the REPLACE to wait", async || ask(&mut bystander, waiting).await == "1").await;
            play(&mut bystander, "ROLLBACK | DO RELEASE_LOCK('gate')").await;
        };
        tokio::join!(replacing, undoing);
        play(&mut loader, &format!("INSERT child VALUES ({id}, {id})")).await;
        play(&mut remover, commit).await;
    }
    assert_everywhere(&cluster, "SELECT COUNT(*) FROM child", "3").await;
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn steady_writes_neither_fail_nor_keep_a_cascade_out() {
    let cluster = mariadb(3).start().await;
    let tables = "CREATE TABLE parent (id INT PRIMARY KEY, a INT, KEY (a)); INSERT parent SELECT seq, seq FROM seq_1_to_9;
        CREATE TABLE versioned (id INT PRIMARY KEY) WITH SYSTEM VERSIONING; INSERT versioned VALUES (1), (2), (9);
        CREATE TABLE strict (id SERIAL PRIMARY KEY, a INT REFERENCES versioned (id) ON DELETE CASCADE);
        CREATE TABLE loose (id SERIAL PRIMARY KEY, a INT REFERENCES parent (a) ON DELETE CASCADE);
        INSERT strict (a) VALUES (1), (2); INSERT loose (a) VALUES (1), (2)";
    cluster.write(tables).await;
    let is_done = Cell::new(false);
    let writers = join_all(["strict", "loose", "loose"].map(async |table| {
        let mut session = cluster.connect_primary().await;
        while !is_done.get() {
            play(&mut session, &format!("INSERT {table} (a) VALUES (9)")).await;
        }
    }));
    let cascades = async {
        // Nobody waits for a new session. It gets through once the primary has read which keys are unique.
        let slow = "BEGIN; DELETE FROM versioned WHERE id = 1; DO SLEEP(0.1); COMMIT";
        wait_until("a first try to commit", async || {
            cluster.connect_primary().await.query(slow).await.is_ok()
        })
        .await;
        let mut session = cluster.connect_primary().await;
        let slow = "BEGIN; DELETE FROM parent WHERE id = 1; DO SLEEP(0.1); COMMIT";
        wait_until("the cascade to commit", async || session.query(slow).await.is_ok()).await;
        is_done.set(true);
    };
    tokio::join!(writers, cascades);
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_slow_cascade_gets_past_steady_loose_writes() {
    cascade_slowly("INT").await;
}

/// A known issue: only whole numbers are compared, and loose writes wait for a retry for at most 2 s.
#[tokio::test]
#[should_panic(expected = "every try has failed")]
async fn a_slow_cascade_by_a_key_of_text_gets_past_steady_loose_writes() {
    cascade_slowly("CHAR(1)").await;
}

async fn cascade_slowly(kind: &str) {
    let cluster = mariadb(1).start().await;
    let tables = "CREATE TABLE parent (id INT PRIMARY KEY, a INT, KEY (a)); INSERT parent VALUES (1, 1), (2, 2), (9, 9);
        CREATE TABLE child (id SERIAL PRIMARY KEY, a INT REFERENCES parent (a) ON DELETE CASCADE);
        INSERT child (a) VALUES (1), (2)";
    cluster.write(&tables.replace("a INT", &format!("a {kind}"))).await;
    let (mut remover, mut writer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    for _ in 0..3 {
        play(&mut remover, "BEGIN | DELETE FROM parent WHERE id = 1").await;
        // The cascade goes on until the write is over, or for far longer than that waits.
        let writing = play(&mut writer, "INSERT child (a) VALUES (9)");
        let _ = tokio::time::timeout(Duration::from_secs(60), writing).await;
        if remover.query("COMMIT").await.is_ok() {
            return;
        }
    }
    panic!("every try has failed");
}

/// The first try of each makes the primary compare values. The late child's key is below the others', where no gap is locked.
#[tokio::test]
async fn a_retry_does_not_commit_after_a_child_that_it_has_missed() {
    let cluster = mariadb(3).start().await;
    let tables = "CREATE TABLE top (id INT PRIMARY KEY); INSERT top VALUES (1), (2);
        CREATE TABLE parent (id INT PRIMARY KEY, A BIGINT UNIQUE, up INT REFERENCES top (id) ON DELETE CASCADE);
        INSERT parent VALUES (1, -7, 1), (2, 2, 2), (9, 9, NULL);
        CREATE TABLE child (id INT PRIMARY KEY, Of_a BIGINT REFERENCES parent (A) ON DELETE CASCADE ON UPDATE CASCADE);
        INSERT child VALUES (100, -7), (101, 2)";
    cluster.write(tables).await;
    let (mut remover, mut loader) = (cluster.connect_primary().await, cluster.connect_primary().await);
    play(&mut loader, "SET foreign_key_checks = 0").await;
    for (change, write, commit) in [
        ("DELETE FROM parent WHERE id = 1", "INSERT child VALUES (50, -7)", "1213 COMMIT"),
        ("DELETE FROM parent WHERE id = 1", "INSERT child VALUES (49, -7)", "1213 COMMIT"),
        ("UPDATE parent SET A = 20 WHERE id = 1", "INSERT child VALUES (200, 9), (48, -7)", "1213 COMMIT"),
        ("DELETE FROM top WHERE id = 1", "INSERT child VALUES (47, -7)", "1213 COMMIT"),
        (
            "DELETE FROM top WHERE id = 1; INSERT parent VALUES (30, 30, NULL)",
            "INSERT child VALUES (46, -7)",
            "1213 COMMIT",
        ),
        ("DELETE FROM parent WHERE id = 1", "INSERT child VALUES (201, 9)", "COMMIT"),
    ] {
        play(&mut remover, &format!("BEGIN | {change}")).await;
        play(&mut loader, write).await;
        play(&mut remover, commit).await;
    }
    assert_everywhere(&cluster, "SELECT GROUP_CONCAT(id ORDER BY id) FROM child", "101,200,201").await;
    assert_agreement(&cluster, 0).await;
}

/// At the end of a copy, InnoDB does not know the child's foreign key for a moment.
#[tokio::test]
async fn no_write_commits_that_has_overlapped_a_change_of_its_foreign_keys() {
    let cluster = mariadb(3).start().await;
    let tables = "CREATE TABLE parent (id INT PRIMARY KEY); INSERT parent SELECT seq FROM seq_1_to_2000;
        CREATE TABLE child (id INT PRIMARY KEY, a INT REFERENCES parent (id) ON DELETE CASCADE);
        INSERT child SELECT seq, seq FROM seq_1_to_2000";
    cluster.write(tables).await;
    let mut changer = cluster.connect_primary().await;
    let mut sessions = join_all((0..30).map(|_| cluster.connect_primary())).await;
    let mut took = Duration::from_millis(100);
    for round in 0..8 {
        // They start one after another, for as long as the change should take.
        let deletions = join_all(sessions.iter_mut().zip(0..).map(async |(session, n)| {
            sleep(took * n / 30).await;
            let _ = session.query(format!("DELETE FROM parent WHERE id = {}", round * 30 + n)).await;
        }));
        let change = async {
            let began = Instant::now();
            play(&mut changer, "ALTER TABLE child FORCE, ALGORITHM = COPY").await;
            began.elapsed().min(Duration::from_secs(1))
        };
        took = tokio::join!(deletions, change).1;
        assert_everywhere(&cluster, "SELECT COUNT(*) FROM child WHERE a NOT IN (SELECT id FROM parent)", "0")
            .await;
    }

    // This write is over before the key comes, and is logged after it. The other has nothing to do with the key.
    let [writer, bystander, ..] = &mut sessions[..] else { unreachable!() };
    cluster.write("CREATE TABLE p (id INT KEY); CREATE TABLE c (id INT KEY); INSERT p VALUES (1); INSERT c VALUES (1)").await;
    play(writer, "BEGIN | DELETE FROM p").await;
    play(bystander, "BEGIN | DELETE FROM parent WHERE id = 2000").await;
    let key =
        "SET foreign_key_checks = 0 | ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES p (id) ON DELETE CASCADE";
    play(&mut changer, key).await;
    play(writer, "1213 COMMIT").await;
    play(bystander, "COMMIT").await;
    assert_agreement(&cluster, 0).await;
}

/// In these modes the server writes a column's second value into its copy of the old row.
#[tokio::test]
async fn an_old_image_is_the_row_that_innodb_read() {
    let cluster = mariadb(3).start().await;
    let tables = "CREATE TABLE t (id INT PRIMARY KEY, v INT, w TEXT, g INT AS (v + 1), KEY (g));
        INSERT t (id, v) VALUES (1, 100), (5, 100); CREATE VIEW twice AS SELECT id, v, v AS again FROM t";
    cluster.write(tables).await;
    let upsert = "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE";
    for mode in ["ORACLE", "SIMULTANEOUS_ASSIGNMENT"] {
        let script = format!(
            "SET sql_mode = {mode} | 4078 {upsert} id = 3, id = 5 | 4078 {upsert} v = 3, t.`V` := 5
            | 4078 {upsert} w = 'a', w = 'b', w = 'c' | {upsert} v = IF(v = 100, v, 100), w = CONCAT(v, ',v=')
            | 1235 INSERT INTO twice (id) VALUES (1) ON DUPLICATE KEY UPDATE v = 3, again = 5"
        );
        play(&mut cluster.connect_primary().await, &script).await;
    }
    assert_everywhere(&cluster, "SELECT GROUP_CONCAT(id, ':', v ORDER BY id) FROM t", "1:100,5:100").await;
    cluster.write(&format!("{upsert} v = 3, v = 5")).await;
    assert_agreement(&cluster, 0).await;
}

/// InnoDB's list of foreign keys cuts such a name short.
#[tokio::test]
async fn a_key_is_known_whatever_the_length_of_its_tables_names() {
    let cluster = mariadb(3).start().await;
    let (mut first, mut second) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let [parent, child] = ["p", "c"].map(|end| format!("`{}{end}`", "-".repeat(45)));
    let tables = format!(
        "CREATE TABLE {parent} (id INT KEY) | CREATE TABLE {child} (id INT KEY, a INT) | INSERT {parent} VALUES (1)
        | INSERT {child} VALUES (10, 1) | BEGIN | DELETE FROM {parent}"
    );
    play(&mut first, &tables).await;
    let key = format!("CONSTRAINT k FOREIGN KEY (a) REFERENCES {parent} (id) ON DELETE CASCADE");
    play(&mut second, &format!("SET foreign_key_checks = 0 | ALTER TABLE {child} ADD {key}")).await;
    play(&mut first, &format!("1213 COMMIT | BEGIN | DELETE FROM {parent}")).await;
    play(&mut second, &format!("INSERT {child} VALUES (3, 1)")).await;
    play(&mut first, "1213 COMMIT").await;
    assert_agreement(&cluster, 0).await;
}

/// The server names the parents of a table that it drops, too.
#[tokio::test]
async fn a_payment_outlasts_the_drop_of_another_child_of_its_parent() {
    let cluster = mariadb(1).start().await;
    let (mut payer, mut changer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let child = "(id INT KEY, a INT REFERENCES account (id))";
    let tables = format!(
        "CREATE TABLE account (id INT KEY) | INSERT account VALUES (1) | CREATE TABLE payment {child} | CREATE TABLE old {child}"
    );
    play(&mut payer, &format!("{tables} | BEGIN | INSERT payment VALUES (1, 1)")).await;
    play(&mut changer, "DROP TABLE old").await;
    play(&mut payer, "COMMIT | BEGIN | INSERT payment VALUES (2, 1)").await;
    play(&mut changer, "SET foreign_key_checks = 0 | DROP TABLE account").await;
    play(&mut payer, "1213 COMMIT").await;
}

/// The server would write the third value beyond its records.
#[tokio::test]
async fn no_view_lets_an_upsert_assign_a_column_three_times() {
    let cluster = mariadb(1).start().await;
    let upsert = "(id) VALUES (1) ON DUPLICATE KEY UPDATE a = 'x', b = 'y', c = 'z'";
    let view = "AS SELECT id, a, a AS b, a AS c FROM one.t";
    let script = format!(
        "CREATE DATABASE one | CREATE DATABASE two | USE one | CREATE TABLE t (id INT KEY, a CHAR(200), b TEXT, c TEXT)
        | INSERT t (id) VALUES (1) | CREATE VIEW v {view} | CREATE VIEW two.t {view} | SET sql_mode = ORACLE
        | INSERT IGNORE INTO t {upsert} | 1235 INSERT v {upsert} | 1235 INSERT two.t {upsert}
        | USE two | 1235 INSERT t {upsert} | INSERT \"one\".`t` {upsert} | REPLACE one.t (id) VALUES (1)
        | USE one | CREATE VIEW T {view} | 1235 INSERT T {upsert} | SET sql_mode = 'ORACLE,NO_BACKSLASH_ESCAPES'
        | 4078 INSERT t (id) VALUES (1) ON DUPLICATE KEY UPDATE a = @returning, a = 2, a = 3
        | 1235 INSERT t (id, a) VALUES (1, '\\') ON DUPLICATE KEY UPDATE a = '1', a = 2, a = 3"
    );
    play(&mut cluster.connect_primary().await, &script).await;
}
