//! A transaction that is larger than its slot reaches a reader by offset whole, or that reader gets an error.

use super::refusals::{end_of, read};
use super::{ROOT, Replica, connect, python_with_readers};
use crate::mariadb::{ask, mariadb};
use crate::support::*;

const TABLES: &str = "CREATE TABLE a (id INT PRIMARY KEY, text LONGTEXT); CREATE TABLE b LIKE a";
const LARGE: &str = "INSERT a SELECT seq, REPEAT('x', 1000) FROM seq_1_to_500";

/// The place that an error tells the reader to go on from.
fn advice<'a>(refused: &'a Run, before: &str) -> &'a str {
    refused.stderr.split_once(before).unwrap().1.split('`').next().unwrap()
}

#[tokio::test]
async fn a_reader_that_skips_old_offsets_gets_every_row_of_very_many_statements_or_an_error() {
    let (python, cluster) = (python_with_readers().await, mariadb(1).start().await);
    cluster.write(TABLES).await;
    let script = format!("{ROOT}/tests/system/mariadb/binlog/with_rising_offsets.py");
    let port = cluster.ports.binlog().port().to_string();
    let commit_and_read = async |turns: u32, body: &str| {
        let end = connect(&cluster).await.query("SHOW MASTER STATUS").await.unwrap().text().remove(0);
        cluster.write(&format!("BEGIN; FOR i IN 1 .. {turns} DO {body}; END FOR; COMMIT")).await;
        run(&python, &[&script, &port, USER, PASSWORD, &end[0], &end[1]]).await
    };

    let read_ids = commit_and_read(90_000, "INSERT a (id) VALUES (i)").await.ok();
    let ids = Vec::from_iter(read_ids.split_whitespace().map(|id| id.parse::<u32>().unwrap()));
    assert!(ids.iter().copied().eq(1..=90_000), "it got {} rows", ids.len());

    // Rows of two tables cannot share an event.
    let refused = commit_and_read(45_000, "INSERT a (id) VALUES (-i); INSERT b (id) VALUES (i)").await;
    let refused = refused.fails(1, "more events than offsets");
    assert_eq!(refused.stdout, "");
    let file = ask(&mut connect(&cluster).await, "SHOW MASTER STATUS").await;
    let printed =
        read(&cluster, &format!("--start-position={} {file}", advice(&refused, "by GTID from `"))).await;
    assert_eq!(printed.ok().matches("### INSERT").count(), 90_000);
}

/// The tool finds its `--stop-position` by counting bytes, and does not say whether it has one.
#[tokio::test]
async fn the_stock_tool_does_not_stop_early_at_an_offset() {
    let cluster = mariadb(1).start().await;
    let first_file = ask(&mut connect(&cluster).await, "SHOW MASTER STATUS").await;
    cluster.write(&format!("{TABLES}; INSERT b VALUES (101, '')")).await;
    let [_, before] = end_of(&cluster, 0).await;
    cluster.write(&format!("{LARGE}; INSERT b VALUES (102, '')")).await;
    let [gtid, offset] = end_of(&cluster, 0).await.map(|it| it.replace("--start", "--stop"));
    assert!(before.ends_with(&first_file));

    assert!(read(&cluster, &before.replace("--start", "--stop")).await.ok().contains("@1=101"));
    let refused = read(&cluster, &offset).await.fails(1, "too large for `mariadb-binlog`");
    assert_eq!(refused.stdout.matches("### INSERT").count(), 1);
    let printed =
        read(&cluster, &format!("--start-position={} {gtid}", advice(&refused, "`--start-position="))).await;
    assert_eq!(printed.ok().matches("### INSERT").count(), 501);
}

/// An operator looks at the transaction that has stopped a replica, by the place that the replica shows.
#[tokio::test]
async fn a_replicas_marked_name_is_not_taken_for_an_empty_file() {
    let cluster = mariadb(1).start().await;
    cluster.write(TABLES).await;
    let mut replica = Replica::seed(&cluster, false).await;
    replica.session.query("INSERT a VALUES (500, 'in the way')").await.unwrap();
    cluster.write(LARGE).await;
    wait_until("the replica to stop", async || replica.status().await["Last_SQL_Errno"] == "1062").await;
    let status = replica.status().await;
    let (marked, offset) = (&status["Relay_Master_Log_File"], &status["Exec_Master_Log_Pos"]);

    // Without `--to-last-log` the tool ends at the first file of another name.
    let port = cluster.ports.binlog().port();
    let line = format!("--no-defaults -R -v -h127.0.0.1 -P{port} -u{USER} -p{PASSWORD} -j{offset} {marked}");
    let refused = run("mariadb-binlog", &Vec::from_iter(line.split(' '))).await.fails(1, "only a replica");
    let end = connect(&cluster).await.query("SHOW MASTER STATUS").await.unwrap().text().remove(0);
    assert_eq!(advice(&refused, "Go on from `"), format!("{}:{offset}", end[0]));

    replica.session.query("DELETE FROM a; START SLAVE").await.unwrap();
    replica.catch_up(&cluster).await;
    assert_eq!(ask(&mut replica.session, "SELECT COUNT(*) FROM a").await, "500");
}
