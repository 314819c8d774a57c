//! Planned changes of primary, and what must not cause an unplanned one.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use synod_mysql_protocol::client::Connection;

use crate::support::*;

async fn total(cluster: &Cluster, metric: &str) -> f64 {
    let mut total = 0.0;
    for member in cluster.members() {
        total += cluster.metric(store(member), metric).await;
    }
    total
}

for_each_engine!(a_switchover_sees_every_sequenced_commit_through, and_postgres);
async fn a_switchover_sees_every_sequenced_commit_through(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay_with(32, 0).await;
    for _ in 0..6 {
        let next = cluster.wait_until_settled().await.primary.unwrap().get() % 3 + 1;
        cluster.synod(&format!("switchover --to {next}")).await.ok();
        assert_eq!(cluster.primary().await, next);
        payments.wait_for_more(200).await;
    }
    let ledger = payments.finish().await;
    println!("longest gap: {:?}", ledger.longest_gap);
    ledger.check(&cluster).await;
    assert_eq!(total(&cluster, "synod_store_refused_transactions_total").await, 0.0);
    assert_eq!(total(&cluster, "synod_store_discarded_transactions_total").await, 0.0);
}

for_each_engine!(a_switchover_lets_open_transactions_finish_but_not_for_ever, and_postgres);
async fn a_switchover_lets_open_transactions_finish_but_not_for_ever(engine: Engine) {
    let cluster = engine.cluster(3).set("lease=6s").start().await;
    cluster.write(&(engine.create_database)("synod")).await;
    cluster.write("CREATE TABLE synod.paid (id INT PRIMARY KEY)").await;
    let (issued, paid, is_over) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let pay = async || {
        while !is_over.get() {
            let Ok(mut session) = Connection::open(&cluster.router_options()).await else { continue };
            while !is_over.get() && session.query("BEGIN").await.is_ok() {
                issued.update(|id| id + 1);
                session.query(format!("INSERT INTO synod.paid VALUES ({})", issued.get())).await.unwrap();
                tokio::time::sleep(Duration::from_millis(50)).await;
                session.query("COMMIT").await.unwrap();
                paid.update(|count| count + 1);
            }
        }
    };
    let switch = async {
        for round in 0..3 {
            cluster.wait_until_settled().await;
            let before = paid.get();
            wait_until("more payments", async || paid.get() > before + 200).await;
            let mut forgotten = cluster.connect_primary().await;
            if round == 2 {
                forgotten.query("BEGIN; INSERT INTO synod.paid VALUES (0)").await.unwrap();
            }
            cluster.synod("switchover").await.ok();
            assert!(forgotten.query("COMMIT").await.is_err());
        }
        is_over.set(true);
    };
    tokio::join!(join_all((0..50).map(|_| pay())), switch);
    assert_eq!(cluster.write("SELECT COUNT(*) FROM synod.paid").await.text(), [[paid.get().to_string()]]);
}

for_each_engine!(a_primary_hands_over_before_it_stops, and_postgres);
async fn a_primary_hands_over_before_it_stops(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay_with(32, 0).await;
    let former = cluster.primary().await;
    assert!(cluster.stop(store(former)).await.success());
    cluster.primary_other_than(former).await;
    payments.wait_for_more(200).await;
    cluster.restart(store(former)).await;
    payments.finish().await.check(&cluster).await;
    assert!(cluster.output(store(former)).contains("the process is stopping"));
    assert_eq!(total(&cluster, "synod_store_discarded_transactions_total").await, 0.0);
}

for_each_engine!(every_member_is_restarted_in_turn_under_load, and_postgres);
async fn every_member_is_restarted_in_turn_under_load(engine: Engine) {
    let cluster = engine.cluster(5).start().await;
    let payments = cluster.pay_with(16, 0).await;
    for member in cluster.members() {
        for process in [store(member), log(member)] {
            assert!(cluster.stop(process).await.success());
        }
        payments.wait_for_more(100).await;
        cluster.restart_member(member).await;
        cluster.wait_until_settled().await;
    }
    let ledger = payments.finish().await;
    println!("longest gap: {:?}", ledger.longest_gap);
    ledger.check(&cluster).await;
}

