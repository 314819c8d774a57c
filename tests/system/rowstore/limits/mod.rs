//! What one client can take from the others, and what it may do to them.

mod descriptors;
mod memory;
mod privacy;
mod time;
mod users;

use synod_config::{Access, User};
use synod_mysql_protocol::client::{Connection, Options};

use crate::rowstore::sql::ask;
use crate::support::*;

/// A cluster with the users `app`, `other`, `report` and `dba`, in whose table `t` rows 1 and 2 hold 0.
pub async fn start(setup: Setup) -> Cluster {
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

pub async fn log_in(cluster: &Cluster, member: u8, user: &str) -> Connection {
    Connection::open(&Options { user: user.into(), ..cluster.options(member) }).await.unwrap()
}

/// Adds the table `big`, whose `rows` each hold 4 MiB in the column `b`.
async fn add_big_rows(session: &mut Connection, rows: usize) {
    session.query("CREATE TABLE big (id INT PRIMARY KEY, b LONGBLOB)").await.unwrap();
    for id in 0..rows {
        session.query(format!("INSERT INTO big VALUES ({id}, '{}')", "x".repeat(4 << 20))).await.unwrap();
    }
}

/// Sends a request, and does not wait for its answer.
async fn send(session: &mut Connection, sql: &str) {
    session.send(sql);
    session.flush().await.unwrap();
}

/// The number of the error that the request in flight ends in.
async fn error_of(session: &mut Connection) -> Option<u16> {
    session.receive().await.unwrap().last().err()?.code()
}

/// Waits until `asker` sees `count` sessions whose line in the process list has `words`.
async fn wait_for_processes(asker: &mut Connection, words: &str, count: usize) {
    let is_so = async || ask(asker, "SHOW PROCESSLIST").await.matches(words).count() == count;
    wait_until(&format!("{count} sessions with `{words}`"), is_so).await;
}
