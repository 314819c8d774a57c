//! What a read-only user, or a stranger, can take from the others.

use synod_mysql_protocol::client::Connection;
use tokio::time::timeout;

use super::write_sets::play;
use super::{ask, mariadb};
use crate::limits::{log_in, start};
use crate::support::PATIENCE;

async fn pay(app: &mut Connection) {
    let payment = app.query("SET innodb_lock_wait_timeout = 1000; UPDATE t SET n = n + 1");
    timeout(PATIENCE, payment).await.expect("no row stays locked").unwrap();
}

#[tokio::test]
async fn a_read_only_user_keeps_no_row_from_a_writer() {
    let cluster = start(mariadb(1)).await;
    let (mut report, mut app) = (log_in(&cluster, 1, "report").await, log_in(&cluster, 1, "app").await);
    play(&mut app, "CREATE VIEW v AS SELECT * FROM t | BEGIN | SELECT * FROM t FOR UPDATE | COMMIT").await;
    play(&mut report, "SET idle_transaction_timeout = 0").await;
    for script in [
        "BEGIN | 1142 SELECT * FROM t WHERE id = 1 FOR UPDATE | SELECT * FROM t",
        "BEGIN | 1142 SELECT * FROM v LOCK IN SHARE MODE SKIP LOCKED",
        "BEGIN | 1142 SELECT * FROM t AS a, (SELECT * FROM t LOCK IN SHARE MODE) AS b",
        "BEGIN | PREPARE s FROM 'SELECT * FROM t FOR UPDATE' | 1142 EXECUTE s",
        "COMMIT | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | BEGIN | 1142 SELECT * FROM t",
    ] {
        play(&mut report, script).await;
        pay(&mut app).await;
    }
    // This asks for no locks, and InnoDB takes some all the same.
    assert_eq!(ask(&mut report, "COMMIT; BEGIN; SET @v = (SELECT SUM(n) FROM t); SELECT @v").await, "10");
    pay(&mut app).await;
    timeout(PATIENCE, report.closed()).await.expect("it is closed");
}
