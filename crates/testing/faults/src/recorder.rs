//! Collects a [`History`] from many threads, on one monotonic clock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use synod_cluster::wait_until;

use crate::history::{Answer, History, Injection, Mark, Micros, Observation, Position, Span, Transaction};
use crate::promise::Promise;

/// The shared notebook of a run.
pub struct Recorder {
    origin: Instant,
    history: Mutex<History>,
    last_mark: AtomicU64,
    /// When the youngest acknowledged transaction began.
    newest_acknowledged: AtomicU64,
    highest_acknowledged: AtomicU64,
}

impl Default for Recorder {
    fn default() -> Self {
        Recorder {
            origin: Instant::now(),
            history: Mutex::default(),
            last_mark: AtomicU64::default(),
            newest_acknowledged: AtomicU64::default(),
            highest_acknowledged: AtomicU64::default(),
        }
    }
}

impl Recorder {
    /// The time on the run's clock.
    pub fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    /// The span from `began` until now.
    pub fn since(&self, began: Micros) -> Span {
        Span { began, ended: self.now() }
    }

    /// The record so far.
    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// A mark that no other transaction has.
    pub fn new_mark(&self) -> Mark {
        self.last_mark.fetch_add(1, Relaxed) + 1
    }

    /// The mark given out last, whose transaction is probably still in flight.
    pub fn last_mark(&self) -> Mark {
        self.last_mark.load(Relaxed)
    }

    /// The highest position that a commit has reported.
    pub fn highest_acknowledged(&self) -> Position {
        self.highest_acknowledged.load(Relaxed)
    }

    /// Records an attempt to write.
    pub fn transaction(&self, transaction: Transaction) {
        if let Answer::Committed(position) = transaction.answer {
            self.newest_acknowledged.fetch_max(transaction.span.began, Relaxed);
            self.highest_acknowledged.fetch_max(position.unwrap_or(0), Relaxed);
        }
        self.history().transactions.push(transaction);
    }

    /// Waits until a transaction that begins from now on is acknowledged.
    pub fn await_write(&self, patience: Duration) -> bool {
        let now = self.now();
        wait_until(patience, Duration::from_millis(10), || self.newest_acknowledged.load(Relaxed) > now)
    }

    /// Records a check that the harness made itself, and returns whether it held.
    pub fn observe(&self, promise: Promise, result: Result<(), String>) -> bool {
        let failure = result.err();
        if let Some(failure) = &failure {
            self.say(&format!("BROKEN {promise:?}: {failure}"));
        }
        let held = failure.is_none();
        self.history().observations.push(Observation { promise, at: self.now(), failure });
        held
    }

    /// Like [`Recorder::observe`], for a condition.
    pub fn require(&self, promise: Promise, held: bool, failure: impl FnOnce() -> String) -> bool {
        self.observe(promise, if held { Ok(()) } else { Err(failure()) })
    }

    /// Records an error that a client got. These come by the thousand, so nothing is said aloud.
    pub fn count_error(&self, documented: bool, describe: impl FnOnce() -> String) {
        let failure = (!documented).then(describe);
        self.history().observations.push(Observation { promise: Promise::Errors, at: self.now(), failure });
    }

    /// Whether the harness itself has seen `promise` broken.
    pub fn has_failed(&self, promise: Promise) -> bool {
        self.history().observations.iter().any(|seen| seen.promise == promise && seen.failure.is_some())
    }

    /// Runs `inject`, and records it as a fault.
    pub fn injecting<T>(&self, kind: &str, detail: String, inject: impl FnOnce() -> T) -> T {
        self.say(&format!("{kind} {detail}"));
        let began = self.now();
        let result = inject();
        self.history().injections.push(Injection { span: self.since(began), kind: kind.into(), detail });
        result
    }

    /// Tells whoever watches the run. The time of day lets them find the moment in the members' logs.
    pub fn say(&self, message: &str) {
        let time = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
        println!("{} {:8.3}s  {message}", &time[11..23], self.now() as f64 / 1e6);
    }
}