for_each_engine!(neither_a_large_transaction_nor_a_short_stall_costs_the_lease, and_postgres);
async fn neither_a_large_transaction_nor_a_short_stall_costs_the_lease(engine: Engine) {
    let cluster = engine.cluster(3).set("lease=3s").start().await;
    let payments = cluster.pay().await;
    let before = cluster.wait_until_settled().await;
    let primary = before.primary.unwrap().get();
    let mut session = cluster.connect(primary).await;
    session.query("CREATE TABLE large (id INT PRIMARY KEY, padding TEXT); BEGIN").await.unwrap();
    let padding = "x".repeat(600);
    for thousand in 0..100 {
        let rows: Vec<_> = (0..1000).map(|row| format!("({}, '{padding}')", thousand * 1000 + row)).collect();
        session.query(format!("INSERT INTO large VALUES {}", rows.join(","))).await.unwrap();
    }
    session.query("COMMIT").await.unwrap();
    for process in [store(primary), log(primary)] {
        payments.wait_for_more(100).await;
        cluster.freeze(process);
        tokio::time::sleep(Duration::from_millis(900)).await;
        cluster.wake(process);
    }
    payments.wait_for_more(100).await;
    payments.finish().await.check(&cluster).await;
    assert_eq!(cluster.status().await.epoch, before.epoch);
}

for_each_engine!(a_primary_that_is_starved_of_cpu_is_replaced_and_named, and_postgres);
async fn a_primary_that_is_starved_of_cpu_is_replaced_and_named(engine: Engine) {
    // Under this lease no stall here comes near to losing it.
    let cluster = engine.cluster(3).set("lease=2s").start().await;
    let payments = cluster.pay_with(8, 0).await;
    let sick = cluster.primary().await;
    let starve = async {
        loop {
            cluster.freeze(store(sick));
            tokio::time::sleep(Duration::from_millis(600)).await;
            cluster.wake(store(sick));
            tokio::time::sleep(Duration::from_millis(60)).await;
        }
    };
    let successor = tokio::select! {
        never = starve => never,
        successor = cluster.primary_other_than(sick) => successor,
    };
    cluster.wake(store(sick));
    assert_eq!(cluster.metric(log(sick), "synod_log_handovers_total").await, 1.0);
    let named = format!("Member {sick} is sick: it is starved of CPU.");
    wait_until("the advice", async || cluster.synod("status").await.stdout.contains(&named)).await;
    let series = format!("synod_log_peer_sick{{peer=\"{sick}\"}} 1");
    wait_until("the metric", async || cluster.get(log(successor), "/metrics").await.1.contains(&series))
        .await;
    payments.wait_for_more(200).await;
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(the_lease_goes_to_a_preferred_member_and_to_a_barred_one_only_at_need, and_postgres);
async fn the_lease_goes_to_a_preferred_member_and_to_a_barred_one_only_at_need(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    let first = cluster.primary().await;
    let [barred, preferred] = cluster.others(first)[..] else { unreachable!() };
    cluster.synod(&format!("member bar {barred}")).await.ok();
    cluster.synod(&format!("member prefer {preferred}")).await.ok();
    cluster.synod("member bar 9").await.fails(1, "there is no member 9");
    assert_eq!(cluster.primary_other_than(first).await, preferred);
    cluster.wait_until_settled().await;
    cluster.synod(&format!("switchover --to {barred}")).await.fails(1, "is barred");
    let status = cluster.synod("status").await.ok();
    assert!(status.contains(" barred ") && status.contains(" preferred "), "{status}");

    [first, preferred].into_iter().for_each(|member| cluster.kill(store(member)));
    let series = "synod_store_primary";
    wait_until("the barred member to take over", async || cluster.metric(store(barred), series).await == 1.0)
        .await;
    payments.wait_for_more(100).await;
    cluster.restart(store(first)).await;
    assert_eq!(cluster.primary_other_than(barred).await, first);
    cluster.restart(store(preferred)).await;
    assert_eq!(cluster.primary_other_than(first).await, preferred);
    payments.finish().await.check(&cluster).await;
}
