//! A statement that has failed or was interrupted says so and changes nothing, also where the server would drop that.

use synod_mysql_protocol::client::Connection;

use super::write_sets::play;
use super::{ask, mariadb};
use crate::support::Cluster;

const ROWS: &str = "SELECT GROUP_CONCAT(id, '=', IFNULL(n, 'null') ORDER BY id) FROM t";

async fn start() -> (Cluster, Connection) {
    let cluster = mariadb(1).start().await;
    let table =
        "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n <= 150)); INSERT t VALUES (1, 100), (2, 100);
        CREATE TABLE u (id INT PRIMARY KEY, n INT)";
    cluster.write(table).await;
    let session = cluster.connect_primary().await;
    (cluster, session)
}

async fn assert_unchanged(session: &mut Connection, sql: &str) {
    assert_eq!(ask(session, ROWS).await, "1=100,2=100", "{sql}");
    assert_eq!(ask(session, "SELECT COUNT(*) FROM u").await, "0", "{sql}");
}

#[tokio::test]
async fn an_insert_whose_returning_fails_changes_nothing() {
    let (cluster, mut session) = start().await;
    let programs = "CREATE FUNCTION pay(amount INT) RETURNS INT BEGIN
            UPDATE t SET n = n - amount WHERE id = 1; UPDATE t SET n = n + amount WHERE id = 2; RETURN 1;
        END;
        CREATE FUNCTION careful() RETURNS INT BEGIN
            DECLARE EXIT HANDLER FOR SQLEXCEPTION RETURN 7; RETURN (SELECT id FROM t);
        END";
    cluster.write(programs).await;
    for insert in [
        "INSERT u VALUES (1, 60)",
        "INSERT IGNORE u VALUES (1, 60)",
        "REPLACE u VALUES (1, 1), (2, 60)",
        "INSERT u VALUES (1, 1), (1, 1) ON DUPLICATE KEY UPDATE n = 60",
    ] {
        let sql = format!("{insert} RETURNING id, pay(n)");
        let script = format!("4025 {sql} | BEGIN | 4025 {sql} | COMMIT | 4025 EXECUTE IMMEDIATE '{sql}'");
        play(&mut session, &script).await;
        assert_unchanged(&mut session, &sql).await;
    }
    assert_eq!(ask(&mut session, "INSERT u VALUES (1, 10) RETURNING careful() + pay(n)").await, "8");
    assert_eq!(ask(&mut session, ROWS).await, "1=90,2=110");
}
