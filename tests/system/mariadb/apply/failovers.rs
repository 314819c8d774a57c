//! What a replica must finish before it can take over.

use std::fs::{File, Permissions};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt, symlink};
use std::path::Path;
use std::time::Instant;

use synod_cluster::{Knob, Process, Shim};

use crate::mariadb::rules::definitions::assert_members_are_unharmed;
use crate::mariadb::server::copies::outgrow_the_log;
use crate::mariadb::{ask, error_of, mariadb};
use crate::support::*;

/// The rest of such a value is the second of the server's start and a counter, which may well be the same on all.
#[tokio::test]
async fn no_member_can_give_the_short_uuid_of_another() {
    let home = Home::new(1);
    let options = home.path().join("options.cnf");
    std::fs::write(&options, "[mariadbd]\nserver_id = 7\n").unwrap();
    let cluster = mariadb(3).set(&format!("mariadb.options_file={}", options.display())).start().await;
    for member in 1..=3 {
        let series = ask(&mut cluster.connect(member).await, "SELECT UUID_SHORT() >> 56").await;
        assert_eq!(series, member.to_string());
    }
}

#[tokio::test]
async fn a_transaction_of_too_many_rows_is_refused_also_if_they_cascade() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).not_comparing().start().await;
    let tables = "CREATE TABLE p (id INT PRIMARY KEY); INSERT p VALUES (1);
        CREATE TABLE c (id INT PRIMARY KEY, p INT REFERENCES p (id) ON DELETE CASCADE)";
    cluster.write(tables).await;
    let mut session = cluster.connect_primary().await;
    let insert = |rows| format!("INSERT p SELECT 1 + seq FROM seq_1_to_{rows}");
    assert_eq!(error_of(&mut session, &insert(500_001)).await, Some(1041));
    // Neither a temporary table's rows count, nor those that were rolled back.
    let uncounted =
        "CREATE TEMPORARY TABLE s (id INT PRIMARY KEY) ENGINE = InnoDB; BEGIN; INSERT s VALUES (1);
        SAVEPOINT a; INSERT p VALUES (2); ROLLBACK TO a";
    session.query(format!("{uncounted}; {}; COMMIT", insert(500_000))).await.unwrap();
    for part in 0..5 {
        session
            .query(format!("INSERT c SELECT {part} * 100000 + seq, 1 FROM seq_1_to_100000"))
            .await
            .unwrap();
    }
    assert_eq!(error_of(&mut session, "DELETE FROM p WHERE id = 1").await, Some(1041));
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM c").await, "500000");
}

/// Beyond 100,000 rows the verdict depends on the rows and the table alone, and not on how long the machine takes.
#[tokio::test]
async fn a_transaction_of_fewer_rows_is_refused_if_they_have_too_many_entries_in_indexes() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).not_comparing().start().await;
    let mut session = cluster.connect_primary().await;
    for (indexes, most) in [(8, 125_000), (10, 100_000)] {
        let (table, keys) = (format!("t{indexes}"), ", KEY (v)".repeat(indexes - 1));
        session.query(format!("CREATE TABLE {table} (id INT PRIMARY KEY, v INT{keys})")).await.unwrap();
        let insert = |rows| format!("INSERT {table} SELECT seq, seq FROM seq_1_to_{rows}");
        assert_eq!(error_of(&mut session, &insert(most + 1)).await, Some(1041));
        session.query(insert(most)).await.unwrap();
    }
}

