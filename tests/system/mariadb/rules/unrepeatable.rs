//! Options, kinds of table and rows with which an applier would not do what the primary did.

use crate::mariadb::accounts::rights::assert_members_agree;
use crate::mariadb::schema::parsing::{assert_all_refused, start};
use crate::mariadb::{ask, error_of, mariadb};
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
    let before = crate::mariadb::as_owner(&cluster, primary, numbers).await.ok();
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
        assert_eq!(crate::mariadb::as_owner(&cluster, primary, numbers).await.ok(), before, "{request}");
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

#[tokio::test]
async fn a_partitioned_key_without_overlaps_from_an_earlier_build_stops_no_replica() {
    let cluster = mariadb(2).not_comparing().start().await;
    crate::mariadb::rules::foreign_keys::inherit(&cluster, &format!("CREATE TABLE s {STAYS} {HALVES}")).await;
    let replica = cluster.others(cluster.primary().await)[0];
    let has_stopped = || cluster.output(store(replica)).contains("cannot apply");
    for key in [8, 5] {
        let insert = format!("INSERT s VALUES ({key}, '2020-01-01', '2021-01-01')");
        if cluster.connect_primary().await.query(insert).await.is_err_and(|it| it.code() == Some(1235)) {
            return;
        }
        let has_row = async || {
            let read = format!("SET wsrep_sync_wait = 0; SELECT id FROM s WHERE id = {key}");
            !crate::mariadb::as_owner(&cluster, replica, &read).await.stdout.is_empty()
        };
        wait_until("the replica to stop or to go on", async || has_stopped() || has_row().await).await;
        assert!(!has_stopped(), "the replica has stopped");
    }
}

#[tokio::test]
async fn a_default_that_calls_a_function_of_synods_stops_growing() {
    let cluster = start().await;
    // This is what 197 changes leave.
    let role = format!("{}synod_role(){}", "CAST(".repeat(197), " AS CHAR CHARSET ascii)".repeat(197));
    let mut session = cluster.connect_primary().await;
    let table =
        format!("CREATE TABLE r (id INT KEY, role TEXT DEFAULT ({role}), txn TEXT DEFAULT (synod_txn_id()))");
    session.query(table).await.unwrap();
    let mut definitions = Vec::new();
    for _ in 0..2 {
        session
            .query("ALTER TABLE r FORCE; ALTER TABLE r COMMENT ''; ALTER TABLE r COMMENT 'a'")
            .await
            .unwrap();
        definitions.push(session.query("SHOW CREATE TABLE r").await.unwrap().text());
    }
    assert!(definitions[0] == definitions[1], "it has grown");
    assert_eq!(ask(&mut session, "INSERT r (id) VALUES (1) RETURNING role").await, "primary");
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn a_constant_in_a_virtual_key_is_worked_out_under_the_servers_settings() {
    let cluster = mariadb(2).start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut session = cluster.connect(primary).await;
    let mut reader = cluster.connect(cluster.others(primary)[0]).await;
    let modes = "ANSI_QUOTES,NO_ZERO_IN_DATE";
    session.query(format!("SET time_zone = '+05:00', sql_mode = '{modes}'")).await.unwrap();
    for (column, partitions) in [
        ("UNIX_TIMESTAMP(at) IN (UNIX_TIMESTAMP('2020-01-01 00:00:00'), 5)", ""),
        ("UNIX_TIMESTAMP(at) IN (UNIX_TIMESTAMP('2020-01-01 00:00:00'), 5)", HALVES),
        ("CAST(at AS CHAR) IN (CAST(DEFAULT(at) AS CHAR), '')", ""),
        ("id IN (MONTH(CAST('2020-01-00' AS DATE)), 5)", ""),
    ] {
        let table = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT KEY, at TIMESTAMP DEFAULT '2020-01-01 05:00:00', v INT AS ({column}), KEY (v))"
        );
        // A handler uses up a copy of the table that another session has opened.
        session.query(format!("{table} {partitions}")).await.unwrap();
        session.query(String::from_iter((0..4).map(|n| format!("HANDLER t OPEN AS h{n};")))).await.unwrap();
        session.query("INSERT t (id) VALUES (1)").await.unwrap();
        let count = "SELECT COUNT(*) FROM t FORCE INDEX (v) WHERE v = 1";
        assert_eq!(ask(&mut session, count).await, "1", "{column}");
        cluster.wait_until_settled().await;
        for count in [count, &count.replace("FORCE", "IGNORE")] {
            assert_eq!(ask(&mut reader, count).await, "1", "{column}, on the replica: {count}");
        }
        session.query(String::from_iter((0..4).map(|n| format!("HANDLER h{n} CLOSE;")))).await.unwrap();

        for rebuild in ["OPTIMIZE TABLE t", "ALTER TABLE t FORCE", "ALTER TABLE t FORCE, ALGORITHM = COPY"] {
            let error = session.query(rebuild).await.err().and_then(|it| it.code());
            assert_eq!(error, (rebuild.starts_with("ALTER") && column.contains("(at")).then_some(1235));
            assert_eq!(ask(&mut session, count).await, "1", "{column}: {rebuild}");
        }
        let own = "SELECT CONCAT(column_default, @@time_zone, @@sql_mode) FROM information_schema.columns
            WHERE table_name = 't' AND column_name = 'at'";
        assert_eq!(ask(&mut session, own).await, format!("'2020-01-01 05:00:00'+05:00{modes}"));
    }
    // A new column is still filled in the session's zone.
    for (n, algorithm) in ["INSTANT", "INPLACE, FORCE", "COPY"].into_iter().enumerate() {
        let request = format!(
            "CREATE TABLE u{n} (id INT KEY); INSERT u{n} VALUES (1); SET timestamp = 3600;
             ALTER TABLE u{n} ADD a DATETIME DEFAULT NOW(), ADD b INT DEFAULT (UNIX_TIMESTAMP('1970-01-01 05:00:07')),
             ALGORITHM = {algorithm}; SELECT CONCAT(a, ' ', b) FROM u{n}"
        );
        assert_eq!(ask(&mut session, &request).await, "1970-01-01 06:00:00 7", "{algorithm}");
    }
}

