//! Scheduled events.

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{ask, mariadb};
use crate::support::*;

const EVENTS: &str = "CREATE TABLE runs (event CHAR(9), port INT DEFAULT 0);
    CREATE EVENT tick ON SCHEDULE EVERY 1 SECOND DO INSERT runs VALUES ('tick', @@port);
    ALTER EVENT tick COMMENT 'this keeps its status';
    CREATE EVENT never ON SCHEDULE EVERY 1 SECOND DISABLE DO INSERT runs VALUES ('never', 0);
    CREATE EVENT kept ON SCHEDULE AT NOW() + INTERVAL 2 SECOND ON COMPLETION PRESERVE DO INSERT runs VALUES ('kept', 0);
    CREATE EVENT dropped ON SCHEDULE AT NOW() + INTERVAL 2 SECOND DO INSERT runs VALUES ('dropped', 0)";

#[tokio::test]
async fn enabled_events_run_on_the_primary_alone_and_follow_it() {
    let cluster = mariadb(3).create();
    let file = cluster.folder.path().join("own.cnf");
    std::fs::write(&file, "[mysqld]\nevent_scheduler = ON\n").unwrap();
    for member in cluster.members() {
        cluster.edit(member, |config| config.mariadb.options_file = Some(file.clone()));
    }
    cluster.synod("up").await.ok();
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    let first = cluster.wait_until_settled().await.primary.unwrap().get();
    cluster.write(EVENTS).await;
    let holds = async |member, condition: &str| {
        let question = format!("SELECT {condition}");
        let answer = async || Some(cluster.connect(member).await.query(&question).await.ok()?.text());
        wait_until(condition, async || answer().await.is_some_and(|it| it == [["1"]])).await;
    };
    let runs_only_on = async |primary| {
        cluster.write("DELETE FROM runs WHERE event = 'tick'").await;
        holds(primary, "COUNT(*) >= 2 FROM runs WHERE port = @@port").await;
        cluster.wait_until_settled().await;
        for member in cluster.others(primary) {
            holds(member, "@@event_scheduler = 'OFF'").await;
        }
    };
    runs_only_on(first).await;
    holds(first, "COUNT(*) = 2 FROM runs WHERE event <> 'tick'").await;
    holds(first, "COUNT(*) = 3 FROM information_schema.events").await;

    cluster.kill(store(first));
    let second = cluster.primary_other_than(first).await;
    cluster.spawn(store(first));
    runs_only_on(second).await;
    cluster.synod(&format!("switchover --to {first}")).await.ok();
    runs_only_on(first).await;

    let others = "SELECT GROUP_CONCAT(event ORDER BY event) FROM runs WHERE event <> 'tick'";
    assert_eq!(ask(&mut cluster.connect(first).await, others).await, "dropped,kept");
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}
