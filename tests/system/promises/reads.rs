//! What reads see, on the primary and on replicas, and what becomes of a commit whose answer is lost.

use std::collections::HashSet;
use std::time::Duration;

use synod_mysql_protocol::client::Connection;

use crate::support::*;

async fn with_a_counter(setup: Setup) -> Cluster {
    let cluster = setup.start().await;
    cluster.write("CREATE TABLE IF NOT EXISTS synod.counter (id INT PRIMARY KEY, n BIGINT)").await;
    cluster.write("BEGIN; DELETE FROM synod.counter; INSERT INTO synod.counter VALUES (1, 0); COMMIT").await;
    cluster.wait_until_settled().await;
    cluster
}

/// Sets the counter, and gives the position of that commit.
async fn set(cluster: &Cluster, n: u64) -> u64 {
    let sql =
        format!("BEGIN; UPDATE synod.counter SET n = {n} WHERE id = 1; COMMIT; SELECT synod_last_commit()");
    cluster.write(&sql).await.text()[0][0].parse().unwrap()
}

/// The counter and the position at which it was read, or the error's code.
async fn read(engine: Engine, session: &mut Connection) -> Result<(u64, u64), Option<u16>> {
    let reply =
        session.query("SELECT n, synod_position() FROM counter").await.map_err(|error| error.code())?;
    let [n, position] = [0, 1].map(|column| reply.text()[0][column].parse().unwrap());
    assert_eq!(
        reply.position,
        engine.tracks_positions.then_some(position),
        "the session state reports another position"
    );
    Ok((n, position))
}

/// Asserts that a read shows `n`, which the last commit has set, and reports that commit's position.
#[track_caller]
fn assert_shows(engine: Engine, read: Result<(u64, u64), Option<u16>>, n: u64, committed: u64) {
    let (shown, position) = read.unwrap();
    assert!(shown == n && is_position_of(engine, position, committed), "{read:?} after {n} at {committed}");
}

fn is_position_of(engine: Engine, position: u64, last_commit: u64) -> bool {
    position == last_commit || (position > last_commit && !engine.logs_only_commits)
}

async fn status(cluster: &Cluster, member: u8, txn: &str) -> String {
    let sql = format!("{}; SELECT synod_txn_status('{txn}')", (cluster.engine(member).limit_waits)(PATIENCE));
    cluster.connect(member).await.scalar(sql).await.unwrap().to_string()
}

for_each_engine!(every_member_holds_the_same_transactions_in_the_same_order, and_postgres);
async fn every_member_holds_the_same_transactions_in_the_same_order(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    payments.wait_for_more(300).await;
    let former = cluster.primary().await;
    cluster.restart_member(former).await;
    payments.wait_for_more(300).await;
    let ledger = payments.finish().await;
    ledger.check(&cluster).await;

    let tail = cluster.synod("tail --member 1").await.ok();
    for member in [2, 3] {
        let other = cluster.synod(&format!("tail --member {member}")).await.ok();
        // A server that adds entries of its own may have done so meanwhile.
        let is_alike = other.lines().zip(tail.lines()).all(|(theirs, ours)| theirs == ours);
        assert!(other == tail || (is_alike && !engine.logs_only_commits), "member {member} differs");
        assert!(other.lines().count() >= ledger.acknowledged.len());
    }
    let (mut ids, mut paid) = (HashSet::new(), HashSet::new());
    // PostgreSQL is founded at position 1.
    let first = if engine.name == "postgres" { 2 } else { 1 };
    for (position, line) in (first..).zip(tail.lines()) {
        let txn: serde_json::Value = serde_json::from_str(line).unwrap();
        assert!(txn["position"] == position && ids.insert(txn["id"].to_string()), "{line}");
        let changes = if engine.logs_only_commits { &txn["changes"].as_array().unwrap()[..] } else { &[] };
        for change in changes.iter().filter(|it| it["table"] == "synod.payments") {
            assert!(paid.insert(change["after"]["id"].as_i64().unwrap()), "twice: {line}");
        }
    }
    assert!(!engine.logs_only_commits || ledger.acknowledged.iter().all(|id| paid.contains(id)));
}

for_each_engine!(a_strong_read_on_any_member_sees_the_commit_just_acknowledged, and_postgres);
async fn a_strong_read_on_any_member_sees_the_commit_just_acknowledged(engine: Engine) {
    let cluster = with_a_counter(engine.cluster(3)).await;
    let mut sessions = Vec::new();
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        session.query(engine.read_latest).await.unwrap();
        sessions.push(session);
    }
    let mut writer = cluster.connect_primary().await;
    for n in 1..=600 {
        let committed = engine.commit(&mut writer, &format!("UPDATE counter SET n = {n} WHERE id = 1")).await;
        assert_shows(engine, read(engine, &mut sessions[n as usize % 3]).await, n, committed);
    }
}

#[tokio::test]
async fn a_session_that_will_not_wait_can_still_read_on_the_primary() {
    let cluster = with_a_counter(Cluster::of(3)).await;
    let mut session = cluster.connect_primary().await;
    session.query("SET synod_wait_ms = 0").await.unwrap();
    for _ in 0..1000 {
        session.query("SELECT n FROM counter").await.unwrap();
    }
}

