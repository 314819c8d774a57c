//! Checking that an archive is whole, by reading all that a restore could need.

use futures_util::{StreamExt, stream};

use crate::meter::Meter;
use crate::pieces::{IN_FLIGHT, Tree, read_piece};
use crate::segment::Segment;
use crate::{Error, Inventory};

impl Inventory {
    /// Reads every whole backup and every segment, and returns all that is wrong with them.
    pub async fn verify(&self) -> Vec<Error> {
        let archive = &self.archive;
        let mut problems =
            Vec::from_iter(self.holes.iter().map(|&(first, last)| Error::MissingLog { first, last }));
        for backup in self.catalog.whole_backups() {
            problems.extend(Tree::read(archive, backup).await.err());
            let check = async |piece| (read_piece(archive, &piece).await.err(), piece.1.end - piece.1.start);
            let meter = Meter::of_bytes(format!("reading backup {}", backup.name()), 0, backup.bytes);
            problems.extend(check_all(backup.pieces().map(check), meter).await);
        }
        let count = |segment: &Segment| segment.through.0.since(segment.after.0);
        let check = async |segment: &Segment| (segment.read(archive).await.err(), count(segment));
        let meter = Meter::of_transactions("reading the log", self.segments.iter().map(count).sum());
        problems.extend(check_all(self.segments.iter().map(check), meter).await);
        problems
    }
}

/// Each check gives its problem, if it found one, and how much it has read.
async fn check_all(
    checks: impl Iterator<Item: Future<Output = (Option<Error>, u64)>>,
    mut meter: Meter,
) -> Vec<Error> {
    let (mut checked, mut problems) = (stream::iter(checks).buffered(IN_FLIGHT), Vec::new());
    while let Some((problem, amount)) = checked.next().await {
        problems.extend(problem);
        meter.add(amount);
    }
    problems
}
