//! The runners' threads, their queue, and the *watcher*, which sees to it that no ride holds up another for long.
//!
//! The server can keep a runner for any time: for a lock, a disk or a large statement. The watcher then writes that runner off, and
//! another takes its place. A session that gets no runner all the same is sent back to its own thread, by dropping its loan.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::Wake;
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use synod_telemetry::{Counter, Metrics};
use wsrep::{Lending, Loan};

use super::governor::{Governor, PERIOD, Work};
use super::seat::Seat;
use crate::park::spin_for;

/// A runner with nothing to do polls for this long, and then sleeps. Meanwhile any other thread may have its core.
const POLLING: Duration = Duration::from_micros(200);

/// More than this many do not poll. The busier the machine looks, the less the kernel searches for an idle core.
const MAX_POLLING: usize = 2;

/// How often the watcher looks, while the pool is open.
const TICK: Duration = Duration::from_millis(1);

/// The longest that a ride counts as one of the pool's, and the longest that a session waits for one. A runner that has lost its
/// core may wait for two of the kernel's ticks, of 4 ms each. More threads would then only take more cores from the others.
const PATIENCE: Duration = Duration::from_millis(10);

/// While so many runners are written off, no session boards. Their threads never end, since that would cancel their reads of files.
pub const MAX_WRITTEN_OFF: usize = 64;

pub struct Pool {
    pub lending: Lending,
    size: usize,
    state: Mutex<State>,
    /// These two change only under the lock.
    is_open: AtomicBool,
    has_queue: AtomicBool,
    watcher: OnceLock<Thread>,
    counters: Counters,
}

#[derive(Default)]
struct State {
    /// Those that have begun come first.
    queue: VecDeque<Ride>,
    /// The runners that have a ride, and since when.
    busy: Vec<(ThreadId, Instant)>,
    /// How many runners poll or are about to, and how many are kept by a long ride.
    idle: usize,
    written_off: usize,
    /// The last to fall asleep is the first to be woken. Its core is the likeliest to be free, and spare runners stay asleep.
    asleep: Vec<Thread>,
    /// The seats that have begun a nap with a limit since the watcher's last look.
    timed: Vec<Arc<Seat>>,
    work: Work,
}

struct Ride {
    seat: Arc<Seat>,
    loan: Loan,
    has_begun: bool,
    queued: Instant,
}

pub struct Counters {
    rides: Counter,
    replaced: Counter,
}

impl Counters {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            rides: metrics
                .counter("synod_mariadb_runner_transactions_total", "Transactions begun on a runner"),
            replaced: metrics
                .counter("synod_mariadb_replaced_runners_total", "Runners that a transaction kept too long"),
        }
    }
}

