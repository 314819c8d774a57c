//! What stands in for a loan on processors other than x86-64. Running it only wakes the lender, which takes its own
//! next steps. That is several times slower, and otherwise the same.

use std::sync::mpsc::{Receiver, Sender, channel};

/// A thread's promise to [`sleep`](Self::sleep).
pub struct Lender(Receiver<()>);

/// Running it or dropping it wakes the lender.
pub struct Loan {
    _wake: Sender<()>,
}

/// A loan that has been run.
pub struct Finished(#[expect(dead_code, reason = "it is dropped like the real one")] Option<Loan>);

/// Prepares the current thread to sleep.
pub fn lend() -> (Lender, Loan) {
    let (_wake, woken) = channel();
    (Lender(woken), Loan { _wake })
}

impl Lender {
    /// Returns when the loan is run or dropped.
    pub fn sleep(self) {
        let _ = self.0.recv();
    }
}

/// Does nothing, since a thread always runs itself.
pub fn end_loan() {}

impl Loan {
    /// Wakes the lender.
    pub fn run(self) -> Finished {
        Finished(None)
    }
}
