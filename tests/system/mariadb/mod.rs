//! Clusters of real MariaDB servers.

pub mod accounts;
mod apply;
mod binlog;
mod commit;
mod legacy;
mod maintenance;
mod reads;
mod rules;
mod schema;
mod server;
mod session;
mod software;

use synod_mysql_protocol::client::Connection;

use crate::support::{Cluster, Run, Setup, run};

pub fn mariadb(members: u8) -> Setup {
    Cluster::of(members).options(&["--engine", "mariadb"])
}

/// The first cell of the last result, as text.
async fn ask(session: &mut Connection, sql: &str) -> String {
    session.query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}")).text().remove(0).remove(0)
}

/// The number of the error in which `sql` ends.
async fn error_of(session: &mut Connection, sql: &str) -> Option<u16> {
    session.query(sql).await.err().unwrap_or_else(|| panic!("{sql} succeeds")).code()
}

/// Runs `sql` on a member as the machine's owner, who has every privilege.
pub async fn as_owner(cluster: &Cluster, member: u8, sql: &str) -> Run {
    let dir = cluster.config(member).store.dir;
    let script = r#"cd "$0" && exec mariadb --no-defaults --socket=mariadb.sock -N -e "$1" synod"#;
    run("sh", &["-c", script, dir.to_str().unwrap(), sql]).await
}

/// Runs statements as the machine's owner, and keeps them out of the log.
pub async fn behind_the_logs_back(cluster: &Cluster, member: u8, sql: &str) {
    as_owner(cluster, member, &format!("SET wsrep_on = OFF, sql_log_bin = OFF; {sql}")).await.ok();
}
