//! Keeps a stored program from going on with a row variable that has no columns.
//!
//! `FOR r IN ...` and `ROW TYPE OF` a cursor begin with a step that learns the row's columns from the query. If that step fails
//! and a `CONTINUE` handler takes the error, the server goes on to the next one, and crashes at the first use of the row.
//! So here such a handler returns to the same step. If that fails again, no handler gets the error.
//!
//! The server makes these steps in its parser, where nothing leads here. So two entries of their method table are replaced.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_uint, c_ulong};
use std::ptr::null_mut;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::methods::{self, Ask, RunInstruction};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;

/// The server's `ME_FATAL`, which marks an error that no handler may take.
const FATAL: c_ulong = 4096;
const UNKNOWN_ERROR: u32 = 1105;

static RUN: Hook<RunInstruction> = Hook::new(methods::LEARN_ROW_TYPE);
static RESUME: Hook<Ask<c_uint>> = Hook::new(methods::RESUME_AFTER_ROW_TYPE);

thread_local! {
    /// The last such step that has run, if it has failed.
    static FAILED: Cell<Opaque> = const { Cell::new(null_mut()) };
    /// The steps to which a handler will return.
    static REPEATED: RefCell<Vec<Opaque>> = const { RefCell::new(Vec::new()) };
}

/// # Safety
/// The server must not be running any stored program yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the threads.
    unsafe {
        RUN.install(run)?;
        RESUME.install(resume)
    }
}

/// A request begins. A handler of the last one may never have returned.
pub(crate) fn forget() {
    REPEATED.with_borrow_mut(Vec::clear);
}

unsafe extern "C" fn run(step: Opaque, thread: Opaque, next: *mut c_uint) -> c_int {
    // SAFETY: the server's arguments are passed on, and the format takes none.
    guarded(|| unsafe {
        // Steps above this one are those of programs that its handler has called, and whose own handlers never returned.
        let is_repeated = REPEATED.with_borrow_mut(|steps| {
            steps.iter().rposition(|it| *it == step).inspect(|&place| steps.truncate(place)).is_some()
        });
        let result = RUN.own()(step, thread, next);
        let error = Thread::new(thread).error();
        let has_failed = result != 0 || error != 0;
        FAILED.set(if has_failed { step } else { null_mut() });
        if has_failed && is_repeated {
            let why =
                c"a CONTINUE handler cannot go on without the columns of a cursor's row; use an EXIT handler";
            (symbols().my_printf_error)(if error == 0 { UNKNOWN_ERROR } else { error }, why.as_ptr(), FATAL);
        }
        result
    })
}

/// The server asks where a `CONTINUE` handler returns to, for an error or a warning of this step. Its own answer is the next.
unsafe extern "C" fn resume(step: Opaque) -> c_uint {
    guarded(|| {
        // SAFETY: the server's argument is passed on.
        let next = unsafe { RESUME.own()(step) };
        if FAILED.get() != step {
            return next;
        }
        REPEATED.with_borrow_mut(|steps| steps.push(step));
        next - 1
    })
}
