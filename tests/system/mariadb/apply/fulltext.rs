//! A `FULLTEXT` index finds the same rows on every member, whatever was rolled back on the way.

use std::cell::Cell;

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::{Cluster, store, wait_until};

const SCHEMA: &str = "CREATE TABLE tag (name VARCHAR(9) PRIMARY KEY);
    CREATE TABLE t (id INT PRIMARY KEY CHECK (id < 1000), body VARCHAR(9) DEFAULT 'word', FULLTEXT (body));
    CREATE TABLE tagged (id INT PRIMARY KEY, body VARCHAR(9), KEY (body), FULLTEXT (body),
        FOREIGN KEY (body) REFERENCES tag (name) ON DELETE CASCADE);
    CREATE TABLE pin (id INT PRIMARY KEY REFERENCES tagged (id));
    INSERT tag VALUES ('word'); INSERT tagged VALUES (1, 'word'), (2, 'word'); INSERT pin VALUES (2);
    CREATE FUNCTION regret(n INT) RETURNS INT BEGIN
        DELETE FROM t WHERE id = n; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; RETURN n;
    END";

async fn assert_indexes_are_right(cluster: &Cluster, script: &str) {
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        for (table, word) in [("t", "word"), ("t", "other"), ("tagged", "word")] {
            let rows = format!("SELECT IFNULL(GROUP_CONCAT(id ORDER BY id), '') FROM {table} WHERE");
            let found = ask(&mut session, &format!("{rows} MATCH (body) AGAINST ('{word}')")).await;
            let present = ask(&mut session, &format!("{rows} body = '{word}'")).await;
            assert_eq!(found, present, "'{word}' in {table} on member {member} after {script}");
        }
    }
}

#[tokio::test]
async fn rows_that_a_rollback_restores_stay_in_the_index() {
    let cluster = mariadb(3).start().await;
    cluster.write(SCHEMA).await;
    let fails = "4025 UPDATE t SET body = 'other', id = IF(id = 4, 1000, id) ORDER BY id = 4";
    for script in [
        "SELECT * FROM t | SAVEPOINT s | DELETE FROM t WHERE id = 1 | ROLLBACK TO s | INSERT t (id) VALUES (4)",
        "SELECT * FROM t | SAVEPOINT s | REPLACE t VALUES (1, 'other') | REPLACE t (id) VALUES (1) | ROLLBACK TO s",
        "DELETE FROM t WHERE id = 1 | SAVEPOINT a | INSERT t (id) VALUES (4) | SAVEPOINT b | SAVEPOINT a | ROLLBACK TO b",
        &format!("INSERT t (id) VALUES (3), (4) | {fails}"),
        &format!("INSERT t (id) SELECT seq FROM seq_3_to_900 | DELETE FROM t WHERE id % 7 = 0 | {fails}"),
        "INSERT t (id) VALUES (4) | 1062 INSERT pin VALUES (regret(1)), (regret(2))",
        "INSERT t (id) VALUES (4) | DELETE IGNORE FROM tag | DELETE IGNORE FROM tag",
    ] {
        for end in ["COMMIT", "UPDATE t SET body = 'other' | COMMIT"] {
            cluster.write("DELETE FROM t; INSERT t (id) VALUES (1), (2)").await;
            let script = format!("BEGIN | {script} | {end}");
            play(&mut cluster.connect_primary().await, &script).await;
            assert_indexes_are_right(&cluster, &script).await;
        }
    }
    assert_agreement(&cluster, 0).await;
}

/// Kills the sole member's store once InnoDB has listed a deleted document of `a`, and has that on its disk.
async fn crash_after_a_deletion(cluster: &Cluster) {
    let deleted = "SET wsrep_sync_wait = 0, GLOBAL innodb_ft_aux_table = 'synod/a', GLOBAL innodb_flush_log_at_trx_commit = 1;
        SELECT COUNT(*) > 0 FROM information_schema.INNODB_FT_DELETED; FLUSH LOCAL ENGINE LOGS";
    wait_until("the deletion", async || as_owner(cluster, 1, deleted).await.ok().trim() == "1").await;
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
}

const TEXTS: &str = "CREATE TABLE a (id INT PRIMARY KEY, t TEXT, FULLTEXT (t)); CREATE TABLE b LIKE a;
    INSERT a SELECT seq, 'stale' FROM seq_1_to_10; INSERT b VALUES (0, 'first')";
