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

use crate::abi::Opaque;
use crate::snapshot::{HEADER, place_in, replace_method, words_of};
use crate::symbols::symbols;
use crate::{Pass, Thread, fields, guarded};

/// The server's classes of instruction, each without its `sp_instr_`.
const CLASSES: &str = "agg_cfetch cclose cfetch copen cpop cpush cursor_copy_struct error freturn hpop hpush_jump hreturn \
    jump jump_if_not preturn set set_case_expr set_row_field set_row_field_by_name set_trigger_field stmt";

/// How long a session's schema change may spend in functions. All writes wait meanwhile, and no `KILL` reaches it.
const LIMIT: Duration = Duration::from_secs(5);

/// `BEGIN NOT ATOMIC`, or an `IF` or a loop outside of a stored program.
const BLOCK: i32 = 142;

thread_local! {
    /// The connection whose current statement has begun such a block.
    static IN_BLOCK: Cell<Option<u64>> = const { Cell::new(None) };
}

type Execute = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int;

/// Each class's own `execute`, by the address at which its objects' first word points.
static OWN: OnceLock<Vec<(usize, usize)>> = OnceLock::new();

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

impl Thread {
    /// Whether the current statement may have been parsed as a part of an anonymous block. The server runs that in the
    /// dialect of the moment, and does not remember the one in which it has parsed it.
    pub fn may_be_in_block(&self) -> bool {
        IN_BLOCK.get() == Some(self.connection()) && self.prepared_dialect().is_none()
    }

    /// Call this at the end of a statement that is not within another.
    pub fn leave_block(&self) {
        IN_BLOCK.set(IN_BLOCK.get().filter(|&connection| connection != self.connection()));
    }
}

fn begin_instruction(thread: &Thread) {
    if thread.is_changing_schema() {
        thread.limit_pass(Pass::Rebuild, LIMIT);
    }
    // SAFETY: a `Thread` is alive for as long as it is lent. At a block's first instruction, the block is still current.
    if unsafe { (symbols().thd_sql_command)(thread.0) } == BLOCK {
        IN_BLOCK.set(Some(thread.connection()));
    }
}

fn may_run_programs(thread: &Thread) -> bool {
    // The search for fields runs a block of its own, and opens nothing of a user's.
    if thread.connection() == 0 { fields::is_searching() } else { !thread.is_applier() }
}

unsafe extern "C" fn execute(instruction: Opaque, thread: Opaque, next: Opaque) -> c_int {
    // SAFETY: the server passes the current thread, and an instruction of one of the listed classes.
    let own = guarded(|| unsafe {
        let class = instruction.cast::<usize>().read();
        let found = OWN.get().and_then(|all| all.iter().find(|(table, _)| *table == class));
        let own = transmute::<usize, Execute>(found.expect("only the listed classes lead here").1);
        let thread = Thread::new(thread);
        may_run_programs(&thread).then_some(own).inspect(|_| begin_instruction(&thread))
    });
    // SAFETY: it is the method that the server meant to call.
    own.map_or(-1, |own| unsafe { own(instruction, thread, next) })
}
