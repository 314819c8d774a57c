//! The router's port for strong reads, and what status says of builds.

use std::collections::BTreeSet;

use serde_json::Value as Json;
use synod_mysql_protocol::client::{Connection, Options, Tls};

use crate::support::*;

/// A session that the reader's port has put on a replica.
async fn on_a_replica(options: &Options) -> Connection {
    eventually("a session on a replica", async || {
        let mut session = Connection::open(options).await.ok()?;
        (session.scalar("SELECT synod_role()").await.ok()?.to_string() == "replica").then_some(session)
    })
    .await
}

for_each_engine!(the_readers_port_gives_strong_reads_on_replicas_and_else_the_primary: rowstore = ROW_STORE, mariadb = MARIADB);
async fn the_readers_port_gives_strong_reads_on_replicas_and_else_the_primary(engine: Engine) {
    let cluster = engine.cluster(3).proxied().options(&["--lease", "3s"]).start().await;
    let status: Json = serde_json::from_str(&cluster.synod("status --json").await.stdout).unwrap();
    assert_eq!(status["reader"], cluster.ports.reader().to_string());
    let series = if engine.name == "mariadb" { "10.11." } else { env!("CARGO_PKG_VERSION") };
    let has_version = |report: &ClusterReport| {
        report
            .members
            .iter()
            .all(|member| member.server_version.as_ref().is_some_and(|it| it.starts_with(series)))
    };
    cluster.wait_for("each member's server version", has_version).await;
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    let options = Options::new(cluster.ports.reader(), USER, PASSWORD).database(DATABASE);

    // A replica that is cut off could answer a weak read, and it would be stale.
    let mut session = on_a_replica(&options).await;
    assert_eq!(session.scalar("SELECT COUNT(*) FROM t").await.unwrap().to_string(), "0");
    cluster.members().into_iter().for_each(|member| cluster.isolate(member));
    session.query("SELECT COUNT(*) FROM t").await.expect_err("no majority has confirmed this read");
    cluster.heal();

    // The sessions that end with a store are those that were on it.
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut sessions = Vec::new();
    for _ in 0..10 {
        wait_until("two readers", async || {
            cluster.metric(Process::Router, "synod_router_readers").await == 2.0
        })
        .await;
        sessions.push(on_a_replica(&options).await);
    }
    let mut fates = BTreeSet::new();
    cluster.kill(store(cluster.others(primary)[0]));
    for session in &mut sessions {
        fates.insert(session.query("SELECT synod_role()").await.is_ok());
    }
    assert_eq!(fates.len(), 2, "all sessions were on one replica");

    cluster.kill(store(cluster.others(primary)[1]));
    wait_until("a read from the primary", async || match Connection::open(&options).await {
        Ok(mut session) => session.query("SELECT COUNT(*) FROM t").await.is_ok(),
        Err(_) => false,
    })
    .await;
}

for_each_engine!(reads_stay_strong_over_tls_after_a_reset_and_after_a_return_to_the_default);
async fn reads_stay_strong_over_tls_after_a_reset_and_after_a_return_to_the_default(engine: Engine) {
    let cluster = engine.cluster(2).proxied().options(&["--lease", "3s"]).start().await;
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    let tls = Tls::trusting(&std::fs::read(cluster.config(1).tls.unwrap().ca).unwrap()).unwrap();
    let options = Options::new(cluster.ports.reader(), USER, PASSWORD).database(DATABASE).tls(tls);
    let (name, weak) =
        if engine.name == "mariadb" { ("wsrep_sync_wait", "0") } else { ("synod_read", "'local'") };
    let (fresh, mut reset, mut restored) =
        (on_a_replica(&options).await, on_a_replica(&options).await, on_a_replica(&options).await);
    reset.query(format!("SELECT id FROM t; SET {name} = {weak}")).await.unwrap();
    reset.reset().await.unwrap();
    restored.query(format!("SET {name} = {weak}; SET {name} = DEFAULT")).await.unwrap();

    cluster.isolate(1);
    let read = async |mut session: Connection| session.query("SELECT id FROM t").await.is_ok();
    assert_eq!(tokio::join!(read(fresh), read(reset), read(restored)), (false, false, false));
}
