//! Saves what the stores are doing while something hangs. A replay seldom hangs again, so this is often all there is.

use std::fs;
use std::path::Path;

use synod_cluster::{Cluster, Process};

use crate::dialect;

/// Writes what the sessions of each store wait for to `waits-N.txt`. This disturbs nothing.
pub fn save_waits(cluster: &Cluster, dir: &Path) {
    for member in cluster.target.member_list() {
        if let Some(text) =
            dialect::of(cluster.target.engine).describe_waits(&cluster.disk(member).0.join("store"))
        {
            let _ = fs::write(dir.join(format!("waits-{member}.txt")), text);
        }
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
