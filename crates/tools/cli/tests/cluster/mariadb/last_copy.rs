//! Crashes inside schema changes never cost the last copy of the rows. The log is trimmed, so it cannot make them again.

use super::copies::outgrow_the_log;
use super::{error_of, mariadb};
use crate::support::{Cluster, run, store, wait_until};

const TABLES: &str =
    "CREATE TABLE p (id INT PRIMARY KEY); CREATE TABLE t (id INT PRIMARY KEY REFERENCES p (id))";

#[tokio::test]
async fn a_change_that_a_crash_could_split_is_refused_unless_another_copy_is_safe() {
    let cluster = mariadb(2).trimming().start().await;
    cluster.write(TABLES).await;
    outgrow_the_log(&cluster).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replica = cluster.others(primary)[0];
    let mut session = cluster.connect(primary).await;
    let (copy, dump) = ("ALTER TABLE p FORCE, ALGORITHM = COPY", "/*!40000 ALTER TABLE `p` DISABLE KEYS */");

    cluster.kill(store(replica));
    let log = cluster.client(primary);
    let is_missed = async || log.status().await.is_ok_and(|it| it.peer_stores.iter().all(|it| !it.is_live));
    wait_until("the replica to be missed", is_missed).await;
    for statement in [copy, "DROP TABLE t, p"] {
        assert_eq!(error_of(&mut session, statement).await, Some(1205), "{statement}");
    }
    let harmless = "CREATE TABLE other (id INT PRIMARY KEY); INSERT p VALUES (1)";
    session.query(format!("{harmless}; LOCK TABLES p WRITE; {dump}; UNLOCK TABLES")).await.unwrap();
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;
    session.query(format!("LOCK TABLES p WRITE; {copy}; UNLOCK TABLES")).await.unwrap();

    // A named pipe keeps the replica inside a change.
    cluster.wait_until_settled().await;
    cluster.connect(replica).await.query("SELECT id FROM other").await.unwrap();
    run("mkfifo", &[cluster.data(store(replica)).join("engine/synod/other.TRG").to_str().unwrap()])
        .await
        .ok();
    session.query(format!("ALTER TABLE other RENAME TO another; LOCK TABLES p WRITE; {dump}")).await.unwrap();
    assert_eq!(error_of(&mut session, copy).await, Some(1205));
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
}
