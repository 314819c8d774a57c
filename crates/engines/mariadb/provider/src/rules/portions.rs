//! Refuses two clauses that crash the server: `FOR PORTION OF` in a stored program, which may run it again after a handled
//! error, and a `DELETE`'s `RETURNING` through a cursor.

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::rules::expressions::is_listed;

/// The thread is about to run a request, or a statement of a stored program.
pub fn check(thread: &Thread) -> Result<(), ClientError> {
    if thread.is_in_program() && thread.with_query(changes_portion) {
        let why = "FOR PORTION OF in a stored program can crash the server; send the statement by itself, or use EXECUTE IMMEDIATE";
        return Err(ClientError::new(client_error::NOT_SUPPORTED, why));
    }
    Ok(())
}

/// The thread is about to run any statement, which may be a prepared one.
pub fn check_cursor(thread: &Thread) -> Result<(), ClientError> {
    if thread.is_deleting()
        && thread.prepared_statement().is_some()
        && thread.asks_for_cursor()
        && thread.with_query(may_return_rows)
    {
        let why = "DELETE ... RETURNING through a cursor crashes the server; execute it without a cursor or a fetch size";
        return Err(ClientError::new(client_error::NOT_SUPPORTED, why));
    }
    Ok(())
}

/// A keyword may follow a number without a blank. Where a quoted text ends after a backslash depends on `sql_mode`.
fn may_return_rows(statement: &[u8]) -> bool {
    let is_keyword = |token: &[u8]| {
        is_listed("returning", token)
            || (matches!(token[0], b'0'..=b'9' | b'.') && token.to_ascii_lowercase().ends_with(b"returning"))
    };
    statement.windows(9).any(|it| it.eq_ignore_ascii_case(b"returning"))
        && (statement.contains(&b'\\') || tokens(statement).any(is_keyword))
}

fn changes_portion(statement: &[u8]) -> bool {
    statement.windows(7).any(|it| it.eq_ignore_ascii_case(b"portion"))
        && Vec::from_iter(tokens(statement))
            .windows(2)
            .any(|it| is_listed("for", it[0]) && is_listed("portion", it[1]))
}
