//! Giving an engine a batch in which some records need special treatment.

use std::collections::BTreeSet;

use synod_types::{Batch, Position};

use crate::{Engine, Fault};

/// Has `engine` apply `batch`, but pass over the `voids`, and take the records up to `alone_through` one at a time.
pub(crate) async fn feed(
    engine: &impl Engine,
    batch: Batch,
    voids: &BTreeSet<Position>,
    alone_through: Position,
) -> Result<(), Fault> {
    let mut rest = Some(batch);
    while let Some(batch) = rest {
        let first = batch.after().position.next();
        let next_void = voids.range(first..).next().copied();
        let (is_void, is_alone) = (next_void == Some(first), first <= alone_through);
        let last = match next_void {
            _ if is_void || is_alone => first,
            Some(void) => void.previous(),
            None => batch.through().position,
        };
        let (piece, after) = batch.split(last);
        let piece = piece.expect("it has the first record");
        if is_void {
            engine.skip(piece).await?;
        } else if is_alone {
            engine.apply_alone(piece).await?;
        } else {
            engine.apply(piece).await?;
        }
        rest = after;
    }
    Ok(())
}
