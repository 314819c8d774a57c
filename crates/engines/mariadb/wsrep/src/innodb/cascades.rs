//! Notices when a cascade may have changed a row between a statement's reading it and changing it.
//!
//! The server keeps a trigger or a function from changing the table of the statement that calls it, but not from
//! changing that table's parent. The cascade then reaches the very row that the statement holds, and the statement goes on
//! with its old copy. So the write set gets images of a row that InnoDB no longer has, and no replica can apply them.
//!
//! InnoDB appends a key to the write set for each row of a cascade, which names the table.

use std::cell::RefCell;

use crate::sys::abi::Opaque;

#[derive(Default)]
struct Cascades {
    /// The table whose row InnoDB is changing now, named as by [`Fields::name`](crate::server::fields::Fields::name), or nothing.
    changing: Vec<u8>,
    reached: Vec<Reached>,
}

/// A table that a cascade of this transaction has changed.
struct Reached {
    name: Vec<u8>,
    /// The handlers that have read a row since then, of whichever table.
    readers: Vec<Opaque>,
}

thread_local! {
    static CASCADES: RefCell<Cascades> = RefCell::default();
}

/// Runs `change`, which has InnoDB change one row of the table `name`, and notes where that cascades.
pub(crate) fn watching<T>(name: &[u8], change: impl FnOnce() -> T) -> T {
    CASCADES.with_borrow_mut(|it| it.changing.extend(name));
    let result = change();
    CASCADES.with_borrow_mut(|it| it.changing.clear());
    result
}

/// InnoDB has appended the key of a row that it writes in this table.
pub(crate) fn note_key(database: &[u8], table: &[u8]) {
    let is_named = |name: &[u8]| name.split(|&byte| byte == 0).take(2).eq([database, table]);
    CASCADES.with_borrow_mut(|it| {
        if it.changing.is_empty() || is_named(&it.changing) {
            return;
        }
        match it.reached.iter_mut().find(|reached| is_named(&reached.name)) {
            Some(reached) => reached.readers.clear(),
            None => {
                let name = [database, b"\0", table, b"\0"].concat();
                it.reached.push(Reached { name, readers: Vec::new() });
            }
        }
    });
}

/// `handler` is reading a row.
pub(crate) fn note_read(handler: Opaque) {
    CASCADES.with_borrow_mut(|it| {
        for reached in &mut it.reached {
            if !reached.readers.contains(&handler) {
                reached.readers.push(handler);
            }
        }
    });
}

/// Whether a cascade has reached the table `name` since `handler`, which is open on it, last read a row.
pub(crate) fn has_overtaken(handler: Opaque, name: &[u8]) -> bool {
    let has_missed = |reached: &Reached| reached.name == name && !reached.readers.contains(&handler);
    CASCADES.with_borrow(|it| it.reached.iter().any(has_missed))
}

/// The transaction is over.
pub(crate) fn forget() {
    CASCADES.with_borrow_mut(|it| it.reached.clear());
}
