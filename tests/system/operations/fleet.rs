//! Many clusters at once.

use std::process::Stdio;

use serde_json::Value;
use synod::layout::Folder;
use synod::remote::Remote;
use synod_mysql_protocol::client::{Connection, Options};

use crate::support::*;

async fn health(home: &Home) -> Vec<String> {
    let clusters: Vec<Value> =
        serde_json::from_str(&synod(&format!("fleet status --json --dir {home}")).await.ok()).unwrap();
    clusters.iter().map(|it| format!("{} {}", it["cluster"], it["health"]).replace('"', "")).collect()
}

#[tokio::test]
async fn fleet_status_puts_the_unhealthy_first() {
    let home = Home::new(3);
    let up = format!("fleet up --dir {home} --clusters 3 --members 3,1 --port {}", home.port());
    assert!(synod(&up).await.ok().contains("3 of 3"));

    let cluster = |name| Folder::new(home.path().join(name));
    cluster("c002").stop(&[log(1)]).await.unwrap();
    rustix::process::kill_process(cluster("c003").pid(store(2)).unwrap(), rustix::process::Signal::STOP)
        .unwrap();
    let expected = ["c002 unavailable", "c003 degraded", "c001 healthy"];
    wait_until("the harm to show", async || health(&home).await == expected).await;

    synod(&format!("fleet down --dir {home}")).await.ok();
    assert!(health(&home).await.iter().all(|line| line.ends_with("unavailable")));
    synod(&format!("fleet up --dir {home}")).await.ok();
    wait_until("health", async || health(&home).await.iter().all(|line| line.ends_with(" healthy"))).await;
}

#[tokio::test]
async fn one_command_vouches_for_a_fleet_after_a_power_cut() {
    let home = Home::new(3);
    synod(&format!("fleet up --dir {home} --clusters 3 --members 3,1 --port {}", home.port())).await.ok();

    // The first cluster comes back without its third member, the second has only one, and the third is spared.
    let mut restarted = Vec::new();
    for (name, back) in [("c001", &[1, 2][..]), ("c002", &[1])] {
        let folder = Folder::new(home.path().join(name));
        let logs: Vec<_> = folder.members().into_iter().map(Process::Log).collect();
        folder.stop(&logs).await.unwrap();
        back.iter().for_each(|&member| synod_cluster::Folder(folder.path().into()).clear_memory(member));
        for &member in back {
            let file = folder.config_file(log(member));
            let mut command = tokio::process::Command::new(BINARY);
            command.args(["log", "--config"]).arg(file).stderr(Stdio::null()).kill_on_drop(true);
            restarted.push(command.spawn().unwrap());
        }
        let remote = Remote::load(&folder.admin_file()).unwrap();
        wait_until("status to name the command", async || {
            remote.report().await.advice.iter().any(|line| line.contains("`synod member vouch`"))
        })
        .await;
    }

    assert!(synod(&format!("fleet vouch --dir {home}")).await.ok().contains("3 of 3"));
    let expected = ["c001 degraded", "c002 healthy", "c003 healthy"];
    wait_until("writes", async || health(&home).await == expected).await;
}

#[tokio::test]
async fn a_fleet_is_spread_over_zones_and_started_host_by_host() {
    let home = Home::new(2);
    let hosts = "127.0.0.2@east,127.0.0.3@east,127.0.0.4@west,127.0.0.5@north";
    synod(&format!(
        "fleet init --dir {home} --clusters 2 --members 3 --port {} --hosts {hosts}",
        home.port()
    ))
    .await
    .ok();
    let start =
        async |host| synod(&format!("fleet up --dir {home} --host 127.0.0.{host} --create")).await.ok();

    // All of the east is missing, and both clusters take writes nonetheless.
    start(4).await;
    start(5).await;
    synod(&format!("fleet up --dir {home} --routers")).await.ok();
    assert_eq!(health(&home).await, ["c001 degraded", "c002 degraded"]);

    assert!(start(2).await.contains("1 of 1"));
    start(3).await;
    wait_until("health", async || health(&home).await == ["c001 healthy", "c002 healthy"]).await;
}

