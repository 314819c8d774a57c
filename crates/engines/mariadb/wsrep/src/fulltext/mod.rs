//! Keeps `FULLTEXT` indexes right when a part of a transaction is rolled back.
//!
//! InnoDB lists the documents that a transaction adds and removes, and changes the indexes only as it commits. The list
//! is not in the undo log, and InnoDB's own ways to take it back are wrong in several cases. Rows then go missing from
//! the primary's index, or an assertion ends the server. So InnoDB's list hears of no savepoint and no statement.
//! This module notes each entry with its place in the undo log, and makes the list anew when some of them are undone.
//!
//! InnoDB exports no function for that. But it copies the list for a savepoint, and frees the original when that is
//! released, which is a way to have it make a list of ours its own.

pub(crate) mod matches;
pub(crate) mod notes;
pub(crate) mod numbering;
pub(crate) mod searches;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::fulltext::notes::{NOTES, Note, REMOVED, drop_notes_from, net_effect};
use crate::innodb::changing::Change;
use crate::server::fields::Fields;
use crate::server::provider::allows;
use crate::sys::abi::Opaque;
use crate::sys::engines::{engine, innodb};
use crate::sys::fulltext::{Document, Node, Pending, Savepoints, Table, Tree};
use crate::sys::layout::{TABLE_RECORDS, field, number_of};
use crate::{ChangingRow, Step, Thread};

/// By InnoDB's number for a table, the documents that it had listed as deleted when the server started.
static DELETED: OnceLock<BTreeMap<u64, Vec<u64>>> = OnceLock::new();

/// Has commits leave out the removal of these documents, which are sorted, and by InnoDB's number for their table.
pub fn skip_deleted_documents(deleted: BTreeMap<u64, Vec<u64>>) {
    let _ = DELETED.set(deleted);
}

/// InnoDB is about to commit the thread's transaction. It passes over the removal of document 0.
pub(crate) fn before_commit(thread: &Thread) {
    let Some(pending) = Fields::get().and_then(|fields| fields.pending_documents(thread)) else { return };
    // SAFETY: the list is this thread's, and InnoDB only walks it from here on.
    unsafe {
        let savepoints = &*(*pending).whole;
        for table in values((*savepoints.first.add(savepoints.count - 1)).tables) {
            let listed = DELETED.get().and_then(|it| it.get(&number_of((*table).table)));
            let mut highest = None;
            for node in nodes((*table).documents) {
                let document = (*node).value.assume_init_mut();
                if document.state == REMOVED {
                    highest = highest.max(Some(document.id));
                    if listed.is_some_and(|it| it.binary_search(&document.id).is_ok()) {
                        document.id = 0;
                    }
                }
            }
            if let Some(highest) = highest {
                crate::fulltext::numbering::note_deletion((*table).table, highest);
            }
        }
    }
}

/// The old record that InnoDB is to be shown for `change`, or nothing if that is the true one. Gives `None` for a refusal.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and the records those that the server has passed to InnoDB.
pub(crate) unsafe fn disguised_record(thread: &Thread, table: Opaque, change: Change) -> Option<Vec<u8>> {
    let (Change::Update { old, .. }, Some(fields)) = (change, Fields::get()) else { return Some(Vec::new()) };
    // SAFETY: the caller vouches for the table and the records, which lie one after the other.
    unsafe {
        let Some(name) = fields.pending_documents(thread).and_then(|_| fields.name(table)) else {
            return Some(Vec::new());
        };
        let (row, hidden) = (ChangingRow::new(fields, table, name, change, true), Cell::default());
        allows(Step::UpdatingBesideDocuments { row: &row, hidden: &hidden }).then_some(())?;
        let (hidden, mut record) = (hidden.take(), Vec::new());
        if !hidden.is_empty() {
            let [first, second] = field::<[*const u8; 2]>(table, TABLE_RECORDS);
            record.extend(std::slice::from_raw_parts(old.cast::<u8>(), second.offset_from_unsigned(first)));
            hidden.into_iter().for_each(|bytes| record[bytes].fill(0));
        }
        Some(record)
    }
}

