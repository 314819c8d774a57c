//! Another member takes over from a primary that is killed, frozen or cut off, and nothing is lost.

use synod_mysql_protocol::client::Connection;

use crate::support::*;

/// Harms the primary under load, sees payments go on without it, repairs it, and checks the books.
async fn fail_over(harm: impl Fn(&Cluster, u8), repair: impl AsyncFn(&Cluster, u8)) {
    let cluster = Cluster::of(3).proxied().start().await;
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

#[tokio::test]
async fn the_store_is_killed() {
    fail_over(|it, member| it.kill(store(member)), async |it, member| it.restart(store(member)).await).await;
}

#[tokio::test]
async fn the_log_node_is_killed() {
    fail_over(|it, member| it.kill(log(member)), async |it, member| it.restart(log(member)).await).await;
}

#[tokio::test]
async fn both_are_killed() {
    fail_over(Cluster::kill_member, Cluster::restart_member).await;
}

#[tokio::test]
async fn the_store_is_frozen() {
    fail_over(|it, member| it.freeze(store(member)), async |it, member| it.wake(store(member))).await;
}

#[tokio::test]
async fn the_log_node_is_frozen() {
    fail_over(|it, member| it.freeze(log(member)), async |it, member| it.wake(log(member))).await;
}

#[tokio::test]
async fn both_are_frozen() {
    fail_over(Cluster::freeze_member, async |it, member| it.wake_member(member)).await;
}

#[tokio::test]
async fn the_store_is_cut_off_from_its_log_node() {
    fail_over(|it, member| it.link(Link::Own(member)).cut(), async |it, _| it.heal()).await;
}

#[tokio::test]
async fn the_member_is_cut_off_from_the_others() {
    fail_over(Cluster::isolate, async |it, _| it.heal()).await;
}

#[tokio::test]
async fn every_process_is_killed_at_once() {
    let cluster = Cluster::start().await;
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
    cluster: Cluster,
    member: u8,
    /// Each has sent its COMMIT, under that transaction ID.
    sessions: Vec<(Connection, String)>,
}

impl Stranded {
    async fn new(wait_ms: u64) -> Self {
        let cluster = Cluster::of(3).proxied().start().await;
        cluster.write("CREATE TABLE IF NOT EXISTS synod.notes (id INT PRIMARY KEY)").await;
        let (member, mut sessions) = (cluster.primary().await, Vec::new());
        for id in 0..STRANDED {
            let mut session = cluster.connect(member).await;
            let sql = format!("SET synod_wait_ms = {wait_ms}; BEGIN; INSERT INTO notes VALUES ({id})");
            session.query(sql).await.unwrap();
            let txn = session.scalar("SELECT synod_txn_id()").await.unwrap().to_string();
            sessions.push((session, txn));
        }
        cluster.link(Link::Own(member)).cut();
        cluster.isolate(member);
        for (session, _) in &mut sessions {
            session.send("COMMIT");
            session.flush().await.unwrap();
        }
        cluster.primary_other_than(member).await;
        cluster.wait_for_output(store(member), "no longer primary").await;
        Self { cluster, member, sessions }
    }

    /// Asserts that every commit is answered with `code`, and that its session is then closed.
    async fn expect_answers(&mut self, code: u16) {
        for (session, txn) in &mut self.sessions {
            let error = session.receive().await.unwrap().error.expect("an unagreed commit was acknowledged");
            assert!(error.code == code && (code != 1180 || error.message.contains(&*txn)), "{error}");
            tokio::time::timeout(PATIENCE, session.closed()).await.expect("the session stays open");
        }
    }

    /// Asserts that by the time the member serves, the commits are discarded, and are nowhere.
    async fn expect_discarded(&self) {
        let Self { cluster, member, sessions } = self;
        cluster.connect(*member).await;
        let discarded = cluster.metric(store(*member), "synod_store_discarded_transactions_total").await;
        assert_eq!(discarded, STRANDED as f64);
        cluster.wait_for_output(store(*member), &format!("discarded {STRANDED} unagreed transactions")).await;
        for member in cluster.members() {
            let mut session = cluster.connect(member).await;
            let count = session.scalar("SET synod_read = 'latest'; SELECT COUNT(*) FROM notes").await;
            assert_eq!(count.unwrap().to_string(), "0");
            for (_, txn) in sessions {
                let status = session.scalar(format!("SELECT synod_txn_status('{txn}')")).await.unwrap();
                assert_eq!(status.to_string(), "aborted");
            }
        }
    }
}

#[tokio::test]
async fn a_deposed_primary_refuses_what_was_never_agreed_and_discards_it() {
    let mut stranded = Stranded::new(PATIENCE.as_millis() as u64).await;
    stranded.cluster.heal();
    stranded.expect_answers(1290).await;
    stranded.expect_discarded().await;
}

#[tokio::test]
async fn a_crashed_primary_serves_nothing_until_it_has_discarded_what_was_never_agreed() {
    let mut stranded = Stranded::new(200).await;
    stranded.expect_answers(1180).await;
    let (cluster, member) = (&stranded.cluster, stranded.member);
    for _ in 0..3 {
        cluster.restart(store(member)).await;
        let refusal = Connection::open(&cluster.options(member)).await.expect_err("it serves too early");
        assert_eq!(refusal.code(), Some(1040));
    }
    cluster.heal();
    stranded.expect_discarded().await;

    // The cut is durable, so there is nothing left to discard.
    cluster.restart(store(member)).await;
    cluster.connect(member).await;
    assert_eq!(cluster.metric(store(member), "synod_store_discarded_transactions_total").await, 0.0);
}
