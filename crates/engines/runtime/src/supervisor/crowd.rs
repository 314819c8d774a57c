//! Keeps the lease of a primary whose own sessions keep its pipeline from a core.
//!
//! A server with a thread for each connection may have a thousand that want to run. The pipeline is one of them, and
//! can wait for seconds after each turn. A failover would not help, since the sessions follow the lease.
//!
//! A fair scheduler does wake a thread on time that hardly ever runs, and asks for short turns. So such a thread renews the lease in the
//! pipeline's place, but only while the cores are crowded, and not for long. See `journal/crowded-cores.md`.

use std::sync::Arc;
use std::thread::{Builder, available_parallelism, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Cores are crowded if this many threads want each of them. The floor is there because the count is of the whole
/// machine, of which a store may have only a small part.
const THREADS_PER_CORE: usize = 16;
const LEAST_THREADS: usize = 128;

/// A pipeline that has not renewed for this long is taken to be stuck, however crowded the cores are.
const LONGEST_COVER: Duration = Duration::from_secs(8);

/// An idle pipeline renews ten times in a period, so one that has not for a sixth of it is late.
const LOOKS_PER_PERIOD: u32 = 6;

/// The least that Linux grants. With a slice as long as the sessions', a thread that wakes would queue behind them all.
const SHORTEST_SLICE: Duration = Duration::from_micros(100);

/// The cores that this store may use.
#[derive(Clone, Copy)]
pub(super) struct Cores(usize);

impl Cores {
    pub fn count() -> Self {
        Self(available_parallelism().map_or(1, usize::from))
    }

    /// This asks about the machine, since any question about the process takes time for each of its threads.
    pub fn are_crowded(self) -> bool {
        let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
        let runnable = load.split([' ', '/']).nth(3).and_then(|count| count.parse().ok());
        runnable >= Some(LEAST_THREADS.max(THREADS_PER_CORE * self.0))
    }
}

/// Renews the lease whenever the pipeline is late on crowded cores, until it is dropped.
pub(super) struct Cover(Arc<Mutex<Instant>>);

impl Cover {
    pub fn start(
        period: Duration,
        is_crowded: impl Fn() -> bool + Send + 'static,
        renew: impl Fn() + Send + 'static,
    ) -> Self {
        let cover = Self(Arc::new(Mutex::new(Instant::now())));
        let (renewed_at, interval) = (Arc::downgrade(&cover.0), period / LOOKS_PER_PERIOD);
        let watch = move || {
            synod_net::shorten_time_slice(SHORTEST_SLICE);
            while let Some(silence) = renewed_at.upgrade().map(|at| at.lock().elapsed()) {
                if is_due(silence, interval) && is_crowded() {
                    renew();
                }
                sleep(interval.checked_sub(silence).unwrap_or(interval));
            }
        };
        if let Err(error) = Builder::new().name("lease-cover".into()).spawn(watch) {
            tracing::warn!("cannot start a thread ({error}), so crowded cores may cost this store its lease");
        }
        cover
    }

    pub fn note_renewal(&self, now: Instant) {
        *self.0.lock() = now;
    }
}

fn is_due(silence: Duration, interval: Duration) -> bool {
    (interval..LONGEST_COVER).contains(&silence)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn a_late_pipeline_is_covered_only_while_the_cores_are_crowded() {
        let ((answer, answers), (tell, events)) = (channel(), channel());
        [false, true, false].into_iter().for_each(|is_crowded| answer.send(is_crowded).unwrap());
        let also_tell = tell.clone();
        let is_crowded = move || tell.send("look").is_ok() && answers.recv() == Ok(true);
        let _cover =
            Cover::start(Duration::from_millis(6), is_crowded, move || also_tell.send("renew").unwrap());
        assert_eq!(Vec::from_iter(events.iter().take(5)), ["look", "look", "renew", "look", "look"]);
    }

    #[test]
    fn a_stuck_pipeline_loses_its_cover() {
        let due = |millis| is_due(Duration::from_millis(millis), Duration::from_millis(166));
        assert_eq!([100, 200, 7900, 8000].map(due), [false, true, true, false]);
    }
}
