//! Members that mean the same raise no alarm, and `synod verify` passes over no difference.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use synod_cluster::{Knob, Process, Shim};
use synod_mariadb_audit::{Client, REHEARSAL, Session};
use synod_mariadb_server::{Before, Stamp};

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::schema::caches::assert_alike;
use crate::mariadb::server::copies::{outgrow_the_log, overwrite};
use crate::mariadb::{as_owner, behind_the_logs_back, mariadb};
use crate::support::*;

async fn replica(cluster: &Cluster) -> u8 {
    cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0]
}

fn folder(cluster: &Cluster, member: u8) -> PathBuf {
    cluster.data(store(member)).join("engine").join(DATABASE)
}

#[tokio::test]
async fn only_the_counter_is_left_out_of_a_definition() {
    let cluster = mariadb(2).not_comparing().start().await;
    let replica = replica(&cluster).await;
    let table = |name| format!("CREATE TABLE {name} (id INT AUTO_INCREMENT PRIMARY KEY)");
    cluster.write(&format!("{} COMMENT 'began at AUTO_INCREMENT=1'", table("t"))).await;
    let partition = "PARTITION `a\n) ENGINE=` VALUES LESS THAN MAXVALUE";
    cluster.write(&format!("{} PARTITION BY RANGE (id) ({partition})", table("u"))).await;
    let columns =
        "`a'\n) ENGINE=InnoDB AUTO_INCREMENT=1` CHAR(9) DEFAULT (CONCAT('`\\'', 1)) COMMENT '\\\\''`'";
    cluster.write(&format!("{}; ALTER TABLE v ADD {columns}", table("v"))).await;
    cluster.write("BEGIN; INSERT t VALUES (); INSERT u VALUES (); INSERT v VALUES (); ROLLBACK").await;
    assert_alike(&cluster, "a rollback").await;
    behind_the_logs_back(&cluster, replica, "ALTER TABLE t COMMENT 'began at AUTO_INCREMENT=2'").await;
    cluster.synod("verify").await.fails(1, "the stores differ");
}

#[tokio::test]
async fn rows_are_compared_though_their_index_sorts_otherwise_than_sql() {
    let cluster = mariadb(2).not_comparing().start().await;
    let replica = replica(&cluster).await;
    let tabs = "CONCAT(LPAD(seq DIV 2, 3, '0'), IF(seq % 2, '\\t', ''))";
    let keys = [
        ("YEAR(2)", "1900 + seq"),
        ("CHAR(8) COLLATE utf8mb4_nopad_bin", tabs),
        ("CHAR(8) COLLATE latin1_swedish_nopad_ci", tabs),
        ("CHAR(8) COLLATE utf8mb4_uca1400_nopad_as_cs", tabs),
        ("CHAR(8) COLLATE utf8mb4_bin", tabs),
        ("VARCHAR(8) COLLATE utf8mb4_nopad_bin", tabs),
        ("VARCHAR(8) COLLATE utf8mb4_general_ci", tabs),
        ("VARCHAR(8) COLLATE latin1_swedish_nopad_ci", tabs),
        ("BINARY(8)", tabs),
    ];
    for (kind, value) in keys {
        for key in ["a", "b, a DESC", "a(5)"].into_iter().take(if value == tabs { 3 } else { 2 }) {
            let create = format!("CREATE TABLE t (a {kind}, b INT, n INT, PRIMARY KEY ({key}))");
            cluster.write("DROP TABLE IF EXISTS t").await;
            if key == "a(5)" && kind.starts_with("CHAR") && kind.contains("nopad") {
                // Only an earlier release would make such a table.
                cluster.wait_until_settled().await;
                for member in cluster.members() {
                    behind_the_logs_back(&cluster, member, &create).await;
                }
            } else {
                cluster.write(&create).await;
            }
            cluster.write(&format!("INSERT t SELECT {value}, 0, seq FROM seq_1_to_255")).await;
            let said = cluster.synod("verify").await.ok();
            assert!(said.contains("the same 255 rows"), "{kind}, {key}: {said}");
        }
        behind_the_logs_back(&cluster, replica, "UPDATE t SET b = 1 WHERE n = 100").await;
        cluster.synod("verify").await.fails(1, "the stores differ");
    }
    let czech = "DROP TABLE IF EXISTS t; CREATE TABLE t (a VARCHAR(12) COLLATE cp1250_czech_cs, PRIMARY KEY (a(4))); INSERT IGNORE t SELECT
        CONCAT(ELT(1 + seq % 7, 'ch', 'c', 'h', 'a-', 'A', 'ss', 'i'), seq DIV 21, ELT(1 + seq % 3, '', '\\t', ' x')) FROM seq_1_to_600";
    cluster.write(czech).await;
    let rows = cluster.write("SELECT COUNT(*) FROM t").await.text().concat().concat();
    let said = cluster.synod("verify").await.ok();
    assert!(said.contains(&format!("the same {rows} rows")), "{rows}: {said}");
    // Such a year shows as 01 in either century.
    cluster
        .write("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, a YEAR(2)); INSERT t VALUES (1, 1901)")
        .await;
    cluster.wait_until_settled().await;
    behind_the_logs_back(&cluster, replica, "UPDATE t SET a = 2001").await;
    cluster.synod("verify").await.fails(1, "the stores differ");
}

