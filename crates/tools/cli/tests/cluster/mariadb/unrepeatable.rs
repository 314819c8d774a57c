//! Options, kinds of table and rows with which an applier would not do what the primary did.

use super::parsing::{assert_all_refused, start};
use super::rights::assert_members_agree;
use super::{ask, error_of, mariadb};
use crate::support::*;

#[tokio::test]
async fn no_option_gives_an_applier_its_own_clock() {
    let cluster = mariadb(1).start().await;
    let file = cluster.folder.path().join("own.cnf");
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    cluster.stop(store(1)).await;
    for option in ["secure_timestamp = YES", "secure-timestamp = replication", "loose-secure-time = 2"] {
        std::fs::write(&file, format!("[mysqld]\n{option}\n")).unwrap();
        cluster.spawn(store(1));
        assert!(!cluster.exit_status(store(1)).await.success(), "{option}");
    }
    assert!(cluster.output(store(1)).contains("its own clock"));
    std::fs::write(&file, "[mysqld]\nsecure_timestamp = SUPER\n").unwrap();
    cluster.restart(store(1)).await;
    assert_eq!(ask(&mut cluster.connect_primary().await, "SELECT @@secure_timestamp").await, "SUPER");
}

#[tokio::test]
async fn no_versioned_row_starts_at_zero() {
    let cluster = start().await;
    let tables = "CREATE TABLE v (id INT KEY, n INT) WITH SYSTEM VERSIONING;
        CREATE TABLE p (id INT KEY, n INT) WITH SYSTEM VERSIONING PARTITION BY HASH (id) PARTITIONS 2";
    cluster.write(tables).await;
    let history = "SET system_versioning_insert_history = 1, time_zone = '+00:00'";
    for table in ["v", "p"] {
        let refused: [&str; _] = [
            &format!("{history}; INSERT {table} (id, row_start) VALUES (1, 0)"),
            &format!("{history}; INSERT IGNORE {table} (id, row_start) VALUES (1, 'never')"),
            &format!("{history}; INSERT {table} (id, row_start) SELECT 1, 0"),
        ];
        assert_all_refused(&cluster, &refused).await;
        let rows = "(1, '1970-01-01 00:00:00.000001'), (2, '2020-01-01')";
        cluster
            .write(&format!(
                "{history}; INSERT {table} (id, row_start) VALUES {rows}; UPDATE {table} SET n = 2"
            ))
            .await;
    }
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn no_table_is_rebuilt_on_the_primary_alone() {
    let cluster = start().await;
    cluster.write("CREATE TABLE p (id INT KEY) PARTITION BY HASH (id) PARTITIONS 2").await;
    let primary = cluster.primary().await;
    let numbers = "SELECT GROUP_CONCAT(table_id ORDER BY name) FROM information_schema.innodb_sys_tables";
    let before = super::as_owner(&cluster, primary, numbers).await.ok();
    for request in [
        "OPTIMIZE LOCAL TABLE t",
        "OPTIMIZE NO_WRITE_TO_BINLOG TABLE p, t",
        "LOCK TABLES t WRITE; OPTIMIZE LOCAL TABLE t",
        "SET alter_algorithm = COPY; OPTIMIZE LOCAL TABLE t",
        "EXECUTE IMMEDIATE 'OPTIMIZE LOCAL TABLE t'",
        "ALTER TABLE p OPTIMIZE PARTITION LOCAL p0",
    ] {
        let said = match cluster.connect_primary().await.query(request).await {
            Ok(reply) => reply.text().concat().concat(),
            Err(error) => error.to_string(),
        };
        assert!(said.contains("cannot be replicated"), "{request}: {said}");
        assert_eq!(super::as_owner(&cluster, primary, numbers).await.ok(), before, "{request}");
    }
    let allowed = "CREATE TEMPORARY TABLE own (id INT); OPTIMIZE LOCAL TABLE own; ANALYZE LOCAL TABLE t; OPTIMIZE TABLE t";
    assert!(cluster.write(allowed).await.text().concat().concat().ends_with("statusOK"));
    assert_members_agree(&cluster).await;
}

const STAYS: &str = "(id INT, s DATE, e DATE, PERIOD FOR p (s, e), PRIMARY KEY (id, p WITHOUT OVERLAPS))";
const HALVES: &str = "PARTITION BY HASH (id) PARTITIONS 2";

#[tokio::test]
async fn a_key_without_overlaps_is_not_partitioned() {
    let cluster = start().await;
    assert_all_refused(&cluster, &[&format!("CREATE TABLE s {STAYS} {HALVES}")]).await;
    let mut session = cluster.connect_primary().await;
    let allowed = format!(
        "CREATE TABLE s {STAYS}; CREATE TABLE p (id INT KEY, s DATE, e DATE, PERIOD FOR p (s, e)) {HALVES}"
    );
    session.query(allowed).await.unwrap();
    for change in [&format!("ALTER TABLE s {HALVES}"), "ALTER TABLE p ADD UNIQUE (id, p WITHOUT OVERLAPS)"] {
        assert_eq!(error_of(&mut session, change).await, Some(1235), "{change}");
    }
    assert_members_agree(&cluster).await;

    let script = format!("CREATE DATABASE d; CREATE TABLE d.s {STAYS} {HALVES}; CREATE TABLE d.a {STAYS}");
    let server = OrdinaryServer::start(&script).await;
    let check = synod(&format!("check --server {} --user root", server.options().address)).await;
    assert!(check.fails(1, "cannot be adopted").stdout.starts_with("d.s: replicas would misjudge"));
}
