//! Adoption refuses what would go wrong on every member alike.

use std::path::Path;

use crate::mariadb::{as_owner, ask, behind_the_logs_back, error_of, mariadb};
use crate::support::*;

/// Lays out one member in the folder `cluster`.
async fn adopt(home: &Home, backup: &Path, options: &str) -> Run {
    let (dir, port) = (home.path().join("cluster"), home.port());
    let login = format!("--user {USER} --password {PASSWORD} --set store.memory=32MiB {options}");
    let (dir, backup) = (dir.display(), backup.display());
    synod(&format!(
        "up --dir {dir} --port {port} --members 1 {login} --engine mariadb --adopt {backup} --no-start"
    ))
    .await
}

#[tokio::test]
async fn a_damaged_page_is_not_adopted() {
    let script = "CREATE DATABASE d; USE d; CREATE TABLE history (id INT PRIMARY KEY, memo TEXT);
        INSERT history SELECT seq, REPEAT('x', 500) FROM seq_1_to_2000; SET GLOBAL innodb_log_checkpoint_now = 1";
    let (server, home) = (OrdinaryServer::start(script).await, Home::new(1));
    let backup = server.back_up("backup").await;
    let mut pages = std::fs::read(backup.join("d/history.ibd")).unwrap();
    pages[20 * 16384 + 5000] ^= 1;
    std::fs::write(backup.join("d/history.ibd"), pages).unwrap();
    adopt(&home, &backup, "").await.fails(1, "page 20 of ./d/history.ibd has a wrong checksum");
}

#[tokio::test]
async fn a_prepared_transaction_and_a_partition_that_lies_elsewhere_are_not_adopted() {
    let script = "CREATE DATABASE d; CREATE TABLE d.t (id INT PRIMARY KEY)";
    let (server, home) = (OrdinaryServer::start(script).await, Home::new(1));
    let mut session = server.connect().await;
    session.query("XA START 'pay'; INSERT d.t VALUES (1); XA END 'pay'; XA PREPARE 'pay'").await.unwrap();
    adopt(&home, &server.back_up("prepared").await, "").await.fails(1, "XA transaction 'pay' is prepared");

    let far = format!("PARTITION a VALUES LESS THAN (9) DATA DIRECTORY = '{}'", home.path().display());
    session
        .query(format!(
            "XA COMMIT 'pay'; CREATE TABLE d.u (id INT PRIMARY KEY) PARTITION BY RANGE (id) ({far})"
        ))
        .await
        .unwrap();
    let check = synod(&format!("check --server {} --user root", server.options().address)).await;
    assert!(check.fails(1, "cannot be adopted").stdout.starts_with("d.u: a partition lies outside"));
    adopt(&home, &server.back_up("far").await, "").await.fails(1, "d/u#P#a: it lies outside");
}

#[tokio::test]
async fn tables_are_tried_under_the_members_own_settings() {
    let script = "CREATE DATABASE d; USE d; SET time_zone = '+05:00';
        CREATE TABLE days (id INT PRIMARY KEY, paid TIMESTAMP NULL, day DATE AS (DATE(paid)), KEY (day));
        INSERT days (id, paid) VALUES (1, '2026-01-02 01:00:00')";
    let (server, home) = (OrdinaryServer::start(script).await, Home::new(1));
    let backup = server.back_up("backup").await;
    let check = format!("check --server {} --user root", server.options().address);
    for (zone, is_named) in [("+00:00", false), ("+05:00", true)] {
        server.connect().await.query(format!("SET GLOBAL time_zone = '{zone}'")).await.unwrap();
        let said = synod(&check).await;
        assert_eq!(said.stderr.contains(&format!("time zone is {zone}")), is_named, "{said:?}");
        said.ok();
    }
    adopt(&home, &backup, "").await.fails(1, "d.days: members would compute its virtual columns otherwise");
    let options = home.path().join("my.cnf");
    std::fs::write(&options, "[mariadbd]\ndefault_time_zone = '+05:00'\n").unwrap();
    adopt(&home, &backup, &format!("--set mariadb.options_file={}", options.display())).await.ok();
}

