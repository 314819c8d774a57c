//! A crashed primary returns with thousands of unagreed transactions in its binlog, while another member is still
//! catching up and writes continue.
//!
//! Six thousand sessions each have a transaction open. The primary is cut off from its peers, all of them commit, and
//! it is killed before its lease runs out.
//!
//! MariaDB commits nothing before it is chosen, so it has no count of discarded transactions to give. There the lookups
//! of their IDs must show that as many were lost.

use std::collections::{HashMap, HashSet};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use synod_cluster::network::{Condition, Rule};
use synod_cluster::{Cluster, Knob, Process, Undo, wait_until};

use super::load::beside_load;
use super::pipeline::{Pipeline, prepare_many};
use super::{LEASE, Stage, primary};
use crate::history::{Answer, Key, Member, Outcome, Read, Row, Table};
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::session::Session;
use crate::workload::{Context, HEALTH_PATIENCE, Mix, schema};

const SESSIONS: usize = 6000;
const LEAST_UNAGREED: u64 = 5000;
/// How long the other member is down first.
const LAG: Duration = Duration::from_secs(12);

/// Plays it twice. First the store returns undisturbed, and must say how many it discarded. Then it is killed at its
/// first disk operation, then at its second, and so on until it serves, which includes each step of discarding.
pub fn returning_primary(stage: &Stage) -> Result<Summary> {
    let stage = stage.with_sessions(SESSIONS);
    let play = |killed_again| {
        move |cluster: &Cluster, context: &Context| {
            let old = primary(context)?;
            let pipelines = prepare_many(context, old, SESSIONS)?;
            let play = || crash_and_return(cluster, context, old, pipelines, killed_again);
            beside_load(context, stage.rate, play).map(drop)
        }
    };
    let mut summary = stage.trial("returning", Mix::Full, play(false))?;
    summary.absorb(&stage.trial("returning-killed-again", Mix::Full, play(true))?);
    Ok(summary)
}

fn crash_and_return(
    cluster: &Cluster,
    context: &Context,
    old: Member,
    pipelines: Vec<Pipeline>,
    killed_again: bool,
) -> Result<()> {
    let recorder = &context.recorder;
    let doomed: Vec<Key> = pipelines.iter().map(|pipeline| pipeline.first().writes[0].0).collect();
    let ids: Vec<String> = pipelines.iter().filter_map(|pipeline| pipeline.first().id.clone()).collect();
    let laggard = old % context.target.member_list().len() as Member + 1;
    let laggard_at = recorder.highest_acknowledged();
    // Its log node is back just in time to make a majority. Its store starts only when the old primary returns.
    let laggard_store_down = cluster.kill(&[Process::Store(laggard)]);
    recorder.injecting("Kill", format!("member {laggard}"), || {
        let _down = cluster.kill(&[Process::Log(laggard)]);
        sleep(LAG);
    });

    let store = Process::Store(old);
    let said_before = cluster.supervisor.output(store).len();
    let _excused = killed_again.then(|| cluster.excuse(&[store]));
    let store_down = recorder.injecting("CrashWithUnagreed", format!("member {old}"), || {
        let _down = crash_with_unagreed(cluster, old, pipelines)?;
        context.demand_write();
        anyhow::Ok(cluster.kill(&[store]))
    })?;
    let lag = recorder.highest_acknowledged() - laggard_at;
    recorder.say(&format!("member {old} returns, while member {laggard} starts {lag} transactions behind"));
    drop(laggard_store_down);

    let serves = || read_if_serving(context, old, &doomed);
    if killed_again {
        let kill = || kill_at_each_operation(cluster, store, store_down, serves);
        let kills = recorder.injecting("CrashInDiskOperation", format!("{store:?}"), kill)?;
        recorder.say(&format!("its store was killed in {kills} successive disk operations before it served"));
    } else {
        drop(store_down);
        let served = wait_until(HEALTH_PATIENCE, Duration::from_millis(2), serves);
        recorder.require(Promise::Recovers, served, || format!("member {old} never served again"));
    }

    let said = context.dialect().discarded_counts(&cluster.supervisor.output(store)[said_before..]);
    let discarded = said.unwrap_or_else(|| vec![count_aborted(context, &ids)]);
    recorder.say(&format!("its store reports discarding {discarded:?}"));
    let enough = discarded.iter().any(|&count| count >= LEAST_UNAGREED);
    recorder.require(Promise::Refused, enough, || format!("it reports discarding only {discarded:?}"));
    Ok(())
}

