//! A few threads that stay awake run the transactions, from their admission to the end of their commit. So the server's code
//! stays in those cores' caches. Only a transaction that commits, or whose request ends, gives its runner back.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};
use std::sync::{Arc, LazyLock, Once};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use wsrep::loan::{Finished, Lending, ThreadHandoff};

use crate::park::spin_for;
use crate::tune;

const MOST: u64 = 20;

struct Ready {
    loans: VecDeque<(ThreadHandoff, Bed)>,
    awake: u64,
}

static READY: Mutex<Ready> = Mutex::new(Ready { loans: VecDeque::new(), awake: MOST });
static LENGTH: AtomicUsize = AtomicUsize::new(0);
static POLLING: AtomicUsize = AtomicUsize::new(0);
static HAS_WORK: Condvar = Condvar::new();
static LENDING: LazyLock<Lending> = LazyLock::new(|| Lending::probe().unwrap());

/// The lender sleeps until the last of these is dropped.
type Bed = Arc<Mutex<Option<Finished>>>;

thread_local!(static BED: std::cell::Cell<Option<Bed>> = const { std::cell::Cell::new(None) });

struct Sleeper(Waker, #[expect(dead_code)] Bed);

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        self.0.wake_by_ref();
    }
}

/// Keeps the lender asleep until its commit is chosen.
pub fn waker(own: Waker) -> Waker {
    match BED.take() {
        Some(bed) => Arc::new(Sleeper(own, bed)).into(),
        None => own,
    }
}

pub fn alight() {
    BED.take();
    wsrep::loan::end_loan();
}

/// Returns on a runner.
pub fn board() {
    static START: Once = Once::new();
    let start = |_| drop(std::thread::Builder::new().name("synod-run".into()).spawn(run).expect("a thread starts"));
    START.call_once(|| (0..MOST).for_each(start));
    let (lender, loan) = LENDING.lend();
    let mut ready = spin_for(&READY).unwrap_or_else(|| READY.lock());
    if tune::OPP.is_on() && ready.loans.len() >= POLLING.load(Relaxed) {
        if ready.awake < tune::RUNNERS.get() {
            ready.awake += 1;
            drop(ready);
            HAS_WORK.notify_one();
        }
        return;
    }
    let bed = Bed::default();
    BED.set(tune::DEFER.is_on().then(|| bed.clone()));
    ready.loans.push_back((loan, bed));
    LENGTH.store(ready.loans.len(), Relaxed);
    let must_wake = ready.awake < tune::RUNNERS.get().max(1) && ready.loans.len() > POLLING.load(Relaxed);
    ready.awake += u64::from(must_wake);
    drop(ready);
    if must_wake {
        HAS_WORK.notify_one();
    }
    lender.sleep();
}

fn run() {
    loop {
        let began = Instant::now();
        let is_tired = || began.elapsed() >= Duration::from_micros(tune::POLL.get());
        POLLING.fetch_add(1, Relaxed);
        while LENGTH.load(Relaxed) == 0 && !is_tired() {
            tune::pause();
        }
        let mut ready = spin_for(&READY).unwrap_or_else(|| READY.lock());
        POLLING.fetch_sub(1, Relaxed);
        if ready.awake > tune::RUNNERS.get().max(1) || (ready.loans.is_empty() && is_tired()) {
            ready.awake -= 1;
            HAS_WORK.wait(&mut ready);
        }
        let Some((loan, bed)) = ready.loans.pop_front() else { continue };
        LENGTH.store(ready.loans.len(), Relaxed);
        drop(ready);
        let finished = loan.run();
        *bed.lock() = Some(finished);
    }
}
