//! Rows with commits that the log of a forced recovery lacks, on every engine.

use std::time::Duration;

use crate::mariadb::mariadb;
use crate::support::*;

const TABLE: &str = "CREATE TABLE IF NOT EXISTS synod.t (id INT PRIMARY KEY, v INT)";

async fn wait_until_it_shows(cluster: &Cluster, member: u8, value: &str) {
    let shows = async || {
        cluster.connect(member).await.query("SELECT v FROM t").await.is_ok_and(|it| it.text() == [[value]])
    };
    wait_until(&format!("member {member} to show {value}"), shows).await;
}

for_each_engine!(a_store_that_was_given_up_answers_no_strong_read);
/// Member 3's store serves on while its log node loses its folder, and is kept as an empty one.
async fn a_store_that_was_given_up_answers_no_strong_read(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.synod("switchover --to 1").await.ok();
    cluster.write(TABLE).await;
    cluster.write("BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 0); COMMIT").await;
    cluster.wait_until_settled().await;
    cluster.kill_member(2);
    for value in 1..=9 {
        cluster.write(&format!("UPDATE t SET v = {value}")).await;
    }
    wait_until_it_shows(&cluster, 3, "9").await;
    let mut reader = cluster.connect(3).await;
    reader.query(engine.least_strong_read).await.unwrap();
    cluster.freeze(store(3));
    cluster.kill(log(3));
    cluster.kill_member(1);
    cluster.restart_member(2).await;
    cluster.wait_for("member 2's store", |report| report.members.iter().any(|it| it.applied.is_some())).await;
    std::fs::remove_dir_all(cluster.data(log(3))).unwrap();
    cluster.restart(log(3)).await;
    cluster.force("--yes --give-up-rows").await.ok();
    cluster.write("UPDATE t SET v = 100").await;

    // The store looks for a recovery once it is attached. The test takes its place, so that the read is sure to come first.
    cluster.restart(log(3)).await;
    let client = cluster.client(3);
    eventually("its log node to catch up", async || client.outline().await.ok()).await;
    let attachment = client.attach().await.unwrap();
    let stay_attached = async {
        loop {
            attachment.reporter().stand(false);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    cluster.wake(store(3));
    let read =
        tokio::select! { read = reader.query("SELECT v FROM t") => read, never = stay_attached => never };
    if let Ok(rows) = read {
        assert_eq!(rows.text(), [["100"]]);
    }
    drop(attachment);
    wait_until_it_shows(&cluster, 3, "100").await;
}

for_each_engine!(rows_that_outlive_every_log_found_a_cluster);
/// Member 3 alone is left, and its log's folder is older than its rows.
async fn rows_that_outlive_every_log_found_a_cluster(engine: Engine) {
    let old = engine.cluster(3).start().await;
    old.synod("switchover --to 1").await.ok();
    old.write(TABLE).await;
    old.write("BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 0); COMMIT").await;
    old.wait_until_settled().await;
    let (log_folder, earlier) = (old.data(log(3)), old.folder.path().join("earlier"));
    old.kill(log(3));
    copy_folder(&log_folder, &earlier);
    old.restart(log(3)).await;
    old.write("UPDATE t SET v = 7").await;
    wait_until_it_shows(&old, 3, "7").await;
    old.kill(log(3));
    [1, 2].into_iter().for_each(|member| old.kill_member(member));
    std::fs::remove_dir_all(&log_folder).unwrap();
    std::fs::rename(earlier, log_folder).unwrap();
    old.restart(log(3)).await;
    old.force("--yes").await.fails(1, "synod init --adopt");

    let home = Home::new(1);
    let adopt = format!(
        "up --dir {} --port {} --user {USER} --password {PASSWORD} --members 1 --set store.memory=64MiB --engine {} \
         --no-start --adopt {}",
        home.path().join("new").display(),
        home.port(),
        engine.name,
        old.data(store(3)).display()
    );
    synod(&adopt).await.fails(1, "stop that first");
    old.stop(store(3)).await;
    old.force("--yes").await.fails(1, "does not answer");
    synod(&adopt).await.ok();

    let new = Cluster::laid_out_in(home, "new");
    new.folder.processes().into_iter().for_each(|process| new.spawn(process));
    new.write("UPDATE t SET id = 2").await;
    assert_eq!(new.write("SELECT id, v FROM t").await.text(), [["2", "7"]]);
}

/// The options decide what an index on a virtual column holds, among much else.
#[tokio::test]
async fn a_stores_rows_found_a_cluster_with_their_mariadb_options() {
    let home = Home::new(1);
    let options = home.path().join("options.cnf");
    std::fs::write(&options, "[mariadbd]\ndefault_time_zone = +09:00\n").unwrap();
    let old = mariadb(1).set(&format!("mariadb.options_file={}", options.display())).start().await;
    old.write(TABLE).await;
    old.stop(store(1)).await;
    let adopt = format!(
        "up --dir {} --port {} --user {USER} --password {PASSWORD} --members 1 --set store.memory=64MiB --engine mariadb \
         --no-start --adopt {}",
        home.path().join("new").display(),
        home.port(),
        old.data(store(1)).display()
    );
    synod(&adopt).await.ok();
    std::fs::remove_file(options).unwrap();

    let new = Cluster::laid_out_in(home, "new");
    new.folder.processes().into_iter().for_each(|process| new.spawn(process));
    assert_eq!(new.write("SELECT @@time_zone").await.text(), [["+09:00"]]);
}

for_each_engine!(a_force_minds_the_store_of_a_member_that_its_log_has_never_heard_of);
async fn a_force_minds_the_store_of_a_member_that_its_log_has_never_heard_of(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    cluster.synod("member add 4").await.ok();
    cluster.write("BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 7); COMMIT").await;
    wait_until_it_shows(&cluster, 4, "7").await;
    cluster.kill(log(4));
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart_member(3).await;
    cluster.force("--yes").await.fails(1, "member 4's store holds commits");
}
