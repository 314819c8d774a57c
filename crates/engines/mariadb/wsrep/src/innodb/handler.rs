//! Sees each call that the server makes to an InnoDB table, and passes it to the modules that need it.
//!
//! Each InnoDB table that the server opens gets a copy of its C++ method table, in which
//! some methods lead here first, as a subclass would. There is one copy for each [`Mode`], so a table's mode takes no
//! memory of its own. None of the server's code is changed.
//!
//! The rules for the mode follow InnoDB's. If they were to miss a plain read, InnoDB would take that snapshot
//! unguarded. If they took a locking read for a plain one, the transaction's snapshot would be older than usual.
//! They do so for a `SELECT` that reads the row of a sequence, which looks like any other table from here.

use std::ffi::{c_char, c_int, c_uint, c_ulong};
use std::sync::OnceLock;

use crate::innodb::changing::Change;
use crate::innodb::snapshot::{self, ensure_snapshot, under_guard};
use crate::innodb::{
    cascades, changes, children, footprint, generated, old_rows, replaced, row_locks, sight, transaction,
};
use crate::schema::table_cache::release;
use crate::schema::{alarm, build};
use crate::server::thread::Isolation;
use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::engines::{FAILED, innodb};
use crate::sys::handler::{Methods, derive};
use crate::sys::layout::table_of;
use crate::sys::process::guarded;
use crate::sys::vtable::{set_methods, start_of};
use crate::workarounds::skip_locked;
use crate::{Pass, Thread};

// What the server's parser wants of a table.
const IGNORE: c_int = -1;
const READ: c_int = 2;
const READ_HIGH_PRIORITY: c_int = 4;
const READ_NO_INSERT: c_int = 5;

const END_OF_FILE: c_int = 137;
/// The client gets 1412 for this.
const TABLE_HAS_CHANGED: c_int = 159;
/// The server's `ER_NEED_REPREPARE`.
const NEEDS_PREPARING: u32 = 1615;

/// How an open table is read.
#[derive(Clone, Copy, PartialEq)]
enum Mode {
    /// Under row locks, or not at all.
    Locking,
    /// Under exclusive row locks, for which the statement waits.
    Exclusive,
    /// From the snapshot, but only in the current `SELECT` of a stored program or under `LOCK TABLES`.
    PlainForNow,
    /// From the snapshot, until the table is unlocked.
    Plain,
}

impl Mode {
    fn locking(wanted: c_int) -> Self {
        if row_locks::are_exclusive(wanted) { Self::Exclusive } else { Self::Locking }
    }
}

const OURS: Methods = Methods {
    open,
    destroy,
    store_lock,
    external_lock,
    start_statement,
    clone,
    fetch_row,
    start_index_read,
    start_scan,
    scan_next,
    seek,
    seek_last,
    read_first,
    read_last,
    read_next,
    read_previous,
    read_same,
    search,
    read_match,
    insert_row,
    update_row,
    delete_row,
    create,
    rename,
    delete,
    hint,
    list_children,
    release,
    plan_alter,
    build,
    end_alter,
};

struct Subclass {
    /// InnoDB's own.
    own: Methods,
    /// By [`Mode`].
    tables: [Vec<usize>; 4],
}

/// Made from the first table that is opened.
static SUBCLASS: OnceLock<Subclass> = OnceLock::new();

fn subclass() -> &'static Subclass {
    SUBCLASS.get().expect("nothing leads here before it is set")
}

/// An open table of InnoDB's, lent for one call.
struct Table(Opaque);

impl Table {
    fn mode(&self) -> Mode {
        // SAFETY: the table is alive, and this thread's.
        let methods = unsafe { start_of(self.0) };
        let is_current = |&mode: &Mode| subclass().tables[mode as usize].as_ptr() == methods;
        [Mode::Exclusive, Mode::Plain, Mode::PlainForNow]
            .into_iter()
            .find(is_current)
            .unwrap_or(Mode::Locking)
    }

    fn set_mode(&self, mode: Mode) {
        // SAFETY: as above, and each copy has all of InnoDB's methods.
        unsafe { set_methods(self.0, &subclass().tables[mode as usize]) }
    }

