//! `synod dashboard`, in a real browser and from outside.

mod browser;

use std::fs;
use std::process::Stdio;

use rustix::process::{Signal, kill_process};
use serde_json::Value;
use synod::layout::Folder;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use self::browser::Browser;
use crate::operations::runbook::document::Section;
use crate::support::*;

struct Dashboard {
    process: Child,
    url: String,
}

impl Dashboard {
    async fn start(options: &str) -> Self {
        let mut command = Command::new(BINARY);
        command.arg("dashboard").args(options.split_whitespace()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().unwrap();
        let said = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap();
        Self { process, url: said.expect("it has started").rsplit(' ').next().unwrap().into() }
    }

    async fn of(folder: impl std::fmt::Display) -> Self {
        Self::start(&format!("--dir {folder} --listen 127.0.0.1:0")).await
    }

    /// What curl prints for `path`, with these options.
    async fn curl(&self, path: &str, options: &[&str]) -> String {
        let url = self.url.replace("0.0.0.0", "localhost") + path;
        run("curl", &[&["--silent", "--show-error", "--noproxy", "*", &url], options].concat()).await.ok()
    }

    async fn status_of(&self, path: &str, options: &[&str]) -> String {
        self.curl(path, &[&["--output", "/dev/null", "--write-out", "%{http_code}"], options].concat()).await
    }
}

#[tokio::test]
async fn a_browser_sees_a_primary_killed_and_replaced() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    let mut dashboard = Dashboard::of(&cluster.folder).await;
    let mut browser = Browser::open(&dashboard.url).await;
    browser.wait_for("h1", "healthy").await;
    for plot in ["rate", "latency", "lag"] {
        let has_line = format!("document.querySelector('#{plot} .line.first').getBBox().width > 0");
        wait_until(&format!("a plot of {plot}"), async || browser.evaluate(&has_line).await == true).await;
    }
    let has_commits =
        async || browser.texts(".figure b").await[1].starts_with(|digit| ('1'..='9').contains(&digit));
    wait_until("a rate", has_commits).await;
    browser.wait_for(".figure.unavailable", "no backup").await;
    cluster.synod(&format!("backup create --to {}/archive", cluster.folder)).await.ok();
    browser.wait_for(".figure", "s since the last backup").await;

    let former = cluster.primary().await;
    cluster.kill(store(former));
    let next = cluster.primary_other_than(former).await;
    browser.wait_for("h1", "degraded").await;
    browser.wait_for("#members tr", &format!("{former} down")).await;
    browser.wait_for("#members tr", &format!("{next} primary")).await;
    browser.wait_for("#advice li", &format!("Member {former}'s store does not answer")).await;
    let failover = browser.wait_for("#failovers tr", "its store went away").await;
    assert!(failover.contains(&format!("member {former} →")), "{failover}");
    wait_until("both gaps", async || {
        !browser.texts("#failovers tr:first-child .number").await.concat().contains('–')
    })
    .await;
    browser.screenshot("cluster").await;

    cluster.restart(store(former)).await;
    browser.wait_for("h1", "healthy").await;
    assert!(browser.texts("#advice").await.is_empty());

