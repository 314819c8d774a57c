//! What the sum by which members are compared can tell apart.

use std::time::Duration;

use crate::mariadb::maintenance::audit::KEYS;
use crate::mariadb::{ask, behind_the_logs_back, mariadb};
use crate::support::*;

/// Each is a change that a careless sum would miss, the row that it is in, and how it is undone.
const CHANGES: [(&str, u32, &str); 13] = [
    ("UPDATE t SET a = '' WHERE id = 3", 3, "UPDATE t SET a = NULL WHERE id = 3"),
    ("UPDATE t SET big = '' WHERE id = 3", 3, "UPDATE t SET big = NULL WHERE id = 3"),
    ("UPDATE t SET a = NULL, b = 'c' WHERE id = 4", 4, "UPDATE t SET a = 'c', b = NULL WHERE id = 4"),
    ("UPDATE t SET b = 'c ' WHERE id = 2", 2, "UPDATE t SET b = 'c' WHERE id = 2"),
    ("UPDATE t SET b = 'C' WHERE id = 2", 2, "UPDATE t SET b = 'c' WHERE id = 2"),
    ("UPDATE t SET a = 'a', b = 'bc' WHERE id = 2", 2, "UPDATE t SET a = 'ab', b = 'c' WHERE id = 2"),
    ("UPDATE t SET f = 1.0000002 WHERE id = 2", 2, "UPDATE t SET f = 1.0000001 WHERE id = 2"),
    ("UPDATE t SET d = 0.10000000000000002 WHERE id = 2", 2, "UPDATE t SET d = 0.1 WHERE id = 2"),
    ("UPDATE t SET n = 201 - n WHERE id IN (100, 101)", 100, "UPDATE t SET n = id WHERE id IN (100, 101)"),
    (
        "UPDATE t SET big = INSERT(big, 2000000, 1, 'y') WHERE id = 5",
        5,
        "UPDATE t SET big = REPEAT('x', 2000000) WHERE id = 5",
    ),
    ("INSERT INTO t (id) VALUES (1)", 1, "DELETE FROM t WHERE id = 1"),
    ("INSERT INTO t (id) VALUES (5001)", 5001, "DELETE FROM t WHERE id = 5001"),
    ("DELETE FROM t WHERE id = 5000", 5000, "INSERT INTO t (id, n) VALUES (5000, 5000)"),
];

#[tokio::test]
async fn every_row_is_summed_once_and_every_change_to_one_shows() {
    let cluster = mariadb(2).not_comparing().start().await;
    for (number, (kind, values)) in KEYS.iter().enumerate() {
        let values = values.replace("UUID()", "'12345678-0000-4000-8000-000000000000'");
        let rows =
            values.split(", ").flat_map(|value| (0..100).map(move |part| format!("({value}, {part})")));
        let rows = rows.collect::<Vec<_>>().join(", ");
        cluster.write(&format!("CREATE TABLE k{number} (a {kind}, b INT, PRIMARY KEY (a, b DESC))")).await;
        cluster.write(&format!("INSERT INTO k{number} VALUES {rows}")).await;
    }
    cluster
        .write(
            "CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9), f FLOAT, d DOUBLE, n INT, big LONGBLOB);
             INSERT INTO t (id, n) SELECT seq, seq FROM seq_2_to_5000;
             UPDATE t SET a = 'ab', b = 'c', f = 1.0000001, d = 0.1 WHERE id = 2; UPDATE t SET a = 'c' WHERE id = 4;
             UPDATE t SET big = REPEAT('x', 2000000) WHERE id = 5",
        )
        .await;
    let member = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let same = format!("the same {} rows", KEYS.len() * 300 + 4999);
    for (change, row, undo) in CHANGES {
        behind_the_logs_back(&cluster, member, change).await;
        // No function of SQL's own can now build a string as long as the large value.
        set_packet_limit(&cluster, 16 << 10).await;
        let said = cluster.synod("verify").await.fails(1, "the stores differ").stdout;
        assert!(said.contains(&format!("first in synod.t, row id = {row}\n")), "{change}: {said}");
        set_packet_limit(&cluster, 64 << 20).await;
        behind_the_logs_back(&cluster, member, undo).await;
    }
    let said = cluster.synod("verify").await.ok();
    assert!(said.contains(&same), "{said}");
}

#[tokio::test]
async fn past_rows_and_long_keys_are_compared_and_an_enum_key_is_sought() {
    let cluster = mariadb(2).not_comparing().start().await;
    cluster
        .write(
            "CREATE TABLE hidden (id INT PRIMARY KEY, n INT) WITH SYSTEM VERSIONING;
             CREATE TABLE listed (id INT PRIMARY KEY, n INT, since TIMESTAMP(6) AS ROW START, till TIMESTAMP(6) AS ROW END,
                 PERIOD FOR SYSTEM_TIME (since, till)) WITH SYSTEM VERSIONING;
             INSERT INTO hidden SELECT seq, 0 FROM seq_1_to_100;
             INSERT INTO listed (id, n) SELECT seq, 0 FROM seq_1_to_100;
             CREATE TABLE long_keys (body LONGTEXT, n INT, PRIMARY KEY (body(9)));
             INSERT INTO long_keys SELECT CONCAT(seq, REPEAT('x', 300000)), 0 FROM seq_1_to_3;
             CREATE TABLE regions (region ENUM('west', 'east'), id INT, PRIMARY KEY (region, id));
             INSERT INTO regions SELECT 1 + seq % 2, seq FROM seq_1_to_200000",
        )
        .await;
    cluster.write("UPDATE hidden SET n = 1; UPDATE listed SET n = 1").await;
    cluster.write("DELETE FROM hidden WHERE id = 1").await;
    let member = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let reads = "SELECT SUM(VARIABLE_VALUE) FROM information_schema.GLOBAL_STATUS WHERE VARIABLE_NAME LIKE 'HANDLER_READ%'";
    let reads = async || ask(&mut cluster.connect(member).await, reads).await.parse::<u64>().unwrap();
    let before = reads().await;
    let said = cluster.synod("verify").await.ok();
    assert!(said.contains("the same 200403 rows"), "{said}");
    let read = reads().await - before;
    assert!(read < 3 * 200_000, "each row should be read twice, but {read} were read");

    // Each comes before the last in the order of the comparison, so that it is then the first difference.
    for (change, subject) in [
        ("UPDATE long_keys SET n = 1 WHERE body LIKE '2%'", "long_keys, row body = \"2xxxxxxxx\""),
        ("DELETE HISTORY FROM listed", "listed, row id = 1, till = "),
        ("DELETE HISTORY FROM hidden", "hidden, row id = 1, row_end = "),
    ] {
        behind_the_logs_back(&cluster, member, change).await;
        let said = cluster.synod("verify").await.fails(1, "the stores differ").stdout;
        assert!(said.contains(&format!("first in synod.{subject}")), "{change}: {said}");
    }
}

