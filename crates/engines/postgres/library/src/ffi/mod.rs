//! All unsafe code. Nothing else in the library knows a server's symbol, structure or version.
//!
//! - `server`, `wal`, `snapshot`, `socket`, `memory`, `roles` and `process` are safe calls into the server and the C library.
//! - `own_session` and `sums` serve Synod's own sessions, so that these run nothing of a user's.
//! - `hooks`, `interposed`, `sleeping` and `sql` are the ways in which the server calls the library. They only translate.
//! - `effects` goes both ways, to learn what a transaction has done, with the help of `folded`. So does `replaced`, to keep a snapshot from a table that is too new.
//!
//! Unless a comment says more, a call is sound because the process has one thread, and because the bindings were made from
//! the headers of the major version that has loaded the library. The server checks the latter by [`hooks::Pg_magic_func`].

pub mod effects;
mod files;
mod folded;
mod hooks;
mod interposed;
pub mod memory;
mod own_session;
pub mod page_hooks;
mod prepared;
pub mod process;
mod reading;
mod redo;
mod replaced;
pub mod roles;
pub mod server;
mod sleeping;
pub mod snapshot;
pub mod socket;
mod sql;
mod store_role;
mod sums;
mod utility;
pub mod wal;
mod yielding;

#[allow(warnings, clippy::all, clippy::undocumented_unsafe_blocks, unsafe_op_in_unsafe_fn)]
mod pg {
    include!(concat!(env!("OUT_DIR"), "/bindings.rs"));

    /// The item of a list of pointers, if it has exactly one.
    pub unsafe fn only_item<T>(list: *const List) -> Option<*mut T> {
        list.as_ref().filter(|list| list.length == 1).map(|list| (*list.elements).ptr_value.cast())
    }

    /// The items of a list of pointers. An empty list is a null pointer.
    pub unsafe fn items<T>(list: *const List) -> impl Iterator<Item = *mut T> {
        let length = list.as_ref().map_or(0, |list| list.length as usize);
        (0..length).map(move |at| (*(*list).elements.add(at)).ptr_value.cast())
    }

    /// Whether a running query sends each of its rows straight to the client.
    pub unsafe fn goes_to_client(query: &QueryDesc) -> bool {
        query.dest.as_ref().is_some_and(|receiver| matches!(receiver.mydest, DestRemote | DestRemoteExecute))
    }
}

const _: () = assert!(
    matches!(pg::PG_VERSION_NUM / 10_000, 15..=18),
    "Synod supports PostgreSQL 15 to 18: point PG_CONFIG at one of those"
);
const _: () =
    assert!(pg::XLOG_BLCKSZ as u64 == synod_postgres_shared::PAGE_BYTES, "WAL pages must have 8 KiB");
const _: () = assert!(pg::BLCKSZ == pg::XLOG_BLCKSZ, "the pages of tables must have 8 KiB");
