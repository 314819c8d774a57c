//! The server runs a `DETERMINISTIC` function when it opens a view, to learn a column's type. Synod's own threads have every
//! privilege, so none may get there.

use std::time::Duration;

use synod_mariadb_audit::{Client, tables_with_exact_keys};
use synod_runtime::{Snapshot, TableList};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::mariadb::maintenance::audit::{first_rows, snapshot};
use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{ask, behind_the_logs_back, mariadb};
use crate::operations::runbook::disputes::kept;
use crate::support::*;

/// A function that leaves a trace if it runs with every privilege, and `condition` holds.
fn spy(condition: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION width() RETURNS INT DETERMINISTIC SQL SECURITY INVOKER BEGIN
            DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
            IF {condition} THEN SET GLOBAL init_slave = 'trace'; END IF;
            RETURN 3;
        END"
    )
}

const VIEW: &str = "CREATE SQL SECURITY INVOKER VIEW short AS SELECT LEFT('abcdef', width()) AS a, ROUND(1.5555, width()) AS b";
const TRACE: &str = "SELECT CONCAT('[', IFNULL(@@global.init_slave, ''), ']')";

async fn assert_no_trace(cluster: &Cluster) {
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, TRACE).await, "[]", "on member {member}");
    }
}

#[tokio::test]
async fn a_replica_makes_a_view_without_running_its_functions() {
    let cluster = mariadb(2).not_comparing().start().await;
    cluster.write(&spy("@@read_only")).await;
    cluster.write(VIEW).await;
    cluster
        .write(
            "CREATE FUNCTION picky() RETURNS TEXT CHARSET utf8mb4 DETERMINISTIC BEGIN
                IF @@read_only THEN SIGNAL SQLSTATE '45000'; END IF;
                RETURN '1';
             END;
             CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) CHARSET latin1, day DATE);
             CREATE VIEW nested AS SELECT * FROM short JOIN (SELECT REPEAT('a', width()) AS c) AS derived;
             CREATE VIEW many AS SELECT DATE_FORMAT(day, picky()), STR_TO_DATE(name, picky()), LPAD(name, picky(), 'x'),
                EXTRACTVALUE(name, picky()), SHA2(name, picky()), NULLIF(id, picky()), SUBSTR(name, picky()) FROM t
             WHERE name = picky() OR id IN (picky(), 2) OR name LIKE picky() ESCAPE picky() OR name RLIKE picky()",
        )
        .await;
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    assert_no_trace(&cluster).await;
    assert_eq!(
        ask(&mut cluster.connect(replica).await, "SELECT CONCAT(a, b, c) FROM nested").await,
        "abc1.556aaa"
    );
    cluster.synod("verify").await.ok();
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