const FRESH: &str = "SELECT COUNT(*) FROM a WHERE MATCH (t) AGAINST ('fresh')";

/// InnoDB commits each table's part of the indexes before the rows. The second table makes that moment last.
#[tokio::test]
async fn a_commit_that_a_crash_has_cut_short_reaches_the_index() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write(TEXTS).await;
    let mut session = cluster.connect_primary().await;
    let bulk = "INSERT b SELECT seq, CONCAT_WS(' ', MD5(seq), MD5(-seq), SHA(seq)) FROM seq_1_to_40000";
    play(&mut session, &format!("BEGIN | UPDATE a SET t = 'fresh' | {bulk}")).await;
    session.send("COMMIT");
    session.flush().await.unwrap();
    crash_after_a_deletion(&cluster).await;
    assert_eq!(ask(&mut cluster.connect_primary().await, FRESH).await, "10");
}

#[tokio::test]
async fn a_row_that_is_written_after_a_crash_is_not_taken_for_a_deleted_one() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write(&format!("{TEXTS}; DELETE FROM a WHERE id > 5")).await;
    crash_after_a_deletion(&cluster).await;
    cluster.write("INSERT a SELECT seq, 'fresh' FROM seq_11_to_20").await;
    let mut session = cluster.connect_primary().await;
    assert_eq!(ask(&mut session, FRESH).await, "10");
    assert_eq!(ask(&mut session, &FRESH.replace("fresh", "stale")).await, "5");
}

#[tokio::test]
async fn a_row_that_is_written_to_a_partition_after_a_crash_is_found() {
    let cluster = mariadb(1).not_comparing().start().await;
    let parts = "PARTITION BY HASH (id) PARTITIONS 2";
    let subparts = "PARTITION BY RANGE (id) SUBPARTITION BY HASH (id) SUBPARTITIONS 2 (PARTITION `é p` VALUES LESS THAN (99))";
    for (table, partitioning) in [("c", parts), ("d", subparts)] {
        let create =
            format!("CREATE TABLE {table} (id INT PRIMARY KEY, t TEXT, FULLTEXT (t)) {partitioning}");
        let fill = format!("INSERT {table} SELECT seq, 'stale' FROM seq_1_to_10");
        cluster.write(&format!("{create}; {fill}; DELETE FROM {table} WHERE id > 5")).await;
    }
    cluster.write(&format!("{TEXTS}; DELETE FROM a WHERE id > 5")).await;
    crash_after_a_deletion(&cluster).await;
    for table in ["c", "d"] {
        cluster.write(&format!("INSERT {table} SELECT seq, 'fresh' FROM seq_11_to_20")).await;
        let fresh = FRESH.replace("FROM a", &format!("FROM {table}"));
        assert_eq!(ask(&mut cluster.connect_primary().await, &fresh).await, "10", "{table}");
    }
    let output = cluster.output(store(1));
    assert!(!output.contains("FULLTEXT indexes of"), "{output}");
}

/// A purge takes as long as the index is large, and after a power cut every member would need one.
#[tokio::test]
async fn a_start_purges_no_index_and_new_rows_are_found_all_the_same() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write(&format!("{TEXTS}; ALTER TABLE a ADD v INT AS (id)")).await;
    for change in
        ["DO 0", "ALTER TABLE a DROP v", "ALTER TABLE a ADD KEY (t(3))", "RENAME TABLE a TO z, z TO a"]
    {
        cluster.write("INSERT a (id) SELECT seq FROM seq_21_to_40; DELETE FROM a WHERE id > 5").await;
        crash_after_a_deletion(&cluster).await;
        cluster.write(&format!("{change}; INSERT a (id, t) SELECT seq, 'fresh' FROM seq_11_to_20")).await;
        assert_eq!(ask(&mut cluster.connect_primary().await, FRESH).await, "10", "{change}");
    }
    let output = cluster.output(store(1));
    assert!(!output.contains("FULLTEXT indexes of"), "{output}");
}

