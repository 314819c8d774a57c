//! The server runs a `DETERMINISTIC` function when it opens a view, to learn a column's type. Synod's own threads have every
//! privilege, so none may get there.

use super::schema::assert_no_rows_were_replaced;
use super::{ask, mariadb};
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

#[tokio::test]
async fn the_comparison_runs_no_function_of_a_view() {
    let cluster = mariadb(2).start().await;
    cluster.write(&format!("{}; {VIEW}; {}", spy("FALSE"), spy("TRUE"))).await;
    cluster.synod("verify").await.ok();
    assert_no_trace(&cluster).await;
}
