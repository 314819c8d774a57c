//! Documents commit in the order of their numbers on every member, so no search misses one. A stock server's do not.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use synod_mysql_protocol::client::Connection;
use tokio::time::{sleep, timeout};

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::{Cluster, store, wait_until};

const TABLE: &str = "CREATE TABLE a (id INT AUTO_INCREMENT KEY, n INT, t MEDIUMTEXT, FULLTEXT (t))";
/// Runs a statement that must not wait, or one that must and so gets 1205.
const AT_ONCE: &str = "SET STATEMENT innodb_lock_wait_timeout = 0 FOR";

/// Each member must find all rows of `table` that begin with `common fresh`, by a word and by the phrase. Returns how many there are.
async fn assert_all_are_found(cluster: &Cluster, table: &str) -> u32 {
    let mut rows = String::new();
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        rows = ask(&mut session, &format!("SELECT COUNT(*) FROM {table} WHERE t LIKE 'common fresh%'")).await;
        for words in ["+fresh", r#""common fresh""#] {
            let search =
                format!("SELECT COUNT(*) FROM {table} WHERE MATCH (t) AGAINST ('{words}' IN BOOLEAN MODE)");
            assert_eq!(ask(&mut session, &search).await, rows, "{words} on member {member}");
        }
    }
    rows.parse().unwrap()
}

/// Runs `other` while `open` has a transaction. That commits afterwards, or first if the other seems to wait for it.
async fn overtake(open: &mut Connection, other: impl Future) {
    let mut other = std::pin::pin!(other);
    let has_ended = timeout(Duration::from_secs(1), &mut other).await.is_ok();
    play(open, "COMMIT").await;
    if !has_ended {
        other.await;
    }
}

#[tokio::test]
async fn a_phrase_is_found_in_a_row_whose_transaction_was_open_beside_a_later_one() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write(TABLE).await;
    let mut late = cluster.connect_primary().await;
    play(&mut late, "BEGIN | INSERT a (t) VALUES ('common fresh')").await;
    overtake(&mut late, cluster.write("INSERT a (t) VALUES ('common other')")).await;
    assert_eq!(assert_all_are_found(&cluster, "a").await, 1);
}

/// A start reads only the rows that are numbered above all whose words InnoDB has saved.
#[tokio::test]
async fn a_crash_loses_no_row_whose_transaction_was_open_beside_a_saving() {
    let cluster = mariadb(1).not_comparing().start().await;
    // The loss depends on timing, so it gets several chances.
    let tables = ["a", "b", "c", "d", "e", "f"];
    let mut late = cluster.connect_primary().await;
    for table in tables {
        cluster.write(&TABLE.replace("TABLE a", &format!("TABLE {table}"))).await;
        let long_rows = format!(
            "INSERT {table} (t) SELECT CONCAT('common fresh', REPEAT(' a', 200000)) FROM seq_1_to_20"
        );
        play(&mut late, &format!("BEGIN | {long_rows}")).await;
        let many_words = format!("INSERT {table} (t) SELECT GROUP_CONCAT(MD5(seq)) FROM seq_1_to_10000");
        let has_saved = format!(
            "SET GLOBAL innodb_ft_aux_table = 'synod/{table}';
            SELECT VALUE > 0 FROM information_schema.INNODB_FT_CONFIG WHERE `KEY` = 'synced_doc_id'"
        );
        let save = async {
            cluster.write(&many_words).await;
            wait_until("InnoDB to save", async || as_owner(&cluster, 1, &has_saved).await.ok().trim() == "1")
                .await;
        };
        overtake(&mut late, save).await;
    }
    as_owner(&cluster, 1, "FLUSH LOCAL ENGINE LOGS").await.ok();
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    for table in tables {
        assert_eq!(assert_all_are_found(&cluster, table).await, 20);
    }
}

#[tokio::test]
async fn only_a_change_that_makes_a_document_waits_for_the_turn() {
    let cluster = mariadb(1).not_comparing().start().await;
    let schema = "CREATE TABLE top (name VARCHAR(9) KEY, n INT); INSERT top (name) VALUES ('word');
        CREATE TABLE tag (name VARCHAR(9) KEY REFERENCES top (name) ON UPDATE CASCADE); INSERT tag VALUES ('word');
        CREATE TABLE b (id INT KEY, tag VARCHAR(9) REFERENCES tag (name) ON UPDATE CASCADE, KEY (tag), FULLTEXT words (tag));
        INSERT b VALUES (1, 'word'); INSERT a (t) VALUES ('one'), ('two')";
    cluster.write(&format!("{TABLE}; {schema}")).await;
    let (mut holder, mut other) = (cluster.connect_primary().await, cluster.connect_primary().await);
    play(&mut holder, "BEGIN | INSERT a (t) VALUES ('held')").await;
    let script = "1205 $ INSERT a (t) VALUES ('new') | 1205 $ INSERT IGNORE b VALUES (2, NULL)
        | 1205 $ UPDATE a SET t = 'new' WHERE id = 1 | 1205 $ UPDATE top SET name = 'new'
        | 1969 SET STATEMENT max_statement_time = 0.1 FOR INSERT a (t) VALUES ('new')
        | $ UPDATE a SET n = 1 WHERE id = 1 | $ DELETE FROM a WHERE id = 2 | $ UPDATE top SET n = 1 | $ INSERT top (name) VALUES ('new')";
    play(&mut other, &script.replace('$', AT_ONCE)).await;
}

