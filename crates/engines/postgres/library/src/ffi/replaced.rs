//! Keeps a snapshot from a table whose rows a schema change has replaced since.
//!
//! The server finds a table, its file, its partitions and its indexes in the newest catalogs, and reads only the rows from the
//! snapshot. A new file may lack the versions that the snapshot needs. So may a new index on a standby, whose snapshots the
//! primary knows nothing of. This module reads the catalogs from the snapshot too, and fails a statement for which they differ.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_int};
use std::mem::zeroed;
use std::ptr::null_mut;

use super::pg;
use super::server::or_raise;
use crate::refusal::{Refusal, SqlState};

/// A column of a catalog, the function that compares it, and the value that it must have.
type Condition = (u32, pg::Oid, pg::Datum);

/// The executor is about to start a query, whose tables are locked. Can raise an error.
pub(super) unsafe fn before_query(query: &pg::QueryDesc, flags: c_int) {
    if flags & pg::EXEC_FLAG_EXPLAIN_ONLY as c_int != 0 {
        return;
    }
    // SAFETY: the plan is alive. It lists its tables, and the places among those of the ones that it writes.
    unsafe {
        let plan = &*query.plannedstmt;
        let targets = plan
            .resultRelations
            .as_ref()
            .filter(|_| query.operation == pg::CMD_INSERT && !plan.hasModifyingCTE);
        let unread = targets.map(|list| (*list.elements).int_value);
        for (place, entry) in (1..).zip(pg::items::<pg::RangeTblEntry>(plan.rtable)) {
            // Since PostgreSQL 16, a view's entry is that of a subquery, and still has its OID.
            if matches!((*entry).rtekind, pg::RTE_RELATION | pg::RTE_SUBQUERY) && unread != Some(place) {
                check((*entry).relid, query.snapshot);
            }
        }
    }
}

/// `COPY` reads a table without the executor. Can raise an error.
pub(super) unsafe fn before_copy(copy: &pg::CopyStmt) {
    if !copy.is_from && !copy.relation.is_null() {
        // SAFETY: the statement has a snapshot, and is about to take the same lock.
        unsafe {
            let lock = pg::AccessShareLock as c_int;
            check(
                pg::RangeVarGetRelidExtended(copy.relation, lock, 0, None, null_mut()),
                pg::GetActiveSnapshot(),
            );
        }
    }
}

unsafe fn check(table: pg::Oid, snapshot: pg::Snapshot) {
    // SAFETY: the caller has locked the table, and the snapshot is its statement's.
    unsafe {
        if table >= pg::FirstNormalObjectId
            && snapshot.as_ref().is_some_and(|it| it.snapshot_type == pg::SNAPSHOT_MVCC)
            // Clients seldom retry at a lower level, unless they are on a standby.
            && let may_retry = (super::server::is_above_read_committed() || (*snapshot).takenDuringRecovery)
            && let past = Past(snapshot)
            && let Some((class, is_newer)) = past.newest_class(table)
            && matches!(
                class.relkind as u8,
                pg::RELKIND_RELATION | pg::RELKIND_MATVIEW | pg::RELKIND_PARTITIONED_TABLE | pg::RELKIND_VIEW
            )
            && ((is_newer && past.has_replaced_partition(&class)) || (may_retry && ((is_newer && (past.has_other_file(&class) || past.has_namesake(&class)))
                || past.has_other_schema(class.relnamespace)
                || past.has_other_column(&class)
|| past.has_other_query(&class)
|| past.has_other_children(&class, is_newer)
                || past.lacks_index(table))))
        {
            let name = CStr::from_ptr(class.relname.data.as_ptr()).to_string_lossy();
            let why = format!(
                "table \"{name}\" has been changed since this snapshot was taken; try the transaction again"
            );
            or_raise(Err(Refusal::error(SqlState::SERIALIZATION_FAILURE, why)))
        }
    }
}

/// The catalogs as a living snapshot shows them. A null one stands for the newest.
struct Past(pg::Snapshot);

