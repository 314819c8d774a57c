//! Disks that go back to a time when the voters were others, on every engine.

use synod_mysql_protocol::client::Connection;
use synod_types::MemberId;

use crate::support::*;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS payments (id INT PRIMARY KEY)";

async fn in_folder_of(cluster: &Cluster, member: u8, line: &str) {
    let line = format!("cd {}/..; {line}", cluster.data(log(member)).display());
    run("sh", &["-ec", &line]).await.ok();
}

/// Copies what a snapshot of the member's disk would hold of its log node.
async fn take_snapshot(cluster: &Cluster, member: u8) {
    cluster.freeze(log(member));
    in_folder_of(cluster, member, "mkdir snapshot; cp -a log tls snapshot").await;
    cluster.wake(log(member));
}

/// Boots the member from its snapshot, with an empty store. The state files keep their inodes, as they do when
/// blocks are restored, so nothing on the disk shows that it is old.
async fn boot_from_snapshot(cluster: &Cluster, member: u8) {
    cluster.kill_member(member);
    let restore = "find log tls -type f ! -name 'state-?' -delete; cp -a snapshot/* .; rm -r store";
    in_folder_of(cluster, member, restore).await;
    cluster.clear_memory(member);
    cluster.restart_member(member).await;
}

/// Waits until the member's survey lacks only the answer of `awaited`, and fails if it ends instead.
async fn expect_waiting(cluster: &Cluster, member: u8, awaited: u8) {
    wait_until("the survey to get as far as it can", async || {
        let Ok(status) = cluster.admin(member).status().await else { return false };
        status.awaited.expect("the old disk votes") == [MemberId::new(awaited)]
    })
    .await;
}

async fn payments_of(cluster: &Cluster, member: u8) -> Vec<String> {
    let mut session = cluster.connect(member).await;
    session.query("SELECT id FROM payments ORDER BY id").await.unwrap().text().concat()
}

/// Member 1 has a snapshot from when it was alone. Members 2 and 3 have joined since, and are down now.
async fn grown_from_one(engine: Engine) -> Cluster {
    let cluster = engine.cluster(1).start().await;
    cluster.write(CREATE).await;
    take_snapshot(&cluster, 1).await;
    cluster.restart(log(1)).await;
    cluster.write("INSERT INTO payments VALUES (1)").await;
    cluster.synod("member add").await.ok();
    cluster.synod("member add").await.ok();
    cluster.synod("switchover --to 2").await.ok();
    cluster
}

for_each_engine!(a_former_sole_voter_that_is_rolled_back_does_not_lead_alone);
async fn a_former_sole_voter_that_is_rolled_back_does_not_lead_alone(engine: Engine) {
    let cluster = grown_from_one(engine).await;
    cluster.kill_member(2);
    cluster.kill_member(3);
    boot_from_snapshot(&cluster, 1).await;
    expect_waiting(&cluster, 1, 1).await;

    cluster.restart_member(2).await;
    cluster.restart_member(3).await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(payments_of(&cluster, member).await, ["1"], "member {member}");
    }
}

/// The operator's word is false here, so two logs get different entries in one slot. If the others have gone
/// further by the time that they meet, the difference shows only when the hole between is filled.
#[tokio::test]
async fn a_member_whose_log_differs_stops_and_keeps_its_files() {
    for (engine, later) in
        [(Engine::ROW_STORE, vec![]), (Engine::ROW_STORE, vec!["3"]), (Engine::MARIADB, vec!["3"])]
    {
        let cluster = grown_from_one(engine).await;
        for id in &later {
            cluster.write(&format!("INSERT INTO payments VALUES ({id})")).await;
        }
        // An election saves the chosen point, so after their restart the others have no earlier entry in memory.
        cluster.wait_until_settled().await;
        cluster.synod("switchover --to 3").await.ok();
        cluster.kill_member(2);
        cluster.kill_member(3);
        boot_from_snapshot(&cluster, 1).await;
        expect_waiting(&cluster, 1, 1).await;
        cluster.admin(1).vouch().await.unwrap();
        let insert = async || cluster.connect(1).await.query("INSERT INTO payments VALUES (2)").await.is_ok();
        wait_until("member 1 to commit alone", insert).await;

        cluster.restart_member(2).await;
        cluster.restart_member(3).await;
        let is_named = |report: &ClusterReport| {
            report.advice.iter().any(|line| line.starts_with("Member 1's log contradicts a peer's"))
        };
        for _ in 0..2 {
            cluster.wait_for("status to name member 1", is_named).await;
            wait_until("its store to refuse reads", async || {
                let Ok(mut session) = Connection::open(&cluster.options(1)).await else { return true };
                session.query("SELECT id FROM payments").await.is_err()
            })
            .await;
            assert_eq!(cluster.metric(log(1), "synod_log_contradicted").await, 1.0);
            cluster.restart(log(1)).await;
        }
        assert!(cluster.output(log(1)).contains("acknowledged commits may have been lost"));
        assert!(
            files_in(&cluster.data(log(1)))
                .iter()
                .any(|file| file.extension().is_some_and(|it| it == "tail"))
        );

        cluster.kill_member(1);
        in_folder_of(&cluster, 1, "mv log log.kept; mv store store.kept").await;
        cluster.restart_member(1).await;
        cluster.wait_until_settled().await;
        for member in cluster.members() {
            assert_eq!(
                payments_of(&cluster, member).await,
                [&["1"], &later[..]].concat(),
                "on {}",
                engine.name
            );
        }
    }
}

