//! The longest gap in acknowledged writes when the primary fails at the peak rate.
//!
//! Two witnesses measure it through the router: `synod load`, over all its sessions, and two sessions of the harness's
//! own. The longer gap counts.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use synod_cluster::network::{Condition, Rule};
use synod_cluster::{Cluster, Process};

use super::load::beside_load;
use super::{LEASE, Stage, primary};
use crate::history::longest_gap;
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::{Context, Mix};

/// Each trial leaves a quarter of a million payments, so a new cluster now and then keeps the disk small.
const TRIALS_PER_CLUSTER: usize = 5;
const OUTAGE: Duration = Duration::from_secs(2);

/// How the primary fails.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Failure {
    /// SIGKILL, of the whole member, its store and its log node in turn.
    Crash,
    /// SIGSTOP, likewise.
    Freeze,
    /// Cut from its peers and the router, from its peers alone, and deaf to its peers, in turn.
    CutOff,
}

/// Runs the trials, and prints each gap and the worst.
pub fn failover(stage: &Stage, failures: &[Failure], trials: usize) -> Result<Summary> {
    let (mut summary, mut table) = (Summary::default(), String::new());
    for &failure in failures {
        let mut gaps = Vec::new();
        for first in (0..trials).step_by(TRIALS_PER_CLUSTER) {
            let name = format!("failover-{failure:?}-{first}").to_lowercase();
            summary.absorb(&stage.trial(&name, Mix::Probes, |cluster, context| {
                for trial in (first..trials).take(TRIALS_PER_CLUSTER).take_while(|_| context.demand_health())
                {
                    gaps.push(measure(stage, cluster, context, failure, trial)?.as_millis());
                }
                Ok(())
            })?);
        }
        table += &format!("{failure:?}: worst gap {} ms, of {gaps:?}\n", gaps.iter().max().unwrap_or(&0));
    }
    print!("{table}");
    Ok(summary)
}

fn measure(
    stage: &Stage,
    cluster: &Cluster,
    context: &Context,
    failure: Failure,
    trial: usize,
) -> Result<Duration> {
    let recorder = &context.recorder;
    let (report, span) = beside_load(context, stage.rate, || {
        let member = primary(context)?;
        let (whole, peers) = (Process::of(&[member]), cluster.all_but(&[member]));
        let processes = [&whole[..], &whole[1..], &whole[..1]][trial % 3];
        let links = match trial % 3 {
            0 => Rule::both_ways(&whole, &[peers, vec![Process::Router]].concat(), Condition::Cut),
            1 => Rule::both_ways(&whole, &peers, Condition::Cut),
            _ => vec![Rule { from: peers, to: whole.clone(), condition: Condition::Cut }],
        };
        let began = recorder.now();
        recorder.injecting(
            &format!("{failure:?}"),
            format!("member {member}, variant {}", trial % 3),
            || {
                let _fault = match failure {
                    Failure::Crash => cluster.kill(processes),
                    Failure::Freeze => cluster.freeze(processes),
                    Failure::CutOff => cluster.impose(links)?,
                };
                sleep(OUTAGE);
                context.demand_write();
                anyhow::Ok(())
            },
        )?;
        Ok(recorder.since(began))
    })?;
    let probed = Duration::from_micros(longest_gap(&recorder.history().acknowledged(), span));
    let loaded = Duration::from_secs_f64(report.longest_gap_ms / 1e3);
    recorder.say(&format!("trial {trial}: gaps of {probed:?} for the probes and {loaded:?} for the load"));
    let gap = probed.max(loaded);
    recorder.require(Promise::Failover, gap <= LEASE, || {
        format!("{failure:?} trial {trial} stopped writes for {gap:?}")
    });
    Ok(gap)
}