impl Past {
    /// The newest row of a catalog, and whether another transaction has written that since the snapshot.
    ///
    /// # Safety
    /// `Row` must be the fixed part of that cache's rows.
    unsafe fn newest<Row>(&self, cache: pg::SysCacheIdentifier, key: pg::Oid) -> Option<(Row, bool)> {
        // SAFETY: the caller vouches for the type.
        let (row, writer) = unsafe { copied(pg::SearchSysCache1(cache as c_int, key as pg::Datum)) }?;
        Some((row, self.lacks(writer)))
    }

    /// Whether `writer` is another transaction, which has committed since the snapshot.
    fn lacks(&self, writer: pg::TransactionId) -> bool {
        // SAFETY: the snapshot is alive.
        unsafe { pg::XidInMVCCSnapshot(writer, self.0) && !pg::TransactionIdIsCurrentTransactionId(writer) }
    }

    /// The same for a table. If this transaction has written over a row that its snapshot lacks, that shows an earlier one too.
    fn newest_class(&self, table: pg::Oid) -> Option<(pg::FormData_pg_class, bool)> {
        // SAFETY: the type is this cache's.
        unsafe {
            let (class, writer) = copied(pg::SearchSysCache1(pg::RELOID as c_int, table as pg::Datum))?;
            let is_own = pg::TransactionIdIsCurrentTransactionId(writer);
            Some((class, self.lacks(writer) || (is_own && self.classes(table).len() > 1)))
        }
    }

    /// # Safety
    /// `Row` must be the fixed part of that catalog's rows, and the conditions must be on the first columns of its `index`.
    unsafe fn rows<Row>(&self, catalog: pg::Oid, index: pg::Oid, conditions: &[Condition]) -> Vec<Row> {
        // SAFETY: the caller vouches for both.
        unsafe { self.search(catalog, index, conditions, |row| fixed_part(row)) }
    }

    /// # Safety
    /// The conditions must be on the first columns of the catalog's `index`.
    unsafe fn search<T>(
        &self,
        catalog: pg::Oid,
        index: pg::Oid,
        conditions: &[Condition],
        read: impl Fn(&pg::HeapTupleData) -> T,
    ) -> Vec<T> {
        // SAFETY: this is how the server searches a catalog. Each row is alive until the next is fetched.
        unsafe {
            let mut keys = vec![zeroed(); conditions.len()];
            for (key, &(column, equals, value)) in keys.iter_mut().zip(conditions) {
                pg::ScanKeyInit(key, column as _, pg::BTEqualStrategyNumber as _, equals, value);
            }
            let catalog = pg::relation_open(catalog, pg::AccessShareLock as c_int);
            let scan =
                pg::systable_beginscan(catalog, index, true, self.0, keys.len() as c_int, keys.as_mut_ptr());
            let rows = std::iter::from_fn(|| pg::systable_getnext(scan).as_ref().map(&read)).collect();
            pg::systable_endscan(scan);
            pg::relation_close(catalog, pg::AccessShareLock as c_int);
            rows
        }
    }

    fn classes(&self, oid: pg::Oid) -> Vec<pg::FormData_pg_class> {
        // SAFETY: the types and the index are this catalog's. So it is with each search below.
        unsafe { self.rows(pg::RelationRelationId, pg::ClassOidIndexId, &[is(pg::Anum_pg_class_oid, oid)]) }
    }

    /// Whether a table or an index has been rewritten.
    fn has_other_file(&self, now: &pg::FormData_pg_class) -> bool {
        self.classes(now.oid).iter().any(|then| then.relfilenode != now.relfilenode)
    }

    /// Whether a table has taken another's name.
    fn has_namesake(&self, now: &pg::FormData_pg_class) -> bool {
        let name = [
            is_named(pg::Anum_pg_class_relname, &now.relname),
            is(pg::Anum_pg_class_relnamespace, now.relnamespace),
        ];
        // SAFETY: see above.
        let then = unsafe {
            self.rows::<pg::FormData_pg_class>(pg::RelationRelationId, pg::ClassNameNspIndexId, &name)
        };
        then.iter().any(|it| it.oid != now.oid)
    }

