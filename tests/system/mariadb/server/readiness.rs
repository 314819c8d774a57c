//! A member that names its role serves.

use synod_cluster::{Knob, Process, Shim};
use synod_mysql_protocol::client::Connection;

use crate::mariadb::{ask, mariadb};
use crate::support::{eventually, log, store};

/// The server prints two notes on its way to being ready. Slow ones make that moment last.
#[tokio::test]
async fn a_member_names_no_role_before_the_server_is_ready() {
    let cluster = mariadb(3).options(&["--lease", "6s"]).not_comparing().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.connect(replica).await.query("SELECT * FROM t").await.unwrap();
    cluster.stop(store(replica)).await;
    cluster.kill(log(replica));

    let options = cluster.folder.path().join("own.cnf");
    std::fs::write(&options, "[mariadbd]\nlog_warnings = 2\n").unwrap();
    cluster.edit(replica, |config| config.mariadb.options_file = Some(options));
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    cluster.spawn_with(store(replica), |command| shim.preload(Process::Store(replica), command).unwrap());
    let login = cluster.options(replica);
    let mut session = eventually("a session", async || Connection::open(&login).await.ok()).await;
    assert_eq!(ask(&mut session, "SELECT synod_role()").await, "recovering");

    shim.set(Process::Store(replica), Knob::MessageDelayMs, 300).unwrap();
    cluster.spawn(log(replica));
    let mut session = eventually("a role", async || {
        let mut session = Connection::open(&login).await.ok()?;
        if session.scalar("SELECT synod_role()").await.ok()?.to_string() == "replica" {
            return Some(session);
        }
        // The server would print a slow warning for each session that is dropped.
        session.close().await.ok().and(None)
    })
    .await;
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, "0");
}
