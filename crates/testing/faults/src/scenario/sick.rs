//! Members that are alive, and slow.
//!
//! A sick primary must hand over. Trouble that another primary would have too must cause no failover, and a slow
//! follower must not hold one up. Each case gets a cluster of its own.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use synod_cluster::command::finish;
use synod_cluster::network::{Condition, Rule};
use synod_cluster::{Cluster, Knob, Process};

use super::load::beside_load;
use super::{LEASE, Stage, primary};
use crate::history::{Member, Span, longest_gap};
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::{COMMAND_PATIENCE, Context, Mix};

/// The rate must be back to nine tenths after this many lease periods.
const RECOVERY_PERIODS: u32 = 3;
/// A thousand connections can keep up the rate at a terrible latency, so the median may not grow by more than this.
const ADDED_LATENCY: Duration = Duration::from_millis(25);
/// How long the new primary must then stay.
const SETTLED: Duration = Duration::from_secs(5);
/// How long a control lasts.
const CONTROL: Duration = Duration::from_secs(12);
/// One sync of a disk that is capped at 20 operations a second: if a sync is one operation, and if it is eight, as
/// on a journaling file system.
const CAPPED_SYNCS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(400)];
/// Of three members the slow one is in every majority that is left, so a failover waits for these syncs of its: the
/// one under way, two for its promise, one for the epoch record, and two for the first commit.
const UNAVOIDABLE_SYNCS: u32 = 6;
/// For how long a starved process stands still, and then runs.
const STARVATION: [Duration; 2] = [Duration::from_millis(300), Duration::from_millis(20)];
/// The same for a process that has a twentieth of a core, in the periods by which Linux enforces a quota.
const QUOTA: [Duration; 2] = [Duration::from_millis(95), Duration::from_millis(5)];
const NEIGHBOURS: usize = 32;

/// What is wrong with a member.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Sickness {
    /// All that it sends to its peers is 200 ms late.
    Delay200,
    /// The same, by 400 ms.
    Delay400,
    /// A tenth of the packets to and from its peers is lost.
    Loss,
    /// A tenth of the packets that it sends to its peers is lost.
    LossOutward,
    /// It hears nothing from one other member.
    DeafToOne,
    /// Its link to its peers carries 2 Mbit/s each way.
    ThinLink,
    /// Its store runs for 20 ms in every 320.
    StarvedStore,
    /// Its log node does.
    StarvedLog,
    /// Both do.
    Starved,
    /// Both run for 5 ms in every 100, as under a small quota.
    Throttled,
    /// Both share one core with 32 busy threads.
    Crowded,
    /// Each of its log node's syncs takes 400 ms.
    SlowLogDisk,
    /// Each of its store's does.
    SlowStoreDisk,
    /// Each of its store's takes 150 ms.
    StoreDisk150,
    /// Its log node's syncs take 15 s, which is longer than the trial.
    StuckLogDisk,
    /// Its store's do.
    StuckStoreDisk,
}

/// Whose sickness is no reason for a failover.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Control {
    /// Every member has it.
    Everybody,
    /// One follower has it.
    Follower,
    /// The primary has it, but so many followers are down that the others are no majority.
    NoHealthyMajority,
}

/// Makes the primary sick in each of these ways, and requires another member to take over.
pub fn sick_primary(stage: &Stage, sicknesses: &[Sickness]) -> Result<Summary> {
    let mut summary = Summary::default();
    for &sickness in sicknesses {
        summary.absorb(&trial(stage, "sick-primary", sickness, |cluster, context| {
            let (member, before) = (primary(context)?, median_latency(context, 2 * LEASE));
            afflict(cluster, context, &[member], sickness, || {
                require_recovery(stage, context, sickness, before);
                require_handover(cluster, context, sickness, member)
            })
        })?);
    }
    Ok(summary)
}

/// Requires the epoch to stay the same, in each pairing of a control and a sickness.
pub fn no_better_primary(stage: &Stage, controls: &[Control], sicknesses: &[Sickness]) -> Result<Summary> {
    let mut summary = Summary::default();
    for (&control, &sickness) in controls.iter().flat_map(|it| sicknesses.iter().map(move |how| (it, how))) {
        summary.absorb(&trial(stage, &format!("{control:?}"), sickness, |cluster, context| {
            let (member, followers) = primary_and_followers(context)?;
            let (victims, dead) = match control {
                Control::Everybody => (context.target.member_list(), &[][..]),
                Control::Follower => (vec![followers[0]], &[][..]),
                Control::NoHealthyMajority => (vec![member], &followers[..followers.len() / 2]),
            };
            let _dead = cluster.kill(&Process::of(dead));
            require_same_epoch(context, &format!("{control:?} with {sickness:?}"), || {
                afflict(cluster, context, &victims, sickness, || wait(CONTROL))
            })
        })?);
    }
    Ok(summary)
}

