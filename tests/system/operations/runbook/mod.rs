//! The runbook, followed command by command: under load, with the log trimmed and a member dead.
//!
//! The commands are read from the document, so that the two cannot drift apart.

mod adoption;
pub mod disputes;
pub mod document;
mod first_steps;
mod incidents;
mod mariadb;
mod outages;
mod restore;
mod site;
mod upgrade;

use std::fs;
use std::time::Duration;

use synod::layout::{Folder, edit};
use synod_config::{RouterConfig, User};
use synod_mysql_protocol::client::{Connection, Options};
use synod_types::Position;

use self::document::Section;
use self::site::Machine::{Member, Operator, Router};
use self::site::{Machine, Site};
use crate::support::*;

const CHANGING_MEMBERS: &str = "A lost machine, or growing and shrinking";

/// A deployed cluster whose last member has died, and which takes payments all the while.
struct Scene {
    site: Site,
    payments: Payments,
}

impl Scene {
    async fn of(members: u8) -> Self {
        Self::prepared(members, async |_, _| {}).await
    }

    /// `prepare` is called for each new machine, before anything is installed on it.
    async fn prepared(members: u8, prepare: impl AsyncFnMut(&Site, Machine)) -> Self {
        Self::on(Site::new(members), prepare).await
    }

    async fn on(site: Site, mut prepare: impl AsyncFnMut(&Site, Machine)) -> Self {
        let [init, member, router, check] = Section::named("Deploying").blocks();
        let members = site.founders;
        site.follow(Operator, &init).await;
        let router = [&member[..3], &router].concat();
        for (machine, commands) in (1..=members).map(|id| (Member(id), &member)).chain([(Router, &router)]) {
            site.buy(machine);
            prepare(&site, machine).await;
            site.copy_files_to(machine).await;
            site.follow(machine, commands).await;
        }
        let cluster = &site.cluster;
        cluster.wait_until_settled().await;
        wait_until("the router", async || cluster.get(Process::Router, "/health").await.0 == 200).await;
        site.follow(Operator, &check).await;

        // Log nodes keep some 32 MiB in memory, so it takes more than that to lose the start of the log.
        cluster.write("CREATE TABLE scratch (id INT PRIMARY KEY, text LONGTEXT)").await;
        let payments = cluster.pay().await;
        cluster.kill_member(members);
        let text = "x".repeat(1 << 20);
        for id in 0..20 {
            cluster
                .write(&format!(
                    "BEGIN; DELETE FROM scratch; INSERT INTO scratch VALUES ({id}, '{text}'); COMMIT"
                ))
                .await;
        }
        cluster.wait_until_trimmed(Position(1)).await;
        Self { site, payments }
    }

    /// The members that run, the primary last.
    async fn in_restart_order(&self) -> Vec<u8> {
        let (cluster, primary) = (&self.site.cluster, self.site.cluster.primary().await);
        let mut members = cluster.members();
        members.retain(|&member| cluster.pid(log(member)).is_some());
        members.sort_by_key(|&member| member == primary);
        members
    }

    async fn deploy_settings(&self) {
        let [member, router] = Section::named("Changing a setting").blocks();
        self.deploy(&member, &router).await;
    }

    /// Takes fresh files to each machine that runs, and runs its commands there.
    async fn deploy(&self, member: &[String], router: &[String]) {
        let members = self.in_restart_order().await.into_iter().map(|id| (Member(id), member));
        for (machine, commands) in members.chain([(Router, router)]) {
            self.site.copy_files_to(machine).await;
            self.site.follow(machine, commands).await;
            self.payments.wait_for_more(20).await;
        }
    }

    /// Runs the command that adds a member, and deploys that member.
    async fn add(&self, id: u8, command: &[String]) {
        self.add_prepared(id, command, async |_, _| {}).await;
    }

    async fn add_prepared(&self, id: u8, command: &[String], prepare: impl AsyncFnOnce(&Site, Machine)) {
        let [_, mut deploy, _, _] = Section::named("Deploying").blocks();
        deploy.retain(|command| !command.contains("--create"));
        self.site.follow(Operator, command).await;
        self.site.buy(Member(id));
        prepare(&self.site, Member(id)).await;
        self.site.copy_files_to(Member(id)).await;
        self.site.follow(Member(id), &deploy).await;
    }

