//! Decides what may interrupt a schema change once it is logged: nothing, but an alarm that the provider sets.
//!
//! The alarm is on only during a [`Pass`] over a table's rows. An interruption there undoes the whole change, and a later
//! one might leave half of it.

use std::cell::RefCell;
use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::layout::{TIMER_FUNCTION_WORD, TIMER_WORDS};
use crate::sys::symbols::symbols;

/// A way in which a schema change goes through a table's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pass {
    /// It makes a new table or index of them. This ends when the server prepares to put that in the old one's place.
    Rebuild,
    /// It reads them, to check them or to move them between partitions. This ends at the last row.
    Scan,
}

/// How long a schema change may go through rows.
#[derive(Clone, Copy)]
pub enum Allowance {
    /// By the clock.
    Time(Duration),
    /// By what its thread has of the processor, which neither a slow disk nor other work adds to.
    Work(Duration),
}

/// Each counts from the first pass that has such an [`Allowance`].
#[derive(Clone, Copy, Default)]
struct Deadlines {
    time: Option<Instant>,
    /// The thread's clock, and what that may show.
    work: Option<(libc::clockid_t, Duration)>,
}

impl Deadlines {
    fn add(&mut self, allowance: Allowance) {
        match allowance {
            Allowance::Time(time) => drop(self.time.get_or_insert(Instant::now() + time)),
            Allowance::Work(work) => {
                let mut clock = 0;
                // SAFETY: the current thread is alive, and the call writes only to `clock`.
                if unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } == 0 {
                    self.work.get_or_insert((clock, work_done(clock) + work));
                }
            }
        }
    }

    /// Neither can have passed any sooner.
    fn left(&self) -> Duration {
        let time = self.time.map(|it| it.saturating_duration_since(Instant::now()));
        let work = self.work.map(|(clock, most)| most.saturating_sub(work_done(clock)));
        time.into_iter().chain(work).min().unwrap_or(Duration::MAX)
    }
}

