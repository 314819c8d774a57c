//! Keeps `CREATE TABLE ... SELECT` out.
//!
//! The server offers that statement as rows, after it has made the table, so none of a schema change's safeguards
//! cover it. It is stopped then, and the server removes the new table. But with `OR REPLACE` the old
//! table is gone by then, on this member alone. So that form is looked for in each request's text. Dynamic SQL in a stored
//! program gets past that, and is stopped when it locks a table to select from. If it has none, only ending the process
//! keeps the old table. Should a drop happen even so, the member's rows count as diverged.

use synod_mariadb_server::{Marker, tokens};
use synod_runtime::Fault;
use wsrep::Thread;

use crate::failure::{self, Failure};
use crate::member::Member;
use crate::session::{self, Local};

pub fn refusal() -> Failure {
    let advice = "CREATE TABLE ... SELECT cannot be replicated; create the table, and then insert into it";
    Failure::new(failure::NOT_SUPPORTED, advice)
}

/// Whether a statement in `request` is a `CREATE OR REPLACE TABLE ... SELECT`, or `... VALUES`.
pub fn would_replace_table(request: &[u8]) -> bool {
    const START: [&[u8]; 4] = [b"create", b"or", b"replace", b"table"];
    let (mut matched, mut previous) = (0, &b""[..]);
    tokens(request).any(|word| {
        // A partition's `VALUES` is followed by another word.
        let has_rows = word.eq_ignore_ascii_case(b"select")
            || (word == b"(" && previous.eq_ignore_ascii_case(b"values"));
        previous = word;
        matched = match START.get(matched) {
            Some(wanted) if word.eq_ignore_ascii_case(wanted) => matched + 1,
            None if word != b";" => matched,
            _ => 0,
        };
        matched == START.len() && has_rows
    })
}

/// The thread has locked a table. If the statement selects from that, an error still stops it before the drop.
pub fn check_source(thread: &Thread) {
    if is_unlogged_creation(thread) && thread.with_query(would_replace_table) {
        session::refuse(thread, refusal());
        thread.interrupt();
    }
}

/// The thread is deleting a table's statistics. If it is replacing that table, nothing can stop the drop that comes next.
pub fn check_last_step(member: &Member, thread: &Thread) {
    // The server passes the statement off as a `SELECT` while it opens those tables.
    if !thread.is_changing_schema() && thread.with_query(would_replace_table) {
        let (connection, user) = (thread.connection(), thread.user());
        member.restart(&format!(
            "session {connection} of {user} would drop a table by CREATE OR REPLACE ... SELECT"
        ));
    }
}

fn is_unlogged_creation(thread: &Thread) -> bool {
    thread.is_creating_table() && !thread.is_changing_schema()
}

/// The thread has created a table. If that is not InnoDB's, the server would never ask before it commits.
pub fn check_creation(thread: &Thread) {
    if !is_unlogged_creation(thread) {
        return;
    }
    session::with(thread, Local::note_made_table);
    if thread.is_remote() {
        session::refuse(thread, refusal());
        thread.interrupt();
    }
}

/// The thread has dropped a table.
pub fn check_drop(member: &Member, thread: &Thread) {
    if is_unlogged_creation(thread) {
        // The marker keeps these rows from being used if the process dies before they are set aside.
        let _ = Marker::Started(member.order.position()).write(".".as_ref(), None);
        member.fail(Fault::Diverged(
            "CREATE OR REPLACE TABLE ... SELECT has dropped a table here alone".into(),
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_statement_that_would_drop_a_table_is_found() {
        for request in [
            "DO 1; create  OR\nreplace TABLE `t` (a INT KEY) AS (SELECT 1)",
            "CREATE /* it's */ OR /*!REPLACE*/ TABLE t SELECT",
        ] {
            assert!(would_replace_table(request.as_bytes()), "{request}");
        }
        for request in [
            "CREATE OR REPLACE TABLE t (`select` INT KEY); SELECT 1",
            "CREATE OR REPLACE VIEW v AS SELECT 1",
            "CREATE OR REPLACE TEMPORARY TABLE t SELECT 1",
            r"INSERT INTO t VALUES ('it\'s CREATE OR REPLACE TABLE t SELECT 1')",
            r"SELECT '\",
        ] {
            assert!(!would_replace_table(request.as_bytes()), "{request}");
        }
    }
}
