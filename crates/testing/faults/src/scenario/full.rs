//! Real file systems run out of room while the log grows by 10 MB a second. No process may exit.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use synod_cluster::Process;

use super::{Stage, primary};
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::session::{BUSY, Failure, Session};
use crate::workload::{Context, Mix, WRITE_PATIENCE};

/// Less than the reserve, and than the workload would write in [`FULL_FOR`].
const SPARED: u64 = 32 << 20;
const FULL_FOR: Duration = Duration::from_secs(20);

/// With only the primary's disk full, writes must go on. With all full they must be refused, while reads and a failover
/// still work. Once there is room, everything must mend by itself.
pub fn full_disks(stage: Stage) -> Result<Summary> {
    stage.with_images().trial("full-disks", Mix::Heavy, |cluster, context| {
        let Context { target, recorder, .. } = context;
        let first = primary(context)?;
        recorder.injecting("FullDisk", format!("member {first}"), || {
            let filler = cluster.disk(first).fill(SPARED)?;
            sleep(FULL_FOR);
            context.demand_write();
            anyhow::Ok(std::fs::remove_file(filler)?)
        })?;
        context.demand_health();
        recorder.injecting("FullDisk", "every member".into(), || {
            let fillers = target.member_list().into_iter().map(|member| cluster.disk(member).fill(SPARED));
            let fillers: Vec<_> = fillers.collect::<Result<_>>()?;
            sleep(FULL_FOR);
            let _down = cluster.kill(&Process::of(&[primary(context)?]));
            let answer = read_and_write(context);
            let refused =
                answer.as_ref().is_ok_and(|failure| failure.as_ref().and_then(Failure::code) == Some(BUSY));
            recorder.require(Promise::Recovers, refused, || {
                format!("a read and a write on full disks: {answer:?}")
            });
            Ok(fillers.iter().try_for_each(std::fs::remove_file)?)
        })
    })
}

/// Requires a primary to answer a read, and returns how a write there fails.
fn read_and_write(context: &Context) -> Result<Option<Failure>> {
    let database = &context.target.database;
    let mut session = Session::open(&context.target, Some(primary(context)?), WRITE_PATIENCE)?;
    session.number(&format!("SELECT COUNT(*) FROM {database}.accounts"))?;
    Ok(session.query(&format!("INSERT INTO {database}.ballast VALUES (-1, '')")).err())
}
