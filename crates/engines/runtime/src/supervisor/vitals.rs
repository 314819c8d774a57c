//! Telling the log node when this store's machine keeps it waiting, for its CPU or for its disk.
//!
//! Neither measurement touches the engine. A slow statement, a long schema change and overload all make the
//! engine slow, and would make any other primary's just as slow. So this times a small task of its own, in the
//! same way on the primary and on the replicas, and reports only as much of each wait as the store's own work does
//! not explain. It does so only while the log grows, so an idle store is not woken for it.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{available_parallelism, sleep};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use synod_client::{Reporter, View};
use synod_types::{MemberId, Symptom};
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};

use super::Supervisor;
use crate::{Engine, Role};

const INTERVALS_PER_PERIOD: u32 = 10;
const SYNCS_PER_PERIOD: u32 = 4;

/// A commit wakes about this many threads in turn, and waits for a core each time. So the probe adds up the
/// lateness of as many naps. A single nap would show nothing if it were in step with a quota.
const NAPS_PER_INTERVAL: u32 = 10;

/// A store that moves this many bytes a second keeps its disk busy, as when it rebuilds a table. Its syncs then
/// count for less in proportion, down to a fifth.
const BUSY_DISK: f64 = 4e6;
const MAX_DISK_ALLOWANCE: f64 = 5.0;
/// The traffic is averaged over this many syncs, since a burst of writes reaches the disk some time later.
const TRAFFIC_SYNCS: usize = 8;

/// A shorter wait could not matter, and is not worth a message.
const NEGLIGIBLE: Duration = Duration::from_millis(10);

/// Measures for a lease period whenever the store has advanced or is to rehearse, until it is dropped.
pub(super) fn run<E: Engine>(
    reporter: Reporter,
    period: Duration,
    supervisor: &Supervisor<E>,
) -> impl Future<Output = ()> + use<E> {
    let state = supervisor.state.clone();
    let mut probes = Probes {
        reporter,
        view: state.view.clone(),
        member: supervisor.config.member,
        role: state.watch_role(),
        period,
        cores: available_parallelism().map_or(1, |cores| cores.get() as u32),
        cpu_wait: Duration::ZERO,
        is_short_of_cpu: false,
        folder: supervisor.config.store.dir.clone(),
        file: None,
        sync: None,
        usage_at_syncs: VecDeque::new(),
    };
    async move {
        let mut seen = state.engine().position();
        loop {
            let engine = state.engine();
            tokio::select! {
                applied = engine.wait_applied(seen.next()) => if applied.is_err() { return },
                // A starved primary may commit nothing, and silence would pass for a free core.
                () = probes.reporter.until_rehearsing() => {}
            }
            drop(engine);
            seen = state.engine().position();
            let Ok(idle) = spawn_blocking(move || probes.measure()).await else { return };
            probes = idle;
        }
    }
}

struct Probes {
    reporter: Reporter,
    view: watch::Receiver<Option<View>>,
    member: MemberId,
    role: watch::Receiver<Role>,
    period: Duration,
    /// How many cores the store could use when it attached, by its affinity and its quota.
    cores: u32,
    /// The result of the last interval.
    cpu_wait: Duration,
    /// Whether that took half as long again as it should, even if the store's own threads were the cause.
    is_short_of_cpu: bool,
    folder: PathBuf,
    /// A file without a name in the store's folder, so that a crash leaves nothing behind.
    file: Option<Arc<File>>,
    sync: Option<TimedSync>,
    usage_at_syncs: VecDeque<Usage>,
}

/// The last sync that was started.
struct TimedSync {
    began: Instant,
    /// What its wait is divided by.
    allowance: f64,
    task: JoinHandle<()>,
}

impl Probes {
    /// Blocks for a lease period. It has a thread to itself, so that only the scheduler can make it late.
    fn measure(mut self) -> Self {
        self.file = self.file.or_else(|| tempfile::tempfile_in(&self.folder).ok().map(Arc::new));
        for _ in 0..INTERVALS_PER_PERIOD {
            self.probe_disk();
            if self.reporter.is_rehearsing() && !self.is_failing_over() {
                self.rehearse();
            } else {
                self.probe_cpu();
            }
        }
        self
    }

    /// Naps and works by turns for one interval, and reports how much of it was lost in waiting for a core.
    ///
    /// A fair scheduler wakes a thread that only sleeps on time, however crowded its core is. But work would be a
    /// waste on a quiet machine. So the probe works for a quarter of its last wait, and a tenth of the time at most.
    /// That may be most of what a starved store gets, so it does no work while a failover may be waiting for that store.
    fn probe_cpu(&mut self) {
        let interval = self.period / INTERVALS_PER_PERIOD;
        let turn = interval / NAPS_PER_INTERVAL;
        let most = if self.is_failing_over() { Duration::ZERO } else { interval / 10 };
        let work = (self.cpu_wait / 4).min(most) / NAPS_PER_INTERVAL;
        let before = Usage::now();
        let mut planned = Duration::ZERO;
        while before.at.elapsed() < interval {
            sleep(turn - work);
            let woke = Instant::now();
            while woke.elapsed() < work {}
            planned += turn;
        }
        self.is_short_of_cpu = before.at.elapsed() > planned * 3 / 2;
        self.cpu_wait = Usage::now().cpu_wait_since(&before, planned, self.cores);
        report(&self.reporter, Symptom::Cpu, self.cpu_wait);
    }

