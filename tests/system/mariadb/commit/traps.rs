//! The server's own ways to say OK too early, or to write what it cannot replicate.

use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{log, store, wait_until};

/// With the other log nodes frozen nothing can be chosen, and the lease is long enough to outlast the test's steps.
#[tokio::test]
async fn neither_kill_nor_a_timeout_nor_a_shutdown_gives_a_false_answer_to_a_commit() {
    let cluster = mariadb(3).options(&["--lease", "10s"]).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut killer = cluster.connect(primary).await;
    killer.query("SET wsrep_sync_wait = 0").await.unwrap();
    let mut reader = cluster.connect(primary).await;
    reader.query("SET wsrep_sync_wait = 0").await.unwrap();
    let mut victims = Vec::new();
    for (row, (limit, kill)) in
        [(0.0, "KILL QUERY"), (0.0, "KILL HARD CONNECTION"), (0.2, "DO"), (0.0, "DO")].into_iter().enumerate()
    {
        let mut session = cluster.connect(primary).await;
        let connection = ask(&mut session, "SELECT CONNECTION_ID()").await;
        let id =
            ask(&mut session, &format!("BEGIN; INSERT INTO t VALUES ({row}); SELECT synod_txn_id()")).await;
        session.query(format!("SET max_statement_time = {limit}")).await.unwrap();
        victims.push((session, format!("{kill} {connection}"), id));
    }
    cluster.others(primary).into_iter().for_each(|member| cluster.freeze(log(member)));
    for (session, ..) in &mut victims {
        session.send("COMMIT");
        session.flush().await.unwrap();
    }
    let waiting =
        "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO = 'COMMIT' AND TIME_MS > 400";
    wait_until("the commits to wait", async || ask(&mut killer, waiting).await == "4").await;
    for (_, kill, _) in &victims {
        // The server may refuse to kill a commit.
        let _ = killer.query(kill).await;
    }
    assert_eq!(ask(&mut killer, waiting).await, "4", "a commit was answered before it was chosen");
    reader.send("SELECT id FROM t");
    reader.flush().await.unwrap();
    let held = waiting.replace("COMMIT", "SELECT id FROM t");
    wait_until("the read of rows that are not chosen to wait", async || ask(&mut killer, &held).await == "1")
        .await;
    let wake = async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        cluster.others(primary).into_iter().for_each(|member| cluster.wake(log(member)));
    };
    assert!(tokio::join!(cluster.stop(store(primary)), wake).0.success());

    let mut judge = cluster.connect(cluster.primary_other_than(primary).await).await;
    let seen = reader.receive().await.and_then(|it| it.last()).map_or(Vec::new(), |it| it.text().concat());
    for (row, (session, kill, id)) in victims.iter_mut().enumerate() {
        let status = ask(&mut judge, &format!("SELECT synod_txn_status('{id}')")).await;
        let rows = ask(&mut judge, &format!("SELECT COUNT(*) FROM t WHERE id = {row}")).await;
        assert_eq!(rows == "1", status == "committed", "{kill}");
        assert!(rows == "1" || !seen.contains(&row.to_string()), "rows show that are not chosen");
        match session.receive().await.map(|response| response.error.map(|error| error.code)) {
            Ok(None) => assert_eq!(status, "committed", "{kill}"),
            Ok(Some(1180)) | Err(_) => {}
            Ok(Some(code)) => assert_eq!(status, "aborted", "{kill} gave {code}"),
        }
    }
}

#[tokio::test]
async fn what_cannot_be_replicated_is_refused() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    for statement in [
        "CREATE TABLE u (id INT PRIMARY KEY) ENGINE = Aria",
        "CREATE TABLE u (id INT PRIMARY KEY) ENGINE = MEMORY",
        "ALTER TABLE t ENGINE = MyISAM",
        "CREATE TABLE u (id INT) WITH SYSTEM VERSIONING",
        "CREATE SEQUENCE u CACHE 10",
        "XA START 'x'",
        "SET wsrep_trx_fragment_size = 1",
        "SET binlog_format = STATEMENT",
        "SET binlog_row_image = MINIMAL",
    ] {
        assert!(error_of(&mut cluster.connect_primary().await, statement).await.is_some(), "{statement}");
    }
    let tables =
        "SELECT GROUP_CONCAT(TABLE_NAME, ENGINE) FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'synod'";
    assert_eq!(ask(&mut cluster.connect_primary().await, tables).await, "tInnoDB");
}

