//! A statement that crashes a stock server too costs a failover and nothing else.

use std::os::unix::process::ExitStatusExt;

use rustix::process::{Pid, Signal, kill_process};

use super::schema::assert_no_rows_were_replaced;
use super::{ask, error_of, mariadb};
use crate::support::{Cluster, store, wait_until};

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY); INSERT t SELECT seq FROM seq_1_to_100000";

/// The primary has crashed in a statement that must leave no trace.
async fn assert_fails_over(cluster: &Cluster, primary: u8) {
    assert_eq!(cluster.exit_status(store(primary)).await.signal(), Some(Signal::SEGV.as_raw()));
    let mut heir = cluster.connect(cluster.primary_other_than(primary).await).await;
    heir.query("INSERT t VALUES (0); ALTER TABLE t ADD v INT").await.unwrap();
    cluster.restart(store(primary)).await;
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
}

#[tokio::test]
async fn a_crash_in_a_transaction_undoes_it() {
    let cluster = mariadb(3).start().await;
    let function = "CREATE FUNCTION crash() RETURNS INT BEGIN
        CREATE TEMPORARY TABLE scratch (id INT DEFAULT NEXTVAL(q)); INSERT scratch VALUES (); RETURN 1;
    END";
    cluster.write(&format!("{TABLE}; CREATE SEQUENCE q NOCACHE; {function}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    assert_eq!(error_of(&mut cluster.connect(primary).await, "INSERT t VALUES (0), (-crash())").await, None);
    assert_fails_over(&cluster, primary).await;
}

/// No schema change is known to crash the server, so its thread is sent the signal.
#[tokio::test]
async fn a_schema_change_that_crashes_the_primary_is_not_run_by_the_others() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLE).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut session, mut watcher) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let slow = "ALTER TABLE t ADD v INT CHECK (LENGTH(REPEAT(id, 100000)) > 0), ALGORITHM = COPY";
    session.send(format!("SET max_statement_time = 600; {slow}"));
    session.flush().await.unwrap();
    let copying = "FROM information_schema.PROCESSLIST WHERE STATE = 'copy to tmp table'";
    let count = format!("SELECT COUNT(*) {copying}");
    wait_until("the copy to begin", async || ask(&mut watcher, &count).await == "1").await;
    let thread = ask(&mut watcher, &format!("SELECT TID {copying}")).await.parse().unwrap();
    kill_process(Pid::from_raw(thread).unwrap(), Signal::SEGV).unwrap();
    assert_fails_over(&cluster, primary).await;
}
