//! Keeps the optimizer from taking `BETWEEN 'A' AND 'a'` for an equality.
//!
//! It searches an index for the first bound alone if the two are equal. But it compares them in their own collation and not the
//! column's, unless the column says that it is binary. So a column of text says that when it is asked for this purpose.

use std::cell::Cell;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::methods::{self, AddKeys, Ask};
use crate::sys::vtable::methods_of;
use crate::workarounds::plans::column_classes;

static ADD_KEYS: Hook<AddKeys> = Hook::new(methods::ADD_KEYS_OF_BETWEEN);
/// The `binary` that all columns of text share.
static IS_BINARY: OnceLock<Ask<bool>> = OnceLock::new();

thread_local! {
    /// Whether the next question to a column is that of a `BETWEEN`, which asks before it does anything else.
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let asking = methods::IS_TEXT_BINARY.find()?;
    IS_BINARY.set(asking.current()).map_err(|_| "it is loaded already")?;
    let classes = column_classes()?.into_iter().chain([methods_of("Field_enum")?, methods_of("Field_set")?]);
    let texts = Vec::from_iter(classes.filter(|table| table[asking.place] == asking.table[asking.place]));
    // SAFETY: these are classes of column, and the caller vouches for the threads.
    unsafe {
        texts.into_iter().try_for_each(|table| asking.replace(table, is_binary))?;
        ADD_KEYS.install(add_keys)
    }
}

unsafe extern "C" fn add_keys(
    condition: Opaque,
    join: Opaque,
    keys: Opaque,
    level: Opaque,
    tables: u64,
    later: Opaque,
) {
    IS_ASKING.set(true);
    // SAFETY: the server's own method gets the server's arguments.
    unsafe { ADD_KEYS.own()(condition, join, keys, level, tables, later) };
    IS_ASKING.set(false);
}

unsafe extern "C" fn is_binary(column: Opaque) -> bool {
    // SAFETY: as above.
    IS_ASKING.take() || unsafe { IS_BINARY.get().expect("it was set first")(column) }
}