/// Requires the epoch to stay the same while 2,000 connections pay as fast as they can, beside large transactions
/// and scans.
pub fn overload(stage: &Stage) -> Result<Summary> {
    stage.trial("overload", Mix::Probes, |_, context| {
        let words = format!(
            "load --quiet --router --database {} --rate max --connections 2000 --accounts 100000 \
             --payment double-entry --large-transactions 20000 --scans --duration {}s",
            context.target.database,
            2 * CONTROL.as_secs()
        );
        let mut load = context.target.command(&words.split(' ').collect::<Vec<_>>());
        require_same_epoch(context, "overload", || {
            let report = finish(&mut load, 3 * COMMAND_PATIENCE)?.into_result()?;
            context.recorder.say(&report);
            Ok(())
        })
    })
}

/// The same while each member shares a core with two busy threads, and all payments are small.
pub fn crowded_overload(stage: &Stage) -> Result<Summary> {
    stage.trial("crowded-overload", Mix::Probes, |cluster, context| {
        let _crowds = Vec::from_iter(context.target.member_list().into_iter().map(|it| cluster.crowd(it, 2)));
        let words = format!(
            "load --quiet --router --database {} --rate max --connections 2000 --accounts 50000 --skew uniform --duration 30s",
            context.target.database
        );
        let mut load = context.target.command(&words.split(' ').collect::<Vec<_>>());
        require_same_epoch(context, "overload on crowded cores", || {
            context.recorder.say(&finish(&mut load, 3 * COMMAND_PATIENCE)?.into_result()?);
            Ok(())
        })
    })
}

/// Kills the primary while one follower's disk is capped at 20 operations a second.
pub fn slow_follower(stage: &Stage) -> Result<Summary> {
    let mut summary = Summary::default();
    for (sync, index) in CAPPED_SYNCS.into_iter().flat_map(|sync| [(sync, 0), (sync, 1)]) {
        let is_needed = stage.rig.setup.members == 3 && sync > CAPPED_SYNCS[0];
        let limit = if is_needed { LEASE + UNAVOIDABLE_SYNCS * sync } else { LEASE };
        let name = format!("slow-follower-{}ms-{index}", sync.as_millis());
        summary.absorb(&stage.trial(&name, Mix::Probes, |cluster, context| {
            let recorder = &context.recorder;
            let (_, span) = beside_load(context, stage.rate, || {
                let (member, followers) = primary_and_followers(context)?;
                let slow = Process::of(&[followers[index]]);
                let _slow = cluster.turn(&slow, Knob::SyncDelayMs, sync.as_millis() as i32)?;
                sleep(3 * LEASE);
                let began = recorder.now();
                let _dead = cluster.kill(&Process::of(&[member]));
                context.demand_write();
                Ok(recorder.since(began))
            })?;
            let gap = Duration::from_micros(longest_gap(&recorder.history().acknowledged(), span));
            recorder.say(&format!("{name}: a gap of {gap:?}, where {limit:?} is allowed"));
            recorder
                .require(Promise::Failover, gap <= limit, || format!("{name} stopped writes for {gap:?}"));
            Ok(())
        })?);
    }
    Ok(summary)
}

/// Plays under the load. Only the relay can delay, and only the packet filter really loses packets.
fn trial(
    stage: &Stage,
    name: &str,
    sickness: Sickness,
    play: impl FnOnce(&Cluster, &Context) -> Result<()>,
) -> Result<Summary> {
    let mut stage = stage.clone();
    stage.rig.packets = !matches!(sickness, Sickness::Delay200 | Sickness::Delay400);
    stage.trial(&format!("{name}-{sickness:?}").to_lowercase(), Mix::Probes, |cluster, context| {
        beside_load(context, stage.rate, || play(cluster, context)).map(drop)
    })
}

/// Keeps `members` sick for as long as `watch` runs.
fn afflict(
    cluster: &Cluster,
    context: &Context,
    members: &[Member],
    sickness: Sickness,
    watch: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let each = |process: fn(Member) -> Process| members.iter().copied().map(process).collect::<Vec<_>>();
    let (logs, stores) = (each(Process::Log), each(Process::Store));
    // If everybody is sick, spoiling what each member sends spoils every link once.
    let is_everybody = cluster.all_but(members).is_empty();
    let links = |condition, inward: bool| {
        let of = |&member: &Member| {
            let rules = Rule::both_ways(&Process::of(&[member]), &cluster.all_but(&[member]), condition);
            rules.into_iter().take(if inward && !is_everybody { 2 } else { 1 })
        };
        cluster.impose(members.iter().flat_map(of).collect())
    };
    context.recorder.injecting(&format!("{sickness:?}"), format!("members {members:?}"), || {
        let _fault = match sickness {
            Sickness::Delay200 => links(Condition::Latency(Duration::from_millis(200)), false)?,
            Sickness::Delay400 => links(Condition::Latency(Duration::from_millis(400)), false)?,
            Sickness::Loss => links(Condition::Loss(10), true)?,
            Sickness::LossOutward => links(Condition::Loss(10), false)?,
            Sickness::DeafToOne => {
                cluster.impose(members.iter().map(|&member| deafen(context, member)).collect())?
            }
            Sickness::ThinLink => links(Condition::Bandwidth { kbit_s: 2000 }, true)?,
            Sickness::StarvedStore => return starve(cluster, &stores, STARVATION, watch),
            Sickness::StarvedLog => return starve(cluster, &logs, STARVATION, watch),
            Sickness::Starved => return starve(cluster, &Process::of(members), STARVATION, watch),
            Sickness::Throttled => return starve(cluster, &Process::of(members), QUOTA, watch),
            Sickness::Crowded => {
                let _crowds: Vec<_> =
                    members.iter().map(|&member| cluster.crowd(member, NEIGHBOURS)).collect();
                return watch();
            }
            Sickness::SlowLogDisk => cluster.turn(&logs, Knob::SyncDelayMs, 400)?,
            Sickness::SlowStoreDisk => cluster.turn(&stores, Knob::SyncDelayMs, 400)?,
            Sickness::StoreDisk150 => cluster.turn(&stores, Knob::SyncDelayMs, 150)?,
            Sickness::StuckLogDisk => cluster.turn(&logs, Knob::SyncDelayMs, 15_000)?,
            Sickness::StuckStoreDisk => cluster.turn(&stores, Knob::SyncDelayMs, 15_000)?,
        };
        watch()
    })
}

