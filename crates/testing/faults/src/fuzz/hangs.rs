//! Saves what the stores are doing while something hangs. A replay seldom hangs again, so this is often all there is.

use std::fs;
use std::path::Path;
use std::time::Duration;

use synod_cluster::target::Target;
use synod_cluster::{Cluster, Member, Process};

use super::contents::rows;
use crate::workload::dialect::Dialect;
use crate::workload::session::{Failure, Session};

const PATIENCE: Duration = Duration::from_secs(5);

/// Writes what each member's sessions wait for to `waits-N.txt`. This disturbs nothing.
pub fn save_waits(cluster: &Cluster, dir: &Path) {
    for member in cluster.target.member_list() {
        let text = waits(&cluster.target, member).unwrap_or_else(|failure| failure.to_string());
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

fn waits(target: &Target, member: Member) -> Result<String, Failure> {
    let mut session = Session::open(target, Some(member), PATIENCE)?;
    session.query(target.engine.read_local())?;
    let mut text = String::new();
    for question in ["SHOW FULL PROCESSLIST", "SHOW ENGINE INNODB STATUS"] {
        let answer = rows(&mut session, question).unwrap_or_else(|failure| vec![vec![failure.to_string()]]);
        for row in answer {
            text += &row.join(" | ").replace("\\n", "\n");
            text += "\n";
        }
    }
    Ok(text)
}
