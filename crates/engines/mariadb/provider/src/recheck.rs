//! Paces the sessions that wake now and then during a wait, to see whether they have been killed.
//!
//! At a fixed pace, a few hundred of them would take a whole core from the thread that they are all waiting for. So each sleeps
//! longer the more there are. See `journal/crowded-cores.md`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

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
}

impl Recheck {
    /// Whether the wait has had a sleep. Spinning is then a waste.
    pub fn has_slept(&self) -> bool {
        self.has_slept
    }

    /// How long the next sleep may last.
    pub fn next_sleep(&mut self) -> Duration {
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
    fn a_crowd_wakes_no_more_often_in_all_than_a_few_sessions() {
        let (mut crowd, mut last) =
            (Vec::from_iter((0..4000).map(|_| Recheck::default())), Recheck::default());
        let mut wakes_a_second =
            || crowd.iter_mut().map(|it| 1.0 / it.next_sleep().as_secs_f64()).sum::<f64>();
        let [_, _, settled] = [(); 3].map(|()| wakes_a_second());
        assert!(settled <= 2001.0, "{settled}");
        drop(crowd);
        last.next_sleep();
        assert!(last.next_sleep() < 10 * RECHECK_PERIOD);
    }
}
