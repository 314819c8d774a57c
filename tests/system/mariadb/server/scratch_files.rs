//! A query that needs more room than the disk has.

use crate::mariadb::{ask, mariadb};
use crate::promises::filling_disks::SmallDisk;
use crate::support::*;

const MIB: u64 = 1 << 20;

#[tokio::test]
async fn only_the_query_fails_whose_files_would_fill_the_disk() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let cluster = mariadb(1).create();
    let disk = SmallDisk::mount(cluster.data(store(1)), 1024 * MIB).await;
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write(&(cluster.engine(1).create_database)(DATABASE)).await;
    cluster.write("CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR(1000))").await;
    cluster.write("INSERT notes SELECT seq, REPEAT(MD5(seq), 30) FROM seq_1_to_2000").await;
    disk.leave_free(300 * MIB);

    let mut session = cluster.connect_primary().await;
    session.query("CREATE TEMPORARY TABLE copy (a TEXT, b TEXT)").await.unwrap();
    let pairs = "a.body, b.body FROM notes a, notes b";
    for query in [
        format!("SELECT {pairs} ORDER BY CONCAT(a.body, b.body)"),
        format!("SELECT DISTINCT {pairs}"),
        "SELECT seq FROM seq_1_to_9000000 ORDER BY REPEAT(MD5(seq), 30)".into(),
        format!("INSERT copy SELECT {pairs}"),
    ] {
        let error = session.query(&query).await.unwrap_err();
        assert!(
            error.code() == Some(1041) && error.to_string().contains("would fill the disk"),
            "{query}: {error}"
        );
        session.query("INSERT notes SELECT MAX(id) + 1, '' FROM notes").await.unwrap();
    }
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM notes").await, "2004");
    assert!(!cluster.output(store(1)).contains("refusing writes"));
}

#[tokio::test]
async fn a_copy_of_a_table_is_undone_before_it_reaches_the_reserve() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let cluster = mariadb(1).create();
    let disk = SmallDisk::mount(cluster.data(store(1)), 1024 * MIB).await;
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write(&(cluster.engine(1).create_database)(DATABASE)).await;
    cluster
        .write("CREATE TABLE notes (id INT PRIMARY KEY); INSERT notes SELECT seq FROM seq_1_to_60000")
        .await;
    cluster
        .write(
            "CREATE TABLE parts (id INT PRIMARY KEY, body VARCHAR(1900)) PARTITION BY HASH (id) PARTITIONS 2;
             INSERT parts SELECT seq, REPEAT(MD5(seq), 59) FROM seq_1_to_20000;
             INSERT parts SELECT seq, REPEAT(MD5(seq), 59) FROM seq_20001_to_40000",
        )
        .await;
    disk.leave_free(300 * MIB);

    let mut session = cluster.connect_primary().await;
    session.query("SET max_statement_time = 600").await.unwrap();
    for change in ["REBUILD PARTITION ALL", "ADD PARTITION PARTITIONS 1", "COALESCE PARTITION 1"] {
        let error = session.query(format!("ALTER TABLE parts {change}")).await.unwrap_err();
        assert_eq!(error.code(), Some(1041), "{change}: {error}");
        assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM parts").await, "40000");
    }
    // The first is built beside the log, and the second holds it up.
    for lock in ["SHARED", "EXCLUSIVE"] {
        let change =
            format!("ALTER TABLE notes ADD body TEXT AS (REPEAT(MD5(id), 200)) STORED, LOCK = {lock}");
        let error = session.query(change).await.unwrap_err();
        assert_eq!(error.code(), Some(1041), "{lock}: {error}");
        session.query("INSERT notes SELECT MAX(id) + 1 FROM notes").await.unwrap();
    }
    session.query("ALTER TABLE notes FORCE, ALGORITHM = COPY").await.unwrap();
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM notes").await, "60002");
    assert!(!cluster.output(store(1)).contains("refusing writes"));
}
