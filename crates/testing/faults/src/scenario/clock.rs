//! Every member's time of day jumps far beyond the day for which outcomes are kept, and comes back.

use anyhow::Result;
use synod_cluster::Knob;

use super::{Stage, outgrow_retention};
use crate::report::Summary;
use crate::schedule::SMALL_RETENTION;
use crate::workload::Mix;

/// How many days ahead, well within the life of a certificate, and whether everybody then restarts. One jump would not
/// do: it may only date the outcomes wrongly, and it takes a further one to make them look old.
const JUMPS: [(i32, bool); 3] = [(10, false), (20, false), (30, true)];

/// After each jump the clocks stay wrong until the logs are trimmed. Then every ID from before is looked up.
pub fn wrong_clock(stage: Stage) -> Result<Summary> {
    stage.with(&SMALL_RETENTION).trial("wrong-clock", Mix::Full, |cluster, context| {
        let everybody = cluster.all_but(&[]);
        outgrow_retention(context)?;
        let ids: Vec<_> =
            context.recorder.history().transactions.iter().filter_map(|t| t.id.clone()).collect();
        for (days, restarts) in JUMPS {
            context.recorder.injecting(
                "WrongClock",
                format!("{days} days ahead; restart: {restarts}"),
                || {
                    let _ahead = cluster.turn(&everybody, Knob::ClockAheadHours, 24 * days)?;
                    if restarts {
                        drop(cluster.kill(&everybody));
                    }
                    outgrow_retention(context)
                },
            )?;
        }
        if context.demand_health() {
            context.settle(&ids);
        }
        Ok(())
    })
}
