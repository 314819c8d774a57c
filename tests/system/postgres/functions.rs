//! Transaction IDs, outcomes and positions.

use super::support::{Session, sql_address, start};
use crate::support::{PASSWORD, store, wait_until};

const ID: &str = "SELECT synod_txn_id()";

#[tokio::test]
async fn an_id_speaks_for_exactly_one_transaction() {
    let cluster = start().await;
    let (session, asker) = (
        Session::on_primary(&cluster).await,
        Session::on(&cluster, cluster.others(cluster.primary().await)[0]).await,
    );
    session.run("CREATE TABLE t (a int PRIMARY KEY); CREATE SEQUENCE s").await;

    let cases: [(&[&str], &str); 14] = [
        (&["INSERT INTO t VALUES (1)"], "committed"),
        (
            &["SELECT * FROM t", "SELECT nextval('s')", "BEGIN", "INSERT INTO t VALUES (2)", "ROLLBACK"],
            "aborted",
        ),
        (&["SELECT * FROM t", "BEGIN", "INSERT INTO t VALUES (2)", "COMMIT"], "committed"),
        (
            &[
                "BEGIN; SAVEPOINT p; INSERT INTO t VALUES (3); ROLLBACK TO p; INSERT INTO t VALUES (4); COMMIT",
            ],
            "committed",
        ),
        (&["INSERT INTO t VALUES (1)", ID], "aborted"),
        (&["INSERT INTO t VALUES (1)", "ROLLBACK"], "aborted"),
        (&["UPDATE t SET a = 0 WHERE false", ID], "aborted"),
        (&["UPDATE t SET a = 0 WHERE false", "COMMIT"], "aborted"),
        // The next commit could be a driver's own retry.
        (&["INSERT INTO t VALUES (1)"], "unclear"),
        (&["UPDATE t SET a = 0 WHERE false"], "unclear"),
        (&["BEGIN; SELECT 1; COMMIT"], "aborted"),
        (&["DISCARD ALL"], "aborted"),
        (&["ALTER TABLE t ADD b int"], "committed"),
        (&["DO $$ BEGIN INSERT INTO t VALUES (5); ROLLBACK; INSERT INTO t VALUES (6); END $$"], "unclear"),
    ];
    for (number, (requests, outcome)) in cases.into_iter().enumerate() {
        let id = session.run(ID).await;
        assert_eq!(session.run(ID).await, id, "asking again changes nothing");
        for sql in requests {
            let _ = session.try_run(sql).await;
        }
        // The ID is spent, so this is not taken for it.
        session.run(&format!("INSERT INTO t VALUES ({})", 100 + number)).await;
        assert_eq!(asker.status_of(&id).await, outcome, "{requests:?}");
    }
    for (number, failing) in ["SELECT 1/0", "SAVEPOINT p; SELECT 1/0"].into_iter().enumerate() {
        for (end, row) in [("ROLLBACK", 200 + number), ("COMMIT", 300 + number)] {
            let failed = session.run(&format!("BEGIN; {ID}")).await;
            assert_eq!(session.error_of(failing).await, "22012");
            session.run(end).await;
            let retry = session.run(ID).await;
            session.run(&format!("INSERT INTO t VALUES ({row})")).await;
            assert_eq!(
                [asker.status_of(&failed).await, asker.status_of(&retry).await],
                ["aborted", "committed"]
            );
        }
    }
    // A pool's reset commits the drop of temporary tables. That is no payment, but it can share a transaction with one.
    for (sql, outcome) in [
        ("DISCARD ALL", "aborted"),
        ("DISCARD TEMP", "aborted"),
        ("RESET ALL; CLOSE ALL; SELECT pg_advisory_unlock_all(); DISCARD TEMP; DISCARD SEQUENCES", "aborted"),
        ("BEGIN; DISCARD TEMP; COMMIT", "aborted"),
        ("INSERT INTO t VALUES (400); DISCARD TEMP", "committed"),
        ("DISCARD TEMP; INSERT INTO t VALUES (401)", "committed"),
        ("DISCARD TEMP; INSERT INTO t VALUES (402); DISCARD TEMP", "committed"),
        ("BEGIN; DISCARD TEMP; COMMIT; INSERT INTO t VALUES (403)", "unclear"),
    ] {
        session.run("CREATE TEMPORARY TABLE dropped_by_a_pool (a int)").await;
        let id = session.run(ID).await;
        session.run(sql).await;
        assert_eq!(asker.status_of(&id).await, outcome, "{sql}");
    }

    session.run("CREATE TEMPORARY TABLE dropped_at_exit (a int)").await;
    let unused = session.run(ID).await;
    drop(session);
    let count = "SELECT count(*) FROM pg_class WHERE relname = 'dropped_at_exit'";
    let watcher = Session::on_primary(&cluster).await;
    wait_until("the session to exit", async || watcher.run(count).await == "0").await;
    assert_eq!(asker.status_of(&unused).await, "aborted");

    assert_eq!(asker.error_of(ID).await, "25006");
    assert_eq!(asker.error_of("SELECT synod_txn_status('soon')").await, "22023");
}