    dashboard.process.kill().await.unwrap();
    browser.wait_for(".stale #freshness", "does not answer").await;
    assert_eq!(browser.errors, [] as [Value; 0]);
    assert!(!browser.requests.is_empty() && browser.requests.iter().all(|it| it.starts_with(&dashboard.url)));
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn a_fleets_page_puts_the_unwell_first_and_shows_markup_as_text() {
    const MARKUP: &str = "<img src=x onerror=alert(1)>";
    let home = Home::new(3);
    let hosts = "127.0.0.2@east,127.0.0.3@west,127.0.0.4@<b>north";
    let shape = format!("--dir {home} --clusters 3 --members 1,3,1 --port {}", home.port());
    synod(&format!("fleet init {shape} --hosts {hosts}")).await.ok();
    for host in 2..=4 {
        synod(&format!("fleet up --dir {home} --host 127.0.0.{host} --create")).await.ok();
    }
    let dashboard = Dashboard::of(&home).await;
    let mut browser = Browser::open(&dashboard.url).await;
    browser.wait_for(".figure", "3 healthy").await;

    // A frozen member holds up every poll of its cluster, and must not hold up the page.
    let cluster = |name| Folder::new(home.path().join(name));
    kill_process(cluster("c002").pid(log(3)).unwrap(), Signal::STOP).unwrap();
    cluster("c003").stop(&[log(1)]).await.unwrap();
    fs::create_dir(home.path().join(MARKUP)).unwrap();
    fs::write(cluster(MARKUP).admin_file(), "not TOML").unwrap();
    let order = [MARKUP, "c003", "c002", "c001"];
    wait_until("the unwell to be first", async || browser.texts(".tile b").await == order).await;
    browser.wait_for("#advice .case", "c003 unavailable No log node answers").await;
    browser.wait_for("#advice .case", "Member 3's log node does not answer").await;
    browser.wait_for("#zones tr", "<b>north").await;
    browser.screenshot("fleet").await;

    browser.evaluate("document.querySelector('.tile').click()").await;
    browser.wait_for("h1", MARKUP).await;
    browser.wait_for("#advice li", MARKUP).await;
    assert!(browser.texts("main img").await.is_empty());
    browser.evaluate("location.hash = 'c002'").await;
    browser.wait_for("#members tr", "east").await;
    assert_eq!(browser.errors, [] as [Value; 0]);
    let parses_html = "try { document.body.innerHTML = '<p>'; true } catch { false }";
    assert_eq!(browser.evaluate(parses_html).await, false, "the policy is not in force");
}

#[tokio::test]
async fn failovers_from_before_the_dashboard_started_have_their_cause_and_gap() {
    let cluster = Cluster::start().await;
    let mut expected = Vec::new();
    let mut epoch_and_primary = async |cause: &'static str| {
        let settled = cluster.wait_until_settled().await;
        expected.push((settled.epoch.0, cause));
        cluster.primary().await
    };
    epoch_and_primary("a planned switchover").await;
    cluster.synod("switchover").await.ok();

    let frozen = epoch_and_primary("its log node was frozen").await;
    cluster.freeze_member(frozen);
    cluster.primary_other_than(frozen).await;
    cluster.wake_member(frozen);

    let frozen = epoch_and_primary("its store stopped renewing").await;
    cluster.freeze(store(frozen));
    cluster.primary_other_than(frozen).await;
    cluster.wake(store(frozen));
    cluster.wait_until_settled().await;

    let dashboard = Dashboard::of(&cluster.folder).await;
    let name = cluster.folder.path().file_name().unwrap().to_str().unwrap();
    let rows = eventually("the first poll", async || {
        let page: Value =
            serde_json::from_str(&dashboard.curl(&format!("api/clusters/{name}"), &[]).await).ok()?;
        page["data"]["failovers"].as_array().filter(|rows| !rows.is_empty()).cloned()
    })
    .await;
    let ending = |epoch| rows.iter().rfind(|row| row["epoch"].as_u64() > Some(epoch)).unwrap();
    for (epoch, cause) in &expected {
        assert!(ending(*epoch)["cause"].as_str().unwrap().starts_with(cause), "{cause}: {rows:#?}");
    }
    // Nobody takes over from a frozen primary until its last renewal has run out.
    let lease_ms = cluster.config(1).lease.as_secs_f64() * 1e3;
    assert!(ending(expected[1].0)["gap_ms"].as_f64().unwrap() > lease_ms / 2.0, "{rows:#?}");
}

