//! Polling instead of sleeping, while rounds of the log follow one another back to back.
//!
//! A round passes through six threads, and waking each of them costs more than the work it does. A thread
//! that polls is spared that, but burns a core. That is worth it only when somebody is waiting out one round
//! before starting the next, as the writers of a locked row do. So a thread polls only while rounds come
//! quickly *and* one at a time. Under heavy load they overlap, and an idle member has none.

use std::sync::LazyLock;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// Rounds count as back to back if they are at most this far apart, and a thread polls for this long after
/// each. Slower rounds have little to gain, since their time goes to the disk or the network.
const WINDOW: Duration = Duration::from_micros(1500);

/// The same for confirmations, which wait for no disk. They never overlap, so only their pace shows that somebody waits for each.
const CONFIRMATION_WINDOW: Duration = Duration::from_micros(750);

/// The lead that back-to-back rounds must have over the others, which count double, before polling starts. Commits
/// that arrive independently of each other seldom get this far, whatever their rate.
const THRESHOLD: u8 = 16;

/// A primary's machine polls on three cores. Under a smaller CPU quota than that and one core for the work,
/// polling would use the quota up, and the kernel would stop the whole member until its next period.
const MIN_CORES: usize = 4;

/// The cores that this process may use, by its affinity and its CPU quota when it first asked.
static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

/// Decides when a thread should poll.
#[derive(Debug)]
pub struct BusyPoll {
    cores: usize,
    lead: u8,
    last_round: Option<Instant>,
}

impl Default for BusyPoll {
    fn default() -> Self {
        Self::on_cores(*CORES)
    }
}

impl BusyPoll {
    fn on_cores(cores: usize) -> Self {
        Self { cores, lead: 0, last_round: None }
    }

    /// Takes note of a round, and of whether another is under way at the same time.
    pub fn note_round(&mut self, now: Instant, overlaps: bool) {
        let is_quick = self.last_round.replace(now).is_some_and(|last| now - last <= WINDOW);
        self.lead = if is_quick && !overlaps {
            (self.lead + 1).min(2 * THRESHOLD)
        } else {
            self.lead.saturating_sub(2)
        };
    }

    /// Takes note of a round that confirms strong reads. Use another `BusyPoll` for these than for commits.
    pub fn note_confirmation(&mut self, now: Instant) {
        self.note_round(now, self.last_round.is_some_and(|last| now - last > CONFIRMATION_WINDOW));
    }

    /// How long to poll for, as things stand.
    pub fn window(&self) -> Polling {
        let pays_off = self.cores >= MIN_CORES && self.lead >= THRESHOLD;
        Polling { until: self.last_round.filter(|_| pays_off).map(|last| last + WINDOW) }
    }
}

/// A time until which to poll. The default is not to poll at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Polling {
    until: Option<Instant>,
}

impl Polling {
    /// Whether to poll once more. It first lets any other thread that wants this core have it.
    fn goes_on(self) -> bool {
        let goes_on = self.until.is_some_and(|until| Instant::now() < until);
        if goes_on {
            std::thread::yield_now();
        }
        goes_on
    }

    /// Waits for the next message, or gives `None` once all senders are gone.
    pub fn receive<T>(self, queue: &Receiver<T>) -> Option<T> {
        loop {
            match queue.try_recv() {
                Ok(message) => return Some(message),
                Err(_) if self.goes_on() => {}
                Err(_) => return queue.recv().ok(),
            }
        }
    }

    /// Keeps a single-threaded runtime polling its sockets. It never resolves, so race it with the real wait.
    pub async fn keep_awake(self) -> std::convert::Infallible {
        while self.goes_on() {
            tokio::task::yield_now().await;
        }
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ROUND: Duration = Duration::from_micros(300);

    /// The share of rounds after which a thread would poll, if they began with these gaps between them.
    fn share_polled(gaps: impl Iterator<Item = Duration>) -> f64 {
        let (mut busy, mut now, mut polled) = (BusyPoll::on_cores(MIN_CORES), Instant::now(), 0);
        for gap in gaps.take(100_000) {
            now += gap;
            busy.note_round(now, gap < ROUND);
            polled += u32::from(busy.window().until.is_some());
        }
        f64::from(polled) / 100_000.0
    }

    #[test]
    fn a_client_that_waits_for_each_round_is_polled_for() {
        assert!(share_polled(std::iter::repeat(2 * ROUND)) > 0.99);
    }

    #[test]
    fn independent_commits_are_seldom_polled_for_at_any_rate() {
        for rate in [10.0, 300.0, 1_000.0, 1_700.0, 3_000.0, 30_000.0] {
            let mut random = StdRng::seed_from_u64(1);
            let gap = || Duration::from_secs_f64(-random.random::<f64>().ln() / rate);
            let share = share_polled(std::iter::repeat_with(gap));
            assert!(share < 0.02, "{share} at {rate} a second");
        }
    }

    #[test]
    fn confirmations_are_polled_for_only_at_a_quicker_pace_than_commits() {
        let is_polled = |gap: Duration| {
            let (mut busy, start) = (BusyPoll::on_cores(MIN_CORES), Instant::now());
            (0..100).for_each(|round| busy.note_confirmation(start + round * gap));
            busy.window().until.is_some()
        };
        assert!(is_polled(ROUND) && !is_polled(WINDOW));
    }

    #[test]
    fn a_process_with_few_cores_never_polls() {
        let (mut busy, now) = (BusyPoll::on_cores(MIN_CORES - 1), Instant::now());
        (0..100).for_each(|_| busy.note_round(now, false));
        assert!(busy.window().until.is_none());
    }

    #[test]
    fn polling_ends_soon_after_the_last_round() {
        let (mut busy, long_ago) = (BusyPoll::on_cores(MIN_CORES), Instant::now() - 2 * WINDOW);
        (0..100).for_each(|_| busy.note_round(long_ago, false));
        assert!(busy.window().until.is_some() && !busy.window().goes_on());
    }
}
