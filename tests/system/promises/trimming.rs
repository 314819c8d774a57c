//! The log's use of the disk levels off, and outcomes outlive the entries that are trimmed.

use std::fs;

use crate::support::*;

const MIB: u64 = 1 << 20;
const MEMO_BYTES: usize = 16 << 10;
const PAYMENTS_PER_MIB: usize = 64;

async fn with_a_short_log(engine: Engine, budget: &str) -> Cluster {
    let setup = engine.cluster(3).set("log.segment_size=256KiB").set("log.retention_minimum=1MiB");
    setup.set(&format!("log.retention_budget={budget}")).set("store.flush_interval=200ms").start().await
}

fn log_bytes(cluster: &Cluster, member: u8) -> u64 {
    let files = fs::read_dir(cluster.data(log(member))).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
}

/// Writes `mib` more, and then, with payments still flowing, sees each log come down to `limit`.
async fn write_and_level_off(cluster: &Cluster, payments: &Payments, mib: usize, members: &[u8], limit: u64) {
    // One wait for all of it would be a test of speed.
    for _ in 0..mib {
        payments.wait_for_more(PAYMENTS_PER_MIB).await;
    }
    for &member in members {
        wait_until("the log to be trimmed", async || log_bytes(cluster, member) <= limit).await;
    }
}

for_each_engine!(the_log_levels_off_far_below_its_budget_while_every_member_keeps_up);
async fn the_log_levels_off_far_below_its_budget_while_every_member_keeps_up(engine: Engine) {
    let cluster = with_a_short_log(engine, "64GiB").await;
    let payments = cluster.pay_with(1, MEMO_BYTES).await;
    for _ in 0..3 {
        write_and_level_off(&cluster, &payments, 24, &[1, 2, 3], 16 * MIB).await;
    }
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(a_dead_member_costs_no_more_than_the_budget_and_is_rebuilt_when_it_returns);
async fn a_dead_member_costs_no_more_than_the_budget_and_is_rebuilt_when_it_returns(engine: Engine) {
    let cluster = with_a_short_log(engine, "16MiB").await;
    let payments = cluster.pay_with(1, MEMO_BYTES).await;
    let dead = cluster.others(cluster.primary().await)[0];
    cluster.kill_member(dead);
    for _ in 0..3 {
        write_and_level_off(&cluster, &payments, 24, &cluster.others(dead), 17 * MIB).await;
    }
    for member in cluster.others(dead) {
        assert!(log_bytes(&cluster, member) >= 15 * MIB, "member {member} keeps nothing for the dead one");
    }
    cluster.restart_member(dead).await;
    payments.finish().await.check(&cluster).await;
    assert!(cluster.output(store(dead)).contains("checkpoint"));
}

for_each_engine!(outcomes_outlive_trimming_restarts_and_the_loss_of_every_folder_in_turn);
async fn outcomes_outlive_trimming_restarts_and_the_loss_of_every_folder_in_turn(engine: Engine) {
    let cluster = with_a_short_log(engine, "4MiB").await;
    cluster.write("CREATE TABLE early (id INT PRIMARY KEY)").await;
    let mut outcomes = Vec::new();
    for (row, end, outcome) in [(1, "COMMIT", "committed"), (2, "", "aborted")] {
        let mut session = cluster.connect_primary().await;
        let id = session.scalar("SELECT synod_txn_id()").await.unwrap().to_string();
        session.query(format!("BEGIN; INSERT INTO early VALUES ({row}); {end}")).await.unwrap();
        outcomes.push((id, outcome));
    }
    let payments = cluster.pay_with(1, MEMO_BYTES).await;
    write_and_level_off(&cluster, &payments, 24, &[1, 2, 3], 16 * MIB).await;

    for member in cluster.members() {
        cluster.kill_member(member);
        for process in [log(member), store(member)] {
            fs::remove_dir_all(cluster.data(process)).unwrap();
        }
        cluster.restart_member(member).await;
        cluster.wait_until_settled().await;
        assert_outcomes(&cluster, member, &outcomes).await;
    }
    let ledger = payments.finish().await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    for member in cluster.members() {
        cluster.restart_member(member).await;
    }
    for member in cluster.members() {
        assert_outcomes(&cluster, member, &outcomes).await;
    }
    ledger.check(&cluster).await;
}

for_each_engine!(a_log_node_that_starts_alone_without_its_entries_waits_for_its_peers_outcomes);
async fn a_log_node_that_starts_alone_without_its_entries_waits_for_its_peers_outcomes(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let id = cluster.connect_primary().await.scalar("SELECT synod_txn_id()").await.unwrap().to_string();
    let outcomes = [(id, "aborted")];
    assert_outcomes(&cluster, 1, &outcomes).await;
    wait_until("outcomes to be saved", async || cluster.data(log(1)).join("outcomes").exists()).await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    for file in fs::read_dir(cluster.data(log(1))).unwrap().map(|file| file.unwrap().path()) {
        if file.ends_with("outcomes") || file.extension().is_some_and(|extension| extension == "tail") {
            fs::remove_file(file).unwrap();
        }
    }
    for member in cluster.members() {
        cluster.restart_member(member).await;
    }
    assert_outcomes(&cluster, 1, &outcomes).await;
    assert!(!cluster.output(store(1)).contains("checkpoint"));
}

async fn assert_outcomes(cluster: &Cluster, member: u8, outcomes: &[(String, &str)]) {
    for (id, outcome) in outcomes {
        let ask = async || {
            let answer =
                cluster.connect(member).await.scalar(format!("SELECT synod_txn_status('{id}')")).await;
            Some(answer.ok()?.to_string()).filter(|answer| answer != "pending")
        };
        assert_eq!(eventually("a final outcome", ask).await, *outcome, "{id} on member {member}");
    }
}

#[tokio::test]
async fn tail_names_a_dropped_table_from_the_oldest_position_on_with_no_store_running() {
    let cluster = with_a_short_log(Engine::ROW_STORE, "64GiB").await;
    let mut session = cluster.connect_primary().await;
    // Long names make a table map that even rows of some kilobytes mostly go without.
    let spare: String = (0..4).map(|column| format!(", c{column:060} INT")).collect();
    session.query(format!("CREATE TABLE notes (id INT PRIMARY KEY, note TEXT{spare})")).await.unwrap();
    let (note, mut id) = ("x".repeat(8000), 0);
    while cluster.synod("tail --member 1 --from 1").await.code == Some(0) {
        for _ in 0..500 {
            id += 1;
            session.query(format!("INSERT INTO notes (id, note) VALUES ({id}, '{note}')")).await.unwrap();
        }
    }
    session.query("DROP TABLE notes").await.unwrap();
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));

    let tail = async || Some(cluster.synod("tail --member 1").await).filter(|tail| tail.code == Some(0));
    let tail = eventually("a tail that trimming does not overtake", tail).await;
    assert_eq!(tail.stderr, "");
    let rows: Vec<_> = tail.stdout.lines().filter(|line| !line.contains("drop tables")).collect();
    assert!(rows.len() > 100 && rows.iter().all(|row| row.contains(".notes") && row.contains("\"note\"")));
}