/// A wait for a lock stands in for a slow disk, since it takes as long on any machine.
#[tokio::test]
async fn rows_with_many_indexes_are_refused_only_if_they_have_taken_long() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).not_comparing().start().await;
    let (mut session, mut other) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let keys = ", KEY (v)".repeat(63);
    session.query(format!("CREATE TABLE t (id INT PRIMARY KEY, v INT{keys})")).await.unwrap();
    let insert = |first, rows| format!("INSERT t SELECT {first} + seq, {first} + seq FROM seq_1_to_{rows}");
    for (first, rows, error) in [(0, 15_626, Some(1041)), (100_000, 15_625, None)] {
        other.query(format!("BEGIN; INSERT t VALUES ({first} + 1, 0)")).await.unwrap();
        let insert = insert(first, rows);
        let hold_up = async {
            let waits =
                "SHOW GLOBAL STATUS WHERE Variable_name = 'Innodb_row_lock_current_waits' AND Value > 0";
            wait_until("the insert to wait", async || !other.query(waits).await.unwrap().rows.is_empty())
                .await;
            other.query("DO SLEEP(6.1); ROLLBACK").await.unwrap();
        };
        let (result, ()) = tokio::join!(session.query(insert), hold_up);
        assert_eq!(result.err().map(|it| it.code()), error.map(Some));
    }
    let began = Instant::now();
    if let Err(error) = session.query(insert(200_000, 31_251)).await {
        assert!(error.code() == Some(1041) && began.elapsed().as_secs() >= 6, "{error}");
    }
}

/// Each insert has 63 entries for each of its rows, and all but the last are slowed by a wait for a lock.
#[tokio::test]
async fn few_entries_are_refused_only_if_their_keys_are_long_and_they_have_taken_long() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).not_comparing().start().await;
    let mut holder = cluster.connect_primary().await;
    // The length of the keys, that of the values, the rows, and the error.
    let cases = [
        (3000, 3000, 280, Some(1041)),
        (3000, 3000, 250, None),
        (10, 3000, 280, None),
        (3000, 10, 280, None),
    ];
    let insert = |table, length, rows| {
        format!("INSERT t{table} SELECT seq, LPAD(seq, {length}, 0) FROM seq_1_to_{rows}")
    };
    for (table, (key, ..)) in cases.iter().enumerate() {
        let keys = format!(", KEY (v({key}))").repeat(63);
        cluster.write(&format!("CREATE TABLE t{table} (id INT PRIMARY KEY, v VARBINARY(3000){keys})")).await;
    }
    holder.query("BEGIN").await.unwrap();
    let mut inserts = Vec::new();
    for (table, (_, length, rows, _)) in cases.into_iter().enumerate() {
        holder.query(format!("INSERT t{table} VALUES (1, '')")).await.unwrap();
        let (mut session, insert) = (cluster.connect_primary().await, insert(table, length, rows));
        inserts.push(tokio::spawn(async move { session.query(insert).await.err().map(|it| it.code()) }));
    }
    let waits = "SHOW GLOBAL STATUS WHERE Variable_name = 'Innodb_row_lock_current_waits' AND Value = 4";
    wait_until("the inserts to wait", async || !holder.query(waits).await.unwrap().rows.is_empty()).await;
    holder.query("DO SLEEP(6.1); ROLLBACK").await.unwrap();
    for (insert, case) in inserts.into_iter().zip(cases) {
        assert_eq!(insert.await.unwrap(), case.3.map(Some), "{case:?}");
    }
    let began = Instant::now();
    if let Err(error) = holder.query(insert(0, 3000, 280)).await {
        assert!(error.code() == Some(1041) && began.elapsed().as_secs() >= 6, "{error}");
    }
}

