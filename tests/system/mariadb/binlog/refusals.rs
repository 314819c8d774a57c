//! A reader that cannot be served is told why, and gets no transaction.

use synod_config::{RouterConfig, User};
use synod_mysql_protocol::client::{Connection, Options, Tls};
use synod_types::{Identity, MemberId, Position, Serial};

use super::{authority, connect};
use crate::mariadb::{ask, mariadb};
use crate::support::*;

/// The end of the stream, or so many transactions beyond it, as the arguments of `mariadb-binlog`: by GTID, and by file
/// and offset.
pub async fn end_of(cluster: &Cluster, beyond: u64) -> [String; 2] {
    let mut session = connect(cluster).await;
    let status = session.query("SHOW MASTER STATUS").await.unwrap().text().remove(0);
    let gtid = ask(&mut session, "SELECT @@gtid_binlog_pos").await;
    let (origin, position) = gtid.rsplit_once('-').unwrap();
    let [position, offset] = [position, &status[1]].map(|number| number.parse::<u64>().unwrap());
    [format!("{origin}-{}", position + beyond), (offset + beyond * 100_000).to_string()]
        .map(|start| format!("--start-position={start} {}", status[0]))
}

pub async fn read(cluster: &Cluster, start: &str) -> Run {
    let port = cluster.ports.binlog().port();
    let line = format!("--no-defaults -R -t -v -h127.0.0.1 -P{port} -u{USER} -p{PASSWORD} {start}");
    run("mariadb-binlog", &Vec::from_iter(line.split(' '))).await
}

pub async fn assert_refused(cluster: &Cluster, starts: &[String], complaint: &str) {
    for start in starts {
        assert!(!read(cluster, start).await.fails(1, complaint).stdout.contains("gtid_seq_no"));
    }
}

#[tokio::test]
async fn a_login_needs_its_password_the_privilege_and_tls_if_the_store_requires_that() {
    let cluster = mariadb(1).start().await;
    cluster.edit(1, |config| {
        config.users.push(User::new("clerk", PASSWORD));
        config.store.require_tls = true;
    });
    cluster.restart(store(1)).await;
    let plain = |user, password| Options::new(cluster.ports.binlog(), user, password);
    let tls = Tls::trusting(&std::fs::read(authority(&cluster)).unwrap()).unwrap();
    let encrypted = |user, password| plain(user, password).tls(tls.clone());
    eventually("a login", async || Connection::open(&encrypted(USER, PASSWORD)).await.ok()).await;
    for (options, error) in [
        (encrypted(USER, "wrong"), 1045),
        (encrypted("clerk", PASSWORD), 1227),
        (plain(USER, PASSWORD), 1045),
    ] {
        assert_eq!(Connection::open(&options).await.unwrap_err().code(), Some(error));
    }
}

#[tokio::test]
async fn a_position_that_is_trimmed_or_foreign_or_ahead_is_refused() {
    let cluster = mariadb(1).trimming().start().await;
    let early = end_of(&cluster, 0).await;
    let payments = cluster.pay_with(1, 32 << 10).await;
    cluster.wait_until_trimmed(Position(10)).await;
    payments.finish().await;
    assert_refused(&cluster, &early, "has been trimmed").await;

    let file = ask(&mut connect(&cluster).await, "SHOW MASTER STATUS").await;
    let foreign = [format!("--start-position=0-1-5 {file}"), "synod-00c0ffee00c0ffee.110000000000".into()];
    assert_refused(&cluster, &foreign, "not a binlog position of this cluster").await;
    let ahead = end_of(&cluster, 1).await;
    assert_refused(&cluster, &ahead, "beyond the end of the log").await;
}

#[tokio::test]
async fn a_position_that_a_forced_recovery_gave_up_is_refused_though_the_log_has_passed_it_again() {
    let cluster = mariadb(3).start().await;
    let insert = async |ids: std::ops::Range<u32>| {
        for id in ids {
            cluster.write(&format!("REPLACE INTO t VALUES ({id})")).await;
        }
    };
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    cluster.wait_until_settled().await;
    let kept = end_of(&cluster, 0).await;
    let survivor = cluster.others(cluster.primary().await)[0];
    cluster.kill_member(survivor);
    insert(700..703).await;
    let lost = end_of(&cluster, 0).await;
    cluster.others(survivor).into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart_member(survivor).await;
    wait_until("the recovery", async || cluster.force("--yes").await.code == Some(0)).await;
    insert(800..805).await;

    assert_refused(&cluster, &lost, "a forced recovery gave it up").await;
    for start in kept {
        let printed = read(&cluster, &start).await.ok();
        assert!(
            printed.contains("@1=800") && printed.contains("@1=804") && !printed.contains("@1=700"),
            "{printed}"
        );
    }
}

