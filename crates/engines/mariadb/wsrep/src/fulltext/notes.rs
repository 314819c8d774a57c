//! Our own list of the documents that a transaction has added and removed, each with its place in the undo log.

use std::cell::RefCell;
use std::collections::BTreeMap;

use crate::sys::abi::Opaque;
use crate::sys::fulltext::Document;

// The values of `fts_row_state`.
pub(crate) const ADDED: u32 = 0;
pub(crate) const REPLACED: u32 = 1;
pub(crate) const REMOVED: u32 = 2;

/// An entry that InnoDB has made for a change which began at `undo`.
pub(crate) struct Note {
    pub undo: u64,
    pub table: Opaque,
    pub document: Document,
}

thread_local! {
    pub(super) static NOTES: RefCell<Vec<Note>> = const { RefCell::new(Vec::new()) };
}

/// Whether the transaction has added a document, and not undone that.
pub(crate) fn has_added() -> bool {
    NOTES.with_borrow(|notes| notes.iter().any(|note| note.document.state == ADDED))
}

/// How many more documents the changes from `undo` on have removed than they have added.
pub(crate) fn removed_since(undo: u64) -> usize {
    NOTES.with_borrow(|notes| {
        let count = |state| {
            notes
                .iter()
                .rev()
                .take_while(|it| it.undo >= undo)
                .filter(|it| it.document.state == state)
                .count()
        };
        count(REMOVED).saturating_sub(count(ADDED))
    })
}

/// The transaction is over.
pub(crate) fn forget() {
    NOTES.take();
}

/// Returns whether there were any.
pub(crate) fn drop_notes_from(undo: u64) -> bool {
    NOTES.with_borrow_mut(|notes| notes.drain(notes.partition_point(|note| note.undo < undo)..).count() > 0)
}

/// What the notes come to, by table. A user who numbers the documents can remove one and add it again.
pub(crate) fn net_effect(notes: &[Note]) -> BTreeMap<Opaque, Vec<Document>> {
    let mut first_and_last = BTreeMap::new();
    for &Note { table, document: Document { id, state, .. }, .. } in notes {
        first_and_last.entry((table, id)).or_insert((state, state)).1 = state;
    }
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for ((table, id), states) in first_and_last {
        let state = match states {
            (ADDED, REMOVED) => continue,
            (ADDED, _) => ADDED,
            (_, REMOVED) => REMOVED,
            _ => REPLACED,
        };
        tables.entry(table).or_default().push(Document { id, state, indexes: 0 });
    }
    tables
}