#[tokio::test]
async fn a_statement_on_more_tables_than_the_disk_has_time_for_is_refused() {
    let cluster = mariadb(2).options(&["--lease", "5s"]).not_comparing().start().await;
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    for member in 1..=2 {
        cluster.kill(store(member));
        cluster.spawn_with(store(member), |command| shim.preload(Process::Store(1), command).unwrap());
    }
    cluster.wait_until_settled().await;
    let mut session = cluster.connect_primary().await;
    let list =
        |tables, item: &str| Vec::from_iter((0..tables).map(|it: u32| item.replace('#', &it.to_string())));
    let creations = list(60, "CREATE TABLE many.t# (id INT PRIMARY KEY)").join("; ");
    let parted = "CREATE TABLE parted (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 120";
    let keys = list(60, "up# INT REFERENCES many.t# (id)").join(", ");
    let child = format!("CREATE TABLE child (id INT PRIMARY KEY, {keys})");
    session.query(format!("CREATE DATABASE many; {creations}; {parted}; {child}")).await.unwrap();

    shim.set(Process::Store(1), Knob::SyncDelayMs, 20).unwrap();
    // Its parents do not count.
    session.query("TRUNCATE child; DROP TABLE child").await.unwrap();
    for statement in [
        "DROP DATABASE many",
        "CREATE OR REPLACE DATABASE many",
        &format!("DROP TABLE {}", list(51, "many.t#").join(", ")),
        &format!("RENAME TABLE {}", list(51, "many.t# TO many.u#").join(", ")),
        &format!("DROP TABLE IF EXISTS {}", list(51, "many.missing#").join(", ")),
        &format!("DROP VIEW IF EXISTS {}", list(51, "many.missing#").join(", ")),
        &format!("EXECUTE IMMEDIATE CONCAT('DROP TABLE ', '{}')", list(51, "many.t#").join(", ")),
        &format!("DROP TABLE /*!50000 {} */", list(51, "many.t#").join(", ")),
        "DROP TABLE parted",
        "TRUNCATE parted",
    ] {
        assert_eq!(error_of(&mut session, statement).await, Some(1041), "{statement}");
    }
    let count = "SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = 'many'";
    assert_eq!(ask(&mut session, count).await, "60");
    // A few tables are allowed however long they take.
    let names = list(50, "many.t#").join(", ");
    session.query(format!("DROP TABLE {names}; DROP DATABASE many")).await.unwrap();

    shim.set(Process::Store(1), Knob::SyncDelayMs, 0).unwrap();
    shim.set(Process::Store(1), Knob::SyncSkipped, 1).unwrap();
    session.query("DROP TABLE parted").await.unwrap();
    cluster.synod("verify").await.ok();
}

/// A descriptor of this kind shows the size of a file, but does not count as having it open. The file would stay whole beneath it,
/// were it left to the change to close.
#[tokio::test]
async fn the_large_file_of_a_dropped_table_is_freed_in_the_background_unless_it_is_open() {
    let cluster = mariadb(2).options(&["--lease", "5s"]).not_comparing().start().await;
    let mut session = cluster.connect_primary().await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY, v BLOB); INSERT t SELECT seq, REPEAT('x', 8200) FROM seq_1_to_4200";
    session.query(table).await.unwrap();
    cluster.wait_until_settled().await;
    let path = |member| cluster.data(store(member)).join(format!("engine/{DATABASE}/t.ibd"));
    let watched = File::options().read(true).custom_flags(libc::O_PATH).open(path(1)).unwrap();
    let (open, size) = (File::open(path(2)).unwrap(), |file: &File| file.metadata().unwrap().len());
    assert!(size(&watched) >= 64 << 20 && size(&open) >= 64 << 20);
    session.query("DROP TABLE t").await.unwrap();
    cluster.wait_until_settled().await;
    wait_until("the file to be freed", async || size(&watched) == 0).await;
    assert!(!path(2).exists() && size(&open) >= 64 << 20);
    assert_members_are_unharmed(&cluster).await;
}

/// The indexes outgrow the members' memory, with just as many entries as a transaction may always have.
#[tokio::test]
#[ignore = "it is slow, and times a failover: run it by name on quiet cores"]
async fn rows_with_ten_long_indexes_are_refused_or_delay_no_failover() {
    let cluster = mariadb(3).set("store.memory=128MiB").start().await;
    let keys = String::from_iter((119..128).map(|length| format!(", KEY (v({length}))")));
    let tables = format!(
        "CREATE TABLE big (id INT PRIMARY KEY, v CHAR(128){keys}); CREATE TABLE t (id INT PRIMARY KEY)"
    );
    cluster.write(&tables).await;
    let primary = cluster.primary().await;
    let insert = "INSERT big SELECT seq, SHA2(seq, 512) FROM seq_1_to_100000";
    if let Err(error) = cluster.connect(primary).await.query(insert).await {
        assert_eq!(error.code(), Some(1041), "{error}");
    }
    let began = Instant::now();
    cluster.kill(store(primary));
    cluster.kill(log(primary));
    cluster.write("REPLACE t VALUES (1)").await;
    assert!(began.elapsed().as_secs_f64() <= 10.0, "writes stopped for {:?}", began.elapsed());
}

