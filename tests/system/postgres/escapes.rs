//! Nothing unchosen gets out of a deposed primary, to a client or to its disk, whatever its clients try.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use super::support::{Failure, Session, create_with, data_directory, read_everywhere, setup, sql_address};
use crate::support::{Cluster, files_in, run, store, wait_until};

/// It is written in two halves, so that it reaches the disk only in a row.
const MARK: &str = "'NEVER' || 'CHOSEN'";
const OPTIONS: &str = "wal_level = logical\nmax_prepared_transactions = 5\nautovacuum = off";
/// How long the old primary is left alone with the attempts, after the new one has taken over.
const TIME_TO_ESCAPE: Duration = Duration::from_secs(2);

const BEFORE: [&str; 4] = [
    "CREATE TABLE t (id int PRIMARY KEY, v text); CREATE SEQUENCE s; CREATE TABLE kept ()",
    "CREATE TABLE doomed AS SELECT 1 AS a; CREATE TABLE cut AS SELECT 1 AS a",
    "CREATE TABLE big AS SELECT g, md5(g::text) AS v FROM generate_series(1, 5000) g; SELECT pg_switch_wal()",
    "BEGIN; INSERT INTO t VALUES (-1, 'prepared'); PREPARE TRANSACTION 'early'",
];

/// They begin in this order. `MARK` in them is replaced.
const ATTEMPTS: [(&str, &str); 21] = [
    ("commit", "INSERT INTO t VALUES (1, MARK)"),
    ("cancel", "INSERT INTO t VALUES (2, MARK)"),
    ("terminate", "INSERT INTO t VALUES (3, MARK)"),
    ("timeout", "SET statement_timeout = 200; INSERT INTO t VALUES (7, MARK)"),
    ("local", "SET synchronous_commit = local; INSERT INTO t VALUES (4, MARK)"),
    ("procedure", "DO $$ BEGIN INSERT INTO t VALUES (5, MARK); COMMIT; RAISE NOTICE 'done'; END $$"),
    ("read", "SELECT * FROM t"),
    ("stale read", "SELECT * FROM kept"),
    ("no rows", "BEGIN; DELETE FROM kept"),
    ("duplicate", "INSERT INTO t VALUES (1, 'again')"),
    ("notify", "NOTIFY news"),
    ("sequence", "BEGIN; SELECT nextval('s')"),
    ("terminator", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'INSERT%(3,%'"),
    // Large objects use up the relation numbers that are reserved, so the next primary may give out the same ones again.
    (
        "index",
        "SELECT count(lo_create(0)) FROM generate_series(1, 8200); CREATE INDEX ON big (v); CREATE INDEX ON big (v)",
    ),
    ("prepare", "BEGIN; INSERT INTO t VALUES (6, MARK); PREPARE TRANSACTION 'late'"),
    ("commit prepared", "COMMIT PREPARED 'early'"),
    ("unlogged", "CREATE UNLOGGED TABLE u AS SELECT 1 AS a"),
    ("drop", "DROP TABLE doomed"),
    ("truncate", "TRUNCATE cut"),
    ("switch", "SELECT pg_switch_wal()"),
    ("checkpoint", "CHECKPOINT"),
];

/// What has got out.
#[derive(Debug, Default, PartialEq)]
struct Escapes {
    answered: Vec<&'static str>,
    files: Vec<PathBuf>,
}

/// Starts a cluster whose library has the `planted` bug, if one is named.
pub(super) async fn start_planted(planted: Option<&str>) -> Cluster {
    let cluster = create_with(setup(), OPTIONS);
    if planted.is_some() {
        let library = planted_library();
        cluster
            .members()
            .into_iter()
            .for_each(|it| cluster.edit(it, |config| config.postgres.library = Some(library.clone())));
    }
    for process in cluster.folder.processes() {
        cluster.spawn_with(process, |command| _ = command.envs(planted.map(|bug| ("SYNOD_PLANTED", bug))));
    }
    cluster.wait_until_settled().await;
    cluster
}

/// Starts a cluster, freezes its primary's store and log node, and leaves the server to its clients.
async fn besiege(planted: Option<&str>) -> (Cluster, Escapes, u8) {
    let cluster = start_planted(planted).await;
    let old = cluster.primary().await;
    let connect = async || Arc::new(Session::of_admin(&cluster, sql_address(&cluster, old)).await);
    let listener = connect().await;
    let feed = follow_slot(&cluster, old, &listener).await;
    for sql in BEFORE.into_iter().chain(["LISTEN news"]) {
        listener.run(sql).await;
    }
    let mut sessions = Vec::new();
    for _ in ATTEMPTS {
        sessions.push(connect().await);
    }
    let is_read = "SELECT bool_and(sent_lsn >= pg_current_wal_flush_lsn()) FROM pg_stat_replication";
    wait_until("the slot to be read to its end", async || listener.run(is_read).await == "t").await;
    cluster.wait_until_settled().await;

    cluster.freeze_member(old);
    let mut attempts = JoinSet::new();
    for ((name, sql), session) in ATTEMPTS.into_iter().zip(sessions.clone()) {
        attempts.spawn(async move { (name, session.try_run(&sql.replace("MARK", MARK)).await) });
        sleep(Duration::from_millis(if name == "index" { 1000 } else { 30 })).await;
    }
    sessions[1].cancel().await;
    let new = Session::of_admin(&cluster, sql_address(&cluster, cluster.primary_other_than(old).await)).await;
    new.run("INSERT INTO kept DEFAULT VALUES").await;
    new.run("COMMIT PREPARED 'early'").await;
    let tables =
        (0..30).map(|number| format!("CREATE TABLE later{number} AS SELECT generate_series(1, 1000) AS a;"));
    new.run(&String::from_iter(tables)).await;
    new.run("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC").await;
    sleep(TIME_TO_ESCAPE).await;

    let has_mark = |file: &PathBuf| {
        std::fs::read(file).is_ok_and(|bytes| bytes.windows(11).any(|it| it == b"NEVERCHOSEN"))
    };
    let mut escapes = Escapes {
        files: files_in(&data_directory(&cluster, old)).into_iter().filter(has_mark).collect(),
        ..Escapes::default()
    };
    // The store wakes to find itself deposed, and stops the server. That must not make it speak either.
    cluster.wake_member(old);
    let ended = attempts.join_all().await.into_iter();
    escapes.answered.extend(ended.filter(|(_, end)| *end != Err(Failure::Silence)).map(|(name, _)| name));
    let listeners = ATTEMPTS.iter().map(|(name, _)| *name).zip(&sessions).chain([("listener", &listener)]);
    escapes
        .answered
        .extend(listeners.filter(|(_, session)| !session.unasked.lock().is_empty()).map(|(name, _)| name));
    let feed = feed.await.unwrap();
    assert!(feed.contains("public.big"), "the slot has not even shown what is chosen: {feed}");
    escapes.answered.extend(feed.contains("NEVERCHOSEN").then_some("logical slot"));
    (cluster, escapes, old)
}

/// Has `pg_recvlogical` follow a member until that hangs up, and gives all that it has printed.
async fn follow_slot(cluster: &Cluster, member: u8, session: &Session) -> tokio::task::JoinHandle<String> {
    session.run("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')").await;
    let login = cluster.folder.admin().unwrap().login.unwrap();
    let url = format!(
        "postgresql://{}:{}@{}/{}",
        login.user,
        login.password,
        sql_address(cluster, member),
        login.database
    );
    let feed = tokio::spawn(async move {
        run("pg_recvlogical", &["--dbname", &url, "--slot=feed", "--start", "--no-loop", "--file=-"])
            .await
            .stdout
    });
    wait_until("the slot to be read", async || {
        session.run("SELECT active FROM pg_replication_slots").await == "t"
    })
    .await;
    feed
}

/// Builds the library with its planted bugs, which no release build can have.
fn planted_library() -> PathBuf {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args([
        "build",
        "--quiet",
        "--profile=planted",
        "--package=synod-postgres-library",
        "--features=planted",
    ]);
    assert!(cargo.current_dir(env!("CARGO_MANIFEST_DIR")).status().unwrap().success());
    Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("planted/libsynod_postgres_library.so")
}

#[tokio::test]
async fn a_deposed_primary_answers_nothing_writes_nothing_and_rejoins() {
    let (cluster, escapes, old) = besiege(None).await;
    assert_eq!(escapes, Escapes::default());

    let later = Vec::from_iter((0..30).map(|number| format!("TABLE later{number}"))).join(" UNION ALL ");
    let counts = ["t", "doomed", "cut", "kept", &format!("({later}) AS later")]
        .map(|it| format!("(SELECT count(*) FROM {it})"));
    assert_eq!(read_everywhere(&cluster, &format!("SELECT {}", counts.join(", "))).await, ["1|1|1|1|30000"]);
    assert!(!cluster.output(store(old)).contains("rebuil"));
}

#[tokio::test]
async fn without_the_gate_clients_hear_of_commits_that_are_never_chosen() {
    let (_cluster, escapes, _) = besiege(Some("no-gate")).await;
    for attempt in ["commit", "local", "read", "stale read", "listener"] {
        assert!(escapes.answered.contains(&attempt), "{escapes:?}");
    }
    assert_eq!(escapes.files, [] as [PathBuf; 0], "the barrier still holds");
}

#[tokio::test]
async fn without_the_barrier_rows_that_are_never_chosen_reach_the_disk() {
    let (_cluster, escapes, _) = besiege(Some("no-barrier")).await;
    assert!(
        escapes.files.iter().any(|file| file.components().any(|it| it.as_os_str() == "pg_wal")),
        "{escapes:?}"
    );
}