/// Earlier builds have logged such changes.
#[tokio::test]
async fn an_alter_table_fills_a_column_in_its_sessions_modes() {
    let cluster = start().await;
    let request = "CREATE TABLE u (id INT UNSIGNED KEY, age INT AS (UNIX_TIMESTAMP() - 5)); INSERT u (id) VALUES (1);
        SET sql_mode = NO_UNSIGNED_SUBTRACTION, time_zone = '+05:00'; ALTER TABLE u ADD d BIGINT DEFAULT (id - 5); SELECT d FROM u";
    assert_eq!(ask(&mut cluster.connect_primary().await, request).await, "-4");
    let request = "INSERT t (id) VALUES (1); SET timestamp = 90000;
        ALTER TABLE t ADD e INT DEFAULT (NOW() IN (CAST(TIME '01:00:00' AS DATETIME), '2020-01-01')); SELECT e FROM t";
    assert_eq!(ask(&mut cluster.connect_primary().await, request).await, "1");
    let request = "SET sql_mode = ALLOW_INVALID_DATES;
        ALTER TABLE t ADD f INT DEFAULT (2 IN (MONTH(CAST('2020-02-31' AS DATE)), 5)); SELECT IFNULL(f, 'none') FROM t";
    assert_eq!(ask(&mut cluster.connect_primary().await, request).await, "1");
    let request = "SET sql_mode = ALLOW_INVALID_DATES;
        ALTER TABLE t ADD g INT AS (id + 1 IN (MONTH(CAST('2020-02-31' AS DATE)), 5)) STORED; SELECT IFNULL(g, 'none') FROM t";
    assert_eq!(ask(&mut cluster.connect_primary().await, request).await, "1");
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn no_index_is_filled_from_a_time_that_has_the_statements_date() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let tables = "CREATE TABLE u (id INT KEY, at DATETIME, v INT AS (at IN (TIME '01:00:00', TIMESTAMP '2020-01-01 00:00:00')));
        CREATE TABLE plain (id INT KEY, at DATETIME, v INT AS (at IN ('2020-01-01', NULL, DATE '2020-01-02') OR id IN (-1, 2.5)));
        SET timestamp = 90000; INSERT u (id, at) VALUES (1, '1970-01-02 01:00:00')";
    session.query(tables).await.unwrap();
    let both = "ALTER TABLE u ADD KEY (v), ALTER at SET DEFAULT NULL";
    for algorithm in ["INPLACE", "COPY"] {
        assert_eq!(error_of(&mut session, &format!("{both}, ALGORITHM = {algorithm}")).await, Some(1235));
    }
    session.query(both.replace(" u ", " plain ")).await.unwrap();
    session.query(both.replace(",", "; ALTER TABLE u")).await.unwrap();
    for index in ["FORCE", "IGNORE"] {
        assert_eq!(ask(&mut session, &format!("SELECT v FROM u {index} INDEX (v)")).await, "0");
    }
}

#[tokio::test]
async fn a_store_starts_with_a_function_of_synods_beside_a_virtual_key() {
    let cluster = mariadb(1).not_comparing().start().await;
    let tables = "CREATE TABLE z (id INT KEY, n INT, v INT AS (n + 1), KEY (v), r TEXT DEFAULT (synod_role()));
        CREATE TABLE h (id INT KEY, b TEXT UNIQUE, r TEXT AS (SYNOD_ROLE()), p BIGINT DEFAULT (synod_wait(0, 0)))";
    cluster.write(tables).await;
    for is_killed in [false, true] {
        // The purge must have work left for the next start, so a snapshot holds it back.
        let mut reader = cluster.connect_primary().await;
        reader.query("START TRANSACTION WITH CONSISTENT SNAPSHOT").await.unwrap();
        let work = "INSERT z (id, n) SELECT seq, 1 FROM seq_1_to_2000; UPDATE z SET n = 2; DELETE FROM z;
            INSERT h (id, b) SELECT seq, seq FROM seq_1_to_2000; DELETE FROM h; FLUSH LOCAL ENGINE LOGS";
        crate::mariadb::as_owner(&cluster, 1, &format!("USE synod; {work}")).await.ok();
        match is_killed {
            true => cluster.kill(store(1)),
            false => drop(cluster.stop(store(1)).await),
        }
        cluster.restart(store(1)).await;
        let mut session = cluster.connect_primary().await;
        assert_eq!(ask(&mut session, "INSERT z (id) VALUES (0); SELECT r FROM z").await, "primary");
        session.query("DELETE FROM z").await.unwrap();
    }
}

