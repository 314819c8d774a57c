//! Log-only members and standbys beside PostgreSQL.

use super::support::{Session, start_with};
use crate::support::{Cluster, log, store};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_only_member_carries_a_commit_through_a_failover_and_a_standby_is_promoted() {
    let options = ["--engine", "postgres", "--log-only", "1", "--standbys", "1", "--lease", "3s"];
    let cluster = start_with(Cluster::of(2).options(&options).set("store.max_connections=60"), "").await;
    let first = cluster.primary().await;
    let second = 3 - first;
    cluster.kill_member(second);
    Session::on(&cluster, first)
        .await
        .run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        .await;
    cluster.kill_member(first);
    cluster.restart(log(second)).await;
    cluster.spawn(store(second));

    let session = Session::on_primary(&cluster).await;
    session.run("INSERT INTO t VALUES (2)").await;
    let position = session.run("SELECT synod_position()").await;
    Session::on(&cluster, 4).await.run(&format!("SELECT synod_wait({position}, 60000)")).await;
    cluster.stop(store(4)).await;
    cluster.stop(log(4)).await;
    session.run("INSERT INTO t VALUES (4)").await;

    cluster.kill_member(second);
    cluster.kill(log(3));
    cluster.restart(log(4)).await;
    cluster.spawn(store(4));
    assert!(cluster.force("--yes").await.ok().contains("Promoted:    member 4"));
    let sum = "INSERT INTO t VALUES (8); SELECT sum(id) FROM t";
    assert_eq!(Session::on_primary(&cluster).await.run(sum).await, "11");
    let stranded = cluster.synod(&format!("member stranded {}/m3/synod.toml", cluster.folder)).await.ok();
    assert!(!stranded.is_empty());
}
