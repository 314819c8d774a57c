//! Log-only members, standbys, and the promotion of a region of standbys.

use serde_json::Value as Json;
use synod_types::{MemberKind, Position};

use crate::support::*;

for_each_engine!(two_stores_and_a_log_only_member_outlast_the_loss_of_the_primary);
async fn two_stores_and_a_log_only_member_outlast_the_loss_of_the_primary(engine: Engine) {
    let cluster = engine.cluster(2).options(&["--log-only", "1"]).trimming().start().await;
    let payments = cluster.pay_with(2, 128 << 10).await;
    payments.wait_for_more(200).await;
    cluster.wait_until_trimmed(Position(10)).await;

    let lost = cluster.primary().await;
    cluster.kill_member(lost);
    [log(lost), store(lost)]
        .into_iter()
        .for_each(|process| std::fs::remove_dir_all(cluster.data(process)).unwrap());
    payments.wait_for_more(20).await;
    cluster.wait_for("a word on trimming", |it| it.advice.concat().contains("No log is trimmed")).await;
    cluster.restart_member(lost).await;
    let ledger = payments.finish().await;
    let report = cluster.wait_until_settled().await;
    for member in [1, 2] {
        ledger.check_member(&cluster, member).await;
    }
    assert!(report.members.iter().all(|member| member.voter) && report.members[2].role == Role::LogOnly);
    assert!(!cluster.data(store(3)).exists());
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn members_of_each_kind_can_be_added_but_no_majority_may_lack_a_store() {
    let home = Home::new(1);
    let up = format!("up --dir {}/c --port {} --members 2 --log-only 2", home.path().display(), home.port());
    synod(&up).await.fails(1, "must outnumber");

    let cluster = Cluster::of(2).start().await;
    assert!(cluster.synod("member add --log-only").await.ok().contains("and votes"));
    assert!(cluster.synod("member add --standby").await.ok().contains("and serves reads"));
    cluster.synod("member add --log-only").await.fails(1, "must outnumber");
    cluster.synod("member remove 1").await.fails(1, "must outnumber");
    cluster.synod("member add 2 --standby").await.fails(1, "cannot change its kind");
    cluster.synod("member replace 3").await.ok();
    let members = cluster.wait_until_settled().await.members;
    let kinds =
        Vec::from_iter(members.iter().skip(2).map(|member| (member.id.get(), member.kind, member.voter)));
    assert_eq!(kinds, [(4, MemberKind::Standby, false), (5, MemberKind::LogOnly, true)]);
}

#[tokio::test]
async fn a_full_member_that_has_never_started_does_not_stand_in_for_one_of_two_stores() {
    let cluster = Cluster::of(2).options(&["--log-only", "1"]).start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    cluster.synod("member add --no-start").await.ok();
    cluster.synod(&format!("member remove {} --wait 2s", 3 - primary)).await.fails(1, "cop");
}

#[tokio::test]
async fn a_log_only_member_that_is_forced_to_go_on_alone_gives_a_newcomer_its_whole_log() {
    let cluster = Cluster::of(2).options(&["--log-only", "1"]).start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    cluster.kill_member(3 - primary);
    let payments = cluster.pay_with(1, 0).await;
    payments.wait_for_more(10).await;
    let ledger = payments.finish().await;
    cluster.kill_member(primary);

    cluster.force("--yes").await.ok();
    cluster.replace_given_up(1).await;
    cluster.wait_for("a warning", |it| it.advice.concat().contains("there is no other full member")).await;
    ledger.check_member(&cluster, 1).await;
}

for_each_engine!(a_standby_is_promoted_by_force_and_the_stranded_payments_are_listed);
async fn a_standby_is_promoted_by_force_and_the_stranded_payments_are_listed(engine: Engine) {
    let cluster = engine.cluster(2).options(&["--standbys", "1"]).start().await;
    let payments = cluster.pay_with(1, 0).await;
    payments.wait_for_more(10).await;
    let kept = payments.so_far();
    cluster.wait_until_settled().await;
    kept.check_member(&cluster, 3).await;
    cluster.stop(store(3)).await;
    cluster.stop(log(3)).await;
    payments.wait_for_more(10).await;
    payments.finish().await;
    cluster.primary().await;
    let ids = |lines: String| {
        Vec::from_iter(lines.lines().map(|line| serde_json::from_str::<Json>(line).unwrap()["id"].clone()))
    };
    let all = ids(cluster.synod("tail").await.ok());

    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart(log(3)).await;
    cluster.spawn(store(3));
    let said = cluster.force("--yes").await.ok();
    assert!(
        said.contains("Promoted:    member 3") && said.contains("The last commit that is kept"),
        "{said}"
    );
    assert_eq!(cluster.primary().await, 3);
    kept.check_member(&cluster, 3).await;

    let now = ids(cluster.synod("tail").await.ok());
    let stranded =
        ids(cluster.synod(&format!("member stranded {}/m1/synod.toml", cluster.folder)).await.ok());
    let lost = Vec::from_iter(all.into_iter().filter(|id| !now.contains(id)));
    // A server may have logged something of its own since the first listing.
    assert!(lost.len() >= 9 && stranded.starts_with(&lost), "{lost:?} are lost, and {stranded:?} listed");
    assert!(stranded.iter().all(|id| !now.contains(id)));
}

#[tokio::test]
async fn a_hole_in_an_old_log_hides_no_stranded_payment_before_it() {
    let cluster = Cluster::of(1).options(&["--standbys", "1"]).set("log.segment_size=64KiB").start().await;
    cluster.wait_until_settled().await;
    cluster.kill_member(2);
    let payments = cluster.pay_with(1, 16 << 10).await;
    payments.wait_for_more(30).await;
    payments.finish().await;
    cluster.kill_member(1);
    cluster.restart(log(2)).await;
    cluster.spawn(store(2));
    cluster.force("--yes").await.ok();
    let command = format!("member stranded {}/m1/synod.toml", cluster.folder);
    let all = cluster.synod(&command).await.ok();

    let files = cluster.data(log(1)).read_dir().unwrap().map(|entry| entry.unwrap().path());
    let newest = files.filter(|path| path.extension().is_some_and(|it| it == "seg")).max();
    std::fs::remove_file(newest.unwrap()).unwrap();
    let run = cluster.synod(&command).await;
    assert!(run.stdout.lines().take(20).eq(all.lines().take(20)) && run.stdout.len() < all.len());
    run.fails(1, "trimmed or damaged");
}
