//! Recognises a *one-shot* request: a whole transaction that only writes.
//!
//! Such a request needs no round to a majority before it starts. Its statements lock what they read, so they wait for
//! any chosen transaction that has not committed here yet. And if its commit is chosen, that proves that this member
//! was the primary throughout. If it ends in any other way, the round is made up for before the client hears the end.

/// Whether `request` is one write that commits by itself, or is writes from a `BEGIN` to a `COMMIT`.
///
/// It cuts at every semicolon, even inside a string. So it sees the start of every statement however the server
/// reads quotes and comments, and at worst it takes a one-shot request for an ordinary one.
pub fn is_one_shot(request: &[u8], is_autocommitting: bool) -> bool {
    let mut statements = statements(request);
    let Some(first) = statements.next() else { return false };
    match statements.next_back() {
        None => is_autocommitting && is_write(first),
        Some(last) => {
            let opens =
                ["begin", "start transaction"].iter().any(|it| first.eq_ignore_ascii_case(it.as_bytes()));
            (opens || (!is_autocommitting && is_write(first)))
                && statements.all(is_write)
                && last.eq_ignore_ascii_case(b"commit")
        }
    }
}

/// Whether `request` has nothing but writes, and perhaps a `COMMIT` at its end.
pub fn only_writes(request: &[u8]) -> bool {
    let mut statements = statements(request);
    statements.next_back().is_some_and(|last| is_write(last) || last.eq_ignore_ascii_case(b"commit"))
        && statements.all(is_write)
}

fn statements(request: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    request.split(|&byte| byte == b';').map(<[u8]>::trim_ascii).filter(|it| !it.is_empty())
}

/// Whether it changes rows, and returns none.
fn is_write(statement: &[u8]) -> bool {
    const RETURNING: &[u8] = b"returning";
    let verb = statement.split(u8::is_ascii_whitespace).next().unwrap_or_default();
    ["insert", "update", "delete", "replace"].iter().any(|it| verb.eq_ignore_ascii_case(it.as_bytes()))
        && !statement.windows(RETURNING.len()).any(|it| it.eq_ignore_ascii_case(RETURNING))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_transaction_of_writes_is_one_shot() {
        for (request, with_autocommit, without) in [
            ("BEGIN; UPDATE t SET a = 1; insert INTO t VALUES (2);\nCOMMIT;", true, true),
            ("START TRANSACTION; DELETE FROM t; COMMIT", true, true),
            ("REPLACE t VALUES (1)", true, false),
            ("UPDATE t SET a = 1; COMMIT", false, true),
            ("BEGIN; UPDATE t SET a = 1", false, false),
            ("BEGIN; SELECT 1 FROM t; COMMIT", false, false),
            ("BEGIN; DELETE FROM t RETURNING a; COMMIT", false, false),
            ("BEGIN; UPDATE t SET a = 1; COMMIT; DELETE FROM t; COMMIT", false, false),
            ("START TRANSACTION WITH CONSISTENT SNAPSHOT; COMMIT", false, false),
            ("BEGIN NOT ATOMIC SELECT 1 FROM t; COMMIT", false, false),
            ("", false, false),
        ] {
            let found = [true, false].map(|autocommit| is_one_shot(request.as_bytes(), autocommit));
            assert_eq!(found, [with_autocommit, without], "{request}");
        }
    }
}