for_each_engine!(two_of_four_that_missed_a_removal_do_not_end_a_survey);
/// Four voters are what three become in the middle of `synod member replace`.
async fn two_of_four_that_missed_a_removal_do_not_end_a_survey(engine: Engine) {
    // The leader outlasts the loss of its majority by half a lease, and the removal must be ordered meanwhile.
    let cluster = engine.cluster(4).set("lease=16s").start().await;
    cluster.write(CREATE).await;
    let leader = cluster.wait_until_settled().await.primary.unwrap().get();
    let [forgetful, stale, removed] = cluster.others(leader)[..] else { unreachable!() };
    cluster.kill(log(stale));
    cluster.kill(log(removed));
    take_snapshot(&cluster, forgetful).await;
    let order = async || cluster.admin(leader).remove_member(MemberId::new(removed)).await.is_ok();
    wait_until("the removal", order).await;
    cluster.write("INSERT INTO payments VALUES (1)").await;

    cluster.kill(log(leader));
    boot_from_snapshot(&cluster, forgetful).await;
    cluster.restart(log(stale)).await;
    cluster.restart(log(removed)).await;
    expect_waiting(&cluster, forgetful, leader).await;

    cluster.restart(log(leader)).await;
    cluster.wait_until_settled().await;
    for member in [leader, forgetful, stale] {
        assert_eq!(payments_of(&cluster, member).await, ["1"], "member {member}");
    }
}

for_each_engine!(a_voter_that_was_left_alone_does_not_go_on_with_the_one_that_missed_its_removal);
/// The leader would drain the other voter by itself. Here that is done first, so that it can miss only the removal.
async fn a_voter_that_was_left_alone_does_not_go_on_with_the_one_that_missed_its_removal(engine: Engine) {
    let cluster = engine.cluster(2).set("lease=16s").start().await;
    cluster.write(CREATE).await;
    let leader = cluster.wait_until_settled().await.primary.unwrap().get();
    let removed = MemberId::new(cluster.others(leader)[0]);
    cluster.admin(leader).drain(removed, true).await.unwrap();
    cluster.kill(log(removed.get()));
    take_snapshot(&cluster, leader).await;
    wait_until("the removal", async || cluster.admin(leader).remove_member(removed).await.is_ok()).await;
    cluster.write("INSERT INTO payments VALUES (1)").await;

    boot_from_snapshot(&cluster, leader).await;
    cluster.restart(log(removed.get())).await;
    expect_waiting(&cluster, leader, leader).await;
}

#[tokio::test]
async fn after_a_reboot_up_says_what_a_cluster_of_one_needs() {
    let cluster = Cluster::of(1).start().await;
    cluster.kill_member(1);
    cluster.clear_memory(1);
    let refusal = cluster.synod("up").await;
    assert!(refusal.code == Some(1) && refusal.stderr.contains("`synod member vouch --dir"), "{refusal:?}");
    cluster.synod("member vouch").await.ok();
    cluster.synod("up").await.ok();
}

for_each_engine!(after_a_power_cut_a_majority_goes_on_once_its_disks_are_vouched_for);
async fn after_a_power_cut_a_majority_goes_on_once_its_disks_are_vouched_for(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.write(CREATE).await;
    cluster.write("INSERT INTO payments VALUES (1)").await;
    assert!(cluster.synod("member vouch").await.ok().contains("Nothing was changed"));
    for member in cluster.members() {
        cluster.kill_member(member);
        cluster.clear_memory(member);
    }
    for member in [1, 2] {
        cluster.restart_member(member).await;
    }
    for member in [1, 2] {
        expect_waiting(&cluster, member, 3).await;
    }
    assert!(cluster.status().await.advice[0].contains("`synod member vouch`"));

    cluster.synod("member vouch").await.ok();
    cluster.write("INSERT INTO payments VALUES (2)").await;

    // Unlike one that `force` has given up, the third member keeps its vote.
    let before = cluster.admin(1).status().await.unwrap().view.membership;
    assert_eq!(before.voters().count(), 3);
    cluster.restart_member(3).await;
    cluster.wait_until_settled().await;
    assert_eq!(cluster.admin(3).status().await.unwrap().view.membership, before);
    assert_eq!(payments_of(&cluster, 3).await, ["1", "2"]);
}

#[tokio::test]
async fn vouching_without_a_majority_says_how_many_voters_answer() {
    let cluster = Cluster::start().await;
    [1, 2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.clear_memory(1);
    cluster.restart_member(1).await;
    wait_until("member 1 to wait", async || {
        cluster.client(1).status().await.is_ok_and(|status| status.awaited.is_some())
    })
    .await;
    cluster.synod("member vouch").await.fails(1, "1 of 3 voters answered");
}
