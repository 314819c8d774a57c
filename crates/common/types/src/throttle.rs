//! Slows commits as a disk fills, and refuses them once it is full.
//!
//! This is a token bucket whose rate follows the headroom: commits may use up what is left no
//! faster than in [`HORIZON`]. A roomy disk therefore slows nothing, and a filling one slows
//! commits more and more. That gives trimming, compaction and the operator time, and keeps the
//! overshoot small although the headroom is measured only now and then.

use std::time::Duration;

/// This is longer than a store takes to flush what it has applied, which is when the disk space is really
/// used.
const HORIZON: Duration = Duration::from_secs(30);

/// The lowest rate before commits are refused, in bytes a second. It is about a thousand payments.
/// Without a floor, writes would only ever crawl, and clients would get timeouts instead of a clear
/// refusal.
const LEAST_RATE: u64 = 256 << 10;

/// How much unused time may be saved up for a burst.
const BURST: Duration = Duration::from_secs(1);

/// Why a transaction may not be sequenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotAdmitted {
    /// There is no room for it.
    #[error("a disk is full")]
    DiskFull,
    /// No majority of the stores could apply it, since they have stopped at an earlier record.
    #[error("too many members cannot apply an earlier transaction (see `synod status`)")]
    Disputed,
}

/// Says how much a primary may sequence.
pub struct Throttle {
    headroom: u64,
    /// Bytes that may be sequenced before the next refill. A large transaction leaves a debt.
    credit: i64,
    /// The most credit that can be saved up.
    burst: i64,
    is_disputed: bool,
}

impl Default for Throttle {
    fn default() -> Self {
        Self { headroom: u64::MAX, credit: i64::MAX, burst: 0, is_disputed: false }
    }
}

impl Throttle {
    /// The least headroom with which commits of so many bytes a second are not slowed.
    pub fn headroom_for(bytes_per_second: u64) -> u64 {
        bytes_per_second.saturating_mul(HORIZON.as_secs())
    }

    /// Whether commits have to wait for a refill. On a full disk they are refused without waiting.
    pub fn is_holding_back(&self) -> bool {
        self.credit <= 0 && self.headroom > 0
    }

    /// Whether the parts of large transactions have to wait, so that small ones find some credit left.
    pub fn is_holding_back_parts(&self) -> bool {
        self.credit <= self.burst / 2 && self.headroom > 0
    }

    /// Refuses all transactions because of a dispute, or ends that.
    pub fn set_disputed(&mut self, is_disputed: bool) {
        self.is_disputed = is_disputed;
    }

    /// Fails if a transaction of that size would be refused.
    pub fn require_room(&self, bytes: usize) -> Result<(), NotAdmitted> {
        if self.is_disputed {
            return Err(NotAdmitted::Disputed);
        }
        if bytes as u64 >= self.headroom { Err(NotAdmitted::DiskFull) } else { Ok(()) }
    }

    /// Counts a transaction of that size, unless there is no room for it.
    pub fn admit(&mut self, bytes: usize) -> Result<(), NotAdmitted> {
        self.require_room(bytes)?;
        self.credit -= bytes as i64;
        Ok(())
    }

    /// Adds the credit for the time since the last call.
    pub fn refill(&mut self, headroom: u64, elapsed: Duration) {
        let rate = (headroom / HORIZON.as_secs()).max(LEAST_RATE);
        let earned = |time: Duration| (rate as f64 * time.as_secs_f64()) as i64;
        self.burst = earned(elapsed.max(BURST));
        self.credit = self.credit.saturating_add(earned(elapsed)).min(self.burst);
        self.headroom = headroom;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Offers 10 MiB a second to a disk with `headroom`, on which each byte takes three, for at most
    /// ten minutes. Gives the MiB written in each second until the first refusal.
    fn fill(mut headroom: u64) -> Vec<f64> {
        let (mut throttle, mut seconds) = (Throttle::default(), Vec::new());
        for _ in 0..600 {
            let mut written = 0;
            for _ in 0..20 {
                throttle.refill(headroom, Duration::from_millis(50));
                for _ in 0..128 {
                    if throttle.is_holding_back() {
                        break;
                    }
                    if throttle.admit(4096).is_err() {
                        return seconds;
                    }
                    (written, headroom) = (written + 4096, headroom.saturating_sub(3 * 4096));
                }
            }
            seconds.push(written as f64 / MIB as f64);
        }
        seconds
    }

    #[test]
    fn a_roomy_disk_slows_nothing() {
        assert_eq!(fill(100_000 * MIB), [10.0; 600]);
    }

    #[test]
    fn a_filling_disk_slows_writes_for_a_good_while_and_then_refuses_them() {
        let seconds = fill(1000 * MIB);
        let slowed = seconds.iter().filter(|&&written| written < 10.0).count();
        assert!((30..60).contains(&slowed) && seconds.len() < 600, "{seconds:?}");
        assert!(seconds.iter().all(|&written| written > 0.2), "{seconds:?}");
    }

    #[test]
    fn a_transaction_that_would_not_fit_is_refused_and_a_smaller_one_is_not() {
        let mut throttle = Throttle::default();
        throttle.refill(MIB, Duration::ZERO);
        assert_eq!(
            (throttle.admit(2 * MIB as usize), throttle.admit(100)),
            (Err(NotAdmitted::DiskFull), Ok(()))
        );
    }
}
