//! Keeps users' stored programs from running in the threads that have every privilege: appliers, and our own sessions.
//!
//! The server calls a `DETERMINISTIC` function as it makes or opens a view, to learn a column's type. A view's file holds no
//! types, so nothing needs the answer. There a function gives NULL at once, which is no error, and the view is still made.
//!
//! A program runs only through the virtual `execute` of its instructions, and all of those lead here.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::transmute;
use std::sync::OnceLock;
use std::time::Duration;

use crate::schema::parsing;
use crate::server::fields;
use crate::sys::abi::Opaque;
use crate::sys::process::guarded;
use crate::sys::vtable::{HEADER, place_in, replace_method, words_of};
use crate::{Allowance, Pass, Thread};

/// The server's classes of instruction, each without its `sp_instr_`.
const CLASSES: &str = "agg_cfetch cclose cfetch copen cpop cpush cursor_copy_struct error freturn hpop hpush_jump hreturn \
    jump jump_if_not preturn set set_case_expr set_row_field set_row_field_by_name set_trigger_field stmt";

/// How long a session's schema change may spend in functions. All writes wait meanwhile, and no `KILL` reaches it.
const LIMIT: Duration = Duration::from_secs(5);

type Execute = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int;

/// Each class's own `execute`, by the address at which its objects' first word points.
static OWN: OnceLock<Vec<(usize, usize)>> = OnceLock::new();

thread_local! {
    /// Whether the current statement is a stored program's, or has run one.
    pub(crate) static HAS_RUN: Cell<bool> = const { Cell::new(false) };
}

/// # Safety
/// No thread may be running a stored program yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let place = place_in(words_of("_ZTV13sp_instr_stmt")?, "_ZN13sp_instr_stmt7executeEP3THDPj")?;
    let table_of = |name: &str| words_of(&format!("_ZTV{}sp_instr_{name}", "sp_instr_".len() + name.len()));
    let tables = CLASSES.split_whitespace().map(table_of).collect::<Result<Vec<_>, _>>()?;
    let own = tables.iter().map(|table| (table[HEADER..].as_ptr().addr(), table[place]));
    OWN.set(own.collect()).map_err(|_| "it is loaded already")?;
    for table in tables {
        // SAFETY: ours takes the same arguments, and the caller vouches for the threads.
        unsafe { replace_method(table, place, execute as Execute as usize) }?;
    }
    Ok(())
}

fn begin_instruction(thread: &Thread) {
    crate::session::cleared::begin_instruction(thread);
    if thread.is_changing_schema() {
        thread.limit_pass(Pass::Rebuild, Allowance::Time(LIMIT));
    }
}

fn may_run_programs(thread: &Thread) -> bool {
    // The search for fields runs a block of its own, and opens nothing of a user's.
    if thread.connection() == 0 { fields::is_searching() } else { !thread.is_applier() }
}

unsafe extern "C" fn execute(instruction: Opaque, thread: Opaque, next: Opaque) -> c_int {
    // SAFETY: the server passes the current thread, and an instruction of one of the listed classes.
    guarded(|| unsafe {
        let class = instruction.cast::<usize>().read();
        let found = OWN.get().and_then(|all| all.iter().find(|(table, _)| *table == class));
        let own = transmute::<usize, Execute>(found.expect("only the listed classes lead here").1);
        let lent = Thread::new(thread);
        if !may_run_programs(&lent) {
            return -1;
        }
        begin_instruction(&lent);
        HAS_RUN.set(true);
        // The number of the next instruction is a local variable of the program's run.
        let error = parsing::run_instruction(&lent, next.addr(), || own(instruction, thread, next));
        HAS_RUN.set(true);
        error
    })
}
