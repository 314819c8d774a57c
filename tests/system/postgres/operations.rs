//! Starting a cluster, the router, and replacing a member's rows.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use synod_types::Position;

use super::payments::Payments;
use super::support::{Failure, Session, data_directory, read_everywhere, setup, start, start_with};
use crate::support::{Cluster, Home, Link, log, run, store, synod, wait_until};

#[tokio::test]
async fn the_command_that_up_prints_works_with_tls_before_and_after_a_stop() {
    let home = Home::new(1);
    let up = format!(
        "up --dir {home}/cluster --port {} --engine postgres --set store.require_tls=true",
        home.port()
    );
    let cluster = Cluster::laid_out_in(home, "cluster");
    let printed = synod(&up).await.ok();
    let psql = printed.lines().find(|line| line.contains("psql")).unwrap();
    let ask = async |sql: &str| run("sh", &["-c", &format!("{psql} -XAtq -c '{sql}'")]).await.ok();
    assert_eq!(
        ask("CREATE TABLE t AS SELECT 7; SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()").await,
        "t\n"
    );
    assert!(
        matches!(Session::open(cluster.ports.router()).await, Err(Failure::Error(code, _)) if code == "28000")
    );
    assert_ne!(data_directory(&cluster, 1).metadata().unwrap().uid(), 0, "the server never runs as root");

    cluster.synod("down").await.ok();
    synod(&up).await.ok();
    assert_eq!(ask("TABLE t").await, "7\n");
}

