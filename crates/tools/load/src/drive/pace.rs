//! Works out when each payment is due, and wakes up then.
//!
//! Tokio's timers tick in milliseconds. Pacing by them would send bursts, and add half a
//! millisecond of our own to every latency; a kernel timer is good to some tens of microseconds.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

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

pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    pub fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned by the `AsyncFd`, and is never replaced or closed before it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// `span` must not be zero, which would switch the timer off.
    pub async fn sleep(&self, span: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(span).map_err(io::Error::other)?;
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::empty(),
            &Itimerspec { it_value, it_interval: Timespec::default() },
        )?;
        // Setting the timer again forgets this expiry, so it need not be read.
        self.0.readable().await?.clear_ready();
        Ok(())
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
