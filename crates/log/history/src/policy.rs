//! Decides which stretch of the log a node should hold. Trimming and filling both ask [`Policy::keeps`], so
//! neither undoes the other's work.
//!
//! Entries that the stores have not flushed are always kept. Those that an archive lacks are kept up to the budget,
//! even if that slows writes, since they cannot be made again. Those within the minimum are kept for binlog readers,
//! and give way only to a store that needs the room. The rest are kept as a courtesy for a member that lags, which
//! could be rebuilt instead. They give way to writes too.

use synod_paxos::Retention;
use synod_segments::{Point, SegmentInfo};
use synod_types::{DiskSpace, Position, Throttle};

use crate::Settings;

/// What has a claim on the disk or on the entries, beside the members.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demands {
    /// The position up to which every archive has the log, if there is an archive.
    pub archived: Option<Position>,
    /// The bytes that a store on the same disk needs free.
    pub store_reserve: u64,
    /// How fast the log grows.
    pub bytes_per_second: u64,
}

pub struct Policy {
    pub retention: Retention,
    pub disk: Option<DiskSpace>,
    archived: Option<Position>,
    minimum: u64,
    budget: u64,
    /// The part of the budget that a courtesy may take.
    courtesy: u64,
    /// Where each file ends, in order, with the bytes in it and in all later ones.
    ends: Vec<(Point, u64)>,
}

impl Policy {
    pub fn new(
        settings: &Settings,
        retention: Retention,
        demands: Demands,
        files: Vec<SegmentInfo>,
        spare_bytes: u64,
        disk: Option<DiskSpace>,
    ) -> Self {
        let mut ends: Vec<_> = files.iter().map(|file| (file.span.through, file.bytes)).collect();
        ends.sort();
        let mut bytes = 0;
        for (_, from_here) in ends.iter_mut().rev() {
            bytes += *from_here;
            *from_here = bytes;
        }
        // Optional entries may take at most half of the space that the log could use, so that they leave room
        // for writes even if something else fills the disk.
        let space = disk.map_or(u64::MAX, |disk| bytes + spare_bytes + disk.free);
        let reserve = disk.map_or(0, |disk| disk.reserve);
        let budget = settings.retention_budget.min(space.saturating_sub(reserve) / 2);
        // A courtesy leaves twice the headroom below which writes are slowed. So once they are, the rate that is
        // left still asks for more room than there is, and the courtesy goes on yielding.
        let room = space.saturating_sub(reserve.max(demands.store_reserve));
        let for_writes = Throttle::headroom_for(demands.bytes_per_second).saturating_mul(2);
        let beside_store = budget.min(room / 2);
        let courtesy = beside_store.min(room.saturating_sub(for_writes));
        Self {
            retention,
            disk,
            archived: demands.archived,
            minimum: settings.retention_minimum.min(beside_store),
            budget,
            courtesy,
            ends,
        }
    }

    /// The size of all files.
    pub fn bytes(&self) -> u64 {
        self.ends.first().map_or(0, |&(_, bytes)| bytes)
    }

    /// Samples the log for `synod status`. Returns `start` and the ends of evenly spaced files, each with the
    /// number of bytes that follow it.
    pub fn profile<const MARKS: usize>(&self, start: Position) -> [(Position, u64); MARKS] {
        std::array::from_fn(|mark| {
            let files = mark * self.ends.len() / (MARKS - 1);
            let position = self.ends[..files].last().map_or(start, |(end, _)| Position(end.key));
            (position, self.ends.get(files).map_or(0, |&(_, bytes)| bytes))
        })
    }

    pub fn is_over_budget(&self) -> bool {
        self.bytes() > self.budget
    }

    /// How many bytes of trimmed files may be kept for reuse. They get what the entries will leave of the
    /// budget once they are trimmed.
    pub fn spare_budget(&self) -> u64 {
        let kept = self.spent().map_or(self.bytes(), |spent| self.bytes_after(spent));
        self.courtesy.saturating_sub(kept)
    }

    pub fn has_room_to_fill(&self) -> bool {
        self.disk.is_none_or(DiskSpace::allows_catching_up)
    }

    /// Whether to hold a file, or fill a hole, that ends at `end`.
    pub fn keeps(&self, end: Point) -> bool {
        let newer_bytes = self.bytes_after(end);
        let is_needed = end.key > self.retention.needed.0;
        let is_unarchived = self.archived.is_some_and(|archived| end.key > archived.0);
        end.key > self.retention.flushed.0
            || (is_unarchived && newer_bytes < self.budget)
            || (is_needed && newer_bytes < self.courtesy)
            || newer_bytes < self.minimum
    }

