//! InnoDB's structures for `FULLTEXT` indexes, as far as this library uses them.

use std::mem::MaybeUninit;

use crate::sys::abi::Opaque;

/// InnoDB's `fts_trx_t`.
#[repr(C)]
pub(crate) struct Pending {
    pub transaction: Opaque,
    pub whole: *mut Savepoints,
    pub last_statement: *mut Savepoints,
}

/// The beginning of an `ib_vector_t`.
#[repr(C)]
pub(crate) struct Savepoints {
    pub allocator: Opaque,
    pub first: *mut Savepoint,
    pub count: usize,
}

/// `fts_savepoint_t`.
#[repr(C)]
pub(crate) struct Savepoint {
    pub name: Opaque,
    pub tables: *mut Tree<*mut Table>,
}

/// `fts_trx_table_t`.
#[repr(C)]
pub(crate) struct Table {
    pub table: Opaque,
    pub pending: *mut Pending,
    pub documents: *mut Tree<Document>,
    pub for_commit: [usize; 2],
}

/// `fts_trx_row_t`.
#[repr(C)]
#[derive(Clone, Copy)]
pub(crate) struct Document {
    pub id: u64,
    pub state: u32,
    /// InnoDB never names any, which stands for all.
    pub indexes: usize,
}

/// The beginning of an `ib_rbt_t`. Its root is the left child of `head`.
#[repr(C)]
pub(crate) struct Tree<T> {
    pub nil: *mut Node<T>,
    pub head: *mut Node<T>,
    pub count: usize,
}

/// `ib_rbt_node_t`.
#[repr(C)]
pub(crate) struct Node<T> {
    pub color: u32,
    pub left: *mut Self,
    pub right: *mut Self,
    pub parent: *mut Self,
    pub value: MaybeUninit<T>,
}

/// InnoDB's `fts_sync_t`, which the cache's lock guards.
#[repr(C)]
pub(crate) struct Saving {
    pub other: [usize; 9],
    /// Each saving sets this to the time, which InnoDB only prints. So a negative mark of ours lasts until the next begins.
    pub began: i64,
    pub is_running: bool,
    pub ended: libc::pthread_cond_t,
}

/// The beginning of an `FT_INFO`'s methods.
#[repr(C)]
pub(crate) struct SearchMethods {
    pub other: [usize; 2],
    pub close: unsafe extern "C" fn(Opaque),
}

/// The server's `st_partition_ft_info`.
#[repr(C)]
pub(crate) struct WholeSearch {
    pub other: [usize; 2],
    pub handler: Opaque,
    /// One for each partition, or null if that is not read.
    pub parts: *const *mut PartSearch,
}

/// The beginning of InnoDB's `NEW_FT_INFO`.
#[repr(C)]
pub(crate) struct PartSearch {
    pub other: [usize; 2],
    /// The `row_prebuilt_t` of its handler.
    pub owner: Opaque,
}
