//! Lets one thread take another's next steps for it: the *lender* sleeps, and whoever has its [`Loan`] can run it.
//!
//! To the server, the C library and Rust, a thread is its stack and its thread-local storage, which also holds `errno` and the ID
//! that mutexes record. The borrower takes over both, so the code that it runs cannot tell the difference. Only the
//! kernel can, and meanwhile the lender's kernel thread sleeps with all signals blocked, and touches neither.
//!
//! So a signal that is sent to the lender waits for the loan's end. A fault or an `abort` reaches the borrower, whose handler finds
//! the lender's stack and session. The kernel charges the processor's time to the borrower.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "only the machine's code reads contexts"))]

#[cfg_attr(target_arch = "x86_64", path = "x86_64.rs")]
#[cfg_attr(not(target_arch = "x86_64"), path = "unsupported.rs")]
mod machine;
mod proof;

use std::cell::{RefCell, UnsafeCell};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};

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

/// A thread's own side of its loan.
struct Lent {
    shared: Arc<Shared>,
    /// The signals that it had blocked before.
    blocked: u64,
}

thread_local! {
    static LENT: RefCell<Option<Lent>> = const { RefCell::new(None) };
}

/// The right to run a sleeping thread. Dropping it wakes that thread.
pub struct Loan(Arc<Shared>);

/// Shows that this process can lend threads. [`Lending::prove`] makes it.
#[derive(Clone, Copy)]
pub struct Lending(());

impl Lending {
    /// Hands the current thread's loan to `give`, and sleeps. It returns when another thread runs the loan, or when that is dropped.
    pub fn lend(self, give: impl FnOnce(Loan)) {
        assert!(!is_borrowed(), "a thread has one loan at a time");
        let shared = Arc::<Shared>::default();
        let blocked = block_signals(u64::MAX);
        give(Loan(shared.clone()));
        // SAFETY: this thread keeps `shared` alive until it is returned, and no signal handler can run on the stack that it has lent.
        unsafe { sleep(&*shared) };
        LENT.set(Some(Lent { shared, blocked }).filter(Lent::is_borrowed));
    }
}

/// Whether another thread is running the current one.
pub fn is_borrowed() -> bool {
    // The handlers of `exit` run after the thread's variables are gone.
    LENT.try_with(|it| it.borrow().is_some()).unwrap_or(false)
}

/// Lets the borrower go, if there is one. It returns when the loan is run again, or dropped.
pub fn leave_borrower() {
    if is_borrowed() {
        LENT.set(LENT.take().inspect(Lent::leave_borrower).filter(Lent::is_borrowed));
    }
}

/// Sets the kernel thread's mask, and gives the last one. The C library would leave out the two signals that it keeps for itself.
fn block_signals(mask: u64) -> u64 {
    let mut last = 0u64;
    // SAFETY: the kernel reads one word and writes one.
    let result =
        unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &mask, &mut last, 8usize) };
    assert_eq!(result, 0, "a thread can block signals");
    last
}

impl Lent {
    fn is_borrowed(&self) -> bool {
        self.shared.state.load(Acquire) & RETURNED == 0
    }

    fn leave_borrower(&self) {
        assert!(self.is_borrowed(), "a returned loan is forgotten at once");
        // SAFETY: a thread whose loan is not returned can only be running inside `Loan::run`, which has saved its context.
        unsafe { switch(self.shared.lender.get(), self.shared.borrower.get()) };
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        // A thread that ends while it is borrowed would end the borrower's kernel thread, and leave its own asleep.
        while self.is_borrowed() {
            self.leave_borrower();
        }
        block_signals(self.blocked);
    }
}

impl Loan {
    /// Runs the lender until it calls [`leave_borrower`], or is about to end.
    pub fn run(&mut self) {
        assert!(!is_borrowed(), "a borrower is on its own thread");
        while self.0.state.load(Acquire) & ASLEEP == 0 {
            std::thread::yield_now();
        }
        // SAFETY: the lender has saved its context, and only this loan can wake it.
        unsafe { switch(self.0.borrower.get(), self.0.lender.get()) };
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.state.fetch_or(RETURNED, Release);
        // SAFETY: the word lives as long as `self`.
        unsafe { libc::syscall(libc::SYS_futex, self.0.state.as_ptr(), FUTEX_WAKE, 1) };
    }
}
