//! Has an applier open every table that any cascade from a statement's tables could reach.
//!
//! InnoDB crashes if it cascades into an index on a virtual column of a table that the thread has not opened. An applier
//! opens children as if the whole statement, and each cascade from it, were of the kind of its first row. But a
//! system-versioned row is deleted by an update, and `ON DELETE SET NULL` goes on as an update. So each foreign key that
//! changes its child at all is shown to an applier as doing so for updates and deletions alike. InnoDB's own copy is not touched.

use std::ffi::c_uint;

use crate::Thread;
use crate::abi::Opaque;

// Of the server's `enum_fk_option`. These and the one between them change the child.
const CASCADE: c_uint = 3;
const SET_DEFAULT: c_uint = 5;

/// The server's `List<FOREIGN_KEY_INFO>`.
#[repr(C)]
struct List {
    first: *const Node,
    last: Opaque,
    count: c_uint,
}

#[repr(C)]
struct Node {
    next: *const Self,
    key: *mut ForeignKey,
}

/// The start of a `FOREIGN_KEY_INFO`.
#[repr(C)]
struct ForeignKey {
    names: [Opaque; 5],
    on_update_and_delete: [c_uint; 2],
}

/// # Safety
/// `keys` must be a list of foreign keys that InnoDB has just made for this thread.
pub(crate) unsafe fn widen(thread: &Thread, keys: Opaque) {
    if !thread.is_applying() || thread.is_changing_schema() {
        return;
    }
    // SAFETY: the caller vouches for the list, which has as many nodes as it says.
    unsafe {
        let list = &*keys.cast::<List>();
        let mut node = list.first;
        for _ in 0..list.count {
            let actions = &mut (*(*node).key).on_update_and_delete;
            assert!(actions.iter().all(|&it| it <= SET_DEFAULT), "a foreign key is not laid out as in 10.11");
            if actions.iter().any(|&it| it >= CASCADE) {
                *actions = [CASCADE; 2];
            }
            node = (*node).next;
        }
    }
}
