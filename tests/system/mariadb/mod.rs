//! Clusters of real MariaDB servers.

mod adoption;
mod answers;
pub mod audit;
mod before_images;
mod binlog;
mod caches;
mod cascades;
mod commands;
mod commits;
pub mod configured_users;
mod copied_files;
mod copies;
mod crashes;
mod cursor_loops;
mod database_names;
mod definitions;
mod denials;
mod depth;
mod dropped_errors;
mod failing_disks;
mod failovers;
mod false_alarms;
mod foreign_keys;
mod freshness;
mod fulltext;
mod fulltext_turns;
mod generated;
mod hidden_aborts;
mod history;
mod holdups;
mod hostile;
mod id_owners;
mod ids;
mod inherited;
mod kills;
mod last_copy;
mod migrations;
mod outcomes;
mod parsing;
mod plans;
mod power_cuts;
mod private_state;
mod provisional;
mod readiness;
mod replacements;
mod rights;
mod schema;
mod sequences;
mod sessions;
mod settings;
mod snapshots;
mod software;
mod stops;
mod sums;
mod traps;
mod unrepeatable;
mod users;
mod variables;
mod views;
mod write_sets;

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
