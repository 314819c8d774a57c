//! The command line, as a user meets it.

use std::time::Instant;

use serde_json::Value;
use synod::layout::Folder;
use synod_config::{Config, ConfigFile};
use synod_types::MemberId;

use crate::support::*;

#[tokio::test]
async fn up_prints_a_command_that_works_and_down_keeps_the_data() {
    let home = Home::new(1);
    let up = format!("up --dir {home} --port {}", home.port());
    let said = synod(&up).await.ok();
    let mysql = said.lines().find(|line| line.trim().starts_with("mysql ")).unwrap();
    let sql = async |sql: &str| run("sh", &["-c", &format!("{mysql} -N -e '{sql}'")]).await.ok();
    assert!(mysql.contains(std::fs::read_to_string(home.path().join("password")).unwrap().trim()));
    sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (42)").await;

    assert!(synod(&format!("down --dir {home}")).await.ok().contains("Stopped 7 processes"));
    assert!(!home.path().join("m1/log.pid").exists());
    assert!(
        synod(&format!("status --dir {home}"))
            .await
            .fails(1, "no writes")
            .stdout
            .contains("No log node answers")
    );

    assert!(synod(&up).await.ok().contains(mysql));
    assert_eq!(sql("SELECT id FROM t").await, "42\n");
}

#[tokio::test]
async fn up_starts_only_what_is_not_running() {
    let cluster = Cluster::start().await;
    let survivor = cluster.pid(log(2));
    let victim = std::fs::read_to_string(cluster.folder.path().join("m2/store.pid")).unwrap();
    // In one breath, so that `up` meets a process that is still dying.
    let line = format!("kill -9 {} && {BINARY} up --dir {}", victim.trim(), cluster.folder);
    assert!(run("sh", &["-c", &line]).await.ok().contains(" 1 process started"));
    assert_eq!(cluster.pid(log(2)), survivor);
    cluster.wait_until_settled().await;
}

#[tokio::test]
async fn up_replaces_a_store_that_is_still_closing_its_sockets() {
    synod::system::raise_open_file_limit();
    let cluster = Cluster::of(1).start().await;
    let line = format!("kill -9 $(cat {0}/m1/store.pid) && {BINARY} up --dir {0}", cluster.folder);
    let sql = cluster.config(1).store.sql;
    for _ in 0..20 {
        // The more there are, the longer its port outlives its lock.
        let connect = |_| std::net::TcpStream::connect(sql).unwrap();
        let _sockets: Vec<_> = (0..4000).map(connect).collect();
        run("sh", &["-c", &line]).await.ok();
    }
}

