//! Five members shrink to three, of which two have votes but not yet the data. Then the third is lost with its disk.
//!
//! The two are newcomers if the cluster was founded with three members, and otherwise founders that were away while the
//! logs were trimmed.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use synod_cluster::{Cluster, Knob, Process, Undo, wait_until};

use super::{Stage, outgrow_retention, primary};
use crate::history::Member;
use crate::report::Summary;
use crate::schedule::MIDDLING_RETENTION;
use crate::workload::{Context, HEALTH_PATIENCE, Mix};

/// How long the laggards' stores stay down. A removal that does not wait for copies ends well within it.
const HANDICAP: Duration = Duration::from_secs(6);
/// Keeps the laggards' rows in memory for a while after they have arrived.
const SLOW_SYNC_MS: i32 = 200;

/// Requires the two that are left to take writes, and to rebuild the third with every commit.
pub fn shrink(stage: Stage) -> Result<Summary> {
    ensure!(matches!(stage.rig.setup.members, 3 | 5), "this scenario starts with three or five members");
    // Those who are away must miss more than their peers keep in memory.
    stage.with(&MIDDLING_RETENTION).trial("shrink", Mix::Heavy, |cluster, context| {
        let holder = primary(context)?;
        let mut leavers = context.target.member_list();
        leavers.retain(|&member| member != holder);
        let founders = leavers.split_off(2);
        let laggards = if founders.is_empty() { vec![4, 5] } else { founders };
        let stores: Vec<_> = laggards.iter().map(|&member| Process::Store(member)).collect();
        let mut stores_down = start_logs_alone(cluster, context, &laggards)?;

        let slow = cluster.turn(&stores, Knob::SyncDelayMs, SLOW_SYNC_MS)?;
        std::thread::scope(|scope| {
            let removals =
                scope.spawn(|| leavers.iter().for_each(|&leaver| remove(cluster, context, leaver)));
            if !wait_until(HANDICAP, Duration::from_millis(5), || removals.is_finished()) {
                stores_down.clear();
            }
        });
        context.recorder.injecting("EmptyDisk", format!("member {holder}"), || {
            let processes = Process::of(&[holder]);
            let _down = cluster.kill(&processes);
            // The other stores are killed too, so that rows which they have not flushed count for nothing.
            drop((cluster.kill(&stores), slow, stores_down));
            processes.iter().try_for_each(|&process| cluster.disk(holder).erase(process))?;
            context.demand_write();
            Ok(())
        })
    })
}

/// Once the logs are trimmed, gives the laggards running log nodes with votes, and holds their stores down.
fn start_logs_alone<'a>(
    cluster: &'a Cluster,
    context: &Context,
    laggards: &[Member],
) -> Result<Vec<Undo<'a>>> {
    let Context { target, recorder, .. } = context;
    let mut stores_down = Vec::new();
    if target.member_list().contains(&laggards[0]) {
        stores_down.extend(laggards.iter().map(|&member| cluster.kill(&[Process::Store(member)])));
        recorder.injecting("Kill", format!("members {laggards:?}"), || {
            let _down = cluster.kill(&Process::of(laggards));
            outgrow_retention(context)
        })?;
    } else {
        outgrow_retention(context)?;
        for &newcomer in laggards {
            recorder.injecting("AddMember", newcomer.to_string(), || {
                let mut add = target.command(&["member", "add", &newcomer.to_string(), "--no-start"]);
                context.change_members(&mut add, |members| members.contains(&newcomer));
                cluster.run_newcomer(newcomer)
            })?;
            stores_down.push(cluster.kill(&[Process::Store(newcomer)]));
        }
    }
    let all_vote = || target.status().is_ok_and(|status| status.members.iter().all(|member| member.voter));
    ensure!(wait_until(HEALTH_PATIENCE, Duration::from_millis(50), all_vote), "{:?}", target.status());
    Ok(stores_down)
}

/// The leaver is switched off as soon as the command says that it is out.
fn remove(cluster: &Cluster, context: &Context, leaver: Member) {
    let processes = Process::of(&[leaver]);
    cluster.supervisor.excuse(&processes, true);
    context.recorder.injecting("RemoveMember", leaver.to_string(), || {
        let mut remove = Command::new(&context.target.synod);
        remove.args(["member", "remove", &leaver.to_string(), "--config"]).arg(cluster.admin_config());
        if context.change_members(&mut remove, |members| !members.contains(&leaver)) {
            context.target.members.write().remove(&leaver);
            cluster.supervisor.stop(&processes, libc::SIGKILL);
        }
    });
}
