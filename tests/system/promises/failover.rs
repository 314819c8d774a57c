//! Another member takes over from a primary that is killed, frozen or cut off, and nothing is lost.

use std::time::{Duration, Instant};

use synod_mysql_protocol::client::Connection;

use crate::support::*;

/// Harms the primary under load, sees payments go on without it, repairs it, and checks the books.
async fn fail_over(engine: Engine, harm: impl Fn(&Cluster, u8), repair: impl AsyncFn(&Cluster, u8)) {
    let cluster = engine.cluster(3).proxied().start().await;
    let payments = cluster.pay().await;
    // Twice, so that the second successor is chosen among members of which one has just rejoined.
    for _ in 0..2 {
        let former = cluster.wait_until_settled().await.primary.unwrap().get();
        payments.wait_for_more(200).await;
        harm(&cluster, former);
        cluster.primary_other_than(former).await;
        payments.wait_for_more(200).await;
        repair(&cluster, former).await;
    }
    let ledger = payments.finish().await;
    println!("longest gap: {:?}", ledger.longest_gap);
    ledger.check(&cluster).await;
}

for_each_engine!(the_store_is_killed, and_postgres);
async fn the_store_is_killed(engine: Engine) {
    fail_over(
        engine,
        |it, member| it.kill(store(member)),
        async |it, member| it.restart(store(member)).await,
    )
    .await;
}

for_each_engine!(the_log_node_is_killed, and_postgres);
async fn the_log_node_is_killed(engine: Engine) {
    fail_over(engine, |it, member| it.kill(log(member)), async |it, member| it.restart(log(member)).await)
        .await;
}

for_each_engine!(both_are_killed, and_postgres);
async fn both_are_killed(engine: Engine) {
    fail_over(engine, Cluster::kill_member, Cluster::restart_member).await;
}

for_each_engine!(the_store_is_frozen, and_postgres);
async fn the_store_is_frozen(engine: Engine) {
    fail_over(engine, |it, member| it.freeze(store(member)), async |it, member| it.wake(store(member))).await;
}

for_each_engine!(the_log_node_is_frozen, and_postgres);
async fn the_log_node_is_frozen(engine: Engine) {
    fail_over(engine, |it, member| it.freeze(log(member)), async |it, member| it.wake(log(member))).await;
}

for_each_engine!(both_are_frozen, and_postgres);
async fn both_are_frozen(engine: Engine) {
    fail_over(engine, Cluster::freeze_member, async |it, member| it.wake_member(member)).await;
}

for_each_engine!(the_store_is_cut_off_from_its_log_node, and_postgres);
async fn the_store_is_cut_off_from_its_log_node(engine: Engine) {
    fail_over(engine, |it, member| it.link(Link::Own(member)).cut(), async |it, _| it.heal()).await;
}

for_each_engine!(the_member_is_cut_off_from_the_others, and_postgres);
async fn the_member_is_cut_off_from_the_others(engine: Engine) {
    fail_over(engine, Cluster::isolate, async |it, _| it.heal()).await;
}

for_each_engine!(every_process_is_killed_at_once, and_postgres);
async fn every_process_is_killed_at_once(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    payments.wait_for_more(500).await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    for member in cluster.members() {
        cluster.restart_member(member).await;
    }
    payments.wait_for_more(200).await;
    payments.finish().await.check(&cluster).await;
}

const STRANDED: usize = 100;

/// A primary cut off from everybody, with commits that it sequenced and no log node ever saw.
struct Stranded {
    engine: Engine,
    cluster: Cluster,
    member: u8,
    /// Each has sent its COMMIT, under that transaction ID.
    sessions: Vec<(Connection, String)>,
    /// When the first was sent.
    sent: Instant,
}

