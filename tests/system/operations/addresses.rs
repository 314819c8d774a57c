//! Members come and go, and those who knew them by address must keep up.

use std::time::Duration;

use synod_config::Config;
use synod_types::MemberId;

use crate::support::*;

#[tokio::test]
async fn a_member_that_was_down_follows_a_leader_whose_number_has_moved_to_another_machine() {
    // An entry in a file would win over the log, so the runbook has it deleted.
    let forget = |config: &mut Config| config.peers.retain(|peer| peer.id.get() != 2);
    let cluster = Cluster::of(5).create();
    cluster.members().into_iter().for_each(|member| cluster.edit(member, forget));
    cluster.synod("up").await.ok();
    cluster.wait_until_settled().await;
    cluster.kill_member(5);
    cluster.synod("member remove 2").await.ok();
    cluster.synod("member add 2 --host 127.0.0.2").await.ok();
    cluster.synod("switchover --to 2").await.ok();

    // Member 5 has only its own log's word for where member 2 is.
    cluster.edit(5, forget);
    cluster.restart_member(5).await;
    assert_eq!(cluster.wait_until_settled().await.primary, Some(MemberId::new(2)));
}

#[tokio::test]
async fn the_benchmark_follows_the_primary_to_a_member_that_joined_after_it_began() {
    let cluster = Cluster::of(1).start().await;
    let load = cluster.synod("load --duration 6s --rate 200 --accounts 10 --connections 4");
    let replace = async {
        wait_until("the benchmark's tables", async || !cluster.write("SHOW TABLES").await.rows.is_empty())
            .await;
        cluster.synod("member replace 1").await.ok();
    };
    tokio::join!(load, replace).0.ok();
}

/// Each connection that a client closes holds one of its ports for a minute.
#[tokio::test]
async fn the_benchmark_does_not_redial_with_every_connection_while_nobody_takes_writes() {
    const CONNECTIONS: usize = 200;
    let cluster = Cluster::of(1).start().await;
    let load = format!("load --duration 5s --rate 200 --accounts 10 --threads 1 --connections {CONNECTIONS}");
    let outage = async {
        let is_paying = async || cluster.status().await.members[0].chosen.is_some_and(|at| at.0 > 50);
        wait_until("payments", is_paying).await;
        cluster.kill(store(1));
        let listener = tokio::net::TcpListener::bind(cluster.config(1).store.sql).await.unwrap();
        let mut dials = 0;
        let hang_up = async {
            while listener.accept().await.is_ok() {
                dials += 1;
            }
        };
        tokio::time::timeout(Duration::from_secs(2), hang_up).await.ok();
        drop(listener);
        cluster.restart(store(1)).await;
        dials
    };
    let (load, dials) = tokio::join!(cluster.synod(&load), outage);
    load.ok();
    assert!(dials < 5 * CONNECTIONS, "{dials} dials");
}
