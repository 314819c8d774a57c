//! Tables without a primary key.

use futures_util::future::join_all;
use synod_mariadb_record::Record;
use synod_types::Position;

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{ask, error_of, mariadb};
use crate::operations::backup::Place;
use crate::support::*;

const TABLES: &str = "CREATE TABLE hot (id INT PRIMARY KEY, n INT); INSERT hot SELECT seq, 0 FROM seq_0_to_9;
    CREATE TABLE bare (k INT, v VARCHAR(9), u INT, next INT AS (k + 1) STORED, x FLOAT DEFAULT 0.1, b BIT(3), body BLOB);
    CREATE TABLE indexed (k INT REFERENCES hot (id), v VARCHAR(9), u INT, KEY (v));
    CREATE TABLE nullable (k INT, v VARCHAR(9), u INT UNIQUE);
    CREATE TABLE child (id INT AUTO_INCREMENT PRIMARY KEY, k INT, v CHAR,
        u INT REFERENCES nullable (u) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE parts (k INT, v VARCHAR(9), u INT) PARTITION BY HASH (k) PARTITIONS 3;
    CREATE TABLE promoted (k INT, v VARCHAR(9), u INT NOT NULL AUTO_INCREMENT UNIQUE, KEY (k))";
const NAMES: [&str; 6] = ["bare", "indexed", "nullable", "parts", "promoted", "child"];

/// Writes rows that are equal, or that only their collation calls so, beside a hot row which appliers regroup.
async fn write(cluster: &Cluster, writer: usize) {
    let mut session = cluster.connect_primary().await;
    let isolation = ["READ-COMMITTED", "REPEATABLE-READ"][writer % 2];
    session.query(format!("SET tx_isolation = '{isolation}'")).await.unwrap();
    for step in 0..210 {
        let (table, k, u) = (NAMES[step % 5], (step / 3 + writer) % 10, 1000 * (step + 1) + 100 * writer);
        let change = match step % 7 {
            0 | 1 => format!("INSERT {table} (k, v) VALUES ({k}, 'a'), ({k}, 'A'), ({k}, 'a '), ({k}, 'a')"),
            2 => format!("REPLACE {table} (k, v, u) VALUES ({k}, NULL, {u})"),
            3 => format!("UPDATE {table} SET k = {k} WHERE v = BINARY 'A' LIMIT 2"),
            4 => format!("UPDATE {table} SET u = -u WHERE k = {k} LIMIT 3"),
            5 => format!("DELETE FROM {table} WHERE k <> {k} ORDER BY k DESC LIMIT 2"),
            _ => "INSERT child (u) SELECT u FROM nullable ORDER BY u DESC LIMIT 1".into(),
        };
        let payment = format!("BEGIN; UPDATE hot SET n = n + 1 WHERE id = {k}; {change}; COMMIT");
        if let Err(error) = session.query(&payment).await {
            assert!(matches!(error.code(), Some(1213 | 1452)), "{change}: {error}");
            session.query("ROLLBACK").await.unwrap();
        }
    }
}

async fn sums(cluster: &Cluster, member: u8) -> Vec<String> {
    let (mut session, mut sums) = (cluster.connect(member).await, Vec::new());
    for table in NAMES {
        let sum = format!("SELECT CONCAT(COUNT(*), ' ', SUM(CRC32(CONCAT_WS('|', k, v, u)))) FROM {table}");
        sums.push(ask(&mut session, &sum).await);
    }
    sums
}

#[tokio::test]
async fn members_and_a_restore_have_the_same_rows_without_a_key() {
    let (cluster, place) = (mariadb(3).options(&["--lease", "5s"]).start().await, Place::folder());
    cluster.write(TABLES).await;
    place.back_up(&cluster).await;
    // This one gets all at once, and so merges and regroups the most.
    let late = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    cluster.kill(store(late));
    join_all((0..6).map(|writer| write(&cluster, writer))).await;
    // Its statistics make a replica search by `k`, and it must not take the first row that it finds for the only one.
    let misleading = "CREATE TABLE two_keys (u INT UNIQUE, k INT, KEY (k)); INSERT two_keys SELECT NULL, seq FROM seq_1_to_3000;
        INSERT two_keys VALUES (1, 1), (2, 1); ALTER TABLE two_keys FORCE; DELETE FROM two_keys WHERE u = 2";
    cluster.write(misleading).await;
    cluster.spawn(store(late));
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
    let expected = sums(&cluster, cluster.primary().await).await;
    assert_eq!(sums(&cluster, late).await, expected);

    let _archiver = place.follow(&cluster).await;
    place.catch_up(&cluster).await;
    assert_eq!(sums(&place.restore(1, "").await, 1).await, expected);
}

/// A replica's search locks each row that it passes, so even writes to different rows must not be applied side by side.
#[tokio::test]
async fn writes_to_a_table_without_a_key_wait_for_each_other() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let tables =
        "CREATE TABLE keyed (id INT AUTO_INCREMENT PRIMARY KEY); CREATE TABLE nullable (id INT UNIQUE)";
    session.query(tables).await.unwrap();
    let are_ordered = async |write: &str| {
        let both = format!("{write}; {write}; SELECT synod_last_commit()");
        let last = Position(ask(&mut cluster.connect(1).await, &both).await.parse().unwrap());
        let batch = cluster.admin(1).subscribe(last.previous()).await.unwrap().next().await.unwrap();
        let payload = batch.txns().find(|it| it.position == last).unwrap().payload;
        matches!(Record::decode(payload), Ok(Record::WriteSet { depends_on, .. }) if depends_on == last.previous())
    };
    wait_until("the catalog to be read", async || !are_ordered("INSERT keyed VALUES ()").await).await;
    assert!(are_ordered("INSERT nullable VALUES (@id := IFNULL(@id, 0) + 1)").await);
    assert!(are_ordered("UPDATE nullable SET id = -id ORDER BY id DESC LIMIT 1").await);
}