/// Each read races the commit of the position that it has waited for.
#[tokio::test]
async fn a_wait_for_a_position_never_ends_before_its_rows_show() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut writer, mut reader) =
        (cluster.connect(primary).await, cluster.connect(cluster.others(primary)[0]).await);
    reader.query("SET wsrep_sync_wait = 0").await.unwrap();
    let first: u64 = ask(&mut writer, "SELECT synod_position()").await.parse().unwrap();
    for value in 1..=500 {
        reader.send(format!("DO synod_wait({}, 60000); SELECT v FROM t", first + value));
        reader.flush().await.unwrap();
        writer.query(format!("UPDATE t SET v = {value}")).await.unwrap();
        assert_eq!(reader.receive().await.unwrap().replies.last().unwrap().text(), [[value.to_string()]]);
    }
}

#[tokio::test]
async fn a_panic_in_the_library_ends_the_server_like_a_crash_and_commits_nothing() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let create = "CREATE FUNCTION synod_panic RETURNS INTEGER SONAME 'libsynod_wsrep.so'";
    let mut session = cluster.connect(1).await;
    assert_eq!(error_of(&mut session, create).await, Some(1044));
    as_owner(&cluster, 1, create).await.ok();
    assert_eq!(error_of(&mut session, "SELECT synod_panic()").await, Some(1235));

    as_owner(&cluster, 1, "INSERT INTO t VALUES (2), (synod_panic())").await.fails(1, "ERROR 20");
    assert_eq!(cluster.exit_status(store(1)).await.code(), Some(70));
    let output = cluster.output(store(1));
    assert!(output.contains("this is a bug in Synod") && !output.contains("got signal"), "{output}");
    // A test fails if it ends with a panic in any output.
    std::fs::write(cluster.data(store(1)).with_extension("out"), "").unwrap();
    cluster.restart(store(1)).await;
    assert_eq!(cluster.write("SELECT id FROM t FOR UPDATE").await.text(), [["1"]]);
}

#[tokio::test]
async fn a_server_that_is_tied_to_its_parent_stays_so_when_it_starts_over() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    cluster.stop(store(1)).await;
    // The scrub finds that this is missing, and the server starts over on new rows.
    std::fs::remove_file(cluster.data(store(1)).join("engine/synod/t.frm")).unwrap();
    let mut parent = std::process::Command::new("sh");
    let script = r#"setpriv --pdeathsig KILL "$0" store --config "$1"/../synod.toml >> "$1".out 2>&1 & wait"#;
    parent.args(["-c", script, env!("CARGO_BIN_EXE_synod")]).arg(cluster.data(store(1)));
    cluster.spawn_command(store(1), parent);
    let starts = || cluster.output(store(1)).matches("ready for connections.").count();
    wait_until("the third start", async || starts() == 3).await;
    let parent = cluster.pid(store(1)).unwrap();
    rustix::process::kill_process(parent, rustix::process::Signal::KILL).unwrap();
    wait_until("the server to end", async || cluster.pid(store(1)).is_none()).await;
}

/// Some of these kills land between two statements, where the server stops without a last answer.
#[tokio::test]
async fn a_request_of_many_statements_ends_wherever_a_kill_lands() {
    let cluster = mariadb(1).start().await;
    let mut killer = cluster.connect(1).await;
    let request = format!("{}DO 0 ; -- the end", "DO 0; ".repeat(2000));
    let mut session = cluster.connect(1).await;
    session.query(&request).await.unwrap();
    session.query("DO 0; PREPARE p FROM 'DO 0'; EXECUTE p; BEGIN NOT ATOMIC DO 0; END;;").await.unwrap();
    assert!(!cluster.output(store(1)).contains("cut its request short"));
    for _ in 0..300 {
        let kill = format!("KILL QUERY {}", session.greeting().connection_id);
        let answer = tokio::time::timeout(crate::support::PATIENCE, session.query(&request));
        let (answer, _) = tokio::join!(answer, killer.query(kill));
        if answer.expect("the request has no end").is_err_and(|error| error.code().is_none()) {
            session = cluster.connect(1).await;
        }
    }
}