/// An earlier build would have adopted it.
#[tokio::test]
async fn a_prepared_transaction_cannot_be_ended_outside_the_log() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    cluster.stop(store(1)).await;
    let prepare = "XA START 'pay';\nINSERT synod.t VALUES (1);\nXA END 'pay';\nXA PREPARE 'pay';";
    let script = r#"echo "$1" | PATH=$PATH:/usr/sbin mariadbd --defaults-file="$0"/my.cnf --bootstrap --wsrep-on=OFF --wsrep-provider=none"#;
    run("sh", &["-c", script, cluster.config(1).store.dir.to_str().unwrap(), prepare]).await.ok();
    // Files that were written while the store was stopped are otherwise taken for a copy.
    std::fs::remove_file(cluster.data(store(1)).join("engine/synod-origin")).unwrap();
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    let mut session = cluster.connect(1).await;
    for statement in ["XA COMMIT 'pay'", "XA ROLLBACK 'pay'", "EXECUTE IMMEDIATE 'XA COMMIT 0x706179'"] {
        assert_eq!(error_of(&mut session, statement).await, Some(1235), "{statement}");
    }
    session.query("INSERT t VALUES (2)").await.unwrap();
    assert_eq!(ask(&mut session, "SELECT SUM(id) FROM t").await, "2");
    assert!(as_owner(&cluster, 1, "XA RECOVER").await.ok().contains("pay"));
    behind_the_logs_back(&cluster, 1, "XA COMMIT 'pay'").await;
    assert_eq!(ask(&mut session, "SELECT SUM(id) FROM t").await, "3");
}

