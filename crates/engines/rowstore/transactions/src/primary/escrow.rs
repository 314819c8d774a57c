//! Lets transactions that only add to a hot row hold it together. This is O'Neil's escrow method.
//!
//! Each *sharer* reserves its increments, and adds them to whatever the row holds when it commits. A
//! reservation is accepted only if every guard stays true whichever sharers commit, in whatever order. So
//! "1 row changed" is true when it is said, and no commit can overflow the column or overdraw the account.
//!
//! Sharing is not free: two sharers that both go on to read the row wait for each other, where under an
//! exclusive lock they would have taken turns. So a row is shared only while it is *hot*, which it becomes
//! when adders keep meeting there and none of them has lately needed the row to itself.

use std::time::{Duration, Instant};

use super::waits::Owner;
use crate::{Increment, Row};

/// The heat of one adder finding the row held. An adder that finds it free takes one away, so a row that
/// is held less than a ninth of the time stays cold.
const MEETING: i32 = 8;

/// The heat of a row that an adder has needed to itself. It takes some thousands of meetings to recover.
const CHILLED: i32 = -8192 * MEETING;

/// A row loses its heat when no adders have met there for this long.
const QUIET: Duration = Duration::from_secs(1);

/// A larger row is never shared, because commits copy it while they hold its latch.
const MAX_SHARED_ROW_BYTES: usize = 16 << 10;

/// What is known of those who add to one row. Only a row at which they have met has this.
pub(super) struct Escrow {
    heat: i32,
    /// The heat from which the row is shared. Zero shares it whatever happens.
    hot: i32,
    last_meeting: Instant,
    /// The number of sessions bounds this.
    reserved: Vec<(Owner, Increment)>,
}

impl Escrow {
    pub fn new(meetings_until_hot: u16) -> Self {
        let hot = i32::from(meetings_until_hot) * MEETING;
        Self { heat: 0, hot, last_meeting: Instant::now(), reserved: Vec::new() }
    }

    /// Counts an adder that has come to the row, and found it held or not.
    pub fn count_arrival(&mut self, held: bool) {
        let now = Instant::now();
        if now.duration_since(self.last_meeting) > QUIET {
            self.heat = self.heat.min(0);
        }
        if held {
            (self.heat, self.last_meeting) = ((self.heat + MEETING).min(2 * self.hot), now);
        } else {
            self.heat -= self.heat.signum();
        }
    }

    /// Stops the row from being shared for a good while. Those who share it now go on.
    pub fn chill(&mut self) {
        self.heat = CHILLED;
    }

    /// Whether it has nothing to remember.
    pub fn is_idle(&self) -> bool {
        self.heat == 0 && self.hot > 0 && self.reserved.is_empty()
    }

    /// Who shares the row. A sharer is named once for each of its increments.
    pub fn sharers(&self) -> impl Iterator<Item = Owner> {
        self.reserved.iter().map(|(owner, _)| *owner)
    }

    /// Makes `owner` a sharer of `row`, if that is hot and has room for `increments`.
    pub fn reserve(&mut self, owner: Owner, increments: &[Increment], row: &Row) -> bool {
        if (self.hot > 0 && self.heat < self.hot) || row.as_bytes().len() > MAX_SHARED_ROW_BYTES {
            return false;
        }
        let others = self.reserved.len();
        self.reserved.extend(increments.iter().map(|increment| (owner, increment.clone())));
        let fits = increments.iter().all(|increment| self.is_safe(increment.column, row) == Some(true));
        if !fits {
            // Near a limit the order of the adders decides their answers, so they have to queue.
            self.reserved.truncate(others);
            self.heat = 0;
        }
        fits
    }

    /// Forgets `owner`'s increments. Returns whether it had any.
    pub fn release(&mut self, owner: Owner) -> bool {
        let before = self.reserved.len();
        self.reserved.retain(|(sharer, _)| *sharer != owner);
        if self.reserved.is_empty() {
            self.reserved.shrink_to(4);
        }
        self.reserved.len() < before
    }

    /// Whether every guard on `column` allows all that it can come to. `None` if that cannot be worked out.
    ///
    /// A commit or a rollback only narrows what the column can come to, so once this is true it stays so.
    fn is_safe(&self, column: usize, row: &Row) -> Option<bool> {
        let now = row.units(column)?;
        let (mut lowest, mut highest, mut floor, mut ceiling) = (now, now, i128::MIN, i128::MAX);
        for (_, increment) in self.reserved.iter().filter(|(_, increment)| increment.column == column) {
            lowest = lowest.checked_add(increment.amount.min(0))?;
            highest = highest.checked_add(increment.amount.max(0))?;
            floor = floor.max(*increment.guard.start());
            ceiling = ceiling.min(*increment.guard.end());
        }
        Some(floor <= lowest && highest <= ceiling)
    }
}
