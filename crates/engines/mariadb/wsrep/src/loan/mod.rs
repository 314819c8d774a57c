//! Lets one thread take another's next steps for it.
//!
//! Commits must run one at a time, and the server runs each on its session's thread. Waking those threads in turn
//! takes many times as long as the commits do. So a session *lends* itself and sleeps, and one borrower runs all the
//! commits in a row.
//!
//! To the server, the C library and Rust, a thread is its stack and its thread-local storage, which also holds the ID
//! that mutexes record. The borrower takes over both, so the code that it runs cannot tell the difference. Only the
//! kernel can, and meanwhile the lender's kernel thread sleeps with all signals blocked, and touches neither.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "only the machine's code reads contexts"))]

#[cfg_attr(target_arch = "x86_64", path = "x86_64.rs")]
#[cfg_attr(not(target_arch = "x86_64"), path = "unsupported.rs")]
mod machine;

use std::cell::{Cell, UnsafeCell};
use std::marker::PhantomData;
use std::mem::zeroed;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use self::machine::{sleep, switch};

const ASLEEP: u32 = 1;
const RETURNED: u32 = 2;
const FUTEX_WAKE: i32 = libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG;

/// Where a thread has stopped. The registers that a call must preserve are on top of the stack.
#[derive(Default)]
#[repr(C)]
struct Context {
    stack: usize,
    locals: usize,
}

#[derive(Default)]
struct Shared {
    lender: UnsafeCell<Context>,
    borrower: UnsafeCell<Context>,
    state: AtomicU32,
}

// SAFETY: the contexts are the lender's until `state` has `ASLEEP`, and then the loan's until it has `RETURNED`.
unsafe impl Sync for Shared {}

thread_local! {
    /// The current thread's loan, and the signals that it had blocked before.
    static LENT: Cell<Option<(Arc<Shared>, libc::sigset_t)>> = const { Cell::new(None) };
}

/// A thread's promise to [`sleep`](Self::sleep).
pub struct Lender(Arc<Shared>, PhantomData<*const ()>);

/// The right to run a sleeping thread. Dropping it wakes that thread.
pub struct ThreadHandoff(Arc<Shared>);

/// Proof that this process can lend threads.
#[derive(Clone, Copy)]
pub struct Lending(());

impl Lending {
    /// Tries what a loan needs of the processor, the kernel and the C library, and says what is missing.
    pub fn probe() -> Result<Self, &'static str> {
        if cfg!(target_env = "gnu") { machine::probe().map(Self) } else { Err("the C library is not GNU's") }
    }

    /// Prepares to lend the current thread.
    pub fn lend(self) -> (Lender, ThreadHandoff) {
        let shared = Arc::<Shared>::default();
        (Lender(shared.clone(), PhantomData), ThreadHandoff(shared))
    }
}

/// Call it where a statement or a transaction is over. A thread that were still lent there would take the borrower
/// through the rest of its session.
pub(crate) fn assert_not_lent() {
    assert!(LENT.take().is_none(), "a commit has not ended its loan");
}

impl Lender {
    /// Returns when the loan is run, or dropped without that. If it is run, the thread must call [`end_loan`] soon.
    pub fn sleep(self) {
        assert!(LENT.take().is_none(), "a thread is lent to one borrower at a time");
        // SAFETY: the sets are plain data. `sleep` gets a `Shared` that this thread keeps alive, and no signal
        // handler can run on the stack that it has lent.
        unsafe {
            // `sigfillset` would leave out the two signals that the C library keeps for itself.
            let (all, mut blocked) = (u64::MAX, zeroed());
            libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &all, &mut blocked, 8);
            LENT.set(Some((self.0.clone(), blocked)));
            sleep(&*self.0);
        }
        if self.0.state.load(Relaxed) & RETURNED != 0 {
            end_loan();
        }
    }
}

/// If a borrower is running the current thread, lets it go, and returns once it has dropped the loan.
pub fn end_loan() {
    let Some((shared, blocked)) = LENT.take() else { return };
    // SAFETY: a thread whose loan is not returned can only be running inside `ThreadHandoff::run`, which saved its context.
    unsafe {
        if shared.state.load(Relaxed) & RETURNED == 0 {
            switch(shared.lender.get(), shared.borrower.get());
        }
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &blocked, null_mut::<()>(), 8);
    }
}

impl ThreadHandoff {
    /// Runs the lender until it calls [`end_loan`]. It sleeps on until the result is dropped.
    pub fn run(self) -> Finished {
        while self.0.state.load(Acquire) & ASLEEP == 0 {
            std::thread::yield_now();
        }
        // SAFETY: the lender has saved its context, and only this loan can wake it.
        unsafe { switch(self.0.borrower.get(), self.0.lender.get()) };
        Finished { _loan: self }
    }
}

/// A loan that has been run. Dropping it wakes the lender.
pub struct Finished {
    _loan: ThreadHandoff,
}

impl Drop for ThreadHandoff {
    fn drop(&mut self) {
        self.0.state.fetch_or(RETURNED, Release);
        // SAFETY: the word lives as long as `self`.
        unsafe { libc::syscall(libc::SYS_futex, self.0.state.as_ptr(), FUTEX_WAKE, 1) };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::thread;

    use super::*;

    fn kernel_thread() -> i32 {
        // SAFETY: it has no arguments, and cannot fail.
        unsafe { libc::gettid() }
    }

    #[test]
    fn a_thread_stays_itself_whether_its_loan_is_run_or_dropped() {
        let Ok(lending) = Lending::probe() else { return };
        let (borrower, (offer, offers)) = (kernel_thread(), channel());
        let lend_often = move || {
            let (own, id) = (kernel_thread(), thread::current().id());
            for is_run in [true, true, false].repeat(200) {
                let (lender, loan) = lending.lend();
                offer.send((loan, is_run)).unwrap();
                lender.sleep();
                let while_lent = (kernel_thread(), thread::current().id());
                end_loan();
                assert_eq!(while_lent, (if is_run { borrower } else { own }, id));
                assert_eq!((kernel_thread(), thread::current().id()), (own, id));
            }
        };
        let lenders = [(); 8].map(|()| thread::spawn(lend_often.clone()));
        drop(lend_often);
        let id = thread::current().id();
        offers.into_iter().filter(|(_, is_run)| *is_run).for_each(|(loan, _)| drop(loan.run()));
        assert_eq!(thread::current().id(), id);
        lenders.into_iter().for_each(|lender| lender.join().unwrap());
    }

    /// A filter holds for the thread that sets it.
    #[test]
    #[cfg(target_arch = "x86_64")]
    fn nothing_is_lent_where_a_filter_denies_the_switch() {
        use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO};
        let probe_under_filter = || {
            let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
            let mut steps = [
                step(BPF_LD | BPF_ABS, 0, 0),
                step(BPF_JMP | BPF_JEQ, libc::SYS_arch_prctl as u32, 1),
                step(BPF_RET, SECCOMP_RET_ERRNO | libc::EPERM as u32, 0),
                step(BPF_RET, SECCOMP_RET_ALLOW, 0),
            ];
            let filter = libc::sock_fprog { len: 4, filter: steps.as_mut_ptr() };
            // SAFETY: the kernel copies the filter.
            unsafe {
                assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64), 0);
                assert_eq!(
                    libc::prctl(libc::PR_SET_SECCOMP, u64::from(libc::SECCOMP_MODE_FILTER), &filter),
                    0
                );
            }
            Lending::probe().err()
        };
        assert_eq!(
            thread::spawn(probe_under_filter).join().unwrap(),
            Some("the system call arch_prctl is denied")
        );
    }
}
