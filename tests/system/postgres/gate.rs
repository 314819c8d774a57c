//! The gate lets no answer go until all that its request could have seen is chosen, and a majority has confirmed the primary.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;

use super::support::{LONG_LEASE, Session, setup, start_with, wait_for_first_scrub};
use crate::support::{Cluster, PATIENCE, store, wait_until};

/// How long a wrong answer gets to come.
const TIME_TO_ESCAPE: Duration = Duration::from_secs(2);

const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int, kind int);
    INSERT INTO t SELECT g, 0, g / 2 FROM generate_series(1, 5000) g; CREATE INDEX ON t (kind);
    CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b)); INSERT INTO pairs VALUES (1, 1), (1, 2);
    CREATE TABLE triggered (id int PRIMARY KEY, n int); INSERT INTO triggered VALUES (1, 0);
    CREATE SEQUENCE s;
    CREATE FUNCTION step() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n = nextval('s'); RETURN NEW; END $$;
    CREATE TRIGGER step BEFORE UPDATE ON triggered FOR EACH ROW EXECUTE FUNCTION step();
    CREATE FUNCTION liar(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(n) FROM t); END $$";

/// Starts a cluster, and waits for its primary's first scrub, which follows the promotion's checkpoint. With the store frozen,
/// that checkpoint could stop a write before it reached the gate.
async fn start_quiet() -> Cluster {
    let cluster = start_with(setup().set(LONG_LEASE), "autovacuum = off").await;
    wait_for_first_scrub(&cluster).await;
    cluster
}

/// A session whose open transaction has an xid, and has had a confirmation.
async fn confirmed(cluster: &Cluster, primary: u8) -> Session {
    let session = Session::on(cluster, primary).await;
    session
        .run("SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_indexonlyscan = off")
        .await;
    session.run("BEGIN; SELECT pg_current_xact_id()").await;
    session
}

/// Sends a commit that cannot be chosen, and returns once other sessions can see it.
async fn commit_unchosen(session: Session, pid: &str) {
    tokio::spawn(async move { session.try_run("COMMIT").await });
    wait_at_gate(pid).await;
}

async fn wait_at_gate(pid: &str) {
    wait_until("the answer to wait at the gate", async || {
        let read = |file| std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
        read("cmdline").trim_end_matches(['\0', ' ']).ends_with("idle") && read("wchan").contains("futex")
    })
    .await;
}

/// Sends each statement on its session, and fails with all those that get an answer.
async fn assert_all_held<'a>(attempts: impl Iterator<Item = (&'a Session, &'a str)>) {
    let attempts = attempts
        .map(async |(session, sql)| Some((sql, timeout(TIME_TO_ESCAPE, session.try_run(sql)).await.ok()?)));
    let escapes = Vec::from_iter(join_all(attempts).await.into_iter().flatten());
    assert!(escapes.is_empty(), "these were answered: {escapes:?}");
}

