//! Decides which children a statement opens.
//!
//! With a child, the server opens all that the child's triggers use, and fails on a broken one that the primary has not met.
//! InnoDB needs a child to be open only for an index on a virtual column, which no cascade may lead to any more. So an applier
//! is shown each foreign key as one that changes nothing. InnoDB's own copy is not touched.
//!
//! An earlier build may have left such an index. The server would open children as if the whole statement, and each cascade from
//! it, were of the kind of its first row. But a system-versioned row is deleted by an update, and `ON DELETE SET NULL` goes on as
//! an update. So each key on the way to that index is shown as changing its child for updates and deletions alike. A client's
//! statement is shown the same, and so also meets a broken trigger there before the appliers do.

use std::ffi::c_uint;
use std::sync::RwLock;

use crate::server::provider::allows;
use crate::sys::abi::Opaque;
use crate::sys::structures::ForeignKeys;
use crate::{Step, Thread};

// Of the server's `enum_fk_option`. The last two and the one between them change the child.
const RESTRICT: c_uint = 1;
const CASCADE: c_uint = 3;
const SET_DEFAULT: c_uint = 5;

/// Takes the names of a child's database and of itself.
pub type IsOpened = dyn Fn([&[u8]; 2]) -> bool + Send + Sync;

static OPENED: RwLock<Option<Box<IsOpened>>> = RwLock::new(None);

/// Says through which children a cascade leads to an index on a virtual column. `None` stands for all.
pub fn set_opened_children(is_opened: Option<Box<IsOpened>>) {
    *OPENED.write().expect("a panic ends the process") = is_opened;
}

/// # Safety
/// `keys` must be a list of foreign keys that InnoDB has just made for this thread.
pub(crate) unsafe fn adjust(thread: &Thread, keys: Opaque) {
    let is_client = thread.is_replicated() && thread.connection() != 0 && thread.subject().is_none();
    if thread.is_changing_schema() || !(thread.is_applying() || is_client && allows(Step::OpeningChildren)) {
        return;
    }
    let opened = OPENED.read().expect("a panic ends the process");
    // SAFETY: the caller vouches for the list, which has as many nodes as it says.
    unsafe {
        let list = &*keys.cast::<ForeignKeys>();
        let mut node = list.first;
        for _ in 0..list.count {
            let actions = &mut (*(*node).key).on_update_and_delete;
            assert!(actions.iter().all(|&it| it <= SET_DEFAULT), "a foreign key is not laid out as in 10.11");
            if actions.iter().any(|&it| it >= CASCADE) {
                let child = (*(*node).key).child.map(|it| (*it).bytes());
                if opened.as_ref().is_none_or(|is_opened| is_opened(child)) {
                    *actions = [CASCADE; 2];
                } else if thread.is_applying() {
                    *actions = [RESTRICT; 2];
                }
            }
            node = (*node).next;
        }
    }
}
