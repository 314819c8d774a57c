//! Sessions queue for a row before they ask InnoDB for it. A client must see only InnoDB's own rules all the same.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{Cluster, wait_until};

/// Sends `sql`, and returns once it waits where InnoDB's tables of locks show it.
pub async fn begin_wait(cluster: &Cluster, session: &mut Connection, sql: &str) {
    session.send(sql);
    session.flush().await.unwrap();
    let waits = "SHOW STATUS LIKE 'Innodb_row_lock_current_waits'";
    wait_until("its wait", async || as_owner(cluster, 1, waits).await.ok().ends_with("\t1\n")).await;
}

pub async fn outcome(session: &mut Connection) -> Option<u16> {
    session.receive().await.unwrap().error.map(|it| it.code)
}

#[tokio::test]
async fn a_wait_for_a_row_ends_as_on_a_stock_server() {
    let cluster = mariadb(1).start().await;
    let (mut holder, mut other) = (cluster.connect(1).await, cluster.connect(1).await);
    let table = "CREATE TABLE t (bank VARCHAR(9), id INT, card INT UNIQUE, n INT, PRIMARY KEY (bank, id))";
    holder.query(format!("{table}; INSERT INTO t VALUES ('a', 1, 10, 0), ('a', 2, 20, 0)")).await.unwrap();
    let [first, second] = [1, 2].map(|id| format!("UPDATE t SET n = n + 1 WHERE bank = 'a' AND id = {id}"));
    let read = "SELECT n FROM t WHERE bank = 'a' AND id = 1 FOR UPDATE";

    holder.query(format!("BEGIN; {first}")).await.unwrap();
    assert_eq!(error_of(&mut other, &format!("{read} NOWAIT")).await, Some(1205));
    assert_eq!(error_of(&mut other, &format!("{read} WAIT 1")).await, Some(1205));
    assert!(other.query(format!("{read} SKIP LOCKED")).await.unwrap().rows.is_empty());
    let hurried = format!("SET STATEMENT max_statement_time = 0.005 FOR {read}");
    assert_eq!(error_of(&mut other, &hurried).await, Some(1969));

    begin_wait(&cluster, &mut other, &format!("BEGIN; {second}; {first}")).await;
    holder.send(&second);
    let mut outcomes = [outcome(&mut holder).await, outcome(&mut other).await];
    outcomes.sort();
    assert_eq!(outcomes, [None, Some(1213)]);
    holder.query("ROLLBACK").await.unwrap();
    other.query("ROLLBACK").await.unwrap();

    // The holder comes to the row's primary key after the other, and is no victim for that.
    holder.query("BEGIN; SELECT n FROM t WHERE card = 10 FOR UPDATE").await.unwrap();
    begin_wait(&cluster, &mut other, &first).await;
    holder.query(format!("{first}; COMMIT")).await.unwrap();
    assert_eq!(outcome(&mut other).await, None);
    assert_eq!(ask(&mut holder, "SELECT GROUP_CONCAT(n ORDER BY id) FROM t").await, "2,0");
}