impl Stranded {
    async fn new(engine: Engine, wait: Duration) -> Self {
        let cluster = engine.cluster(3).proxied().start().await;
        cluster.write("CREATE TABLE IF NOT EXISTS synod.notes (id INT PRIMARY KEY)").await;
        let (member, mut sessions) = (cluster.primary().await, Vec::new());
        for id in 0..STRANDED {
            let mut session = cluster.connect(member).await;
            let sql = format!("{}; BEGIN; INSERT INTO notes VALUES ({id})", (engine.limit_waits)(wait));
            session.query(sql).await.unwrap();
            let txn = session.scalar("SELECT synod_txn_id()").await.unwrap().to_string();
            sessions.push((session, txn));
        }
        cluster.link(Link::Own(member)).cut();
        cluster.isolate(member);
        let sent = Instant::now();
        for (session, _) in &mut sessions {
            session.send("COMMIT");
            session.flush().await.unwrap();
        }
        cluster.primary_other_than(member).await;
        cluster.wait_for_output(store(member), "no longer primary").await;
        Self { engine, cluster, member, sessions, sent }
    }

    /// Asserts that every commit is answered with `code`, and that its session is then closed.
    async fn expect_answers(&mut self, code: u16) {
        for (session, txn) in &mut self.sessions {
            if !self.engine.answers_when_deposed {
                let answer =
                    tokio::time::timeout(PATIENCE, session.receive()).await.expect("the session stays open");
                assert!(answer.is_err(), "an unagreed commit was answered");
                continue;
            }
            let error = session.receive().await.unwrap().error.expect("an unagreed commit was acknowledged");
            // Where a session cannot ask for a longer wait, a slow machine can outlast it.
            let has_run_out = self.engine.fixed_wait.is_some_and(|wait| self.sent.elapsed() >= wait);
            let code = if has_run_out && error.code == 1180 { 1180 } else { code };
            assert!(error.code == code && (code != 1180 || error.message.contains(&*txn)), "{error}");
            tokio::time::timeout(PATIENCE, session.closed()).await.expect("the session stays open");
        }
    }

    /// Asserts that by the time the member serves, the commits are discarded, and are nowhere.
    async fn expect_discarded(&self) {
        let Self { engine, cluster, member, sessions, .. } = self;
        cluster.connect(*member).await;
        if engine.stores_unchosen {
            let discarded = cluster.metric(store(*member), "synod_store_discarded_transactions_total").await;
            assert_eq!(discarded, STRANDED as f64);
            cluster
                .wait_for_output(store(*member), &format!("discarded {STRANDED} unagreed transactions"))
                .await;
        }
        for member in cluster.members() {
            let mut session = cluster.connect(member).await;
            let count = session.scalar(format!("{}; SELECT COUNT(*) FROM notes", engine.read_latest)).await;
            assert_eq!(count.unwrap().to_string(), "0");
            for (_, txn) in sessions {
                let status = session.scalar(format!("SELECT synod_txn_status('{txn}')")).await.unwrap();
                assert_eq!(status.to_string(), "aborted");
            }
        }
    }
}

for_each_engine!(a_deposed_primary_refuses_what_was_never_agreed_and_discards_it, and_postgres);
async fn a_deposed_primary_refuses_what_was_never_agreed_and_discards_it(engine: Engine) {
    let mut stranded = Stranded::new(engine, PATIENCE).await;
    stranded.cluster.heal();
    stranded.expect_answers(1290).await;
    stranded.expect_discarded().await;
}

for_each_engine!(a_crashed_primary_serves_nothing_until_it_has_discarded_what_was_never_agreed, and_postgres);
async fn a_crashed_primary_serves_nothing_until_it_has_discarded_what_was_never_agreed(engine: Engine) {
    let mut stranded = Stranded::new(engine, Duration::from_millis(200)).await;
    stranded.expect_answers(1180).await;
    let (cluster, member) = (&stranded.cluster, stranded.member);
    for _ in 0..3 {
        cluster.restart(store(member)).await;
        cluster.assert_serves_nobody(member, "notes").await;
    }
    cluster.heal();
    stranded.expect_discarded().await;

    // The cut is durable, so there is nothing left to discard.
    cluster.restart(store(member)).await;
    cluster.connect(member).await;
    assert_eq!(cluster.metric(store(member), "synod_store_discarded_transactions_total").await, 0.0);
}
