//! Refuses an upsert that assigns a column twice under `SIMULTANEOUS_ASSIGNMENT`, as the server does an `UPDATE`.
//!
//! The server would write the second value into its copy of the old row, and a third beyond that.

use std::cell::Cell;
use std::collections::HashSet;

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::expressions::is_listed;
use crate::failure::Failure;

/// The server's error for such an `UPDATE`.
const ASSIGNED_TWICE: u32 = 4078;

thread_local! {
    /// The last statement that has passed.
    static PASSED: Cell<u64> = const { Cell::new(0) };
}

/// The thread's statement has met a row, in that mode.
pub fn check(thread: &Thread) -> Result<(), Failure> {
    if PASSED.get() != thread.statement() && thread.with_query(assigns_twice) {
        return Err(Failure::new(
            ASSIGNED_TWICE,
            "under SIMULTANEOUS_ASSIGNMENT, assign each column only once",
        ));
    }
    PASSED.set(thread.statement());
    Ok(())
}

fn assigns_twice(statement: &[u8]) -> bool {
    let all = Vec::from_iter(tokens(statement));
    let is_start = |pair: &[&[u8]]| is_listed("key", pair[0]) && is_listed("update", pair[1]);
    let Some(start) = all.windows(2).position(is_start) else { return false };
    let list = all[start + 2..].split(|token| is_listed("returning", token)).next().unwrap_or_default();
    let mut depth = 0;
    let assignments = list.split(|token| {
        depth += i32::from(*token == b"(") - i32::from(*token == b")");
        depth == 0 && *token == b","
    });
    let names = assignments.filter_map(|it| it.iter().take_while(|token| !is_listed(": =", token)).last());
    let mut seen = HashSet::new();
    !names
        .map(|name| String::from_utf8_lossy(name).trim_matches(['.', '`', '"']).to_lowercase())
        .all(|it| seen.insert(it))
}