/// In each of these tables, the newest rows are deleted before or after InnoDB loses its counter, and then new ones come.
#[tokio::test]
async fn no_table_gives_a_new_row_the_number_of_a_deleted_one() {
    let cluster = mariadb(3).not_comparing().start().await;
    let [early, late] =
        [["con", "`nul`.`é #'``x`", "ignored", "parts"], ["later", "unseen", "joint", "child"]];
    cluster.write("CREATE DATABASE nul; CREATE TABLE parent (id INT KEY); INSERT parent SELECT seq FROM seq_1_to_40").await;
    for table in [early, late].concat() {
        let rest = match table {
            "parts" => ") PARTITION BY HASH (id) (PARTITION aux, PARTITION `#`)",
            "child" => ", FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)",
            _ => ")",
        };
        let create = format!("CREATE TABLE {table} (id INT KEY, t TEXT, FULLTEXT k (t){rest}");
        cluster.write(&create).await;
    }
    let index = |state| {
        format!("ALTER TABLE ignored ALTER INDEX k {state}; ALTER TABLE unseen ALTER INDEX k {state}")
    };
    let each = |tables: &[&str], sql: &str| {
        tables.iter().map(|it| sql.replace('$', it)).collect::<Vec<_>>().join(";")
    };
    let all = [early, late].concat();
    cluster.write(&index("IGNORED")).await;
    cluster.write(&each(&all, "INSERT $ SELECT seq, 'stale' FROM seq_1_to_20")).await;
    cluster.write(&each(&early, "DELETE FROM $ WHERE id > 5")).await;
    // A schema change puts all that came before it on the disk.
    cluster.write("CREATE TABLE reloaded (id INT KEY, t TEXT, v INT AS (id), FULLTEXT (t))").await;
    for member in cluster.members() {
        cluster.connect(member).await.query("SELECT * FROM reloaded").await.unwrap();
    }
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
    for member in cluster.members() {
        cluster.restart(store(member)).await;
    }
    cluster.wait_until_settled().await;

    let fresh = "INSERT $ SELECT seq, 'fresh' FROM seq_21_to_40";
    // This one needs no crash. InnoDB saves no number for a row without words.
    cluster.write("INSERT reloaded (id) SELECT seq FROM seq_1_to_20; ALTER TABLE reloaded DROP v").await;
    cluster.write(&each(&["later", "unseen", "reloaded"], "DELETE FROM $ WHERE id > 5")).await;
    cluster.write("DELETE FROM parent WHERE id BETWEEN 6 AND 20").await;
    cluster
        .write(&format!("BEGIN; DELETE FROM joint WHERE id > 5; {}; COMMIT", each(&["joint"], fresh)))
        .await;
    let all = [&all[..], &["reloaded"]].concat();
    cluster.write(&each(&Vec::from_iter(all.iter().copied().filter(|it| *it != "joint")), fresh)).await;
    cluster.write(&index("NOT IGNORED")).await;
    for member in cluster.members() {
        let (mut session, mut hiding) = (cluster.connect(member).await, Vec::new());
        for table in &all {
            if ask(&mut session, &FRESH.replace("FROM a", &format!("FROM {table}"))).await != "20" {
                hiding.push(table);
            }
        }
        assert!(hiding.is_empty(), "member {member} hides rows of {hiding:?}");
        let output = cluster.output(store(member));
        assert!(!output.contains("FULLTEXT indexes of"), "{output}");
    }
}

