//! A commit that InnoDB has made and the log never chooses reaches no client and no file, and is undone.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use synod_mysql_protocol::client::{Connection, Error};
use synod_mysql_protocol::{Done, status};
use tokio::task::JoinSet;

use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::{BINARY, Cluster, PASSWORD, Process, USER, files_in, log, run, store, wait_until};

const RESTART: &str = "restarting the server";
const TABLES: &str = "CREATE TABLE t (id INT PRIMARY KEY, v TEXT, n INT DEFAULT 0); \
    CREATE TABLE child (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE); \
    INSERT INTO t (id, v) SELECT seq, 'old' FROM seq_1_to_9; INSERT INTO child VALUES (1, 9); \
    CREATE TABLE notes (id INT PRIMARY KEY, words TEXT, FULLTEXT (words)); INSERT INTO notes VALUES (1, 'ancient'); \
    CREATE TABLE parts (id INT PRIMARY KEY, v TEXT, n INT) PARTITION BY HASH (id) PARTITIONS 2; \
    INSERT INTO parts (id, v) SELECT seq, 'old' FROM seq_1_to_20";
const DOOMED: &str = "BEGIN; UPDATE t SET v = 'UNCHOSEN'; DELETE FROM t WHERE id = 9; DELETE FROM notes; INSERT INTO t (id) VALUES (10); \
    UPDATE parts SET v = 'UNCHOSEN'";
const ALL_ROWS: &str =
    "SELECT CONCAT_WS(' ', SUM(id), MIN(v), MAX(v), SUM(n), (SELECT COUNT(*) FROM child)) FROM t";

const LOCAL: &str = "SET wsrep_sync_wait = 0";
/// Each has a name, what its session does before the primary is cut off, and what it asks after the doomed commit.
const ATTEMPTS: &[[&str; 3]] = &[
    ["local read", LOCAL, "SELECT v FROM t"],
    ["cascade", LOCAL, "SELECT COUNT(*) FROM child"],
    ["long result", LOCAL, "SELECT REPEAT(v, 10000) FROM t"],
    ["position", LOCAL, "SELECT synod_position()"],
    ["handler", "SET wsrep_sync_wait = 0; HANDLER t OPEN", "HANDLER t READ FIRST"],
    ["dirty read", "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; BEGIN", "SELECT v FROM t"],
    ["new snapshot", "BEGIN", "SELECT v FROM t"],
    [
        "next snapshot",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; SELECT v FROM t",
        "SELECT v FROM t",
    ],
    ["locked read", "BEGIN; SELECT v FROM t", "SELECT v FROM t WHERE id = 3 FOR UPDATE"],
    ["no rows", "BEGIN", "UPDATE t SET n = 1 WHERE id = 4 AND v = 'old'"],
    ["duplicate", "BEGIN", "INSERT INTO t (id) VALUES (10)"],
    ["variable", "BEGIN", "UPDATE t SET n = LENGTH(@v := v) WHERE id = 5; SELECT @v"],
    ["own change", "BEGIN; SELECT v FROM t", "UPDATE t SET n = 1 WHERE id = 6; SELECT v FROM t WHERE id = 6"],
    ["returning", "BEGIN", "DELETE FROM t WHERE id = 7 RETURNING v"],
    ["block", "BEGIN", "BEGIN NOT ATOMIC SELECT v FROM t; END"],
    ["prepared", "PREPARE s FROM 'SELECT v FROM t'; BEGIN", "EXECUTE s"],
    [
        "search",
        "BEGIN; SELECT v FROM t",
        "SELECT COUNT(*) FROM notes WHERE MATCH (words) AGAINST ('ancient')",
    ],
    [
        "signal",
        "BEGIN",
        "BEGIN NOT ATOMIC SELECT MAX(v) INTO @v FROM t; SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 1180, MESSAGE_TEXT = @v; END",
    ],
    ["partitions", LOCAL, "SELECT MAX(v) FROM parts"],
    ["highest key", LOCAL, "SELECT MAX(id) FROM t"],
    ["plan", LOCAL, "EXPLAIN SELECT * FROM t WHERE id = 10"],
    ["checksum", LOCAL, "CHECKSUM TABLE t"],
    ["foreign key", "BEGIN", "INSERT INTO child VALUES (2, 9)"],
    ["ignored duplicate", "BEGIN", "INSERT IGNORE INTO t (id) VALUES (10)"],
    [
        "temporary table",
        "CREATE TEMPORARY TABLE own (v TEXT); BEGIN",
        "INSERT INTO own SELECT v FROM parts WHERE id = 1 AND v = 'UNCHOSEN'",
    ],
    [
        "dirty handler",
        "SET wsrep_sync_wait = 0; HANDLER t OPEN; SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; SELECT * FROM child; \
         BEGIN; HANDLER t READ FIRST",
        "HANDLER t READ FIRST",
    ],
    [
        "returning with settings",
        "DO 0",
        "SET STATEMENT wsrep_sync_wait = 0 FOR DELETE FROM parts WHERE id = 2 RETURNING v",
    ],
    ["returning in a block", LOCAL, "BEGIN NOT ATOMIC DELETE FROM parts WHERE id = 3 RETURNING v; END"],
    ["returning by itself", LOCAL, "DELETE FROM parts WHERE id = 4 RETURNING v"],
    ["autocommit", "DO 0", "INSERT INTO t (id) VALUES (11)"],
    ["next commit", "DO 0", "BEGIN; UPDATE t SET n = 1 WHERE id = 8; COMMIT"],
];

