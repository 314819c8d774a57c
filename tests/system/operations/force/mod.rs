//! `synod member force`: what it says beforehand is true, and afterwards every member agrees.

mod generations;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use synod_types::{Outcome, Position, TxnId};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

const MEMO_BYTES: usize = 16 << 10;
const TABLE: &str = "CREATE TABLE IF NOT EXISTS synod.t (id INT PRIMARY KEY, memo LONGTEXT)";

/// Commits one row, and returns the transaction's ID.
async fn commit(cluster: &Cluster, row: u32) -> TxnId {
    let sql = format!(
        "BEGIN; DELETE FROM synod.t WHERE id = {row}; INSERT INTO synod.t VALUES ({row}, ''); \
         SELECT synod_txn_id(); COMMIT"
    );
    eventually("a commit", async || {
        let response = cluster.connect_primary().await.query_all(&sql).await.ok()?;
        response.error.is_none().then(|| response.replies[3].text()[0][0].parse().unwrap())
    })
    .await
}

async fn rows(cluster: &Cluster, member: u8) -> Vec<String> {
    eventually(&format!("member {member} to show its rows"), async || {
        let strong = cluster.engine(member).least_strong_read;
        let reply = cluster.connect(member).await.query(&format!("{strong}; SELECT id FROM t")).await;
        Some(reply.ok()?.text().concat())
    })
    .await
}

/// The first final answer that this member's log node gives.
async fn outcome(cluster: &Cluster, member: u8, id: TxnId) -> Outcome {
    eventually(&format!("member {member} to settle {id}"), async || {
        let answer = cluster.client(member).outcome(id, Duration::from_millis(100)).await;
        answer.ok().filter(|&outcome| outcome != Outcome::Pending)
    })
    .await
}

/// Waits until a member has saved the outcomes of all that it has applied by now.
async fn wait_until_outcomes_are_saved(cluster: &Cluster, member: u8) {
    let index = || fs::read(cluster.data(log(member)).join("outcomes")).ok();
    for _ in 0..3 {
        let before = index();
        let has_changed = async || {
            commit(cluster, 0).await;
            index() != before
        };
        wait_until("the outcomes to be saved", has_changed).await;
    }
}

/// Three members, whose logs have been trimmed, and what the payers were told.
async fn with_a_trimmed_log(engine: Engine) -> (Cluster, Ledger) {
    let cluster = engine.cluster(3).trimming().start().await;
    cluster.write(TABLE).await;
    let payments = cluster.pay_with(1, MEMO_BYTES).await;
    payments.wait_for_more(200).await;
    let ledger = payments.finish().await;
    cluster.wait_until_trimmed(Position(10)).await;
    cluster.wait_until_settled().await;
    (cluster, ledger)
}

fn diverged(cluster: &Cluster, process: Process) -> Vec<PathBuf> {
    let is_diverged = |file: &PathBuf| file.to_string_lossy().contains("/diverged-");
    files_in(&cluster.data(process)).into_iter().filter(is_diverged).collect()
}

for_each_engine!(the_runbook_recovers_a_lost_majority_on_a_trimmed_log, and_postgres);
/// Follows "A lost majority" in docs/operating/force.md, step by step.
async fn the_runbook_recovers_a_lost_majority_on_a_trimmed_log(engine: Engine) {
    let (cluster, ledger) = with_a_trimmed_log(engine).await;
    let kept = commit(&cluster, 1).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    let lost = commit(&cluster, 2).await;
    assert_eq!(rows(&cluster, 2).await, ["1", "2"]);
    wait_until_outcomes_are_saved(&cluster, 2).await;
    cluster.stop(store(2)).await;

    // Steps 1 and 2: the lost members are off, and both processes of the other are started.
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart_member(3).await;
    assert!(cluster.status().await.advice.concat().contains("synod member force"));

    // Steps 3 and 4.
    let account = cluster.force("").await.fails(1, "nothing was changed").stdout;
    assert!(account.contains("Safe:") && account.contains("May be lost:"), "{account}");
    cluster.force("--yes").await.ok();
    let new = commit(&cluster, 3).await;
    // The log moves on so far that member 2's rows can no longer be compared with it.
    let memo = Alphanumeric.sample_string(&mut rand::rng(), MEMO_BYTES);
    let fill = format!("UPDATE synod.t SET memo = '{memo}' WHERE id = 3");
    let returning_at = cluster.client(3).status().await.unwrap().chosen.0 + 500;
    for turn in 0..600 {
        cluster.write(&format!("{fill}; UPDATE synod.t SET memo = '{turn}' WHERE id = 3")).await;
    }
    let trimmed = async || cluster.client(3).status().await.unwrap().history.trimmed;
    wait_until("the new log to be trimmed", async || trimmed().await > Position(returning_at)).await;

    // Step 5: one machine has a new disk, and the other turns up with its old one.
    cluster.replace_given_up(1).await;
    cluster.synod("member remove 2").await.ok();
    cluster.synod("member add 2 --no-start").await.ok();
    let (old_log, old_store) =
        ["log", "store"].map(|it| cluster.folder.path().join("m2.removed-1").join(it)).into();
    fs::rename(&old_log, cluster.data(log(2))).unwrap();
    cluster.spawn(log(2));
    cluster.wait_for_output(log(2), "move it and the store's folder elsewhere").await;
    cluster.kill(log(2));
    fs::rename(cluster.data(log(2)), &old_log).unwrap();

    // Its operator moves only the log away.
    fs::rename(old_store, cluster.data(store(2))).unwrap();
    cluster.restart(log(2)).await;
    assert_eq!(outcome(&cluster, 2, lost).await, Outcome::Aborted);
    cluster.wait_until_trimmed(Position(returning_at)).await;
    cluster.spawn(store(2));
    ledger.check(&cluster).await;
    assert!(!diverged(&cluster, store(2)).is_empty(), "the store has not kept the lost commit");

    // Step 6.
    assert_eq!(cluster.synod(&format!("txn {lost}")).await.ok(), "aborted\n");
    for member in cluster.members() {
        assert_eq!(rows(&cluster, member).await, ["1", "3"]);
        for (id, truth) in [(kept, Outcome::Committed), (lost, Outcome::Aborted), (new, Outcome::Committed)] {
            assert_eq!(outcome(&cluster, member, id).await, truth, "{id} on member {member}");
        }
    }
}