    /// Checks that exactly these members vote and are well, and that they lack no payment.
    async fn finish(self, well: &[u8]) {
        let cluster = &self.site.cluster;
        let are_well = |report: &ClusterReport| {
            report.members.iter().filter(|it| it.is_healthy()).map(|it| it.id.get()).eq(well.iter().copied())
        };
        cluster.wait_for("the members to be well", are_well).await;
        self.payments.wait_for_more(50).await;
        let ledger = self.payments.finish().await;
        for &member in well {
            ledger.check_member(cluster, member).await;
        }
        self.site.follow(Operator, &Section::named("Stores that differ").inline("synod verify")).await;
    }
}

#[tokio::test]
async fn upgrading_and_switching_over() {
    let (scene, section) = (Scene::of(5).await, Section::named("Upgrading, or restarting a member"));
    let [upgrade] = section.blocks();
    for member in scene.in_restart_order().await {
        scene.site.follow(Member(member), &upgrade).await;
        scene.payments.wait_for_more(20).await;
    }
    scene.site.follow(Operator, &section.inline("synod switchover")).await;
    assert_eq!(scene.site.cluster.primary().await, 2);
    scene.finish(&[1, 2, 3, 4]).await;
}

#[tokio::test]
async fn changing_the_lease_and_adding_a_user() {
    let scene = Scene::of(5).await;
    let (cluster, lease) = (&scene.site.cluster, Duration::from_secs(2));
    let hash = scene.site.follow(Operator, &Section::named("Deploying").inline("echo PASSWORD")).await;
    let user =
        User { password_hash: hash.trim().to_string().try_into().unwrap(), ..User::new("auditor", "") };
    for member in cluster.members() {
        cluster.edit(member, |config| {
            config.lease = lease;
            config.users.push(user.clone());
        });
    }
    edit(&cluster.folder.router_file(), |config: &mut RouterConfig| config.lease = lease).unwrap();

    scene.deploy_settings().await;
    assert_eq!(cluster.status().await.lease_ms, Some(2000));
    Connection::open(&Options::new(cluster.ports.router(), "auditor", "PASSWORD")).await.unwrap();
    scene.finish(&[1, 2, 3, 4]).await;
}

#[tokio::test]
async fn renewing_revoking_and_replacing_the_authority() {
    let scene = Scene::of(3).await;
    let [renew, member, router, revoke, rotate] = Section::named("Certificates").blocks();
    let follow_and_deploy = async |commands: Vec<String>| {
        for command in commands {
            scene.site.follow(Operator, &[command]).await;
            scene.deploy(&member, &router).await;
        }
    };
    follow_and_deploy([renew, revoke].concat()).await;
    scene.site.follow(Operator, &Section::named("Certificates").inline("synod cert status")).await;
    // The authority is replaced only once every member can take part.
    scene.site.follow(Operator, &Section::named(CHANGING_MEMBERS).inline("synod member remove")).await;
    follow_and_deploy(rotate).await;
    scene.finish(&[1, 2]).await;
}

#[tokio::test]
async fn replacing_the_primarys_disk() {
    let (scene, section) = (Scene::of(5).await, Section::named("A lost or damaged disk"));
    let machine = Member(scene.site.cluster.primary().await);
    scene.site.follow(machine, &section.inline("systemctl stop")).await;
    let disk = scene.site.path(machine, "/var/lib/synod/ledger");
    fs::remove_dir_all(&disk).and_then(|()| fs::create_dir(&disk)).unwrap();
    let [restore] = section.blocks();
    scene.site.follow(machine, &restore).await;
    scene.finish(&[1, 2, 3, 4]).await;
}

#[tokio::test]
async fn replacing_a_lost_machine() {
    let scene = Scene::of(3).await;
    let [add, replace] = Section::named(CHANGING_MEMBERS).blocks();
    scene.add(4, &add).await;
    scene.site.follow(Operator, &replace).await;
    assert_eq!(scene.site.cluster.wait_until_settled().await.members.len(), 3);
    scene.finish(&[1, 2, 4]).await;
}