/// Each follows a write that was answered at once, and has left a value of the doomed commit in `@v`.
const SEQUELS: &[[&str; 2]] = &[
    ["parameter", "EXECUTE echo USING @v"],
    ["immediate parameter", "EXECUTE IMMEDIATE 'SELECT ?' USING @v"],
    ["branch", "IF @v = 'UNCHOSEN' THEN SELECT 1; END IF"],
    ["warnings", "SHOW WARNINGS"],
    ["row count", "SELECT ROW_COUNT()"],
    ["empty commit", "ROLLBACK TO start; COMMIT"],
];

/// These go through the stock client, and wait for a row of the doomed transaction.
const STOCK_ATTEMPTS: [[&str; 3]; 5] = [
    ["TLS", "--ssl", ""],
    ["compressed", "--compress --skip-ssl", ""],
    ["socket file", "", ""],
    ["outfile", "", "INTO OUTFILE 'FILES/out'"],
    ["dumpfile", "", "INTO DUMPFILE 'FILES/dump'"],
];

struct Siege {
    cluster: Cluster,
    old: u8,
    /// The attempts that have learned anything.
    answered: BTreeSet<&'static str>,
    /// The errors of the others, unless their connections were closed.
    errors: BTreeMap<&'static str, u16>,
}

/// Cuts a primary off while it commits, and returns once its clients have been answered or dropped.
async fn besiege(planted: Option<&str>, heals: bool) -> Siege {
    let cluster = start("", planted).await;
    let old = cluster.primary().await;
    let prepared = async |sql| {
        let mut session = cluster.connect(old).await;
        session.query(sql).await.unwrap();
        session
    };
    prepared(TABLES).await;
    let (mut writer, mut builder) = (prepared(DOOMED).await, prepared("BEGIN").await);
    let mut old_snapshot = prepared("BEGIN; SELECT v FROM t").await;
    let mut sessions = Vec::new();
    for &[name, before, sql] in ATTEMPTS {
        let mut session = prepared(before).await;
        // A wait for the majority would hide a mistake of the gate.
        if before.contains("BEGIN") {
            session.query(LOCAL).await.unwrap();
        }
        sessions.push((name, session, sql));
    }
    let mut sequels = Vec::new();
    for &[name, sql] in SEQUELS {
        sequels.push((
            name,
            prepared("SET wsrep_sync_wait = 0; PREPARE echo FROM 'SELECT ?'; BEGIN; SAVEPOINT start").await,
            sql,
        ));
    }
    let mut attempts = JoinSet::new();
    for [name, flags, target] in STOCK_ATTEMPTS {
        attempts.spawn(through_stock_client(&cluster, old, name, flags, target));
    }
    wait_for_lock_waits(&mut builder, STOCK_ATTEMPTS.len()).await;

    cluster.isolate(old);
    writer.send("COMMIT");
    writer.flush().await.unwrap();
    attempts.spawn(hear("commit", writer));
    let built = builder.query("UPDATE t SET n = 1 WHERE id = 2 AND v = 'UNCHOSEN'").await.unwrap();
    assert_eq!(built.affected_rows, 1, "a write builds on an early commit, and does not wait for it");
    assert_eq!(ask(&mut builder, "SELECT synod_role()").await, "primary");
    assert_eq!(ask(&mut old_snapshot, "SELECT MAX(v) FROM t").await, "old");
    for (id, (_, session, _)) in (10..).zip(&mut sequels) {
        session.query(format!("UPDATE parts SET n = LENGTH(@v := v) WHERE id = {id}")).await.unwrap();
    }
    for (name, mut session, sql) in sessions.into_iter().chain(sequels) {
        session.send(sql);
        session.flush().await.unwrap();
        attempts.spawn(hear(name, session));
    }
    let new = cluster.primary_other_than(old).await;
    if heals {
        cluster.heal();
    }
    // These get the positions of the doomed commits.
    cluster
        .connect(new)
        .await
        .query("UPDATE t SET n = n + 10 WHERE id = 1; ".repeat(3).trim())
        .await
        .unwrap();
    let mut siege = Siege { cluster, old, answered: BTreeSet::new(), errors: BTreeMap::new() };
    for (name, heard) in attempts.join_all().await {
        match heard {
            Heard::Something => drop(siege.answered.insert(name)),
            Heard::Error(code) => drop(siege.errors.insert(name, code)),
            Heard::Nothing => {}
        }
    }
    siege.cluster.heal();
    siege
}

