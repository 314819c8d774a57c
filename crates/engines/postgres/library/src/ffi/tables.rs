//! Calls about the session's cache of tables and indexes.

use super::pg;

/// A count that grows whenever the session is told to forget something.
pub fn invalidations() -> u64 {
    // SAFETY: it is a plain variable.
    unsafe { pg::SharedInvalidMessageCounter }
}

/// Loads a table and its indexes, unless it is gone or locked. It neither waits for a lock nor keeps one. Can raise an error.
pub fn load(table: u32) {
    // SAFETY: a transaction is open, and the relation is used only while it is locked and open. An error releases both.
    unsafe {
        if !pg::ConditionalLockRelationOid(table, pg::AccessShareLock as _) {
            return;
        }
        let relation = pg::RelationIdGetRelation(table);
        if !relation.is_null() {
            if [pg::RELKIND_RELATION, pg::RELKIND_INDEX].contains(&((*(*relation).rd_rel).relkind as u8)) {
                // This opens its files.
                pg::RelationGetNumberOfBlocksInFork(relation, pg::MAIN_FORKNUM);
            }
            if (*(*relation).rd_rel).relhasindex {
                pg::cells(pg::RelationGetIndexList(relation)).iter().for_each(|index| load(index.oid_value));
            }
            pg::RelationClose(relation);
        }
        pg::UnlockRelationOid(table, pg::AccessShareLock as _);
    }
}
