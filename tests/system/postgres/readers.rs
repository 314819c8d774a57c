//! Strong reads on replicas, through the router's port for readers.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::timeout;

use super::support::{Frozen, LONG_LEASE, Session, setup, sql_address, start_with};
use crate::support::{Cluster, DATABASE, PASSWORD, PATIENCE, USER, eventually, run, wait_until};

/// How long a stale answer gets to come.
const TIME_TO_ESCAPE: Duration = Duration::from_millis(500);

/// A session that the port has put on `member`.
async fn reader_on(cluster: &Cluster, member: u8) -> Session {
    eventually("a reader on that member", async || {
        let session = Session::open(cluster.ports.reader()).await.ok()?;
        let port = session.try_run("SELECT inet_server_port()").await.ok()?;
        (port == [sql_address(cluster, member).port().to_string()]).then_some(session)
    })
    .await
}

#[tokio::test]
async fn readers_are_spread_over_the_replicas_and_never_get_a_stale_answer() {
    let cluster = start_with(setup().set(LONG_LEASE).proxied(), "").await;
    let writer = Session::on_primary(&cluster).await;
    writer.run("CREATE TABLE t AS SELECT 0 n").await;
    let mut readers = BTreeMap::new();
    for member in cluster.others(cluster.primary().await) {
        readers.insert(member, reader_on(&cluster, member).await);
    }

    for (&member, reader) in &readers {
        // A pool does this between two of its users.
        reader.run("DISCARD ALL").await;
        let admin = Session::of_admin(&cluster, sql_address(&cluster, member)).await;
        let replay =
            Frozen::new(&admin.run("SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'").await);
        writer.run(&format!("UPDATE t SET n = {member}")).await;
        let (read, ()) = tokio::join!(reader.run("TABLE t"), async {
            tokio::time::sleep(TIME_TO_ESCAPE).await;
            drop(replay);
        });
        assert_eq!(read, member.to_string());

        // Each time, the port's next member is another.
        for _ in 0..2 {
            let (code, ()) = tokio::join!(reader.error_of("SELECT pg_sleep(20)"), async {
                let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
                wait_until("the statement to run", async || admin.run(sleepers).await == "1").await;
                reader.cancel().await;
            });
            assert_eq!(code, "57014");
        }
    }

    let url = format!("postgresql://{USER}:{PASSWORD}@{}/{DATABASE}?sslmode=require", cluster.ports.reader());
    let sql = "SELECT current_setting('synod.strong_reads') WHERE synod_role() = 'replica'";
    let ask = async || Some(run("psql", &["-XAtqc", sql, &url]).await.ok()).filter(|it| !it.is_empty());
    assert_eq!(eventually("an encrypted session on a replica", ask).await, "on\n");

    // This reader waits for a replay that waits for its lock.
    let (_, holder) = readers.pop_first().unwrap();
    holder.run("BEGIN; TABLE t").await;
    writer.run("ALTER TABLE t ADD more int").await;
    timeout(PATIENCE, holder.try_run("TABLE t"))
        .await
        .unwrap()
        .expect_err("its lock has kept the change out");

    let (member, stranded) = readers.pop_first().unwrap();
    cluster.isolate(member);
    writer.run("DELETE FROM t").await;
    timeout(PATIENCE, stranded.try_run("TABLE t"))
        .await
        .unwrap()
        .expect_err("no majority has confirmed this read");
}
