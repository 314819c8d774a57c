//! Decides which children an applier opens: none, or all that any cascade from its statement could reach.
//!
//! With a child, the server opens all that the child's triggers use, and fails on a broken one that the primary has not met.
//! InnoDB needs a child to be open only for an index on a virtual column, which no cascade may lead to any more. So an applier
//! is shown each foreign key as one that changes nothing. InnoDB's own copy is not touched.
//!
//! An earlier build may have left such an index. The server would open children as if the whole statement, and each cascade from
//! it, were of the kind of its first row. But a system-versioned row is deleted by an update, and `ON DELETE SET NULL` goes on as
//! an update. So each key that changes its child at all is then shown as doing so for updates and deletions alike.

use std::ffi::c_uint;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crate::Thread;
use crate::abi::Opaque;

// Of the server's `enum_fk_option`. The last two and the one between them change the child.
const RESTRICT: c_uint = 1;
const CASCADE: c_uint = 3;
const SET_DEFAULT: c_uint = 5;

static OPENS_CHILDREN: AtomicBool = AtomicBool::new(true);

/// Says whether some cascade leads to an index on a virtual column.
pub fn set_opens_children(is_needed: bool) {
    OPENS_CHILDREN.store(is_needed, SeqCst);
}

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
pub(crate) unsafe fn adjust(thread: &Thread, keys: Opaque) {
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
                *actions = [if OPENS_CHILDREN.load(SeqCst) { CASCADE } else { RESTRICT }; 2];
            }
            node = (*node).next;
        }
    }
}
