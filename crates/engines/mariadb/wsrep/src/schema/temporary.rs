//! Refuses a client's temporary table unless it is InnoDB's.
//!
//! Only InnoDB tells this library that a statement is about to commit, which is where [an interrupted one](crate::session::interruptions)
//! is failed and undone. In another engine's table an interrupted `DELETE` would say OK with rows left.
//!
//! The server makes its own tables for sorting and grouping in another way, so those are not affected.

use std::ffi::{c_char, c_int};

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::engines::FAILED;
use crate::sys::hook::EngineHook;
use crate::sys::methods::{self, Create};
use crate::sys::process::guarded;

const NOT_SUPPORTED: u32 = 1235;
/// The text of that refusal.
pub const ONLY_INNODB: &str =
    "a temporary table must be InnoDB's, which can undo a statement; say ENGINE = InnoDB";

/// The numbers of `MEMORY`, MyISAM, `MERGE`, `CSV` and Aria, each with what stands in for its method.
const ENGINES: [(c_int, Create); 5] =
    [(6, create::<0>), (9, create::<1>), (10, create::<2>), (17, create::<3>), (42, create::<4>)];

static CREATE: EngineHook<Create, { ENGINES.len() }> = EngineHook::new(methods::CREATE_TABLE);

/// # Safety
/// The server must have started its engines, and have no thread that opens tables yet. Nothing may stand in for an engine yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the engines and the threads.
    unsafe { CREATE.install(ENGINES) }
}

unsafe extern "C" fn create<const ENGINE: usize>(
    handler: Opaque,
    path: *const c_char,
    table: Opaque,
    options: Opaque,
) -> c_int {
    // SAFETY: the server passes a C string, and the engine's own method gets the server's arguments.
    guarded(|| unsafe {
        // The owner's tools for upgrades need such tables. They turn replication off.
        let client = Thread::current_if_any().filter(|it| it.connection() != 0 && it.is_replicated());
        // Only a temporary table's path is absolute.
        if let Some(thread) = client.filter(|_| *path.cast::<u8>() == b'/') {
            thread.raise(NOT_SUPPORTED, ONLY_INNODB);
            return FAILED;
        }
        CREATE.own(ENGINE)(handler, path, table, options)
    })
}
