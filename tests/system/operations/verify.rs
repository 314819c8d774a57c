//! `synod verify`.

use crate::support::*;

#[tokio::test]
async fn stores_are_compared_at_one_position_while_writes_continue() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay_with(32, 0).await;
    for _ in 0..20 {
        assert!(cluster.synod("verify").await.ok().contains("3 stores hold the same"));
        payments.wait_for_more(1).await;
    }
}

#[tokio::test]
async fn a_row_altered_behind_a_stores_back_is_named() {
    let cluster = Cluster::of(3).not_comparing().start().await;
    let payments = cluster.pay().await;
    let rows: Vec<_> = (10..5000).map(|id| format!("({id}, 100)")).collect();
    let sql = format!(
        "CREATE TABLE vault (id INT PRIMARY KEY, gold BIGINT); INSERT INTO vault VALUES {}",
        rows.join(",")
    );
    cluster.connect_primary().await.query(sql).await.unwrap();
    let member = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    cluster.stop(store(member)).await;
    let altered =
        synod_transactions::testing::tamper(&cluster.data(store(member)).join("engine"), DATABASE, "vault");
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;

    let said = cluster.synod("verify").await.fails(1, "the stores differ").stdout;
    assert!(said.contains("synod.vault, row id = 10\n"), "{said}");
    assert!(said.contains(&format!("member {member}: {altered}")), "{said}");

    // The remedy: an empty folder is filled from the others.
    cluster.kill(store(member));
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    cluster.restart(store(member)).await;
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn a_store_that_is_down_is_not_passed_over_in_silence() {
    let cluster = Cluster::start().await;
    cluster.kill(store(2));
    cluster.synod("verify").await.fails(1, "member 2");
}
