//! Trouble that must not cost the lease: one packet in a hundred is lost on every link between members, and every few
//! seconds something stalls for 300 ms.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use synod_cluster::network::{Condition, Rule};
use synod_cluster::{Cluster, Knob, Process};

use super::load::beside_load;
use super::{Stage, primary};
use crate::history::Member;
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::{Context, Mix};

const STALL: Duration = Duration::from_millis(300);

/// Requires the epoch to stay the same for `duration`.
pub fn steady(stage: &Stage, duration: Duration) -> Result<Summary> {
    stage.trial("steady", Mix::Probes, |cluster, context| {
        let members = context.target.member_list();
        let lossy = |&member: &Member| Rule {
            from: Process::of(&[member]),
            to: cluster.all_but(&[member]),
            condition: Condition::Loss(1),
        };
        let disturb = || {
            let _loss = cluster.impose(members.iter().map(lossy).collect())?;
            let (began, mut rng) = (Instant::now(), StdRng::seed_from_u64(0));
            let mut epoch = context.target.status()?.epoch;
            while began.elapsed() < duration {
                let what = stall(cluster, context, &mut rng)?;
                sleep(Duration::from_millis(rng.random_range(2000..6000)));
                let before = std::mem::replace(&mut epoch, context.target.status()?.epoch);
                context.recorder.require(Promise::Steady, epoch == before, || {
                    format!("epoch {epoch} began after {what}")
                });
            }
            Ok(())
        };
        beside_load(context, stage.rate, disturb).map(drop)
    })
}

/// Freezes something, or slows its disk, and says what.
fn stall(cluster: &Cluster, context: &Context, rng: &mut StdRng) -> Result<String> {
    let primary = primary(context)?;
    let victims = match rng.random_range(0..5) {
        0 => vec![Process::Store(primary)],
        1 => vec![Process::Log(primary)],
        2 => Process::of(&[primary]),
        3 => cluster.all_but(&[primary]),
        _ => cluster.all_but(&[]),
    };
    let of_disk = rng.random_bool(0.3);
    let (kind, detail) = (if of_disk { "SlowDisk" } else { "Freeze" }, format!("{victims:?} for {STALL:?}"));
    context.recorder.injecting(kind, detail.clone(), || {
        let _stall = if of_disk {
            cluster.turn(&victims, Knob::SyncDelayMs, STALL.as_millis() as i32)?
        } else {
            cluster.freeze(&victims)
        };
        // A slow disk must stall one fsync, and not the next as well.
        sleep(if of_disk { STALL / 2 } else { STALL });
        Ok(format!("{kind} {detail}"))
    })
}
