//! What one server knows and the others do not, such as its caches, must not make a schema change end otherwise there.

use super::schema::assert_no_rows_were_replaced;
use super::{as_owner, error_of, mariadb};
use crate::support::Cluster;

async fn assert_all_agree(cluster: &Cluster) {
    cluster.write("CREATE TABLE last (id INT PRIMARY KEY)").await;
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

/// The trigger takes the server many milliseconds to parse, so the time limit runs out in the middle of that.
#[tokio::test]
async fn a_reader_that_is_interrupted_as_it_opens_a_table_leaves_the_triggers_whole() {
    let cluster = mariadb(3).start().await;
    let body = "SET NEW.id = NEW.id + 0; ".repeat(10_000);
    for (table, partitions) in [("t", ""), ("u", "PARTITION BY HASH (id) PARTITIONS 2")] {
        let trigger = |name| format!("CREATE TRIGGER {table}_{name} BEFORE INSERT ON {table} FOR EACH ROW");
        cluster.write(&format!("CREATE TABLE {table} (id INT PRIMARY KEY) {partitions}")).await;
        cluster.write(&format!("{} BEGIN {body} END", trigger("long"))).await;
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        for replica in cluster.others(primary) {
            let read = format!("SET STATEMENT max_statement_time = 0.01 FOR SELECT SLEEP(1) FROM {table}");
            let mut reader = cluster.connect(replica).await;
            reader.query("SET wsrep_sync_wait = 0").await.unwrap();
            as_owner(&cluster, replica, "FLUSH LOCAL TABLES").await.ok();
            assert_eq!(error_of(&mut reader, &read).await, Some(1969));
        }
        cluster.write(&format!("{} DO 0", trigger("short"))).await;
    }
    assert_all_agree(&cluster).await;
}