    /// The size of the files that end after `end`.
    fn bytes_after(&self, end: Point) -> u64 {
        let later = self.ends.partition_point(|&(other, _)| other <= end);
        self.ends.get(later).map_or(0, |&(_, bytes)| bytes)
    }

    /// The point up to which files can be trimmed, if any can. The newest file always stays.
    pub fn spent(&self) -> Option<Point> {
        let older = self.ends.split_last()?.1;
        older.iter().map(|&(end, _)| end).take_while(|&end| !self.keeps(end)).last()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use synod_segments::Span;
    use synod_types::HistoryStatus;

    use super::*;

    /// Ten 100-byte files of ten transactions each, with a minimum of 200 bytes and a budget of 600.
    fn policy(flushed: u64, needed: u64, free: u64) -> Policy {
        policy_with(Demands::default(), flushed, needed, free)
    }

    fn policy_with(demands: Demands, flushed: u64, needed: u64, free: u64) -> Policy {
        let settings = Settings {
            retention_minimum: 200,
            retention_budget: 600,
            disk_reserve: 0,
            outcome_retention: Duration::MAX,
            scrub_interval: Duration::MAX,
        };
        let point = |file| Point { index: file, key: 10 * file };
        let file =
            |file| SegmentInfo { span: Span { after: point(file), through: point(file + 1) }, bytes: 100 };
        let retention = Retention { flushed: Position(flushed), needed: Position(needed) };
        Policy::new(
            &settings,
            retention,
            demands,
            (0..10).map(file).collect(),
            0,
            Some(DiskSpace { free, reserve: 0, pending: 0 }),
        )
    }

    /// The last file that may go.
    fn spent(flushed: u64, needed: u64, free: u64) -> Option<u64> {
        policy(flushed, needed, free).spent().map(|end| end.index)
    }

    #[test]
    fn the_profile_turns_a_lag_into_bytes() {
        let status = HistoryStatus { profile: policy(0, 0, 0).profile(Position(0)), ..Default::default() };
        let lags = [0, 25, 100, 101].map(|applied| status.bytes_after(Position(applied)));
        assert_eq!(lags, [1000, 750, 0, 0].map(Some));
        assert_eq!((policy(0, 0, 0).bytes(), status.profile[31]), (1000, (Position(100), 0)));
    }

    #[test]
    fn the_minimum_stays_though_nobody_needs_it() {
        assert_eq!(spent(100, 100, 9999), Some(8));
    }

    #[test]
    fn a_member_that_lags_is_waited_for_up_to_the_budget_or_half_of_the_disk() {
        assert_eq!(spent(100, 59, 9999), Some(5));
        assert_eq!(spent(100, 0, 9999), Some(4));
        assert_eq!(spent(100, 0, 0), Some(5));
    }

    #[test]
    fn a_courtesy_yields_to_the_store_and_to_writes_and_an_archive_does_not() {
        let spent = |demands| policy_with(demands, 100, 0, 0).spent().map(|end| end.index);
        let store = Demands { store_reserve: 600, ..Demands::default() };
        let writes = Demands { bytes_per_second: 15, ..Demands::default() };
        assert_eq!([spent(store), spent(writes)], [Some(8), Some(8)]);
        // The minimum yields to the store, and never to writes.
        assert_eq!(spent(Demands { bytes_per_second: u64::MAX, ..writes }), Some(8));
        assert_eq!(spent(Demands { store_reserve: 800, ..store }), Some(9));
        for (archived, last_spent) in [(0, 5), (70, 7)] {
            assert_eq!(spent(Demands { archived: Some(Position(archived)), ..writes }), Some(last_spent));
        }
    }

    #[test]
    fn spares_get_only_what_the_entries_leave_of_the_budget_and_of_the_disk() {
        let spares = |needed, free| policy(100, needed, free).spare_budget();
        assert_eq!([spares(100, 9999), spares(59, 9999), spares(0, 9999)], [400, 100, 0]);
        assert_eq!([spares(69, 9999), spares(69, 0)], [200, 100]);
    }

    #[test]
    fn what_a_majority_has_not_flushed_stays_whatever_the_budget() {
        assert_eq!(spent(29, 0, 0), Some(2));
        assert_eq!(spent(0, 100, 0), None);
    }
}