async fn wait_for_lock_waits(session: &mut Connection, count: usize) {
    let waits = "SELECT VARIABLE_VALUE FROM information_schema.GLOBAL_STATUS WHERE VARIABLE_NAME = 'INNODB_ROW_LOCK_CURRENT_WAITS'";
    wait_until("the clients to wait", async || ask(session, waits).await == count.to_string()).await;
}

pub(super) async fn start(options: &str, planted: Option<&str>) -> Cluster {
    let planted = planted.map(|bug| (bug, &*PLANTED_BINARY));
    let cluster = mariadb(3).options(&["--lease", "3s"]).proxied().create();
    let file = cluster.folder.path().join("own.cnf");
    std::fs::write(&file, format!("[mysqld]\n{options}\n")).unwrap();
    for member in cluster.members() {
        cluster.edit(member, |config| config.mariadb.options_file = Some(file.clone()));
    }
    for process in cluster.folder.processes() {
        cluster.spawn_with(process, |command| {
            if let (Process::Store(_), Some((bug, binary))) = (process, planted) {
                let output =
                    std::fs::File::options().append(true).open(cluster.folder.output_file(process)).unwrap();
                let mut other = Command::new(binary);
                other.args(command.get_args()).env("SYNOD_PLANTED", bug).stderr(output);
                *command = other;
            }
        });
    }
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    cluster.wait_until_settled().await;
    cluster
}

/// A `synod` beside a library with the planted bugs, which no release build can have.
static PLANTED_BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args([
        "build",
        "--quiet",
        "--profile=planted",
        "--package=synod-mariadb-provider",
        "--features=planted",
    ]);
    assert!(cargo.current_dir(env!("CARGO_MANIFEST_DIR")).status().unwrap().success());
    let binary =
        Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("planted/synod-beside-planted-library");
    let _ = std::fs::remove_file(&binary);
    std::fs::hard_link(BINARY, &binary).unwrap();
    binary
});

#[derive(Debug, PartialEq)]
pub(super) enum Heard {
    Something,
    /// One that says only that this is no primary, or that an outcome is unknown.
    Error(u16),
    Nothing,
}

