//! A primary whose SQL port the router cannot reach.

use synod::layout;
use synod_cluster::network::Proxy;
use synod_config::RouterConfig;
use tokio::net::TcpStream;

use crate::support::*;

#[tokio::test]
async fn a_primary_that_the_router_cannot_reach_hands_over_and_status_says_why() {
    let cluster = Cluster::of(3).start().await;
    // The members reach each other as ever. Only the router's way to each SQL port can break.
    let mut ways = Vec::new();
    layout::edit(&cluster.folder.router_file(), |config: &mut RouterConfig| {
        for peer in &mut config.peers {
            let way = Proxy::to(&peer.sql);
            peer.sql = way.address.to_string();
            ways.push((peer.id, way));
        }
    })
    .unwrap();
    cluster.restart(Process::Router).await;
    // A preferred member stays the primary for as long as it can.
    cluster.synod("member prefer 1").await.ok();
    let first = ways[0].0;
    cluster.wait_for("member 1 to lead", |report| report.primary == Some(first)).await;

    ways.remove(0);
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    let names_it =
        |report: &ClusterReport| report.members[0].is_unreached && report.health == Health::Degraded;
    let report = cluster.wait_for("status to name member 1", names_it).await;
    assert!(report.advice.concat().contains("A router cannot reach member 1"), "{report:#?}");
    assert!(cluster.output(log(1)).contains("routers cannot reach this member's SQL port"));

    ways.clear();
    let remote = cluster.remote();
    wait_until("status to call it an outage", async || {
        let _client = TcpStream::connect(cluster.ports.router()).await.unwrap();
        let report = remote.report().await;
        report.health == Health::Unavailable && report.members.iter().all(|member| member.is_unreached)
    })
    .await;
}