#[tokio::test]
async fn the_page_is_for_loopback_unless_there_is_a_login() {
    let home = Home::new(1);
    synod(&format!("init --dir {home} --hosts 127.0.0.1 --port {}", home.port())).await.ok();
    let local = Dashboard::of(&home).await;
    assert_eq!(local.status_of("api/fleet", &[]).await, "200");
    assert_eq!(local.status_of("api/fleet", &["--header", "Host: rebound.example"]).await, "403");
    assert_eq!(local.status_of("api/fleet", &["--request", "POST"]).await, "405");

    let open = format!("--dir {home} --listen 0.0.0.0:0");
    let login = format!("{open} --user ops --password-file {home}/secret");
    synod(&format!("dashboard {open} --no-tls")).await.fails(2, "give a login");
    fs::write(home.path().join("secret"), "short\n").unwrap();
    synod(&format!("dashboard {login} --no-tls")).await.fails(1, "at least 16");
    fs::write(home.path().join("secret"), "long-enough-to-last\n").unwrap();
    synod(&format!("dashboard {login}")).await.fails(2, "--tls-cert");

    let tls = format!("{home}/m1/tls");
    let shared =
        Dashboard::start(&format!("{login} --tls-cert {tls}/cert.pem --tls-key {tls}/key.pem")).await;
    let trust = format!("{tls}/ca.pem");
    for path in ["", "main.js", "api/fleet"] {
        assert_eq!(shared.status_of(path, &["--cacert", &trust]).await, "401");
        for (user, status) in [
            ("ops:long-enough-to-last", "200"),
            ("ops:long-enough-to-las", "401"),
            ("dev:long-enough-to-last", "401"),
        ] {
            assert_eq!(shared.status_of(path, &["--cacert", &trust, "--user", user]).await, status);
        }
    }
}

#[tokio::test]
async fn neither_the_dashboard_nor_a_command_quotes_a_mistyped_password() {
    let (fleet, ports) = (tempfile::tempdir().unwrap(), Home::new(1));
    let folders = ["a", "b"].map(|name| Folder::new(fleet.path().join(name)));
    for folder in &folders {
        synod(&format!("up --no-start --members 1 --port {} --dir {folder}", ports.port())).await.ok();
    }
    let password = folders[0].admin().unwrap().login.unwrap().password;
    let text = fs::read_to_string(folders[0].admin_file()).unwrap();
    fs::write(folders[0].admin_file(), text.replace(&format!("{password}\""), &password)).unwrap();

    let dashboard = Dashboard::of(fleet.path().display()).await;
    let page = eventually("the complaint", async || {
        Some(dashboard.curl("api/clusters/a", &[]).await).filter(|page| page.contains("admin.toml"))
    });
    let status = synod(&format!("status --dir {}", folders[0])).await.fails(1, "admin.toml: line ");
    for said in [page.await, status.stderr] {
        assert!(!said.contains(&password), "{said}");
    }
}

#[tokio::test]
async fn the_documented_commands_serve_the_page() {
    let home = Home::new(1);
    synod(&format!("init --dir {home} --hosts 127.0.0.1 --port {}", home.port())).await.ok();
    let [local, shared] = Section::on_the_dashboard().blocks();
    let options = |command: &str| command.strip_prefix("synod dashboard").unwrap().to_owned();

    let local = options(&local[0]).replace("run/cluster", &format!("{home} --listen 127.0.0.1:0"));
    assert_eq!(Dashboard::start(&local).await.status_of("api/fleet", &[]).await, "200");

    run("sh", &["-c", &format!("cd {home} && {}", shared[0])]).await.ok();
    let (secret, tls) = (format!("{home}/dashboard-password"), format!("{home}/m1/tls"));
    let shared = options(&shared[1])
        .replace(":4399", ":0")
        .replace("fleet", &home.to_string())
        .replace("dashboard-password", &secret)
        .replace("cert.pem", &format!("{tls}/cert.pem"))
        .replace("key.pem", &format!("{tls}/key.pem"));
    let login = format!("ops:{}", fs::read_to_string(secret).unwrap().trim());
    let curl = ["--cacert", &format!("{tls}/ca.pem"), "--user", &login];
    assert_eq!(Dashboard::start(&shared).await.status_of("api/fleet", &curl).await, "200");
}