impl Pool {
    /// Unless it `is_governed`, it is always open.
    pub fn start(
        lending: Lending,
        size: usize,
        is_governed: bool,
        counters: Counters,
    ) -> std::io::Result<&'static Self> {
        let pool: &Self = Box::leak(Box::new(Self {
            lending,
            size,
            state: Mutex::default(),
            is_open: (!is_governed).into(),
            has_queue: false.into(),
            watcher: OnceLock::new(),
            counters,
        }));
        let watch = move || pool.watch(is_governed.then(Governor::new));
        let watcher = thread::Builder::new().name("synod-watch".into()).spawn(watch)?;
        pool.watcher.get_or_init(|| watcher.thread().clone());
        Ok(pool)
    }

    /// Whether sessions should board. If there are `candidates` enough to fill it, a closed pool will try again.
    pub fn is_open_to(&self, candidates: usize) -> bool {
        let is_open = self.is_open.load(Relaxed);
        if !is_open && candidates >= self.size {
            self.watcher.wait().unpark();
        }
        is_open
    }

    /// Has the thread of `seat` go on soon, on a runner or else by itself.
    pub fn push(&self, seat: Arc<Seat>, loan: Loan, has_begun: bool) {
        let ride = Ride { seat, loan, has_begun, queued: Instant::now() };
        let mut state = self.lock();
        if self.is_open.load(Relaxed) && state.written_off < MAX_WRITTEN_OFF {
            let place = state.queue.partition_point(|it| it.has_begun || !has_begun);
            state.queue.insert(place, ride);
            self.call_runners(state);
        }
    }

    /// Wakes `seat` by the end of its nap.
    pub fn keep_time_for(&self, seat: Arc<Seat>) {
        let mut state = self.lock();
        if self.is_open.load(Relaxed) {
            return state.timed.push(seat);
        }
        drop(state);
        seat.wake();
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        spin_for(&self.state).unwrap_or_else(|| self.state.lock())
    }

    /// Tells as many runners of the queue as it needs.
    fn call_runners(&self, mut state: MutexGuard<'_, State>) {
        let wanted = state.queue.len().min(self.size.saturating_sub(state.busy.len()));
        let still_asleep = state.asleep.len().saturating_sub(wanted.saturating_sub(state.idle));
        let woken = state.asleep.split_off(still_asleep);
        state.idle += woken.len();
        self.has_queue.store(!state.queue.is_empty(), Relaxed);
        drop(state);
        woken.iter().for_each(Thread::unpark);
    }

    /// A runner's life. It is counted as idle at first.
    fn run(&self) {
        wsrep::never_preempt();
        let (me, mut state) = (thread::current().id(), self.lock());
        loop {
            let until = Instant::now() + POLLING;
            while state.queue.is_empty() && state.idle <= MAX_POLLING && Instant::now() < until {
                drop(state);
                while !self.has_queue.load(Relaxed) && Instant::now() < until {
                    thread::yield_now();
                }
                state = self.lock();
            }
            state.idle -= 1;
            if let Some(ride) = state.queue.pop_front() {
                self.has_queue.store(!state.queue.is_empty(), Relaxed);
                state.busy.push((me, Instant::now()));
                drop(state);
                let work = self.carry(ride);
                // It holds nothing now. Whoever waits for this core would otherwise get it at a tick, in the middle of a ride.
                thread::yield_now();
                state = self.lock();
                if let Some(place) = state.busy.iter().position(|it| it.0 == me) {
                    state.busy.swap_remove(place);
                    state.work.elapsed += work.elapsed;
                    state.work.computed += work.computed;
                    state.idle += 1;
                    continue;
                }
                state.written_off -= 1;
            }
            state.asleep.push(thread::current());
            while state.asleep.iter().any(|it| it.id() == me) {
                drop(state);
                thread::park();
                state = self.lock();
            }
        }
    }

    /// Runs a session until it sleeps or alights.
    fn carry(&self, Ride { seat, mut loan, has_begun, .. }: Ride) -> Work {
        if !has_begun {
            self.counters.rides.inc();
        }
        Work::of(|| {
            loan.run();
            seat.keep(loan);
        })
    }

    /// The watcher's life. While the pool is closed, it sleeps.
    fn watch(&'static self, mut governor: Option<Governor>) {
        loop {
            if governor.is_some() {
                thread::park();
            }
            let mut state = self.lock();
            self.is_open.store(true, Relaxed);
            state.work = Work::default();
            drop(state);
            let (mut timed, mut judged) = (Vec::new(), Instant::now());
            let rest = loop {
                self.look(&mut timed);
                thread::sleep(TICK);
                if judged.elapsed() >= PERIOD {
                    judged = Instant::now();
                    let work = take(&mut self.lock().work);
                    if let Some(rest) = governor.as_mut().and_then(|it| it.judge(work)) {
                        break rest;
                    }
                }
            };
            let mut state = self.lock();
            self.is_open.store(false, Relaxed);
            self.has_queue.store(false, Relaxed);
            timed.append(&mut state.timed);
            let queue = take(&mut state.queue);
            drop((state, queue));
            timed.into_iter().for_each(Wake::wake);
            thread::sleep(rest);
        }
    }

    /// Replaces the runners that are kept too long, and ends the waits that are.
    fn look(&'static self, timed: &mut Vec<Arc<Seat>>) {
        let (mut state, now) = (self.lock(), Instant::now());
        let kept = state.busy.extract_if(.., |it| now > it.1 + PATIENCE).count();
        state.written_off += kept;
        state.work.elapsed += PATIENCE * kept as u32;
        let mut late = Vec::new();
        while let Some(place) = state.queue.iter().position(|it| now > it.queued + PATIENCE) {
            late.push(state.queue.remove(place));
        }
        let missing = self.size.saturating_sub(state.busy.len() + state.idle + state.asleep.len());
        state.idle += missing;
        timed.append(&mut state.timed);
        self.call_runners(state);
        drop(late);
        self.counters.replaced.add(kept as u64);
        timed.retain(|seat| seat.check_time(now));
        for _ in 0..missing {
            if thread::Builder::new().name("synod-run".into()).spawn(|| self.run()).is_err() {
                self.lock().idle -= 1;
            }
        }
    }
}