#[tokio::test]
async fn what_would_need_a_key_is_refused() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    session.query("CREATE TABLE t (a INT, b INT); INSERT t SELECT seq, 0 FROM seq_1_to_20000").await.unwrap();
    for (sql, code) in [
        ("ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY", 1235),
        ("ALTER IGNORE TABLE t ADD UNIQUE (b)", 1235),
        ("ALTER IGNORE TABLE t ADD PRIMARY KEY (b)", 1235),
        ("ALTER TABLE t ADD v DATETIME AS (NOW()) VIRTUAL", 1173),
        ("ALTER TABLE t ADD SYSTEM VERSIONING", 1173),
        ("CREATE TABLE u (a TEXT NOT NULL UNIQUE)", 1173),
        ("CREATE TABLE u (a TEXT, FULLTEXT (a))", 1173),
        ("CREATE TABLE u (a POINT NOT NULL, SPATIAL KEY (a))", 1173),
        ("UPDATE t SET b = 1", 1041),
        ("DELETE FROM t", 1041),
        ("BEGIN NOT ATOMIC START TRANSACTION; FOR i IN 1..99 DO DELETE FROM t LIMIT 100; END FOR; END", 1041),
    ] {
        assert_eq!(error_of(&mut session, sql).await, Some(code), "{sql}");
        session.query("ROLLBACK").await.unwrap();
    }
    assert_eq!(ask(&mut session, "SELECT COUNT(*) - SUM(b) FROM t").await, "20000");
    session.query("DELETE FROM t LIMIT 300;".repeat(10)).await.unwrap();

    // The table grows after it was measured.
    session.query("CREATE TABLE u LIKE t; INSERT u VALUES (0, 0)").await.unwrap();
    let growing = "BEGIN; UPDATE u SET b = 1; INSERT u SELECT * FROM t; UPDATE u SET b = 2";
    assert_eq!(error_of(&mut session, growing).await, Some(1041));
    session.query("ROLLBACK; ALTER TABLE t MODIFY a INT NOT NULL UNIQUE; UPDATE t SET b = 1").await.unwrap();
}

#[tokio::test]
async fn the_limit_on_searching_holds_when_the_statistics_are_lost() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    for (rows, lock) in [(20_000, "DO 0"), (20_000, "LOCK TABLES t WRITE"), (210_000, "DO 0")] {
        session.query("CREATE TABLE u (a INT) STATS_AUTO_RECALC = 0").await.unwrap();
        session.query("INSERT u SELECT seq FROM seq_1_to_10000;".repeat(rows / 10_000)).await.unwrap();
        session.query(format!("RENAME TABLE u TO t; {lock}")).await.unwrap();
        assert_eq!(error_of(&mut session, "DELETE FROM t LIMIT 1000").await, Some(1041), "{rows}, {lock}");
        session.query("DELETE FROM t LIMIT 5; UNLOCK TABLES; DROP TABLE t").await.unwrap();
    }
}

/// The primary has the referring row first, and the replicas have it last, where it would stop the cascade.
#[tokio::test]
async fn no_cascade_passes_through_a_table_without_a_key() {
    let cluster = mariadb(2).options(&["--lease", "5s"]).start().await;
    let (mut session, mut other) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let start = "CREATE TABLE parent (id INT PRIMARY KEY); INSERT parent VALUES (1);
        CREATE TABLE t (p INT REFERENCES parent (id) ON DELETE CASCADE, u INT UNIQUE, r INT REFERENCES t (u));
        BEGIN; INSERT t VALUES (1, 1, NULL)";
    session.query(start).await.unwrap();
    other.query("INSERT t VALUES (1, 2, NULL)").await.unwrap();
    session.query("COMMIT; UPDATE t SET r = 2 WHERE u = 1").await.unwrap();
    assert_eq!(error_of(&mut session, "DELETE FROM parent").await, Some(1451));
    session.query("ALTER TABLE t ADD PRIMARY KEY (u); DELETE FROM parent").await.unwrap();
    cluster.synod("verify").await.ok();
}
