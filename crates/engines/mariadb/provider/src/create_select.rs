//! Keeps `CREATE TABLE ... SELECT` out.
//!
//! The server offers that statement as rows, after it has made the table, so none of a schema change's safeguards
//! cover it. It is refused at its commit, and the server then removes the new table. But with `OR REPLACE` the old
//! table is gone by then, on this member alone. So that form is looked for in each request's text. If it gets past
//! that, as one that is put together for `PREPARE` can, the member's rows count as diverged.

use synod_mariadb_server::Marker;
use synod_runtime::Fault;
use wsrep::Thread;

use crate::failure::{self, Failure};
use crate::member::Member;
use crate::tokens::tokens;

pub fn refusal() -> Failure {
    let advice = "CREATE TABLE ... SELECT cannot be replicated; create the table, and then insert into it";
    Failure::new(failure::NOT_SUPPORTED, advice)
}

/// Whether a statement in `request` is a `CREATE OR REPLACE TABLE ... SELECT`.
pub fn would_replace_table(request: &[u8]) -> bool {
    const WORDS: [&[u8]; 5] = [b"create", b"or", b"replace", b"table", b"select"];
    let mut matched = 0;
    for word in tokens(request) {
        if word.eq_ignore_ascii_case(WORDS[matched]) {
            matched += 1;
        } else if word == b";" || matched < WORDS.len() - 1 {
            matched = 0;
        }
        if matched == WORDS.len() {
            return true;
        }
    }
    false
}

/// The thread has dropped a table.
pub fn check_drop(member: &Member, thread: &Thread) {
    if thread.is_creating_table() && !thread.is_changing_schema() {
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
