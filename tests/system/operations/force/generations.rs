//! A forced recovery founds a generation. The members that it gave up must be off, and never meet it if they are not.

use std::os::fd::AsRawFd;

use synod_client::Client;
use synod_mysql_protocol::client::Connection;
use synod_types::{Generation, MemberId};

use super::*;

async fn is_routed(cluster: &Cluster) -> bool {
    Connection::open(&cluster.router_options()).await.is_ok()
}

/// Member 1 has been forced to go on alone, and has committed row 1.
async fn forced(setup: Setup) -> (Cluster, TxnId) {
    let cluster = setup.start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    [2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.force("--yes").await.ok();
    let paid = commit(&cluster, 1).await;
    (cluster, paid)
}

for_each_engine!(members_that_were_never_powered_off_serve_only_those_who_know_nothing_of_the_recovery);
/// No member can prevent the second cluster: it sees just what it would if member 1 had died. There is no TLS here, so no
/// revocation helps to keep the two apart.
async fn members_that_were_never_powered_off_serve_only_those_who_know_nothing_of_the_recovery(
    engine: Engine,
) {
    let (cluster, paid) = forced(engine.cluster(3).no_tls()).await;
    for member in [2, 3] {
        cluster.restart_member(member).await;
    }
    let pays = async |member| {
        let Ok(mut session) = Connection::open(&cluster.options(member)).await else { return false };
        session.query("BEGIN; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, ''); COMMIT").await.is_ok()
    };
    wait_until("a second cluster", async || pays(2).await || pays(3).await).await;
    commit(&cluster, 3).await;

    // Whoever has the file does not go back, even while the kept member is away.
    cluster.kill_member(1);
    cluster.restart(Process::Router).await;
    assert!(!is_routed(&cluster).await);
    cluster.synod(&format!("txn {paid}")).await.fails(1, "no log node answers");
    cluster.restart_member(1).await;

    // Whoever lacks it, and has heard the kept member, follows neither side and says what it needs.
    let (file, away) = (cluster.generation_file(), cluster.folder.path().join("away"));
    fs::rename(&file, &away).unwrap();
    cluster.restart(Process::Router).await;
    cluster.wait_for_output(Process::Router, &file.display().to_string()).await;
    cluster.synod(&format!("txn {paid}")).await.fails(1, &file.display().to_string());
    cluster.kill(log(1));
    assert!(!is_routed(&cluster).await);
    cluster.restart(log(1)).await;
    fs::rename(away, file).unwrap();
    commit(&cluster, 4).await;

    assert_eq!(rows(&cluster, 1).await, ["1", "3", "4"]);
    for member in [2, 3] {
        assert_eq!(rows(&cluster, member).await, ["2"]);
        let promised = cluster.client(member).status().await.unwrap().promised;
        assert!(paid.epoch.is_forced_since(promised), "member {member} has heard of the recovery");
    }
    for process in cluster.members().into_iter().flat_map(|member| [log(member), store(member)]) {
        assert!(diverged(&cluster, process).is_empty(), "{process} has set files aside");
    }
}

for_each_engine!(members_that_were_powered_off_serve_nobody);
async fn members_that_were_powered_off_serve_nobody(engine: Engine) {
    let (cluster, _) = forced(engine.cluster(3).no_tls()).await;
    for member in [2, 3] {
        cluster.clear_memory(member);
        cluster.restart_member(member).await;
    }
    commit(&cluster, 2).await;
    tokio::time::sleep(5 * cluster.config(1).lease).await;
    for member in [2, 3] {
        assert_eq!(cluster.client(member).status().await.unwrap().awaited, Some(vec![MemberId::new(1)]));
        let read = async {
            Connection::open(&cluster.options(member)).await.ok()?.query("SELECT id FROM t").await.ok()
        };
        let answer = tokio::time::timeout(Duration::from_secs(2), read).await;
        assert!(!matches!(answer, Ok(Some(_))), "member {member} serves");
    }
}

for_each_engine!(force_refuses_while_a_member_that_it_would_give_up_may_run);
async fn force_refuses_while_a_member_that_it_would_give_up_may_run(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(2);
    cluster.kill(log(3));
    for (fenced, reason) in [
        ("", "repeat with --fenced 2,3"),
        ("--fenced 2", "repeat with --fenced 2,3"),
        ("--fenced 1,2,3", "member 1 answers"),
        ("--fenced 2,3", "member 3 would be given up"),
    ] {
        cluster.synod(&format!("member force --yes {fenced}")).await.fails(1, reason);
    }
    cluster.freeze(store(3));
    cluster.force("--yes").await.fails(1, "member 3 would be given up");

    // Nothing was changed, so the cluster goes on as soon as it has a majority.
    cluster.restart_member(2).await;
    commit(&cluster, 1).await;
    assert!(!cluster.generation_file().exists());
}

for_each_engine!(a_force_that_was_broken_off_is_run_again);
/// The first attempt has taken only member 1 into its generation. A kept member later loses its disk, and rejoins by itself.
async fn a_force_that_was_broken_off_is_run_again(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.write(TABLE).await;
    let paid = commit(&cluster, 1).await;
    cluster.wait_until_settled().await;
    let log_node =
        Client::new(cluster.remote().credentials.across_generations(), cluster.config(1).store.log);
    let tried = Generation::after(paid.epoch, MemberId::new(1), Duration::ZERO);
    assert!(log_node.enter(tried).await.unwrap_err().to_string().contains("nothing needs forcing"));
    [2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    for absurd in [Generation(paid.epoch.0 + 1), Generation(u64::MAX)] {
        assert!(log_node.enter(absurd).await.unwrap_err().to_string().contains("cannot follow"));
    }
    log_node.enter(tried).await.unwrap();

    cluster.restart_member(2).await;
    cluster.force("--yes").await.ok();
    commit(&cluster, 2).await;
    cluster.replace_given_up(3).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(2);
    [log(2), store(2)].into_iter().for_each(|process| fs::remove_dir_all(cluster.data(process)).unwrap());
    cluster.restart_member(2).await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(rows(&cluster, member).await, ["1", "2"]);
    }
}

/// Root can write to nearly any folder, but not to the list of this process's open files.
#[tokio::test]
async fn force_changes_nothing_if_it_could_not_record_the_generation() {
    let cluster = Cluster::of(3).no_tls().start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    [2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    let admin = fs::File::open(cluster.folder.admin_file()).unwrap();
    let path = format!("/proc/{}/fd/{}", std::process::id(), admin.as_raw_fd());
    synod(&format!("member force --fenced 2,3 --yes --config {path}")).await.fails(1, "nothing was changed");

    cluster.restart_member(2).await;
    commit(&cluster, 1).await;
}

/// With `--config` the command leaves the folder as it is when the command with `--dir` is killed after the election.
#[tokio::test]
async fn a_force_that_was_broken_off_after_its_election_is_finished_by_running_it_again() {
    let (cluster, _) = forced(Cluster::of(3)).await;
    assert_eq!(cluster.members(), [1, 2, 3]);
    let said = cluster.synod("member force --fenced 2,3 --yes").await.ok();
    assert!(said.contains(&format!("Copy {}", cluster.generation_file().display())), "{said}");
    assert_eq!(cluster.members(), [1]);
    assert!(cluster.folder.tls_folder(synod_types::Identity::Router).join("revocations").exists());

    // A member that has the same number by now stays.
    cluster.synod("member add 2").await.ok();
    cluster.wait_until_settled().await;
    cluster.synod("member force --fenced 2,3 --yes").await.fails(1, "nothing needs forcing");
    assert_eq!(rows(&cluster, 2).await, ["1"]);
}