for_each_engine!(force_refuses_a_survivor_that_knows_of_commits_but_holds_no_copy, and_postgres);
async fn force_refuses_a_survivor_that_knows_of_commits_but_holds_no_copy(engine: Engine) {
    let (cluster, ledger) = with_a_trimmed_log(engine).await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    fs::remove_dir_all(cluster.data(store(3))).unwrap();
    cluster.restart_member(3).await;

    let refusal = cluster.synod("member force --yes").await.fails(1, "could never serve");
    assert!(!refusal.stdout.contains("Safe"), "{}", refusal.stdout);
    for member in [1, 2] {
        cluster.restart_member(member).await;
    }
    ledger.check(&cluster).await;
}

for_each_engine!(a_kept_member_whose_outcomes_and_rows_outlived_its_log_goes_by_the_forced_log, and_postgres);
async fn a_kept_member_whose_outcomes_and_rows_outlived_its_log_goes_by_the_forced_log(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    let lost = commit(&cluster, 1).await;
    wait_until_outcomes_are_saved(&cluster, 2).await;
    // Member 2's store keeps running, and has no reason to doubt its rows.
    cluster.kill_member(1);
    cluster.kill(log(2));
    ["state-a", "state-b"].iter().for_each(|name| delete(&cluster.data(log(2)).join(name)));
    cluster.restart(log(2)).await;
    cluster.restart_member(3).await;

    cluster.force("--yes").await.fails(1, "--give-up-rows");
    cluster.force("--yes --give-up-rows").await.ok();
    let new = commit(&cluster, 2).await;
    for member in [2, 3] {
        assert_eq!(outcome(&cluster, member, new).await, Outcome::Committed, "on member {member}");
        assert_eq!(outcome(&cluster, member, lost).await, Outcome::Aborted, "on member {member}");
        wait_until("the lost rows to go", async || rows(&cluster, member).await == ["2"]).await;
    }
}

for_each_engine!(force_refuses_a_survivor_whose_log_has_damage_that_nobody_has_read_yet, and_postgres);
async fn force_refuses_a_survivor_whose_log_has_damage_that_nobody_has_read_yet(engine: Engine) {
    let cluster = engine.cluster(3).set("log.segment_size=256KiB").start().await;
    let payments = cluster.pay_with(1, MEMO_BYTES).await;
    payments.wait_for_more(200).await;
    payments.finish().await;
    cluster.wait_until_settled().await;
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.kill(store(3));
    let files = files_in(&cluster.data(log(3)));
    flip_a_bit(files.iter().filter(|file| file.extension().is_some_and(|it| it == "seg")).min().unwrap());
    cluster.force("--yes").await.fails(1, "could never serve");
}