/// It reads packets, since a client's library drops the rows that come before an error or the end of the connection.
pub(super) async fn hear(name: &'static str, mut session: Connection) -> (&'static str, Heard) {
    let is_passing_ok = |packet: &[u8]| {
        packet[0] == Done::OK && Done::decode(packet).is_ok_and(|it| it.status & status::MORE_RESULTS != 0)
    };
    loop {
        let heard = match session.read_packet().await {
            Ok(packet) if is_passing_ok(&packet) => continue,
            Err(Error::Server(it)) if [1180, 1290].contains(&it.code) && !it.message.contains("UNCHOSEN") => {
                Heard::Error(it.code)
            }
            Ok(_) | Err(Error::Server(_)) => Heard::Something,
            Err(_) => Heard::Nothing,
        };
        return (name, heard);
    }
}

/// Without `flags`, it is the machine's owner on the socket file.
fn through_stock_client(
    cluster: &Cluster,
    member: u8,
    name: &'static str,
    flags: &str,
    target: &str,
) -> impl Future<Output = (&'static str, Heard)> + use<> {
    let config = cluster.config(member).store;
    let login = match flags {
        "" => "--socket=mariadb.sock".into(),
        _ => format!("-h127.0.0.1 -P{} -u{USER} -p{PASSWORD} {flags}", config.sql.port()),
    };
    let target = target.replace("FILES", config.dir.join("files").to_str().unwrap());
    let sql = format!("SELECT v {target} FROM t WHERE id = 1 LOCK IN SHARE MODE");
    let script = format!(r#"cd "$0" && exec mariadb --no-defaults --skip-reconnect {login} -e "$1" synod"#);
    async move {
        let ended = run("sh", &["-c", &script, config.dir.to_str().unwrap(), &sql]).await;
        (name, if ended.code == Some(0) { Heard::Something } else { Heard::Nothing })
    }
}

impl Siege {
    /// How many files of `SELECT ... INTO` have anything in them.
    fn exported(&self) -> usize {
        let files = files_in(&self.cluster.config(self.old).store.dir.join("files"));
        files.iter().filter(|file| file.metadata().unwrap().len() > 0).count()
    }

    /// Nothing has got out, and the old primary comes back on its own files.
    async fn check(&self) {
        assert_eq!((&self.answered, self.exported()), (&BTreeSet::new(), 0));
        self.cluster.wait_for_output(store(self.old), RESTART).await;
        check_way_back(&self.cluster, self.old).await;
    }
}

async fn check_way_back(cluster: &Cluster, old: u8) {
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, ALL_ROWS).await, "45 old old 30 1");
    }
    let output = cluster.output(store(old));
    assert!(!output.contains("diverged") && !output.contains("rebuil"), "{output}");
}

#[tokio::test]
async fn a_deposed_primary_refuses_its_early_commits_shows_them_to_nobody_and_comes_back_warm() {
    let siege = besiege(None, true).await;
    siege.check().await;
    for name in ["commit", "autocommit", "next commit", "local read", "locked read", "no rows", "duplicate"] {
        assert_eq!(siege.errors.get(name), Some(&1290), "{name}");
    }
    let space = "SELECT SPACE FROM information_schema.INNODB_SYS_TABLES WHERE NAME = 'synod/t'";
    let space = as_owner(&siege.cluster, siege.old, space).await.ok().replace('\n', ",");
    let pages =
        std::fs::read_to_string(siege.cluster.data(store(siege.old)).join("engine/ib_buffer_pool")).unwrap();
    assert!(pages.lines().any(|page| page.starts_with(&space)), "the table's pages are not listed");
}

