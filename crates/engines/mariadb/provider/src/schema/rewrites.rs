//! Where a record last may have removed or rewritten something that no member has checked, as it does the rows of a transaction.
//! Schema changes do that, and so do cascades. A later comparison of the members says nothing about the positions before it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use synod_mariadb_server::tokens;
use synod_types::Position;

use crate::maintenance::inspect::in_session;
use crate::rules::expressions::is_listed;
use crate::rules::foreign_keys::CASCADES;
use crate::state::ProviderState;

static LAST: AtomicU64 = AtomicU64::new(0);
/// The last schema change after which no foreign key was found to cascade.
static FREE_OF_CASCADES_AFTER: AtomicU64 = AtomicU64::new(u64::MAX);

/// The change at `position` is about to run `statement`.
pub fn note(position: Position, statement: &[u8]) {
    if may_rewrite(statement) {
        LAST.store(position.0, SeqCst);
    }
}

/// Looks whether any foreign key cascades, now that the schema change at `change` has ended. Blocks.
pub fn look_for_cascades(provider: &'static ProviderState, change: Position) {
    let query =
        format!("SELECT 1 FROM information_schema.INNODB_SYS_FOREIGN WHERE type & {CASCADES} LIMIT 1");
    let session = in_session(provider, "synod-cascades", move |sql| sql.query(&query));
    if session.is_ok_and(|it| it.join().expect("a panic ends the process").is_ok_and(|rows| rows.is_empty()))
    {
        FREE_OF_CASCADES_AFTER.store(change.0, SeqCst);
    }
}

/// The position of the last such record in this process, or 0. Any record may be one while a foreign key may cascade.
pub fn last(provider: &ProviderState) -> Position {
    let is_free = FREE_OF_CASCADES_AFTER.load(SeqCst) == provider.schema.last_begun().0;
    if is_free { Position(LAST.load(SeqCst)) } else { provider.order.position() }
}

/// It errs towards yes. `IF NOT EXISTS` counts, since it can make an object that one member has lost.
fn may_rewrite(statement: &[u8]) -> bool {
    let words = "alter drop exists grant password rename repair replace revoke role truncate";
    tokens(statement).any(|word| is_listed(words, word))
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
            "REVOKE SELECT ON t FROM clerk",
            "CREATE PROCEDURE IF NOT EXISTS p() DO 1",
        ] {
            assert!(may_rewrite(statement.as_bytes()), "{statement}");
        }
    }
}
