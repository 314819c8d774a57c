//! One member is down, and another stops in order.

use synod_types::MemberId;

use crate::support::*;

async fn stop(cluster: &Cluster, member: u8) {
    for process in [store(member), log(member)] {
        cluster.folder.stop(&[process]).await.unwrap();
    }
}

/// Waits until member 2 has no vote for lack of an answer from `other`.
async fn expect_waiting_for(cluster: &Cluster, other: u8) {
    wait_until("member 2 to wait", async || {
        let awaited = cluster.client(2).status().await.unwrap().awaited;
        awaited.expect("member 2 votes") == [MemberId::new(other)]
    })
    .await;
}

for_each_engine!(with_a_member_down_the_others_reboot_in_turn_and_writes_resume);
async fn with_a_member_down_the_others_reboot_in_turn_and_writes_resume(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    cluster.kill_member(3);
    for member in [1, 2] {
        payments.wait_for_more(100).await;
        stop(&cluster, member).await;
        cluster.clear_memory(member);
        cluster.restart_member(member).await;
    }
    payments.wait_for_more(100).await;
    cluster.restart_member(3).await;
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn a_copy_from_after_an_orderly_stop_does_not_vote_once_the_disk_has_started() {
    let cluster = Cluster::of(3).proxied().start().await;
    cluster.kill_member(1);
    stop(&cluster, 2).await;
    let folder = cluster.data(log(2)).display().to_string();
    run("cp", &["-a", &folder, &format!("{folder}.old")]).await.ok();

    cluster.restart_member(2).await;
    wait_until("member 2 to vote", async || cluster.client(2).status().await.unwrap().awaited.is_none())
        .await;
    cluster.isolate(3);
    cluster.restart_member(1).await;
    cluster.write("CREATE TABLE IF NOT EXISTS precious (id INT PRIMARY KEY)").await;

    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    run("sh", &["-ec", &format!("cp -a {folder}.old/* {folder}")]).await.ok();
    std::fs::remove_dir_all(cluster.data(store(2))).unwrap();
    cluster.clear_memory(2);
    cluster.heal();
    cluster.restart_member(2).await;
    wait_until("member 2 to wait for member 1, or to give up its vote", async || {
        let status = cluster.client(2).status().await.unwrap();
        !status.voter || status.awaited.expect("the copy votes") == [MemberId::new(1)]
    })
    .await;

    cluster.restart_member(1).await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        cluster.connect(member).await.query("SELECT id FROM precious").await.unwrap();
    }
}

#[tokio::test]
async fn a_member_whose_last_peer_is_lost_goes_on_with_the_third_once_that_peer_is_fenced() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    cluster.kill_member(3);
    payments.wait_for_more(100).await;
    stop(&cluster, 2).await;
    cluster.kill_member(1);
    for member in [2, 3] {
        cluster.restart_member(member).await;
    }
    expect_waiting_for(&cluster, 1).await;
    cluster.synod("member vouch").await.fails(1, "`synod member vouch --fenced 1`");
    cluster.synod("member vouch --fenced 1").await.ok();
    payments.wait_for_more(100).await;
    cluster.restart_member(1).await;
    payments.finish().await.check(&cluster).await;
}
