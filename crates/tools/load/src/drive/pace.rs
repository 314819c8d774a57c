//! Works out when each payment is due.

use std::time::Duration;

const NANOSECONDS: u128 = 1_000_000_000;

/// One thread's share of evenly spaced payments.
#[derive(Clone, Copy)]
pub struct Share {
    pub thread: u64,
    pub threads: u64,
}

impl Share {
    /// The number of this thread's payment with that index.
    pub fn id(self, index: u64) -> u64 {
        index * self.threads + self.thread
    }

    pub fn due(self, index: u64, rate: u64) -> Duration {
        Duration::from_nanos((u128::from(self.id(index)) * NANOSECONDS).div_ceil(rate.into()) as u64)
    }

    /// How many of this thread's payments are due at `now` or before.
    pub fn due_by(self, now: Duration, rate: u64) -> u64 {
        let of_all_threads = (now.as_nanos() * u128::from(rate) / NANOSECONDS) as u64 + 1;
        of_all_threads.saturating_sub(self.thread).div_ceil(self.threads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_is_released_when_it_is_due_and_not_before() {
        for (rate, thread, index) in [(30_000, 0, 1), (7, 2, 0), (149_999, 1, 90_000_000)] {
            let share = Share { thread, threads: 3 };
            let due = share.due(index, rate);
            assert_eq!(share.due_by(due, rate), index + 1);
            assert_eq!(share.due_by(due - Duration::from_nanos(1), rate), index);
        }
    }
}
