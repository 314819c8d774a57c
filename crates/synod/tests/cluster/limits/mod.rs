//! What one client can take from the others, and what it may do to them.

mod descriptors;
mod privacy;
mod users;

use synod_config::{Access, User};
use synod_wire::client::{Connection, Options};

use crate::sql::ask;
use crate::support::*;

/// A cluster with the users `app`, `other`, `report` and `dba`, in whose table `t` rows 1 and 2 hold 0.
async fn start(setup: Setup) -> Cluster {
    let cluster = setup.create();
    let users = [
        ("app", Access::ReadWrite),
        ("other", Access::ReadWrite),
        ("report", Access::ReadOnly),
        ("dba", Access::Admin),
    ];
    for member in cluster.members() {
        let users = users.map(|(name, access)| User { access, ..User::new(name, PASSWORD) });
        cluster.edit(member, |config| config.users.extend(users));
    }
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write(&format!("CREATE DATABASE IF NOT EXISTS {DATABASE}")).await;
    cluster.wait_until_settled().await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)";
    cluster.connect_primary().await.query(table).await.unwrap();
    cluster
}

async fn log_in(cluster: &Cluster, member: u8, user: &str) -> Connection {
    Connection::open(&Options { user: user.into(), ..cluster.options(member) }).await.unwrap()
}
