//! Asks the provider before the server runs a `CREATE TABLE`.
//!
//! With `OR REPLACE`, the server notes in its own log that it will drop the old table before any engine hears of that, and its
//! recovery would finish the job. Nothing calls us earlier if the statement is dynamic SQL in a stored program. So the entry
//! for `execute` in the method table of the statement's class leads here.

use std::mem::transmute;
use std::sync::OnceLock;

use crate::server::provider::allows;
use crate::sys::abi::Opaque;
use crate::sys::process::guarded;
use crate::sys::vtable::{place_in, replace_method, words_of};
use crate::workarounds::hazards;
use crate::{Step, Thread};

type Execute = unsafe extern "C" fn(Opaque, Opaque) -> bool;

static OWN: OnceLock<Execute> = OnceLock::new();

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let table = words_of("_ZTV20Sql_cmd_create_table")?;
    let place = place_in(table, "_ZN25Sql_cmd_create_table_like7executeEP3THD")?;
    // SAFETY: the entry is that method, whose mangled name vouches for its argument.
    unsafe {
        OWN.set(transmute::<usize, Execute>(table[place])).map_err(|_| "it is loaded already")?;
        replace_method(table, place, execute as Execute as usize)
    }
}

/// Returns whether the statement has failed.
unsafe extern "C" fn execute(statement: Opaque, thread: Opaque) -> bool {
    let is_refused = guarded(|| hazards::refuse_creation(&Thread::current()) || !allows(Step::Creating));
    // SAFETY: the server's own method gets the server's arguments.
    is_refused || unsafe { OWN.get().expect("it was set first")(statement, thread) }
}
