//! A replica reads the pages that the log names before its appliers need them.

use crate::mariadb::mariadb;
use crate::mariadb::rules::definitions::assert_members_are_unharmed;
use crate::support::*;

const MEMORY: f64 = (16 << 20) as f64;

/// All rows have the same values in these columns, which lead the key. If one were misread, every lookup would end on one page.
const COLUMNS: &str = "a VARCHAR(9) CHARSET latin1 DEFAULT 'é''', `b``` CHAR(4) DEFAULT '€', c BINARY(3) DEFAULT 'x',
    d UUID DEFAULT '123e4567-e89b-12d3-a456-426614174000', e DECIMAL(30, 2) DEFAULT -1234567890123456789012.05,
    f TIMESTAMP(3) DEFAULT '2020-01-02 03:04:05.678', g ENUM('y', 'x') DEFAULT 'x', h BIGINT UNSIGNED DEFAULT 18446744073709551614";

async fn with_little_memory() -> Option<(Home, Cluster)> {
    let home = Home::new(1);
    if rustix::fs::statfs(home.path()).unwrap().f_type == libc::TMPFS_MAGIC {
        skip("temporary files are in memory");
        return None;
    }
    let options = home.path().join("options.cnf");
    std::fs::write(
        &options,
        format!("[mariadbd]\ninnodb_buffer_pool_size = {MEMORY}\ndefault_time_zone = '+02:00'\n"),
    )
    .unwrap();
    let setup = mariadb(2).not_comparing().set(&format!("mariadb.options_file={}", options.display()));
    Some((home, setup.options(&["--lease", "5s"]).start().await))
}

#[tokio::test]
async fn rows_index_entries_and_parents_are_read_ahead_and_schema_changes_go_on() {
    let Some((_home, cluster)) = with_little_memory().await else { return };
    let replica = cluster.others(cluster.primary().await)[0];
    let tables = format!(
        "SET NAMES utf8mb4;
        CREATE TABLE keyed ({COLUMNS}, id INT, n INT DEFAULT 0, pad BLOB, PRIMARY KEY (a, `b```, c, d, e, f, g, h, id));
        CREATE TABLE indexed (id INT PRIMARY KEY, nothing INT, v VARBINARY(3000), KEY `by v` (nothing, v));
        CREATE TABLE child (id INT AUTO_INCREMENT PRIMARY KEY, parent INT REFERENCES indexed (id));
        INSERT keyed (id, pad) SELECT seq, REPEAT('x', 6000) FROM seq_1_to_4000;
        INSERT indexed SELECT seq, NULL, RPAD(MD5(seq), 3000, 'x') FROM seq_1_to_8000 ORDER BY MD5(seq)"
    );
    let mut session = cluster.connect_primary().await;
    session.query(tables).await.unwrap();
    let read_ahead = async || {
        let mut reader = cluster.connect(replica).await;
        wait_until("the replica to catch up", async || {
            reader.query("SELECT 1 FROM child LIMIT 1").await.is_ok()
        })
        .await;
        cluster.metric(store(replica), "synod_mariadb_read_ahead_bytes_total").await
    };
    // Each of these finds only one index cold.
    for (table, change) in [
        ("keyed", "UPDATE keyed SET n = n + 1 WHERE id % 3 = 0 ORDER BY MD5(id)"),
        (
            "indexed",
            "INSERT indexed SELECT (SELECT MAX(id) FROM indexed) + seq, NULL, MD5(RAND()) FROM seq_1_to_1000",
        ),
        ("child", "INSERT child (parent) SELECT 1 + FLOOR(RAND() * 8000) FROM seq_1_to_1000"),
    ] {
        wait_until(change, async || {
            let before = read_ahead().await;
            session.query(format!("{change}; {change}; ALTER TABLE {table} COMMENT 'new'")).await.unwrap();
            read_ahead().await - before > 0.6 * MEMORY
        })
        .await;
    }
    assert_members_are_unharmed(&cluster).await;
}

