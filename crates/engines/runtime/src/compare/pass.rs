//! One walk through all tables, and its pace.
//!
//! A pass reads at a steady rate that is enough for a large database, and then rests. The rest is in proportion to the
//! work, so a small database is compared often and still costs next to nothing.

use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::codec::Added;

use crate::lineage::Copies;
use crate::verify::{Cursor, Definitions, TableList};

/// At this rate a pass over 2 TB takes 17 hours. One that would not end within its interval goes faster.
const BYTES_PER_SECOND: f64 = 32e6;

/// The share of its interval in which a pass should end. The remainder is slack for failovers and restarts.
const SHARE_OF_INTERVAL: f64 = 0.75;

/// A shorter interval than this shortens the rests, and does not raise the rate.
const SHORTEST_PACED_INTERVAL: Duration = Duration::from_secs(3600);

/// The rest after a pass, as far as its interval allows. Each part is about a thousand times the work that it stands for.
/// That is reckoned and not timed, or one stall of a disk would be followed by a rest of hours.
const REST_FOR_A_PASS: Duration = Duration::from_secs(15);
const REST_FOR_A_TABLE: Duration = Duration::from_secs(2);
const BYTES_FOR_A_SECOND_OF_REST: u64 = 200_000;

/// Times are since 1970, by the clock of whoever was the primary.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pass {
    pub cursor: Cursor,
    began_at: Option<Duration>,
    bytes: u64,
    /// What the pass before it read.
    last_bytes: u64,
    /// When the rest before it began, and how long that is.
    rest: (Duration, Duration),
    /// The copies in which it has found all rows so far to be as another member has them.
    #[serde(default, with = "Added::<254>")]
    pub copies: Copies,
}

impl Pass {
    /// Whether it may go on. A clock that is before the start of the rest has been set back, and ends it.
    pub fn is_due(&self, now: Duration, interval: Duration) -> bool {
        let (since, length) = self.rest;
        now < since || now - since >= length.min(interval)
    }

    pub fn end_rest(&mut self) {
        self.rest = Default::default();
    }

    pub fn is_at_start(&self) -> bool {
        self.cursor.table == TableList::catalog() && self.cursor.after.is_none()
    }

    /// Call it before each step, with the copies that the step puts to the test. One that misses a step drops out.
    pub fn test(&mut self, copies: Copies) {
        if self.is_at_start() {
            self.copies = copies;
        } else {
            self.copies.retain(|member, id| copies.get(member) == Some(id));
        }
    }

    /// Moves to the start of the next table, and returns whether there is one.
    pub fn next_table(&mut self, definitions: &Definitions) -> bool {
        let mut later = definitions.range((Bound::Excluded(&self.cursor.table), Bound::Unbounded));
        let Some((table, _)) = later.next() else { return false };
        self.cursor = Cursor::at_start_of(table.clone());
        true
    }

    pub fn count(&mut self, now: Duration, bytes: u64) {
        self.began_at.get_or_insert(now);
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// How long to wait after a step. A store that cannot keep the pace still gets a third of the time to itself.
    pub fn pause(&self, worked: Duration, bytes: u64, interval: Duration) -> Duration {
        let allowed = interval.max(SHORTEST_PACED_INTERVAL).as_secs_f64() * SHARE_OF_INTERVAL;
        let rate = BYTES_PER_SECOND.max(self.bytes.max(self.last_bytes) as f64 / allowed);
        Duration::from_secs_f64(bytes as f64 / rate).saturating_sub(worked).max(worked / 2)
    }

    /// Becomes the next pass.
    pub fn finish(&mut self, now: Duration, tables: usize, interval: Duration) {
        let took = now.saturating_sub(self.began_at.unwrap_or(now));
        let for_rows = Duration::from_secs(self.bytes / BYTES_FOR_A_SECOND_OF_REST);
        let rest = REST_FOR_A_PASS + REST_FOR_A_TABLE * tables as u32 + for_rows;
        let rest = rest.min(interval.saturating_sub(took));
        *self = Self { last_bytes: self.bytes, rest: (now, rest), ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const DAY: Duration = Duration::from_secs(24 * 3600);

    /// Plays a pass over stores that read 200 MB a second, and returns how long it takes and how long it then rests.
    fn play(pass: &mut Pass, size: u64) -> (Duration, Duration) {
        let mut now = DAY;
        let mut left = size;
        while left > 0 {
            let bytes = left.min(32 << 20);
            let worked = Duration::from_secs_f64(bytes as f64 / 200e6);
            pass.count(now, bytes);
            now += worked + pass.pause(worked, bytes, DAY);
            left -= bytes;
        }
        pass.finish(now, 5, DAY);
        (now - DAY, pass.rest.1)
    }

    #[test]
    fn a_large_database_is_compared_once_a_day_with_slack() {
        let mut pass = Pass::default();
        let (took, rest) = play(&mut pass, 2_000_000_000_000);
        assert!(took < 18 * HOUR && took + rest == DAY, "{took:?}, {rest:?}");
        play(&mut pass, 5_000_000_000_000);
        assert!(play(&mut pass, 5_000_000_000_000).0 < 19 * HOUR);
    }

    #[test]
    fn a_small_database_is_compared_often_and_at_little_cost() {
        assert_eq!(play(&mut Pass::default(), 1_000_000).1.as_secs(), 30);
        assert_eq!(play(&mut Pass::default(), 100_000_000).1.as_secs(), 525);
    }

    #[test]
    fn a_pass_speaks_only_for_copies_that_were_in_each_of_its_steps() {
        let copies = |all: &[(u8, u64)]| {
            Copies::from_iter(all.iter().map(|&(it, id)| (synod_types::MemberId::new(it), id)))
        };
        let mut pass = Pass::default();
        pass.test(copies(&[(1, 10), (2, 20), (3, 30)]));
        pass.cursor = Cursor::at_start_of(("d".into(), "t".into()));
        pass.test(copies(&[(1, 10), (2, 21), (4, 40)]));
        pass.test(copies(&[(1, 10), (2, 21), (3, 30), (4, 40)]));
        assert_eq!(pass.copies, copies(&[(1, 10)]));
    }

    #[test]
    fn a_wrong_clock_does_not_prolong_a_rest() {
        let mut pass = Pass::default();
        pass.finish(1000 * DAY, 5, DAY);
        assert!(!pass.is_due(1000 * DAY, DAY));
        assert!(pass.is_due(999 * DAY, DAY));
    }
}
