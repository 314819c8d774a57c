//! Finding things in an archive: the segments that make up its log, and the position of a point in time.

use std::collections::BTreeMap;

use synod_types::{Batch, Position, Timestamp, Tip, Txn, TxnId};

use crate::archive::{BACKUPS, LOG};
use crate::pieces::position_of;
use crate::segment::{Link, Segment, link};
use crate::{Archive, Backup, Catalog, Coverage, Error, Result, Stretch, uncounted};

/// What to restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// All that the archive holds.
    Latest,
    /// Up to and including this position.
    Position(Position),
    /// Every transaction that was committed at or before this time.
    Time(Timestamp),
    /// Every transaction before this one.
    Before(TxnId),
}

/// An archive's catalog, and the segments that were found for it.
pub struct Inventory {
    pub(crate) archive: Archive,
    /// The catalog, as it was when this was read, and with the segments that chain on from its end.
    pub catalog: Catalog,
    /// The segments that the catalog counts, in order.
    pub(crate) segments: Vec<Segment>,
    /// The first and last position of each part of the log that the catalog counts, and whose segment is lost.
    pub(crate) holes: Vec<(Position, Position)>,
    /// How far the listed segments reach, if they show that both of the catalog's files are out of date.
    pub(crate) uncounted: Option<Position>,
    /// How far they reach, if that is further than they could be followed.
    unreached: Option<Position>,
    /// The names of the backups of which a file is known to be missing or damaged.
    pub(crate) incomplete: Vec<String>,
    /// All that has been found wrong so far.
    pub problems: Vec<Error>,
}

impl Inventory {
    /// Reads the catalog, and lists the log.
    pub async fn read(archive: Archive) -> Result<Self> {
        // In this order, all that the catalog counts is in the listing, even while an archiver goes on.
        let reading = archive.read_catalog().await?;
        let listed = archive.place.list(LOG).await?;
        let by_end: BTreeMap<Link, Segment> =
            listed.iter().filter_map(|file| Segment::parse(file)).map(|it| (it.through, it)).collect();
        // An archiver writes a segment only from where the catalog ends, or once ended.
        let end = archive.catalog().await?.archived();
        let uncounted = by_end.values().filter(|it| Some(it.after.0) > end).map(|it| it.through.0).max();

        let mut catalog = reading.catalog;
        let failure = match uncounted::count_in(&archive, &mut catalog, &by_end).await {
            Err(error) if error.is_transient() => return Err(error),
            counted => counted.err(),
        };
        catalog.withdraw_confirmations();
        let listed_end = failure.as_ref().and(by_end.keys().next_back()).map(|(position, _)| *position);
        let unreached = uncounted.max(listed_end).filter(|&it| Some(it) > catalog.archived());

        let mut inventory = Self {
            archive,
            catalog: catalog.clone(),
            segments: Vec::new(),
            holes: Vec::new(),
            uncounted,
            unreached,
            incomplete: Vec::new(),
            problems: Vec::from_iter(reading.flaw.into_iter().chain(failure)),
        };
        for stretch in catalog.log.iter().rev() {
            inventory.trace_back(stretch, &by_end);
        }
        inventory.segments.reverse();
        inventory.holes.reverse();
        inventory
            .problems
            .extend(inventory.holes.iter().map(|&(first, last)| Error::MissingLog { first, last }));
        inventory.problems.extend(unreached.map(Error::StaleCatalog));
        Ok(inventory)
    }

    /// The archive that it is of.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The backups against which nothing is known, from the newest rows to the oldest.
    pub fn backups(&self) -> Vec<&Backup> {
        let mut backups: Vec<_> =
            self.catalog.whole_backups().filter(|it| !self.incomplete.contains(&it.name())).collect();
        backups.sort_by_key(|backup| std::cmp::Reverse((backup.position, backup.taken_at)));
        backups
    }

    /// The last position to which the log follows `backup` with no gap, and no file that is known to be lost.
    pub fn reach_of(&self, backup: &Backup) -> Position {
        let later_holes = self.holes.iter().filter(|(_, last)| *last > backup.position);
        let ends = later_holes.map(|(first, _)| first.previous().max(backup.position));
        ends.fold(self.catalog.reach_of(backup), Position::min)
    }

    /// The positions for which it has a backup and the log. Only a restore shows that their files are of any use.
    pub fn coverage(&self) -> Coverage {
        self.backups().into_iter().map(|backup| backup.position..=self.reach_of(backup)).collect()
    }

    /// The same in words.
    pub fn describe_coverage(&self) -> String {
        let coverage = self.coverage();
        if coverage.ranges().is_empty() {
            return "the archive has no whole backup, so it can restore nothing".into();
        }
        format!("the archive covers {coverage}")
    }

    /// Follows the running checksum from the end of `stretch` to its start. That passes over the segments which an
    /// archiver wrote and never got counted, even if they are of a history that was given up since.
    fn trace_back(&mut self, stretch: &Stretch, by_end: &BTreeMap<Link, Segment>) {
        let mut end = stretch.last.map(link);
        while let Some(at @ (position, _)) = end.filter(|(position, _)| *position > stretch.after) {
            end = match by_end.get(&at) {
                Some(segment) => {
                    self.segments.push(segment.clone());
                    Some(segment.after)
                }
                None => {
                    let earlier =
                        by_end.range(..(position, Default::default())).next_back().map(|(end, _)| *end);
                    let after = earlier.map_or(stretch.after, |(earlier, _)| earlier.max(stretch.after));
                    self.holes.push((after.next(), position));
                    earlier
                }
            };
        }
    }