/// The rows of each cascade outgrow the memory several times, and no write set names one of them.
#[tokio::test]
async fn the_rows_of_cascades_are_read_ahead() {
    let Some((_home, cluster)) = with_little_memory().await else { return };
    let replica = cluster.others(cluster.primary().await)[0];
    let mut session = cluster.connect_primary().await;
    let read = async || {
        cluster.wait_until_settled().await;
        cluster.metric(store(replica), "synod_mariadb_read_ahead_bytes_total").await
    };
    let on_delete = "ON DELETE CASCADE";
    // The number of parents, the action, the table that has the rows, their long column, and the change.
    for (parents, action, table, long, change) in [
        (4000, on_delete, "child", "pad BLOB", "DELETE FROM top"),
        (1, on_delete, "child", "pad BLOB", "DELETE FROM top"),
        (40, on_delete, "child", "pad VARBINARY(3000), KEY (pad)", "DELETE FROM top"),
        (40, on_delete, "`grand-child`", "pad BLOB", "DELETE FROM top"),
        (40, "ON UPDATE CASCADE", "child", "pad BLOB", "UPDATE top SET id = -1 - id"),
    ] {
        let (parent, length) =
            (if table == "child" { "top" } else { "middle" }, if long.contains("KEY") { 3000 } else { 6000 });
        let tables = format!(
            "SET NAMES utf8mb4; DROP TABLE IF EXISTS child, `grand-child`, middle, top; CREATE TABLE top (id INT PRIMARY KEY);
            CREATE TABLE middle (id INT PRIMARY KEY, up INT REFERENCES top (id) {action});
            CREATE TABLE {table} ({COLUMNS}, id INT, up INT REFERENCES {parent} (id) {action}, {long},
                PRIMARY KEY (a, `b```, c, d, e, f, g, h, id));
            INSERT top SELECT seq - 1 FROM seq_1_to_{parents}; INSERT middle SELECT id, id FROM top;
            INSERT {table} (id, up, pad) SELECT seq, CRC32(seq) % {parents}, RPAD(MD5(seq), {length}, 'x') FROM seq_1_to_5000"
        );
        session.query(tables).await.unwrap();
        let before = read().await;
        session.query(change).await.unwrap();
        let bytes = read().await - before;
        assert!(bytes > MEMORY, "{change}, with {parents} parents of {table} and {long}: {bytes} bytes");
    }
    assert_members_are_unharmed(&cluster).await;
}

/// A list of these children's primary keys would have each `BLOB` whole.
#[tokio::test]
async fn a_cascade_into_rows_whose_primary_key_is_a_prefix_does_not_fill_a_replicas_memory() {
    let Some((_home, cluster)) = with_little_memory().await else { return };
    let replica = cluster.pid(store(cluster.others(cluster.primary().await)[0])).unwrap().as_raw_nonzero();
    let peak_mib = async || {
        cluster.wait_until_settled().await;
        let status = std::fs::read_to_string(format!("/proc/{replica}/status")).unwrap();
        let kib = status.split_whitespace().skip_while(|it| *it != "VmHWM:").nth(1).unwrap();
        kib.parse::<u64>().unwrap() >> 10
    };
    let mut session = cluster.connect_primary().await;
    let tables = "CREATE TABLE top (id INT PRIMARY KEY); INSERT top VALUES (1);
        CREATE TABLE child (id LONGBLOB, up INT REFERENCES top (id) ON DELETE CASCADE, pad BLOB, PRIMARY KEY (id(32)))";
    session.query(tables).await.unwrap();
    for row in 0..400 {
        let insert = format!("INSERT child VALUES (REPEAT(MD5({row}), 8192), 1, REPEAT('x', 7000))");
        session.query(insert).await.unwrap();
    }
    let before = peak_mib().await;
    session.query("DELETE FROM top").await.unwrap();
    let after = peak_mib().await;
    assert!(after < before + 48, "from {before} to {after} MiB");
    assert_members_are_unharmed(&cluster).await;
}