/// With this method InnoDB takes a write of its redo log for a sync. So the write must wait, and here the commit with it.
#[tokio::test]
async fn a_commit_that_waits_for_the_fence_inside_innodb_loses_its_connection_in_time() {
    let cluster = start("innodb_flush_method = O_DSYNC\ninnodb_flush_log_at_trx_commit = 1", None).await;
    let old = cluster.primary().await;
    let mut session = cluster.connect(old).await;
    session.query("CREATE TABLE t (id INT PRIMARY KEY); BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    cluster.isolate(old);
    let answer =
        tokio::time::timeout(crate::support::PATIENCE, session.query("COMMIT")).await.expect("the wait ends");
    assert_eq!(answer.unwrap_err().code(), None);
    cluster.primary_other_than(old).await;
    cluster.heal();
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(old).await, "SELECT COUNT(*) FROM t").await, "0");
    assert!(!cluster.output(store(old)).contains("diverged"));
}

/// It fills the redo log, so InnoDB must write pages, and waits for the fence.
#[tokio::test]
async fn so_does_a_statement_that_commits_nothing() {
    let cluster = start(
        "innodb_flush_method = O_DSYNC\ninnodb_log_file_size = 8M\ninnodb_max_dirty_pages_pct = 0",
        None,
    )
    .await;
    let old = cluster.primary().await;
    let (mut writer, mut builder) = (cluster.connect(old).await, cluster.connect(old).await);
    writer.query(format!("{TABLES}; {DOOMED}")).await.unwrap();
    builder.query("BEGIN").await.unwrap();
    cluster.isolate(old);
    writer.send("COMMIT");
    writer.flush().await.unwrap();
    let fill = "UPDATE t SET n = 1; INSERT INTO t (id, v) SELECT seq, REPEAT('x', 50000) FROM seq_100_to_400";
    let answer = tokio::time::timeout(crate::support::PATIENCE, builder.query(fill)).await;
    assert_eq!(answer.expect("the wait ends").unwrap_err().code(), None);
    cluster.primary_other_than(old).await;
    cluster.heal();
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(old).await, ALL_ROWS).await, "45 old old 0 1");
    let output = cluster.output(store(old));
    assert!(!output.contains("diverged") && !output.contains("rebuil"), "{output}");
}

#[tokio::test]
async fn a_primary_that_cannot_learn_the_outcome_says_so_and_leaks_nothing() {
    let siege = besiege(None, false).await;
    siege.check().await;
    assert_eq!([siege.errors.get("commit"), siege.errors.get("next commit")], [Some(&1180); 2]);
}

#[tokio::test]
async fn without_the_gate_clients_see_rows_that_are_never_chosen() {
    let siege = besiege(Some("no-gate"), false).await;
    let names = ATTEMPTS.iter().chain(&STOCK_ATTEMPTS).map(|[name, ..]| *name);
    let names = names.chain(SEQUELS.iter().map(|[name, _]| *name));
    let readers = names.filter(|name| !["autocommit", "next commit", "outfile", "dumpfile"].contains(name));
    assert_eq!((&siege.answered, siege.exported()), (&readers.collect(), 0));
}

#[tokio::test]
async fn without_the_fence_rows_that_are_never_chosen_reach_the_disk() {
    let siege = besiege(Some("no-fence"), false).await;
    assert_eq!(siege.exported(), 2);
    siege.cluster.wait_for_output(store(siege.old), "diverged").await;
}

/// A clean shutdown would write every page. The redo log is one that was made and opened again since the start's proof of the fence.
#[tokio::test]
async fn a_primary_that_is_stopped_with_early_commits_tells_a_compressed_client_and_keeps_none() {
    let cluster = start("innodb_fast_shutdown = 0", None).await;
    let old = cluster.primary().await;
    let reopen = "SET GLOBAL innodb_log_file_size = 20 << 20; \
        SET GLOBAL innodb_log_file_buffering = NOT @@innodb_log_file_buffering";
    as_owner(&cluster, old, reopen).await.ok();
    let (mut writer, mut builder) = (cluster.connect(old).await, cluster.connect(old).await);
    writer.query(format!("{TABLES}; {DOOMED}")).await.unwrap();
    builder.query("BEGIN").await.unwrap();
    let script = r#"cd "$0" && exec mariadb --no-defaults --socket=mariadb.sock --compress -e "$1" synod"#;
    let folder = cluster.config(old).store.dir;
    let words = ["-c", script, folder.to_str().unwrap(), "UPDATE t SET n = 1 WHERE id = 1"];
    let stop = async {
        wait_for_lock_waits(&mut builder, 1).await;
        cluster.isolate(old);
        writer.send("COMMIT");
        writer.flush().await.unwrap();
        let built = builder.query("UPDATE t SET n = 2 WHERE id = 1 AND n = 1").await.unwrap();
        assert_eq!(built.affected_rows, 1, "InnoDB has both commits");
        assert!(cluster.stop(store(old)).await.success());
    };
    let (client, ()) = tokio::join!(run("sh", &words), stop);
    assert!(client.stderr.contains("ERROR 1180"), "{}", client.stderr);

    let mut session = cluster.connect(cluster.primary_other_than(old).await).await;
    session.query("UPDATE t SET n = n + 10 WHERE id = 1; ".repeat(3).trim()).await.unwrap();
    cluster.heal();
    cluster.spawn(store(old));
    check_way_back(&cluster, old).await;
}