    /// The last position that a restore to `point` includes. Whether that can be restored is not looked at.
    pub async fn locate(&self, point: Point) -> Result<Position> {
        match point {
            Point::Position(position) => Ok(position),
            Point::Latest => self.end().await,
            Point::Time(time) => self.last_at(time).await,
            Point::Before(id) => {
                // A statement that takes effect before it commits is preceded by its ID's sequel.
                let ids = [id, id.sequel()];
                for segment in self.segments.iter().rev().filter(|it| ids.iter().any(|&id| it.may_hold(id))) {
                    if let Some(position) =
                        self.find(segment, |txn| ids.contains(&txn.id).then_some(txn.position)).await?
                    {
                        return Ok(position.previous());
                    }
                }
                self.require_log(Position(0), Position(u64::MAX))?;
                Err(Error::UnknownTransaction(id))
            }
        }
    }

    /// The end is at least what the catalog says, whatever files there are. So the loss of the newest is an error.
    async fn end(&self) -> Result<Position> {
        if let Some(listed) = self.unreached {
            return Err(Error::StaleCatalog(listed));
        }
        let backups = self.catalog.whole_backups().map(|backup| backup.position);
        let end = backups.chain(self.catalog.archived()).max().unwrap_or_default();
        if !self.coverage().contains(end) {
            return Err(Error::EndNotRestorable { end, held: self.describe_coverage() });
        }
        let known = self.catalog.backups.iter().map(|backup| backup.position).fold(end, Position::max);
        let listed =
            self.archive.place.list(BACKUPS).await?.iter().filter_map(|file| position_of(file)).max();
        if let Some(listed) = listed.filter(|&listed| listed > known) {
            tracing::warn!(
                "the place has files of a backup at position {listed}, of which the catalog does not know: it may be \
                 out of date. It ends at position {end}"
            );
        }
        Ok(end)
    }

    /// What `look` makes of the transaction at `position`, if that is archived.
    pub async fn look_at<T>(&self, position: Position, look: impl Fn(Txn<'_>) -> T) -> Result<Option<T>> {
        let holds = |segment: &&Segment| segment.after.0 < position && position <= segment.through.0;
        let Some(segment) = self.segments.iter().find(holds) else { return Ok(None) };
        self.find(segment, |txn| (txn.position == position).then(|| look(txn))).await
    }

    /// Commit times never go backward, so the answer lies just before the first transaction that is later.
    async fn last_at(&self, time: Timestamp) -> Result<Position> {
        let last = self.catalog.log.iter().filter_map(|stretch| stretch.last).next_back();
        let last = last.ok_or(Error::TimeNotArchived(time))?;
        if last.time < time {
            return Err(Error::TimeTooLate { time, end: last.time });
        } else if last.time == time {
            return Ok(last.position);
        }
        let later = self.segments.iter().find(|segment| segment.last_time > time);
        let batches = match later {
            Some(segment) => segment.read(&self.archive).await?,
            None => Vec::new(),
        };
        // If the transaction before the segment is later too, the time lies in what is not there.
        let is_within = batches.first().is_some_and(|first| self.is_known_by(first.after(), time));
        match batches.iter().flat_map(Batch::txns).find(|txn| txn.time > time) {
            Some(first_later) if is_within => {
                self.check_stored_after(later.expect("it has a transaction"), first_later, time).await?;
                Ok(first_later.position.previous())
            }
            _ => self.require_log(Position(0), Position(u64::MAX)).and(Err(Error::TimeNotArchived(time))),
        }
    }

    /// Fails if the place had `txn` before `time`, so that its commit time is from clocks that were ahead.
    async fn check_stored_after(&self, segment: &Segment, txn: Txn<'_>, time: Timestamp) -> Result<()> {
        match self.archive.place.stored_at(&segment.file()).await? {
            Some(stored) if stored.after(Timestamp::TOLERANCE) < time => Err(Error::Refused(format!(
                "position {} has the commit time {}, but was archived at {stored}. The members' clocks or the place's were wrong, \
                 so find the point with `synod tail`, and give --position or --before",
                txn.position, txn.time
            ))),
            _ => Ok(()),
        }
    }

    /// Whether `tip` is sure to have been committed by `time`. The rows that a cluster was founded with have no
    /// commit time, so only a backup of them can tell.
    fn is_known_by(&self, tip: Tip, time: Timestamp) -> bool {
        match tip.time == Timestamp::default() && tip.position > Position(0) {
            true => self.catalog.whole_backups().any(|it| it.position == tip.position && it.taken_at <= time),
            false => tip.time <= time,
        }
    }

    async fn find<T>(&self, segment: &Segment, pick: impl Fn(Txn<'_>) -> Option<T>) -> Result<Option<T>> {
        Ok(segment.read(&self.archive).await?.iter().flat_map(Batch::txns).find_map(pick))
    }

    /// Fails if a segment is missing between the two positions.
    pub(crate) fn require_log(&self, after: Position, through: Position) -> Result<()> {
        let hole =
            self.holes.iter().find(|(first, last)| after < through && *first <= through && after < *last);
        hole.map_or(Ok(()), |&(first, last)| Err(Error::MissingLog { first, last }))
    }
}
