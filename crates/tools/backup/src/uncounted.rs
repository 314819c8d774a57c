//! The segments that follow the end of the catalog's log.
//!
//! An archiver may have been killed before it counted its last. Or the catalog is older than the log beside it, as in a copy
//! of a place that was in use. Either way they hold chosen transactions, and all that the place holds includes them.

use std::collections::BTreeMap;

use synod_types::{Batch, Position, Tip};

use crate::segment::{Link, Segment, link};
use crate::{Archive, Catalog, Error, Result};

/// Makes `catalog` count the segments that chain on from its end. It fails, and changes nothing, if the last cannot be
/// read, or if they are of more than one history.
pub(crate) async fn count_in(
    archive: &Archive,
    catalog: &mut Catalog,
    by_end: &BTreeMap<Link, Segment>,
) -> Result<()> {
    let Some(stretch) = catalog.log.last_mut() else { return Ok(()) };
    let is_end = |at: Link| stretch.last.map_or(at.0 == stretch.after, |last| link(last) == at);
    let mut reached = BTreeMap::new();
    for (end, segment) in by_end {
        if is_end(segment.after) || reached.contains_key(&segment.after) {
            reached.insert(*end, segment);
        }
    }
    let Some((_, &last)) = reached.last_key_value() else { return Ok(()) };
    let chain = Vec::from_iter(std::iter::successors(Some(last), |it| reached.get(&it.after).copied()));
    chain.iter().for_each(|segment| _ = reached.remove(&segment.through));
    // A forced recovery may have given them up, and a backup of what was committed since has the last word.
    let backups = catalog.backups.iter().map(|backup| backup.witness);
    for witness in backups.filter(|it| stretch.through() < it.position && it.position <= last.through.0) {
        if tip_at(archive, &chain, witness.position).await?.id != witness.id {
            return Ok(());
        }
    }
    // Two archivers, or one that has started again, cut the same log in different places.
    for &(position, checksum) in reached.keys() {
        if tip_at(archive, &chain, position).await?.checksum != checksum {
            return Err(Error::TwoHistories(stretch.through()));
        }
    }
    let tip = tip_at(archive, &chain, last.through.0).await?;
    match archive.read_voids(&last.file()).await? {
        Some(voids) => catalog.voids.extend(voids),
        None => tracing::warn!(
            "the catalog ends at position {}, and the log after that does not say whether a record was voided since",
            stretch.through()
        ),
    }
    stretch.last = Some(tip);
    Ok(())
}

/// The last segment of `chain` comes first.
async fn tip_at(archive: &Archive, chain: &[&Segment], position: Position) -> Result<Tip> {
    let segment = chain.iter().find(|it| it.after.0 < position).expect("the chain starts before it");
    let batches = segment.read(archive).await?;
    let before = batches.into_iter().rev().find_map(|batch| batch.split(position).0);
    Ok(before.as_ref().map(Batch::through).expect("the segment holds the position"))
}