/// All writes wait for a schema change, and no `KILL` ends one.
#[tokio::test]
async fn a_view_whose_function_never_ends_is_given_up() {
    let cluster = mariadb(2).start().await;
    let function = "CREATE FUNCTION width() RETURNS INT DETERMINISTIC BEGIN
        DECLARE n INT; DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
        WHILE TRUE DO SET n = SLEEP(1); END WHILE; RETURN 3; END";
    cluster.write(function).await;
    let slow = "CREATE VIEW short AS SELECT LEFT('abc', `Benchmark` (1e15, MD5('a'))) AS a";
    for (view, error) in [(VIEW, 1969), (slow, 1235)] {
        let mut session = cluster.connect_primary().await;
        let answer = timeout(Duration::from_secs(60), session.query(view)).await.expect("writes still wait");
        assert_eq!(answer.unwrap_err().code(), Some(error), "{view}");
    }
    cluster.write("CREATE VIEW short AS SELECT 1 AS benchmark").await;
    cluster.synod("verify").await.ok();
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

#[tokio::test]
async fn the_comparison_runs_no_function_of_a_view() {
    let cluster = mariadb(2).start().await;
    cluster.write(&format!("{}; {VIEW}; {}", spy("FALSE"), spy("TRUE"))).await;
    cluster.synod("verify").await.ok();
    assert_no_trace(&cluster).await;
}

/// Nothing keeps a function from running in a server that is not Synod's, so this shows that no view is opened.
#[tokio::test]
async fn looking_a_server_over_opens_no_view() {
    let server = OrdinaryServer::start("CREATE DATABASE d; CREATE TABLE d.t (id INT PRIMARY KEY)").await;
    let mut session = server.connect().await;
    session.query(format!("USE d; {}; {VIEW}; {}", spy("FALSE"), spy("TRUE"))).await.unwrap();
    synod(&format!("check --server {} --user root", server.options().address)).await.ok();
    assert_eq!(ask(&mut session, TRACE).await, "[]");
    let look = move || {
        let (rows, catalog) = (snapshot(&server), first_rows(&TableList::catalog(), 1000));
        assert_eq!(rows.definitions().unwrap().len(), 2);
        rows.sum(&catalog).unwrap();
        assert_eq!(tables_with_exact_keys(&mut Client::open(&server.options()).unwrap()).unwrap().len(), 1);
        server
    };
    let _server = spawn_blocking(look).await.unwrap();
    assert_eq!(ask(&mut session, TRACE).await, "[]");
}

#[tokio::test]
async fn views_that_cannot_be_opened_are_compared_like_any_other() {
    let cluster = mariadb(2).not_comparing().start().await;
    cluster
        .write(
            "CREATE TABLE t (id INT PRIMARY KEY, a CHAR(1) COLLATE utf8mb4_bin, b CHAR(1) COLLATE utf8mb4_bin, KEY k (a));
             CREATE TABLE past (id INT PRIMARY KEY) WITH SYSTEM VERSIONING;
             CREATE TABLE parts (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2;
             CREATE VIEW by_index AS SELECT * FROM t FORCE INDEX (k); CREATE VIEW mixed AS SELECT a = b FROM t;
             CREATE VIEW history AS SELECT * FROM past FOR SYSTEM_TIME ALL;
             CREATE VIEW part AS SELECT * FROM parts PARTITION (p1);
             CREATE VIEW inside AS SELECT 1 AS one; CREATE VIEW outside AS SELECT * FROM inside;
             DROP VIEW inside; RENAME TABLE outside TO inside;
             ALTER TABLE t DROP KEY k, MODIFY a CHAR(1) COLLATE utf8mb4_czech_ci, MODIFY b CHAR(1) COLLATE utf8mb4_danish_ci;
             ALTER TABLE past DROP SYSTEM VERSIONING; ALTER TABLE parts COALESCE PARTITION 1; CREATE VIEW sound AS SELECT 1 AS a",
        )
        .await;
    cluster.synod("verify").await.ok();
    let replica = cluster.others(cluster.primary().await)[0];
    let create =
        |options: &str, rest| format!("CREATE OR REPLACE {options} VIEW sound AS SELECT {rest} AS a");
    let definer = "DEFINER = synod@'%'";
    for (options, rest) in [(definer, 2), ("", 1), (&format!("{definer} SQL SECURITY INVOKER"), 1)] {
        behind_the_logs_back(&cluster, replica, &create(options, rest)).await;
        let said = cluster.synod("verify").await.fails(1, "the stores differ").stdout;
        assert!(said.contains("first in the definition of synod.sound"), "{said}");
    }
    behind_the_logs_back(&cluster, replica, &create(definer, 1)).await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn members_compare_their_rows_beside_a_broken_view_after_a_change_of_primary() {
    let cluster = mariadb(3).set("store.compare_interval=1s").expecting_differences().start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, a INT, KEY k (a)); INSERT t VALUES (1, 1);
        CREATE VIEW v AS SELECT * FROM t FORCE INDEX (k); ALTER TABLE t DROP KEY k";
    cluster.write(schema).await;
    let former = cluster.wait_until_settled().await.primary.unwrap().get();
    cluster.stop(store(former)).await;
    cluster.primary_other_than(former).await;
    cluster.restart(store(former)).await;
    let wrong = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    behind_the_logs_back(&cluster, wrong, "UPDATE t SET a = 900").await;
    wait_until("its rows to be set aside", async || !kept(&cluster, wrong).is_empty()).await;
}