/// Nothing can read the list of deleted documents of a table that has no such index.
#[tokio::test]
async fn a_table_that_gets_an_index_again_after_a_start_hides_no_row() {
    let cluster = mariadb(3).not_comparing().start().await;
    let cases = [
        ("plain", "", "ALTER TABLE $ ADD FULLTEXT k (t)"),
        ("created", "", "CREATE FULLTEXT INDEX k ON $ (t)"),
        ("uncopied", "", "ALTER TABLE $ ADD FULLTEXT k (t), ALGORITHM = NOCOPY"),
        (
            "parts",
            "PARTITION BY HASH (id) PARTITIONS 2",
            "ALTER TABLE $ ADD FULLTEXT k (t), ALGORITHM = NOCOPY",
        ),
        (
            "apart",
            "",
            "1235 ALTER TABLE $ ADD FULLTEXT k (t), ADD v INT AS (id) | ALTER TABLE $ ADD FULLTEXT k (t)
            | ALTER TABLE $ ADD v INT AS (id)",
        ),
        (
            "copied",
            "",
            "ALTER TABLE $ ADD v INT AS (id) | 1235 ALTER TABLE $ DROP v, ADD FULLTEXT k (t)
            | ALTER TABLE $ DROP v, ADD FULLTEXT k (t), ALGORITHM = COPY",
        ),
    ];
    for (table, parts, _) in cases {
        let history = format!(
            "CREATE TABLE $ (id INT KEY, t TEXT, FULLTEXT k (t)) {parts}; INSERT $ (id) SELECT seq FROM seq_1_to_20;
            DELETE FROM $ WHERE id > 5; ALTER TABLE $ DROP KEY k"
        );
        cluster.write(&history.replace('$', table)).await;
    }
    // This waits for InnoDB's purge, until which the deleted rows keep their numbers.
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        as_owner(&cluster, member, "SET GLOBAL innodb_max_purge_lag_wait = 0; FLUSH LOCAL ENGINE LOGS")
            .await
            .ok();
    }
    for member in cluster.members() {
        cluster.restart(store(member)).await;
    }
    cluster.wait_until_settled().await;
    for (table, _, change) in cases {
        let sql = format!(
            "INSERT $ SELECT seq, 'fresh' FROM seq_21_to_40 | {change} | INSERT $ (id, t) VALUES (41, 'fresh')"
        );
        play(&mut cluster.connect_primary().await, &sql.replace('$', table)).await;
    }
    for member in cluster.members() {
        let (mut session, mut found) = (cluster.connect(member).await, Vec::new());
        for (table, ..) in cases {
            found.push(ask(&mut session, &FRESH.replace("FROM a", &format!("FROM {table}"))).await);
        }
        assert_eq!(found, ["21"; 6], "member {member}");
    }
    crate::mariadb::schema::assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

/// A saving empties InnoDB's cache of words before it commits them.
#[tokio::test]
async fn no_search_misses_a_row_whose_words_are_being_saved() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write("CREATE TABLE a (id INT AUTO_INCREMENT KEY, t MEDIUMTEXT, FULLTEXT (t))").await;
    let (committed, is_done) = (Cell::new(0), Cell::new(false));
    let write = async {
        let number = "SET GLOBAL innodb_ft_aux_table = 'synod/a';
            SELECT VALUE FROM information_schema.INNODB_FT_CONFIG WHERE `KEY` = 'synced_doc_id'";
        let saved = async || as_owner(&cluster, 1, number).await.ok();
        // Without the guard, about one saving in ten makes a search miss.
        for _ in 0..60 {
            let before = saved().await;
            cluster
                .write("INSERT a (t) SELECT CONCAT('fresh ', GROUP_CONCAT(MD5(seq))) FROM seq_1_to_10000")
                .await;
            committed.set(committed.get() + 1);
            wait_until("InnoDB to save", async || {
                // If it was still ending the last saving, it begins the next at another row.
                cluster.write("INSERT a (t) VALUES ('')").await;
                saved().await != before
            })
            .await;
        }
        is_done.set(true);
    };
    let search = async || {
        let mut session = cluster.connect_primary().await;
        while !is_done.get() {
            let least = committed.get();
            let found: u32 = ask(&mut session, FRESH).await.parse().unwrap();
            assert!(found >= least, "a search has found {found} of {least} rows");
        }
    };
    tokio::join!(write, search(), search(), search(), search());
}

/// A stock server crashes if the search that gives the rows is not the statement's last.
#[tokio::test]
async fn two_searches_of_partitions_find_what_they_do_in_a_plain_table() {
    let cluster = mariadb(1).not_comparing().start().await;
    let tables = "CREATE TABLE plain (id INT KEY, t TEXT, u TEXT, FULLTEXT (t), FULLTEXT (u));
        INSERT plain SELECT seq, IF(seq % 3, 'fresh', 'stale'), IF(seq % 5, 'stale', 'fresh') FROM seq_1_to_30;
        CREATE TABLE parted LIKE plain; ALTER TABLE parted PARTITION BY HASH (id) PARTITIONS 4;
        INSERT parted SELECT * FROM plain";
    cluster.write(tables).await;
    let mut session = cluster.connect_primary().await;
    for (condition, ids) in [
        ("$t AND $u", "5,10,20,25"),
        ("$u AND NOT $t", "15,30"),
        ("$t AND $u AND id IN (5, 7, 10, 15)", "5,10"),
        ("$u AND MATCH (t) AGAINST ('stale' IN BOOLEAN MODE)", "15,30"),
    ] {
        let condition = condition
            .replace("$t", "MATCH (t) AGAINST ('fresh')")
            .replace("$u", "MATCH (u) AGAINST ('fresh')");
        for table in ["plain", "parted"] {
            let query = format!("SELECT GROUP_CONCAT(id ORDER BY id) FROM {table} WHERE {condition}");
            assert_eq!(ask(&mut session, &query).await, ids, "{query}");
        }
    }
}