#[tokio::test]
async fn a_stale_pid_file_gets_no_stranger_killed() {
    let cluster = Cluster::of(1).create();
    let mut stranger = tokio::process::Command::new("sleep").arg("100").kill_on_drop(true).spawn().unwrap();
    std::fs::write(cluster.folder.path().join("m1/log.pid"), stranger.id().unwrap().to_string()).unwrap();
    assert!(cluster.synod("down").await.ok().contains("Nothing was running"));
    assert!(stranger.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn a_chosen_password_is_never_written_down() {
    let home = Home::new(1);
    let options =
        "--members 1 --user ann --password hunter2 --database bank --lease 2s --set store.memory=32MiB";
    synod(&format!("up --dir {home} --port {} {options}", home.port())).await.ok();
    let config = Config::load(home.path().join("m1/synod.toml")).unwrap();
    assert_eq!((config.lease.as_secs(), config.store.memory), (2, 32 << 20));
    assert_eq!(run("grep", &["-r", "hunter2", &home.to_string()]).await.code, Some(1));
    synod(&format!("load --dir {home} --duration 200ms --accounts 10 --connections 2")).await.ok();
}

#[tokio::test]
async fn mistakes_get_the_right_exit_status_and_a_remedy() {
    let cluster = Cluster::of(1).start().await;
    let (folder, elsewhere) = (&cluster.folder, Home::new(1));
    for (line, code, remedy) in [
        ("status".into(), 2, "--dir <D>|--config <F>"),
        (format!("txn nonsense --dir {folder}"), 2, "such as 21-4711"),
        (format!("up --dir {elsewhere} --members 10"), 2, "1..=9"),
        (format!("up --dir {elsewhere} --lease 1ms"), 2, "from 100ms to 60s"),
        (format!("up --dir {elsewhere} --port {}", cluster.ports.0), 1, "choose another --port"),
        (format!("up --dir {elsewhere} --port {} --set store.memory=lots", elsewhere.port()), 1, "64MiB"),
        (format!("status --dir {elsewhere}"), 1, "synod up --dir"),
        (format!("status --config {folder}/router.toml"), 1, "give an admin.toml"),
        (format!("log --config {folder}/m1/synod.toml"), 1, "stop it first"),
        (format!("store --config {folder}/m2/synod.toml"), 1, "`synod init` write such files"),
        (format!("init --dir {folder} --hosts a,b,c"), 1, "choose another --dir"),
        (format!("switchover --dir {folder} --to 7"), 1, "choose from 1"),
        (format!("member remove 1 --dir {folder}"), 1, "add another first"),
        (format!("member force --dir {folder} --yes"), 1, "nothing needs forcing"),
    ] {
        synod(&line).await.fails(code, remedy);
    }
    assert_eq!(std::fs::read_dir(elsewhere.path()).unwrap().count(), 0, "a refused `up` left files behind");
}

#[tokio::test]
async fn the_messages_of_a_process_that_up_started_do_not_grow_without_bound() {
    let cluster = Cluster::of(1).create();
    let (file, old) = (cluster.folder.output_file(log(1)), "an old line\n".repeat(2 << 20));
    std::fs::write(&file, &old).unwrap();
    cluster.synod("up").await.ok();
    cluster.wait_for_output(log(1), "listens on").await;
    assert!(cluster.output(log(1)).len() < 1 << 20, "the file was not rotated");
    assert!(std::fs::read_to_string(file.with_added_extension("1")).unwrap() == old);
}

#[tokio::test]
async fn init_warns_of_members_that_share_a_machine() {
    let warnings = async |hosts| {
        let run = synod(&format!("init --dir {} --hosts {hosts}", Home::new(1))).await;
        assert_eq!(run.code, Some(0), "{run:?}");
        run.stderr
    };
    assert_eq!(warnings("a,b,c").await, "");
    assert!(warnings("a,A,a").await.contains("3 members share a, so losing it can lose acknowledged"));
    assert!(warnings("a,b,c,b,d").await.contains("2 members share b, so they fail together"));
}

#[tokio::test]
async fn every_server_names_a_bad_configuration_file_and_its_fault() {
    let cluster = Cluster::of(1).create();
    for (server, file) in [("log", "m1/synod.toml"), ("store", "m1/synod.toml"), ("router", "router.toml")] {
        let path = format!("{}/{file}", cluster.folder);
        let good = std::fs::read_to_string(&path).unwrap();
        for (bad, complaint) in [
            (format!("[unclosed\n{good}"), "line 1: unclosed table"),
            (format!("leese = \"1s\"\n{good}"), "unknown field `leese`"),
            (good.replace("version = 2", "version = 1"), "run the Synod that wrote the file"),
        ] {
            std::fs::write(&path, bad).unwrap();
            synod(&format!("{server} --config {path}")).await.fails(1, &path).fails(1, complaint);
        }
        std::fs::write(&path, good).unwrap();
    }
}

#[tokio::test]
async fn status_answers_though_members_are_frozen() {
    let cluster = Cluster::start().await;
    let frozen = cluster.primary().await;
    cluster.freeze_member(frozen);
    let primary = cluster.primary_other_than(frozen).await;

    let status: Value = serde_json::from_str(&cluster.synod("status --json").await.ok()).unwrap();
    assert_eq!((&status["primary"], &status["lease_ms"]), (&primary.into(), &1000.into()));
    let member = |id: u8| &status["members"][usize::from(id) - 1];
    assert_eq!((&member(frozen)["role"], &member(frozen)["voter"]), (&"down".into(), &true.into()));
    assert_eq!(member(primary)["role"], "primary");
    assert_eq!(member(primary)["sql"], cluster.options(primary).address);
    assert!(
        member(primary)["chosen"].is_u64() && member(primary)["applied"].is_u64() && status["epoch"].is_u64()
    );

    cluster.others(frozen).into_iter().for_each(|member| cluster.freeze_member(member));
    let began = Instant::now();
    assert_eq!(cluster.status().await.primary, None);
    assert!(began.elapsed().as_secs() < 2, "it took {:?}", began.elapsed());
}

for_each_engine!(txn_and_tail_tell_what_was_committed);
async fn txn_and_tail_tell_what_was_committed(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let mut session = cluster.connect_primary().await;
    session.query("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10)").await.unwrap();
    let committed = session.scalar("SELECT synod_txn_id()").await.unwrap();
    let position = engine.commit(&mut session, "UPDATE t SET n = 11").await;
    let abandoned = session.scalar("BEGIN; DELETE FROM t; SELECT synod_txn_id()").await.unwrap();

    assert_eq!(cluster.synod(&format!("txn {committed}")).await.ok(), "committed\n");
    let file = cluster.folder.member_file(MemberId::new(3));
    assert_eq!(synod(&format!("txn {abandoned} --config {}", file.display())).await.ok(), "aborted\n");

    assert_eq!(cluster.synod("tail").await.ok().lines().count() as u64, position);
    let last: Value =
        serde_json::from_str(&cluster.synod(&format!("tail --from {position}")).await.ok()).unwrap();
    assert_eq!(last["id"], committed.to_string());
    assert_eq!(
        (&last["changes"][0]["before"]["n"], &last["changes"][0]["after"]["n"]),
        (&10.into(), &11.into())
    );
}

for_each_engine!(tail_follows_through_a_failover_without_gap_or_repeat);
async fn tail_follows_through_a_failover_without_gap_or_repeat(engine: Engine) {
    use tokio::io::{AsyncBufReadExt, BufReader};
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    let mut tail = tokio::process::Command::new(BINARY);
    tail.args(["tail", "--follow", "--dir"]).arg(cluster.folder.path());
    let mut tail = tail.stdout(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    let mut time = String::from("2025");
    let mut expect = async |position: usize| {
        let line = tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        let line: Value = serde_json::from_str(&line).unwrap();
        assert_eq!(line["position"], position);
        let earlier = std::mem::replace(&mut time, line["time"].as_str().unwrap().to_owned());
        assert!(earlier <= time, "{time} follows {earlier}");
    };
    expect(1).await;

    cluster.kill_member(cluster.primary().await);
    payments.wait_for_more(100).await;
    for position in 2..=payments.count() {
        expect(position).await;
    }
}

#[tokio::test]
async fn each_folder_that_init_writes_runs_where_it_is_copied() {
    let (home, machines) = (Home::new(1), [Home::new(1), Home::new(1), Home::new(1)]);
    let hosts = "127.0.0.2,127.0.0.3,127.0.0.4";
    synod(&format!("init --dir {home} --hosts {hosts} --port {}", home.port())).await.ok();
    synod(&format!("up --dir {home}")).await.fails(1, "on its own machine");
    let mut servers = Vec::new();
    for (member, machine) in Folder::new(home.path()).members().into_iter().zip(&machines) {
        std::fs::rename(home.path().join(format!("m{member}")), machine.path().join("etc")).unwrap();
        let config = format!("{machine}/etc/synod.toml");
        synod(&format!("log --config {config} --create")).await.ok();
        for role in ["log", "store"] {
            let mut server = tokio::process::Command::new(BINARY);
            server.args([role, "--config", &config]).stderr(std::process::Stdio::null());
            servers.push(server.kill_on_drop(true).spawn().unwrap());
        }
    }
    let status = format!("status --dir {home}");
    wait_until("health", async || synod(&status).await.stdout.starts_with("healthy")).await;
    assert_eq!(synod(&format!("log --config {}/etc/synod.toml --create", machines[0])).await.code, Some(1));
}
