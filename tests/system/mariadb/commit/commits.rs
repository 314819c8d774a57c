//! Commits through failovers and crashes, and what InnoDB has made durable.

use synod_types::Position;

use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::operations::runbook::disputes::plant;
use crate::support::{log, store, wait_until};

#[tokio::test]
async fn payments_survive_a_crash_a_freeze_a_switchover_and_a_shutdown() {
    let cluster = mariadb(3).start().await;
    assert_eq!(cluster.status().await.engine.as_deref(), Some("mariadb"));
    let payments = cluster.pay().await;

    let crashed = cluster.primary().await;
    cluster.kill(store(crashed));
    let frozen = cluster.primary_other_than(crashed).await;
    payments.wait_for_more(100).await;
    cluster.restart(store(crashed)).await;
    cluster.wait_until_settled().await;

    cluster.freeze_member(frozen);
    cluster.primary_other_than(frozen).await;
    cluster.wake_member(frozen);
    payments.wait_for_more(100).await;
    cluster.wait_until_settled().await;

    cluster.synod("switchover").await.ok();
    payments.wait_for_more(100).await;
    let stopped = cluster.primary().await;
    assert!(cluster.stop(store(stopped)).await.success());
    payments.wait_for_more(100).await;
    cluster.restart(store(stopped)).await;

    let ledger = payments.finish().await;
    for member in cluster.members() {
        ledger.check_member(&cluster, member).await;
        assert!(!cluster.output(store(member)).contains("rebuilding them"), "member {member} lost its rows");
    }
}

/// A crash of the server alone loses what InnoDB has not written, just as a power cut does, and the log is
/// trimmed as soon as that is allowed.
#[tokio::test]
async fn all_servers_recover_from_a_crash_at_or_beyond_what_they_gave_as_flushed() {
    let cluster = mariadb(3).trimming().set("log.retention_budget=1GiB").start().await;
    let payments = cluster.pay_with(4, 4000).await;
    cluster.wait_until_trimmed(Position(50)).await;
    let mut flushed = Vec::new();
    for member in cluster.members() {
        flushed.push(cluster.metric(store(member), "synod_store_flushed_position").await);
        cluster.kill(store(member));
    }
    // Without a log node, a server stays at the position that it recovered.
    cluster.members().into_iter().for_each(|member| cluster.kill(log(member)));
    for (member, flushed) in cluster.members().into_iter().zip(flushed) {
        cluster.restart(store(member)).await;
        let recovered = cluster.metric(store(member), "synod_store_applied_position").await;
        assert!(recovered >= flushed && flushed > 0.0, "member {member}: {recovered} < {flushed}");
    }
    cluster.members().into_iter().for_each(|member| cluster.spawn(log(member)));
    payments.wait_for_more(50).await;
    let ledger = payments.finish().await;
    for member in cluster.members() {
        ledger.check_member(&cluster, member).await;
    }
    let metric = async |name| cluster.metric(store(1), name).await;
    let has_caught_up =
        async || metric("synod_store_flushed_position").await == metric("synod_store_applied_position").await;
    wait_until("an idle server to flush", has_caught_up).await;
}

#[tokio::test]
async fn a_primary_that_is_cut_off_commits_nothing_and_reads_nothing_stale() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let old = cluster.primary().await;
    let (mut writer, mut reader) = (cluster.connect(old).await, cluster.connect(old).await);
    let id = ask(&mut writer, "BEGIN; INSERT INTO t VALUES (1); SELECT synod_txn_id()").await;
    cluster.isolate(old);
    writer.send("COMMIT; INSERT INTO t VALUES (2)");
    writer.flush().await.unwrap();
    let new = cluster.primary_other_than(old).await;
    cluster.write("REPLACE INTO t VALUES (3)").await;

    assert!(reader.query("SELECT * FROM t").await.is_err());
    let answer = writer.receive().await.map(|response| response.error.expect("it is not acknowledged").code);
    assert!(matches!(answer, Ok(1180 | 1290) | Err(_)), "{answer:?}");
    let mut session = cluster.connect(new).await;
    assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, "aborted");
    cluster.heal();
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(old).await, "SELECT GROUP_CONCAT(id) FROM t").await, "3");
}

