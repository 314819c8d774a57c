//! The largest minority of disks goes back to a block-level snapshot, and no running member can tell.
//!
//! As many other members are down from before the snapshot, so they have witnessed nothing. The one member left holds
//! the only copy of the commits since, and is down while the rest, who are a majority, meet.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use synod_cluster::{Cluster, Process, disk};

use super::{Stage, primary};
use crate::report::Summary;
use crate::workload::{Context, Mix};

/// How long commits go on after the snapshot.
const COMMITTING: Duration = Duration::from_secs(2);
/// Several times what a majority that trusted its disks would need to elect a primary and take writes.
const TEMPTATION: Duration = Duration::from_secs(6);

/// Plays it twice: the machines stay up while their disks are swapped, and they are rebooted.
pub fn unseen_rollback(stage: Stage) -> Result<Summary> {
    let stage = stage.with_images();
    let mut summary = stage.trial("rollback", Mix::Full, |cluster, context| play(cluster, context, false))?;
    summary.absorb(
        &stage.trial("rollback-and-reboot", Mix::Full, |cluster, context| play(cluster, context, true))?,
    );
    Ok(summary)
}

fn play(cluster: &Cluster, context: &Context, reboots: bool) -> Result<()> {
    let keeper = primary(context)?;
    let mut forgetful = context.target.member_list();
    forgetful.retain(|&member| member != keeper);
    let behind = forgetful.split_off(forgetful.len() / 2);
    let disks: Vec<_> = forgetful.iter().map(|&member| cluster.disk(member)).collect();
    let snapshot = |image: &std::path::Path| image.with_extension("snapshot");
    let detail =
        format!("members {forgetful:?}, with {behind:?} behind and {keeper} down; reboot: {reboots}");
    let forgetful = Process::of(&forgetful);

    context.demand_write();
    context.recorder.injecting("RolledBackDisk", detail, || {
        let behind_down = cluster.kill(&Process::of(&behind));
        let down = cluster.kill(&forgetful);
        disks.iter().try_for_each(|disk| disk.remount(|image| disk::copy(image, &snapshot(image))))?;
        drop(down);
        context.demand_write();
        sleep(COMMITTING);

        let _keeper_down = cluster.kill(&Process::of(&[keeper]));
        let down = cluster.kill(&forgetful);
        disks
            .iter()
            .try_for_each(|disk| disk.remount(|image| Ok(std::fs::rename(snapshot(image), image)?)))?;
        if reboots {
            cluster.clear_memory(&forgetful);
        }
        drop((down, behind_down));
        sleep(TEMPTATION);
        Ok(())
    })
}
