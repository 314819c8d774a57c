//! A store that cannot go on, or is told not to, ends.

use super::{behind_the_logs_back, mariadb};
use crate::support::store;

/// The store waits for half a lease period before it starts over, and the signal comes meanwhile.
#[tokio::test]
async fn a_store_that_is_stopped_just_after_a_record_has_failed_ends() {
    let cluster =
        mariadb(3).options(&["--lease", "4s"]).not_comparing().expecting_differences().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t VALUES (1, 0)").await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.connect(replica).await.query("SELECT * FROM t").await.unwrap();
    behind_the_logs_back(&cluster, replica, "UPDATE t SET v = 9").await;
    cluster.write("UPDATE t SET v = v + 1").await;
    cluster.wait_for_output(store(replica), "trying the records again").await;
    cluster.stop(store(replica)).await;
}