/// Runs `work`, in which InnoDB changes a row or rolls back, and leaves InnoDB's list in step with its undo log.
pub(crate) fn keeping_in_step<T>(fields: &Fields, thread: &Thread, work: impl FnOnce() -> T) -> T {
    let before = fields.undo(thread);
    // These would be left from a transaction that another thread has rolled back.
    drop_notes_from(before);
    let result = work();
    let Some(pending) = fields.pending_documents(thread) else { return result };
    // SAFETY: the list is this thread's, and `hiding_documents` has kept savepoints from it.
    unsafe {
        if note_last_statement(pending, before) {
            replace(fields, thread, pending, (*pending).last_statement, BTreeMap::new());
        }
        if drop_notes_from(fields.undo(thread)) {
            replace(fields, thread, pending, (*pending).whole, NOTES.with_borrow(|notes| net_effect(notes)));
        }
    }
    result
}

/// Notes what InnoDB has listed for the current statement. Returns whether there is anything.
unsafe fn note_last_statement(pending: *mut Pending, undo: u64) -> bool {
    // SAFETY: the caller vouches for the list.
    NOTES.with_borrow_mut(|notes| unsafe {
        let known = notes.len();
        for table in values((*(*(*pending).last_statement).first).tables) {
            let note = |document| Note { undo, table: (*table).table, document };
            notes.extend(values((*table).documents).into_iter().map(note));
        }
        notes.len() > known
    })
}

/// Makes `contents` the contents of `list`, which is one of the two in `pending`.
unsafe fn replace(
    fields: &Fields,
    thread: &Thread,
    pending: *mut Pending,
    list: *mut Savepoints,
    contents: BTreeMap<Opaque, Vec<Document>>,
) {
    let mut chains = Vec::from_iter(contents.into_iter().map(|(table, it)| (table, Chain::new(it))));
    let mut tables = Vec::from_iter(chains.iter_mut().map(|(table, chain)| Table {
        table: *table,
        pending,
        documents: &raw mut chain.tree,
        for_commit: [0; 2],
    }));
    let mut ours = Chain::new(tables.iter_mut().map(std::ptr::from_mut).collect());
    let mut savepoint = 0_u64;
    let savepoint = (&raw mut savepoint).cast();
    // SAFETY: InnoDB only reads our trees, and has its own back before it frees anything. A vector has room for four
    // savepoints, so `first` does not move. InnoDB keeps only an undo number in a savepoint.
    unsafe {
        assert_eq!((*list).count, 1, "InnoDB's list of documents hears of no savepoint");
        let whole = std::mem::replace(&mut (*pending).whole, list);
        let own = std::mem::replace(&mut (*(*list).first).tables, &raw mut ours.tree);
        let set = || innodb().set_savepoint.expect("it was checked")(engine(), thread.0, savepoint);
        fields.keeping_statement_start(thread, set);
        assert_eq!((*list).count, 2, "InnoDB copies its list of documents for a savepoint");
        (*(*list).first).tables = own;
        innodb().release_savepoint.expect("it was checked")(engine(), thread.0, savepoint);
        (*pending).whole = whole;
    }
}

/// The values in one of InnoDB's trees, in no order.
unsafe fn values<T: Copy>(tree: *const Tree<T>) -> Vec<T> {
    // SAFETY: the caller vouches for the tree.
    unsafe { nodes(tree).into_iter().map(|node| (*node).value.assume_init()).collect() }
}

/// The nodes that have those values.
unsafe fn nodes<T>(tree: *const Tree<T>) -> Vec<*mut Node<T>> {
    // SAFETY: the caller vouches for the tree. All nodes below its head have values, but for `nil`.
    unsafe {
        let (mut nodes, mut ahead) = (Vec::new(), vec![(*(*tree).head).left]);
        while let Some(node) = ahead.pop() {
            if node != (*tree).nil {
                nodes.push(node);
                ahead.extend([(*node).left, (*node).right]);
            }
        }
        nodes
    }
}

/// A tree that is good only for being walked, in which each node is the right child of the one before.
struct Chain<T> {
    tree: Tree<T>,
    _nodes: Vec<Node<T>>,
}

impl<T> Chain<T> {
    fn new(values: Vec<T>) -> Self {
        let count = values.len();
        let mut nodes = Vec::<Node<T>>::with_capacity(count + 1);
        let (nil, head) = (null_mut(), nodes.as_mut_ptr());
        let after = |place| if place < count { head.wrapping_add(place + 1) } else { nil };
        let value = MaybeUninit::uninit();
        nodes.push(Node { color: 0, left: after(0), right: nil, parent: nil, value });
        for (place, value) in values.into_iter().map(MaybeUninit::new).enumerate() {
            let parent = head.wrapping_add(place);
            nodes.push(Node { color: 0, left: nil, right: after(place + 1), parent, value });
        }
        Self { tree: Tree { nil, head, count }, _nodes: nodes }
    }
}
