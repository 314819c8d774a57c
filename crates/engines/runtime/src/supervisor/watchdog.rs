//! Tells a primary that is stuck from one that is only slow.
//!
//! A frozen process or a stuck commit lock stops the renewals by itself. The watchdog finds the other ways of
//! being stuck, in which the pipeline would go on renewing a lease under which nothing can commit.

use std::time::{Duration, Instant};

use synod_types::Position;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// A part that makes no progress for five lease periods is stuck. The floor is there because an engine's
/// write stall or the largest transaction takes just as long under a short lease, and should not cost the
/// lease.
const STUCK_AFTER_PERIODS: u32 = 5;
const STUCK_AFTER_AT_LEAST: Duration = Duration::from_secs(5);

/// What the pipeline sees at one tick.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub at: Instant,
    pub hears_log_node: bool,
    pub binlog_has_room: bool,
    /// See [`Engine::is_responsive`](crate::Engine::is_responsive).
    pub is_responsive: bool,
    pub sequenced: Position,
    pub sent: Position,
    pub chosen: Position,
    pub applied: Position,
    /// See [`Engine::written`](crate::Engine::written).
    pub written: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stall {
    /// The lease is surely gone, though nobody has said so.
    LogNodeSilent,
    /// The lease is still held, but another member should take over. The text says what is stuck.
    Stuck(&'static str),
}

/// Measures how long each part of a primary has gone without progress.
pub(super) struct Watchdog {
    period: Duration,
    before: Option<Observation>,
    /// When a tick last came very late.
    stood_still_at: Option<Instant>,
    sessions: Handle,
    /// An empty task on the sessions' threads. Its finishing shows that they still run tasks.
    probe: JoinHandle<()>,
    log_node: Streak,
    commits: Streak,
    /// Without a commit, whether or not any waits.
    lull: Streak,
    appends: Streak,
    disk: Streak,
    threads: Streak,
    engine: Streak,
}

impl Watchdog {
    /// For a primary whose SQL sessions run on `sessions`.
    pub fn new(period: Duration, sessions: Handle) -> Self {
        Self {
            period,
            before: None,
            stood_still_at: None,
            probe: sessions.spawn(async {}),
            sessions,
            log_node: Streak::default(),
            commits: Streak::default(),
            lull: Streak::default(),
            appends: Streak::default(),
            disk: Streak::default(),
            threads: Streak::default(),
            engine: Streak::default(),
        }
    }

    pub fn check(&mut self, now: Observation) -> Option<Stall> {
        let before = self.before.replace(now).unwrap_or(now);
        let gap = now.at - before.at;
        let step = gap.min(self.period / 4);
        // For this long the pipeline itself has stood still, and seen nothing.
        let blind = gap - step;
        let appends_move = now.chosen >= now.sent || now.chosen > before.chosen;
        let disk_moves = now.binlog_has_room && (now.written >= now.chosen || now.written > before.written);
        let is_any_waiting = now.sequenced > now.applied || !disk_moves || !now.is_responsive;
        self.commits.count(is_any_waiting && now.applied == before.applied, step);
        if !blind.is_zero() {
            self.stood_still_at = Some(now.at);
        }
        // The view is cleared only after two silent periods. Half a period more leaves time to reconnect.
        if self.log_node.count(!now.hears_log_node, step) > self.period / 2 {
            return Some(Stall::LogNodeSilent);
        }
        // Probing at every tick would wake an idle store's threads for nothing, so it is done once a period.
        let threads_move = self.threads.0 + blind >= self.period && self.probe.is_finished();
        if threads_move {
            self.probe = self.sessions.spawn(async {});
        }
        // Whatever has moved may have stopped again as soon as the pipeline looked away.
        let still_for = |streak: &mut Streak, has_moved: bool| {
            streak.0 = if has_moved { blind } else { streak.0 + gap };
            if has_moved { Duration::ZERO } else { streak.0 }
        };
        let streaks = [
            (still_for(&mut self.appends, appends_move), "its appends do not get through"),
            (still_for(&mut self.disk, disk_moves), "its disk is stuck"),
            (still_for(&mut self.threads, threads_move), "its SQL threads are stuck"),
            (still_for(&mut self.engine, now.is_responsive), "its engine does not respond"),
        ];
        let limit = (self.period * STUCK_AFTER_PERIODS).max(STUCK_AFTER_AT_LEAST);
        // On crowded cores any thread may stand still for seconds. That is excused only while clients are served.
        let is_crowded = self.stood_still_at.is_some_and(|at| now.at - at < limit);
        let is_serving = still_for(&mut self.lull, now.applied > before.applied) <= limit;
        // After a long pause of the whole process, its parts get until the next tick.
        if (is_crowded && is_serving) || gap > limit {
            return None;
        }
        streaks.into_iter().find(|&(length, _)| length > limit).map(|(_, what)| Stall::Stuck(what))
    }

    /// For how long commits have been waiting with none completing. That alone does not end the term, since the cause
    /// may be one that any primary would have.
    pub fn commits_held_for(&self) -> Duration {
        self.commits.0
    }
}

/// How long a condition has held without a break.
#[derive(Default)]
struct Streak(Duration);

impl Streak {
    fn count(&mut self, is_so: bool, step: Duration) -> Duration {
        self.0 = if is_so { self.0 + step } else { Duration::ZERO };
        self.0
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Builder;

    use super::*;

    /// The first stall within 20 periods, and the period in which it is found. A primary that is
    /// stuck looks idle, so this ticks at the idle pace.
    fn watch(are_threads_stuck: bool, observation: impl Fn(u64) -> Observation) -> Option<(Stall, u64)> {
        let sessions = Builder::new_current_thread().build().unwrap();
        let mut watchdog = Watchdog::new(Duration::from_secs(1), sessions.handle().clone());
        let began = Instant::now();
        (0..200).find_map(|tick| {
            if !are_threads_stuck {
                sessions.block_on(tokio::task::yield_now());
            }
            let at = began + Duration::from_millis(100 * tick);
            Some((watchdog.check(Observation { at, ..observation(tick) })?, tick / 10))
        })
    }

    fn at(sent: u64, chosen: u64, written: u64) -> Observation {
        let [sent, chosen, written] = [sent, chosen, written].map(Position);
        Observation {
            at: Instant::now(),
            hears_log_node: true,
            binlog_has_room: true,
            is_responsive: true,
            sequenced: sent,
            sent,
            chosen,
            applied: chosen,
            written,
        }
    }

    #[test]
    fn neither_idleness_nor_a_crawl_is_a_stall() {
        assert_eq!(watch(false, |_| at(7, 7, 7)), None);
        assert_eq!(watch(false, |tick| at(9000, 1000 + tick / 40, tick / 40)), None);
    }

    /// The second in which a stall is found, if the pipeline ticks only at these tenths of a second.
    fn watch_crowded(
        mut ticks: impl Iterator<Item = u64>,
        observation: impl Fn(u64) -> Observation,
    ) -> Option<u64> {
        let sessions = Builder::new_current_thread().build().unwrap();
        let mut watchdog = Watchdog::new(Duration::from_secs(1), sessions.handle().clone());
        let began = Instant::now();
        ticks.find_map(|tick| {
            sessions.block_on(tokio::task::yield_now());
            let at = began + Duration::from_millis(100 * tick);
            watchdog.check(Observation { at, ..observation(tick) }).map(|_| tick / 10)
        })
    }

    #[test]
    fn crowded_cores_do_not_delay_the_end_of_a_term_that_commits_nothing() {
        let now_and_then = (0..1000).filter(|tick| !(1..5).contains(&(tick % 30)));
        assert_eq!(watch_crowded(now_and_then, |_| at(8, 8, 7)), Some(5));
        assert_eq!(watch_crowded((0..1000).step_by(20), |_| at(8, 8, 7)), Some(6));
        // The disk has stopped just after the first tick, so the second still sees it advance.
        let after_a_gap = [0].into_iter().chain(69..1000);
        assert_eq!(watch_crowded(after_a_gap, |tick| at(8, 7 + tick.min(1), tick.min(1))), Some(7));
    }

    #[test]
    fn crowded_cores_end_no_term_that_is_idle_or_still_commits() {
        assert_eq!(watch_crowded((0..1000).filter(|tick| tick % 54 < 6), |_| at(7, 7, 7)), None);
        let unresponsive = |tick| Observation { is_responsive: false, ..at(tick, tick, 0) };
        assert_eq!(watch_crowded((0..1000).step_by(20), unresponsive), None);
    }

    #[test]
    fn a_pause_of_the_whole_process_is_not_blamed_on_a_part() {
        assert_eq!(watch_crowded([0, 1, 300].into_iter(), |_| at(8, 7, 7)), None);
    }

    #[test]
    fn each_part_that_stands_still_is_named() {
        let stuck = |what| Some((Stall::Stuck(what), 5));
        assert_eq!(watch(false, |_| at(8, 7, 7)), stuck("its appends do not get through"));
        assert_eq!(watch(false, |_| at(8, 8, 7)), stuck("its disk is stuck"));
        assert_eq!(
            watch(false, |_| Observation { binlog_has_room: false, ..at(7, 7, 7) }),
            stuck("its disk is stuck")
        );
        assert_eq!(watch(true, |_| at(7, 7, 7)), stuck("its SQL threads are stuck"));
        let unresponsive = watch(false, |_| Observation { is_responsive: false, ..at(7, 7, 7) });
        assert_eq!(unresponsive, stuck("its engine does not respond"));
        let silent = watch(false, |_| Observation { hears_log_node: false, ..at(7, 7, 7) });
        assert_eq!(silent, Some((Stall::LogNodeSilent, 0)));
    }
}