    /// Whether a schema has.
    fn has_other_schema(&self, schema: pg::Oid) -> bool {
        // SAFETY: see above.
        unsafe {
            let Some((now, true)) = self.newest::<pg::FormData_pg_namespace>(pg::NAMESPACEOID, schema) else {
                return false;
            };
            let name = [is_named(pg::Anum_pg_namespace_nspname, &now.nspname)];
            let then = self.rows::<pg::FormData_pg_namespace>(
                pg::NamespaceRelationId,
                pg::NamespaceNameIndexId,
                &name,
            );
            then.iter().any(|it| it.oid != schema)
        }
    }

    /// Whether a column has.
    fn has_other_column(&self, table: &pg::FormData_pg_class) -> bool {
        // SAFETY: see above.
        (1..=table.relnatts).any(|number| unsafe {
            let row = pg::SearchSysCache2(pg::ATTNUM as c_int, table.oid as pg::Datum, number as pg::Datum);
            copied::<pg::FormData_pg_attribute>(row).is_some_and(|(now, writer)| {
                let name = [
                    is(pg::Anum_pg_attribute_attrelid, table.oid),
                    is_named(pg::Anum_pg_attribute_attname, &now.attname),
                ];
                let (catalog, index) = (pg::AttributeRelationId, pg::AttributeRelidNameIndexId);
                self.lacks(writer)
                    && self
                        .rows::<pg::FormData_pg_attribute>(catalog, index, &name)
                        .iter()
                        .any(|it| it.attnum != number)
            })
        })
    }

    /// Whether a view has been defined anew.
    fn has_other_query(&self, view: &pg::FormData_pg_class) -> bool {
        // SAFETY: each row begins with its OID, and this cache takes a name as a C string.
        view.relkind as u8 == pg::RELKIND_VIEW
            && unsafe {
                let name = c"_RETURN".as_ptr() as pg::Datum;
                let rule = pg::SearchSysCache2(pg::RULERELNAME as c_int, view.oid as pg::Datum, name);
                copied::<pg::Oid>(rule).is_some_and(|(_, writer)| self.lacks(writer))
                    && !self.classes(view.oid).is_empty()
            }
    }

    /// Whether a table has lost a partition or a child, or gained one that is older than the snapshot. Or whether it has gained
    /// one whose rows the snapshot may show elsewhere: in the default partition, or in one whose bounds may have changed.
    fn has_other_children(&self, parent: &pg::FormData_pg_class, is_newer: bool) -> bool {
        if !parent.relhassubclass && !is_newer && parent.relkind as u8 != pg::RELKIND_PARTITIONED_TABLE {
            return false;
        }
        // SAFETY: it is a plain variable. At a lower level, most statements take their snapshot once they have locked the parent.
        if unsafe { pg::XactIsoLevel } < pg::XACT_REPEATABLE_READ as c_int {
            return false;
        }
        let [then, now] = self.children(parent.oid);
        // SAFETY: the parent is locked.
        let may_have_lost_rows = |&child: &pg::Oid| unsafe {
            child == pg::get_default_partition_oid(parent.oid) || self.was_attached_anew(child)
        };
        then.symmetric_difference(&now).any(|&child| !self.classes(child).is_empty())
            || (!now.is_subset(&then) && then.iter().any(may_have_lost_rows))
    }

    /// The children of `parent` in the snapshot, and the newest.
    fn children(&self, parent: pg::Oid) -> [BTreeSet<pg::Oid>; 2] {
        [self, &Self(null_mut())].map(|it| {
            let parent = [is(pg::Anum_pg_inherits_inhparent, parent)];
            // SAFETY: see above. Each row begins with the child.
            BTreeSet::from_iter(unsafe {
                it.rows::<pg::Oid>(pg::InheritsRelationId, pg::InheritsParentIndexId, &parent)
            })
        })
    }