async fn set_packet_limit(cluster: &Cluster, bytes: u32) {
    for member in cluster.members() {
        behind_the_logs_back(cluster, member, &format!("SET GLOBAL max_allowed_packet = {bytes}")).await;
    }
}

/// With an interval of a day, and rows enough for a rest of minutes, no ordinary pass would come to the table in time.
#[tokio::test]
async fn a_table_that_a_schema_change_has_rewritten_is_compared_at_once() {
    let cluster = mariadb(3).not_comparing().expecting_differences().start().await;
    cluster
        .write(
            "CREATE TABLE ballast (id INT PRIMARY KEY, body BLOB); CREATE TABLE t (id INT PRIMARY KEY, n INT);
             INSERT INTO t VALUES (1, 1); INSERT INTO ballast SELECT seq, REPEAT('x', 60000) FROM seq_1_to_700",
        )
        .await;
    for member in cluster.members() {
        cluster.edit(member, |config| config.store.compare_interval = Duration::from_secs(24 * 3600));
        cluster.restart(store(member)).await;
    }
    let passes =
        async || cluster.metric(store(cluster.primary().await), "synod_store_comparison_passes").await;
    wait_until("the first pass", async || passes().await == 1.0).await;
    let member = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    behind_the_logs_back(&cluster, member, "UPDATE t SET n = 2").await;
    cluster.write("ALTER TABLE t MODIFY n BIGINT").await;
    cluster.wait_for_output(store(member), "this member is outvoted: in synod.t, row id = 1").await;
    assert_eq!(passes().await, 1.0);
}

/// The server crashes if it plans a range over 32 parts of an index. InnoDB ends each index with the primary key.
#[tokio::test]
async fn a_key_of_the_most_parts_is_compared() {
    let cluster = mariadb(2).not_comparing().start().await;
    let list =
        |count: usize, suffix: &str| Vec::from_iter((0..count).map(|n| format!("c{n}{suffix}"))).join(", ");
    let (number, text) = (" INT DEFAULT 0", " VARCHAR(3) DEFAULT ''");
    for (name, count, kind, more) in [
        ("wide", 32, number, ")".into()),
        ("versioned", 31, number, ") WITH SYSTEM VERSIONING".into()),
        ("doubled", 16, text, format!(", KEY ({}))", list(16, "(2)"))),
    ] {
        let (columns, key, last) = (list(count, kind), list(count, ""), count - 1);
        let table = format!("CREATE TABLE {name} ({columns}, n INT, PRIMARY KEY ({key}){more}");
        crate::mariadb::rules::foreign_keys::inherit(&cluster, &table).await;
        cluster
            .write(&format!("INSERT INTO {name} (c0, c{last}) SELECT seq % 2, seq FROM seq_1_to_200"))
            .await;
    }
    let said = cluster.synod("verify").await.ok();
    assert!(said.contains("the same 600 rows"), "{said}");
    let replica = cluster.others(cluster.primary().await)[0];
    behind_the_logs_back(&cluster, replica, "UPDATE wide SET n = 1 WHERE c31 = 151").await;
    let said = cluster.synod("verify").await.fails(1, "the stores differ").stdout;
    assert!(said.contains("c30 = 0, c31 = 151\n"), "{said}");
}

#[tokio::test]
async fn a_clients_range_over_the_most_parts_of_a_key_crashes_no_server() {
    let cluster = mariadb(1).not_comparing().start().await;
    let list =
        |suffix: &str, between: &str| Vec::from_iter((0..31).map(|n| format!("c{n}{suffix}"))).join(between);
    let (columns, key) = (list(" INT DEFAULT 0", ", "), list("", ", "));
    let (range, most) = (list(" = 0", " AND ").replace("c30 = 0", "c30 > 5"), key.replace(", c30", ""));
    let script = format!(
        "1235 CREATE TABLE wide ({columns}, n INT, PRIMARY KEY ({key}, n))
        | 1235 CREATE TABLE wide ({columns}, n INT PRIMARY KEY, KEY ({key}))
        | CREATE TABLE wide ({columns}, n INT, PRIMARY KEY ({key})) | 1235 CREATE INDEX n ON wide (n)
        | CREATE INDEX most ON wide ({most}) | INSERT INTO wide (c30) SELECT seq FROM seq_1_to_200
        | SELECT COUNT(*) FROM wide WHERE {range} | SELECT COUNT(*) FROM wide FORCE INDEX (most) WHERE {range}"
    );
    crate::mariadb::commit::write_sets::play(&mut cluster.connect_primary().await, &script).await;
}