#[tokio::test]
async fn a_cluster_that_adopts_anothers_rows_calls_its_ids_forgotten() {
    let (old, home) = (mariadb(1).start().await, Home::new(1));
    let mut session = old.connect(1).await;
    session.query("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap();
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    session.query("INSERT t VALUES (1)").await.unwrap();
    let backup = home.path().join("backup");
    let script = r#"cd "$0"/engine && mariadb-backup --no-defaults --backup --socket=../mariadb.sock --user="$(id -un)" --target-dir="$1""#;
    run("sh", &["-c", script, old.config(1).store.dir.to_str().unwrap(), backup.to_str().unwrap()])
        .await
        .ok();
    adopt(&home, &backup, "").await.ok();

    let new = Cluster::laid_out_in(home, "cluster");
    new.folder.processes().into_iter().for_each(|process| new.spawn(process));
    new.write("REPLACE t VALUES (2)").await;
    let found = new.write(&format!("SELECT COUNT(*), synod_txn_status('{id}') FROM t")).await;
    assert_eq!(found.text(), [["2", "forgotten"]]);
}

/// The plugin is a package of its own, so the table's file is only marked as compressed with LZ4.
#[tokio::test]
async fn a_table_that_needs_a_plugin_is_not_adopted() {
    let script = "CREATE DATABASE d; CREATE TABLE d.t (id INT PRIMARY KEY) PAGE_COMPRESSED = 1;
        SET GLOBAL innodb_log_checkpoint_now = 1";
    let (server, home) = (OrdinaryServer::start(script).await, Home::new(1));
    let backup = server.back_up("backup").await;
    let mut pages = std::fs::read(backup.join("d/t.ibd")).unwrap();
    pages[57] = pages[57] & 0x1f | 2 << 5;
    let checksum = crc32c::crc32c(&pages[..16380]);
    pages[16380..16384].copy_from_slice(&checksum.to_be_bytes());
    std::fs::write(backup.join("d/t.ibd"), pages).unwrap();
    adopt(&home, &backup, "").await.fails(1, "d.t: a member cannot read it");
}

#[tokio::test]
async fn an_account_is_named_however_it_could_get_around_the_log() {
    let script = "CREATE DATABASE d; CREATE ROLE boss, deputy, plain; GRANT SUPER ON *.* TO boss; GRANT boss TO deputy;
        CREATE USER by_role, by_pattern, by_column, by_proxy, by_accounts, harmless;
        GRANT deputy TO by_role; GRANT INSERT ON `m%`.* TO by_pattern; GRANT UPDATE (Priv) ON mysql.global_priv TO by_column;
        GRANT CREATE USER ON *.* TO by_accounts; GRANT BINLOG ADMIN ON *.* TO PUBLIC;
        INSERT mysql.proxies_priv (Host, User, Proxied_host, Proxied_user) VALUES ('%', 'by_proxy', '%', 'by_accounts');
        GRANT ALL ON d.* TO plain; GRANT plain TO harmless; GRANT ALL ON `%`.* TO harmless; GRANT SELECT ON mysql.* TO harmless";
    let (server, home) = (OrdinaryServer::start(script).await, Home::new(1));
    let said = adopt(&home, &server.back_up("backup").await, "").await.stderr;
    for name in ["by_role", "by_pattern", "by_column", "by_proxy", "by_accounts", "boss", "deputy", "PUBLIC"]
    {
        assert!(said.contains(&format!("'{name}'")), "{name}: {said}");
    }
    assert!(!said.contains("harmless") && !said.contains("plain"), "{said}");
}

#[tokio::test]
async fn each_table_that_could_not_be_created_is_named() {
    const UNFIT: [(&str, &str, &str); 13] = [
        (
            "twice",
            ", r TEXT DEFAULT NOW(6), q CHAR(40) AS (DEFAULT(r)), KEY (q))",
            "DEFAULT() in a virtual column",
        ),
        (
            "thrice",
            ", r INT DEFAULT (id), p INT AS (DEFAULT(r)), q INT AS (p), KEY (q))",
            "DEFAULT() in a virtual column",
        ),
        ("counted", ", v INT DEFAULT NEXTVAL(s))", "a default from a sequence"),
        ("labelled", r", v TEXT DEFAULT CONCAT('it''s\\', NEXTVAL(s)))", "a default from a sequence"),
        ("varying1", ", v INT DEFAULT @v)", "a default from a user variable"),
        ("varying2", ", v TEXT DEFAULT CONCAT('a', @@version, @`b'`))", "a default from a user variable"),
        (
            "cleared",
            ", v CHAR(9), KEY (v), FULLTEXT (v), FOREIGN KEY (v) REFERENCES cleared (v) ON DELETE SET NULL)",
            "a foreign key's SET NULL",
        ),
        ("searched", ", v TEXT, FULLTEXT (v)) WITH SYSTEM VERSIONING", "a FULLTEXT index"),
        (
            "child",
            ", FOREIGN KEY (id) REFERENCES fit (id) ON DELETE CASCADE) WITH SYSTEM VERSIONING",
            "each member would keep",
        ),
        (
            "limited",
            ") WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME LIMIT 9 PARTITIONS 3",
            "each member would begin",
        ),
        (
            "growing",
            ") WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME INTERVAL 1 DAY AUTO",
            "each member would begin",
        ),
        (
            "hashed",
            ", v TEXT, UNIQUE (id, v)) PARTITION BY HASH (id) PARTITIONS 2",
            "the server checks a hashed",
        ),
        ("synod_rehearsal_1", ")", "such names are kept"),
    ];
    let fit = r"CREATE DATABASE d; USE d; CREATE SEQUENCE s NOCACHE;
        CREATE TABLE fit (id INT PRIMARY KEY, `a@b` CHAR(40) DEFAULT 'it''s a@b, nextval(s)', FULLTEXT (`a@b`),
            c TEXT DEFAULT CONCAT('\'@', `a@b`, @@version), UNIQUE (c));
        CREATE TABLE once (id INT PRIMARY KEY, r TEXT DEFAULT 'now()', q CHAR(9) AS (DEFAULT(r)), KEY (q));
        CREATE TABLE daily (id INT PRIMARY KEY) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME INTERVAL 1 DAY PARTITIONS 3";
    let (server, home) = (OrdinaryServer::start(fit).await, Home::new(1));
    let check = format!("check --server {} --user root", server.options().address);
    synod(&check).await.ok();
    let mut session = server.connect().await;
    for (table, rest, _) in UNFIT {
        session.query(format!("USE d; CREATE TABLE {table} (id INT PRIMARY KEY{rest}")).await.unwrap();
    }
    let checked = synod(&check).await.fails(1, "cannot be adopted").stdout;
    let refused = adopt(&home, &server.back_up("backup").await, "").await.fails(1, "d.counted").stderr;
    for finding in UNFIT.map(|(table, _, problem)| format!("d.{table}: {problem}")) {
        assert!(checked.contains(&finding) && refused.contains(&finding), "{finding}\n{checked}\n{refused}");
    }
    assert_eq!(checked.lines().count(), UNFIT.len(), "{checked}");
}