#[tokio::test]
async fn a_machine_gets_its_own_members_keys_and_no_others() {
    let (home, share) = (Home::new(2), Home::new(1));
    let init = format!("fleet init --dir {home} --clusters 2 --members 1 --port {}", home.port());
    let advice = synod(&format!("{init} --hosts 127.0.0.2,db2.invalid")).await.ok();
    assert!(advice.contains("fleet export"), "{advice}");
    synod(&format!("fleet up --dir {home} --host db2.invalid --create"))
        .await
        .fails(1, "belong on no member");

    synod(&format!("fleet export --dir {home} --host 127.0.0.2 --routers --to {share}")).await.ok();
    let listing = run("find", &[&share.to_string(), "-name", "key.pem", "-printf", "%P\n"]).await.ok();
    let mut keys: Vec<&str> = listing.lines().collect();
    keys.sort();
    assert_eq!(keys, ["c001/m1/tls/key.pem", "c001/tls/router/key.pem", "c002/tls/router/key.pem"]);

    synod(&format!("fleet up --dir {share} --host 127.0.0.2 --create")).await.ok();
    synod(&format!("fleet up --dir {share} --routers")).await.ok();
    wait_until("health", async || health(&home).await.contains(&"c001 healthy".into())).await;
    synod(&format!("fleet down --dir {share}")).await.ok();
}

#[tokio::test]
async fn the_machine_that_is_to_serve_a_binlog_runs_its_server() {
    let (home, share) = (Home::new(1), Home::new(1));
    let shape = format!("--clusters 1 --members 1 --engine mariadb --port {}", home.port());
    synod(&format!("fleet init --dir {home} {shape} --hosts 127.0.0.2")).await.ok();
    synod(&format!("fleet export --dir {home} --host 127.0.0.2 --to {share}")).await.ok();
    synod(&format!("fleet up --dir {share} --host 127.0.0.2 --create")).await.ok();
    let status = async |options: &str| synod(&format!("status --dir {home}/c001{options}")).await.stdout;
    wait_until("the binlog server", async || status(" --json").await.contains(r#""binlog_listens":true"#))
        .await;

    let admin = Folder::new(format!("{home}/c001")).admin().unwrap();
    let (address, login) = (admin.binlog.unwrap(), admin.login.unwrap());
    let reader = Options::new(address, &login.user, &login.password);
    let ask = async || Connection::open(&reader).await.ok()?.query("SHOW MASTER STATUS").await.ok();
    assert!(eventually("the end of the binlog", ask).await.text()[0][0].starts_with("synod-"));

    synod(&format!("fleet down --dir {share}")).await.ok();
    assert!(status(" --json").await.contains(r#""binlog_listens":false"#));
    assert!(status("").await.contains("The binlog server at 127.0.0.2"));
}

/// The last number of each primary's address, in order.
async fn primaries(home: &Home) -> String {
    wait_until("health", async || health(home).await.iter().all(|line| line.ends_with(" healthy"))).await;
    let clusters: Vec<Value> =
        serde_json::from_str(&synod(&format!("fleet status --json --dir {home}")).await.ok()).unwrap();
    let members = clusters.iter().flat_map(|cluster| cluster["members"].as_array().unwrap());
    let primaries = members.filter(|member| member["role"] == "primary");
    let mut hosts: Vec<_> = primaries.map(|member| &member["sql"].as_str().unwrap()[8..9]).collect();
    hosts.sort_unstable();
    hosts.concat()
}

#[tokio::test]
async fn primaries_are_drained_from_a_zone_and_a_machine_under_load_and_spread_again() {
    let home = Home::new(3);
    let fleet = async |words: &str| synod(&format!("fleet {words} --dir {home}")).await;
    let hosts = "127.0.0.2@east,127.0.0.3@west,127.0.0.4@north";
    fleet(&format!("init --clusters 3 --members 3 --port {} --hosts {hosts}", home.port())).await.ok();
    for host in 2..=4 {
        fleet(&format!("up --host 127.0.0.{host} --create")).await.ok();
    }
    fleet("up --routers").await.ok();
    primaries(&home).await;
    fleet("drain --zone south").await.fails(1, "no machine in zone south");
    fleet("drain --host 127.0.0.9").await.fails(1, "has a member on 127.0.0.9");

    // The load fails unless every acknowledged payment is there afterwards.
    let load = format!("load --dir {home}/c001 --rate 200 --connections 8 --accounts 100 --duration 6s");
    let operate = async {
        let is_paying = async || {
            let status = synod(&format!("status --json --dir {home}/c001")).await.stdout;
            serde_json::from_str::<Value>(&status).unwrap()["members"][0]["chosen"].as_u64() > Some(100)
        };
        wait_until("the load", is_paying).await;
        fleet("drain --zone east").await.ok();
        assert!(!primaries(&home).await.contains('2'));
        fleet("drain --host 127.0.0.3").await.ok();
        assert_eq!(primaries(&home).await, "444");
        fleet("balance --keep-drained").await.ok();
        assert_eq!(primaries(&home).await, "444");
        fleet("balance").await.ok();
        assert_eq!(primaries(&home).await, "234");
    };
    tokio::join!(synod(&load), operate).0.ok();

    fleet("drain --host 127.0.0.2,127.0.0.3,127.0.0.4").await.fails(1, "no member elsewhere is fit");
    fleet("down").await.ok();
}
