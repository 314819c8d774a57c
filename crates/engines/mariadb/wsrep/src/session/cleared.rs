//! Fails a `DO` in which one of our functions or a sequence's step was refused, or a stored function or a subquery was interrupted.
//!
//! A `DO` rolls its work back after an error, clears that, and says OK. So the error is raised again afterwards: as the
//! server cleans up the call of the function, which is before it answers, or else as a program's statement ends.

use std::cell::RefCell;

use crate::Thread;
use crate::session::interruptions::SUBQUERIES;
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::methods::{self, Ask};
use crate::sys::process::guarded;

#[derive(Clone)]
struct Error {
    statement: u64,
    code: u32,
    message: String,
}

thread_local! {
    /// The last error that no `DO` may clear, unless a program's handler has taken it.
    static OWED: RefCell<Option<Error>> = const { RefCell::new(None) };
}

static CLEAN_UP: Wrapped<Ask<()>> = Wrapped::new(methods::CLEAN_UP_CALL);

/// # Safety
/// No thread may be running a statement yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let classes = [&["Item_func_sp", "Item_func_nextval", "Item_func_setval"][..], &SUBQUERIES].concat();
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe { CLEAN_UP.install(&classes, clean_up) }
}

unsafe extern "C" fn clean_up(call: Opaque) {
    // SAFETY: the server's own method gets the server's argument.
    guarded(|| unsafe { CLEAN_UP.own(call)(call) });
    end_call();
}

/// The server has no more use for the call of a function.
pub fn end_call() {
    guarded(|| Thread::current_if_any().map(|thread| restore(&thread)));
}

pub(crate) fn note(thread: &Thread, code: u32, message: String) {
    OWED.set(Some(Error { statement: thread.statement(), code, message }));
}

/// A program goes on without an error only if a handler has taken that.
pub(crate) fn begin_instruction(thread: &Thread) {
    OWED.with_borrow_mut(|owed| owed.take_if(|_| thread.error() == 0));
}

/// Returns whether it has failed the thread's statement.
pub(crate) fn restore(thread: &Thread) -> bool {
    let has_said_ok = || thread.is_doing() && thread.error() == 0 && thread.progress().has_ended();
    // The statements of its functions have higher numbers.
    let is_cleared = |it: &&Error| it.statement >= thread.statement() && has_said_ok();
    let owed = OWED.with_borrow(|owed| owed.as_ref().filter(is_cleared).cloned());
    owed.inspect(|it| thread.raise(it.code, &it.message)).is_some()
}
