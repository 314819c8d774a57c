//! The primary writes as fast as it can, its replicas are half as fast, and then it crashes.
//!
//! The replicas' stores are frozen whenever they have used up a quota of CPU time. The quota is lowered until the rate of
//! commits has halved, so the scenario is the same on either engine and on any machine.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use synod_cluster::{Cluster, Process};

use super::{LEASE, Stage, primary};
use crate::history::{Member, longest_gap};
use crate::promise::Promise;
use crate::report::Summary;
use crate::workload::session::Session;
use crate::workload::{COMMAND_PATIENCE, Context, Mix};

/// Each session updates its own rows, all of them in each transaction.
const SESSIONS: u64 = 24;
const ROWS_PER_SESSION: u64 = 500;

/// The largest transaction that both engines allow: 64 MB in this many rows.
const LARGE_ROWS: u64 = 100_000;
const LARGE_ROW_BYTES: usize = 640;
const PAUSE: Duration = Duration::from_secs(2);

/// The crash comes at once after an upset, and in another trial once the backlog has had time to grow.
const AFTER_UPSET: [Duration; 2] = [Duration::ZERO, Duration::from_secs(30)];
const LIMIT_AFTER_UPSET: Duration = Duration::from_secs(10);

/// How often a store's use of CPU is looked at, and for how long it can save up its quota.
const TICK: Duration = Duration::from_millis(1);
const SAVES_UP_FOR: Duration = Duration::from_millis(30);
/// The quotas that are tried, in thousandths of a core.
const QUOTAS: [u64; 15] = [1000, 750, 560, 420, 320, 240, 180, 135, 100, 75, 56, 42, 32, 24, 18];
/// How long the rate of commits is measured for.
const SAMPLE: Duration = Duration::from_secs(3);

/// What puts all replicas far behind.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Upset {
    /// Nothing does, and the load lasts for the whole duration.
    None,
    /// One transaction of the largest size.
    LargeTransaction,
    /// Their stores are frozen for two lease periods.
    Pause,
}

/// Measures the gap in writes after each upset, on a cluster of its own.
pub fn outrun(stage: &Stage, upsets: &[Upset], duration: Duration) -> Result<Summary> {
    // A replica of the row store keeps a sixteenth of this in hand, and is not slow until that is full.
    let stage = stage.clone().with(&["store.memory=256MiB"]);
    let mut summary = Summary::default();
    for &upset in upsets {
        let (delays, limit) = match upset {
            Upset::None => (&[duration][..], LEASE),
            Upset::LargeTransaction | Upset::Pause => (&AFTER_UPSET[..], LIMIT_AFTER_UPSET),
        };
        for &delay in delays {
            let name = format!("outrun-{upset:?}-{}s", delay.as_secs()).to_lowercase();
            summary.absorb(&stage.trial(&name, Mix::Probes, |cluster, context| {
                let gap = measure(cluster, context, upset, delay)?;
                context.recorder.say(&format!("{name}: a gap of {gap:?}, where {limit:?} is allowed"));
                let stopped = || format!("{name} stopped writes for {gap:?}");
                context.recorder.require(Promise::Failover, gap <= limit, stopped);
                Ok(())
            })?);
        }
    }
    Ok(summary)
}

/// What the threads of one trial share.
#[derive(Default)]
struct Race {
    commits: AtomicU64,
    /// The CPU that each replica's store may use, or 0 for no limit.
    quota: AtomicU64,
    is_paused: AtomicBool,
    has_lost_a_session: AtomicBool,
    is_over: AtomicBool,
}

fn measure(cluster: &Cluster, context: &Context, upset: Upset, delay: Duration) -> Result<Duration> {
    let Context { target, recorder, .. } = context;
    let member = primary(context)?;
    let replicas = target.member_list().into_iter().filter(|&other| other != member);
    let stores: Vec<Process> = replicas.map(Process::Store).collect();
    let mut session = Session::open(target, Some(member), COMMAND_PATIENCE)?;
    session.query(&format!("USE {}", target.database))?;
    fill(&mut session, "busy", SESSIONS * ROWS_PER_SESSION, 1)?;
    if upset == Upset::LargeTransaction {
        fill(&mut session, "large", LARGE_ROWS, LARGE_ROW_BYTES)?;
    }

    let race = &Race::default();
    let mut play = || {
        race.halve_the_rate(context)?;
        recorder.injecting(&format!("{upset:?}"), "all replicas".into(), || match upset {
            Upset::None => Ok(()),
            Upset::LargeTransaction => {
                let filling = "b".repeat(LARGE_ROW_BYTES);
                session.query(&format!("UPDATE large SET filling = '{filling}'")).map(drop)
            }
            Upset::Pause => {
                race.is_paused.store(true, Relaxed);
                sleep(PAUSE);
                race.is_paused.store(false, Relaxed);
                Ok(())
            }
        })?;
        recorder.say(&format!("{} commits a second until the crash", race.rate_over(delay)));
        ensure!(
            !race.has_lost_a_session.load(Relaxed),
            "the load ended before the crash; was there a failover?"
        );
        recorder.injecting("Crash", format!("member {member}"), || {
            let (began, _dead) = (recorder.now(), cluster.kill(&Process::of(&[member])));
            ensure!(context.demand_write(), "no member has taken over");
            let span = recorder.since(began);
            Ok(Duration::from_micros(longest_gap(&recorder.history().acknowledged(), span)))
        })
    };
    std::thread::scope(|scope| {
        for &store in &stores {
            scope.spawn(move || race.slow_down(cluster, store));
        }
        for share in 0..SESSIONS {
            scope.spawn(move || race.write(context, member, share));
        }
        let gap = play();
        race.is_over.store(true, Relaxed);
        gap
    })
}