#[tokio::test]
async fn the_turn_passes_on_however_its_transaction_ends() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write(TABLE).await;
    let mut other = cluster.connect_primary().await;
    play(&mut other, "SET innodb_lock_wait_timeout = 20").await;
    for (own_end, other_end) in [
        ("COMMIT", "DO 0"),
        ("ROLLBACK", "DO 0"),
        ("BEGIN", "DO 0"),
        ("BEGIN NOT ATOMIC ROLLBACK; END", "DO 0"),
        ("COMMIT | 1062 INSERT a (id) VALUES (1)", "DO 0"),
        ("LOCK TABLES a WRITE | INSERT a (t) VALUES ('locked') | UNLOCK TABLES", "DO 0"),
        ("DO 0", "KILL $"),
        ("DO 0", "ALTER TABLE a COMMENT 'aborts the idle holder'"),
        ("close", "DO 0"),
    ] {
        let mut holder = cluster.connect_primary().await;
        let id = holder.greeting().connection_id.to_string();
        play(&mut holder, "BEGIN | INSERT a (t) VALUES ('held')").await;
        let mut kept = (own_end != "close").then_some(holder);
        if let Some(holder) = &mut kept {
            play(holder, own_end).await;
        }
        play(&mut other, &other_end.replace('$', &id)).await;
        let answer = other.query("INSERT a (t) VALUES ('next')").await;
        assert!(answer.is_ok(), "after {own_end} and {other_end}: {answer:?}");
    }
}

#[tokio::test]
async fn a_waiter_whose_row_the_holder_needs_is_rolled_back() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write(&format!("{TABLE}; CREATE TABLE p (id INT KEY, n INT); INSERT p VALUES (1, 0)")).await;
    let (mut holder, mut waiter) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let mut bystander = cluster.connect_primary().await;
    play(&mut holder, "BEGIN | INSERT a (t) VALUES ('common fresh')").await;
    play(&mut waiter, "BEGIN | UPDATE p SET n = n + 10").await;
    tokio::join!(
        play(&mut holder, "UPDATE p SET n = n + 1 | COMMIT"),
        play(&mut waiter, "1213 INSERT a (t) VALUES ('common fresh') | COMMIT"),
        play(&mut bystander, "INSERT a (t) VALUES ('common fresh')"),
    );
    assert_eq!(ask(&mut waiter, "SELECT n FROM p").await, "1");
    assert_eq!(assert_all_are_found(&cluster, "a").await, 2);
}

/// The replicas get many write sets at once, and apply them with several threads.
#[tokio::test]
async fn no_member_misses_a_row_of_many_writers_through_crashes() {
    let cluster = mariadb(3).not_comparing().create();
    let options = cluster.folder.path().join("own.cnf");
    std::fs::write(&options, "[mariadbd]\ninnodb_ft_cache_size = 1600000\nwsrep_slave_threads = 4\n")
        .unwrap();
    for member in cluster.members() {
        cluster.edit(member, |config| config.mariadb.options_file = Some(options.clone()));
    }
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    cluster.write(TABLE).await;
    let (committed, is_over) = (Cell::new(0), Cell::new(false));
    let write = async |writer: u64| {
        let words = "MD5(RAND()), ".repeat(20);
        let rows =
            format!("BEGIN; INSERT a (t) SELECT CONCAT_WS(' ', 'common fresh', {words} '') FROM seq_1_to_10");
        while !is_over.get() {
            let mut session = cluster.connect_primary().await;
            while !is_over.get() && session.query(&rows).await.is_ok() {
                sleep(Duration::from_millis(writer)).await;
                committed.set(committed.get() + 10 * u32::from(session.query("COMMIT").await.is_ok()));
            }
        }
    };
    let crash = async {
        for member in cluster.members() {
            let goal = committed.get() + 2000;
            wait_until("more rows", async || committed.get() >= goal).await;
            cluster.restart(store(member)).await;
            cluster.connect_primary().await;
        }
        is_over.set(true);
    };
    tokio::join!(join_all((0..8).map(write)), crash);
    cluster.wait_until_settled().await;
    assert!(assert_all_are_found(&cluster, "a").await >= committed.get());
    assert_agreement(&cluster, 0).await;
}
