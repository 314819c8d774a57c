//! Rows with commits that the log of a forced recovery lacks, on either engine.

use std::time::Duration;

use crate::mariadb::mariadb;
use crate::support::*;

const TABLE: &str = "CREATE TABLE IF NOT EXISTS synod.t (id INT PRIMARY KEY, v INT)";

async fn force(cluster: &Cluster, options: &str) -> Run {
    synod(&format!("member force {options} --config {}", cluster.folder.admin_file().display())).await
}

async fn wait_until_it_shows(cluster: &Cluster, member: u8, value: &str) {
    let shows = async || {
        cluster.connect(member).await.query("SELECT v FROM t").await.is_ok_and(|it| it.text() == [[value]])
    };
    wait_until(&format!("member {member} to show {value}"), shows).await;
}

/// Member 3's store serves on while its log node sets its log aside and starts afresh.
async fn a_store_that_was_given_up_answers_no_strong_read(setup: Setup, strong: &str) {
    let cluster = setup.start().await;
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
    reader.query(strong).await.unwrap();
    cluster.freeze(store(3));
    cluster.kill(log(3));
    cluster.kill_member(1);
    cluster.restart_member(2).await;
    cluster.wait_for("member 2's store", |report| report.members.iter().any(|it| it.applied.is_some())).await;
    force(&cluster, "--yes").await.ok();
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

#[tokio::test]
async fn given_up_rows_answer_no_strong_read_on_the_row_store() {
    a_store_that_was_given_up_answers_no_strong_read(Cluster::of(3), "SET synod_read = 'latest'").await;
}

#[tokio::test]
async fn given_up_rows_answer_no_strong_read_on_mariadb() {
    a_store_that_was_given_up_answers_no_strong_read(mariadb(3), "SET wsrep_sync_wait = 1").await;
}