#[tokio::test]
async fn the_router_passes_a_cancel_on_and_says_so_when_there_is_no_primary() {
    let cluster = start().await;
    let (session, watcher) =
        (Arc::new(Session::on_primary(&cluster).await), Session::on_primary(&cluster).await);
    let sleeper = session.clone();
    let sleeping = tokio::spawn(async move { sleeper.error_of("SELECT pg_sleep(600)").await });
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the statement to run", async || watcher.run(sleepers).await == "1").await;
    session.cancel().await;
    assert_eq!(sleeping.await.unwrap(), "57014");

    cluster.members().into_iter().for_each(|member| cluster.kill(log(member)));
    wait_until("the router to refuse", async || {
        matches!(Session::open(cluster.ports.router()).await, Err(Failure::Error(code, why)) if code == "57P03" && why.contains("no primary"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_lost_its_rows_is_rebuilt_under_payments_and_can_take_over() {
    let cluster = start().await;
    let payments = Payments::start(&cluster).await;
    let member = cluster.others(cluster.primary().await)[0];
    cluster.kill(store(member));
    // Its server quits by itself, and may be writing until then.
    wait_until("the server to quit", async || {
        !data_directory(&cluster, member).join("postmaster.pid").exists()
    })
    .await;
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    cluster.restart(store(member)).await;
    cluster.wait_for_output(store(member), "rebuilt from a checkpoint").await;
    cluster.wait_until_settled().await;
    wait_until("a switchover", async || {
        cluster.synod(&format!("switchover --to {member}")).await.code == Some(0)
    })
    .await;
    payments.wait_for_more(100).await;
    payments.check(&cluster).await;
}

/// A sparse file that no base backup takes makes each donor's rows look large.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_rows_are_streamed_by_a_replica_or_a_primary_and_copied_after_a_stream_has_failed() {
    let cluster = start_with(setup().proxied(), "").await;
    let payments = Payments::start(&cluster).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let [member, replica] = cluster.others(primary)[..] else { panic!("there are three members") };
    for donor in [primary, replica] {
        let ballast = data_directory(&cluster, donor).join("pg_stat_tmp/ballast");
        std::fs::File::create(ballast).unwrap().set_len(1 << 30).unwrap();
    }
    let count = |words: &str| cluster.output(store(member)).matches(words).count();
    for (round, (donor, other, is_broken)) in
        (1..).zip([(replica, primary, true), (primary, replica, false), (replica, primary, false)])
    {
        cluster.stop(store(member)).await;
        std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
        let streams = count("as a stream");
        cluster.link(Link::Store(member, other)).cut();
        if is_broken {
            cluster.link(Link::Store(member, donor)).cut_replies_after(2 << 20);
            cluster.spawn(store(member));
            cluster.wait_for_output(store(member), "as a stream").await;
            cluster.kill(store(member));
            cluster.link(Link::Store(member, donor)).heal();
        }
        cluster.spawn(store(member));
        wait_until("a rebuild", async || count("rebuilt from a checkpoint") == round).await;
        assert_eq!(count("as a stream"), streams + 1);
        cluster.heal();
        cluster.wait_until_settled().await;
    }
    wait_until("a switchover", async || {
        cluster.synod(&format!("switchover --to {member}")).await.code == Some(0)
    })
    .await;
    payments.wait_for_more(100).await;
    payments.check(&cluster).await;
}

#[tokio::test]
async fn an_idle_cluster_rebuilds_a_member_that_the_log_has_left_behind_and_one_with_a_damaged_control_file()
{
    let cluster = start_with(setup().trimming(), "").await;
    let [behind, damaged] = cluster.others(cluster.primary().await)[..] else {
        panic!("there are three members")
    };
    cluster.kill(store(behind));
    let session = Session::on_primary(&cluster).await;
    let missed = session.run("CREATE TABLE t (a text); COMMIT; SELECT synod_last_commit()").await;
    session.run("INSERT INTO t SELECT md5(g::text) FROM generate_series(1, 400000) g").await;
    cluster.wait_until_trimmed(Position(missed.parse().unwrap())).await;
    cluster.restart(store(behind)).await;
    cluster.wait_for_output(store(behind), "rebuilt from a checkpoint").await;
    cluster.wait_until_settled().await;

    cluster.stop(store(damaged)).await;
    let control = data_directory(&cluster, damaged).join("global/pg_control");
    let mut bytes = std::fs::read(&control).unwrap();
    bytes[100] ^= 1;
    std::fs::write(control, bytes).unwrap();
    cluster.restart(store(damaged)).await;
    cluster.wait_for_output(store(damaged), "rebuilt from a checkpoint").await;
    assert_eq!(read_everywhere(&cluster, "SELECT count(DISTINCT a) FROM t").await, ["400000"]);
}

#[tokio::test]
async fn a_new_member_gets_its_rows_from_a_peer() {
    let cluster = start().await;
    Session::on_primary(&cluster).await.run("CREATE TABLE t AS SELECT 7").await;
    cluster.synod("member add").await.ok();
    assert_eq!((cluster.members().len(), read_everywhere(&cluster, "TABLE t").await), (4, vec!["7".into()]));
}

#[tokio::test]
async fn members_take_over_a_higher_limit_from_their_primary_and_say_why_it_cannot_be_lowered() {
    let cluster = start().await;
    let raised = cluster.others(cluster.primary().await)[0];
    cluster.edit(raised, |config| config.store.max_connections = 90);
    cluster.stop(store(raised)).await;
    cluster.restart(store(raised)).await;
    wait_until("a switchover", async || {
        cluster.synod(&format!("switchover --to {raised}")).await.code == Some(0)
    })
    .await;
    Session::on_primary(&cluster).await.run("CREATE TABLE t AS SELECT 7").await;
    for member in cluster.others(raised) {
        cluster.wait_for_output(store(member), "`max_connections` cannot be lowered to 60").await;
    }
    assert_eq!(
        read_everywhere(&cluster, "SELECT *, current_setting('max_connections') FROM t").await,
        ["7|90"]
    );
}

/// A base backup switches to a new segment, which fills the buffers whatever their size.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writers_that_fill_the_wal_buffers_do_not_wait_for_each_other_for_ever() {
    let cluster = start_with(setup(), "wal_buffers = 32kB\nwal_writer_delay = 1ms").await;
    Session::on_primary(&cluster).await.run("CREATE TABLE t (a text); CREATE TABLE empty ()").await;
    let mut writers = tokio::task::JoinSet::new();
    for _ in 0..24 {
        let session = Session::on_primary(&cluster).await;
        writers.spawn(async move {
            for _ in 0..40 {
                session.run("INSERT INTO t SELECT repeat('x', 100) FROM generate_series(1, 50)").await;
                // This flushes a page that is not full.
                session.run("VACUUM empty").await;
            }
        });
    }
    tokio::time::timeout(std::time::Duration::from_secs(90), writers.join_all())
        .await
        .expect("they are stuck");
    assert_eq!(read_everywhere(&cluster, "SELECT count(*) FROM t").await, ["48000"]);
}

/// Both requests arrive together, so the server reads nothing between its first answer and the second transaction.
#[tokio::test]
async fn a_switchover_waits_for_the_second_transaction_of_a_pipeline() {
    let cluster = start_with(setup().set("lease=15s"), "").await;
    cluster.wait_until_settled().await;
    let (session, watcher) = (Session::on_primary(&cluster).await, Session::on_primary(&cluster).await);
    session.run("CREATE TABLE t (id int)").await;
    let switch = async {
        let locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 4711";
        wait_until("the insert to begin", async || watcher.run(locks).await == "1").await;
        cluster.synod("switchover").await.ok();
    };
    let insert = "INSERT INTO t SELECT 1 FROM pg_advisory_lock(4711), pg_sleep(1)";
    tokio::join!(session.run("SELECT 1"), session.run(insert), switch);
    assert_eq!(Session::on_primary(&cluster).await.run("TABLE t").await, "1");
}
