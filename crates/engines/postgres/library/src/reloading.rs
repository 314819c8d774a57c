//! Has a writer reload what it knows of its tables before it locks any row.
//!
//! Each `VACUUM` and `ANALYZE` makes every session forget that table. The server reloads it at the first statement that needs it,
//! when the transaction may already hold a busy row. With a thousand sessions, those reloads add up to a long queue for that
//! row. See `journal/bad-seconds.md`.

use std::cell::Cell;

use crate::ffi::{server, tables};
use crate::turns;

/// A session that writes more tables than this would reload many that its next transaction does not need.
const MOST_TABLES: usize = 8;

thread_local! {
    /// The OIDs of the tables that the session has lately used while it held rows, and then zeros.
    static TABLES: Cell<[u32; MOST_TABLES]> = const { Cell::new([0; MOST_TABLES]) };
    static INVALIDATIONS: Cell<u64> = const { Cell::new(0) };
}

/// A statement is about to use these tables. Can raise an error.
pub fn before_executing(used: impl Iterator<Item = u32>) {
    if !crate::ffi::trial::is_on(4) {
        return;
    }
    if server::has_xid() {
        let mut tables = TABLES.get();
        for table in used {
            if !tables.contains(&table) {
                tables.rotate_right(1);
                tables[0] = table;
            }
        }
        TABLES.set(tables);
    } else if turns::has_one() && INVALIDATIONS.replace(tables::invalidations()) != tables::invalidations() {
        // The list is emptied first, so a table that cannot be loaded fails one statement at most.
        TABLES.take().into_iter().filter(|&table| table != 0).for_each(tables::load);
    }
}