#[tokio::test]
async fn no_read_by_a_key_opens_the_gate() {
    let cluster = start_quiet().await;
    Session::on_primary(&cluster).await.run(TABLES).await;
    let held = [
        "SELECT n FROM t WHERE id = 1",
        "SELECT n FROM t WHERE id = 2 FOR UPDATE",
        "UPDATE t SET n = n + 1 WHERE id = 3; SELECT n FROM t WHERE id = 3",
        "SELECT n FROM t WHERE id = 4",
        "SELECT n FROM t WHERE id = 10",
        "SELECT n FROM t WHERE id = 1 AND n = 0",
        "SELECT n FROM t WHERE id IN (10, 11)",
        "SELECT n FROM t WHERE kind = 5",
        "SELECT b FROM pairs WHERE a = 1",
        "SELECT nextval('s') FROM t WHERE id = 20",
        "SELECT liar(1) FROM t WHERE id = 20",
        "SELECT liar(n) FROM t WHERE id = 20",
        "SELECT (SELECT n FROM t WHERE id = 1) FROM t WHERE id = 20",
        "UPDATE t SET n = (SELECT n FROM t WHERE id = 1) WHERE id = 21; SELECT n FROM t WHERE id = 21",
        "INSERT INTO t SELECT -1, n FROM t WHERE id = 1; SELECT n FROM t WHERE id = -1",
        "UPDATE triggered SET n = 0 WHERE id = 1; SELECT n FROM triggered WHERE id = 1",
        "UPDATE t SET n = n + 1 WHERE id = 4 RETURNING n",
        "UPDATE t SET n = 1 WHERE id = 22 RETURNING nextval('s')",
        "UPDATE t SET n = 1 WHERE id = 23 RETURNING liar(n)",
        "UPDATE t SET n = 1 WHERE id = 24 RETURNING (SELECT n FROM t WHERE id = 1)",
        "INSERT INTO t VALUES (-2, nextval('s')) RETURNING n",
        "SELECT n FROM t WHERE id = 32 FOR UPDATE",
        "UPDATE t SET n = n + 6 WHERE id = 31 RETURNING n",
        // Neither a new transaction nor one that only reads may use an earlier confirmation.
        "ROLLBACK; SELECT n FROM t WHERE id = 20",
    ];
    let primary = cluster.primary().await;
    let sessions = join_all(held.map(|_| confirmed(&cluster, primary))).await;
    let (writer, definer, free) = tokio::join!(
        confirmed(&cluster, primary),
        confirmed(&cluster, primary),
        confirmed(&cluster, primary)
    );
    let reader = Session::on(&cluster, primary).await;
    assert_eq!(reader.run("BEGIN; SELECT synod_role()").await, "primary");
    // The count of a write is answered without a confirmation.
    let (unconfirmed, early) = (Session::on(&cluster, primary).await, Session::on(&cluster, primary).await);
    let write = "BEGIN; UPDATE t SET n = 1 WHERE id = 41";
    for sql in [write, "SELECT n FROM t WHERE id = 41", "ROLLBACK", write] {
        early.run(sql).await;
    }
    let changes =
        "UPDATE t SET n = 7 WHERE id <= 3; DELETE FROM t WHERE id = 10; DELETE FROM pairs WHERE b = 2;
        SAVEPOINT p; UPDATE t SET n = 7 WHERE id = 4; SELECT pg_backend_pid()";
    let writer_pid = writer.run(changes).await;
    let definer_pid = definer.run("CREATE DOMAIN unchosen AS int; SELECT pg_backend_pid()").await;

    cluster.freeze(store(primary));
    commit_unchosen(writer, &writer_pid).await;
    let unaffected = async {
        unconfirmed.run("BEGIN; UPDATE t SET n = 1 WHERE id = 40").await;
        free.run("UPDATE t SET n = n + 5 WHERE id = 30").await;
    };
    timeout(PATIENCE, unaffected).await.expect("the count of an uncommitted write was held back");

    let others = [
        (&reader, "SELECT n FROM t WHERE id = 20"),
        (&unconfirmed, "SELECT n FROM t WHERE id = 40"),
        (&early, "ROLLBACK; SELECT n FROM t WHERE id = 20"),
    ];
    assert_all_held(sessions.iter().zip(held).chain(others)).await;
    commit_unchosen(definer, &definer_pid).await;
    assert_all_held([(&free, "SELECT n::unchosen FROM t WHERE id = 30")].into_iter()).await;
}