/// Returns what holds the crashed member down.
fn crash_with_unagreed<'a>(
    cluster: &'a Cluster,
    member: Member,
    mut pipelines: Vec<Pipeline>,
) -> Result<Undo<'a>> {
    let links = |condition| Rule::both_ways(&Process::of(&[member]), &cluster.all_but(&[member]), condition);
    let _cut = cluster.impose(links(Condition::Cut))?;
    pipelines.iter_mut().try_for_each(Pipeline::send_commit)?;
    sleep(LEASE / 4);
    let down = cluster.kill(&Process::of(&[member]));
    pipelines.into_iter().for_each(|pipeline| drop(pipeline.collect(Answer::Unknown)));
    // What is still on its way to the peers dies with the machine.
    let _reset = cluster.impose(links(Condition::Reset))?;
    sleep(LEASE);
    Ok(down)
}

fn kill_at_each_operation(
    cluster: &Cluster,
    store: Process,
    down: Undo,
    serves: impl Fn() -> bool,
) -> Result<u64> {
    let (mut down, first_exit, mut kills) = (Some(down), cluster.supervisor.exits(store), 0);
    loop {
        let _armed = cluster.turn(&[store], Knob::OperationsLeft, kills as i32 + 1)?;
        drop(down.take());
        let died = || cluster.supervisor.exits(store) > first_exit + kills;
        wait_until(HEALTH_PATIENCE, Duration::from_millis(2), || died() || serves());
        if !died() {
            return Ok(kills);
        }
        kills += 1;
    }
}

/// Records the member's very first answer about the doomed rows, if it gives one.
fn read_if_serving(context: &Context, member: Member, doomed: &[Key]) -> bool {
    let began = context.recorder.now();
    let Ok(mut session) = Session::open(&context.target, Some(member), LEASE) else { return false };
    let Ok(position) = schema::begin_local_snapshot(context, &mut session) else { return false };
    let filter = format!("WHERE id BETWEEN {} AND {}", doomed[0].1, doomed[doomed.len() - 1].1);
    let Ok(found) = schema::select(context, &mut session, Table::Payments, &filter) else { return false };
    let found: HashMap<Key, Row> = found.into_iter().collect();
    let row = |key: &Key| (*key, found.get(key).copied());
    let (span, rows) = (context.recorder.since(began), doomed.iter().map(row).collect());
    context.recorder.history().reads.push(Read {
        member: Some(member),
        span,
        strong: false,
        minimum: 0,
        position,
        is_lower_bound: !context.behaviour().has_exact_positions,
        upper_bound: None,
        rows,
    });
    true
}

/// How many of the transactions got no answer, and are called aborted once the cluster is well.
fn count_aborted(context: &Context, ids: &[String]) -> u64 {
    if context.demand_health() {
        context.settle(ids);
    }
    let history = context.recorder.history();
    let unanswered = history.transactions.iter().filter(|it| it.answer == Answer::Unknown);
    let unanswered: HashSet<&String> = unanswered.filter_map(|it| it.id.as_ref()).collect();
    let aborted = history.lookups.iter().filter(|lookup| lookup.outcome == Outcome::Aborted);
    let aborted: HashSet<&String> = aborted.map(|lookup| &lookup.id).collect();
    ids.iter().filter(|id| unanswered.contains(id) && aborted.contains(id)).count() as u64
}