fn work_done(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only to `time`.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The time limit of the thread's schema change, which all its passes share.
#[derive(Default)]
struct Limit {
    deadlines: Deadlines,
    has_rung: Arc<AtomicBool>,
    alarm: Option<Alarm>,
}

struct Alarm {
    pass: Pass,
    cancel: Sender<()>,
    waiter: JoinHandle<()>,
}

impl Alarm {
    fn stop(self) {
        drop(self.cancel);
        self.waiter.join().expect("a panic ends the process");
    }
}

thread_local! {
    static LIMIT: RefCell<Option<Limit>> = const { RefCell::new(None) };
}

const KILL_QUERY: c_int = 4;

/// The place of `THD::query_timer`, in words.
static TIMER: OnceLock<usize> = OnceLock::new();

/// Finds the timer of `max_statement_time`, which names `thd_kill_timeout` and the session. Call it before the server is
/// ready, on the thread of a session that is running a statement.
pub(crate) fn find_timer(thread: &Thread) -> Option<usize> {
    let wanted = [symbols().thd_kill_timeout as usize, thread.0 as usize];
    // SAFETY: the session has these two words, and the search ends at them. No word is followed as a pointer.
    let is_there =
        |place: &usize| unsafe { thread.0.cast::<usize>().add(*place).cast::<[usize; 2]>().read() == wanted };
    let place = (TIMER_FUNCTION_WORD..TIMER_WORDS).find(is_there)?;
    Some(*TIMER.get_or_init(|| place - TIMER_FUNCTION_WORD))
}

/// Stops a session's statement as `max_statement_time` would, from a thread that the server does not know.
///
/// # Safety
/// The session must outlive the call.
pub(crate) unsafe fn interrupt(session: Opaque) {
    // SAFETY: the caller vouches for the session.
    unsafe {
        (symbols().my_thread_init)();
        (symbols().thd_kill_timeout)(session);
        (symbols().my_thread_end)();
    }
}

impl Thread {
    /// Forgets an interruption that has come, and the note that [`Self::ignore_interruptions`] has left.
    pub fn forget_interruption(&self) {
        // SAFETY: a `Thread` is alive for as long as it is lent.
        unsafe { (symbols().reset_killed)(self.0) };
    }

    /// Stops the session's `max_statement_time`, forgets a timeout or a `KILL` that has come, and ignores any further `KILL`
    /// until the schema change ends. Call it only for one that has been logged.
    ///
    /// The server refuses a `KILL` only once the provider has returned. Until then it is shown a session that has been
    /// killed during a commit, for which `wsrep_kill_thd` only takes a note.
    pub fn ignore_interruptions(&self) {
        let place = *TIMER.get().expect("each start finds the timer");
        let server = symbols();
        // SAFETY: the search has shown where the timer is. `thr_timer_end` ignores one that is not set, and waits for
        // one that is ringing. Only `put_kill_aside` needs its caller to hold a lock.
        unsafe {
            (server.thr_timer_end)(self.0.cast::<usize>().add(place).cast());
            (server.set_killed)(self.0, KILL_QUERY, 0, std::ptr::null());
            (server.wsrep_thd_kill_lock)(self.0);
            (server.put_kill_aside)(self.0);
            (server.wsrep_thd_kill_unlock)(self.0);
            // The server puts nothing aside for a transaction that it is aborting.
            if self.is_interrupted() {
                (server.reset_killed)(self.0);
            }
        }
    }

    /// Stops the session's schema change as `max_statement_time` would, if this pass is still under way when any of the `allowances`
    /// is spent. This does nothing on an applier, outside a schema change, or within another pass.
    pub fn limit_pass(&self, pass: Pass, allowances: &[Allowance]) {
        // SAFETY: a `Thread` is alive for as long as it is lent.
        if unsafe { (symbols().wsrep_thd_is_local_toi)(self.0) } == 0 {
            return;
        }
        LIMIT.with_borrow_mut(|limit| {
            let limit = limit.get_or_insert_default();
            if limit.alarm.is_none() {
                allowances.iter().for_each(|&it| limit.deadlines.add(it));
                limit.alarm = self.set_alarm(pass, limit.deadlines, limit.has_rung.clone());
            }
        });
    }

    /// Without a thread to spare there is no alarm, and the change only takes its time.
    fn set_alarm(&self, pass: Pass, deadlines: Deadlines, has_rung: Arc<AtomicBool>) -> Option<Alarm> {
        let (cancel, cancelled) = mpsc::channel();
        let session = self.0 as usize;
        let wait = move || {
            while cancelled.recv_timeout(deadlines.left()) == Err(RecvTimeoutError::Timeout) {
                if !deadlines.left().is_zero() {
                    continue;
                }
                has_rung.store(true, SeqCst);
                // SAFETY: the session outlives its schema change, whose end waits for this thread in `Alarm::stop`.
                unsafe { interrupt(session as Opaque) };
                break;
            }
        };
        let waiter = std::thread::Builder::new().name("synod-alarm".into()).spawn(wait).ok()?;
        Some(Alarm { pass, cancel, waiter })
    }

    /// Whether that limit has stopped a pass.
    pub fn has_overrun_limit(&self) -> bool {
        LIMIT.with_borrow(|limit| limit.as_ref().is_some_and(|it| it.has_rung.load(SeqCst)))
    }
}

/// Whether the current thread is in a [`Pass`] that its alarm may interrupt.
pub(crate) fn is_in_pass() -> bool {
    LIMIT.with(|limit| limit.try_borrow().is_ok_and(|it| it.as_ref().is_some_and(|it| it.alarm.is_some())))
}

/// The current thread interrupts its pass itself, which counts as the alarm's doing.
pub(crate) fn note_interruption() {
    LIMIT.with_borrow(|limit| limit.iter().for_each(|it| it.has_rung.store(true, SeqCst)));
}

/// The current thread has come to the end of such a pass, if it is in one. An alarm that came too late to fail the
/// statement is forgotten.
pub(crate) fn end_pass(pass: Pass) {
    let is_over = |alarm: &mut Alarm| alarm.pass == pass || pass == Pass::Rebuild;
    LIMIT.with_borrow_mut(|limit| {
        let Some(limit) = limit else { return };
        let Some(alarm) = limit.alarm.take_if(is_over) else { return };
        alarm.stop();
        let thread = Thread::current();
        if thread.error() == 0 {
            thread.ignore_interruptions();
            limit.has_rung.store(false, SeqCst);
        }
    });
}

/// The current thread's schema change has no time limit from now on.
pub(crate) fn lift_limit() {
    LIMIT.take().and_then(|limit| limit.alarm).into_iter().for_each(Alarm::stop);
}

/// Runs `end`, which ends the current thread's schema change. That can still ask about the limit, but is not interrupted.
pub(crate) fn end_schema_change(end: impl FnOnce(&Thread)) {
    if let Some(alarm) = LIMIT.with_borrow_mut(|limit| limit.as_mut()?.alarm.take()) {
        alarm.stop();
    }
    let thread = Thread::current();
    allow_interruptions(&thread);
    end(&thread);
    LIMIT.set(None);
}

/// Drops the note that [`Thread::ignore_interruptions`] has left. The server drops it with any real interruption.
fn allow_interruptions(thread: &Thread) {
    if !thread.is_interrupted() {
        thread.forget_interruption();
    }
}
