//! Outages in which every process runs and the primary keeps its lease, so that only status can tell of them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use synod_cluster::{Knob, Process};

use super::Stage;
use crate::dialect::{self, LongSchemaChange};
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::session::Session;
use crate::workload::{Context, Mix};

const OUTAGE: Duration = Duration::from_secs(8);
/// The table is doubled until it takes as long as [`OUTAGE`] to alter, but not beyond this many rows.
const MOST_ROWS: u64 = 16_000_000;
/// The error of a schema change that has held up writes for that long.
const UNDONE: u16 = 1969;

/// Stalls the disks of all log nodes, and also runs a long schema change if the engine has one.
pub fn held_up(stage: &Stage) -> Result<Summary> {
    let mut summary = stage.trial("held-up-disks", Mix::Probes, |cluster, context| {
        let logs: Vec<Process> = context.target.member_list().into_iter().map(Process::Log).collect();
        context.recorder.injecting("SlowDisk", format!("{logs:?}"), || {
            let _slow = cluster.turn(&logs, Knob::SyncDelayMs, OUTAGE.as_millis() as i32)?;
            sleep(OUTAGE);
            Ok(())
        })
    })?;
    if let Some(sql) = dialect::of(stage.rig.setup.engine).long_schema_change() {
        summary
            .absorb(&stage.trial("held-up-schema", Mix::Probes, |_, context| alter_for_long(context, &sql))?);
    }
    ensure!(summary.verdicts.0.contains_key(&Promise::Status), "status was never asked during an outage");
    Ok(summary)
}

fn alter_for_long(context: &Context, sql: &LongSchemaChange) -> Result<()> {
    let Context { target, recorder, .. } = context;
    let mut session = Session::open(target, None, Duration::from_secs(600))?;
    for statement in (sql.prepare)(&target.database) {
        session.query(&statement)?;
    }
    let (mut rows, step) = (0, 100_000);
    loop {
        for first in (rows..2 * rows.max(step)).step_by(step as usize) {
            rows = first + step;
            session.query(&(sql.fill)(first, rows - 1))?;
        }
        context.demand_health();
        let began = recorder.now();
        let result = recorder.injecting("Alter", format!("{rows} rows"), || session.query(sql.change));
        let has_lasted = Duration::from_micros(recorder.now() - began) >= OUTAGE;
        if !has_lasted || result.as_ref().is_err_and(|failure| failure.code() != Some(UNDONE)) {
            result?;
        }
        if has_lasted {
            return Ok(());
        }
        ensure!(rows < MOST_ROWS, "no schema change takes {OUTAGE:?}");
    }
}