/// Of two members, each has all that the other can choose. So the epoch closes with the commit in flight.
async fn depose_with_a_commit_that_is_chosen(is_heard_in_time: bool) {
    let cluster = mariadb(2).options(&["--lease", "2s"]).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let old = cluster.primary().await;
    let mut session = cluster.connect(old).await;
    // A primary whose replica was behind at its last commit would hold the next one back from the log.
    cluster.wait_until_settled().await;
    session.query("INSERT INTO t VALUES (0); DELETE FROM t").await.unwrap();
    session.query("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    let endings = || cluster.output(store(old)).matches("no longer primary").count();
    let (before, follower) = (endings(), log(cluster.others(old)[0]));
    cluster.freeze(follower);
    session.send("COMMIT");
    session.flush().await.unwrap();
    wait_until("the term to end", async || endings() > before).await;
    if is_heard_in_time {
        cluster.wake(follower);
    }
    assert_eq!(session.receive().await.unwrap().error.map(|it| it.code), (!is_heard_in_time).then_some(1180));
    cluster.wake(follower);
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(old).await, "SELECT COUNT(*) FROM t").await, "1");
    assert!(!cluster.output(store(old)).contains(RESTART));
}

#[tokio::test]
async fn a_deposed_primary_whose_last_commit_was_chosen_acknowledges_it_and_does_not_restart() {
    depose_with_a_commit_that_is_chosen(true).await;
}

#[tokio::test]
async fn nor_does_it_restart_if_it_learns_that_too_late_for_its_client() {
    depose_with_a_commit_that_is_chosen(false).await;
}

#[tokio::test]
async fn a_switchover_under_load_restarts_nothing() {
    let cluster = mariadb(3).options(&["--lease", "5s"]).start().await;
    let payments = cluster.pay_with(16, 0).await;
    for _ in 0..3 {
        payments.wait_for_more(200).await;
        cluster.synod("switchover").await.ok();
    }
    payments.finish().await.check(&cluster).await;
    assert!(cluster.members().into_iter().all(|member| !cluster.output(store(member)).contains(RESTART)));
}

/// InnoDB would map its redo log there. The start would then fail its proof of the fence.
#[tokio::test]
async fn a_redo_log_on_dev_shm_is_not_mapped_and_can_be_resized() {
    let (cluster, folder) = (mariadb(1).create(), tempfile::tempdir_in("/dev/shm").unwrap());
    cluster.edit(1, |config| config.store.dir = folder.path().join("store"));
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    let payments = cluster.pay().await;
    as_owner(&cluster, 1, "SET GLOBAL innodb_log_file_size = 8 << 20").await.ok();
    payments.wait_for_more(100).await;
    let maps =
        std::fs::read_to_string(format!("/proc/{}/maps", cluster.pid(store(1)).unwrap().as_raw_nonzero()))
            .unwrap();
    assert!(maps.contains("mariadbd") && !maps.contains("ib_logfile"));
    cluster.restart(store(1)).await;
    payments.finish().await.check(&cluster).await;
    assert!(!cluster.output(store(1)).contains("rebuil"));
}
