//! Tells a primary that is stuck from one that is only slow.
//!
//! A frozen process or a wedged commit lock stops the renewals by itself. These are the ways of
//! being stuck that the pump would survive, renewing a lease under which nothing can commit.

use std::time::Duration;

use synod_client::Lease;
use synod_types::Position;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// What does nothing for five periods is stuck. An engine's write stall or the largest transaction
/// takes as long under a short lease as under the default, and neither may cost it; hence the floor.
const STUCK_AFTER_PERIODS: u32 = 5;
const STUCK_AFTER_AT_LEAST: Duration = Duration::from_secs(5);

/// What the pump sees at one tick.
#[derive(Clone, Copy)]
pub(super) struct Pulse {
    pub hears_log_node: bool,
    pub binlog_has_room: bool,
    pub sent: Position,
    pub chosen: Position,
    /// What the engine has taken.
    pub written: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ailment {
    /// The lease is surely gone, though nobody has said so.
    LogNodeSilent,
    /// The lease holds, but would be better off with another member. Says what is stuck.
    Stuck(&'static str),
}

/// Counts ticks, not time, so that a pause of the whole process is not blamed on one of its parts.
pub(super) struct Vitals {
    stuck_after: u32,
    before: Option<Pulse>,
    sessions: Handle,
    /// An empty task on the sessions' threads, which shows that they still get round to things.
    probe: JoinHandle<()>,
    log_node: Streak,
    appends: Streak,
    disk: Streak,
    threads: Streak,
}

impl Vitals {
    /// For a pump that ticks at every renewal, and whose SQL sessions run on `sessions`.
    pub fn new(period: Duration, sessions: Handle) -> Self {
        let limit = (period * STUCK_AFTER_PERIODS).max(STUCK_AFTER_AT_LEAST);
        Self {
            stuck_after: limit.div_duration_f64(period / Lease::RENEWALS_PER_PERIOD) as u32,
            before: None,
            probe: sessions.spawn(async {}),
            sessions,
            log_node: Streak(0),
            appends: Streak(0),
            disk: Streak(0),
            threads: Streak(0),
        }
    }

    pub fn check(&mut self, now: Pulse) -> Option<Ailment> {
        let before = self.before.replace(now).unwrap_or(now);
        let appends_move = now.chosen >= now.sent || now.chosen > before.chosen;
        let disk_moves = now.binlog_has_room && (now.written >= now.chosen || now.written > before.written);
        // Every tick would wake an idle store's threads for nothing; once a period is enough.
        let threads_move = self.threads.0 >= Lease::RENEWALS_PER_PERIOD && self.probe.is_finished();
        if threads_move {
            self.probe = self.sessions.spawn(async {});
        }
        let streaks = [
            (self.appends.count(!appends_move), "its appends do not get through"),
            (self.disk.count(!disk_moves), "its disk is stuck"),
            (self.threads.count(!threads_move), "its SQL threads are stuck"),
        ];
        // The view goes blank only after two silent periods; half of one more allows for a redial.
        if self.log_node.count(!now.hears_log_node) > Lease::RENEWALS_PER_PERIOD / 2 {
            return Some(Ailment::LogNodeSilent);
        }
        streaks.into_iter().find(|&(ticks, _)| ticks > self.stuck_after).map(|(_, what)| Ailment::Stuck(what))
    }
}

/// For how many ticks in a row something has been so.
struct Streak(u32);

impl Streak {
    fn count(&mut self, is_so: bool) -> u32 {
        self.0 = if is_so { self.0.saturating_add(1) } else { 0 };
        self.0
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Builder;

    use super::*;

    /// The first ailment within 20 periods, and the period in which it is found.
    fn watch(are_threads_stuck: bool, pulse: impl Fn(u64) -> Pulse) -> Option<(Ailment, u64)> {
        let sessions = Builder::new_current_thread().build().unwrap();
        let mut vitals = Vitals::new(Duration::from_secs(1), sessions.handle().clone());
        (0..400).find_map(|tick| {
            if !are_threads_stuck {
                sessions.block_on(tokio::task::yield_now());
            }
            Some((vitals.check(pulse(tick))?, tick / 20))
        })
    }

    fn at(sent: u64, chosen: u64, written: u64) -> Pulse {
        let [sent, chosen, written] = [sent, chosen, written].map(Position);
        Pulse { hears_log_node: true, binlog_has_room: true, sent, chosen, written }
    }

    #[test]
    fn neither_idleness_nor_a_crawl_is_an_ailment() {
        assert_eq!(watch(false, |_| at(7, 7, 7)), None);
        assert_eq!(watch(false, |tick| at(9000, 1000 + tick / 80, tick / 80)), None);
    }

    #[test]
    fn each_part_that_stands_still_is_named() {
        let stuck = |what| Some((Ailment::Stuck(what), 5));
        assert_eq!(watch(false, |_| at(8, 7, 7)), stuck("its appends do not get through"));
        assert_eq!(watch(false, |_| at(8, 8, 7)), stuck("its disk is stuck"));
        assert_eq!(
            watch(false, |_| Pulse { binlog_has_room: false, ..at(7, 7, 7) }),
            stuck("its disk is stuck")
        );
        assert_eq!(watch(true, |_| at(7, 7, 7)), stuck("its SQL threads are stuck"));
        let silent = watch(false, |_| Pulse { hears_log_node: false, ..at(7, 7, 7) });
        assert_eq!(silent, Some((Ailment::LogNodeSilent, 0)));
    }
}
