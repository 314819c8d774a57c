//! A store whose folder is empty, old, foreign, damaged or full.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use rustix::process::{Resource, Rlimit, setrlimit};
use synod_mysql_protocol::client::Connection;
use synod_types::Position;

use crate::support::*;

async fn position(session: &mut Connection) -> u64 {
    session.scalar("SELECT synod_position()").await.unwrap().to_string().parse().unwrap()
}

/// Brings the primary's `processes` back with an old copy of their folders, or with none.
async fn come_back_with_less(
    engine: Engine,
    processes: &[fn(u8) -> Process],
    has_copy: bool,
    is_trimmed: bool,
) {
    let setup = if is_trimmed { engine.cluster(3).trimming() } else { engine.cluster(3) };
    let cluster = setup.proxied().start().await;
    let payments = cluster.pay_with(4, if is_trimmed { 16 << 10 } else { 0 }).await;
    payments.wait_for_more(200).await;
    let member = cluster.primary().await;
    let folders: Vec<PathBuf> = processes.iter().map(|process| cluster.data(process(member))).collect();
    cluster.stop(store(member)).await;
    cluster.kill(log(member));
    folders.iter().for_each(|folder| copy_folder(folder, &folder.with_extension("old")));
    cluster.restart_member(member).await;
    payments.wait_for_more(500).await;
    cluster.wait_until_settled().await;
    let shown = position(&mut cluster.connect(member).await).await;
    if is_trimmed {
        cluster.wait_until_trimmed(Position(shown)).await;
    }

    cluster.kill_member(member);
    for folder in &folders {
        std::fs::remove_dir_all(folder).unwrap();
        if has_copy {
            std::fs::rename(folder.with_extension("old"), folder).unwrap();
        }
    }
    cluster.isolate(member);
    cluster.restart_member(member).await;
    payments.wait_for_more(500).await;
    cluster.assert_serves_nobody(member, "accounts").await;
    cluster.heal();
    assert!(position(&mut cluster.connect(member).await).await >= shown, "its position went backward");
    let needs_rebuild = is_trimmed || (has_copy && engine.distrusts_copies);
    assert_eq!(cluster.metric(store(member), "synod_store_rebuilds_total").await > 0.0, needs_rebuild);
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(an_empty_store_catches_up_from_the_log);
async fn an_empty_store_catches_up_from_the_log(engine: Engine) {
    come_back_with_less(engine, &[store], false, false).await;
}

for_each_engine!(an_empty_store_is_rebuilt_where_the_log_is_trimmed);
async fn an_empty_store_is_rebuilt_where_the_log_is_trimmed(engine: Engine) {
    come_back_with_less(engine, &[store], false, true).await;
}

for_each_engine!(an_old_store_catches_up_from_the_log);
async fn an_old_store_catches_up_from_the_log(engine: Engine) {
    come_back_with_less(engine, &[store], true, false).await;
}

for_each_engine!(a_member_with_both_folders_empty_is_rebuilt);
async fn a_member_with_both_folders_empty_is_rebuilt(engine: Engine) {
    come_back_with_less(engine, &[store, log], false, true).await;
}

for_each_engine!(a_member_with_both_folders_old_catches_up);
async fn a_member_with_both_folders_old_catches_up(engine: Engine) {
    come_back_with_less(engine, &[store, log], true, false).await;
}

for_each_engine!(a_member_with_both_folders_old_is_rebuilt_where_the_log_is_trimmed);
async fn a_member_with_both_folders_old_is_rebuilt_where_the_log_is_trimmed(engine: Engine) {
    come_back_with_less(engine, &[store, log], true, true).await;
}

for_each_engine!(a_second_process_on_a_folder_is_refused);
async fn a_second_process_on_a_folder_is_refused(engine: Engine) {
    let cluster = engine.cluster(1).start().await;
    let twin = cluster.folder.member_file(cluster.config(1).member).with_file_name("twin.toml");
    std::fs::copy(cluster.folder.member_file(cluster.config(1).member), &twin).unwrap();
    let elsewhere = PortBlock::claim(1);
    synod::layout::edit(&twin, |config: &mut synod_config::Config| {
        (config.store.sql, config.store.pid_file) = (elsewhere.ports.router(), None);
    })
    .unwrap();
    synod(&format!("store --config {}", twin.display())).await.fails(1, "in use by another process");
    cluster.write("CREATE DATABASE IF NOT EXISTS unharmed").await;
}

for_each_engine!(another_clusters_folder_is_refused_and_its_rows_are_never_served);
async fn another_clusters_folder_is_refused_and_its_rows_are_never_served(engine: Engine) {
    // Both are idle at the same position, so only the running checksum tells their rows apart.
    let (ours, theirs) = (engine.cluster(3).start().await, engine.cluster(1).start().await);
    for (cluster, whose) in [(&ours, "ours"), (&theirs, "theirs")] {
        let sql =
            format!("CREATE TABLE whose (name VARCHAR(9) PRIMARY KEY); INSERT INTO whose VALUES ('{whose}')");
        cluster.connect_primary().await.query(sql).await.unwrap();
    }
    let member = ours.others(ours.primary().await)[0];
    theirs.stop(store(1)).await;
    ours.kill(store(member));
    let folder = ours.data(store(member));
    std::fs::remove_dir_all(&folder).unwrap();
    // An engine may distrust a copy for being one, and would then never compare it with the log.
    std::fs::rename(theirs.data(store(1)), &folder).unwrap();

    ours.spawn(store(member));
    assert_eq!(ours.exit_status(store(member)).await.code(), Some(1));
    ours.wait_for_output(store(member), "belongs to cluster").await;

    std::fs::remove_file(folder.join("identity")).unwrap();
    ours.restart(store(member)).await;
    let name = ours.connect(member).await.scalar("SELECT name FROM whose").await.unwrap();
    assert_eq!(name.to_string(), "ours");
    ours.wait_for_output(store(member), "diverged from the log").await;
    assert!(files_in(&folder).iter().any(|file| file.to_string_lossy().contains("diverged-")));
}

fn largest(folder: &Path, extension: Option<&str>) -> PathBuf {
    let fits =
        |file: &PathBuf| extension.is_none_or(|wanted| file.extension().is_some_and(|it| it == wanted));
    files_in(folder).into_iter().filter(fits).max_by_key(|file| bytes_in(file)).expect("there is such a file")
}

/// Does each kind of damage in turn to the file that `pick` finds in a stopped primary's folder.
async fn survive_damage(setup: Setup, pick: fn(&Path) -> PathBuf) {
    let cluster = setup.start().await;
    let payments = cluster.pay_with(4, 4096).await;
    for harm in [flip_a_bit, truncate, delete] {
        let member = cluster.wait_until_settled().await.primary.unwrap().get();
        payments.wait_for_more(700).await;
        cluster.stop(store(member)).await;
        harm(&pick(&cluster.data(store(member))));
        cluster.restart(store(member)).await;
        let is_found = async || cluster.metric(store(member), "synod_store_damage_total").await > 0.0;
        wait_until("the damage to be found", is_found).await;
    }
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn damaged_rows_are_found_and_rebuilt_from_a_peer() {
    survive_damage(Cluster::of(3).trimming(), |folder| largest(&folder.join("engine"), Some("sst"))).await;
}

#[tokio::test]
async fn a_damaged_binlog_is_found_and_costs_nothing() {
    let setup = Cluster::of(3).set("log.segment_size=64MiB");
    survive_damage(setup, |folder| largest(&folder.join("binlog"), None)).await;
}

#[tokio::test]
async fn no_damage_to_any_one_file_keeps_a_store_down_or_reaches_a_client() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    payments.wait_for_more(200).await;
    let ledger = payments.finish().await;
    let member = cluster.primary().await;
    let (folder, whole) = (cluster.data(store(member)), cluster.data(store(member)).with_extension("whole"));
    cluster.stop(store(member)).await;
    copy_folder(&folder, &whole);
    for file in files_in(&folder).iter().filter(|file| bytes_in(file) > 0).collect::<Vec<_>>() {
        for harm in [flip_a_bit, truncate, delete] {
            cluster.kill(store(member));
            std::fs::remove_dir_all(&folder).unwrap();
            copy_folder(&whole, &folder);
            println!("harming {}", file.display());
            harm(file);
            cluster.restart(store(member)).await;
            // A pass ends without finding anything only on rows that are whole.
            let is_clean = async || cluster.metric(store(member), "synod_store_scrubs_total").await > 0.0;
            wait_until("a clean scrub", is_clean).await;
            ledger.check_member(&cluster, member).await;
        }
    }
}

#[tokio::test]
async fn memory_stays_bounded_while_the_data_grows_and_while_a_replica_catches_up() {
    const MEMO_BYTES: usize = 32 << 10;
    const DATA_BYTES: usize = 400 << 20;
    let cluster = Cluster::of(3).set("store.memory=32MiB").start().await;
    let payments = cluster.pay_with(8, MEMO_BYTES).await;
    let late = cluster.others(cluster.primary().await)[0];
    cluster.kill(store(late));
    payments.wait_for_more(DATA_BYTES / MEMO_BYTES).await;
    cluster.restart(store(late)).await;
    payments.finish().await.check(&cluster).await;
    assert_stores_peaked_below(&cluster, DATA_BYTES / 2);
}

/// Too few rows for most of them to share a shard of the row table with a later one.
#[tokio::test]
async fn memory_stays_bounded_while_a_few_large_rows_are_written() {
    const ROW_BYTES: usize = 2 << 20;
    const DATA_BYTES: usize = 400 << 20;
    let cluster = Cluster::of(1).set("store.memory=32MiB").set("lease=20s").start().await;
    let mut client = cluster.connect_primary().await;
    client.query("CREATE TABLE synod.scans (id INT PRIMARY KEY, image LONGBLOB)").await.unwrap();
    let image = "x".repeat(ROW_BYTES);
    for id in 0..DATA_BYTES / ROW_BYTES {
        client.query(format!("INSERT INTO synod.scans VALUES ({id}, '{image}')")).await.unwrap();
    }
    assert_stores_peaked_below(&cluster, DATA_BYTES / 2);
}

fn assert_stores_peaked_below(cluster: &Cluster, bytes: usize) {
    for member in cluster.members() {
        let pid = cluster.pid(store(member)).unwrap().as_raw_nonzero();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        println!("member {member} peaked at {peak} KiB");
        assert!(peak.parse::<usize>().unwrap() << 10 < bytes, "member {member} took {peak} KiB");
    }
}

#[tokio::test]
async fn the_scrub_finds_damage_that_no_query_has_met() {
    let cluster = Cluster::of(3).set("store.scrub_interval=200ms").start().await;
    let payments = cluster.pay_with(4, 4096).await;
    payments.wait_for_more(500).await;
    let ledger = payments.finish().await;
    let member = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    cluster.stop(store(member)).await;
    cluster.restart(store(member)).await;
    wait_until("a clean pass", async || {
        cluster.metric(store(member), "synod_store_scrubs_total").await > 0.0
    })
    .await;

    flip_a_bit(&largest(&cluster.data(store(member)).join("engine"), Some("sst")));
    cluster.wait_for_output(store(member), "the rows are damaged").await;
    ledger.check(&cluster).await;
}

#[tokio::test]
async fn a_store_whose_disk_is_full_stops_and_rejoins_once_there_is_room() {
    let cluster = Cluster::of(3).set("store.flush_interval=1s").start().await;
    let member = cluster.others(cluster.primary().await)[0];
    let restart_with_a_limit = async || {
        cluster.stop(store(member)).await;
        cluster.spawn_with(store(member), limit_files);
    };
    let expect_a_stop_and_repair = async |payments: &Payments| {
        assert_eq!(cluster.exit_status(store(member)).await.code(), Some(1));
        let last_words = cluster.output(store(member)).lines().last().unwrap().to_owned();
        assert!(last_words.contains("disk failed") && last_words.contains("too large"), "{last_words}");
        payments.wait_for_more(100).await;
        cluster.restart(store(member)).await;
        cluster.wait_until_settled().await;
    };

    // On the primary it is most likely the binlog that meets the limit; on a replica, the engine.
    restart_with_a_limit().await;
    cluster.wait_until_settled().await;
    cluster.synod(&format!("switchover --to {member}")).await.ok();
    let payments = cluster.pay_with(4, 16 << 10).await;
    expect_a_stop_and_repair(&payments).await;
    restart_with_a_limit().await;
    expect_a_stop_and_repair(&payments).await;
    payments.finish().await.check(&cluster).await;
}

/// They would race with the engine's threads, which too seldom goes wrong to test for. But the
/// dynamic loader can be asked whether it ran them.
#[tokio::test]
async fn a_store_that_fails_exits_without_running_the_engines_destructors() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay_with(4, 16 << 10).await;
    let member = cluster.others(cluster.primary().await)[0];
    payments.wait_for_more(100).await;
    cluster.kill(store(member));
    cluster.spawn_with(store(member), |command| limit_files(command.env("LD_DEBUG", "libs")));
    assert_eq!(cluster.exit_status(store(member)).await.code(), Some(1));
    let output = cluster.output(store(member));
    assert!(output.contains("calling init") && !output.contains("calling fini"));
}

/// Makes writes fail beyond 512 KiB of any file: a full disk that needs no privileges.
fn limit_files(command: &mut std::process::Command) {
    let limit = || Ok(setrlimit(Resource::Fsize, Rlimit { current: Some(512 << 10), maximum: None })?);
    // SAFETY: this is one system call, which may be made between fork and exec.
    unsafe { command.pre_exec(limit) };
}
