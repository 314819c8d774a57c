//! A primary that is lost during a schema change keeps its rows.

use synod_mysql_protocol::client::{Connection, Options};
use synod_types::Position;

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::schema::provisional::{approvals, hold, pipe, position, status_of};
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::*;

const OBJECTS: &str = "CREATE TABLE gate (id INT PRIMARY KEY); CREATE TABLE t (id INT PRIMARY KEY, v INT);
    CREATE TABLE u LIKE t; CREATE TABLE old LIKE t;
    INSERT t VALUES (1, 1), (2, 2); CREATE SEQUENCE s NOCACHE; CREATE DATABASE d;
    CREATE VIEW w AS SELECT id FROM t; CREATE TRIGGER g BEFORE INSERT ON u FOR EACH ROW DO 1;
    CREATE PROCEDURE p() DO 1; CREATE FUNCTION f() RETURNS INT RETURN 1";

/// Has the primary lose its lease while it waits for the answers to the approval of `sql`. If it `is_heard`, it still reaches the
/// other stores. Returns what all members then say of the ID. On a slow machine the loss may come earlier or later.
async fn lose_primary_in(cluster: &Cluster, sql: &str, is_heard: bool) -> String {
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut session = cluster.connect(primary).await;
    let change = Position(position(&mut session).await + 1);
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    let others = cluster.others(primary);
    others.iter().for_each(|&other| cluster.link(Link::Store(primary, other)).cut());
    session.send(sql);
    session.flush().await.unwrap();
    let log = cluster.client(primary);
    wait_until("the change to be chosen", async || log.status().await.is_ok_and(|it| it.chosen >= change))
        .await;
    cluster.isolate(primary);
    others.iter().filter(|_| is_heard).for_each(|&other| cluster.link(Link::Store(primary, other)).heal());

    let heir = cluster.primary_other_than(primary).await;
    cluster.heal();
    cluster.write("REPLACE gate VALUES (1)").await;
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    let status = status_of(cluster, heir, &id).await;
    assert_eq!(status_of(cluster, primary, &id).await, status, "{sql}");
    status
}

/// None of these needs another.
const CHANGES: [&str; 9] = [
    "CREATE TABLE made (id INT PRIMARY KEY REFERENCES gate (id))",
    "ALTER TABLE t ADD w INT",
    "ALTER TABLE t MODIFY v BIGINT",
    "ALTER TABLE old RENAME TO moved",
    "CREATE OR REPLACE VIEW w AS SELECT v FROM t",
    "CREATE TRIGGER h AFTER DELETE ON t FOR EACH ROW DO 1",
    "CREATE PROCEDURE q() DO 1",
    "TRUNCATE t",
    "DROP TABLE t, u",
];

async fn lose_a_primary_in_each_change(is_heard: bool, usual: &str) {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write(OBJECTS).await;
    let mut statuses = Vec::new();
    for sql in CHANGES {
        statuses.push(lose_primary_in(&cluster, sql, is_heard).await);
        cluster.synod("verify").await.ok();
    }
    assert!(statuses.iter().any(|it| it == usual), "{statuses:?}");
}

#[tokio::test]
async fn the_next_primary_finishes_an_approved_change() {
    lose_a_primary_in_each_change(true, "committed").await;
}

#[tokio::test]
async fn a_primary_that_reaches_nobody_undoes_its_change() {
    lose_a_primary_in_each_change(false, "void").await;
}

/// A named pipe stands for a statement that kills each server which runs it.
#[tokio::test]
async fn only_one_successor_tries_a_change() {
    let cluster = mariadb(3).options(&["--lease", "5s"]).start().await;
    cluster.write(OBJECTS).await;
    let first = cluster.wait_until_settled().await.primary.unwrap().get();
    for member in cluster.others(first) {
        cluster.connect(member).await.query("SELECT f()").await.unwrap();
        run("mkfifo", &[pipe(&cluster, member).to_str().unwrap()]).await.ok();
    }
    let before = approvals(&cluster, first).await;
    let _held = hold(&cluster, first, cluster.connect(first).await, "TRUNCATE t").await;
    let has_begun = async || approvals(&cluster, first).await > before;
    wait_until("the change to begin", has_begun).await;
    cluster.kill(store(first));
    let runner = async || {
        cluster.others(first).into_iter().find(|&it| cluster.output(store(it)).contains("is run here"))
    };
    let second = eventually("a successor to run it", runner).await;
    let third = cluster.others(first).into_iter().find(|&it| it != second).unwrap();
    let hint = format!("member {second} is");
    let has_heard = async || {
        as_owner(&cluster, third, "SET wsrep_sync_wait = 0; INSERT gate VALUES (1)")
            .await
            .stderr
            .contains(&hint)
    };
    wait_until("the third to hear of that", has_heard).await;
    cluster.kill(store(second));
    cluster.write("REPLACE gate VALUES (1)").await;
    assert_eq!(ask(&mut cluster.connect(third).await, "SELECT COUNT(*) FROM t").await, "2");
}

