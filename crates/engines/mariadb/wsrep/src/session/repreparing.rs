//! Has the server prepare a batch's statement anew if its table has changed.
//!
//! With a replication library, `execute_bulk_loop` does that only for the kinds that take all rows of values at once. Any other
//! would get 1615 for ever. So the outdated statement passes for an `INSERT`, and the server then replaces it.

use std::cell::Cell;

use crate::Thread;
use crate::server::fields::Fields;
use crate::sys::layout::PREPARED_PARSE_WORDS;

const INSERT: i32 = 5;

#[derive(Clone, Copy)]
struct Disguise {
    /// The word in which the prepared statement points to its `LEX`, and what that held.
    pointer: *const usize,
    parse: usize,
    /// Where that `LEX` has its kind, and the true one.
    field: *mut i32,
    kind: i32,
}

thread_local! {
    static DISGUISE: Cell<Option<Disguise>> = const { Cell::new(None) };
}

/// A statement or a request has ended, and the former `is_outdated` or not.
pub(crate) fn end_statement(thread: &Thread, is_outdated: bool) {
    if let Some(old) = DISGUISE.take() {
        // SAFETY: the statement outlives its request. It points to the same `LEX` only if it could not be prepared anew.
        unsafe {
            if old.pointer.read() == old.parse {
                old.field.write(old.kind);
            }
        }
    }
    if is_outdated && thread.is_in_batch() && !thread.is_run_by_program() {
        DISGUISE.set(disguise(thread));
    }
}

fn disguise(thread: &Thread) -> Option<Disguise> {
    let statement = thread.prepared_statement()? as *const usize;
    let (parse, field) = Fields::get()?.parse(thread);
    // SAFETY: these words lie within the statement, and only the session's own thread uses it.
    unsafe {
        let pointer = (0..PREPARED_PARSE_WORDS).map(|at| statement.add(at)).find(|it| it.read() == parse)?;
        Some(Disguise { pointer, parse, field, kind: field.replace(INSERT) })
    }
}