    /// Works without a break for a tenth of one interval, and reports how long that had to wait for a core.
    ///
    /// A replica has less to do than its primary, and so waits less on cores that are just as crowded. This shows what it
    /// would get in the place of a primary that is starved.
    fn rehearse(&self) {
        let (interval, began) = (self.period / INTERVALS_PER_PERIOD, Instant::now());
        let done_at = thread_time() + interval / 10;
        while thread_time() < done_at {}
        let took = began.elapsed();
        let lost = took.saturating_sub(interval / 10);
        sleep(interval.saturating_sub(took));
        report(&self.reporter, Symptom::Cpu, lost.max(began.elapsed().saturating_sub(interval)));
    }

    /// Reports the sync that is under way, which may never end, or else starts one if that is due.
    fn probe_disk(&mut self) {
        match &self.sync {
            // A sync would seem slow because its thread gets no core.
            _ if self.is_short_of_cpu => {}
            Some(sync) if !sync.task.is_finished() => {
                report(&self.reporter, Symptom::StoreDisk, sync.began.elapsed().div_f64(sync.allowance));
            }
            Some(sync) if sync.began.elapsed() < self.period / SYNCS_PER_PERIOD => {}
            // A failover may be waiting for the log's syncs, and a slow disk that both share would make them take turns.
            _ if !self.has_primary() => {}
            _ => self.start_sync(),
        }
    }

    fn has_primary(&self) -> bool {
        self.view.borrow().as_ref().is_some_and(|view| view.primary.is_some())
    }

    /// Whether there is no primary, or this store is to be it and takes no writes yet.
    fn is_failing_over(&self) -> bool {
        let primary = self.view.borrow().as_ref().and_then(|view| view.primary);
        primary.is_none_or(|primary| primary == self.member && *self.role.borrow() != Role::Primary)
    }

    fn start_sync(&mut self) {
        let Some(file) = self.file.clone() else { return };
        let usage = Usage::now();
        let allowance = self.usage_at_syncs.front().map_or(1.0, |oldest| usage.disk_allowance_since(oldest));
        if self.usage_at_syncs.len() == TRAFFIC_SYNCS {
            self.usage_at_syncs.pop_front();
        }
        self.usage_at_syncs.push_back(usage);
        let (reporter, began) = (self.reporter.clone(), usage.at);
        let task = spawn_blocking(move || {
            // A disk that fails or is full is for the engine to find out about, and to act on.
            let _ = file.write_all_at(&[1], 0).and_then(|()| file.sync_data());
            report(&reporter, Symptom::StoreDisk, began.elapsed().div_f64(allowance));
        });
        self.sync = Some(TimedSync { began, allowance, task });
    }
}

/// What all of this process's threads had used at one moment.
#[derive(Clone, Copy)]
struct Usage {
    at: Instant,
    cpu: Duration,
    disk_bytes: u64,
}

impl Usage {
    fn now() -> Self {
        // SAFETY: `rusage` holds only integers, and the call gets a pointer to a live one.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_SELF, &mut usage);
            usage
        };
        let time = |it: libc::timeval| Duration::new(it.tv_sec as u64, 1000 * it.tv_usec as u32);
        Self {
            at: Instant::now(),
            cpu: time(usage.ru_utime) + time(usage.ru_stime),
            disk_bytes: 512 * (usage.ru_inblock + usage.ru_oublock) as u64,
        }
    }

    /// How much longer than `planned` the time since `before` was, beyond what the store's own threads explain. A
    /// store that gets half of its cores is busy, and not starved.
    fn cpu_wait_since(&self, before: &Self, planned: Duration, cores: u32) -> Duration {
        let explained = 2 * self.cpu.saturating_sub(before.cpu) / cores;
        (self.at - before.at).saturating_sub(planned + explained)
    }

    fn disk_allowance_since(&self, before: &Self) -> f64 {
        let seconds = (self.at - before.at).as_secs_f64().max(f64::EPSILON);
        let rate = self.disk_bytes.saturating_sub(before.disk_bytes) as f64 / seconds;
        (rate / BUSY_DISK).clamp(1.0, MAX_DISK_ALLOWANCE)
    }
}

/// How long the calling thread has been on a core.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn report(reporter: &Reporter, symptom: Symptom, waited: Duration) {
    if waited > NEGLIGIBLE {
        reporter.waited(symptom, waited);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a store has used after so many milliseconds, with its CPU time in milliseconds too.
    fn usage(began: Instant, millis: u64, cpu: u64, disk_bytes: u64) -> Usage {
        Usage { at: began + Duration::from_millis(millis), cpu: Duration::from_millis(cpu), disk_bytes }
    }

    #[test]
    fn a_store_that_waits_for_its_own_threads_is_not_starved() {
        let (began, planned) = (Instant::now(), Duration::from_millis(20));
        let wait = |cpu| usage(began, 120, cpu, 0).cpu_wait_since(&usage(began, 0, 0, 0), planned, 4);
        assert_eq!(wait(240), Duration::ZERO);
        assert_eq!(wait(20), Duration::from_millis(90));
    }

    #[test]
    fn a_disk_that_the_store_keeps_busy_may_be_up_to_five_times_slower() {
        let began = Instant::now();
        let allowance = |bytes| usage(began, 2000, 0, bytes).disk_allowance_since(&usage(began, 0, 0, 0));
        assert_eq!([2_000_000, 16_000_000, 900_000_000].map(allowance), [1.0, 2.0, 5.0]);
    }
}