#[tokio::test]
async fn a_kill_inside_a_renaming_that_ends_where_it_began_costs_nothing() {
    let cluster = mariadb(2).start().await;
    let tables = "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE other LIKE t";
    cluster.write(&format!("{tables}; CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1")).await;
    let replica = replica(&cluster).await;
    cluster.synod("verify").await.ok();
    let folder = folder(&cluster, replica);
    let trap = kill_at_writing(&cluster, replica, "v.TRG~").await;
    cluster.write("RENAME TABLE t TO u, u TO v, v TO t").await;
    trap.await.unwrap();
    assert!(folder.join("u.TRG").exists());
    cluster.restart(store(replica)).await;
    assert_alike(&cluster, "the kill").await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

#[tokio::test]
async fn a_kill_of_the_primary_in_a_renaming_that_fails_or_of_both_replicas_costs_nothing() {
    let cluster = mariadb(3).start().await;
    cluster
        .write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1")
        .await;
    for (trapped, last_step) in [("v", "missing TO other"), ("w", "w TO t")] {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let victims = if trapped == "v" { vec![primary] } else { cluster.others(primary) };
        let mut traps = Vec::new();
        for &victim in &victims {
            traps.push(kill_at_writing(&cluster, victim, &format!("{trapped}.TRG~")).await);
        }
        let mut session = cluster.connect(primary).await;
        session.send(format!("RENAME TABLE t TO u, u TO {trapped}, {last_step}"));
        session.flush().await.unwrap();
        for (trap, &victim) in traps.into_iter().zip(&victims) {
            trap.await.unwrap();
            assert!(folder(&cluster, victim).join("u.TRG").exists());
            cluster.kill(store(victim));
        }
        victims.iter().for_each(|&victim| cluster.spawn(store(victim)));
        cluster.write("REPLACE t VALUES (1)").await;
        assert_alike(&cluster, last_step).await;
        assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    }
}

/// Makes an empty file in the database's folder, and kills the store when it opens that to write it.
async fn kill_at_writing(cluster: &Cluster, member: u8, name: &str) -> tokio::task::JoinHandle<()> {
    const TRAP: &str = "import fcntl, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(os.open(sys.argv[1], os.O_CREAT | os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)
open(sys.argv[2], 'w')
assert signal.sigtimedwait([signal.SIGIO], 90)
os.kill(int(sys.argv[3]), signal.SIGKILL)";
    let (file, sign) = (folder(cluster, member).join(name), cluster.data(store(member)).join("trap"));
    let pid = cluster.pid(store(member)).unwrap().as_raw_nonzero().to_string();
    let paths = [&file, &sign].map(|path| path.to_str().unwrap().to_owned());
    let trap =
        tokio::spawn(
            async move { drop(run("python3", &["-c", TRAP, &paths[0], &paths[1], &pid]).await.ok()) },
        );
    wait_until("the trap", async || std::fs::remove_file(&sign).is_ok()).await;
    trap
}

#[tokio::test]
async fn triggers_follow_their_table_through_a_kill_in_its_renaming() {
    let cluster = mariadb(3).start().await;
    let triggers = ["g0", "g1", "`gé 2`", "g3"];
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    for name in triggers {
        cluster.write(&format!("CREATE TRIGGER {name} BEFORE INSERT ON t FOR EACH ROW DO 1")).await;
    }
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (replicas, mut traps) = (cluster.others(primary), Vec::new());
    for &replica in &replicas {
        traps.push(kill_at_writing(&cluster, replica, "g1.TRN~").await);
    }
    cluster.write("ALTER TABLE t ADD b INT, RENAME TO `u's \\ é`").await;
    for (trap, &replica) in traps.into_iter().zip(&replicas) {
        trap.await.unwrap();
        cluster.kill(store(replica));
    }
    replicas.iter().for_each(|&replica| cluster.spawn(store(replica)));
    cluster.wait_until_settled().await;
    let files = |member| {
        let all = std::fs::read_dir(folder(&cluster, member)).unwrap().map(|file| file.unwrap().path());
        let text = |path: &PathBuf| {
            path.extension().is_some_and(|it| it == "TRN").then(|| std::fs::read(path).unwrap())
        };
        std::collections::BTreeMap::from_iter(
            all.map(|path| (path.file_name().unwrap().to_owned(), text(&path))),
        )
    };
    replicas.iter().for_each(|&replica| assert_eq!(files(replica), files(primary)));
    for name in triggers {
        cluster.write(&format!("DROP TRIGGER {name}")).await;
    }
    assert_alike(&cluster, "DROP TRIGGER").await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

#[tokio::test]
async fn the_table_of_a_refused_statement_counts_for_nothing() {
    let cluster = mariadb(2).not_comparing().start().await;
    // With more folders to list, the look after a change takes longer.
    for member in cluster.members() {
        let datadir = cluster.data(store(member)).join("engine");
        (0..200).for_each(|number| std::fs::create_dir(datadir.join(format!("d{number}"))).unwrap());
    }
    // The members have differed until now. From here on they compare, as by default.
    for member in cluster.members() {
        cluster.edit(member, |config| config.store.compare_interval = Duration::from_secs(24 * 3600));
        cluster.stop(store(member)).await;
    }
    cluster.members().into_iter().for_each(|member| cluster.spawn(store(member)));
    cluster.write("DO 0").await;
    cluster.wait_until_settled().await;
    let be_refused = async |engine: &str| {
        let mut session = cluster.connect_primary().await;
        loop {
            let statement = format!("CREATE TABLE t (id INT PRIMARY KEY) {engine} SELECT 1 AS id");
            session.query(statement).await.unwrap_err();
        }
    };
    let work = async {
        let mut session = cluster.connect_primary().await;
        for _ in 0..30 {
            cluster.synod("verify").await.ok();
        }
        for _ in 0..60 {
            // The two statements may meet at the table's lock.
            for statement in ["CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)", "DROP TABLE IF EXISTS t"] {
                let code = session.query(statement).await.err().map(|it| it.code());
                assert!(matches!(code, None | Some(Some(1213))), "{statement}: {code:?}");
            }
        }
        assert_alike(&cluster, "the drops").await;
    };
    tokio::select! { () = be_refused("") => {}, () = be_refused("ENGINE = InnoDB") => {}, () = work => {} }
}

#[tokio::test]
async fn another_sessions_trial_is_no_part_of_what_a_change_began_with() {
    let server = OrdinaryServer::start("CREATE DATABASE d; CREATE TABLE d.p (id INT PRIMARY KEY)").await;
    let check = move || {
        let sql = std::cell::RefCell::new(Client::open(&server.options()).unwrap());
        let ask = |query: &str| sql.borrow_mut().query(query).unwrap();
        let note_after = |statement: &str| {
            ask(statement);
            let number = |query| str::from_utf8(ask(query)[0][0].as_ref()?).ok()?.parse().ok();
            Before::note(&server.datadir(), Stamp::default(), b"DROP TABLE a, b", number).unwrap();
            std::fs::read_to_string(server.datadir().join("synod-before-change")).unwrap()
        };
        let before = note_after("DO 0");
        let table = "(id INT PRIMARY KEY REFERENCES d.p (id), body TEXT, FULLTEXT (body))";
        assert_eq!(note_after(&format!("CREATE TABLE mysql.{REHEARSAL}1 {table}")), before);
        assert_ne!(note_after("TRUNCATE mysql.gtid_slave_pos"), before);
    };
    tokio::task::spawn_blocking(check).await.unwrap();
}

#[tokio::test]
async fn a_torn_page_that_is_free_costs_neither_the_rows_nor_their_copies() {
    const PAGE_BYTES: usize = 16 << 10;
    let cluster = mariadb(2).trimming().set("store.scrub_interval=1s").start().await;
    let script = "CREATE TABLE t (id INT PRIMARY KEY, c INT) | INSERT t VALUES (1, 1) | CREATE INDEX i ON t (c) | DROP INDEX i ON t";
    play(&mut cluster.connect_primary().await, script).await;
    outgrow_the_log(&cluster).await;
    let replica = replica(&cluster).await;
    cluster.stop(store(replica)).await;
    let path = folder(&cluster, replica).join("t.ibd");
    let pages = std::fs::read(&path).unwrap();
    let is_free = |page: &usize| pages[174 + page / 4] >> (page % 4 * 2) & 1 == 1;
    let free = (4..pages.len() / PAGE_BYTES).find(is_free).unwrap();
    overwrite(&path, free * PAGE_BYTES, &pages[3 * PAGE_BYTES..][..4096]);
    let scrub = synod_mariadb_audit::find_damaged_page(path.parent().unwrap(), &mut |_| true, &mut || Ok(()));
    assert_eq!(scrub.unwrap(), None);
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;

    // The other member can get its rows from nobody else.
    let other = cluster.others(replica)[0];
    cluster.synod(&format!("switchover --to {replica}")).await.ok();
    cluster.kill(store(other));
    std::fs::remove_dir_all(cluster.data(store(other))).unwrap();
    cluster.restart(store(other)).await;
    cluster.wait_for_output(store(other), "its rows have been replaced").await;
    assert_no_rows_were_replaced(&cluster, &[replica]).await;
    cluster.synod("verify").await.ok();
}

/// `mariadb-backup` would clear the free page as if pages had 16 KiB, and so hit two that hold rows.
#[tokio::test]
async fn a_torn_free_page_of_a_compressed_table_spoils_no_copy() {
    const PAGE_BYTES: usize = 8 << 10;
    let cluster = mariadb(2).trimming().not_comparing().start().await;
    let script = "CREATE TABLE t (id INT PRIMARY KEY, c INT, body VARBINARY(200)) KEY_BLOCK_SIZE = 8 | INSERT t (id) VALUES (0)
        | CREATE INDEX i ON t (c) | INSERT t SELECT seq, 0, RANDOM_BYTES(200) FROM seq_1_to_400 | DROP INDEX i ON t";
    play(&mut cluster.connect_primary().await, script).await;
    outgrow_the_log(&cluster).await;
    let replica = replica(&cluster).await;
    as_owner(&cluster, replica, "SET GLOBAL innodb_fast_shutdown = 0").await.ok();
    cluster.stop(store(replica)).await;
    let path = folder(&cluster, replica).join("t.ibd");
    let pages = std::fs::read(&path).unwrap();
    assert_eq!(pages[175] & 1, 1, "the index began at page 4, which is free");
    overwrite(&path, 4 * PAGE_BYTES, &pages[3 * PAGE_BYTES..][..4096]);
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;

    let other = cluster.others(replica)[0];
    cluster.synod(&format!("switchover --to {replica}")).await.ok();
    cluster.kill(store(other));
    std::fs::remove_dir_all(cluster.data(store(other))).unwrap();
    cluster.restart(store(other)).await;
    assert_copied(&cluster, other).await;
    assert_no_rows_were_replaced(&cluster, &[replica]).await;
    cluster.synod("verify").await.ok();
    let copy = std::fs::read(folder(&cluster, other).join("t.ibd")).unwrap();
    assert!(copy[4 * PAGE_BYTES..][..PAGE_BYTES].iter().all(|byte| *byte == 0), "the page is still torn");
    assert!(copy[5 * PAGE_BYTES..] == pages[5 * PAGE_BYTES..], "other pages have changed");
}

async fn assert_copied(cluster: &Cluster, member: u8) {
    let said = |words| cluster.output(store(member)).contains(words);
    wait_until("the copy to end", async || said("the copy:") || said("its rows have been replaced")).await;
    assert!(said("its rows have been replaced"), "{}", cluster.output(store(member)));
}

#[tokio::test]
async fn a_torn_free_page_of_the_system_tablespace_or_an_undo_file_costs_no_rows() {
    const PAGE_BYTES: usize = 16 << 10;
    let options = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&options, "[mariadbd]\ninnodb_undo_tablespaces = 2\n").unwrap();
    let setup = mariadb(2).trimming().set(&format!("mariadb.options_file={}", options.path().display()));
    let cluster = setup.start().await;
    outgrow_the_log(&cluster).await;
    let replica = replica(&cluster).await;
    cluster.stop(store(replica)).await;
    let rows = cluster.data(store(replica)).join("engine");
    let scrub = || synod_mariadb_audit::find_damaged_page(&rows, &mut |_| true, &mut || Ok(())).unwrap();
    for path in ["ibdata1", "undo002"].map(|it| rows.join(it)) {
        let pages = std::fs::read(&path).unwrap();
        let extent = |page: usize| &pages[150 + page / 64 * 40..];
        let is_free = |&page: &usize| {
            extent(page)[23] == 0 || extent(page)[24 + page % 64 / 4] >> (page % 4 * 2) & 1 == 1
        };
        // The last is the least likely to be used again meanwhile.
        let free = (192..pages.len() / PAGE_BYTES).rfind(is_free).unwrap();
        overwrite(&path, 3 * PAGE_BYTES + 4096, &[7; 99]);
        assert!(scrub().is_some(), "a page in use does not count as damage");
        overwrite(&path, 3 * PAGE_BYTES, &pages[3 * PAGE_BYTES..][..PAGE_BYTES]);
        overwrite(&path, free * PAGE_BYTES, &pages[3 * PAGE_BYTES..][..4096]);
        assert_eq!(scrub(), None, "a free page counts as damage");
    }
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;

    let other = cluster.others(replica)[0];
    cluster.synod(&format!("switchover --to {replica}")).await.ok();
    cluster.kill(store(other));
    std::fs::remove_dir_all(cluster.data(store(other))).unwrap();
    cluster.restart(store(other)).await;
    assert_copied(&cluster, other).await;
    assert_no_rows_were_replaced(&cluster, &[replica]).await;
    cluster.synod("verify").await.ok();
}

/// That mode has another syntax for blocks.
#[tokio::test]
async fn the_checks_at_a_start_pass_in_the_mode_oracle() {
    let home = Home::new(1);
    let options = home.path().join("options.cnf");
    std::fs::write(&options, "[mariadbd]\nsql_mode = ORACLE\n").unwrap();
    let cluster = mariadb(1).set(&format!("mariadb.options_file={}", options.display())).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    cluster.stop(store(1)).await;
    cluster.restart(store(1)).await;
    cluster.write("INSERT t VALUES (1)").await;
    assert!(!cluster.output(store(1)).contains("the rows are damaged"));
}

/// From its next start, the first member runs `wrapper` in the place of its server.
pub async fn wrap_the_server(cluster: &Cluster, wrapper: &str) {
    let usr = cluster.folder.path().display();
    let script = format!(
        "cd {usr}; mkdir sbin; ln -s /usr/lib /usr/share .; printf %s \"$0\" > sbin/mariadbd; chmod +x sbin/mariadbd"
    );
    run("sh", &["-ec", &script, wrapper]).await.ok();
    cluster.edit(1, |config| config.mariadb.server = Some(cluster.folder.path().join("sbin/mariadbd")));
}

/// The first run of each kind that checks the rows crashes.
const CRASHING_ONCE: &str = r#"#!/bin/sh
ulimit -c 0
for kind in --wsrep-recover --innodb-buffer-pool-dump-at-shutdown=0; do
    case "$*" in *$kind*) [ -e "$0$kind" ] || { : > "$0$kind"; kill -SEGV $$; } ;; esac