    fn prepare_read(&self) {
        if matches!(self.mode(), Mode::Plain | Mode::PlainForNow) {
            guarded(|| ensure_snapshot(&Thread::current()));
        }
    }
}

/// Has each table that InnoDB opens from now on lead here.
pub(crate) fn install(innodb: &mut StorageEngine) {
    innodb.open_table = Some(open_table);
}

// The rest is called by the server, and passes the server's arguments on to InnoDB's function for the same purpose.
// That is why each is safe.

unsafe extern "C" fn open_table(engine: *mut StorageEngine, share: Opaque, memory: Opaque) -> Opaque {
    guarded(|| {
        // SAFETY: see above.
        let table = unsafe { innodb().open_table.expect("it was checked")(engine, share, memory) };
        if !table.is_null() {
            SUBCLASS.get_or_init(|| {
                // SAFETY: InnoDB has just made it.
                let (copy, own) = unsafe { derive(table, OURS) };
                Subclass { own, tables: std::array::from_fn(|_| copy.clone()) }
            });
            Table(table).set_mode(Mode::Locking);
            if !share.is_null() {
                // SAFETY: see above.
                unsafe { generated::begin_opening(share) };
            }
        }
        table
    })
}

unsafe extern "C" fn open(table: Opaque, path: *const c_char, mode: c_int, flags: c_uint) -> c_int {
    // SAFETY: see above. The server has told the handler its `TABLE`.
    guarded(|| unsafe {
        generated::end_opening();
        generated::watch(table_of(table));
        if !crate::schema::table_cache::may_open(table) {
            return FAILED;
        }
        crate::fulltext::numbering::opening(table, || (subclass().own.open)(table, path, mode, flags))
    })
}

unsafe extern "C" fn destroy(table: Opaque) {
    generated::end_opening();
    crate::schema::sequence_defaults::forget(table);
    // SAFETY: see above.
    unsafe { (subclass().own.destroy)(table) }
}

/// A statement says what it wants of a table.
unsafe extern "C" fn store_lock(table: Opaque, thread: Opaque, locks: Opaque, wanted: c_int) -> Opaque {
    guarded(|| {
        // SAFETY: see above.
        let (thread, own) =
            unsafe { (Thread::new(thread), || (subclass().own.store_lock)(table, thread, locks, wanted)) };
        // This asks for nothing, and may come from a thread that does not own the table.
        if wanted == IGNORE {
            return own();
        }
        crate::session::locking_reads::without_implied_locks(&thread, || {
            let is_plain = match thread.is_selecting() {
                true => [READ, READ_HIGH_PRIORITY].contains(&wanted) && !thread.is_locking_tables(),
                false => [READ, READ_NO_INSERT].contains(&wanted) && thread.reads_sources_without_locks(),
            };
            Table(table).set_mode(if is_plain { Mode::Plain } else { Mode::locking(wanted) });
            // With `innodb_snapshot_isolation`, InnoDB takes the snapshot already here. `FLUSH` may wait here.
            let is_guarded = thread.isolation() == Isolation::Serializable && !thread.is_flushing();
            let (rest, position) = if is_guarded { under_guard(own) } else { (own(), 0) };
            if is_guarded
                && thread.is_selecting()
                && thread.is_autocommitting()
                && thread.has_snapshot_isolation()
            {
                snapshot::note_position(position);
            }
            skip_locked::note_lock(&thread, wanted);
            crate::session::locking_reads::note_lock(&thread, wanted);
            crate::workarounds::reopening::note_lock();
            rest
        })
    })
}