/// A replica that is behind gets many write sets at once, and would apply them as one transaction.
#[tokio::test]
async fn a_row_that_gets_a_lower_key_in_a_later_commit_stays_in_the_index() {
    let cluster = mariadb(3).start().await;
    let schema = "CREATE TABLE `a-é` (id INT PRIMARY KEY, t TEXT); CREATE TABLE parent (id INT PRIMARY KEY);
        CREATE TABLE child (id INT PRIMARY KEY REFERENCES parent (id) ON UPDATE CASCADE, t TEXT, FULLTEXT (t))";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    let behind = cluster.others(cluster.primary().await)[0];
    // The appliers first get to know the table without its index.
    for (base, change) in [(0, "DO 0"), (1000, "ALTER TABLE `a-é` ADD FULLTEXT (t)")] {
        play(&mut session, change).await;
        cluster.wait_until_settled().await;
        cluster.freeze(store(behind));
        for low in base + 1..=base + 20 {
            let high = low + 100;
            let script = format!(
                "INSERT `a-é` VALUES ({high}, 'fresh') | UPDATE `a-é` SET id = {low} WHERE id = {high}
                | INSERT parent VALUES ({high}) | INSERT child VALUES ({high}, 'fresh')
                | UPDATE parent SET id = {low} WHERE id = {high}"
            );
            play(&mut session, &script).await;
        }
        cluster.wake(store(behind));
    }
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        for table in ["`a-é`", "child"] {
            let fresh = FRESH.replace("FROM a", &format!("FROM {table}"));
            assert_eq!(
                ask(&mut cluster.connect(member).await, &fresh).await,
                "40",
                "{table} on member {member}"
            );
        }
    }
    assert_agreement(&cluster, 0).await;
}

/// On each member, a search of `table` must find just those rows in which `column` is that word.
async fn assert_finds(cluster: &Cluster, table: &str, column: &str, word: &str) {
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        let rows = format!("SELECT IFNULL(GROUP_CONCAT(id ORDER BY id), '') FROM {table} WHERE");
        let found = ask(&mut session, &format!("{rows} MATCH ({column}) AGAINST ('{word}')")).await;
        let present = ask(&mut session, &format!("{rows} RTRIM({column}) = '{word}'")).await;
        assert_eq!(found, present, "'{word}' in {table} on member {member}");
    }
}

/// A stock server loses it.
#[tokio::test]
async fn a_row_that_gets_a_lower_key_in_the_same_transaction_stays_in_the_index() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let script = "BEGIN | INSERT $ (id, t) VALUES (2, 'fresh'), (9, RPAD('fresh', 256)), (20, '') | UPDATE $ SET id = id - 1 | COMMIT
        | INSERT $ (id, t) VALUES (30, 'stale') | BEGIN | UPDATE $ SET t = 'fresh' WHERE id = 30 | UPDATE $ SET n = 1
        | SAVEPOINT s | UPDATE $ SET id = 3 WHERE id = 30 | ROLLBACK TO s | 1062 UPDATE $ SET id = 1 WHERE id = 30
        | INSERT $ (id) VALUES (30) ON DUPLICATE KEY UPDATE id = 4 | UPDATE $ SET id = 7 WHERE id = 8 | COMMIT";
    for (number, rest) in [
        "CHAR(5))",
        "VARCHAR(5) NOT NULL DEFAULT '', KEY (t))",
        "VARCHAR(300), v INT AS (LENGTH(t)), KEY (v))",
        "TINYTEXT, u TEXT, FULLTEXT (u))",
        "TEXT, u INT AS (id) STORED UNIQUE)",
        "MEDIUMTEXT) PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (8), PARTITION b VALUES LESS THAN (99))",
        "LONGTEXT)",
    ]
    .into_iter()
    .enumerate()
    {
        let table = format!("a{number}");
        let script = format!("CREATE TABLE $ (id INT PRIMARY KEY, n INT, FULLTEXT (t), t {rest} | {script}");
        play(&mut session, &script.replace('$', &table)).await;
        assert_eq!(ask(&mut session, &FRESH.replace("FROM a", &format!("FROM {table}"))).await, "3", "{rest}");
        assert_finds(&cluster, &table, "t", "fresh").await;
    }
    let script = "CREATE TABLE b (id INT, t VARCHAR(9), PRIMARY KEY (id, t), FULLTEXT (t))
        | BEGIN | INSERT b VALUES (5, 'stale') | UPDATE b SET id = 4, t = 'fresh' | 1235 UPDATE b SET id = 3 | COMMIT
        | UPDATE b SET id = 3";
    play(&mut session, script).await;
    assert_finds(&cluster, "b", "t", "fresh").await;
    assert_agreement(&cluster, 0).await;
}