done
exec /usr/sbin/mariadbd "$@"
"#;

#[tokio::test]
async fn one_crash_of_a_check_at_the_start_costs_no_rows() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    cluster.stop(store(1)).await;
    wrap_the_server(&cluster, CRASHING_ONCE).await;
    cluster.restart(store(1)).await;
    cluster.write("INSERT t VALUES (1)").await;
    let output = cluster.output(store(1));
    assert!(!output.contains("the rows are damaged"), "sound rows were set aside");
    assert_eq!(output.matches("has crashed while it checked its rows").count(), 2);
}

/// The server makes that file anew at each start, and writes its first bytes last.
#[tokio::test]
async fn half_of_the_servers_commit_log_costs_no_rows() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    for length in [0, 12288, 16000, 24576] {
        cluster.stop(store(1)).await;
        std::fs::write(cluster.data(store(1)).join("engine/tc.log"), vec![0; length]).unwrap();
        cluster.restart(store(1)).await;
        cluster.write(&format!("REPLACE t VALUES ({length})")).await;
        assert!(!cluster.output(store(1)).contains("the rows are damaged"), "{length} bytes cost the rows");
    }
}

#[tokio::test]
async fn a_stop_waits_for_a_scrub_that_waits_for_the_disk() {
    let cluster = mariadb(1).not_comparing().start().await;
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t; INSERT t VALUES (1)").await;
    cluster.stop(store(1)).await;
    cluster.spawn_with(store(1), |command| shim.preload(Process::Store(1), command).unwrap());
    cluster.write("INSERT u VALUES (1)").await;

    // A page with a wrong sum has the scrub write all pages, and this error starts one.
    shim.set(Process::Store(1), Knob::TableSyncDelayMs, 9000).unwrap();
    cluster.write("INSERT u VALUES (2)").await;
    let file = std::fs::File::options().write(true).open(folder(&cluster, 1).join("t.ibd")).unwrap();
    file.write_all_at(b"junk", 3 * 16384 + 9000).unwrap();
    as_owner(&cluster, 1, "SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 1712").await;
    let threads = format!("/proc/{}/task", cluster.pid(store(1)).unwrap().as_raw_nonzero());
    wait_until("the scrub to wait", async || {
        let mut names = std::fs::read_dir(&threads).unwrap().flatten().map(|it| it.path().join("comm"));
        let scrub = names.find(|it| std::fs::read(it).is_ok_and(|name| name == b"synod-scrub\n"));
        tokio::time::sleep(Duration::from_millis(500)).await;
        scrub.is_some_and(|it| it.exists())
    })
    .await;
    // The sync that has begun outlasts the five seconds that other sessions get.
    shim.set(Process::Store(1), Knob::TableSyncDelayMs, 0).unwrap();
    let status = cluster.stop(store(1)).await;
    assert!(!cluster.output(store(1)).contains("got signal"), "the server has crashed: {status}");
}