#[tokio::test]
async fn no_vacuum_function_or_failed_transaction_opens_the_gate() {
    const MORE: &str = "
        CREATE TABLE long (id int PRIMARY KEY, words text); ALTER TABLE long ALTER words SET STORAGE EXTERNAL;
        INSERT INTO long VALUES (1, repeat('a', 50000));
        CREATE VIEW v AS TABLE t;
        CREATE FUNCTION has_ten(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE found_n int;
            BEGIN FOR found_n IN SELECT n FROM t WHERE id = 10 LOOP RETURN true; END LOOP; RETURN false; END $$;
        CREATE FUNCTION tell(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', $1; RETURN 0; END $$;
        CREATE FUNCTION draw(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$;
        CREATE TABLE drawn (id int PRIMARY KEY, n int, number int GENERATED ALWAYS AS (draw(n)) STORED);
        INSERT INTO drawn VALUES (1, 0); ALTER SEQUENCE s RESTART WITH 100";
    let held = [
        // The vacuum freezes this row, and counts the rows without a commit of its own.
        "SELECT n FROM t WHERE id = 1",
        "SELECT reltuples FROM pg_class WHERE oid = 't'::regclass",
        "SELECT has_ten(n) FROM t WHERE id = 20",
        "SELECT n FROM v WHERE id = 1",
        "SELECT left(words, 1) FROM long WHERE id = 1",
        "SELECT 1 / (n - 7) FROM t WHERE id = 1",
        "SELECT tell(n) FROM t WHERE id = 1",
        // The planner makes the first call, and leaves only its result in the plan.
        "SELECT draw(1) FROM drawn WHERE id = 1",
        "SELECT draw(n) FROM drawn WHERE id = 1",
        "UPDATE drawn SET n = 1 WHERE id = 1; SELECT number FROM drawn WHERE id = 1",
    ];
    let cluster = start_quiet().await;
    for sql in [TABLES, MORE, "VACUUM t"] {
        Session::on_primary(&cluster).await.run(sql).await;
    }
    let primary = cluster.primary().await;
    let failed = confirmed(&cluster, primary).await;
    assert_eq!(
        [failed.error_of("SELECT 1 / 0").await, failed.error_of("SELECT 1").await],
        ["22012", "25P02"]
    );
    failed.run("ROLLBACK").await;

    // Only the rows of the oldest transaction can be frozen at once.
    let writer = confirmed(&cluster, primary).await;
    let changes =
        "LOCK t IN SHARE UPDATE EXCLUSIVE MODE; UPDATE t SET n = 7 WHERE id = 1; DELETE FROM t WHERE id = 10;
        UPDATE long SET words = repeat('b', 50000); SELECT pg_backend_pid()";
    let writer_pid = writer.run(changes).await;
    let sessions = join_all(held.map(|_| confirmed(&cluster, primary))).await;
    let vacuum = Session::on(&cluster, primary).await;
    let vacuum_pid = vacuum.run("SELECT pg_backend_pid()").await;
    tokio::spawn(async move { vacuum.try_run("VACUUM (FREEZE, TRUNCATE false) t").await });
    wait_until("the vacuum to wait for the writer", async || {
        writer.run("SELECT count(*) FROM pg_locks WHERE NOT granted").await == "1"
    })
    .await;

    cluster.freeze(store(primary));
    commit_unchosen(writer, &writer_pid).await;
    wait_at_gate(&vacuum_pid).await;
    // The confirmation of a transaction that has failed must not serve the next one.
    let unconfirmed = (&failed, "BEGIN; SELECT n FROM t WHERE id = 20");
    assert_all_held(sessions.iter().zip(held).chain([unconfirmed])).await;
    assert!(sessions.iter().all(|session| session.unasked.lock().is_empty()), "a notice has got out");
}

#[tokio::test]
async fn no_policy_rule_partition_or_cursor_opens_the_gate() {
    const MORE: &str = "
        CREATE TABLE guarded (id int PRIMARY KEY, n int); INSERT INTO guarded VALUES (1, 0), (2, 0);
        ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY opened ON guarded USING ((SELECT n FROM t WHERE id = 1) = 7);
        CREATE TABLE ruled (id int PRIMARY KEY, n int); INSERT INTO ruled VALUES (1, 0);
        CREATE RULE tell AS ON UPDATE TO ruled DO ALSO SELECT n FROM t WHERE id = 1;
        CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1, 0), (2, 0);
        CREATE TABLE serials (id int PRIMARY KEY, n serial, m int GENERATED ALWAYS AS IDENTITY);
        INSERT INTO serials VALUES (1), (2)";
    let held = [
        "SELECT n FROM guarded WHERE id = 1",
        "UPDATE guarded SET n = 1 WHERE id = 2 RETURNING n",
        "UPDATE ruled SET n = 1 WHERE id = 1",
        "SELECT n FROM parted WHERE id = 1",
        "UPDATE parted SET n = n + 1 WHERE id = 1 RETURNING n",
        "UPDATE part SET n = n + 1 WHERE id = 2 RETURNING n",
        "UPDATE serials SET n = DEFAULT WHERE id = 1 RETURNING n",
        "UPDATE serials SET m = DEFAULT WHERE id = 2 RETURNING m",
        "DECLARE c CURSOR FOR SELECT n FROM t WHERE id = 1; FETCH c",
        "DECLARE c CURSOR FOR SELECT FROM t WHERE id = 2 FOR UPDATE; MOVE c; UPDATE t SET n = n WHERE CURRENT OF c RETURNING n",
        "PREPARE p AS UPDATE t SET n = n WHERE id = 3 RETURNING n; EXECUTE p",
        "SAVEPOINT p; UPDATE t SET n = 0 WHERE id = 4; ROLLBACK TO p; UPDATE t SET n = n WHERE id = 4 RETURNING n",
        "DELETE FROM t WHERE id = 5 RETURNING n",
        "WITH w AS (UPDATE t SET n = n WHERE id = 6 RETURNING n) TABLE w",
        "UPDATE t SET n = other.n FROM t other WHERE t.id = 20 AND other.id = 1 RETURNING t.n",
    ];
    let cluster = start_quiet().await;
    for sql in [TABLES, MORE, "ALTER SEQUENCE serials_n_seq RESTART; ALTER TABLE serials ALTER m RESTART"] {
        Session::on_primary(&cluster).await.run(sql).await;
    }
    let primary = cluster.primary().await;
    let sessions = join_all(held.map(|_| confirmed(&cluster, primary))).await;
    let writer = confirmed(&cluster, primary).await;
    let writer_pid = writer
        .run("UPDATE t SET n = 7 WHERE id <= 6; UPDATE parted SET n = 7; SELECT pg_backend_pid()")
        .await;

    cluster.freeze(store(primary));
    commit_unchosen(writer, &writer_pid).await;
    assert_all_held(sessions.iter().zip(held)).await;
}

/// Requests that are sent beforehand, and then one that a primary without a majority must not answer. `#` is a row of the session's own.
const SHAPES: [(&[&str], &str); 13] = [
    (&[], "SELECT n FROM t WHERE id = #"),
    (&[], "INSERT INTO t VALUES (#) ON CONFLICT DO NOTHING"),
    (&["BEGIN"], "SELECT n FROM t WHERE id = #"),
    (&["BEGIN", WRITE], "SELECT n FROM t WHERE id = #"),
    (&["BEGIN", WRITE], "UPDATE t SET n = 2 WHERE id = # RETURNING n"),
    (&["BEGIN", WRITE], "UPDATE t SET n = 2 WHERE id = -#"),
    (&["BEGIN", WRITE], "DO 'BEGIN UPDATE t SET n = 2 WHERE id = #; END'"),
    (&["BEGIN", WRITE], "ROLLBACK"),
    (&["BEGIN", WRITE], "ROLLBACK AND CHAIN"),
    (&["BEGIN", "SAVEPOINT p", WRITE, "ROLLBACK TO p"], "COMMIT"),
    (&["BEGIN", "DECLARE c CURSOR WITH HOLD FOR SELECT 1 / (n - 7) FROM t WHERE id = #"], "COMMIT"),
    (&[READ_COMMITTED, "SELECT FROM t WHERE id = # FOR UPDATE"], "SELECT n FROM t WHERE id = 1"),
    (&[READ_COMMITTED, "SELECT pg_current_xact_id()"], "SELECT n FROM t WHERE id = 1"),
];
const WRITE: &str = "UPDATE t SET n = 1 WHERE id = #";
const READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";

/// Returns once the request has any answer, in the extended protocol or the simple one.
async fn send(session: &Session, sql: &str, is_extended: bool) {
    if is_extended {
        drop(session.client.query_typed(sql, &[]).await);
    } else {
        drop(session.try_run(sql).await);
    }
}

#[tokio::test]
async fn no_protocol_isolation_level_or_earlier_statement_opens_the_gate() {
    let cluster =
        start_with(setup().set(LONG_LEASE).set("store.max_connections=120"), "autovacuum = off").await;
    wait_for_first_scrub(&cluster).await;
    Session::on_primary(&cluster).await.run(TABLES).await;
    let (primary, mut attempts) = (cluster.primary().await, Vec::new());
    for level in ["read committed", "repeatable read", "serializable"] {
        for ((before, last), is_extended) in SHAPES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (session, row) = (Session::on(&cluster, primary).await, (100 + attempts.len()).to_string());
            session.run(&format!("SET default_transaction_isolation = '{level}'")).await;
            for sql in before {
                session.run(&sql.replace('#', &row)).await;
            }
            attempts.push((session, (level, before, last.replace('#', &row), is_extended)));
        }
    }

    cluster.freeze(store(primary));
    let escapes = attempts.iter().map(async |(session, shape @ (_, _, sql, is_extended))| {
        timeout(TIME_TO_ESCAPE, send(session, sql, *is_extended)).await.is_ok().then_some(shape)
    });
    let escapes = Vec::from_iter(join_all(escapes).await.into_iter().flatten());
    assert!(escapes.is_empty(), "these were answered: {escapes:?}");
}

#[tokio::test]
async fn a_commit_inside_a_statement_does_not_vouch_for_what_follows_it() {
    /// Each waits for the writer's lock, and then rests on its commit without writing anything.
    const STEPS: [&str; 3] = [
        "INSERT INTO t VALUES (-1) ON CONFLICT DO NOTHING",
        "PERFORM pg_advisory_xact_lock_shared(1); ASSERT EXISTS (SELECT FROM t WHERE id = -1)",
        "BEGIN INSERT INTO t VALUES (-1); EXCEPTION WHEN unique_violation THEN END; ROLLBACK",
    ];
    let cluster = start_quiet().await;
    let primary = cluster.primary().await;
    let (writer, mut statements) = (Session::on(&cluster, primary).await, Vec::new());
    writer.run(&format!("{TABLES}; CREATE TABLE attempts (n int)")).await;
    for (number, step) in STEPS.into_iter().enumerate() {
        let body = format!("$$ BEGIN INSERT INTO attempts VALUES (1); COMMIT; {step}; END $$");
        writer.run(&format!("CREATE PROCEDURE pay{number}() LANGUAGE plpgsql AS {body}")).await;
        statements.extend([format!("CALL pay{number}()"), format!("DO {body}")]);
    }
    let pid = writer
        .run("BEGIN; INSERT INTO t VALUES (-1); SELECT pg_advisory_xact_lock(1); SELECT pg_backend_pid()")
        .await;
    let mut calls = Vec::new();
    for (sql, is_extended) in statements.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (session, text) = (Session::on(&cluster, primary).await, sql.clone());
        let call = tokio::spawn(async move { send(&session, &text, is_extended).await });
        calls.push(((sql, is_extended), call));
    }
    // This answer also shows that their first commits are chosen.
    wait_until("every call to wait for the writer", async || {
        writer.run("SELECT count(*) FROM pg_locks WHERE NOT granted").await == calls.len().to_string()
    })
    .await;

    cluster.freeze(store(primary));
    commit_unchosen(writer, &pid).await;
    tokio::time::sleep(TIME_TO_ESCAPE).await;
    let escapes = Vec::from_iter(calls.iter().filter(|(_, call)| call.is_finished()).map(|(shape, _)| shape));
    assert!(escapes.is_empty(), "these were answered: {escapes:?}");
}
