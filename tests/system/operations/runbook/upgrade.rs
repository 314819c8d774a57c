//! Upgrading under load to a release whose formats differ, rolling one member back, and finishing.
//!
//! The next release is these sources with `next-release.patch`, which lists what it adds.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_client::View;
use synod_client::protocol::{Answer, Call, Question, Refusal};
use synod_config::EngineKind;
use synod_net::{Identity, Purpose};
use synod_types::codec::Added;
use synod_types::{Level, MemberId};

use super::Scene;
use super::document::Section;
use super::mariadb::install_library;
use super::site::Machine::{self, Member, Operator, Router};
use super::site::Site;
use crate::support::*;

const UPGRADING: &str = "Upgrading, or restarting a member";
/// What the next release puts in its new fields.
const NOTE: &str = "from the next release";
const TOO_OLD: &str = "needs format level 5, and this build reads up to level 4";

/// The folder that the next release is built in.
static NEXT: LazyLock<PathBuf> = LazyLock::new(|| {
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/next-release"));
    // Some libraries are compiled again if they see the variables that cargo sets for a test.
    let is_for_tests = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in std::env::vars().filter(|(name, _)| is_for_tests(name)) {
        script.env_remove(name);
    }
    let built = script.output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    String::from_utf8(built.stdout).unwrap().trim().into()
});

#[derive(Clone, Copy, PartialEq)]
enum Release {
    This,
    Next,
}

#[tokio::test]
async fn upgrading_rolling_back_and_finishing_on_the_row_store() {
    LazyLock::force(&NEXT);
    upgrade(Scene::of(3).await).await;
}

#[tokio::test]
async fn upgrading_rolling_back_and_finishing_on_mariadb() {
    LazyLock::force(&NEXT);
    upgrade(Scene::on(Site::new(3).with_mariadb(), install_library).await).await;
}

#[tokio::test]
async fn a_question_or_a_call_of_a_later_release_is_refused_by_itself() {
    #[derive(Serialize, Deserialize)]
    struct LaterCall(u32);
    impl Purpose for LaterCall {
        const PROTOCOL: &'static str = Call::PROTOCOL;
        fn permits(&self, _: Identity, _: Identity) -> bool {
            true
        }
    }
    let cluster = Cluster::of(1).start_logs().await;
    let (admin, address) = (cluster.remote().credentials, cluster.config(1).log.listen.to_string());
    let refused = synod_net::dial(&admin, &address, None, &LaterCall(99), None).await.err().unwrap();
    assert!(refused.to_string().contains("too old for this kind of call"), "{refused}");

    let mut asking = synod_net::dial(&admin, &address, None, &Call::Ask, None).await.unwrap();
    asking.sender.post(&(7_u64, 99_u32, "its arguments"));
    asking.sender.post(&(8_u64, Question::Status));
    let mut next = async || asking.receiver.recv::<(u64, Result<Answer, Refusal>)>().await.unwrap();
    assert_eq!(next().await, (7, Err(Refusal::UnknownQuestion)));
    assert!(matches!(next().await, (8, Ok(Answer::Status(_)))));
}

async fn upgrade(scene: Scene) {
    let (site, cluster) = (&scene.site, &scene.site.cluster);
    let [upgrade] = Section::named(UPGRADING).blocks();
    let [roll_back] = Section::named("Rolling an upgrade back").blocks();
    let [finish] = Section::named("Finishing an upgrade").blocks();

    // Member 3 has been dead since before the log was trimmed, and catches up from older members.
    scene.switch(3, Release::Next, &upgrade).await;
    scene.assert_versions([Release::This, Release::This, Release::Next]).await;
    scene.switch(1, Release::Next, &upgrade).await;
    // Should the lease move on a busy machine, it must stay with the next release.
    wait_until("member 2 to be barred", async || cluster.synod("member bar 2").await.code == Some(0)).await;
    scene.make_primary(3).await;
    assert_formats_differ(&scene).await;

    scene.put_at_hand(Operator, Release::Next);
    site.follow(Operator, &upgrade[..1]).await;
    let is_refused = async || site.attempt(Operator, &finish[0]).await.stderr.contains("member 2 runs");
    wait_until("the upgrade to be held up by member 2", is_refused).await;

    // The primary goes back, to files that the next release wrote, and then leads the newer member.
    let disk = cluster.admin(3).status().await.unwrap().node;
    scene.switch(3, Release::This, &roll_back).await;
    assert_eq!(cluster.admin(3).status().await.unwrap().node, disk, "it has lost its vote on the way");
    assert_eq!(cluster.metric(store(3), "synod_store_rebuilds").await, 0.0);
    scene.assert_versions([Release::Next, Release::This, Release::This]).await;
    scene.make_primary(3).await;

    scene.switch(2, Release::Next, &upgrade).await;
    scene.switch(3, Release::Next, &upgrade).await;
    scene.assert_versions([Release::Next; 3]).await;
    let is_advised = async || cluster.synod("status").await.stdout.contains("run `synod finish-upgrade`");
    wait_until("the advice to finish", is_advised).await;
    wait_until("the upgrade to finish", async || site.attempt(Operator, &finish[0]).await.code == Some(0))
        .await;

    // The router and this test's own commands are still of the older release.
    scene.make_primary(1).await;
    cluster.wait_for("the new level", |report| report.format_level == Some(Level(5))).await;
    assert_too_late_to_go_back(&scene, 2).await;
    scene.switch(2, Release::Next, &upgrade).await;

    scene.put_at_hand(Router, Release::Next);
    site.follow(Router, &upgrade[..1]).await;
    site.follow(Router, &Section::named(UPGRADING).inline("systemctl restart synod-router")).await;
    scene.finish(&[1, 2, 3]).await;
}

