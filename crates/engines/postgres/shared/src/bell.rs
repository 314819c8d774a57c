//! Sleeping until another process has news.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::thread::futex::{self, Flags};
use rustix::time::{ClockId, Timespec, clock_gettime};

/// A futex that counts its rings. To miss none, read the [`count`](Self::count), check the condition, and then
/// [`wait`](Self::wait) with that count.
///
/// It has 32 channels. A ring wakes only those who listen on one of its channels.
#[repr(transparent)]
pub struct Bell(AtomicU32);

impl Bell {
    /// Every channel.
    pub const ALL: NonZeroU32 = NonZeroU32::MAX;
    const FEW: u32 = 3;

    /// One channel, which is shared by numbers that are 32 apart.
    pub fn channel(number: u64) -> NonZeroU32 {
        NonZeroU32::new(1 << (number % 32)).expect("one bit is set")
    }

    /// How often it has rung. The count wraps.
    pub fn count(&self) -> u32 {
        self.0.load(SeqCst)
    }

    /// Sleeps for at most `limit`, unless it has rung since `count`. It may return early, as after a signal.
    pub fn wait(&self, count: u32, channels: NonZeroU32, limit: Duration) {
        let deadline = clock_gettime(ClockId::Monotonic) + Timespec::try_from(limit).expect("it is short");
        let _ = futex::wait_bitset(&self.0, Flags::empty(), count, Some(&deadline), channels);
    }

    /// Wakes only the first few who listen on `channels`, since each costs the ringer many microseconds. Whoever finds their
    /// condition met after a [`wait`](Self::wait) must [`relay`](Self::relay) it.
    pub fn ring_in_relay(&self, channels: NonZeroU32) {
        self.0.fetch_add(1, SeqCst);
        self.relay(channels);
    }

    /// Wakes the next few. If all of those die or freeze before they relay, the rest wake when their waits run out.
    pub fn relay(&self, channels: NonZeroU32) {
        futex::wake_bitset(&self.0, Flags::empty(), Self::FEW, channels).expect("the futex is mapped");
    }

    /// Wakes all who listen on `channels`.
    pub fn ring(&self, channels: NonZeroU32) {
        self.0.fetch_add(1, SeqCst);
        futex::wake_bitset(&self.0, Flags::empty(), i32::MAX as u32, channels).expect("the futex is mapped");
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_relay_reaches_every_listener() {
        const NEVER: Duration = Duration::from_secs(60);
        let (bell, listeners, began) = (Bell(AtomicU32::new(0)), AtomicU32::new(0), Instant::now());
        std::thread::scope(|scope| {
            for _ in 0..50 {
                scope.spawn(|| {
                    listeners.fetch_add(1, SeqCst);
                    while bell.count() == 0 {
                        bell.wait(0, Bell::channel(7), NEVER);
                    }
                    bell.relay(Bell::channel(7));
                });
            }
            while listeners.load(SeqCst) < 50 {
                std::thread::yield_now();
            }
            bell.ring_in_relay(Bell::channel(7));
        });
        assert!(began.elapsed() < NEVER, "a wait has run out");
    }
}
