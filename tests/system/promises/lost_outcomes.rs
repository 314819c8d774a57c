//! A limit: once every copy of an ID's outcome is destroyed, nothing can tell whether it has committed.

use std::os::unix::fs::FileExt;

use synod_types::Position;

use crate::support::*;

/// Either other answer would be false for one of the two IDs, and would have its client pay twice or never.
#[tokio::test]
async fn an_id_whose_outcome_is_destroyed_everywhere_reads_forgotten() {
    let cluster = Cluster::of(3).trimming().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)").await;
    let mut ids = Vec::new();
    for (row, end) in ["ROLLBACK", "COMMIT"].into_iter().enumerate() {
        let mut session = cluster.connect_primary().await;
        session.query(format!("BEGIN; INSERT INTO t VALUES ({row}, '')")).await.unwrap();
        ids.push(session.scalar("SELECT synod_txn_id()").await.unwrap().to_string());
        session.query(end).await.unwrap();
    }
    let outcome = async |id: &str| {
        let question = format!("SELECT synod_txn_status('{id}')");
        let answer = async || {
            Some(cluster.write(&question).await.text().concat().concat()).filter(|it| it != "pending")
        };
        eventually("an outcome", answer).await
    };
    assert_eq!([outcome(&ids[0]).await, outcome(&ids[1]).await], ["aborted", "committed"]);

    let end = cluster.write("SELECT synod_position()").await.text().concat().concat();
    let writing = async {
        for round in 0u32.. {
            let body = format!("{round:08}").repeat(20_000);
            cluster.write(&format!("UPDATE t SET body = '{body}'")).await;
        }
    };
    tokio::select! { () = writing => {}, () = cluster.wait_until_trimmed(Position(end.parse().unwrap())) => {} }
    cluster.wait_until_settled().await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    let mut files = files_in(&cluster.data(log(3)));
    files.retain(|file| file.to_string_lossy().contains("outcome"));
    assert!(!files.is_empty());
    for file in files {
        let sector = vec![0; bytes_in(&file).min(512) as usize];
        std::fs::File::options().write(true).open(file).unwrap().write_all_at(&sector, 0).unwrap();
    }
    cluster.restart(log(3)).await;
    cluster.spawn(store(3));
    wait_until("the recovery", async || cluster.force("--yes").await.code == Some(0)).await;
    assert_eq!([outcome(&ids[0]).await, outcome(&ids[1]).await], ["forgotten"; 2]);
}
