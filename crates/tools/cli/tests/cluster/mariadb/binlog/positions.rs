//! Where the binlog is said to end.

use super::connect;
use crate::mariadb::{ask, mariadb};

/// A schema change stands for any record that is chosen, and not yet committed on the primary.
#[tokio::test]
async fn the_binlogs_end_is_not_beyond_what_the_next_read_sees() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT seq FROM seq_1_to_100000").await;
    let (mut reader, mut migrator) = (connect(&cluster).await, cluster.connect_primary().await);
    let slow = format!("{}id{}", "SHA2(".repeat(40), ", 512)".repeat(40));
    let change =
        format!("SET max_statement_time = 600; ALTER TABLE t ADD CHECK ({slow} <> ''), ALGORITHM = COPY");
    let changing = tokio::spawn(async move { migrator.query(change).await.map(drop) });
    while !changing.is_finished() {
        let gtid = ask(&mut reader, "SELECT @@gtid_binlog_pos").await;
        let end: u64 = gtid.rsplit('-').next().unwrap().parse().unwrap();
        let seen = ask(&mut reader, "SET STATEMENT wsrep_sync_wait = 0 FOR SELECT synod_position()").await;
        assert!(end <= seen.parse().unwrap(), "it ends at {end}, and reads show only position {seen}");
    }
    changing.await.unwrap().unwrap();
}
