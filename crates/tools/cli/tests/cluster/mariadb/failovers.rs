//! What a replica must finish before it can take over.

use std::fs::Permissions;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use super::copies::outgrow_the_log;
use super::{ask, error_of, mariadb};
use crate::support::*;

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

/// With so many indexes, nearly all of the session's time goes into them.
#[tokio::test]
async fn a_transaction_of_fewer_rows_is_refused_if_their_indexes_take_too_long() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).not_comparing().start().await;
    let keys: String = (1..=60).map(|length| format!(", KEY (v({}))", 4 + length)).collect();
    cluster.write(&format!("CREATE TABLE t (id INT PRIMARY KEY, v CHAR(64){keys})")).await;
    let mut session = cluster.connect_primary().await;
    let thread = "SELECT TID FROM information_schema.PROCESSLIST WHERE ID = CONNECTION_ID()";
    let times = format!("/proc/{}/schedstat", ask(&mut session, thread).await);
    let nanos =
        || std::fs::read_to_string(&times).unwrap().split(' ').next().unwrap().parse::<u64>().unwrap();
    let (began, mut first) = (nanos(), 0);
    session.query("BEGIN").await.unwrap();
    while nanos() - began < 6_000_000_000 {
        session
            .query(format!("INSERT t SELECT {first} + seq, SHA2(RAND(), 256) FROM seq_1_to_500"))
            .await
            .unwrap();
        first += 500;
    }
    assert!(first < 500_000);
    assert_eq!(error_of(&mut session, "COMMIT").await, Some(1041));
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, "0");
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
