//! Keeps users' stored programs from running in the threads that have every privilege: appliers, our own sessions, and those
//! of `synod follow`.
//!
//! The server calls a `DETERMINISTIC` function as it makes or opens a view, to learn a column's type. A view's file holds no
//! types, so nothing needs the answer. There a function gives NULL at once, which is no error, and the view is still made.
//!
//! A program runs only through the virtual `execute` of its instructions, and all of those lead here.

use std::cell::Cell;
use std::ffi::{c_int, c_uint};
use std::time::Duration;

use crate::schema::parsing;
use crate::server::search;
use crate::session::batches;
use crate::session::cleared::{self, IS_IN_BLOCK};
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::methods::{self, RunInstruction};
use crate::sys::process::guarded;
use crate::{Allowance, Pass, Thread};

/// The server's classes of instruction, each without its `sp_instr_`.
const CLASSES: &str = "agg_cfetch cclose cfetch copen cpop cpush cursor_copy_struct error freturn hpop hpush_jump hreturn \
    jump jump_if_not preturn set set_case_expr set_row_field set_row_field_by_name set_trigger_field stmt";

/// How long a session's schema change may spend in functions. All writes wait meanwhile, and no `KILL` reaches it.
const LIMIT: Duration = Duration::from_secs(5);

/// The account of `synod follow`, which repeats the schema changes of every user of the old server.
pub const FOLLOWER: &str = "synod_follower";

static RUN: Wrapped<RunInstruction> = Wrapped::new(methods::RUN_INSTRUCTION);

thread_local! {
    /// Whether the current statement is a stored program's, or has run one.
    pub(crate) static HAS_RUN: Cell<bool> = const { Cell::new(false) };
    /// How many programs are running, one inside another.
    static DEPTH: Cell<u32> = const { Cell::new(0) };
}

impl Thread {
    /// Whether a stored program has sent the current statement, be that prepared or not.
    pub fn is_run_by_program(&self) -> bool {
        DEPTH.get() > 0
    }
}

/// # Safety
/// No thread may be running a stored program yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let classes = Vec::from_iter(CLASSES.split_whitespace().map(|name| format!("sp_instr_{name}")));
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe { RUN.install(&classes, execute) }
}

fn begin_instruction(thread: &Thread) {
    if thread.is_changing_schema() {
        thread.limit_pass(Pass::Rebuild, &[Allowance::Time(LIMIT)]);
    }
}

fn may_run_programs(thread: &Thread) -> bool {
    // The search for fields runs a block of its own, and opens nothing of a user's.
    if thread.connection() == 0 {
        return search::is_searching();
    }
    !thread.is_applier() && (thread.user() != FOLLOWER || may_follower_run(thread))
}

/// A block that the follower has sent is no user's program. A `CALL` fails, since its OK would stand for nothing.
fn may_follower_run(thread: &Thread) -> bool {
    const NOT_SUPPORTED: u32 = 1235;
    if DEPTH.get() == 0 && (IS_IN_BLOCK.get() || thread.is_running_block()) {
        IS_IN_BLOCK.set(true);
        return true;
    }
    if thread.is_calling() {
        thread.raise(NOT_SUPPORTED, "this account runs no stored programs");
    }
    false
}

unsafe extern "C" fn execute(instruction: Opaque, thread: Opaque, next: *mut c_uint) -> c_int {
    // SAFETY: the server passes the current thread, and an instruction of one of the listed classes.
    guarded(|| unsafe {
        let own = RUN.own(instruction);
        let lent = Thread::new(thread);
        let depth = DEPTH.get();
        if !may_run_programs(&lent) || !cleared::may_go_on(&lent, depth) {
            return -1;
        }
        begin_instruction(&lent);
        HAS_RUN.set(true);
        DEPTH.set(depth + 1);
        let run = || batches::hide_during(&lent, || own(instruction, thread, next));
        // The number of the next instruction is a local variable of the program's run.
        let error = parsing::run_instruction(&lent, next.addr(), run);
        DEPTH.set(depth);
        HAS_RUN.set(true);
        error
    })
}