/// A stock server takes the row out of all of its table's indexes.
#[tokio::test]
async fn no_foreign_key_sets_a_column_of_the_index_to_null() {
    let cluster = mariadb(3).start().await;
    let script = "CREATE TABLE shelf (id INT PRIMARY KEY) | INSERT shelf VALUES (1), (2)
        | CREATE TABLE tag (name VARCHAR(9) PRIMARY KEY, shelf INT REFERENCES shelf (id) ON DELETE CASCADE, FULLTEXT (name))
        | CREATE TABLE a (id INT PRIMARY KEY, t TEXT, tag VARCHAR(9), KEY (tag), FULLTEXT (t), FULLTEXT (tag),
            shelf INT REFERENCES shelf (id) ON DELETE SET NULL,
            FOREIGN KEY (tag) REFERENCES tag (name) ON DELETE SET NULL ON UPDATE SET NULL)
        | INSERT tag VALUES ('word', 1), ('unused', 1), ('cleared', 1)
        | INSERT a VALUES (1, 'fresh', 'word', 2), (2, 'fresh', 'cleared', 2)
        | 1235 DELETE FROM tag | 1235 DELETE IGNORE FROM tag | 1235 REPLACE tag VALUES ('word', 1)
        | BEGIN | INSERT a VALUES (3, 'fresh', 'word', 2) | 1235 DELETE FROM shelf WHERE id = 1
        | 1235 UPDATE tag SET name = 'other' WHERE name = 'word' | UPDATE tag SET name = 'other' WHERE name = 'unused'
        | UPDATE a SET tag = NULL WHERE id = 2 | DELETE FROM tag WHERE name <> 'word' | DELETE FROM shelf WHERE id = 2 | COMMIT";
    let mut session = cluster.connect_primary().await;
    play(&mut session, script).await;
    assert_eq!(
        ask(&mut session, "SELECT GROUP_CONCAT(id ORDER BY id) FROM a WHERE tag = 'word'").await,
        "1,3"
    );
    for (column, word) in [("t", "fresh"), ("tag", "word"), ("tag", "cleared")] {
        assert_finds(&cluster, "a", column, word).await;
    }
    // A stock server crashes on this.
    let script = "CREATE TABLE p (n CHAR(4) KEY) | CREATE TABLE twice (id INT KEY, a CHAR(4), b CHAR(4), KEY (a), KEY (b), FULLTEXT (a, b),
            FOREIGN KEY (a) REFERENCES p (n) ON DELETE SET NULL, FOREIGN KEY (b) REFERENCES p (n) ON DELETE SET NULL)
        | INSERT p VALUES ('word') | INSERT twice VALUES (1, 'word', 'word') | 1451 DELETE FROM p";
    play(&mut session, script).await;
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn no_cascade_changes_the_key_of_a_row_whose_text_is_new() {
    let cluster = mariadb(3).start().await;
    let script = "CREATE TABLE parent (id INT PRIMARY KEY, n INT) | INSERT parent (id) VALUES (5), (7)
        | CREATE TABLE a (id INT PRIMARY KEY REFERENCES parent (id) ON UPDATE CASCADE, t TEXT, FULLTEXT (t))
        | BEGIN | INSERT a VALUES (5, 'fresh') | 1235 UPDATE parent SET id = 4 WHERE id = 5 | UPDATE parent SET n = 1 | COMMIT
        | BEGIN | UPDATE parent SET id = id - 1 | INSERT a VALUES (6, 'fresh') | COMMIT";
    play(&mut cluster.connect_primary().await, script).await;
    assert_finds(&cluster, "a", "t", "fresh").await;
    assert_agreement(&cluster, 0).await;
}