#[tokio::test]
async fn a_costly_change_of_a_small_table_is_undone_unless_the_session_allows_it() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY); INSERT t SELECT 10000 + seq FROM seq_1_to_50000";
    session.query(table).await.unwrap();
    // Each takes many minutes on any machine.
    let sum = "SHA2(REPEAT(id, 1000000), 256)";
    let stored = format!("ALTER TABLE t ADD s CHAR(64) AS ({sum}) STORED");
    session.query(format!("ALTER TABLE t ADD v CHAR(64) AS ({sum}) VIRTUAL")).await.unwrap();
    for change in [&stored, "CREATE INDEX v ON t (v)"] {
        let error = session.query(change).await.unwrap_err();
        assert!(error.code() == Some(1969) && error.to_string().contains("max_statement_time"), "{error}");
    }
    let began = Instant::now();
    assert_eq!(error_of(&mut session, &format!("SET max_statement_time = 6; {stored}")).await, Some(1969));
    assert!(began.elapsed().as_secs() >= 6, "the session's own limit does not count");
    cluster.write("ALTER TABLE t DROP v").await;
    assert_members_are_unharmed(&cluster).await;
}

/// A server that starts makes its log of schema changes anew, and syncs each step after that.
#[tokio::test]
async fn a_new_members_tables_are_made_before_its_first_start() {
    let cluster = mariadb(1).start().await;
    let rows = cluster.data(store(1)).join("engine");
    // Not every file system knows when a file was made.
    let made = |file: &str| rows.join(file).metadata().unwrap().created().ok();
    for table in ["wsrep_cluster.ibd", "wsrep_streaming_log.ibd", "synod_users.frm"] {
        assert!(made(&format!("mysql/{table}")) <= made("ddl_recovery.log"), "{table}");
    }
}

/// At its first call this holds the server's commits, as the copying tool does in its last step, and never ends.
const STUCK_ONCE: &str = r#"#!/bin/bash
mkdir "$0.called" 2>/dev/null || exec mariadb-backup "$@"
exec mariadb --no-defaults --socket=../mariadb.sock \
    < <(echo 'BACKUP STAGE START; BACKUP STAGE BLOCK_COMMIT;'; exec tail --pid=$$ -f /dev/null 2>/dev/null)
"#;

#[tokio::test]
async fn a_replica_gives_up_a_checkpoint_that_holds_up_a_failover() {
    let cluster = mariadb(3).trimming().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    outgrow_the_log(&cluster).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let [empty, donor] = cluster.others(primary)[..] else { unreachable!() };
    let programs = tempfile::tempdir().unwrap();
    let (usr, tool) = (programs.path(), programs.path().join("bin/mariadb-backup"));
    ["bin", "sbin"].into_iter().for_each(|folder| std::fs::create_dir(usr.join(folder)).unwrap());
    std::fs::copy("/usr/sbin/mariadbd", usr.join("sbin/mariadbd")).unwrap();
    for name in ["lib", "share"] {
        symlink(Path::new("/usr").join(name), usr.join(name)).unwrap();
    }
    std::fs::write(&tool, STUCK_ONCE).unwrap();
    std::fs::set_permissions(&tool, Permissions::from_mode(0o755)).unwrap();
    cluster.edit(donor, |config| config.mariadb.server = Some(usr.join("sbin/mariadbd")));
    cluster.restart(store(donor)).await;
    cluster.wait_until_settled().await;

    cluster.kill(store(empty));
    std::fs::remove_dir_all(cluster.data(store(empty))).unwrap();
    cluster.restart(store(empty)).await;
    cluster.wait_for_output(store(donor), "Provider paused").await;
    cluster.write("REPLACE INTO t VALUES (1)").await;
    cluster.kill(store(primary));
    cluster.write("REPLACE INTO t VALUES (2)").await;
    cluster.wait_for_output(store(empty), "a failover was waiting for it").await;
    cluster.wait_for_output(store(empty), "the checkpoint has arrived").await;
}