/// Drops all that the next member sends to `member`.
fn deafen(context: &Context, member: Member) -> Rule {
    let next = member % context.target.member_list().len() as Member + 1;
    Rule { from: Process::of(&[next]), to: Process::of(&[member]), condition: Condition::Cut }
}

fn starve(
    cluster: &Cluster,
    processes: &[Process],
    [still, running]: [Duration; 2],
    watch: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let frozen = cluster.freeze(processes);
                sleep(still);
                drop(frozen);
                sleep(running);
            }
        });
        let watched = watch();
        is_over.store(true, Relaxed);
        watched
    })
}

/// Judges the lease period that follows the time allowed.
fn require_recovery(stage: &Stage, context: &Context, sickness: Sickness, latency_before: Duration) {
    let (recorder, began) = (&context.recorder, Instant::now());
    let grown = (1..=RECOVERY_PERIODS + 1).map(|period| {
        let before = recorder.highest_acknowledged();
        sleep((period * LEASE).saturating_sub(began.elapsed()));
        recorder.highest_acknowledged() - before
    });
    let grown: Vec<_> = grown.collect();
    let latency = median_latency(context, LEASE);
    let figures = format!(
        "{sickness:?}: {grown:?} commits a second, then a median of {latency:?} ({latency_before:?} before)"
    );
    recorder.say(&figures);
    let is_back = grown.last() >= Some(&(stage.rate * 9 / 10)) && latency <= latency_before + ADDED_LATENCY;
    recorder.require(Promise::Handover, is_back, || figures);
}

/// Another member must be the primary and stay it. The status must name the sick one, and so must the metric that
/// the alert rests on.
fn require_handover(cluster: &Cluster, context: &Context, sickness: Sickness, member: Member) -> Result<()> {
    let (recorder, status) = (&context.recorder, context.target.status()?);
    let successor = status.primary.filter(|&primary| primary != member);
    let named: Vec<_> = status.members.iter().filter_map(|it| Some((it.id, it.sick.as_ref()?))).collect();
    recorder.say(&format!("the primary is {:?}, and the status names {named:?}", status.primary));
    recorder.require(Promise::Handover, successor.is_some(), || format!("{sickness:?}: nobody took over"));
    let is_named = named.iter().map(|&(id, _)| id).eq([member]);
    recorder.require(Promise::Handover, is_named, || format!("{sickness:?}: the status names {named:?}"));
    let Some(successor) = successor else { return Ok(()) };
    let series = format!("synod_log_peer_sick{{peer=\"{member}\"}} 1");
    let is_exported = cluster.log_metrics(successor)?.contains(&series);
    recorder.require(Promise::Handover, is_exported, || format!("{sickness:?}: no metric says {series}"));
    require_same_epoch(context, "a handover", || wait(SETTLED))
}

fn require_same_epoch(context: &Context, what: &str, play: impl FnOnce() -> Result<()>) -> Result<()> {
    let before = context.target.status()?.epoch;
    play()?;
    let after = context.target.status()?.epoch;
    context
        .recorder
        .require(Promise::Steady, after == before, || format!("epoch {after} began after {what}"));
    Ok(())
}

/// The median over the harness's own commits that ended within `window`. With none, it is the whole window.
fn median_latency(context: &Context, window: Duration) -> Duration {
    let since = context.recorder.now().saturating_sub(window.as_micros() as u64);
    let mut spans: Vec<Span> = context.recorder.history().acknowledged();
    spans.retain(|span| span.ended >= since);
    spans.sort_by_key(|span| span.ended - span.began);
    spans.get(spans.len() / 2).map_or(window, |span| Duration::from_micros(span.ended - span.began))
}

fn primary_and_followers(context: &Context) -> Result<(Member, Vec<Member>)> {
    let (member, mut followers) = (primary(context)?, context.target.member_list());
    followers.retain(|&other| other != member);
    Ok((member, followers))
}

fn wait(time: Duration) -> Result<()> {
    sleep(time);
    Ok(())
}