/// A statement begins or ends its use of a table.
unsafe extern "C" fn external_lock(table: Opaque, thread: Opaque, lock: c_int) -> c_int {
    guarded(|| {
        // SAFETY: see above.
        let own = || unsafe { (subclass().own.external_lock)(table, thread, lock) };
        // SAFETY: see above.
        let thread = unsafe { Thread::new(thread) };
        if lock != libc::F_UNLCK && crate::schema::sequence_defaults::refuse_use(&thread, table) {
            return FAILED;
        }
        if lock != libc::F_UNLCK && !crate::session::locking_reads::is_allowed(&thread) {
            return FAILED;
        }
        // SAFETY: see above.
        if lock != libc::F_UNLCK && unsafe { crate::workarounds::hazards::refuse_lock(&thread, table) } {
            return FAILED;
        }
        // This cannot wait for the first read. A search of a dropped partition makes none.
        let is_plain =
            lock == libc::F_RDLCK && (Table(table).mode() == Mode::Plain || thread.is_reading_handler());
        // SAFETY: see above.
        if is_plain && unsafe { replaced::is_after_snapshot(&thread, table) } {
            return TABLE_HAS_CHANGED;
        }
        if lock != libc::F_UNLCK {
            // SAFETY: see above.
            unsafe { crate::fulltext::numbering::raise(table) };
        }
        let must_fail = lock == libc::F_UNLCK && build::fails_unlock(table);
        let is_exclusive = lock == libc::F_WRLCK && Table(table).mode() == Mode::Exclusive;
        if is_exclusive {
            row_locks::note_writing(&thread);
        }
        let error =
            if lock == libc::F_UNLCK { transaction::unlock_table(Thread(thread.0), own) } else { own() };
        snapshot::may_be_dropped();
        let is_reading = error == 0 && lock == libc::F_RDLCK;
        if is_reading && thread.is_reading_handler() {
            // `HANDLER ... READ` may go on with a scan that an earlier statement started.
            ensure_snapshot(&thread);
        } else if !is_exclusive
            && (!is_reading || (thread.isolation() == Isolation::Serializable && !thread.is_autocommitting()))
        {
            Table(table).set_mode(Mode::Locking);
        }
        if lock == libc::F_UNLCK {
            snapshot::expect_no_read();
            crate::innodb::spatial::note_unlock();
        } else if Table(table).mode() == Mode::Plain {
            snapshot::expect_read();
            // SAFETY: see above.
            unsafe { crate::innodb::spatial::note_lock(table) };
        }
        if lock != libc::F_UNLCK {
            sight::note(&thread, Table(table).mode() == Mode::Plain);
        }
        if must_fail { FAILED } else { error }
    })
}

/// A statement uses a table that is locked already, for a stored program or by `LOCK TABLES`.
unsafe extern "C" fn start_statement(table: Opaque, thread: Opaque, wanted: c_int) -> c_int {
    guarded(|| {
        // SAFETY: see above.
        let (thread, own) =
            unsafe { (Thread::new(thread), || (subclass().own.start_statement)(table, thread, wanted)) };
        // The server goes on after it has found a locked view to be newer than the statement. A batch would use up its first row
        // of values, and the rollback would spoil the commit of the statement that is then prepared anew.
        if thread.error() == NEEDS_PREPARING || crate::schema::sequence_defaults::refuse_use(&thread, table) {
            return FAILED;
        }
        let is_plain =
            thread.is_selecting() && wanted == READ && thread.isolation() != Isolation::Serializable;
        // SAFETY: see above.
        if is_plain && unsafe { replaced::is_after_snapshot(&thread, table) } {
            return TABLE_HAS_CHANGED;
        }
        let table = Table(table);
        // InnoDB takes a snapshot here if a write to a temporary table follows a plain `SELECT` from it.
        let error =
            if table.mode() == Mode::PlainForNow && wanted != READ { under_guard(own).0 } else { own() };
        snapshot::may_be_dropped();
        sight::note(&thread, false);
        if table.mode() != Mode::Plain {
            table.set_mode(if is_plain { Mode::PlainForNow } else { Mode::locking(wanted) });
            // A stored function's caller unlocks the table as it ends.
            if is_plain && !thread.has_locked_tables() {
                snapshot::expect_read();
            }
        }
        error
    })
}

/// A statement makes a table, or the copy of one that it alters.
unsafe extern "C" fn create(table: Opaque, path: *const c_char, new: Opaque, options: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        generated::end_opening();
        crate::schema::definition::create(new, options, || (subclass().own.create)(table, path, new, options))
    })
}

