//! Debezium, with the setting that the documentation gives.

use std::collections::BTreeSet;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use super::{ROOT, connect};
use crate::mariadb::mariadb;
use crate::operations::runbook::document::Section;
use crate::support::*;

const READER: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/mariadb/binlog/with_debezium.py");

#[tokio::test]
async fn a_snapshot_under_load_and_the_stream_after_it_miss_no_payment() {
    let venv = run(&format!("{ROOT}/scripts/debezium"), &[]).await.ok();
    let cluster = mariadb(1).start().await;
    let payments = cluster.pay_with(2, 0).await;
    payments.wait_for_more(50).await;
    connect(&cluster).await;

    let setting = Section::on_the_binlog("Other readers").inline("snapshot.locking.mode").remove(0);
    let port = cluster.ports.binlog().port().to_string();
    // It writes its messages into its working directory.
    let mut reader = Command::new(format!("{}/bin/python", venv.trim()));
    reader.args([READER, &port, USER, PASSWORD, &setting]).current_dir(cluster.folder.to_string());
    let mut reader = reader.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(reader.stdout.take().unwrap()).lines();
    let (mut copied, mut streamed, mut payments) = (BTreeSet::new(), BTreeSet::new(), Some(payments));
    while !streamed.contains(&0) {
        let line = timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().expect("it has failed");
        let ["payment", id, origin] = line.split(' ').collect::<Vec<_>>()[..] else {
            println!("{line}");
            continue;
        };
        let read = if origin == "r" { &mut copied } else { &mut streamed };
        assert!(read.insert(id.parse::<i64>().unwrap()), "{line} has come twice");
        if let Some(payments) = payments.take_if(|_| origin == "c") {
            payments.finish().await;
            cluster.write("INSERT INTO payments VALUES (0, 'last')").await;
        }
    }
    // The connector notes the position before it takes its snapshot, so the two may overlap.
    assert!(copied.difference(&streamed).count() >= 50, "the stream has not begun near the snapshot");
    let held = cluster.write("SELECT id FROM payments ORDER BY id").await.text().concat();
    assert_eq!(Vec::from_iter(copied.union(&streamed).map(i64::to_string)), held);
}
