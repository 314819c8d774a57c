//! The store's metrics and health endpoints.

use std::sync::Arc;
use std::time::Instant;

use synod_config::Config;
use synod_telemetry::{Counter, Endpoints, Health, Histogram, Metrics};

use crate::state::State;
use crate::{Dispute, Engine, Role, Verdict};

/// What is counted as it happens.
#[derive(Clone)]
pub(crate) struct Counters {
    pub commit_time: Histogram,
    pub batch_size: Histogram,
    pub promotions: Counter,
    pub refused: Counter,
    pub discarded: Counter,
    pub paced: Counter,
    pub damage: Counter,
    pub rebuilds: Counter,
    pub scrubs: Counter,
    pub compared: Counter,
}

impl Counters {
    pub fn new(metrics: &Metrics) -> Self {
        let counter = |name, help| metrics.counter(&format!("synod_store_{name}_total"), help);
        Self {
            commit_time: metrics
                .durations("synod_store_commit_seconds", "Time from sending a commit to its being chosen"),
            batch_size: metrics.sizes("synod_store_batch_transactions", "Transactions in a batch sent"),
            promotions: counter("promotions", "Times this store became the primary"),
            refused: counter("refused_transactions", "Commits in flight that a later epoch refused"),
            discarded: counter("discarded_transactions", "Unagreed transactions cut from the binlog"),
            paced: counter("paced", "Times commits were held back because no replica kept up"),
            damage: counter("damage", "Times the rows or the binlog were found damaged or diverged"),
            rebuilds: counter("rebuilds", "Checkpoints fetched from peers and installed"),
            scrubs: counter("scrubs", "Complete passes over the rows at rest"),
            compared: counter("compared_bytes", "Rows that this store, as primary, had the members compare"),
        }
    }
}

/// Registers what is read off the state at each scrape, and the health checks.
pub(crate) fn endpoints<E: Engine>(metrics: Metrics, config: &Config, state: &Arc<State<E>>) -> Endpoints {
    let show = |name: &str, help, read: fn(&State<E>) -> u64| {
        let state = state.clone();
        metrics.computed(&format!("synod_store_{name}"), help, move || read(&state) as f64);
    };
    show("applied_position", "The last position applied", |state| state.engine().position().0);
    show("written_position", "The last position in the engine", |state| state.engine().written().0);
    show("flushed_position", "The last position in the engine's files", |state| state.engine().flushed().0);
    show("lag_transactions", "Chosen and not yet applied", |state| state.lag.lock().meter.left());
    show("lag_seconds", "How long the oldest of those has been chosen", |state| {
        state.lag.lock().time.unwrap_or_default().as_secs()
    });
    show(
        "writes_held_seconds",
        "On the primary: how long commits have waited with none completing",
        |state| state.flow.lock().holdup.map_or(0, |holdup| holdup.ms / 1000),
    );
    show("lacks_successor", "1 on a primary from which no member could take over", |state| {
        lacks_successor(state).into()
    });
    show("unreadable_tables", "Tables on which reads are known to fail", |state| {
        state.engine().report().unreadable_tables.len() as u64
    });
    show("primary", "1 on the primary", |state| (state.role() == Role::Primary).into());
    show("recovering", "1 while nothing is served", |state| (state.role() == Role::Recovering).into());
    show("rebuild_bytes_left", "What remains of a checkpoint being fetched", |state| {
        state.rebuild.lock().as_ref().map_or(0, |rebuild| rebuild.meter.left())
    });
    show("differences", "Tables in which members are known to differ", |state| {
        state.comparison.status().findings.len() as u64
    });
    show("kept_folders", "Folders of rows that were set aside, and wait for the operator", |state| {
        state.kept.lock().len() as u64
    });
    show("comparison_passes", "Times that all voters have compared all their rows", |state| {
        state.comparison.status().passes
    });
    show("comparison_age_seconds", "Time since the last of those ended, or the first began", |state| {
        state.comparison.age().as_secs()
    });
    let interval = config.store.compare_interval.as_secs_f64();
    metrics.computed("synod_store_comparison_interval_seconds", "`store.compare_interval`", move || interval);
    show("mismatch_position", "The record that this store cannot apply, or 0", |state| {
        state.mismatch().map_or(0, |mismatch| mismatch.position.0)
    });
    show("disputed_position", "A record on which it is not settled who is wrong, or 0", |state| {
        state.find_dispute(|it| !it.is_settled()).map_or(0, |dispute| dispute.mismatch.position.0)
    });
    show(
        "deadlocked_position",
        "A record that no majority can apply, so that writes are refused, or 0",
        |state| {
            state
                .find_dispute(|it| it.verdict == Verdict::Deadlocked)
                .map_or(0, |dispute| dispute.mismatch.position.0)
        },
    );
    let measured = state.clone();
    metrics.computed(
        "synod_store_disk_pending_bytes",
        "Free disk space that counts as used: the next flush and compaction will take it",
        move || measured.pressure.lock().disk.map_or(0.0, |disk| disk.pending as f64),
    );
    let (of_primary, in_all) = (state.clone(), state.clone());
    metrics.computed(
        "synod_store_write_headroom_bytes",
        "On the primary: what its disk and the log's disks can still take; at 0 writes are refused",
        move || of_primary.pressure.lock().headroom.map_or(f64::NAN, |headroom| headroom.bytes() as f64),
    );
    metrics.computed(
        "synod_store_throttled_seconds_total",
        "Time for which commits were held back because a disk is nearly full",
        move || in_all.pressure.lock().slowed_for.as_secs_f64(),
    );

    let on_state = |check: fn(&State<E>) -> Health| {
        let state = state.clone();
        move || undisputed(&state).and_then(|()| check(&state))
    };
    Endpoints::new(metrics)
        .check("/health", on_state(serving))
        .check("/health/primary", on_state(primary))
        .check("/health/replica", on_state(fresh_replica))
}