/// A statement renames a table, or the copy of one that it alters.
unsafe extern "C" fn rename(table: Opaque, from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        let paths = [from, to].map(|it| std::ffi::CStr::from_ptr(it));
        crate::schema::definition::rename(paths, || (subclass().own.rename)(table, from, to))
    })
}

/// A statement drops a table or a partition.
unsafe extern "C" fn delete(table: Opaque, path: *const c_char) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        replaced::removing(std::ffi::CStr::from_ptr(path).to_bytes(), || (subclass().own.delete)(table, path))
    })
}

/// An `ALTER TABLE` asks whether it can do without a copy.
unsafe extern "C" fn plan_alter(table: Opaque, new: Opaque, plan: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        generated::end_opening();
        // InnoDB fills a new index through this table, which is never opened.
        generated::watch(new);
        crate::schema::definition::plan_alter(new, plan, || (subclass().own.plan_alter)(table, new, plan))
    })
}

/// An `ALTER TABLE` that does without a copy has InnoDB fill the new indexes, or the new table.
unsafe extern "C" fn build(table: Opaque, new: Opaque, plan: Opaque) -> bool {
    // SAFETY: see above.
    guarded(|| build::in_place(|| unsafe { (subclass().own.build)(table, new, plan) }))
}

/// Such an `ALTER TABLE` has InnoDB commit its part, or undo it.
unsafe extern "C" fn end_alter(table: Opaque, new: Opaque, plan: Opaque, commits: bool) -> bool {
    guarded(|| {
        // SAFETY: see above.
        let has_failed = unsafe { (subclass().own.end_alter)(table, new, plan, commits) };
        if commits && !has_failed {
            crate::schema::definition::note_defined();
        }
        has_failed
    })
}

/// A statement needs a second cursor on a table.
unsafe extern "C" fn clone(table: Opaque, name: *const c_char, memory: Opaque) -> Opaque {
    // SAFETY: see above.
    let second = unsafe { (subclass().own.clone)(table, name, memory) };
    if !second.is_null() {
        Table(second).set_mode(Table(table).mode());
        guarded(|| crate::workarounds::hazards::note_clone(&Thread::current()));
    }
    second
}

/// A statement or an applier fetches a row by its place.
unsafe extern "C" fn fetch_row(table: Opaque, record: *mut u8, place: Opaque) -> c_int {
    // SAFETY: see above. InnoDB has filled the record unless it gives an error.
    guarded(|| unsafe {
        note_read(table, None);
        match old_rows::read(table, record.cast(), || (subclass().own.fetch_row)(table, record, place)) {
            0 => crate::innodb::images::after_fetch(table, record),
            error => error,
        }
    })
}

/// A scan reads a row.
unsafe extern "C" fn scan_next(table: Opaque, record: Opaque) -> c_int {
    guarded(|| {
        // SAFETY: see above.
        unsafe { note_read(table, None) };
        // SAFETY: see above.
        let error = unsafe { old_rows::read(table, record, || (subclass().own.scan_next)(table, record)) };
        if error == END_OF_FILE {
            alarm::end_pass(Pass::Scan);
        }
        error
    })
}

/// A statement says what it is about to do with a table.
unsafe extern "C" fn hint(table: Opaque, what: c_int) -> c_int {
    if what == build::PREPARE_FOR_RENAME {
        guarded(|| alarm::end_pass(Pass::Rebuild));
        // SAFETY: see above.
        guarded(|| unsafe { replaced::note_swap(&Thread::current(), table) });
    }
    // SAFETY: see above.
    guarded(|| build::hint(table, what, || unsafe { (subclass().own.hint)(table, what) }))
}

/// The server asks for the foreign keys that point to a table, so as to open the tables that a change may cascade into.
unsafe extern "C" fn list_children(table: Opaque, thread: Opaque, keys: Opaque) -> c_int {
    // SAFETY: see above. InnoDB has filled the list.
    guarded(|| unsafe {
        let error = (subclass().own.list_children)(table, thread, keys);
        children::adjust(&Thread::new(thread), keys);
        error
    })
}

