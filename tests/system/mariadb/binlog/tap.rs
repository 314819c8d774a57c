//! A batch reader that compares names as text, and reads until an offset reaches the reported end.

use super::{ROOT, connect};
use crate::mariadb::mariadb;
use crate::support::*;

#[tokio::test]
async fn a_batch_reader_gets_every_row_once_through_twelve_switchovers_and_large_transactions() {
    let venv =
        run(&format!("{ROOT}/scripts/venv"), &["tap-mysql", "pipelinewise-tap-mysql==1.6.0"]).await.ok();
    let (python, script) = (
        format!("{}/bin/python", venv.trim()),
        format!("{ROOT}/tests/system/mariadb/binlog/with_tap_mysql.py"),
    );
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE pay (id INT PRIMARY KEY, memo TEXT)").await;
    cluster.write("CREATE DATABASE side; CREATE TABLE side.pay LIKE pay").await;
    let (folder, port) = (cluster.folder.to_string(), cluster.ports.binlog().port().to_string());
    let expect = async |way: &str, ids: &[u32]| {
        connect(&cluster).await;
        let read = run(&python, &[&script, &folder, &port, USER, PASSWORD, way]).await.ok();
        let read = Vec::from_iter(read.lines().map(|id| id.parse::<u32>().unwrap()));
        assert!(
            read == ids,
            "by {way} it got {} of the {} rows from {:?}",
            read.len(),
            ids.len(),
            ids.first()
        );
    };
    tokio::join!(expect("offset", &[]), expect("gtid", &[]));

    let mut next = 0;
    for round in 0..12 {
        let first = next;
        let mut insert = async |rows: u32| {
            let last = next + rows - 1;
            cluster
                .write(&format!("REPLACE pay SELECT seq, REPEAT('.', 200) FROM seq_{next}_to_{last}"))
                .await;
            next += rows;
        };
        // Each run crosses a switchover, and ends with a large transaction or just after one.
        insert(1).await;
        let successor = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
        cluster.synod(&format!("switchover --to {successor}")).await.ok();
        insert(if round % 4 == 0 { 5000 } else { 1000 }).await;
        if round % 2 == 1 {
            insert(1).await;
        }
        // The reader then saves a place inside a large transaction, since it passes over other databases.
        if round == 6 {
            let rows = "SELECT seq, REPEAT('.', 200) FROM seq_1_to_1000";
            cluster
                .write(&format!("BEGIN; REPLACE pay VALUES ({next}, ''); REPLACE side.pay {rows}; COMMIT"))
                .await;
            next += 1;
        }
        let ids = Vec::from_iter(first..next);
        tokio::join!(expect("offset", &ids), expect("gtid", &ids));
    }
}
