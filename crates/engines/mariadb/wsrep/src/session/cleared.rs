//! Remembers an error that the server clears on its way to an OK.
//!
//! A `DO` rolls its work back after an error, clears that, and says OK. So the error is raised again afterwards: as the
//! server cleans up the call of a function or a subquery, which is before it answers, or else as a program's statement ends.
//!
//! Elsewhere the server clears many errors for good reasons. But only a program's handler may take a *binding* one: one for which
//! InnoDB has undone work, one that the provider [insists on](Thread::insist_on_error), or one in a batch.

use std::cell::{Cell, RefCell};

use crate::Thread;
use crate::session::interruptions::SUBQUERIES;
use crate::sys::abi::Opaque;
use crate::sys::hook::{Hook, Wrapped};
use crate::sys::methods::{self, Ask};
use crate::sys::process::guarded;

#[derive(Clone)]
struct Error {
    connection: u64,
    statement: u64,
    code: u32,
    message: String,
    is_binding: bool,
    /// The depth of a program that the server has entered in spite of it. No handler at that depth or beyond may take it.
    bystander: Option<u32>,
}

thread_local! {
    /// Whether the client's statement is a block. The server shows that only until the first instruction.
    pub(crate) static IS_IN_BLOCK: Cell<bool> = const { Cell::new(false) };
    /// The last error that has failed a statement of the current request, unless a program's handler has taken it.
    static OWED: RefCell<Option<Error>> = const { RefCell::new(None) };
    /// Whether the server has cleaned up the call of a stored function since the client's last statement ended.
    static HAS_FUNCTION: Cell<bool> = const { Cell::new(false) };
}

static CLEAN_UP: Wrapped<Ask<()>> = Wrapped::new(methods::CLEAN_UP_CALL);
static CLEAN_UP_STORED: Hook<Ask<()>> = Hook::new(methods::CLEAN_UP_CALL);

/// # Safety
/// No thread may be running a statement yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let classes = [&["Item_func_nextval", "Item_func_setval"][..], &SUBQUERIES].concat();
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe {
        CLEAN_UP.install(&classes, clean_up)?;
        // This hides the method by which both find their place.
        CLEAN_UP_STORED.install(clean_up_stored)
    }
}

unsafe extern "C" fn clean_up(call: Opaque) {
    // SAFETY: the server's own method gets the server's argument.
    guarded(|| unsafe { CLEAN_UP.own(call)(call) });
    end_call();
}

unsafe extern "C" fn clean_up_stored(call: Opaque) {
    // SAFETY: the server's own method gets the server's argument.
    guarded(|| unsafe { CLEAN_UP_STORED.own()(call) });
    HAS_FUNCTION.set(true);
    end_call();
}

/// The server has no more use for the call of a function.
pub fn end_call() {
    guarded(|| Thread::current_if_any().filter(Thread::is_doing).map(|thread| restore(&thread)));
}

/// The server is raising this error. A statement keeps its first.
pub(crate) fn note(thread: &Thread, code: u32, message: String) {
    // An abort that came while the session was idle is raised outside any request, so no end would follow it.
    if thread.error() == 0 && (!thread.is_idle() || thread.is_nested()) {
        let is_binding = thread.is_in_batch() || thread.hidden_error().is_some();
        let (connection, statement) = (thread.connection(), thread.statement());
        OWED.set(Some(Error { connection, statement, code, message, is_binding, bystander: None }));
    }
}

/// Whether the program at `depth` may run its next instruction. It goes on after an error only if a handler has taken that.
///
/// The server enters the next function of a statement that has failed, whose handler would take an error that is not its own.
/// An aggregate function is resumed with its handlers in force, so there the error has to be raised again.
pub(crate) fn may_go_on(thread: &Thread, depth: u32) -> bool {
    if thread.error() != 0 {
        OWED.with_borrow_mut(|owed| owed.iter_mut().for_each(|it| it.bystander = Some(depth)));
        return false;
    }
    let is_anothers =
        |it: &Error| it.bystander.is_some_and(|from| depth >= from) && it.connection == thread.connection();
    let Some(error) = OWED.take().filter(is_anothers) else { return true };
    thread.raise_again(error.code, &error.message);
    OWED.set(Some(error));
    false
}

/// The provider has heard of the end of a client's own statement.
pub(crate) fn end_statement(ends_request: bool) {
    HAS_FUNCTION.set(false);
    IS_IN_BLOCK.set(false);
    OWED.with_borrow_mut(|owed| owed.take_if(|_| ends_request));
}

/// Returns whether it has failed the thread's statement.
pub(crate) fn restore(thread: &Thread) -> bool {
    let has_said_ok = || thread.error() == 0 && thread.progress().has_ended();
    // The statements of its functions have higher numbers.
    let is_cleared = |it: &&Error| {
        it.statement >= thread.statement() && (it.is_binding || thread.is_doing()) && has_said_ok()
    };
    let owed = OWED.with_borrow(|owed| owed.as_ref().filter(is_cleared).cloned());
    owed.inspect(|it| thread.raise_again(it.code, &it.message)).is_some()
}

impl Thread {
    /// Makes the statement's error, if it has one, binding. Statements such as `OPTIMIZE` are left to give theirs as a row.
    pub fn insist_on_error(&self) {
        if self.error() != 0 && !self.commits_first() {
            let is_current = |it: &&mut Error| it.connection == self.connection() && it.code == self.error();
            OWED.with_borrow_mut(|owed| {
                owed.iter_mut().filter(is_current).for_each(|it| it.is_binding = true)
            });
        }
    }

    /// The number and the text of a binding error that the server has cleared, and that no program's handler has taken.
    pub fn hidden_error(&self) -> Option<(u32, String)> {
        let is_hidden =
            |it: &&Error| it.is_binding && it.connection == self.connection() && self.error() == 0;
        OWED.with_borrow(|owed| owed.as_ref().filter(is_hidden).map(|it| (it.code, it.message.clone())))
    }

    /// Whether the client's statement, which must have run to its end, names a stored function, even if that was never entered.
    pub fn has_stored_function(&self) -> bool {
        HAS_FUNCTION.get()
    }
}