/// Fails on a store that has stopped at a record, and on all while no majority can apply one.
fn undisputed<E: Engine>(state: &State<E>) -> Result<(), String> {
    let own = state.mismatch();
    let is_own = |dispute: &Dispute| own.as_ref().is_some_and(|mismatch| dispute.is_about(mismatch));
    match state.find_dispute(|it| it.verdict == Verdict::Deadlocked || is_own(it)) {
        Some(dispute) => Err(format!("{dispute}; `synod status` says why, and what to do")),
        None => Ok(()),
    }
}

fn lacks_successor<E: Engine>(state: &State<E>) -> bool {
    state.role() == Role::Primary && state.lag.lock().lacks_successor
}

/// What is wrong with a store that serves, if anything is.
fn trouble<E: Engine>(state: &State<E>) -> Option<String> {
    if let Some(holdup) = state.flow.lock().holdup {
        return Some(holdup.to_string());
    }
    let mut report = state.engine().report();
    if report.refuses_logins {
        return Some("it refuses logins".into());
    }
    if let Some((table, why)) = report.unreadable_tables.pop_first() {
        return Some(format!("table {table} cannot be read: {why}"));
    }
    lacks_successor(state).then(|| "no other member could take over".into())
}

fn serving<E: Engine>(state: &State<E>) -> Health {
    match (state.role(), trouble(state)) {
        (Role::Recovering, _) => Err("recovering".into()),
        (role, Some(trouble)) => Err(format!("{role}, but {trouble}")),
        (Role::Replica, None) if !state.lag.lock().has_primary => {
            Err("a stale replica: it hears from no primary".into())
        }
        (role, None) => Ok(role.to_string()),
    }
}

/// A load balancer asks this, and has nowhere better to send writes. So a primary passes even when it is in trouble,
/// unless it may have a successor.
fn primary<E: Engine>(state: &State<E>) -> Health {
    let is_doubtful = state.flow.lock().doubtful_from.is_some_and(|from| from <= Instant::now());
    match (state.role(), trouble(state)) {
        (Role::Primary, _) if is_doubtful => {
            Err("its log node does not answer, so its lease may be over".into())
        }
        (Role::Primary, Some(trouble)) => Ok(format!("primary, but {trouble}")),
        (Role::Primary, None) => Ok("primary".into()),
        (role, _) => Err(role.to_string()),
    }
}

fn fresh_replica<E: Engine>(state: &State<E>) -> Health {
    if state.role() != Role::Replica {
        return Err(state.role().to_string());
    }
    serving(state)?;
    let lag = state.lag.lock();
    match lag.time {
        _ if lag.is_fresh => Ok("a fresh replica".into()),
        Some(time) if !time.is_zero() => Err(format!("a stale replica: {:.1} s behind", time.as_secs_f64())),
        _ => Err("a stale replica: it hears from no primary".into()),
    }
}
