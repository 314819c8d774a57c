//! Refuses `LIMIT ROWS EXAMINED` where it could stop a statement between a row's change and the record of that.
//!
//! Below `REPEATABLE READ`, the server checks a hashed key or one `WITHOUT OVERLAPS` after InnoDB has changed the row. The limit
//! can end that check. The server then neither logs the row nor puts it back, and says OK. A duplicate that this check finds
//! does the same if a function's handler swallows it. Only the commit can be refused then, and this lets it say why.

use std::cell::Cell;

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::client_error::ClientError;

thread_local! {
    /// The last statement that has passed.
    static PASSED: Cell<u64> = const { Cell::new(0) };
    /// The last transaction in which such a check has failed a nested statement.
    static OVERLAPPED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The thread's statement is about to make such a check.
pub fn check(thread: &Thread) -> Result<(), ClientError> {
    let has_limit = |statement: &[u8]| {
        let mut pairs = tokens(statement).zip(tokens(statement).skip(1));
        pairs.any(|(one, next)| one.eq_ignore_ascii_case(b"rows") && next.eq_ignore_ascii_case(b"examined"))
    };
    if PASSED.get() != thread.statement() && thread.with_query(has_limit) {
        return Err(ClientError::unrepeatable(
            "below REPEATABLE READ, ROWS EXAMINED can stop the check of this table's key after its row is written; \
             use a plain LIMIT, or REPEATABLE READ",
        ));
    }
    PASSED.set(thread.statement());
    Ok(())
}

/// The thread is raising the error `code`.
pub fn note_error(thread: &Thread, code: u32) {
    const DUPLICATE: u32 = 1062;
    // A duplicate under any other key fails the change itself, though an earlier row may have had such a check.
    let is_late = PASSED.get() == thread.statement() && thread.has_unchecked_row();
    if code == DUPLICATE && is_late && thread.is_nested() {
        OVERLAPPED.set(thread.transaction());
    }
}

/// Whether the thread's transaction may have kept a row that such a check has failed.
pub fn has_met_overlap(thread: &Thread) -> bool {
    OVERLAPPED.get().is_some_and(|it| thread.transaction() == Some(it))
}