for_each_engine!(a_primary_that_does_not_know_it_is_deposed_serves_no_stale_read, and_postgres);
async fn a_primary_that_does_not_know_it_is_deposed_serves_no_stale_read(engine: Engine) {
    let cluster = with_a_counter(engine.cluster(3).proxied()).await;
    let former = cluster.primary().await;
    let mut session = cluster.connect(former).await;
    session.query((engine.limit_waits)(Duration::from_millis(300))).await.unwrap();
    cluster.freeze_member(former);
    cluster.isolate(former);
    cluster.primary_other_than(former).await;
    set(&cluster, 1).await;
    session.send("SELECT n FROM counter");
    session.flush().await.unwrap();
    cluster.wake_member(former);
    let answer = session.receive().await.and_then(|response| response.last());
    assert!(answer.is_err(), "it answered {answer:?}");
}

for_each_engine!(a_read_with_a_minimum_position_waits_or_is_refused, and_postgres);
async fn a_read_with_a_minimum_position_waits_or_is_refused(engine: Engine) {
    let cluster = with_a_counter(engine.cluster(3).proxied()).await;
    let replica = cluster.others(cluster.primary().await)[0];
    let mut session = cluster.connect_for_local_reads(replica).await;
    cluster.isolate(replica);
    let committed = set(&cluster, 1).await;
    let (n, position) = read(engine, &mut session).await.unwrap();
    let is_before = position < committed && (position + 1 == committed || !engine.logs_only_commits);
    assert!(n == 0 && is_before, "a plain read is stale, and says so: {n} at {position}, before {committed}");
    wait_until("the replica to own up", async || {
        cluster.get(store(replica), "/health/replica").await.0 == 503
    })
    .await;

    let mut read_within = async |wait| {
        match session.query((engine.read_from)(committed, wait)).await {
            Err(error) if engine.waits_in_read_from => return Err(error.code()),
            asked => asked.unwrap(),
        };
        read(engine, &mut session).await
    };
    assert_eq!(read_within(Duration::from_millis(100)).await, Err(Some(1205)));
    let (answer, ()) = tokio::join!(read_within(PATIENCE), async { cluster.heal() });
    assert_shows(engine, answer, 1, committed);
}

for_each_engine!(a_replica_that_lost_what_it_had_shown_serves_nothing_until_it_has_it_again, and_postgres);
async fn a_replica_that_lost_what_it_had_shown_serves_nothing_until_it_has_it_again(engine: Engine) {
    // Nothing is flushed, so a kill takes the rows back to the start. So does the log node's loss.
    let cluster = with_a_counter(engine.cluster(3).proxied().set("store.flush_interval=1h")).await;
    let replica = cluster.others(cluster.primary().await)[0];
    let committed = set(&cluster, 7).await;
    let mut session = cluster.connect_for_local_reads(replica).await;
    wait_until("the replica to show it", async || {
        read(engine, &mut session)
            .await
            .is_ok_and(|(n, position)| n == 7 && is_position_of(engine, position, committed))
    })
    .await;

    cluster.isolate(replica);
    cluster.restart_member(replica).await;
    for _ in 0..40 {
        cluster.assert_serves_nobody(replica, "counter").await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    cluster.heal();
    assert_shows(
        engine,
        read(engine, &mut cluster.connect_for_local_reads(replica).await).await,
        7,
        committed,
    );
}

for_each_engine!(a_commit_whose_answer_was_lost_has_one_outcome_on_every_member_for_good, and_postgres);
async fn a_commit_whose_answer_was_lost_has_one_outcome_on_every_member_for_good(engine: Engine) {
    let cluster = with_a_counter(engine.cluster(3).proxied()).await;
    let former = cluster.primary().await;
    let witness = cluster.others(former)[0];
    let (mut chosen, mut unsent) = (cluster.connect(former).await, cluster.connect(former).await);
    let begin = async |session: &mut Connection, id| {
        let sql = format!("BEGIN; INSERT INTO counter VALUES ({id}, 0); SELECT synod_txn_id()");
        session.scalar(sql).await.unwrap().to_string()
    };
    let (chosen_id, unsent_id) = (begin(&mut chosen, 2).await, begin(&mut unsent, 3).await);

    // The first commit is chosen, but its store never hears of that.
    let mut reader = cluster.connect_for_local_reads(witness).await;
    cluster.link(Link::Own(former)).cut_replies();
    chosen.send("COMMIT");
    chosen.flush().await.unwrap();
    let is_shown = async || reader.scalar("SELECT COUNT(*) FROM counter").await.unwrap().to_string() == "2";
    wait_until("the commit to be chosen", is_shown).await;
    cluster.kill(store(former));
    cluster.heal();
    assert!(chosen.receive().await.is_err());

    for _ in 0..2 {
        cluster.restart_member(former).await;
        cluster.wait_until_settled().await;
        for member in cluster.members() {
            assert_eq!(status(&cluster, member, &chosen_id).await, "committed");
            assert_eq!(status(&cluster, member, &unsent_id).await, "aborted");
        }
    }
}

for_each_engine!(asking_about_an_open_transaction_aborts_it_for_good, and_postgres);
async fn asking_about_an_open_transaction_aborts_it_for_good(engine: Engine) {
    let cluster = with_a_counter(engine.cluster(3)).await;
    let primary = cluster.primary().await;
    for member in cluster.members() {
        let mut session = cluster.connect(primary).await;
        let txn = session.scalar("BEGIN; UPDATE counter SET n = 9 WHERE id = 1; SELECT synod_txn_id()").await;
        assert_eq!(status(&cluster, member, &txn.unwrap().to_string()).await, "aborted");
        assert!(session.query("COMMIT").await.is_err());
        assert_eq!(read(engine, &mut cluster.connect(primary).await).await.unwrap().0, 0);
    }
}
