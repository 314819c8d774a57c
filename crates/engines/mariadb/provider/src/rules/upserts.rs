//! Refuses an upsert that assigns a column twice under `SIMULTANEOUS_ASSIGNMENT`, as the server does an `UPDATE`.
//!
//! The server would write the second value into its copy of the old row, and a third beyond that.

use std::cell::Cell;
use std::collections::HashSet;

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::rules::expressions::is_listed;
use crate::schema::home::unquoted;
use crate::schema::rehearsal::Name;

/// The server's error for such an `UPDATE`.
const ASSIGNED_TWICE: u32 = 4078;

thread_local! {
    /// The last statement that has passed.
    static PASSED: Cell<u64> = const { Cell::new(0) };
}

/// The thread's statement has met a row of `table`, in that mode.
pub fn check(thread: &Thread, table: Option<&[u8]>) -> Result<(), ClientError> {
    if PASSED.get() == thread.statement() {
        return Ok(());
    }
    thread.with_query(|statement| {
        let may_assign_thrice = statement.iter().filter(|&&byte| byte == b'=').count() > 2;
        if may_assign_thrice && let Some(why) = crate::rules::statement_text::ambiguity(thread, statement) {
            return Err(ClientError::unrepeatable(why));
        }
        // A variable may have a keyword for its name.
        let mut previous: &[u8] = b"";
        let all = Vec::from_iter(tokens(statement).filter(|token| {
            std::mem::replace(&mut previous, token) != b"@" || !is_listed("insert key returning", token)
        }));
        let columns = assigned_columns(&all);
        if HashSet::<&String>::from_iter(&columns).len() < columns.len() {
            return Err(ClientError::new(ASSIGNED_TWICE, "under SIMULTANEOUS_ASSIGNMENT, assign each column only once"));
        }
        // A view can give a column any number of names. A second value shows in the old row, and does no other harm.
        if columns.len() > 2 && table.is_some_and(|table| !inserts_into(thread, &all, table)) {
            let why = "under SIMULTANEOUS_ASSIGNMENT, an upsert through a view may assign only two columns; name the table";
            return Err(ClientError::new(client_error::NOT_SUPPORTED, why));
        }
        PASSED.set(thread.statement());
        Ok(())
    })
}

/// Whether a statement with these tokens names `table` itself.
fn inserts_into(thread: &Thread, all: &[&[u8]], table: &[u8]) -> bool {
    let is_opening = |token: &[u8]| is_listed("insert low_priority delayed high_priority ignore into", token);
    let start = all.iter().position(|token| is_listed("insert", token)).unwrap_or(0);
    let length = all[start..].iter().take_while(|token| is_opening(token)).count();
    Name::parse(&all[start + length..]).is_some_and(|(name, _)| {
        let database = name
            .database
            .strip_suffix(b".")
            .filter(|it| !it.is_empty())
            .map_or_else(|| thread.database(), unquoted);
        [database, unquoted(&name.table), Vec::new()].join(&0) == table
    })
}

fn assigned_columns(all: &[&[u8]]) -> Vec<String> {
    let is_start = |pair: &[&[u8]]| is_listed("key", pair[0]) && is_listed("update", pair[1]);
    let Some(start) = all.windows(2).position(is_start) else { return Vec::new() };
    let list = all[start + 2..].split(|token| is_listed("returning", token)).next().unwrap_or_default();
    let mut depth = 0;
    let assignments = list.split(|token| {
        depth += i32::from(*token == b"(") - i32::from(*token == b")");
        depth == 0 && *token == b","
    });
    let names = assignments.filter_map(|it| it.iter().take_while(|token| !is_listed(": =", token)).last());
    names.map(|name| String::from_utf8_lossy(name).trim_matches(['.', '`', '"']).to_lowercase()).collect()
}
