//! Outages in which every process runs and the primary keeps its lease, so that only status can tell of them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use synod_cluster::{Engine, Knob, Process};

use super::Stage;
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::session::Session;
use crate::workload::{Context, Mix};

const OUTAGE: Duration = Duration::from_secs(8);
/// The table is doubled until it takes as long as [`OUTAGE`] to alter, but not beyond this many rows.
const MOST_ROWS: u64 = 16_000_000;

/// Stalls the disks of all log nodes, and on MariaDB also runs a long schema change.
pub fn held_up(stage: &Stage) -> Result<Summary> {
    let mut summary = stage.trial("held-up-disks", Mix::Probes, |cluster, context| {
        let logs: Vec<Process> = context.target.member_list().into_iter().map(Process::Log).collect();
        context.recorder.injecting("SlowDisk", format!("{logs:?}"), || {
            let _slow = cluster.turn(&logs, Knob::SyncDelayMs, OUTAGE.as_millis() as i32)?;
            sleep(OUTAGE);
            Ok(())
        })
    })?;
    if stage.rig.setup.engine == Engine::MariaDb {
        summary.absorb(&stage.trial("held-up-schema", Mix::Probes, |_, context| alter_for_long(context))?);
    }
    ensure!(summary.verdicts.0.contains_key(&Promise::Status), "status was never asked during an outage");
    Ok(summary)
}

fn alter_for_long(context: &Context) -> Result<()> {
    let Context { target, recorder, .. } = context;
    let mut session = Session::open(target, None, Duration::from_secs(600))?;
    session.query(&format!("USE {}; SET max_statement_time = 600", target.database))?;
    session.query("CREATE TABLE big (id BIGINT PRIMARY KEY, memo VARCHAR(64), KEY (memo))")?;
    let (mut rows, step) = (0, 100_000);
    loop {
        for first in (rows..2 * rows.max(step)).step_by(step as usize) {
            rows = first + step;
            session
                .query(&format!("INSERT INTO big SELECT seq, MD5(seq) FROM seq_{first}_to_{}", rows - 1))?;
        }
        context.demand_health();
        let began = recorder.now();
        recorder.injecting("Alter", format!("{rows} rows"), || {
            session.query("ALTER TABLE big FORCE, ALGORITHM = COPY")
        })?;
        if Duration::from_micros(recorder.now() - began) >= OUTAGE {
            return Ok(());
        }
        ensure!(rows < MOST_ROWS, "no schema change takes {OUTAGE:?}");
    }
}
