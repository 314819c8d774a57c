//! Keeps the server's caches out of a schema change, and out of the text of a definition.
//!
//! An open table has its own copy of each expression. The copy keeps the alias under which it was first used, and gains a
//! `CONVERT` for some sessions' character sets. The server prints a definition from that copy, and lends it to the next
//! session. It also caches a database's options as a statement gave them, even one that has failed, and not as they are read back.

use std::ffi::CString;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::layout::{
    ENTRY_NEXT, ENTRY_TABLE, LOCKED_TABLES_FIRST, THREAD_DATABASE_COLLATION, THREAD_LOCKED_TABLES, field,
};
use crate::sys::symbols::symbols;

/// How many [`Uncached`] there are, and the size that the cache had before the first.
static HOLDERS: Mutex<(usize, u64)> = Mutex::new((0, 0));

/// While there is one, each statement opens its tables anew from their definitions.
///
/// Closing the unused tables once would not do, since a reader may give one back at any moment. So the cache has no room
/// meanwhile. The server checks that under the lock with which it is emptied.
pub struct Uncached(());

impl Uncached {
    /// Empties the caches. It waits for no session.
    pub fn begin() -> Self {
        let (server, mut holders) = (symbols(), HOLDERS.lock().expect("a panic ends the process"));
        let size = server.table_cache_size.swap(0, SeqCst);
        // The size is not 0 beside another holder if somebody has just set it.
        *holders = (holders.0 + 1, if size == 0 { holders.1 } else { size });
        // SAFETY: both take the locks that they need, and the server calls them from any thread.
        unsafe {
            (server.close_unused_tables)();
            (server.forget_databases)();
        }
        Self(())
    }
}

impl Drop for Uncached {
    fn drop(&mut self) {
        let (server, mut holders) = (symbols(), HOLDERS.lock().expect("a panic ends the process"));
        // SAFETY: as above.
        unsafe { (server.forget_databases)() };
        holders.0 -= 1;
        if holders.0 == 0 {
            let _ = server.table_cache_size.compare_exchange(0, holders.1, SeqCst, SeqCst);
        }
    }
}

impl Thread {
    /// Opens anew the tables that `LOCK TABLES` holds, if the statement may copy a definition from one. Such a statement is
    /// offered to the log before it takes any of them. Returns false if the server has raised an error.
    pub fn reopen_locked_tables(&self) -> bool {
        let may_copy = self.is_altering_table()
            || self.is_dropping_index()
            || self.is_rebuilding_tables()
            || self.is_creating_table();
        if !may_copy || !self.has_locked_tables() {
            return true;
        }
        let _uncached = Uncached::begin();
        // SAFETY: the list and its tables are this thread's. The server opens them again in the same way at the end of a
        // statement, and keeps their locks.
        unsafe {
            let list = self.0.byte_add(THREAD_LOCKED_TABLES);
            let mut entry = field::<Opaque>(list, LOCKED_TABLES_FIRST);
            while !entry.is_null() {
                let table = field::<Opaque>(entry, ENTRY_TABLE);
                if !table.is_null() {
                    (symbols().close_after_use)(table);
                }
                entry = field(entry, ENTRY_NEXT);
            }
            !(symbols().reopen_tables)(list, self.0, true)
        }
    }

    /// A number for the collation that a database's file gives. For a missing one that is the session's `collation_server`.
    pub fn collation_of(&self, database: &[u8]) -> usize {
        // SAFETY: it takes the lock that it needs.
        unsafe { (symbols().forget_databases)() };
        self.cached_collation_of(database)
    }

    /// The same as the server would look it up now.
    pub fn cached_collation_of(&self, database: &[u8]) -> usize {
        let name = CString::new(database).unwrap_or_default();
        let mut options = [0usize; 8];
        // SAFETY: the options begin with the collation, and have room to spare.
        unsafe { (symbols().read_database)(self.0, name.as_ptr(), options.as_mut_ptr().cast()) };
        options[0]
    }

    /// A session keeps the collation that its default database had at its `USE`, while an applier looks it up for each
    /// statement. This looks it up, and returns whether it had changed.
    pub fn refresh_database(&self) -> bool {
        let database = self.database();
        if database.is_empty() {
            return false;
        }
        let collation = self.collation_of(&database);
        // SAFETY: only this thread uses that field.
        unsafe { self.0.byte_add(THREAD_DATABASE_COLLATION).cast::<usize>().replace(collation) != collation }
    }
}

/// Tries out the places of a session's locked tables and collation, by showing made-up objects to the server's functions that use them.
pub(crate) fn prove() -> Result<(), String> {
    const WORDS: usize = 8192;
    let mut objects = [(); 5].map(|()| vec![0usize; WORDS]);
    let [thread, first, second, locked, other] = objects.each_mut().map(Vec::as_mut_ptr);
    let fill = |object: *mut usize, word| {
        // SAFETY: each object has that many words.
        unsafe { std::slice::from_raw_parts_mut(object, WORDS) }.fill(word)
    };
    // SAFETY: the functions only follow these objects' words, each of which is null or leads to another such object.
    let is_as_known = unsafe {
        // Wherever a table has its thread and its share, these two have the same.
        [locked, other].into_iter().for_each(|table| fill(table, thread.expose_provenance()));
        *thread.byte_add(THREAD_LOCKED_TABLES + LOCKED_TABLES_FIRST) = first.expose_provenance();
        *first.byte_add(ENTRY_NEXT) = second.expose_provenance();
        *second.byte_add(ENTRY_TABLE) = locked.expose_provenance();
        (symbols().close_after_use)(other.cast());
        let is_marked = (0..WORDS).any(|index| *locked.add(index) != thread.addr());

        let name = c"any".as_ptr();
        fill(thread, name.expose_provenance());
        *thread.byte_add(THREAD_DATABASE_COLLATION) = first.addr();
        is_marked && (symbols().database_collation)(thread.cast(), name).addr() == first.addr()
    };
    is_as_known
        .then_some(())
        .ok_or("its sessions are laid out otherwise than in the releases that Synod knows".into())
}
