//! Removes the files that the policy no longer keeps. The outcomes of their transactions are saved first, so
//! that lookups still work afterwards. Some of the files are kept as spares, and zeroed so that the log
//! can reuse them.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_segments::Point;
use synod_storage::Spans;
use synod_types::Slot;

use crate::{Host, Shared, outcomes};

/// Spares are given up once nothing has been trimmed for this long. A log so quiet gains little by them.
const KEEP_SPARES_FOR: Duration = Duration::from_secs(60);

/// Zeroing goes on for at most this long before trimming has its turn.
const ZERO_FOR: Duration = crate::TICK;

/// A log that grows by more bytes a second than this writes no zeros. They make a small sync quicker, but double what the disk must
/// take. 120,000 payments a second are well below it. See `journal/log-bandwidth.md`.
const MAX_ZEROED_PER_SECOND: f64 = 100e6;

/// The rate at which the log grows is taken over this long.
const RATE_PERIOD: Duration = Duration::from_secs(1);

/// A rate counts in full only once it has lasted about this long.
const SUSTAINED: Duration = Duration::from_secs(30);

/// How fast the log goes on growing. What is trimmed cannot be brought back, so a short burst must count for little.
#[derive(Default)]
struct Growth {
    average_bytes_per_second: f64,
}

impl Growth {
    /// Takes note of the `bytes` that were chosen during `period`, and returns the bytes a second to leave room for.
    fn measure(&mut self, bytes: u64, period: Duration) -> u64 {
        let rate = bytes as f64 / period.as_secs_f64();
        let weight = period.div_duration_f64(SUSTAINED).min(1.0);
        self.average_bytes_per_second += weight * (rate - self.average_bytes_per_second);
        rate.min(self.average_bytes_per_second) as u64
    }
}

pub async fn run(shared: &Arc<Shared<impl Host>>) -> io::Result<Infallible> {
    let mut consensus = shared.consensus.subscribe();
    let mut trimmed_at = shared.host.now();
    let mut measured_at = shared.host.now();
    let mut growth = Growth::default();
    loop {
        let period = shared.host.now().saturating_sub(measured_at);
        if period >= RATE_PERIOD {
            let bytes = shared.new_bytes.swap(0, Relaxed);
            shared.bytes_per_second.store(growth.measure(bytes, period), Relaxed);
            shared.files.save_bandwidth(bytes as f64 / period.as_secs_f64() > MAX_ZEROED_PER_SECOND);
            measured_at += period;
        }
        let (policy, moved) = (shared.policy(), shared.clone());
        let is_quiet = shared.host.now().saturating_sub(trimmed_at) >= KEEP_SPARES_FOR;
        let spare_budget = if is_quiet { 0 } else { policy.spare_budget() };
        if let Some(spent) = policy.spent() {
            let work = move || {
                moved.files.set_spare_budget(spare_budget)?;
                trim(&moved, spent, policy.is_over_budget())
            };
            shared.host.blocking(work).await?;
            trimmed_at = shared.host.now();
        } else if shared.files.spare_bytes() > spare_budget {
            shared.host.blocking(move || moved.files.set_spare_budget(spare_budget)).await?;
        }
        shared.report_damage();
        shared.publish();
        if shared.files.has_spares_to_zero() {
            zero_spares(shared).await?;
        } else {
            shared.rest(&mut consensus).await;
        }
    }
}

/// Zeroes spares in short steps, using the disk for at most a third of the time.
async fn zero_spares(shared: &Shared<impl Host>) -> io::Result<()> {
    let until = shared.host.now() + ZERO_FOR;
    while shared.files.has_spares_to_zero() && shared.host.now() < until {
        let (began, files) = (shared.host.now(), shared.files.clone());
        shared.host.blocking(move || files.zero_spares()).await?;
        shared.host.sleep(2 * shared.host.now().saturating_sub(began)).await;
    }
    Ok(())
}

fn trim(shared: &Shared<impl Host>, spent: Point, is_over_budget: bool) -> io::Result<()> {
    if shared.outcomes.saved().unbroken_through() < spent {
        outcomes::save(shared)?;
    }
    // If the missing outcomes are only on a member that is away, waiting for them could fill the disk. So a
    // log that is over its budget is trimmed past their gaps.
    let holes = if is_over_budget { Spans::from(shared.files.holes()) } else { Spans::default() };
    let passed = holes.within(&shared.unobtainable_outcomes.lock());
    let through = spent.min(shared.outcomes.saved().with(&passed).unbroken_through());
    shared.trimmed.fetch_max(through.index, Relaxed);
    shared.files.trim(Slot(through.index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_growth_that_lasts_asks_for_room() {
        let mut growth = Growth::default();
        assert!(growth.measure(3000, RATE_PERIOD) <= 100);
        for _ in 0..100 {
            growth.measure(3000, RATE_PERIOD);
        }
        assert!(growth.measure(3000, RATE_PERIOD) > 2800);
        assert_eq!(growth.measure(0, RATE_PERIOD), 0);
    }
}
