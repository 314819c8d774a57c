//! Paces the sessions that wake now and then during a wait, to see whether they have been killed.
//!
//! At a fixed pace, a few hundred of them would take a whole core from the thread that they are all waiting for. So each sleeps
//! longer the more there are. See `journal/crowded-cores.md`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::park::RECHECK_PERIOD;

/// All sessions together wake at most once in this time.
const SPACING: Duration = Duration::from_micros(500);

/// The waits that have outlasted their first sleep.
static LONG_WAITS: AtomicU32 = AtomicU32::new(0);

/// One session's wait.
#[derive(Default)]
pub struct Recheck {
    has_slept: bool,
    is_counted: bool,
    deadline: Option<Instant>,
}

impl Recheck {
    /// For a wait with a time limit. It also wakes when that runs out, however many others wait.
    pub fn with_limit(limit: Duration) -> Self {
        Self { has_slept: false, is_counted: false, deadline: Instant::now().checked_add(limit) }
    }

    /// Whether the wait has had a sleep. Spinning is then a waste.
    pub fn has_slept(&self) -> bool {
        self.has_slept
    }

    /// How long the next sleep may last.
    pub fn next_sleep(&mut self) -> Duration {
        let left = self.deadline.and_then(|it| it.checked_duration_since(Instant::now()));
        self.paced_sleep().min(left.unwrap_or(Duration::MAX))
    }

    fn paced_sleep(&mut self) -> Duration {
        if !std::mem::replace(&mut self.has_slept, true) {
            return RECHECK_PERIOD;
        }
        if !std::mem::replace(&mut self.is_counted, true) {
            LONG_WAITS.fetch_add(1, Relaxed);
        }
        RECHECK_PERIOD.max(SPACING * LONG_WAITS.load(Relaxed))
    }
}

impl Drop for Recheck {
    fn drop(&mut self) {
        if self.is_counted {
            LONG_WAITS.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_wakes_no_more_often_in_all_than_a_few_sessions_and_stretches_no_time_limit() {
        let (mut crowd, mut last) =
            (Vec::from_iter((0..4000).map(|_| Recheck::default())), Recheck::default());
        let mut wakes_a_second =
            || crowd.iter_mut().map(|it| 1.0 / it.next_sleep().as_secs_f64()).sum::<f64>();
        let [_, _, settled] = [(); 3].map(|()| wakes_a_second());
        assert!(settled <= 2001.0, "{settled}");

        let (began, limit) = (Instant::now(), Duration::from_secs(1));
        let mut limited = Recheck::with_limit(limit);
        assert!(limited.next_sleep().max(limited.next_sleep()) <= limit || began.elapsed() >= limit);

        drop((crowd, limited));
        last.next_sleep();
        assert!(last.next_sleep() < 10 * RECHECK_PERIOD);
    }
}