/// These requests start without a round to the majority, and then have no commit to prove that they were current.
#[tokio::test]
async fn a_write_that_commits_nothing_is_answered_only_with_a_majority() {
    let cluster = mariadb(3).options(&["--lease", "3s"]).proxied().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)").await;
    cluster.write("CREATE PROCEDURE tidy() DELETE FROM t WHERE id = 7").await;
    let primary = cluster.primary().await;
    let mut sessions = Vec::new();
    let mut prepared = cluster.connect(primary).await;
    let delete = prepared.prepare("DELETE FROM t WHERE id = 7").await.unwrap();
    let (mut manual, sql) = (cluster.connect(primary).await, "DELETE FROM t WHERE id = 7; COMMIT");
    manual.query("SET autocommit = 0").await.unwrap();
    sessions.push((sql, manual));
    for (sql, error) in [
        ("INSERT IGNORE INTO t VALUES (3)", None),
        ("CALL tidy()", None),
        ("DELETE FROM t WHERE id = 7", None),
        ("BEGIN; DELETE FROM t WHERE id = 7; COMMIT", None),
        ("INSERT INTO t VALUES (1)", Some(1062)),
        ("BEGIN; INSERT INTO t VALUES (2); COMMIT", Some(1062)),
    ] {
        let mut session = cluster.connect(primary).await;
        assert_eq!(session.query(sql).await.err().and_then(|it| it.code()), error, "{sql}");
        session.query("ROLLBACK").await.unwrap();
        sessions.push((sql, session));
    }
    cluster.isolate(primary);
    for (sql, session) in &mut sessions {
        session.send(sql);
        session.flush().await.unwrap();
    }
    let error = prepared.execute(delete, &[]).await.expect_err("it cannot be confirmed");
    assert!(matches!(error.code(), Some(1290 | 1205)), "{error}");
    for (sql, session) in &mut sessions {
        let answer = session.receive().await.map(|response| response.error.map(|error| error.code));
        assert!(matches!(answer, Ok(Some(1290 | 1205))), "{sql}: {answer:?}");
    }
}

#[tokio::test]
async fn the_largest_transaction_is_replicated_and_a_larger_one_is_refused() {
    let cluster = mariadb(2).options(&["--lease", "5s"]).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v LONGBLOB)").await;
    let mut session = cluster.connect_primary().await;
    let insert = |mib| format!("INSERT INTO t SELECT seq, REPEAT('x', 1 << 20) FROM seq_1_to_{mib}");
    assert_eq!(error_of(&mut session, &insert(145)).await, Some(1041));
    session.query(insert(143)).await.unwrap();
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT COUNT(*) FROM t").await, "143");
    }
}

#[tokio::test]
async fn a_member_that_cannot_apply_a_row_sets_its_rows_aside_and_starts_over() {
    let cluster = mariadb(3).not_comparing().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)").await;
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let pid = cluster.pid(store(replica));
    plant(&cluster, replica, "DELETE FROM t").await;
    cluster.write("UPDATE t SET v = 7").await;
    cluster.wait_for_output(store(replica), "have diverged").await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(replica).await, "SELECT v FROM t").await, "7");
    assert_eq!(cluster.pid(store(replica)), pid);
    assert!(cluster.stop(store(replica)).await.success(), "it still hears signals");

    std::fs::write(cluster.data(store(replica)).join("engine/ib_logfile0"), vec![7; 1 << 20]).unwrap();
    cluster.restart(store(replica)).await;
    assert_eq!(ask(&mut cluster.connect(replica).await, "SELECT v FROM t").await, "7");
    assert!(cluster.output(store(replica)).contains("the rows are damaged"));
}

#[tokio::test]
async fn a_primary_whose_commits_are_stuck_gives_up_its_lease() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let stuck = cluster.primary().await;
    let mut session = cluster.connect(stuck).await;
    session.query("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    let lock = as_owner(&cluster, stuck, "FLUSH TABLES WITH READ LOCK; DO SLEEP(60)");
    let commit = async {
        let is_locked = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO = 'DO SLEEP(60)'";
        wait_until("the lock", async || as_owner(&cluster, stuck, is_locked).await.ok().trim() == "1").await;
        session.send("COMMIT");
        session.flush().await.unwrap();
        cluster.primary_other_than(stuck).await
    };
    let new = tokio::select! { new = commit => new, ended = lock => panic!("{ended:?}") };
    assert_eq!(ask(&mut cluster.connect(new).await, "SELECT COUNT(*) FROM t").await, "1");
    assert!(session.receive().await.unwrap().error.is_none(), "it was chosen, so it is acknowledged");
}

/// The files of an earlier release may have `commit_thread`.
#[tokio::test]
async fn sessions_that_commit_on_their_own_threads_lose_no_payment_in_a_failover() {
    let cluster = mariadb(3).set("mariadb.commit_thread=false").start().await;
    let payments = cluster.pay_with(16, 0).await;
    payments.wait_for_more(200).await;
    let primary = cluster.primary().await;
    cluster.write("ALTER TABLE accounts COMMENT 'changed'").await;
    cluster.kill(store(primary));
    payments.wait_for_more(200).await;
    cluster.restart(store(primary)).await;
    payments.finish().await.check(&cluster).await;
}