for_each_engine!(force_names_a_refused_transaction_that_it_would_commit, and_postgres);
async fn force_names_a_refused_transaction_that_it_would_commit(engine: Engine) {
    // The lease outlasts the time that the commit takes to reach the primary's own log.
    let cluster = engine.cluster(3).set("lease=3s").proxied().start().await;
    let primary = cluster.primary().await;
    cluster.write(TABLE).await;
    let mut session = cluster.connect(primary).await;
    let refused: TxnId = session.scalar("SELECT synod_txn_id()").await.unwrap().to_string().parse().unwrap();
    cluster.isolate(primary);
    let answer =
        tokio::time::timeout(Duration::from_secs(1), session.query("INSERT INTO t VALUES (1, '')")).await;
    assert!(!matches!(answer, Ok(Ok(_))), "it was acknowledged");
    let others = cluster.others(primary);
    assert_eq!(outcome(&cluster, others[0], refused).await, Outcome::Aborted);
    others.into_iter().for_each(|member| cluster.kill_member(member));

    let account = cluster.force("--yes").await.ok();
    assert!(account.split_whitespace().any(|word| word == refused.to_string()), "{account}");
    assert_eq!(outcome(&cluster, primary, refused).await, Outcome::Committed);
    assert_eq!(rows(&cluster, primary).await, ["1"]);
}

for_each_engine!(force_ends_the_wait_of_members_that_have_rebooted, and_postgres);
async fn force_ends_the_wait_of_members_that_have_rebooted(engine: Engine) {
    // Two of three are a majority, and yet each waits for the third.
    for size in [5, 3] {
        let cluster = engine.cluster(size).start().await;
        let ledger = cluster.pay().await.finish().await;
        cluster.wait_until_settled().await;
        cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
        for member in [1, 2] {
            cluster.clear_memory(member);
            cluster.restart_member(member).await;
        }
        cluster.force("--yes").await.ok();
        for member in [1, 2] {
            ledger.check_member(&cluster, member).await;
        }
    }
}

for_each_engine!(a_second_force_by_a_member_that_missed_the_first_uses_no_epoch_again, and_postgres);
/// Without TLS the first recovery revokes nothing, so that the operator can still reach the members that it gave up.
async fn a_second_force_by_a_member_that_missed_the_first_uses_no_epoch_again(engine: Engine) {
    let cluster = engine.cluster(3).no_tls().start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    [2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.wait_for("writes to stop", |report| report.primary.is_none()).await;
    cluster.force("--yes").await.ok();
    for _ in 0..3 {
        commit(&cluster, 1).await;
        cluster.restart(store(1)).await;
    }
    let lost = commit(&cluster, 1).await;
    cluster.kill_member(1);

    cluster.restart_member(3).await;
    cluster.force("--yes").await.ok();
    let new = commit(&cluster, 2).await;
    assert!(new.epoch > lost.epoch, "{new} comes after {lost}");
    cluster.restart_member(1).await;
    assert_eq!(outcome(&cluster, 3, lost).await, Outcome::Aborted);
    commit(&cluster, 3).await;
    assert_eq!(rows(&cluster, 3).await, ["2", "3"]);
}

/// The address of a way to a log node without TLS, which closes the connections that peers open for entries.
async fn link_without_entries(target: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let relay = |caller: TcpStream, target: String| async move {
        let (mut from_caller, mut to_caller) = caller.into_split();
        let (mut from_target, mut to_target) = TcpStream::connect(target).await?.into_split();
        tokio::spawn(async move { io::copy(&mut from_target, &mut to_caller).await });
        let is_call_for_entries =
            |frame: &[u8]| frame.starts_with(b"\x02\x02\0\0\0") && frame.ends_with(b"\0\x01");
        let (mut opening, mut piece) = (Vec::new(), [0; 4096]);
        while let count @ 1.. = from_caller.read(&mut piece).await? {
            opening.extend(piece[..count].iter().take(256 - opening.len()));
            if opening.windows(15).any(is_call_for_entries) {
                break;
            }
            to_target.write_all(&piece[..count]).await?;
        }
        io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(relay(caller, target.clone()));
        }
    });
    address
}

for_each_engine!(a_survivor_whose_store_was_catching_up_with_lost_commits_takes_writes, and_postgres);
async fn a_survivor_whose_store_was_catching_up_with_lost_commits_takes_writes(engine: Engine) {
    let cluster = engine.cluster(3).no_tls().start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    let direct = cluster.config(3).peers;
    for (from, to) in [(1, 3), (3, 1), (2, 3), (3, 2)] {
        let relay = link_without_entries(direct[to - 1].log.clone()).await;
        cluster.edit(from, |config| config.peers[to - 1].log = relay);
    }
    for member in [1, 2] {
        cluster.restart_member(member).await;
    }
    commit(&cluster, 1).await;

    // Member 3 is told how far the log reaches, and gets none of it.
    cluster.restart(log(3)).await;
    let is_told = async || cluster.client(3).confirm().await.is_ok();
    wait_until("a confirmation", is_told).await;
    cluster.restart(store(3)).await;
    let has_reported = async || cluster.client(3).status().await.is_ok_and(|it| it.store.is_some());
    wait_until("the store's report", has_reported).await;
    commit(&cluster, 1).await;
    wait_until("another confirmation", is_told).await;

    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.force("--yes").await.ok();
    commit(&cluster, 2).await;
    assert_eq!(rows(&cluster, 3).await, ["2"]);
}
