//! Saves what the stores are doing while something hangs. A replay seldom hangs again, so this is often all there is.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use synod_cluster::command::finish;
use synod_cluster::{Cluster, Process};

const PATIENCE: Duration = Duration::from_secs(5);
const QUESTIONS: &str = "SET wsrep_sync_wait = 0; SHOW FULL PROCESSLIST; SHOW ENGINE INNODB STATUS";

/// Writes what the sessions of each MariaDB server wait for to `waits-N.txt`. This disturbs nothing. It asks as the
/// machine's owner, since the clients' user sees neither the appliers nor InnoDB's locks.
pub fn save_waits(cluster: &Cluster, dir: &Path) {
    for member in cluster.target.member_list() {
        let mut client = Command::new("mariadb");
        client.current_dir(cluster.disk(member).0.join("store"));
        client.args(["--no-defaults", "--socket=mariadb.sock", "--raw", "--execute", QUESTIONS]);
        let text = match finish(&mut client, PATIENCE) {
            Ok(output) => output.stdout + &output.stderr,
            Err(error) => format!("{error:#}"),
        };
        let _ = fs::write(dir.join(format!("waits-{member}.txt")), text);
    }
}

/// Writes the stacks of each store's threads to `stacks-N.txt`. That can cause a failover, and so comes only after a finding.
pub fn save_stacks(cluster: &Cluster, dir: &Path) {
    let supervisor = &cluster.supervisor;
    std::thread::scope(|scope| {
        for member in cluster.target.member_list() {
            let file = dir.join(format!("stacks-{member}.txt"));
            scope.spawn(move || fs::write(file, supervisor.stacks(Process::Store(member))));
        }
    });
}
