//! Where a schema change last may have removed or rewritten rows. No member checks those rows as it does for a transaction,
//! so a wrong one goes unnoticed, and a later comparison of the members says nothing about an earlier backup.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use synod_mariadb_server::tokens;
use synod_types::Position;

use crate::rules::expressions::is_listed;

static LAST: AtomicU64 = AtomicU64::new(0);

/// The change at `position` is about to run `statement`.
pub fn note(position: Position, statement: &[u8]) {
    if may_rewrite(statement) {
        LAST.store(position.0, SeqCst);
    }
}

/// The position of the last such change that has begun in this process, or 0.
pub fn last() -> Position {
    Position(LAST.load(SeqCst))
}

/// A rename counts, since it can move a table out of the way of a comparison.
fn may_rewrite(statement: &[u8]) -> bool {
    tokens(statement).any(|word| is_listed("alter drop rename repair replace truncate", word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_keeps_every_row_in_place_is_no_rewrite() {
        for statement in ["CREATE TABLE `drop` (id INT KEY)", "CREATE INDEX i ON t (c)", "ANALYZE TABLE t"] {
            assert!(!may_rewrite(statement.as_bytes()), "{statement}");
        }
        for statement in [
            "/*!40000 truncate t */",
            "SET STATEMENT lock_wait_timeout = 1 FOR ALTER TABLE t DROP c",
            "CREATE OR REPLACE DATABASE d",
            "RENAME TABLE z TO a",
        ] {
            assert!(may_rewrite(statement.as_bytes()), "{statement}");
        }
    }
}