    /// Whether `table` has rows, and has become a partition of a table that has lost another. It may hold that one's rows.
    fn has_replaced_partition(&self, table: &pg::FormData_pg_class) -> bool {
        if !table.relispartition || table.relkind as u8 != pg::RELKIND_RELATION {
            return false;
        }
        // SAFETY: the partition is locked, and has a file.
        unsafe {
            let [then, now] = self.children(pg::get_partition_parent(table.oid, true));
            !then.contains(&table.oid) && !then.is_subset(&now) && {
                let table = pg::relation_open(table.oid, pg::NoLock as c_int);
                let pages = pg::RelationGetNumberOfBlocksInFork(table, pg::MAIN_FORKNUM);
                pg::relation_close(table, pg::NoLock as c_int);
                pages > 0
            }
        }
    }

    /// Whether the row that ties a child to its parent is newer than the snapshot.
    fn was_attached_anew(&self, child: pg::Oid) -> bool {
        let key = [is(pg::Anum_pg_inherits_inhrelid, child)];
        // SAFETY: see above.
        let writers = unsafe {
            Self(null_mut())
                .search(pg::InheritsRelationId, pg::InheritsRelidSeqnoIndexId, &key, |row| writer_of(row))
        };
        writers.into_iter().any(|it| self.lacks(it))
    }

    /// Whether this is a standby's snapshot, and one of the table's indexes was filled after it.
    fn lacks_index(&self, table: pg::Oid) -> bool {
        // SAFETY: see above. The table is locked, and the list of its indexes is a copy.
        unsafe {
            if !(*self.0).takenDuringRecovery {
                return false;
            }
            let was_valid = |index| {
                let key = [is(pg::Anum_pg_index_indexrelid, index)];
                self.rows::<pg::FormData_pg_index>(pg::IndexRelationId, pg::IndexRelidIndexId, &key)
                    .iter()
                    .any(|it| it.indisvalid)
            };
            let is_new = |index| {
                let entry = self.newest::<pg::FormData_pg_index>(pg::INDEXRELID, index);
                entry.is_some_and(|(now, is_newer)| is_newer && now.indisvalid && !was_valid(index))
                    || self
                        .newest(pg::RELOID, index)
                        .is_some_and(|(now, is_newer)| is_newer && self.has_other_file(&now))
            };
            let table = pg::relation_open(table, pg::NoLock as c_int);
            let list = pg::RelationGetIndexList(table);
            pg::relation_close(table, pg::NoLock as c_int);
            let count = list.as_ref().map_or(0, |it| it.length as usize);
            let has_new = (0..count).any(|at| is_new((*(*list).elements.add(at)).oid_value));
            pg::list_free(list);
            has_new
        }
    }
}

fn is(column: u32, oid: pg::Oid) -> Condition {
    (column, pg::F_OIDEQ, oid as pg::Datum)
}

fn is_named(column: u32, name: &pg::NameData) -> Condition {
    (column, pg::F_NAMEEQ, std::ptr::from_ref(name) as pg::Datum)
}

unsafe fn fixed_part<Row>(row: &pg::HeapTupleData) -> Row {
    // SAFETY: the caller vouches for the type. The columns follow the header.
    unsafe { row.t_data.byte_add((*row.t_data).t_hoff.into()).cast::<Row>().read() }
}

/// A frozen row keeps its writer's number, which seems to lie in the future once the numbers have wrapped.
unsafe fn writer_of(row: &pg::HeapTupleData) -> pg::TransactionId {
    /// `FrozenTransactionId`, which every snapshot has.
    const FROZEN: pg::TransactionId = 2;
    // SAFETY: the caller passes a row of a table, which has such a header.
    unsafe {
        let is_frozen = u32::from((*row.t_data).t_infomask) & pg::HEAP_XMIN_FROZEN == pg::HEAP_XMIN_FROZEN;
        if is_frozen { FROZEN } else { (*row.t_data).t_choice.t_heap.t_xmin }
    }
}

/// The fixed part and the writer of the row that a cache has found, if any. It is released.
unsafe fn copied<Row>(row: pg::HeapTuple) -> Option<(Row, pg::TransactionId)> {
    // SAFETY: the caller vouches for the type. The row stays in the cache until it is released.
    unsafe {
        let found = row.as_ref().map(|it| (fixed_part(it), writer_of(it)))?;
        pg::ReleaseSysCache(row);
        Some(found)
    }
}
