//! `synod status` promises that trouble will pass only when it can see it passing.

use synod_types::{MemberId, Position};

use crate::support::*;

/// Waits for advice that contains `words`, and checks that none of it is a promise.
async fn expect_no_promise(cluster: &Cluster, words: &str) -> String {
    let report = cluster.wait_for(words, |report| report.advice.join("\n").contains(words)).await;
    let advice = report.advice.join("\n");
    assert!(!advice.contains("no help") && !advice.contains("by itself"), "{advice}");
    advice
}

#[tokio::test]
async fn a_follower_that_is_cut_off_is_no_spare_vote_and_is_not_catching_up() {
    let cluster = Cluster::of(3).proxied().start().await;
    let follower = cluster.others(cluster.primary().await)[0];
    cluster.isolate(follower);
    // Enough for it to count as behind.
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    cluster
        .wait_for("it to lag", |report| report.member(MemberId::new(follower)).unwrap().progress.is_some())
        .await;
    let advice = expect_no_promise(&cluster, &format!("Member {follower} ")).await;
    assert!(advice.starts_with("No vote to spare") && advice.contains("is cut off"), "{advice}");
}

#[tokio::test]
async fn a_store_that_finds_no_donor_says_so() {
    let cluster = Cluster::of(3).trimming().proxied().start().await;
    let payments = cluster.pay_with(4, 16 << 10).await;
    payments.wait_for_more(300).await;
    let ledger = payments.finish().await;
    cluster.wait_until_trimmed(Position(1)).await;
    let recipient = cluster.others(cluster.primary().await)[0];
    cluster.kill(store(recipient));
    std::fs::remove_dir_all(cluster.data(store(recipient))).unwrap();
    let nowhere = |config: &mut synod_config::Config| {
        config.peers.iter_mut().for_each(|peer| peer.store = "127.0.0.1:1".into());
    };
    let good = cluster.config(recipient).peers;
    cluster.edit(recipient, nowhere);
    cluster.restart(store(recipient)).await;
    expect_no_promise(&cluster, "no member has sent it one").await;

    cluster.edit(recipient, |config| config.peers = good);
    cluster.restart(store(recipient)).await;
    ledger.check(&cluster).await;
}

#[tokio::test]
async fn no_vote_is_promised_while_there_is_no_leader_to_give_it() {
    let cluster = Cluster::start().await;
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    std::fs::remove_dir_all(cluster.data(log(2))).unwrap();
    cluster.restart_member(2).await;
    expect_no_promise(&cluster, "Member 2 has no vote").await;
}

#[tokio::test]
async fn voters_that_answer_but_cannot_reach_each_other_are_not_said_to_be_electing() {
    let cluster = Cluster::of(3).proxied().start().await;
    [1, 2].into_iter().for_each(|member| cluster.isolate(member));
    expect_no_promise(&cluster, "cannot reach each other").await;
}
