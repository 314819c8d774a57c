//! Where the binlog is said to end, and that a reader gets there.

use std::fs;

use synod_mysql_protocol::client::Connection;
use tokio::time::timeout;

use super::{Replica, connect};
use crate::mariadb::{ask, mariadb};
use crate::support::*;

/// A schema change stands for any record that is chosen, and not yet committed on the primary.
#[tokio::test]
async fn the_binlogs_end_is_not_beyond_what_the_next_read_sees() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT seq FROM seq_1_to_100000").await;
    let (by_gtid, by_offset) = (connect(&cluster).await, connect(&cluster).await);
    let mut migrator = cluster.connect_primary().await;
    let slow = format!("{}id{}", "SHA2(".repeat(40), ", 512)".repeat(40));
    let change = format!(
        "SET max_statement_time = 600; ALTER TABLE t ADD CHECK ({slow} <> ''), ALGORITHM = COPY, LOCK = EXCLUSIVE"
    );
    let changing = tokio::spawn(async move { migrator.query(change).await.map(drop) });
    // An answer may wait for the change, so each question has its own reader.
    let watch = async |mut reader: Connection, question: &str| {
        while !changing.is_finished() {
            let end = match &reader.query(question).await.unwrap().text()[0][..] {
                [gtid] => gtid.rsplit('-').next().unwrap().parse().unwrap(),
                // In the first file a position has a slot of this size, and one slot comes before them all.
                status => status[1].parse::<u64>().unwrap() / 100_000 - 1,
            };
            let seen =
                ask(&mut reader, "SET STATEMENT wsrep_sync_wait = 0 FOR SELECT synod_position()").await;
            assert!(end <= seen.parse().unwrap(), "{question} ends at {end}, and reads show only {seen}");
        }
    };
    tokio::join!(watch(by_gtid, "SELECT @@gtid_binlog_pos"), watch(by_offset, "SHOW MASTER STATUS"));
    changing.await.unwrap().unwrap();
}

/// The link needs 35 s for the transaction, and a log node may owe a batch for 30.
#[tokio::test]
async fn a_transaction_that_is_long_on_its_way_reaches_a_reader() {
    let cluster = mariadb(1).start().await;
    let (near, file) = (cluster.folder.address(log(1)).unwrap(), cluster.folder.config_file(Process::Binlog));
    let (far, config) = (thin_link_to(near).await, fs::read_to_string(&file).unwrap());
    assert!(config.contains(&near.to_string()));
    fs::write(&file, config.replace(&near.to_string(), &far.to_string())).unwrap();
    cluster.restart(Process::Binlog).await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, noise BLOB)").await;
    cluster.write("INSERT INTO t SELECT seq, RANDOM_BYTES(1000) FROM seq_1_to_1400").await;
    let first = async || Some(connect(&cluster).await.query("SHOW BINARY LOGS").await.ok()?.text().remove(0));
    let name = eventually("the first file", first).await.remove(0);
    let start = ask(&mut connect(&cluster).await, &format!("SELECT BINLOG_GTID_POS('{name}', 200000)")).await;
    let port = cluster.ports.binlog().port();
    let line = format!("--no-defaults -R -t -v -h127.0.0.1 -P{port} -u{USER} -p{PASSWORD} -j{start} {name}");
    let read = timeout(PATIENCE, run("mariadb-binlog", &Vec::from_iter(line.split(' ')))).await;
    assert!(read.expect("it never got past the transaction").ok().contains("@1=1400"));
}

/// A former name has the epoch and the file's index, with nothing before them.
#[tokio::test]
async fn readers_go_on_from_a_former_name() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, text LONGTEXT)").await;
    let mut replica = Replica::seed(&cluster, false).await;
    let end = connect(&cluster).await.query("SHOW MASTER STATUS").await.unwrap().text().remove(0);
    let (stem, number) = end[0].split_once(".99").unwrap();
    let (former, offset) = (format!("{stem}.{}", number.trim_start_matches('0')), &end[1]);
    replica.session.query("STOP SLAVE").await.unwrap();
    cluster.write("INSERT t VALUES (101, REPEAT('x', 200000))").await;
    let later = connect(&cluster).await.query("SHOW MASTER STATUS").await.unwrap().text().remove(0).remove(1);
    cluster.write("INSERT t VALUES (102, ''); INSERT t VALUES (103, '')").await;

    // Without `--to-last-log` the tool ends at the first file of another name.
    let port = cluster.ports.binlog().port();
    let line = format!("--no-defaults -R -v -h127.0.0.1 -P{port} -u{USER} -p{PASSWORD} -j{later} {former}");
    let printed = run("mariadb-binlog", &Vec::from_iter(line.split(' '))).await.ok();
    assert!(printed.contains("@1=102") && printed.contains("@1=103"));

    let start =
        format!("CHANGE MASTER TO MASTER_LOG_FILE = '{former}', MASTER_LOG_POS = {offset}; START SLAVE");
    replica.session.query(start).await.unwrap();
    replica.catch_up(&cluster).await;
    assert_eq!(ask(&mut replica.session, "SELECT GROUP_CONCAT(id) FROM t").await, "101,102,103");
}