fn fill(session: &mut Session, table: &str, rows: u64, row_bytes: usize) -> Result<()> {
    session.query(&format!("CREATE TABLE {table} (id BIGINT PRIMARY KEY, n BIGINT, filling TEXT)"))?;
    let filling = "a".repeat(row_bytes);
    for ids in Vec::from_iter(0..rows).chunks(1000) {
        let values: Vec<String> = ids.iter().map(|id| format!("({id}, 0, '{filling}')")).collect();
        session.query(&format!("INSERT INTO {table} VALUES {}", values.join(", ")))?;
    }
    Ok(())
}

impl Race {
    /// Updates one share of the rows, until the primary has crashed.
    fn write(&self, context: &Context, member: Member, share: u64) {
        let (database, first) = (&context.target.database, share * ROWS_PER_SESSION);
        let end = first + ROWS_PER_SESSION;
        let update = format!("UPDATE {database}.busy SET n = n + 1 WHERE id >= {first} AND id < {end}");
        let Ok(mut session) = Session::open(&context.target, Some(member), COMMAND_PATIENCE) else { return };
        while !self.is_over.load(Relaxed) {
            match session.query(&update) {
                Ok(_) => drop(self.commits.fetch_add(1, Relaxed)),
                Err(failure) if failure.code().is_some() => {}
                Err(_) => return self.has_lost_a_session.store(true, Relaxed),
            }
        }
    }

    fn slow_down(&self, cluster: &Cluster, store: Process) {
        let pid = cluster.pid(store).expect("the store runs");
        let (mut allowed, mut looked_at, mut frozen) = (cpu_time(pid), Instant::now(), None);
        while !self.is_over.load(Relaxed) {
            sleep(TICK);
            let (used, cores) = (cpu_time(pid), self.quota.load(Relaxed) as f64 / 1000.0);
            let earned = std::mem::replace(&mut looked_at, Instant::now()).elapsed().mul_f64(cores);
            allowed =
                if cores == 0.0 { used } else { (allowed + earned).min(used + SAVES_UP_FOR.mul_f64(cores)) };
            if used > allowed || self.is_paused.load(Relaxed) {
                frozen.get_or_insert_with(|| cluster.freeze(&[store]));
            } else {
                frozen = None;
            }
        }
    }

    /// Gives the replicas less and less CPU, until the primary commits half as much as it did.
    fn halve_the_rate(&self, context: &Context) -> Result<()> {
        sleep(SAMPLE);
        let full = self.rate_over(SAMPLE);
        for quota in QUOTAS {
            self.quota.store(quota, Relaxed);
            // One low sample may be due to something else on the machine.
            if self.rate_over(SAMPLE) <= full / 2
                && let rate = self.rate_over(SAMPLE)
                && rate <= full / 2
            {
                let share = format!("each replica has {quota} thousandths of a core");
                context.recorder.say(&format!("{share}, and {full} commits a second have become {rate}"));
                return Ok(());
            }
        }
        bail!("the rate stays above half of {full} commits a second, however slow the replicas are")
    }

    /// Waits for `time`, and gives the commits a second meanwhile.
    fn rate_over(&self, time: Duration) -> u64 {
        let (began, before) = (Instant::now(), self.commits.load(Relaxed));
        sleep(time);
        ((self.commits.load(Relaxed) - before) as f64 / began.elapsed().as_secs_f64()) as u64
    }
}

/// The CPU time that a process has used, or zero if it is gone.
fn cpu_time(pid: libc::pid_t) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: plain system calls, which write only to these two variables.
    unsafe {
        if libc::clock_getcpuclockid(pid, &mut clock) == 0 {
            libc::clock_gettime(clock, &mut time);
        }
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
