//! The procedures for a cluster that has stopped taking writes: reboots, power cuts and a lost majority.

use super::*;

const REBOOT: &str = "After a reboot or a power cut";
const LEDGER: &str = "/var/lib/synod/ledger";

impl Scene {
    fn cut_power(&self, members: &[u8]) {
        members.iter().for_each(|&member| self.site.cluster.kill_member(member));
        members.iter().for_each(|&member| self.site.cluster.clear_memory(member));
    }

    /// Starts the services that deploying has enabled.
    async fn boot(&self, members: &[u8]) {
        let [_, deploy, _, _] = Section::named("Deploying").blocks();
        for &member in members {
            self.site.follow(Member(member), &deploy[deploy.len() - 1..]).await;
        }
    }

    async fn reboot(&self, members: &[u8]) {
        self.cut_power(members);
        self.boot(members).await;
    }

    /// Waits until there are no writes, and status and the metric show that `member` waits for `awaited`.
    async fn expect_waiting(&self, member: u8, awaited: u8) {
        let status = Section::named("A lost majority").inline("synod status");
        wait_until("status to name the member that is awaited", async || {
            let said = self.site.attempt(Operator, &status[0]).await.stdout;
            let is_named = |line: &str| {
                line.starts_with(&format!("Member {member} cannot tell"))
                    && line.contains(&format!("heard from member {awaited}. Start the missing"))
            };
            said.contains("No writes") && said.lines().any(is_named)
        })
        .await;
        let address = self.site.cluster.config(member).log.metrics.unwrap();
        assert!(http_get(address, "/metrics").await.unwrap().1.contains("synod_log_surveying 1"));
    }

    async fn replace_the_dead_member(self) {
        let [add, replace] = Section::named(CHANGING_MEMBERS).blocks();
        self.add(4, &add).await;
        self.site.follow(Operator, &replace).await;
        self.finish(&[1, 2, 4]).await;
    }

    /// Runs `synod member force`, first without the confirmation, and tells the router. Gives what it printed at first.
    async fn force(&self, section: &Section) -> String {
        let force = &section.inline("synod member force --dir")[0];
        let plan = self.site.attempt(Operator, force).await.fails(1, "nothing was changed").stdout;
        self.site.follow(Operator, &[format!("{force} --yes")]).await;
        let (copy, [install]) =
            (format!("cp ledger/generation-* {}", self.site.path(Router, "").display()), section.blocks());
        self.site.follow(Operator, &[copy]).await;
        self.site.follow(Router, &install).await;
        self.payments.wait_for_more(20).await;
        plan
    }
}

#[tokio::test]
async fn one_reboot_of_five_needs_nothing_and_a_power_cut_needs_the_last_log_node() {
    let scene = Scene::of(5).await;
    let primary = scene.site.cluster.primary().await;
    scene.reboot(&[primary]).await;
    let has_its_vote = |report: &ClusterReport| report.members[usize::from(primary) - 1].is_healthy();
    scene.site.cluster.wait_for("it to vote again", has_its_vote).await;
    scene.payments.wait_for_more(20).await;

    scene.cut_power(&[1, 2, 3, 4, 5]);
    scene.boot(&[1, 2, 3, 4]).await;
    scene.expect_waiting(1, 5).await;
    scene.boot(&[5]).await;
    scene.finish(&[1, 2, 3, 4, 5]).await;
}

#[tokio::test]
async fn a_reboot_beside_a_dead_member_ends_with_that_members_log_node() {
    let (scene, start_log) = (Scene::of(3).await, Section::named(REBOOT).inline("systemctl start"));
    let site = &scene.site;
    scene.reboot(&[1]).await;
    scene.expect_waiting(1, 3).await;
    site.follow(Member(3), &start_log).await;
    scene.payments.wait_for_more(20).await;

    // Now its machine is lost for good, and a copy of its `log/` goes to another at the same address.
    scene.cut_power(&[3]);
    scene.reboot(&[1, 2]).await;
    scene.expect_waiting(1, 3).await;
    let copy = site.path(Operator, "rescued");
    site.follow(Member(3), &[format!("cp -r {LEDGER}/log {}", copy.display())]).await;
    let [_, mut deploy, _, _] = Section::named("Deploying").blocks();
    deploy.retain(|command| !command.contains("--create") && !command.starts_with("systemctl"));
    deploy.push(format!("cp -r {} {LEDGER}/log && chown -R synod: {LEDGER}", copy.display()));
    site.buy(Member(3));
    site.copy_files_to(Member(3)).await;
    site.follow(Member(3), &[deploy, start_log].concat()).await;
    scene.payments.wait_for_more(20).await;
    scene.replace_the_dead_member().await;
}

#[tokio::test]
async fn a_power_cut_beside_a_member_that_is_dead_for_good_ends_with_vouching_and_loses_nothing() {
    let scene = Scene::of(3).await;
    scene.reboot(&[1, 2]).await;
    scene.expect_waiting(1, 3).await;
    scene.site.follow(Operator, &Section::named(REBOOT).inline("synod member vouch --dir")).await;
    scene.payments.wait_for_more(20).await;
    scene.replace_the_dead_member().await;
}

#[tokio::test]
async fn going_on_without_a_majority_and_adding_a_member() {
    let (scene, section) = (Scene::of(3).await, Section::named("A lost majority"));
    let site = &scene.site;
    let mut session = site.cluster.connect_primary().await;
    let id = session.scalar("SELECT synod_txn_id()").await.unwrap().to_string();
    session.query("DELETE FROM scratch").await.unwrap();
    scene.cut_power(&[2]);
    wait_until("status to say that there are no writes", async || {
        let said = site.attempt(Operator, &section.inline("synod status")[0]).await.stdout;
        said.contains("No writes: only 1 of 3")
    })
    .await;
    let plan = scene.force(&section).await;
    assert!(plan.contains("Safe:") && plan.contains("May be lost:"), "{plan}");

    let [add, _] = Section::named(CHANGING_MEMBERS).blocks();
    scene.add(4, &add).await;
    site.cluster.wait_until_settled().await;
    site.follow(Operator, &section.inline("synod verify")).await;
    let txn = section.inline("synod txn")[0].replace("ID", &id);
    assert!(site.follow(Operator, &[txn]).await.contains("committed"));
    scene.finish(&[1, 4]).await;
}