/// Holds up the first reads of InnoDB's purge, and has a run that ends wait until those have begun.
const SLOW_READS: &str = r#"#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int reads;
ssize_t pread64(int file, void *to, size_t size, long at) {
    if (size == 16384 && gettid() != getpid() && reads++ < 3) usleep(300000);
    return syscall(SYS_pread64, file, to, size, at);
}
int unlink(const char *path) {
    for (int i = 0; i < 100 && !reads && strstr(path, "ddl_recovery.log"); i++) usleep(10000);
    return ((int (*)(const char *)) dlsym(RTLD_NEXT, "unlink"))(path);
}"#;

#[tokio::test]
async fn the_runs_before_a_start_end_while_the_purge_needs_a_table_with_a_virtual_key() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write("CREATE TABLE z (id INT KEY, n INT, v INT AS (n + 1), KEY (v))").await;
    let mut reader = cluster.connect_primary().await;
    reader.query("START TRANSACTION WITH CONSISTENT SNAPSHOT").await.unwrap();
    cluster.write("INSERT z (id, n) SELECT seq, 1 FROM seq_1_to_200; UPDATE z SET n = 2").await;
    cluster.stop(store(1)).await;
    let library = cluster.folder.path().join("slow.so");
    let build = r#"echo "$0" | cc -shared -fPIC -xc -o "$1" -"#;
    crate::support::run("sh", &["-c", build, SLOW_READS, library.to_str().unwrap()]).await.ok();
    cluster.spawn_with(store(1), |command| _ = command.env("LD_PRELOAD", &library));
    assert_eq!(cluster.write("SELECT n FROM z WHERE id = 1 FOR UPDATE").await.text(), [["2"]]);
}

#[tokio::test]
async fn no_key_is_computed_from_a_default_that_is_an_expression() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let table = |default, key| {
        format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT KEY, r CHAR(40) DEFAULT {default}, q CHAR(40) AS (DEFAULT(r)){key})"
        )
    };
    session.query(table("'constant'", ", KEY (q)")).await.unwrap();
    for default in ["(synod_role())", "UUID()", "NOW(6)"] {
        session.query(table(default, "")).await.unwrap();
        for change in [
            &table(default, ", KEY (q)").replace("DROP TABLE IF EXISTS t; CREATE TABLE t", "CREATE TABLE u"),
            "ALTER TABLE t ADD KEY (q)",
        ] {
            assert_eq!(error_of(&mut session, change).await, Some(1235), "{change}");
        }
    }
}

#[tokio::test]
async fn such_a_key_from_an_earlier_build_shows_each_row_once() {
    let cluster = mariadb(2).not_comparing().start().await;
    let columns = "id INT KEY, n INT, r VARCHAR(40) DEFAULT NOW(6), q VARCHAR(50) AS (CONCAT(DEFAULT(r), n))";
    let tables = format!(
        "CREATE TABLE t ({columns}, KEY (q), KEY (n)); CREATE TABLE p LIKE t; ALTER TABLE p PARTITION BY HASH (id) PARTITIONS 2;
        CREATE TABLE u ({columns}, UNIQUE (q)); INSERT u (id, n, r) VALUES (1, 1, ''), (2, 2, '')"
    );
    crate::mariadb::rules::foreign_keys::inherit(&cluster, &tables).await;
    for table in ["t", "p"] {
        cluster.write(&format!("INSERT {table} (id, n) VALUES (1, 1); UPDATE {table} SET n = 2")).await;
        for member in cluster.members() {
            for read in
                ["COUNT(q) FROM $ FORCE INDEX (q)", "COUNT(*) FROM $ WHERE q > ''", "MIN(q) = MAX(q) FROM $"]
            {
                let read = format!("SELECT {}", read.replace('$', table));
                assert_eq!(
                    ask(&mut cluster.connect(member).await, &read).await,
                    "1",
                    "the key shows a row twice"
                );
            }
        }
    }
    let script = "HANDLER t OPEN | HANDLER t READ n FIRST | 1235 HANDLER t READ q FIRST | HANDLER t CLOSE
        | 1235 INSERT u (id, n) VALUES (3, 3) | 1235 UPDATE u SET n = n + 2 | DELETE FROM u WHERE id = 1
        | ALTER TABLE u DROP KEY q | INSERT u (id, n) VALUES (3, 3) | ALTER TABLE t DROP KEY q | SELECT * FROM t";
    crate::mariadb::commit::write_sets::play(&mut cluster.connect_primary().await, script).await;
    cluster.wait_until_settled().await;
}
