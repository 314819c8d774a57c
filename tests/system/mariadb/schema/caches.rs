//! What a member has in its caches depends on who has read there, and on when it started. No schema change and no comparison
//! may depend on that.

use std::fs::File;
use std::os::fd::AsRawFd;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::*;

const INVOICES: &str = "(id INT PRIMARY KEY, day DATE, code VARCHAR(9), payload JSON, twice INT AS (id * 2),
    label VARCHAR(40) AS (CONCAT(DATE_FORMAT(day, '%M'), code)), origin VARCHAR(99) DEFAULT (CONCAT(DATABASE(), id)),
    CHECK (CONCAT(DATE_FORMAT(day, '%Y', 'en_US'), code) <> 'x'))";

async fn primary_and_replica(cluster: &Cluster) -> (u8, u8) {
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    (primary, cluster.others(primary)[0])
}

/// Every member has got to the end of the log, and they hold the same.
pub async fn assert_alike(cluster: &Cluster, after: &str) {
    let has_stopped = |member| cluster.output(store(member)).contains("cannot apply");
    let stop = wait_until("a member to stop", async || cluster.members().into_iter().any(has_stopped));
    tokio::select! { () = stop => panic!("a member stops after {after}"), _ = cluster.wait_until_settled() => {} }
    let run = cluster.synod("verify").await;
    assert!(run.stdout.contains("hold the same"), "after {after}: {}{}", run.stdout, run.stderr);
    let has_restarted = |member| cluster.output(store(member)).contains("restarting the server");
    assert!(!cluster.members().into_iter().any(has_restarted), "a member restarts after {after}");
}

/// Has `script` be the first to open each table on `member`.
async fn open_first(cluster: &Cluster, member: u8, script: &str) {
    cluster.wait_until_settled().await;
    as_owner(cluster, member, "FLUSH LOCAL TABLES").await.ok();
    play(&mut cluster.connect(member).await, script).await;
}

#[tokio::test]
async fn a_schema_change_is_the_same_whoever_has_opened_its_table() {
    let cluster = mariadb(2).not_comparing().start().await;
    let (primary, replica) = primary_and_replica(&cluster).await;
    let changes = [
        "ALTER TABLE t RENAME COLUMN payload TO details, RENAME COLUMN id TO number",
        "SET NAMES utf8 | ALTER TABLE t ADD memo TEXT",
        "ALTER TABLE t CONVERT TO CHARACTER SET ascii | ALTER TABLE t ADD memo TEXT",
        "CREATE INDEX by_code ON t (code) | OPTIMIZE TABLE t",
        "DROP TABLE IF EXISTS copy; CREATE TABLE copy LIKE t",
        "SET NAMES utf8 | PREPARE s FROM 'ALTER TABLE t FORCE' | EXECUTE s | EXECUTE s",
    ];
    for (member, reading) in
        [(replica, "SELECT * FROM t o"), (primary, "SET NAMES latin1 | SELECT * FROM t o")]
    {
        for change in changes {
            cluster.write(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t {INVOICES}")).await;
            open_first(&cluster, member, reading).await;
            play(&mut cluster.connect(primary).await, change).await;
            assert_alike(&cluster, change).await;
        }
    }
    // Here no session has a setting of its own.
    let narrowing = "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, day DATE, code VARCHAR(9),
        label VARCHAR(40) AS (CONCAT(MONTHNAME(day), code)))
        | ALTER TABLE t CONVERT TO CHARACTER SET ascii | ALTER TABLE t ADD memo TEXT";
    play(&mut cluster.connect(primary).await, narrowing).await;
    assert_alike(&cluster, narrowing).await;
}