#[tokio::test]
async fn growing_shrinking_and_giving_a_number_to_another_machine() {
    let (scene, section) = (Scene::of(3).await, Section::named(CHANGING_MEMBERS));
    let [add, _] = section.blocks();
    scene.add(4, &add).await;
    scene.site.follow(Operator, &section.inline("synod member wait")).await;
    scene.site.follow(Operator, &section.inline("synod member remove")).await;

    scene.deploy_settings().await;
    scene.add(3, &[add[0].replace("add 4", "add 3").replace("db4", "db5")]).await;
    scene.finish(&[1, 2, 3, 4]).await;
}

#[tokio::test]
async fn repairing_a_store_that_differs() {
    let scene = Scene::on(Site::new(5).comparing_often(), async |_, _| {}).await;
    let section = Section::named("Stores that differ");
    let (site, [remove, distrust, start]) = (&scene.site, section.blocks());
    let written = site.cluster.write("CREATE TABLE vault (id INT PRIMARY KEY, gold BIGINT); INSERT INTO vault VALUES (1, 100); SELECT synod_last_commit()").await;
    let position = written.text()[0][0].clone();
    let status = async || site.attempt(Operator, &section.inline("synod status")[0]).await;
    let tamper = async |members: &[u8]| {
        for &member in members {
            let mut session = site.cluster.connect(member).await;
            session.query("SET synod_read = 'latest'; SELECT * FROM vault").await.unwrap();
            site.follow(Member(member), &distrust[..1]).await;
            let rows = site.path(Member(member), "/var/lib/synod/ledger/store/engine");
            synod_transactions::testing::tamper(&rows, DATABASE, "vault");
            site.attempt(Member(member), "chown -R synod: /var/lib/synod/ledger/store").await.ok();
        }
        for &member in members {
            site.follow(Member(member), &start).await;
        }
    };

    // Four of the five run, so two that are wrong leave no majority.
    let members = &scene.in_restart_order().await[..2];
    tamper(members).await;
    wait_until("status to name the row", async || status().await.stdout.contains("synod.vault, row id = 1"))
        .await;
    status().await.fails(1, "members are known to differ");
    let said = site.attempt(Operator, &section.inline("synod verify")[0]).await.fails(1, "the stores differ");
    assert!(said.stdout.contains(&format!("member {}", members[0])), "{said:?}");
    for commands in [&distrust, &start] {
        for &member in members {
            site.follow(Member(member), commands).await;
        }
    }
    wait_until("the members to agree", async || status().await.code == Some(0)).await;

    // One alone is outvoted, once the copies have votes of their own.
    let cluster = &site.cluster;
    for &member in members {
        let is_copy = cluster.output(store(member)).contains("rebuilt from a checkpoint");
        let cleared = format!("has cleared the rows that member {member} had copied");
        let says_so = |other| cluster.output(store(other)).contains(&cleared);
        wait_until("a pass to clear the copy", async || {
            !is_copy || cluster.members().into_iter().any(says_so)
        })
        .await;
    }
    tamper(&members[..1]).await;
    let tells_of_kept_rows = async || {
        let said = status().await;
        said.code == Some(0) && said.stdout.contains(&format!("Member {} keeps rows", members[0]))
    };
    wait_until("the member to be rebuilt", async || tells_of_kept_rows().await).await;
    let tail = section.inline("synod tail")[0].replace("POSITION", &position);
    assert!(site.follow(Operator, &[tail]).await.contains("vault"));
    site.follow(Member(members[0]), &remove).await;
    wait_until("status to forget the rows", async || !tells_of_kept_rows().await).await;
    scene.finish(&[1, 2, 3, 4]).await;
}

#[tokio::test]
async fn laying_out_many_clusters() {
    let (site, section) = (Site::new(0), Section::named("Deploying"));
    let init = section.inline("synod fleet init")[0].replace("200", "2").replace("...", "db3,db4,db5");
    site.follow(Operator, &[init]).await;
    let sizes = ["F/c001", "F/c002"].map(|it| Folder::new(site.path(Operator, it)).members().len());
    assert_eq!(sizes, [3, 5], "the runbook says three and five in turn");
    site.follow(Operator, &section.inline("synod fleet export")).await;
    assert!(!files_in(&site.path(Operator, "SHARE")).is_empty());
}
