//! Strong reads on replicas, through the router's port for readers.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::timeout;

use super::support::{Failure, Frozen, LONG_LEASE, Session, setup, sql_address, start_with};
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

async fn freeze_replay(admin: &Session) -> Frozen {
    Frozen::new(&admin.run("SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'").await).unwrap()
}

async fn wake_soon(replay: Frozen) {
    tokio::time::sleep(TIME_TO_ESCAPE).await;
    drop(replay);
}

#[tokio::test]
async fn readers_are_spread_over_the_replicas_and_never_get_a_stale_answer() {
    let cluster = start_with(setup().set(LONG_LEASE).proxied(), "").await;
    let writer = Session::on_primary(&cluster).await;
    writer.run("CREATE TABLE t AS SELECT 0 n").await;
    let owner = Session::of_admin(&cluster, cluster.ports.router()).await;
    owner.run("CREATE USER clerk").await;
    let mut readers = BTreeMap::new();
    for member in cluster.others(cluster.primary().await) {
        readers.insert(member, reader_on(&cluster, member).await);
    }

    for (&member, reader) in &readers {
        // A pool does this between two of its users.
        reader.run("DISCARD ALL").await;
        let admin = Session::of_admin(&cluster, sql_address(&cluster, member)).await;
        let replay = freeze_replay(&admin).await;
        writer.run(&format!("UPDATE t SET n = {member}")).await;
        let password = format!("secret {member}");
        owner.run(&format!("ALTER USER clerk PASSWORD '{password}'")).await;
        // One of the two logins goes to this member.
        let log_in = async || Session::open_as(cluster.ports.reader(), "clerk", &password).await.err();
        let (read, first, second, ()) =
            tokio::join!(reader.run("TABLE t"), log_in(), log_in(), wake_soon(replay));
        assert_eq!(read, member.to_string());
        assert_eq!([first, second], [None, None]);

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

#[tokio::test]
async fn a_strong_reader_and_replay_do_not_wait_for_each_other() {
    let cluster = start_with(setup().set(LONG_LEASE), "autovacuum = off").await;
    let writer = Session::of_admin(&cluster, cluster.ports.router()).await;
    writer.run("CREATE TABLE t AS SELECT 0 n; GRANT SELECT ON t TO PUBLIC").await;
    writer.run("CREATE DATABASE other").await;
    let address = sql_address(&cluster, cluster.others(cluster.primary().await)[0]);
    let admin = Session::of_admin(&cluster, address).await;
    let mut login = tokio_postgres::Config::new();
    login.user(USER).password(PASSWORD).dbname(DATABASE).options("-c synod.strong_reads=on");

    // Replay needs a word from every session for this, even from one that is logging in.
    let replay = freeze_replay(&admin).await;
    writer.run("DROP DATABASE other").await;
    let reader = tokio::join!(Session::open_with(address, &login), wake_soon(replay)).0.unwrap();

    // In the extended protocol, a stock server keeps the first query's snapshot until the second arrives.
    reader.run("BEGIN").await;
    reader.client.query_one("TABLE t LIMIT 1", &[]).await.unwrap();
    writer.run("UPDATE t SET n = 1").await;
    writer.run("VACUUM (TRUNCATE false) t").await;
    assert_eq!(reader.run("TABLE t; COMMIT").await, "1");

    // Replay must be able to end a wait whose lock is in its way.
    let waiter = Session::open(address).await.unwrap();
    waiter.run("BEGIN; TABLE t").await;
    writer.run("ALTER TABLE t ALTER n SET NOT NULL").await;
    let position = writer.run("SELECT synod_last_commit()").await;
    match waiter.try_run(&format!("SELECT synod_wait({position}, 30000)")).await.unwrap_err() {
        Failure::Error(code, _) => assert!(["40001", "40P01"].contains(&&*code), "{code}"),
        // It was ended before its wait began.
        Failure::Silence => {}
    }

    for (n, end) in [(1, "COMMIT"), (2, "ROLLBACK AND CHAIN")] {
        reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t").await;
        let replay = freeze_replay(&admin).await;
        writer.run("UPDATE t SET n = n + 1").await;
        assert_eq!(reader.run("TABLE t").await, n.to_string());
        let sql = format!("{end}; TABLE t");
        assert_eq!(tokio::join!(reader.run(&sql), wake_soon(replay)).0, (n + 1).to_string());
    }
}

#[tokio::test]
async fn a_replica_that_lags_lets_no_strong_reader_in_by_a_password_or_a_right_that_is_gone() {
    let cluster = start_with(setup().set(LONG_LEASE), "").await;
    let owner = Session::of_admin(&cluster, cluster.ports.router()).await;
    let address = sql_address(&cluster, cluster.others(cluster.primary().await)[0]);
    let admin = Session::of_admin(&cluster, address).await;
    let mut login = tokio_postgres::Config::new();
    login.user("clerk").password("old").dbname(DATABASE).options("-c synod.strong_reads=on");

    for change in ["ALTER USER clerk PASSWORD 'new'", "ALTER USER clerk NOLOGIN", "DROP USER clerk"] {
        owner.run("DROP USER IF EXISTS clerk; CREATE USER clerk PASSWORD 'old'").await;
        eventually("a login", async || Session::open_with(address, &login).await.ok()).await;
        let replay = freeze_replay(&admin).await;
        owner.run(change).await;
        match tokio::join!(Session::open_with(address, &login), wake_soon(replay)).0 {
            // A login that is slow meets the change itself.
            Err(Failure::Error(code, _)) => assert!(code == "57P03" || code.starts_with("28"), "{code}"),
            other => panic!("after `{change}`: {:?}", other.map(drop)),
        }
    }
}