#[tokio::test]
async fn a_schema_change_opens_anew_what_its_session_has_locked() {
    let cluster = mariadb(2).not_comparing().start().await;
    let (primary, _) = primary_and_replica(&cluster).await;
    for change in [
        "ALTER TABLE t RENAME COLUMN payload TO details",
        "SET NAMES latin1 | INSERT t (id) VALUES (1) | SET NAMES utf8mb4 | ALTER TABLE t ADD memo TEXT",
        "SET NAMES latin1 | SELECT * FROM t | SET NAMES utf8 | CREATE INDEX by_code ON t (code) | DROP INDEX by_code ON t",
        "SET NAMES latin1 | SELECT * FROM t | SET NAMES utf8mb4 | OPTIMIZE TABLE t",
        "SET NAMES latin1 | SELECT * FROM t | SET NAMES utf8 | EXECUTE IMMEDIATE 'ALTER TABLE t FORCE'",
        "SET NAMES latin1 | SELECT * FROM t | SET NAMES utf8 | CALL rebuild()",
        "ALTER TABLE t DISABLE KEYS | INSERT t (id) VALUES (1) | ALTER TABLE t ENABLE KEYS",
        "LOCK TABLES t READ, u WRITE | SET NAMES latin1 | SELECT * FROM t | SET NAMES utf8mb4 | 1235 CREATE OR REPLACE TABLE u LIKE t",
    ] {
        cluster
            .write(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t {INVOICES}; DROP TABLE IF EXISTS u; CREATE TABLE u LIKE t"))
            .await;
        cluster.write("CREATE OR REPLACE PROCEDURE rebuild() ALTER TABLE t FORCE").await;
        open_first(&cluster, primary, "SELECT * FROM t o").await;
        let script = format!("LOCK TABLES t WRITE | {change} | INSERT u (id) VALUES (2) | UNLOCK TABLES");
        let script = if change.contains("u WRITE") { script } else { script.replace("INSERT u", "INSERT t") };
        play(&mut cluster.connect(primary).await, &script).await;
        assert_alike(&cluster, change).await;
    }
}

#[tokio::test]
async fn a_reader_beside_a_schema_change_leaves_it_no_table() {
    let cluster = mariadb(2).not_comparing().start().await;
    let (_, replica) = primary_and_replica(&cluster).await;
    cluster.write(&format!("CREATE TABLE t {INVOICES}")).await;
    let mut reader = cluster.connect(replica).await;
    play(&mut reader, "SELECT * FROM t o | SET NAMES latin1, wsrep_sync_wait = 0").await;
    let reads = async {
        loop {
            let _ = reader.query("SELECT * FROM t o").await;
        }
    };
    let changes = async {
        for [from, to] in [["payload", "details"], ["details", "payload"]].repeat(10) {
            cluster.write(&format!("ALTER TABLE t RENAME COLUMN {from} TO {to}")).await;
        }
        assert_alike(&cluster, "the renamings").await;
    };
    tokio::select! { () = reads => {}, () = changes => {} }
}

#[tokio::test]
async fn the_comparison_sees_no_clients_character_set_in_a_definition() {
    let cluster = mariadb(2).not_comparing().start().await;
    let (primary, replica) = primary_and_replica(&cluster).await;
    cluster.write(&format!("CREATE TABLE t {INVOICES}")).await;
    open_first(&cluster, primary, "SET NAMES latin1 | INSERT t (id) VALUES (1)").await;
    assert_alike(&cluster, "a write").await;
    open_first(&cluster, replica, "SET NAMES utf8 | SELECT * FROM t").await;
    assert_alike(&cluster, "a read").await;
    let size = "SELECT @@table_open_cache > 0";
    assert_eq!(ask(&mut cluster.connect(primary).await, size).await, "1");
}

#[tokio::test]
async fn a_database_is_what_its_file_says() {
    let cluster = mariadb(3).not_comparing().start().await;
    let (primary, replica) = primary_and_replica(&cluster).await;
    let mut session = cluster.connect(primary).await;
    for name in ["shop", "bank"] {
        session.query(format!("ALTER DATABASE {name} COMMENT 'too early'")).await.unwrap_err();
        session.query(format!("CREATE DATABASE {name}")).await.unwrap();
    }
    session.query("ALTER DATABASE bank CHARACTER SET latin1").await.unwrap();
    assert_alike(&cluster, "a failed ALTER DATABASE").await;

    let referred = "CREATE TABLE bank.p (id INT PRIMARY KEY) | CREATE TABLE bank.q LIKE bank.p
        | CREATE TABLE c (id INT PRIMARY KEY REFERENCES bank.p (id))";
    play(&mut session, &format!("{referred} | 1180 DROP DATABASE bank | 1451 DROP DATABASE bank")).await;
    assert_alike(&cluster, "a failed DROP DATABASE").await;
    let kept =
        "SELECT default_character_set_name FROM information_schema.schemata WHERE schema_name = 'bank'";
    assert_eq!(ask(&mut session, kept).await, "latin1");

    let sly = "COMMENT 'x\\ndefault-collation=latin1_bin'";
    play(&mut session, &format!("CREATE DATABASE blank COMMENT 'Orders. ' | CREATE DATABASE sly {sly}"))
        .await;
    cluster.wait_until_settled().await;
    cluster.stop(store(replica)).await;
    cluster.restart(store(replica)).await;
    assert_alike(&cluster, "a restart").await;
    let table = |name| format!("CREATE TABLE {name} (id CHAR(1) PRIMARY KEY)");
    play(&mut session, &format!("ALTER DATABASE blank COLLATE ascii_bin | {}", table("sly.t"))).await;
    assert_alike(&cluster, "changes in those databases").await;

    // A session keeps the collation of its default database.
    let routine = "CREATE OR REPLACE FUNCTION f(a CHAR(1)) RETURNS CHAR(1) RETURN a";
    let script = format!("USE shop | ALTER DATABASE shop {sly} | {} | {routine}", table("t"));
    play(&mut session, &script).await;
    assert_alike(&cluster, "changes in the default database").await;
    for (collation, script) in [
        ("ascii_bin", format!("{} | {routine}", table("u"))),
        ("utf8mb4_bin", format!("1213 {routine} | {routine}")),
        ("latin2_bin", "ALTER TABLE t CONVERT TO CHARACTER SET DEFAULT".into()),
        ("utf8mb3_bin", "1213 ALTER DATABASE shop COMMENT 'x' | ALTER DATABASE shop COMMENT 'x'".into()),
        ("latin1_bin", "1213 CREATE SEQUENCE s NOCACHE | CREATE SEQUENCE s NOCACHE".into()),
        ("ascii_bin", "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1".into()),
    ] {
        play(&mut session, "USE shop").await;
        cluster.write(&format!("ALTER DATABASE shop COLLATE {collation} COMMENT ''")).await;
        play(&mut session, &script).await;
        assert_alike(&cluster, &script).await;
    }

    // The lock keeps the first statement running while the second begins.
    let (mut holder, mut maker) = (cluster.connect(primary).await, cluster.connect(primary).await);
    play(&mut holder, "LOCK TABLES shop.t WRITE").await;
    let altering = session.query("ALTER DATABASE shop COLLATE latin2_bin");
    let making = async {
        let has_begun =
            async || cluster.metric(store(primary), "synod_mariadb_schema_change_running").await == 1.0;
        // The lock's holder is closed after a while, and the change may be over before this looks.
        let is_over = wait_until("its end", async || holder.query("DO 0").await.is_err());
        tokio::select! { () = wait_until("the change", has_begun) => {}, () = is_over => {} }
        maker.query(table("shop.v")).await.err().map(|error| error.code())
    };
    let (altered, made) = tokio::join!(altering, making);
    assert!(altered.is_ok() && matches!(made, None | Some(Some(1213))), "{made:?}");
    assert_alike(&cluster, "a table that is made beside an ALTER DATABASE").await;
}

/// A lease on a copy of the database's file holds a reader up, who gets the old text once the file has changed.
#[tokio::test]
async fn a_slow_reader_of_a_databases_file_misleads_nobody() {
    const F_SETSIG: i32 = 10;
    let cluster = mariadb(2).not_comparing().start().await;
    let (primary, _) = primary_and_replica(&cluster).await;
    let (mut session, mut reader) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let rows = cluster.data(store(primary)).join("engine");
    let (file, copy, kept) = (rows.join("shop/db.opt"), rows.join("copy"), rows.join("kept"));
    // The session is left without a default database.
    play(&mut session, "CREATE DATABASE shop | CREATE DATABASE gone | USE gone | DROP DATABASE gone").await;
    for (collation, change) in [
        ("ascii_bin", "DO 0"),
        ("latin1_bin", "ALTER DATABASE shop COMMENT 'x'"),
        ("latin2_bin", "CREATE TABLE shop.t (id CHAR(1) PRIMARY KEY)"),
        ("ascii_bin", "CREATE FUNCTION shop.f(a CHAR(1)) RETURNS CHAR(1) RETURN a"),
    ] {
        // Any schema change empties the cache.
        play(&mut session, "CREATE OR REPLACE VIEW synod.v AS SELECT 1").await;
        std::fs::copy(&file, &copy).and_then(|_| std::fs::hard_link(&file, &kept)).unwrap();
        let leased = File::open(&copy).unwrap();
        // SAFETY: these commands take a number, and touch no memory.
        let control = |command, number: i32| unsafe { libc::fcntl(leased.as_raw_fd(), command, number) };
        // Processes ignore that signal.
        assert_eq!(control(F_SETSIG, libc::SIGURG), 0);
        wait_until("the lease", async || control(libc::F_SETLEASE, libc::F_WRLCK) == 0).await;
        std::fs::rename(&copy, &file).unwrap();
        let altering = async {
            wait_until("the reader", async || control(libc::F_GETLEASE, 0) != libc::F_WRLCK).await;
            std::fs::rename(&kept, &file).unwrap();
            session.query(format!("ALTER DATABASE shop COLLATE {collation}")).await.unwrap();
            control(libc::F_SETLEASE, libc::F_UNLCK);
        };
        let read = "SELECT * FROM information_schema.schemata WHERE schema_name = 'shop'";
        tokio::join!(reader.query(read), altering).0.unwrap();
        if let Err(error) = session.query(change).await {
            assert_eq!(error.code(), Some(1213), "{change}");
            session.query(change).await.unwrap();
        }
        assert_alike(&cluster, change).await;
    }
}

#[tokio::test]
async fn a_change_that_fails_without_effect_on_a_replica_is_tried_again_after_a_restart() {
    let cluster = mariadb(2).not_comparing().start().await;
    let (_, replica) = primary_and_replica(&cluster).await;
    as_owner(&cluster, replica, "SET GLOBAL innodb_read_only_compressed = ON").await.ok();
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY) ROW_FORMAT = COMPRESSED").await;
    let has_said = |words| cluster.output(store(replica)).contains(words);
    wait_until("the failure", async || has_said("cannot apply") || has_said("restarting the server")).await;
    assert!(!has_said("cannot apply"));
    cluster.write("INSERT t VALUES (1)").await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();

    // What no restart mends is a difference.
    crate::mariadb::behind_the_logs_back(&cluster, replica, "CREATE TABLE u (id INT PRIMARY KEY)").await;
    cluster.write("CREATE TABLE u (id INT PRIMARY KEY)").await;
    cluster.wait_for_output(store(replica), "ended with errors [1050] here").await;
    assert_eq!(cluster.output(store(replica)).matches("is tried again").count(), 2);
}

#[tokio::test]
async fn a_databases_comment_that_would_overflow_the_cache_is_refused() {
    let cluster = mariadb(2).start().await;
    let [narrow, fitting, wide] =
        [("a", 1024), ("€", 320), ("€", 1024)].map(|(it, count)| format!("COMMENT '{}'", it.repeat(count)));
    let script = format!(
        "1235 CREATE DATABASE d {wide} | CREATE DATABASE d {narrow} | 1235 ALTER DATABASE d {wide} | ALTER DATABASE d {fitting}
         | ALTER DATABASE d COLLATE ascii_bin | SET NAMES latin1 | 1235 ALTER DATABASE d {fitting}"
    );
    play(&mut cluster.connect_primary().await, &script).await;
    assert_alike(&cluster, "long comments").await;
}
