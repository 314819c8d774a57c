//! Makes the payments. A few threads send them, and the calling thread collects their figures once a second.

mod pace;
mod payer;
mod worker;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, sleep};
use std::time::{Duration, Instant, SystemTime};

use anyhow::bail;
use parking_lot::Mutex;

use self::pace::Share;
use crate::alongside::Alongside;
use crate::servers::Servers;
use crate::tally::{Ledger, Tally};
use crate::workload::Workload;
use crate::{Args, LoadReport, Second, block_on};

/// How often a thread checks whether the run has started or ended.
const POLL_EVERY: Duration = Duration::from_millis(10);

/// How long all the connections may take to open.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// What the threads of a run share. Times count from its start.
pub struct Run {
    args: Args,
    pub workload: Arc<Workload>,
    pub servers: Servers,
    /// The index of the server to use. All threads move at once, since none looks for another server while any is answered.
    server: tokio::sync::watch::Sender<usize>,
    start: OnceLock<Instant>,
    /// When the run ends, in nanoseconds. No payment falls due after that.
    end: AtomicU64,
    /// When a payment was last acknowledged, in nanoseconds.
    last_acknowledged: AtomicU64,
    connected: AtomicU64,
    /// Why a connection last failed to open.
    last_refusal: Mutex<String>,
    /// One for each thread: what it has counted since the last collection.
    tallies: Vec<Mutex<Tally>>,
    /// How many payments the server reported as duplicates although it had refused every earlier attempt.
    resurrected: AtomicU64,
    /// How many reads got a wrong answer.
    misread: AtomicU64,
}

impl Run {
    fn now(&self) -> Duration {
        self.start.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn end(&self) -> Duration {
        Duration::from_nanos(self.end.load(Relaxed))
    }

    fn last_acknowledged(&self) -> Duration {
        Duration::from_nanos(self.last_acknowledged.load(Relaxed))
    }

    fn end_now(&self) {
        self.end.fetch_min(self.now().as_nanos() as u64, Relaxed);
    }

    /// Waits for the start, and says whether there is anything to run.
    pub async fn started(&self) -> bool {
        while self.start.get().is_none() {
            tokio::time::sleep(POLL_EVERY).await;
        }
        !self.end().is_zero()
    }

    pub async fn ended(&self) {
        while self.now() < self.end() {
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    fn collect(&self) -> Tally {
        let mut sum = Tally::default();
        for tally in &self.tallies {
            let taken = std::mem::take(&mut *tally.lock());
            sum.add(&taken);
        }
        sum
    }

    /// Starts once every connection is open, so that no payment waits for a login.
    fn start_when_connected(&self, stop: &AtomicBool) -> anyhow::Result<()> {
        let (began, wanted) = (Instant::now(), u64::from(self.args.connections));
        while self.connected.load(Relaxed) < wanted
            && began.elapsed() < CONNECT_TIMEOUT
            && !stop.load(Relaxed)
        {
            sleep(POLL_EVERY);
        }
        let connected = self.connected.load(Relaxed);
        if connected < wanted {
            self.end_now();
        }
        // The start lies far enough ahead for every thread to have seen it by then.
        self.start.get_or_init(|| Instant::now() + 3 * POLL_EVERY);
        if connected < wanted {
            bail!(
                "only {connected} of {wanted} connections opened ({}); lower --connections",
                self.last_refusal.lock()
            );
        }
        Ok(())
    }

    /// Adds a second to `report` as each passes, and returns the sum of those after the warm-up.
    fn watch(&self, report: &mut LoadReport, stop: &AtomicBool, progress: &impl Fn(String)) -> Tally {
        let (mut measured, mut from) = (Tally::default(), Duration::ZERO);
        while from < self.end() {
            let warming_up = from < self.args.warmup;
            let next =
                if warming_up { self.args.warmup } else { Duration::MAX }.min(from + Duration::from_secs(1));
            while let Some(left) = next.min(self.end()).checked_sub(self.now()) {
                sleep(left.min(POLL_EVERY));
                if stop.load(Relaxed) {
                    self.end_now();
                }
            }
            let (tally, to) = (self.collect(), next.min(self.end()));
            let second = Second::new(from..to, &tally);
            progress(format!("{second}{}", if warming_up { "  (warming up)" } else { "" }));
            report.series.push(second);
            if !warming_up {
                measured.add(&tally);
                if let (Some(limit), Some(rate)) = (self.args.stop_above_p99, self.args.rate.per_second())
                    && measured.cannot_hold(limit, rate, to - self.args.warmup, self.args.duration)
                {
                    self.end.fetch_min(to.as_nanos() as u64, Relaxed);
                }
            }
            from = to;
        }
        measured
    }
}

/// Pays until the end, and then settles what is in flight.
pub fn pay(
    args: &Args,
    workload: &Arc<Workload>,
    servers: &Servers,
    stop: &AtomicBool,
    progress: &impl Fn(String),
) -> anyhow::Result<(LoadReport, Ledger)> {
    let threads = u64::from(args.thread_count());
    let run = Arc::new(Run {
        args: args.clone(),
        workload: workload.clone(),
        servers: servers.clone(),
        server: tokio::sync::watch::Sender::new(servers.first),
        start: OnceLock::new(),
        end: AtomicU64::new((args.warmup + args.duration).as_nanos() as u64),
        last_acknowledged: AtomicU64::default(),
        connected: AtomicU64::default(),
        last_refusal: Mutex::default(),
        tallies: (0..threads).map(|_| Mutex::default()).collect(),
        resurrected: AtomicU64::default(),
        misread: AtomicU64::default(),
    });
    thread::scope(|scope| {
        let run = &run;
        let work =
            |thread| scope.spawn(move || block_on(worker::work(run.clone(), Share { thread, threads })));
        let workers: Vec<_> = (0..threads).map(work).collect();
        let alongside = scope.spawn(|| block_on(Alongside::run(run, args)));

        run.start_when_connected(stop)?;
        let unix_time = SystemTime::UNIX_EPOCH.elapsed()? + 3 * POLL_EVERY;
        let mut report = LoadReport::new(args, workload, unix_time);
        let mut measured = run.watch(&mut report, stop, progress);
        report.measured_s = run.end().saturating_sub(args.warmup).as_secs_f64();
        report.rate = measured.committed as f64 / report.measured_s.max(1e-3);

        let mut outcomes = Vec::new();
        for worker in workers {
            let (its_fates, unsent) = worker.join().expect("a worker panicked")?;
            outcomes.push(its_fates);
            report.unsent += unsent;
        }
        measured.add(&run.collect());
        measured.record_gap(run.last_acknowledged(), run.end());
        report.conclude(&measured);
        alongside.join().expect("the work alongside panicked").conclude(&mut report);
        if let count @ 1.. = run.resurrected.load(Relaxed) {
            report
                .check
                .fault(format!("{count} payments were there although every attempt had been refused"));
        }
        if let count @ 1.. = run.misread.load(Relaxed) {
            report.check.fault(format!("{count} reads got a wrong answer"));
        }
        if workload.only_reads() && report.committed == 0 {
            report.check.fault("no read was answered".into());
        }
        Ok((report, Ledger(outcomes)))
    })
}