/// Members 1 and 3 run the next release, and member 2 this one.
async fn assert_formats_differ(scene: &Scene) {
    let cluster = &scene.site.cluster;

    // The newer members say what they find in their peers' messages.
    cluster.wait_for_output(log(1), &format!("an Accept of member 3 has the note \"{NOTE}\"")).await;
    cluster.wait_for_output(log(3), &format!("an Ack of member 1 has the note \"{NOTE}\"")).await;
    cluster.wait_for_output(log(3), "an Ack of member 2 has the note \"\"").await;

    #[derive(Deserialize)]
    struct Watched(View, Duration, #[serde(with = "Added::<60003>")] String);
    for (member, expected) in [(2, ""), (3, NOTE)] {
        let (credentials, address) = (cluster.remote().credentials, cluster.config(member).log.listen);
        let dialled = synod_net::dial(&credentials, &address.to_string(), None, &Call::Watch, None).await;
        let Watched(_view, _period, note) = dialled.unwrap().receiver.recv().await.unwrap();
        assert_eq!(note, expected, "in what member {member} tells routers");

        let state = fs::read(scene.data(member, "log/state-a")).unwrap();
        assert_eq!(has_note(&state), member == 3, "in member {member}'s state file");
    }

    // The older member keeps a newer primary's payloads whole, applies them, and an older command reads them.
    let (client, after) = (cluster.admin(2), cluster.admin(3).status().await.unwrap().chosen);
    let mut chosen = client.subscribe(after).await.unwrap();
    cluster.write("CREATE TABLE noted (id INT PRIMARY KEY); INSERT INTO noted VALUES (1)").await;
    wait_until("a payload with the note", async || has_note(chosen.next().await.unwrap().body())).await;
    let tail = format!("tail --member 2 --from {}", after.next());
    wait_until("the row in the tail", async || cluster.synod(&tail).await.ok().matches("noted").count() > 1)
        .await;
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}

/// The older release refuses the member's folder untouched. On an empty one, it refuses the cluster.
async fn assert_too_late_to_go_back(scene: &Scene, member: u8) {
    let (site, cluster) = (&scene.site, &scene.site.cluster);
    let (folder, config) = (scene.data(member, "log"), scene.data(member, "synod.toml"));
    let essential = b"needs the next release";
    let is_saved = async || contains(&fs::read(folder.join("state-b")).unwrap(), essential);
    wait_until("the level to be saved", is_saved).await;
    site.follow(Member(member), &["systemctl stop synod-log@ledger synod-store@ledger".into()]).await;

    let (before, start) = (contents(&folder), format!("log --config {}", config.display()));
    synod(&start).await.fails(1, TOO_OLD);
    assert!(contents(&folder) == before, "the folder has been changed");

    let aside = folder.with_extension("aside");
    fs::rename(&folder, &aside).unwrap();
    synod(&start).await.fails(1, &format!("the cluster {TOO_OLD}"));
    fs::remove_dir_all(&folder).and_then(|()| fs::rename(&aside, &folder)).unwrap();
    cluster.clear_memory(member);
}

impl Scene {
    fn data(&self, member: u8, name: &str) -> PathBuf {
        self.site.path(Member(member), "/var/lib/synod/ledger").join(name)
    }

    /// Replaces the files that the runbook has "at hand" on a machine.
    fn put_at_hand(&self, machine: Machine, release: Release) {
        let files = match release {
            Release::This => [BINARY.into(), Path::new(BINARY).with_file_name("deps/libsynod_wsrep.so")],
            Release::Next => ["synod", "libsynod_wsrep.so"].map(|name| NEXT.join(name)),
        };
        for file in files {
            let link = self.site.path(machine, file.file_name().unwrap().to_str().unwrap());
            fs::remove_file(&link).ok();
            symlink(file, link).unwrap();
        }
    }

    /// Moves a member to a release with those commands, while payments go on.
    async fn switch(&self, member: u8, release: Release, commands: &[String]) {
        self.put_at_hand(Member(member), release);
        if self.site.cluster.config(member).engine == EngineKind::MariaDb {
            self.site.follow(Member(member), &Section::named(UPGRADING).inline("install -D")).await;
        }
        self.site.follow(Member(member), commands).await;
        self.payments.wait_for_more(50).await;
        self.site.cluster.wait_until_settled().await;
    }

    async fn make_primary(&self, member: u8) {
        let (cluster, switchover) = (&self.site.cluster, format!("switchover --to {member}"));
        wait_until(&switchover, async || cluster.synod(&switchover).await.code == Some(0)).await;
        self.payments.wait_for_more(50).await;
    }

    /// Both processes of each member must run that release, as `synod status` prints it.
    async fn assert_versions(&self, releases: [Release; 3]) {
        let report = self.site.cluster.wait_until_settled().await;
        for (member, release) in (1..).zip(releases) {
            let suffix = if release == Release::Next { "+next" } else { "" };
            let shown = report.member(MemberId::new(member)).unwrap().version();
            assert_eq!(shown.unwrap(), format!("{}{suffix}", env!("CARGO_PKG_VERSION")), "member {member}");
        }
        let is_shown = async || self.site.cluster.synod("status").await.stdout.contains("+next");
        wait_until("the status to show the versions", is_shown).await;
    }
}

fn has_note(bytes: &[u8]) -> bool {
    contains(bytes, NOTE.as_bytes())
}

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}
