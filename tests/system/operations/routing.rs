//! What sessions see when the primary changes, through the router and directly; and `synod load`.

use serde_json::Value as Json;
use synod_mysql_protocol::client::Connection;
use tokio::time::timeout;

use crate::support::*;

async fn assert_closed(session: &mut Connection) {
    timeout(PATIENCE, session.closed()).await.expect("the session is still open");
}

for_each_engine!(the_router_leaves_a_frozen_primary_and_closes_its_sessions);
async fn the_router_leaves_a_frozen_primary_and_closes_its_sessions(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let (old, mut session) = (cluster.primary().await, cluster.connect_primary().await);
    cluster.freeze_member(old);

    // Opened while the router still points at the frozen member, and held until it no longer does.
    let mut newcomer = cluster.connect_primary().await;
    assert_eq!(newcomer.scalar("SELECT synod_role()").await.unwrap().as_str(), Some("primary"));
    assert_closed(&mut session).await;
    assert_eq!(cluster.get(Process::Router, "/health").await.0, 200);
}

for_each_engine!(the_router_closes_a_session_to_a_frozen_primary_though_no_other_can_be_elected);
async fn the_router_closes_a_session_to_a_frozen_primary_though_no_other_can_be_elected(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let (primary, mut session) =
        (cluster.primary().await, Connection::open(&cluster.router_options()).await.unwrap());
    cluster.kill(log(cluster.others(primary)[0]));
    cluster.freeze_member(primary);
    let answer = tokio::time::timeout(PATIENCE, session.query("SELECT 1")).await.expect("it is closed");
    assert_eq!(answer.unwrap_err().code(), None);
}

for_each_engine!(without_a_majority_the_router_says_so);
async fn without_a_majority_the_router_says_so(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let primary = cluster.primary().await;
    // In the other order, a successor can be elected between the two.
    cluster.kill_member(cluster.others(primary)[0]);
    cluster.kill_member(primary);

    let refusal = Connection::open(&cluster.router_options()).await.unwrap_err();
    assert!(refusal.code() == Some(1040) && refusal.to_string().contains("no primary"), "{refusal}");
    wait_until("the router to look ill", async || cluster.get(Process::Router, "/health").await.0 == 503)
        .await;
}

for_each_engine!(a_deposed_primary_refuses_every_request_that_it_has_and_then_closes);
async fn a_deposed_primary_refuses_every_request_that_it_has_and_then_closes(engine: Engine) {
    const SESSIONS: usize = 50;
    const PIPELINED: usize = 60;
    let cluster = engine.cluster(3).start().await;
    cluster.connect_primary().await.query("CREATE TABLE t (id BIGINT PRIMARY KEY, v TEXT)").await.unwrap();
    let (old, mut sessions) = (cluster.primary().await, Vec::new());
    for _ in 0..SESSIONS {
        sessions.push(cluster.connect(old).await);
    }

    cluster.freeze(store(old));
    cluster.primary_other_than(old).await;
    for (number, session) in sessions.iter_mut().enumerate() {
        for id in number * PIPELINED..(number + 1) * PIPELINED {
            session.send(format!("BEGIN; INSERT INTO t VALUES ({id}, '{}'); COMMIT", "v".repeat(300)));
        }
        session.flush().await.unwrap();
    }
    cluster.wake(store(old));

    for mut session in sessions {
        for _ in 0..PIPELINED {
            match session.receive().await {
                Err(closed) if engine.leaves_requests_unread && closed.code().is_none() => break,
                answer => assert_eq!(answer.unwrap().error.map(|error| error.code), Some(1290)),
            }
        }
        assert_closed(&mut session).await;
    }
    let mut successor = cluster.connect_primary().await;
    assert_eq!(successor.scalar("SELECT COUNT(*) FROM t").await.unwrap().as_i64(), Some(0));
}

async fn load(cluster: &Cluster, options: &str) -> Json {
    let report = cluster.synod(&format!("load --json --accounts 2000 --connections 16 {options}")).await.ok();
    let report: Json = serde_json::from_str(&report).unwrap();
    assert_eq!(report["check"]["ok"], true, "{report}");
    report
}

for_each_engine!(load_makes_exactly_the_payments_that_were_due);
async fn load_makes_exactly_the_payments_that_were_due(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    for options in [
        "--skew uniform --payment transfer --style interactive",
        "--skew zipf --payment transfer --style interactive --for-update",
        "--skew hot --payment double-entry --for-update",
        "--skew zipf --payment double-entry --scans --large-transactions 1000",
        "--skew hot --payment double-entry --style interactive --memo-bytes 5000 --drop",
    ] {
        let report = load(&cluster, &format!("--rate 200 --duration 2s {options}")).await;
        let count = |name: &str| report[name].as_u64().unwrap();
        assert_eq!(
            (count("committed") + count("unsent"), &report["check"]["payments"]),
            (400, &report["committed"])
        );
    }
}

for_each_engine!(load_carries_on_past_a_frozen_primary_and_reports_the_gap);
async fn load_carries_on_past_a_frozen_primary_and_reports_the_gap(engine: Engine) {
    for path in ["", "--router"] {
        let cluster = engine.cluster(3).start().await;
        let freeze_midway = async {
            let chosen =
                |report: &ClusterReport| report.members.iter().filter_map(|member| member.chosen).max();
            let busy =
                cluster.wait_for("payments", |report| chosen(report).is_some_and(|at| at.0 > 200)).await;
            cluster.freeze_member(busy.primary.unwrap().get());
        };
        let options = format!("--rate max --duration 8s --timeout 60s {path}");
        let (report, ()) = tokio::join!(load(&cluster, &options), freeze_midway);

        // The voters honour the lease for most of a period, and only the run's own time limit is 60 s.
        let gap = report["longest_gap_ms"].as_f64().unwrap();
        assert!((500.0..30_000.0).contains(&gap) && report["check"]["unknown"] == 0, "{report}");
    }
}

for_each_engine!(the_router_says_so_too_when_the_majority_is_lost_during_a_failover);
/// The two that are left may elect a successor before the second of them dies. That one leads until its lease ends.
async fn the_router_says_so_too_when_the_majority_is_lost_during_a_failover(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.write("CREATE TABLE IF NOT EXISTS synod.t (id INT PRIMARY KEY)").await;
    let primary = cluster.primary().await;
    let (others, before) = (cluster.others(primary), cluster.status().await.epoch);
    cluster.kill_member(primary);
    cluster.kill_member(others[0]);

    let refusal = eventually("a refusal", async || match Connection::open(&cluster.router_options()).await {
        Err(refusal) => {
            Some(refusal).filter(|it| it.code() == Some(1040) && it.to_string().contains("no primary"))
        }
        Ok(mut session) => {
            assert!(cluster.admin(others[1]).status().await.unwrap().view.epoch > before);
            let write = timeout(PATIENCE / 10, session.query("INSERT INTO t VALUES (1)")).await;
            assert!(!matches!(write, Ok(Ok(_))), "one member of three has acknowledged a commit");
            None
        }
    });
    refusal.await;
    wait_until("the router to look ill", async || cluster.get(Process::Router, "/health").await.0 == 503)
        .await;
}