#[tokio::test]
async fn a_reader_that_connects_again_takes_over_its_old_place_though_all_are_taken() {
    let cluster = mariadb(1).start().await;
    synod::layout::edit(&cluster.folder.binlog_file(), |config: &mut RouterConfig| {
        config.max_connections = 1
    })
    .unwrap();
    cluster.restart(Process::Binlog).await;
    let file = ask(&mut connect(&cluster).await, "SHOW MASTER STATUS").await;
    let readers = async || cluster.metric(Process::Binlog, "synod_binlog_connections").await;
    wait_until("that session to end", async || readers().await == 0.0).await;
    let follow = |id: u32| format!("--stop-never --stop-never-slave-server-id={id} {file}");

    let (old, stranger) = (follow(7), follow(8));
    let newcomers = async {
        let sent = async || cluster.metric(Process::Binlog, "synod_binlog_transactions_total").await;
        wait_until("the first stream", async || sent().await > 0.0).await;
        read(&cluster, &stranger).await.fails(1, "Too many connections");
        let again = read(&cluster, &old).await;
        // It is the first stream that must end.
        panic!("{again:?}");
    };
    tokio::select! {
        first = read(&cluster, &old) => drop(first.fails(1, "the same server_id")),
        () = newcomers => {}
    }
}

#[tokio::test]
async fn mariadb_binlog_stops_at_its_stop_position() {
    let cluster = mariadb(1).start().await;
    // The second epoch's file begins with a hole.
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    cluster.restart(store(1)).await;
    cluster.write("REPLACE INTO t VALUES (100)").await;
    let mut ends = vec![end_of(&cluster, 0).await];
    for sql in [
        "INSERT INTO t VALUES (101)",
        "CREATE INDEX i102 ON t (id)",
        "INSERT INTO t VALUES (103)",
        "DROP TABLE t",
    ] {
        cluster.write(sql).await;
        ends.push(end_of(&cluster, 0).await);
    }
    let signs = ["@1=100", "@1=101", "i102", "@1=103", "DROP TABLE"];
    for (last, stops) in ends.iter().enumerate().skip(1) {
        for (start, stop) in ends[0].iter().zip(stops) {
            let stop = stop.replace("--start", "--stop");
            let start = start.split(' ').next().unwrap();
            for (first, words) in [(0, stop.clone()), (1, format!("{start} {stop}"))] {
                let printed = read(&cluster, &words).await.ok();
                let found = Vec::from_iter(signs.into_iter().filter(|sign| printed.contains(sign)));
                assert_eq!(found, signs[first..=last], "{words}: {printed}");
            }
        }
    }
}

#[tokio::test]
async fn a_raw_copy_has_the_transactions_and_none_of_the_padding() {
    let (cluster, folder) = (mariadb(1).start().await, tempfile::tempdir().unwrap());
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (101)").await;
    let file = ask(&mut connect(&cluster).await, "SHOW MASTER STATUS").await;
    let port = cluster.ports.binlog().port();
    let copy =
        format!("mariadb-binlog --no-defaults -R --raw -h127.0.0.1 -P{port} -u{USER} -p{PASSWORD} {file}");
    run("sh", &["-c", &format!("cd {} && {copy}", folder.path().display())]).await.ok();

    let copy = folder.path().join(file);
    assert!(copy.metadata().unwrap().len() < 100_000);
    let printed = run("mariadb-binlog", &["--no-defaults", "-v", copy.to_str().unwrap()]).await.ok();
    assert!(printed.contains("@1=101"), "{printed}");
}

#[tokio::test]
async fn no_record_is_taken_from_a_removed_member_that_is_forced_in_its_turn() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    cluster.wait_until_settled().await;
    let [start, ..] = end_of(&cluster, 0).await;
    [2, 3].into_iter().for_each(|member| cluster.kill_member(member));

    // The operator's files have the removal of member 3, which member 1's log has missed.
    let removal = [(Identity::Member(MemberId::new(3)), Serial::default().next_generation())];
    let ca = cluster.folder.tls_folder(Identity::Admin).join("ca.pem");
    synod::layout::record_revocations_beside(&ca, &removal.into_iter().collect()).unwrap();
    wait_until("the recovery", async || cluster.force("--yes").await.code == Some(0)).await;
    cluster.write("REPLACE INTO t VALUES (800)").await;
    crate::promises::access::strays::take_over(&cluster, 3).await;
    cluster.connect(3).await.query("REPLACE INTO t VALUES (700)").await.unwrap();

    let printed = read(&cluster, &start).await.ok();
    assert!(printed.contains("@1=800") && !printed.contains("@1=700"), "{printed}");
}