#[tokio::test]
async fn asking_aborts_an_open_transaction_but_only_for_its_own_user_or_a_superuser() {
    let cluster = start().await;
    let admin = Session::of_admin(&cluster, cluster.ports.router()).await;
    admin.run(&format!("CREATE ROLE stranger LOGIN PASSWORD '{PASSWORD}'")).await;
    let asker = Session::on_primary(&cluster).await;
    asker.run("CREATE TABLE t (a int PRIMARY KEY)").await;

    for asker in [&asker, &admin] {
        let session = Session::on_primary(&cluster).await;
        let id = session.run(&format!("BEGIN; INSERT INTO t VALUES (1); {ID}")).await;
        assert_eq!(asker.status_of(&id).await, "aborted");
        // The retry does not wait for the first attempt's lock.
        asker.run("INSERT INTO t VALUES (1); DELETE FROM t").await;
        assert!(session.try_run("COMMIT").await.is_err());
    }

    let session = Session::on_primary(&cluster).await;
    let id = session.run(&format!("BEGIN; INSERT INTO t VALUES (2); {ID}")).await;
    let stranger = Session::open_as(cluster.ports.router(), "stranger", PASSWORD).await.unwrap();
    assert_eq!(stranger.status_of(&id).await, "pending");
    session.run("COMMIT").await;
    assert_eq!(
        (stranger.status_of(&id).await, asker.run("SELECT sum(a) FROM t").await),
        ("committed".into(), "2".into())
    );
    assert!(cluster.synod(&format!("txn {id}")).await.ok().contains("committed"));
}

#[tokio::test]
async fn a_commits_position_is_its_place_in_the_log_and_a_replica_waits_for_it() {
    let cluster = start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let (writer, reader) = (Session::on_primary(&cluster).await, Session::on(&cluster, replica).await);
    assert_eq!(writer.run("SELECT synod_role(), synod_last_commit()").await, "primary|0");
    writer.run("CREATE TABLE t (a int)").await;
    for count in 1..=50 {
        let id = writer.run(ID).await;
        let position =
            writer.run("BEGIN; INSERT INTO t VALUES (1); COMMIT; SELECT synod_last_commit()").await;
        reader.run(&format!("SELECT synod_wait({position}, 60000)")).await;
        assert_eq!(
            reader.run(&format!("SELECT count(*), synod_position() >= {position} FROM t")).await,
            format!("{count}|t")
        );
        if count == 50 {
            let entries = cluster.synod(&format!("tail --from {position}")).await.ok();
            assert!(entries.lines().next().unwrap().contains(&format!("\"{id}\"")), "{id} in {entries}");
        }
    }
    assert_eq!(reader.error_of("SELECT synod_wait(1000000, 10)").await, "55P03");
    assert_eq!(
        reader.error_of("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT synod_wait(1, 10)").await,
        "0A000"
    );
}

#[tokio::test]
async fn a_restarted_replica_admits_nobody_until_it_has_caught_up_and_a_promoted_one_closes_its_sessions() {
    let cluster = start().await;
    let primary = cluster.primary().await;
    let [replica, other] = cluster.others(primary)[..] else { panic!("there are three members") };
    let session = Session::on(&cluster, other).await;
    cluster.synod(&format!("switchover --to {other}")).await.ok();
    Session::on_primary(&cluster).await.run("CREATE TABLE t (a int)").await;
    assert!(session.try_run("INSERT INTO t VALUES (1)").await.is_err());
    assert_eq!(Session::on_primary(&cluster).await.run("SELECT count(*) FROM t").await, "0");

    cluster.kill_member(replica);
    cluster.restart(store(replica)).await;
    wait_until("the server to be up, and the store to keep its door closed", async || {
        let refusal = Session::open(sql_address(&cluster, replica)).await.err().expect("it has no log node");
        format!("{refusal:?}").contains("still recovering")
    })
    .await;
}
