//! Applying an archived log to rows that belong to no running cluster, as a restore does.

use std::collections::BTreeSet;

use synod_types::{Batch, Position, Tip};
use tokio::sync::mpsc;

use crate::feed::feed;
use crate::{Engine, Fault};

/// Applies `batches` until the channel is closed, and returns the engine's tip once it shows them all. The engine
/// checks that they continue its rows, as it does on a replica, and passes over the `voids`.
pub async fn replay(
    engine: &impl Engine,
    voids: &BTreeSet<Position>,
    mut batches: mpsc::Receiver<Batch>,
) -> Result<Tip, Fault> {
    let apply = async {
        let mut last = engine.position();
        while let Some(batch) = batches.recv().await {
            last = last.max(batch.through().position);
            feed(engine, batch, voids, Position(0)).await?;
        }
        engine.wait_applied(last).await.map_err(|closed| Fault::Disk(closed.to_string()))?;
        Ok(engine.applied())
    };
    tokio::select! {
        biased;
        fault = engine.failed() => Err(fault),
        applied = apply => applied,
    }
}
