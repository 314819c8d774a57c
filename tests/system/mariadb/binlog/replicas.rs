//! What once stopped a replica, or left it with other rows than the cluster.

use super::Replica;
use crate::mariadb::{ask, error_of, mariadb};
use crate::support::*;

#[tokio::test]
async fn a_replica_gets_the_effect_of_each_schema_change() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let mut replica = Replica::seed(&cluster, true).await;
    let mut session = cluster.connect_primary().await;

    // A replica would run each of these as `CREATE OR REPLACE`.
    for start in ["/* step 7 */", "-- step 7\n", "SET STATEMENT lock_wait_timeout = 600 FOR"] {
        assert_eq!(error_of(&mut session, &format!("{start} CREATE TABLE t (k INT KEY)")).await, Some(1050));
    }
    let copies = "CREATE TEMPORARY TABLE t (k INT PRIMARY KEY, memo TEXT);
        CREATE TABLE a LIKE t; CREATE TABLE IF NOT EXISTS `like` (LIKE t); DROP TEMPORARY TABLE t;
        INSERT INTO a VALUES (2, 'two'); INSERT INTO `like` SELECT * FROM a;
        EXECUTE IMMEDIATE CONCAT('ALTER TABLE t ADD built DATETIME DEFAULT NOW() COMMENT ', QUOTE(NOW()));
        ALTER TABLE t ADD usual DATETIME DEFAULT NOW(); SET time_zone = '+05:17'; ALTER TABLE t ADD local DATETIME DEFAULT NOW()";
    session.query(copies).await.unwrap();

    replica.catch_up(&cluster).await;
    let all = "SELECT * FROM t, a, `like`";
    assert_eq!(replica.session.query(all).await.unwrap().text(), session.query(all).await.unwrap().text());
}

#[tokio::test]
async fn a_replica_follows_a_table_without_a_key() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (v VARCHAR(9)); INSERT t VALUES ('a'), ('a')").await;
    let mut replica = Replica::seed(&cluster, true).await;
    let changes = "INSERT t VALUES ('A'), (NULL), (NULL); UPDATE t SET v = 'b' WHERE v = BINARY 'A';
        DELETE FROM t WHERE v IS NULL LIMIT 1";
    cluster.connect(1).await.query(changes).await.unwrap();
    replica.catch_up(&cluster).await;
    let all = "SELECT GROUP_CONCAT(IFNULL(v, '-') ORDER BY v) FROM t";
    assert_eq!(ask(&mut replica.session, all).await, "-,a,a,b");
    assert!(cluster.synod("tail").await.ok().contains(r#"{"v":"b"}"#));
}

#[tokio::test]
async fn a_replica_resumes_inside_a_large_transaction() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, text LONGTEXT)").await;
    let (by_gtid, by_file) = tokio::join!(Replica::seed(&cluster, true), Replica::seed(&cluster, false));
    let mut session = cluster.connect_primary().await;
    for (first, mut replica) in [(1000, by_gtid), (2000, by_file)] {
        // This limit breaks the connection at the one long row, far beyond the transaction's slot.
        let limit = "STOP SLAVE; SET GLOBAL slave_max_allowed_packet = 1048576; START SLAVE";
        replica.catch_up(&cluster).await;
        replica.session.query(limit).await.unwrap();
        let rows = format!(
            "INSERT INTO t SELECT {first} + seq, REPEAT('x', IF(seq = 90, 2000000, 9000)) FROM seq_1_to_99;
             INSERT INTO t VALUES ({first}, 'after')"
        );
        session.query(rows).await.unwrap();
        wait_until("the connection to break", async || replica.status().await["Slave_IO_Running"] == "No")
            .await;

        replica.session.query("SET GLOBAL slave_max_allowed_packet = DEFAULT; START SLAVE").await.unwrap();
        replica.catch_up(&cluster).await;
        let sum = "SELECT SUM(CRC32(CONCAT(id, text))) FROM t";
        assert_eq!(ask(&mut replica.session, sum).await, ask(&mut session, sum).await);
    }
}

#[tokio::test]
async fn a_server_that_cannot_confirm_that_it_is_current_sends_no_heartbeats() {
    let cluster = mariadb(1).start().await;
    let mut replica = Replica::seed(&cluster, true).await;
    replica.session.query("STOP SLAVE; SET GLOBAL slave_net_timeout = 3; START SLAVE").await.unwrap();
    wait_until("heartbeats", async || {
        let counted = replica.session.query("SHOW STATUS LIKE 'Slave_received_heartbeats'").await.unwrap();
        counted.text()[0][1] != "0" && replica.status().await["Slave_IO_Running"] == "Yes"
    })
    .await;

    cluster.freeze(log(1));
    wait_until("the replica to give up", async || replica.status().await["Slave_IO_Running"] != "Yes").await;
    cluster.wake(log(1));
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    replica.catch_up(&cluster).await;
}

#[tokio::test]
async fn a_replica_gets_what_a_failed_statement_dropped_though_its_result_is_logged_after_a_restart() {
    let cluster = mariadb(1).start().await;
    let names = Vec::from_iter((0..100).map(|number| format!("`t\n{number}`")));
    for name in &names {
        cluster.write(&format!("CREATE TABLE {name} (id INT PRIMARY KEY)")).await;
    }
    let mut replica = Replica::seed(&cluster, true).await;
    let mut session = cluster.connect_primary().await;

    // The log freezes once the statement has begun. If it freezes too late, the test only proves less.
    let marker = || std::fs::read(cluster.data(store(1)).join("engine/synod-schema-change")).unwrap();
    let before = marker();
    let freeze = async {
        while marker() == before {
            tokio::task::yield_now().await;
        }
        cluster.freeze(log(1));
    };
    let drop = format!("DROP TABLE {}, missing", names.join(", "));
    let both = async { tokio::join!(session.query(&drop), freeze) };
    let (answer, ()) = tokio::time::timeout(PATIENCE, both).await.unwrap();
    println!("the statement ended in {}", answer.unwrap_err());
    cluster.restart_member(1).await;

    cluster.write("CREATE TABLE IF NOT EXISTS later (id INT PRIMARY KEY)").await;
    replica.catch_up(&cluster).await;
    assert_eq!(replica.session.query("SHOW TABLES").await.unwrap().text(), [["later"]]);
}
