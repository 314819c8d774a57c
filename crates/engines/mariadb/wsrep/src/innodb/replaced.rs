//! Keeps a snapshot from a table whose rows a schema change has replaced since.
//!
//! InnoDB refuses only a snapshot from before it began to make a table or an index. But a build keeps no earlier versions of what is
//! written meanwhile, and a name that passes to another table, partition or column takes no history with it. Nor does a view have any.
//!
//! Each such change is counted while it has its table to itself, and after all earlier commits. So a snapshot that has seen the count
//! needs nothing older than the change.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString, OsStr, c_int};
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::Thread;
use crate::innodb::snapshot;
use crate::server::waits::context_of;
use crate::sys::abi::Opaque;
use crate::sys::layout::{outer_handler, path_of, table_of};
use crate::sys::symbols::symbols;
use crate::sys::vtable::is_sequence_handler;

static COUNT: AtomicU64 = AtomicU64::new(0);
/// That count after the last change of each table, by the path of its files.
static TABLES: RwLock<BTreeMap<Vec<u8>, u64>> = RwLock::new(BTreeMap::new());
/// The same for each view, by the names of its database and of itself.
static VIEWS: RwLock<BTreeMap<[CString; 2], u64>> = RwLock::new(BTreeMap::new());

thread_local! {
    /// The last statement that has planned to replace rows without a copy.
    static REPLACER: Cell<Option<u64>> = const { Cell::new(None) };
}

/// How many such changes there have been.
pub(crate) fn count() -> u64 {
    COUNT.load(SeqCst)
}

/// The path of a partition's table. The server spells out any `#` in a name.
fn whole(path: &[u8]) -> &[u8] {
    path.split(|&byte| byte == b'#').next().unwrap_or(path)
}

/// The table or partition at `path` has other rows from now on.
pub(crate) fn note(path: &[u8]) {
    let mut tables = TABLES.write().expect("a panic ends the process");
    tables.insert(whole(path).into(), COUNT.fetch_add(1, SeqCst) + 1);
}

/// A file has got this name. That is how the server makes, replaces and renames a view.
pub(crate) fn note_file(path: &CStr) {
    const START: &[u8; 9] = b"TYPE=VIEW";
    let (path, mut start) = (Path::new(OsStr::from_bytes(path.to_bytes())), [0; START.len()]);
    // A file that cannot be read is taken for a view's.
    let is_view = path.extension().is_some_and(|it| it == "frm")
        && (File::open(path).and_then(|mut it| it.read_exact(&mut start)).is_err() || start == *START);
    if is_view
        && let (Some(database), Some(view)) = (path.parent().and_then(Path::file_name), path.file_stem())
    {
        let mut views = VIEWS.write().expect("a panic ends the process");
        views.insert([database, view].map(name_in_sql), COUNT.fetch_add(1, SeqCst) + 1);
    }
}

fn name_in_sql(file: &OsStr) -> CString {
    let mut name = vec![0; 3 * file.len() + 16];
    // SAFETY: the server gets a C string, and room for three bytes a character and for the prefix of a name that it cannot read.
    unsafe {
        let file = [file.as_bytes(), b"\0"].concat();
        (symbols().filename_to_tablename)(file.as_ptr(), name.as_mut_ptr(), name.len() - 1, true)
    };
    CStr::from_bytes_until_nul(&name).expect("the last byte is a NUL").into()
}

/// Whether the thread's transaction has opened a view that has changed since the count was `seen`. It keeps that view's metadata lock.
fn uses_newer_view(thread: &Thread, seen: u64) -> bool {
    const OF_TABLE: c_int = 2;
    const ANY_LOCK: c_int = 1;
    let views = VIEWS.read().expect("a panic ends the process");
    views.iter().filter(|(_, last)| seen < **last).any(|([database, view], _)| {
        // SAFETY: the context is this thread's, and the names are C strings.
        unsafe {
            (symbols().owns_lock)(context_of(thread), OF_TABLE, database.as_ptr(), view.as_ptr(), ANY_LOCK)
        }
    })
}

/// Runs `own`, which leaves no table or partition at `path` unless it gives an error.
pub(crate) fn removing(path: &[u8], own: impl FnOnce() -> c_int) -> c_int {
    let error = own();
    match whole(path) {
        _ if error != 0 => {}
        table if table == path => _ = TABLES.write().expect("a panic ends the process").remove(path),
        // That is a temporary table, or a copy.
        [.., b'/'] => {}
        table => note(table),
    }
    error
}

/// The thread's `ALTER TABLE` will replace rows, index entries or columns as it [swaps](note_swap).
pub(crate) fn expect_swap(thread: &Thread) {
    REPLACER.set(Some(thread.statement()));
}

/// The thread has locked a table against everybody, to give it a new definition.
///
/// # Safety
/// `handler` must be InnoDB's for that open table.
pub(crate) unsafe fn note_swap(thread: &Thread, handler: Opaque) {
    if REPLACER.get() == Some(thread.statement()) {
        // SAFETY: the caller vouches for it.
        note(unsafe { path_of(table_of(handler)) }.as_os_str().as_bytes());
    }
}

/// Whether the table, or a view that may lead to it, has been replaced since the thread's transaction took its snapshot.
///
/// # Safety
/// `handler` must be InnoDB's for an open table of this thread's.
pub(crate) unsafe fn is_after_snapshot(thread: &Thread, handler: Opaque) -> bool {
    snapshot::replacements_seen().filter(|&seen| seen < count() && thread.keeps_snapshot()).is_some_and(
        |seen| {
            // SAFETY: the caller vouches for it.
            let (path, is_sequence) = unsafe {
                (path_of(table_of(handler)), is_sequence_handler(outer_handler(table_of(handler))))
            };
            let tables = TABLES.read().expect("a panic ends the process");
            let is_replaced = tables.get(path.as_os_str().as_bytes()).is_some_and(|&last| seen < last);
            !is_sequence && (is_replaced || uses_newer_view(thread, seen))
        },
    )
}
