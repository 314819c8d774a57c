//! Keeps the loan of a thread that sleeps. Waking the thread puts the loan in a pool's queue, which takes no system call.

use std::sync::Arc;
use std::task::Wake;
use std::thread::{self, Thread};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use wsrep::Loan;

use super::pool::Pool;

pub struct Seat {
    thread: Thread,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Whether a wake-up has come while there was no loan here.
    is_woken: bool,
    nap: Option<Nap>,
    /// It comes a moment after the nap has begun, once the thread has stopped.
    loan: Option<Loan>,
}

/// The sleep of a thread that is lent.
#[derive(Clone, Copy)]
pub struct Nap {
    /// Where it goes on afterwards, if not on its own thread. Only a pool keeps the time.
    pub pool: Option<&'static Pool>,
    pub until: Option<Instant>,
    /// Whether it has been on a runner, and so may hold rows.
    pub has_begun: bool,
}

impl Seat {
    /// For the current thread.
    pub fn new() -> Self {
        Self { thread: thread::current(), state: Mutex::default() }
    }

    /// Says whether the thread should go to sleep, which it must then do.
    pub fn begin(&self, nap: Nap) -> bool {
        let mut state = self.state.lock();
        state.nap = Some(nap).filter(|_| !std::mem::take(&mut state.is_woken));
        state.nap.is_some()
    }

    /// Takes the thread's loan. Unless it has begun a nap, the thread goes on by itself.
    pub fn keep(self: &Arc<Self>, loan: Loan) {
        let mut state = self.state.lock();
        let Some(nap) = state.nap else { return };
        if std::mem::take(&mut state.is_woken) {
            return self.end_nap(state, loan);
        }
        state.loan = Some(loan);
        drop(state);
        if let Nap { pool: Some(pool), until: Some(_), .. } = nap {
            pool.keep_time_for(self.clone());
        }
    }

    /// Wakes the thread if its nap should be over. It says whether that is still to come.
    pub fn check_time(self: &Arc<Self>, now: Instant) -> bool {
        let Some(until) = self.state.lock().nap.and_then(|it| it.until) else { return false };
        if until <= now {
            self.wake_by_ref();
        }
        until > now
    }

    fn end_nap(self: &Arc<Self>, mut state: MutexGuard<'_, State>, loan: Loan) {
        let nap = state.nap.take().expect("a loan is kept only for a nap");
        drop(state);
        if let Some(pool) = nap.pool {
            pool.push(self.clone(), loan, nap.has_begun);
        }
    }
}

impl Wake for Seat {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if let Some(loan) = state.loan.take() {
            return self.end_nap(state, loan);
        }
        state.is_woken = true;
        drop(state);
        self.thread.unpark();
    }
}
