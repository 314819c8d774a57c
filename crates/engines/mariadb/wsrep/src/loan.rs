//! Lets one thread take another's next steps for it.
//!
//! Commits must run one at a time, and the server runs each on its session's thread. Waking those threads in turn
//! takes many times as long as the commits do. So a session *lends* itself and sleeps, and one borrower runs all the
//! commits in a row.
//!
//! To the server, the C library and Rust, a thread is its stack and its thread-local storage, which also holds the ID
//! that mutexes record. The borrower takes over both, so the code that it runs cannot tell the difference. Only the
//! kernel can, and meanwhile the lender's kernel thread sleeps with all signals blocked, and touches neither.

use std::arch::naked_asm;
use std::cell::{Cell, UnsafeCell};
use std::marker::PhantomData;
use std::mem::{offset_of, zeroed};
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

const ASLEEP: u32 = 1;
const RETURNED: u32 = 2;
const ARCH_SET_FS: u32 = 0x1002;
const FUTEX_WAIT: i32 = libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG;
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
pub struct Loan(Arc<Shared>);

/// Prepares to lend the current thread.
pub fn lend() -> (Lender, Loan) {
    let shared = Arc::<Shared>::default();
    (Lender(shared.clone(), PhantomData), Loan(shared))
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
    // SAFETY: a thread whose loan is not returned can only be running inside `Loan::run`, which saved its context.
    unsafe {
        if shared.state.load(Relaxed) & RETURNED == 0 {
            switch(shared.lender.get(), shared.borrower.get());
        }
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &blocked, null_mut::<()>(), 8);
    }
}

impl Loan {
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
    _loan: Loan,
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.state.fetch_or(RETURNED, Release);
        // SAFETY: the word lives as long as `self`.
        unsafe { libc::syscall(libc::SYS_futex, self.0.state.as_ptr(), FUTEX_WAKE, 1) };
    }
}

/// Saves the caller's context at `rdi`.
macro_rules! save {
    () => {
        "push rbp; push rbx; push r12; push r13; push r14; push r15
         mov [rdi], rsp; mov rax, fs:0; mov [rdi + 8], rax"
    };
}

/// Returns to the caller whose stack is in the context at `r12`.
macro_rules! resume {
    () => {
        "mov rsp, [r12]; pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp; ret"
    };
}

/// Stops the caller, and goes on where `to` has stopped.
#[unsafe(naked)]
unsafe extern "C" fn switch(from: *mut Context, to: *const Context) {
    naked_asm!(
        save!(),
        "mov r12, rsi",
        "mov eax, {prctl}; mov edi, {set}; mov rsi, [r12 + 8]; syscall",
        resume!(),
        prctl = const libc::SYS_arch_prctl,
        set = const ARCH_SET_FS,
    )
}

/// Stops the caller, waits in registers alone until the loan is returned, and goes on where the lender has stopped
/// by then: here if it was not run, and otherwise in `end_loan`.
#[unsafe(naked)]
unsafe extern "C" fn sleep(shared: *const Shared) {
    naked_asm!(
        "lea r8, [rdi + {state}]; lea rdi, [rdi + {lender}]",
        save!(),
        "mov r12, rdi; mov rdi, r8",
        "lock or dword ptr [rdi], {asleep}",
        "2: mov eax, {futex}; mov esi, {wait}; mov edx, {asleep}; xor r10d, r10d; syscall",
        "test dword ptr [rdi], {returned}; jz 2b",
        resume!(),
        state = const offset_of!(Shared, state),
        lender = const offset_of!(Shared, lender),
        asleep = const ASLEEP,
        returned = const RETURNED,
        futex = const libc::SYS_futex,
        wait = const FUTEX_WAIT,
    )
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
        let (borrower, (offer, offers)) = (kernel_thread(), channel());
        let lend_often = move || {
            let (own, id) = (kernel_thread(), thread::current().id());
            for is_run in [true, true, false].repeat(200) {
                let (lender, loan) = lend();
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
}