/// The third store is frozen during the second's term, and so never sees that.
#[tokio::test]
async fn a_store_that_has_missed_a_failover_does_not_try_the_change_again() {
    let cluster = mariadb(3).options(&["--lease", "5s"]).start().await;
    cluster.write(OBJECTS).await;
    let first = cluster.wait_until_settled().await.primary.unwrap().get();
    let [second, third] = cluster.others(first)[..] else { unreachable!() };
    for member in [second, third] {
        cluster.connect(member).await.query("SELECT f() FROM t").await.unwrap();
    }
    run("mkfifo", &[pipe(&cluster, second).to_str().unwrap()]).await.ok();
    let before = approvals(&cluster, first).await;
    let _held = hold(&cluster, first, cluster.connect(first).await, "TRUNCATE t").await;
    wait_until("the change to begin", async || approvals(&cluster, first).await > before).await;
    cluster.freeze(store(third));
    cluster.kill(store(first));
    let log = cluster.client(third);
    let view = async || log.status().await.ok().map(|it| it.view.primary.map(|id| id.get()));
    wait_until("the second term to begin", async || view().await == Some(Some(second))).await;
    cluster.kill(store(second));
    wait_until("the second term to end", async || view().await == Some(None)).await;
    cluster.wake(store(third));
    cluster.write("REPLACE gate VALUES (1)").await;
    assert_eq!(ask(&mut cluster.connect(third).await, "SELECT COUNT(*) FROM t").await, "2");
}

/// The readers' answers wait for the change, and the change waits for their locks.
#[tokio::test]
async fn readers_give_way_to_a_change_that_is_taken_over() {
    let cluster = mariadb(3).options(&["--lease", "5s"]).start().await;
    cluster.write(OBJECTS).await;
    let first = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut readers = Vec::new();
    for member in cluster.others(first) {
        for sql in ["SELECT f(); LOCK TABLES t READ", "BEGIN; SELECT f() FROM t"] {
            let mut reader = cluster.connect(member).await;
            reader.query(sql).await.unwrap();
            readers.push(reader);
        }
    }
    let before = approvals(&cluster, first).await;
    let _held = hold(&cluster, first, cluster.connect(first).await, "TRUNCATE t").await;
    wait_until("the change to begin", async || approvals(&cluster, first).await > before).await;
    cluster.kill(store(first));
    cluster.write("REPLACE gate VALUES (1)").await;
    assert_eq!(ask(&mut cluster.connect_primary().await, "SELECT COUNT(*) FROM t").await, "0");
}

/// A successor may run these as soon as they are chosen, and has every right.
#[tokio::test]
async fn a_statement_that_is_approved_at_its_start_is_denied_before_it_is_logged() {
    let cluster = mariadb(1).start().await;
    cluster.write(OBJECTS).await;
    // Synod itself would stop a configured read-only user, whatever the server does.
    let account = format!("CREATE USER reader IDENTIFIED BY '{PASSWORD}'; GRANT SELECT ON *.* TO reader");
    as_owner(&cluster, 1, &account).await.ok();
    let mut session =
        Connection::open(&Options { user: "reader".into(), ..cluster.options(1) }).await.unwrap();
    let statements = "DROP TABLE t; DROP TABLE IF EXISTS none, t; DROP SEQUENCE s; RENAME TABLE t TO x; TRUNCATE t;
        CREATE DATABASE x; CREATE OR REPLACE DATABASE d; ALTER DATABASE d COMMENT 'x'; DROP DATABASE d; DROP VIEW w;
        DROP TRIGGER g; DROP TRIGGER IF EXISTS g; CREATE PROCEDURE x() DO 1; CREATE OR REPLACE PROCEDURE p() DO 2;
        CREATE FUNCTION x() RETURNS INT RETURN 1; DROP PROCEDURE p; DROP FUNCTION f; DROP FUNCTION synod_role;
        DROP FUNCTION IF EXISTS synod_role";
    let changes = async || cluster.metric(store(1), "synod_mariadb_schema_changes_total").await;
    let before = changes().await;
    for sql in statements.split(';') {
        assert!(error_of(&mut session, sql).await.is_some(), "{sql}");
        assert_eq!(changes().await, before, "{sql}");
    }
}