/// A `MATCH` looks its words up.
unsafe extern "C" fn search(table: Opaque, flags: c_uint, key: c_uint, words: Opaque) -> Opaque {
    // SAFETY: see above.
    guarded(|| unsafe {
        // The index is outside the snapshot.
        sight::note(&Thread::current(), false);
        sight::note_everything();
        crate::fulltext::searches::run(table, || (subclass().own.search)(table, flags, key, words))
    })
}

/// A statement or an applier looks a row up by a key.
unsafe extern "C" fn seek(table: Opaque, record: Opaque, key: Opaque, parts: c_ulong, how: c_int) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        let own = || (subclass().own.seek)(table, record, key, parts, how);
        let error = old_rows::read(table, record, || match Table(table).mode() {
            Mode::Exclusive => row_locks::seek(table, key, parts, how, own),
            _ => own(),
        });
        let is_worth_naming = error == 0 && sight::is_narrow();
        note_read(
            table,
            is_worth_naming.then(|| footprint::as_primary_key(table, record, key, parts, how)).flatten(),
        );
        error
    })
}

/// Each method that reads a row calls this. `key` is the row's primary key, if the search was for that.
unsafe fn note_read(table: Opaque, key: Option<&[u8]>) {
    cascades::note_read(table);
    // SAFETY: see above.
    unsafe { sight::note_read(table_of(table), key) };
}

/// Defines the other methods that read a row.
macro_rules! readers {
    ($($name:ident($($argument:ident: $kind:ty),*) $(after $first:path)?;)*) => {$(
        unsafe extern "C" fn $name(table: Opaque, record: Opaque, $($argument: $kind),*) -> c_int {
            // SAFETY: see above.
            guarded(|| unsafe {
                $($first(table);)?
                note_read(table, None);
                old_rows::read(table, record, || (subclass().own.$name)(table, record, $($argument),*))
            })
        }
    )*};
}

readers! {
    seek_last(key: Opaque, parts: c_ulong);
    read_first();
    read_last();
    read_next();
    read_previous();
    read_same(key: Opaque, length: c_uint);
    read_match() after crate::fulltext::matches::before_read;
}

unsafe extern "C" fn insert_row(table: Opaque, new: Opaque) -> c_int {
    // SAFETY: see above.
    unsafe { change_row(table, Change::Insert(new)) }
}

unsafe extern "C" fn update_row(table: Opaque, old: Opaque, new: Opaque) -> c_int {
    // SAFETY: see above.
    unsafe { change_row(table, Change::Update { old, new }) }
}

unsafe extern "C" fn delete_row(table: Opaque, old: Opaque) -> c_int {
    // SAFETY: see above.
    unsafe { change_row(table, Change::Delete(old)) }
}

unsafe fn change_row(table: Opaque, change: Change) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        crate::innodb::progress::note_change();
        changes::change_row(table, change, |change| match change {
            Change::Insert(new) => (subclass().own.insert_row)(table, new),
            Change::Update { old, new } => (subclass().own.update_row)(table, old, new),
            Change::Delete(old) => (subclass().own.delete_row)(table, old),
        })
    })
}

unsafe extern "C" fn start_index_read(table: Opaque, index: c_uint, is_sorted: bool) -> c_int {
    // SAFETY: see above.
    if !guarded(|| unsafe {
        let open = table_of(table);
        changes::may_search(open) && crate::workarounds::unsound_keys::may_read(open, index)
    }) {
        return FAILED;
    }
    Table(table).prepare_read();
    row_locks::note_index(table, index);
    // SAFETY: see above.
    unsafe { (subclass().own.start_index_read)(table, index, is_sorted) }
}

unsafe extern "C" fn start_scan(table: Opaque, is_sequential: bool) -> c_int {
    Table(table).prepare_read();
    // SAFETY: see above.
    guarded(|| unsafe { crate::schema::definition::before_scan(table_of(table)) });
    // SAFETY: see above.
    unsafe { (subclass().own.start_scan)(table, is_sequential) }
}
