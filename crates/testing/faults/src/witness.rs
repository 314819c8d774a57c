//! Records and checks a cluster that somebody else runs, and hurts.
//!
//! The other party names each fault by appending a line to `faults.txt`, which marks it on the plot, and ends the
//! recording early by creating `stop`. Nothing in either file is ever executed.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use synod_cluster::target::Target;
use synod_cluster::wait_until;

use crate::recorder::Recorder;
use crate::report::{self, Summary};
use crate::trial::prepare_folder;
use crate::workload::{self, Context, Mix};

/// Runs the workload for up to `duration`. By then the cluster must be healed, or about to be.
pub fn witness(target: Target, duration: Duration, dir: &Path) -> Result<Summary> {
    prepare_folder(dir)?;
    for member in target.status()?.members {
        let address = std::net::ToSocketAddrs::to_socket_addrs(&member.sql)?.next();
        target
            .members
            .write()
            .insert(member.id, address.with_context(|| format!("{} has no address", member.sql))?);
    }
    let context = Context::new(Arc::new(target), Arc::new(Recorder::default()));
    let recorder = &context.recorder;
    let finished = workload::record(&context, Mix::Full, 0, || {
        recorder.say(&format!("recording for {duration:?}, or until {} exists", dir.join("stop").display()));
        let mut noted = 0;
        wait_until(duration, Duration::from_millis(50), || {
            for line in
                std::fs::read_to_string(dir.join("faults.txt")).unwrap_or_default().lines().skip(noted)
            {
                let (kind, detail) = line.split_once(' ').unwrap_or((line, ""));
                recorder.injecting(kind, detail.into(), || noted += 1);
            }
            dir.join("stop").exists()
        });
        Ok(())
    });
    let history = recorder.history();
    report::save(&history, dir)?;
    let summary = report::publish(&history, "a recorded cluster", dir)?;
    finished.map(|()| summary)
}
