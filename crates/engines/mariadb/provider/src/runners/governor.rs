//! Decides when the runners stop.
//!
//! They pay only while they have much to do, and spend their rides computing. If instead they wait for disks or for locks,
//! the sessions' own threads do better, since there are more of them. To wait for a core is no reason: those would wait longer.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The runners are judged once in this time.
pub const PERIOD: Duration = Duration::from_millis(100);

/// So many runners must be busy on average.
const MIN_BUSY: u32 = 3;

/// They must compute for this share of their rides' time.
const MIN_SHARE: f64 = 0.45;

/// A good period earns a credit, a bad one costs one, and they stop at none. So a hiccup does not end a good run.
const FIRST_CREDIT: u32 = 2;
const MAX_CREDIT: u32 = 10;

/// The first and the longest pause after a run in which they have waited too much.
const RESTS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(20)];

/// The rides of one period.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub elapsed: Duration,
    pub computed: Duration,
}

impl Work {
    /// Does a ride on this thread. One that never sleeps has computed throughout, even if it has lost its core.
    pub fn of(ride: impl FnOnce()) -> Self {
        let clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
        let (began, used, sleeps) = (Instant::now(), clock(), wsrep::count_sleeps());
        ride();
        let (has_slept, elapsed) = (wsrep::count_sleeps() != sleeps, began.elapsed());
        Self { elapsed, computed: if has_slept { clock().saturating_sub(used) } else { elapsed } }
    }
}

pub struct Governor {
    credit: u32,
    rest: Duration,
}

impl Governor {
    pub fn new() -> Self {
        Self { credit: FIRST_CREDIT, rest: Duration::ZERO }
    }

    /// If the runners should stop after this period, it says for how long at least.
    pub fn judge(&mut self, work: Work) -> Option<Duration> {
        let has_waited = work.computed < work.elapsed.mul_f64(MIN_SHARE);
        let is_good = !has_waited && work.elapsed >= PERIOD * MIN_BUSY;
        self.credit = if is_good { MAX_CREDIT.min(self.credit + 1) } else { self.credit - 1 };
        if self.credit == MAX_CREDIT {
            self.rest = Duration::ZERO;
        }
        (self.credit == 0).then(|| {
            self.credit = FIRST_CREDIT;
            self.rest = if has_waited { (self.rest * 2).clamp(RESTS[0], RESTS[1]) } else { Duration::ZERO };
            self.rest
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rests, in milliseconds, during so many periods in which so many runners are busy, and so many compute.
    fn rests(governor: &mut Governor, periods: usize, [busy, computing]: [u32; 2]) -> Vec<u128> {
        let work = Work { elapsed: PERIOD * busy, computed: PERIOD * computing };
        (0..periods).filter_map(|_| governor.judge(work)).map(|it| it.as_millis()).collect()
    }

    #[test]
    fn only_a_ride_that_sleeps_has_waited() {
        let nap = Work::of(|| std::thread::sleep(PERIOD));
        assert!(nap.computed < nap.elapsed / 2);
        // Any one of these could sleep for a page.
        let yields = (0..100).map(|_| Work::of(std::thread::yield_now));
        assert!(yields.filter(|it| it.computed == it.elapsed).count() > 50);
    }

    #[test]
    fn runners_stop_when_they_have_little_to_do_and_rest_ever_longer_while_they_wait() {
        let governor = &mut Governor::new();
        assert_eq!(rests(governor, 4, [2, 2]), [0, 0]);
        assert_eq!(rests(governor, 6, [16, 6]), [100, 200, 400]);
        assert_eq!(rests(governor, 100, [16, 6]).last(), Some(&20_000));
        assert!(rests(governor, 100, [12, 11]).is_empty());
        assert!(rests(governor, 9, [16, 1]).is_empty(), "a hiccup stops nothing");
        assert_eq!(rests(governor, 1, [16, 1]), [100]);
    }
}
