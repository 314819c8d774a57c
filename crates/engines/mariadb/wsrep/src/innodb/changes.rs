//! Sees every row that a session has InnoDB change. It refuses a change that replicas could not repeat, and notes any other in
//! the session's [`transaction`](crate::innodb::transaction).

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use synod_mariadb_record::Version;

use crate::innodb::changing::Change;
use crate::innodb::transaction::{IMAGE, Insert, Kind, NO_FOREIGN_KEY_CHECKS, Session, TRANSACTION};
use crate::innodb::{cascades, chosen, generated, old_rows, sight};
use crate::server::fields::Fields;
use crate::server::provider::{allows, calls};
use crate::server::search;
use crate::server::thread::Isolation;
use crate::sys::abi::Opaque;
use crate::sys::engines::FAILED;
use crate::sys::layout::{outer_handler, table_of};
use crate::sys::symbols::symbols;
use crate::sys::vtable::is_sequence_handler;
use crate::{ChangingRow, Step, Thread, fulltext};

/// InnoDB's answer to an update that leaves its row as it is.
const UNCHANGED: c_int = 169;

/// The server's error for a trigger or a function that changes the table of the statement which calls it.
const TABLE_IN_USE: u32 = 1442;

const NOT_SUPPORTED: u32 = 1235;

thread_local! {
    /// The table and the statement of the last change, if that has succeeded below `REPEATABLE READ`.
    static UNCHECKED: Cell<Option<(Opaque, u64)>> = const { Cell::new(None) };

}

impl Thread {
    /// Whether InnoDB has taken the statement's last change, below `REPEATABLE READ`. The server may yet check that row.
    pub fn has_unchecked_row(&self) -> bool {
        UNCHECKED.get().is_some_and(|(_, statement)| statement == self.statement())
    }
}

/// Has InnoDB make `change`, which is what `own` does, and notes it.
///
/// # Safety
/// `handler` must be an open table of InnoDB's, and the records those that the server has passed to it.
pub(crate) unsafe fn change_row(handler: Opaque, change: Change, own: impl Fn(Change) -> c_int) -> c_int {
    // SAFETY: the caller vouches for the handler.
    let table = unsafe { table_of(handler) };
    // SAFETY: and for the records.
    let Some(disguised) = (unsafe { fulltext::disguised_record(&Thread::current(), table, change) }) else {
        return FAILED;
    };
    let own = |change| match change {
        Change::Update { new, .. } if !disguised.is_empty() => {
            own(Change::Update { old: disguised.as_ptr().cast_mut().cast(), new })
        }
        _ => own(change),
    };
    let Some(session) = Session::of(Thread::current()) else {
        let thread = Thread::current();
        // `CREATE VIEW` may run a function to learn the type of a column. Its rows would be in no write set.
        let is_nested = || Fields::get().is_some_and(|it| it.is_nested(&thread));
        if thread.is_changing_schema() && thread.subject().is_none() && is_nested() {
            thread
                .raise(NOT_SUPPORTED, "this cannot be replicated: a function writes during a schema change");
            return FAILED;
        }
        let error = own(change);
        // SAFETY: the caller vouches for the table.
        unsafe { search::go_on(&thread, table) };
        if thread.is_changing_schema() && [0, UNCHANGED].contains(&error) {
            // SAFETY: as above.
            unsafe { show_altered_sequence(table, change) };
        }
        return error;
    };
    UNCHECKED.set(None);
    session.fields.resume_transaction(&session.thread);
    let own = |change| fulltext::keeping_in_step(session.fields, &session.thread, || own(change));
    let before = session.observe();
    // SAFETY: as above.
    let name = unsafe { session.fields.name(table) }.filter(|_| !session.thread.ignores_table());
    let Some(name) = name else { return own(change) };
    let checks_foreign_keys = session.thread.options() & NO_FOREIGN_KEY_CHECKS == 0;
    // SAFETY: the caller vouches for the records.
    let mut changing = unsafe { ChangingRow::new(session.fields, table, name, change, checks_foreign_keys) };
    if !allows(Step::Changing(&changing)) {
        return FAILED;
    }
    if !matches!(change, Change::Insert(_)) && cascades::has_overtaken(handler, name) {
        let why = "a trigger or a function has cascaded into this table before the statement could change its row; \
                   use an AFTER trigger, or a statement of its own";
        session.thread.raise(TABLE_IN_USE, why);
        return FAILED;
    }
    if let Change::Update { old, .. } | Change::Delete(old) = change
        // SAFETY: the caller vouches for the handler.
        && unsafe { old_rows::is_spoiled(handler, old) }
    {
        let why = "this cannot be replicated: the server has overwritten its copy of the old row; assign each column only once";
        session.thread.raise(NOT_SUPPORTED, why);
        return FAILED;
    }
    // SAFETY: the caller vouches for the records.
    if !unsafe { generated::refresh(session.fields, table, change) } {
        let why = "the server has computed a wrong key for this row, as it does after a BEFORE trigger in an UPDATE of \
                   several tables, and for a virtual TEXT or BLOB column with system versioning";
        session.thread.raise(NOT_SUPPORTED, why);
        return FAILED;
    }
    // SAFETY: as above.
    if let Some((code, why)) = unsafe { crate::innodb::history::refusal(&session.thread, table, change) } {
        session.thread.raise(code, &why);
        return FAILED;
    }
    // SAFETY: as above.
    if unsafe { generated::is_stale(session.fields, &session.thread, handler, change) } {
        let why = "in an UPDATE of several tables, the server does not compute a stored column again after a BEFORE trigger; \
                   update this table alone";
        session.thread.raise(NOT_SUPPORTED, why);
        return FAILED;
    }
    let row = Row { session: &session, table, name };
    if let Change::Update { new, .. } = change
        // SAFETY: the caller vouches for the table.
        && unsafe { is_sequence_handler(outer_handler(table)) }
    {
        // SAFETY: the caller vouches for the record.
        return unsafe { row.take_step(new, || own(change)) };
    }
    let unlogged = row.unlogged_insert(handler, change);
    // Replicas never hear of such a row, so its deletion must neither cascade nor fail for the children of another.
    if let (Change::Delete(old), Some(insert)) = (change, &unlogged)
        // SAFETY: the caller vouches for the record.
        && insert.version == unsafe { row.version(old) }
    {
        return session.take_back(insert);
    }
    // The two halves of a move are logged as one update.
    let kind = if unlogged.is_some() { Kind::Update } else { change.kind() };
    session.allow_cascades(kind);
    let began = Instant::now();
    TRANSACTION.with_borrow_mut(|it| it.first_change = it.first_change.or(Some(began)));
    let watched = || cascades::watching(name, || own(change));
    let error = session.with_logged_checks(|| match change {
        Change::Insert(_) => watched(),
        // A session without `foreign_key_checks` takes no lock on a parent. Only a lock on the gap keeps it from
        // committing a child first, to which replicas would then cascade, or for which they would refuse this change.
        _ => session.fields.locking_gaps(&session.thread, watched),
    });
    let after = session.undo();
    // A cascade changes rows that are not seen here. Each has an undo record.
    let has_cascaded = after > before + 1;
    if has_cascaded {
        TRANSACTION.with_borrow_mut(|it| it.written.cover_everything());
    }
    // InnoDB's own checks of keys read rows that are not seen here either.
    if has_cascaded || ![0, UNCHANGED].contains(&error) || (sight::is_narrow() && !changing.keeps_keys()) {
        sight::note_everything();
    }
    changing.removed_documents =
        Some(fulltext::notes::removed_since(before)).filter(|&it| error == 0 && it > 0);
    if changing.removed_documents.is_some() && !allows(Step::Changing(&changing)) {
        session.undo_to(before);
        return FAILED;
    }
    if error == 0
        // SAFETY: the caller vouches for the records.
        && let Some((code, why)) = unsafe { crate::innodb::history::check_overlap(&session.thread, table, change) }
    {
        session.undo_to(before);
        session.thread.raise(code, why);
        return FAILED;
    }
    if error == 0 && session.thread.isolation() < Isolation::RepeatableRead {
        // SAFETY: the caller vouches for the handler and the records.
        let error = unsafe { check_hashed_keys(handler, table, change) };
        if error != 0 {
            // After a deadlock InnoDB has rolled back everything, and so this fails and does nothing.
            session.undo_to(before);
            return error;
        }
        UNCHECKED.set(Some((table, session.thread.statement())));
    }
    // SAFETY: the caller vouches for the records. The server packs the same ones next.
    unsafe {
        if error == 0 || after > before {
            row.note(handler, change, before, after, began.elapsed());
            if error == 0 {
                crate::innodb::history::note_change(&session.thread, table, change);
            }
            TRANSACTION.with_borrow_mut(|it| it.opening = it.opening.or(Some(kind)));
        } else if let Some(insert) = unlogged.filter(|_| after == before) {
            // Half of a move must not stay, since a `DELETE IGNORE` of several tables goes on after any error.
            session.take_back(&insert);
        }
    }
    error
}

/// Shows the provider the row that a schema change has given `table`, if that is a sequence.
unsafe fn show_altered_sequence(table: Opaque, change: Change) {
    // SAFETY: the caller vouches for the table and the record.
    unsafe {
        if let (Change::Update { new, .. }, Some(fields)) = (change, Fields::get())
            && is_sequence_handler(outer_handler(table))
            && let Some(name) = fields.name(table)
        {
            allows(Step::AlteredSequence {
                table: name,
                image: fields.pack(table, new.cast(), &mut Vec::new()),
            });
        }
    }
}

/// Whether the server may begin to search `table` by an index.
pub(crate) fn may_search(table: Opaque) -> bool {
    let is_late_check = |(changed, statement)| changed == table && statement == Thread::current().statement();
    !UNCHECKED.get().is_some_and(is_late_check) || allows(Step::CheckingLate)
}

/// Looks for a duplicate under a hashed key. Below `REPEATABLE READ` the server does so only after InnoDB has changed
/// the row. It would then neither log the row nor put it back, and a stored program's handler or a `REPLACE` would go on.
unsafe fn check_hashed_keys(handler: Opaque, table: Opaque, change: Change) -> c_int {
    let (old, new) = match change {
        Change::Insert(new) => (null_mut(), new),
        Change::Update { old, new } => (old, new),
        Change::Delete(_) => return 0,
    };
    // SAFETY: the server makes the same call next.
    unsafe {
        if generated::has_hashed_key(table) { (symbols().check_own_keys)(handler, old, new) } else { 0 }
    }
}

/// A row that InnoDB changes. Each method needs records of that table, with all of their columns.
struct Row<'a> {
    session: &'a Session,
    table: Opaque,
    name: &'a [u8],
}

impl Row<'_> {
    /// Gives `read` the row in `record`, as a rows event would have it.
    unsafe fn with_image<T>(&self, record: Opaque, read: impl FnOnce(&[u8]) -> T) -> T {
        let mut image = IMAGE.take();
        // SAFETY: the caller vouches for the record.
        let result = read(unsafe { self.session.fields.pack(self.table, record.cast(), &mut image) });
        IMAGE.set(image);
        result
    }

    unsafe fn version(&self, record: Opaque) -> Version {
        let checks_foreign_keys = self.session.thread.options() & NO_FOREIGN_KEY_CHECKS == 0;
        // SAFETY: the caller vouches for the record.
        unsafe { self.with_image(record, |image| Version::new(self.name, image, checks_foreign_keys)) }
    }

    /// The server can insert a row and then delete one through a second handler, before it logs anything. It does so to
    /// move a row to another partition. At `READ COMMITTED` it also deletes the very row, if that turns out to be a
    /// duplicate under a hashed key. If `change` is such a deletion, this returns the insert.
    fn unlogged_insert(&self, handler: Opaque, change: Change) -> Option<Insert> {
        let insert = TRANSACTION.with_borrow_mut(|it| it.last_insert.take())?;
        let is_second_handler = insert.table == self.table && insert.handler != handler;
        let is_same_statement = insert.statement == self.session.thread.statement();
        (matches!(change, Change::Delete(_)) && is_second_handler && is_same_statement).then_some(insert)
    }

    unsafe fn note(&self, handler: Opaque, change: Change, undo_before: u64, undo: u64, time: Duration) {
        // SAFETY: the caller vouches for the records.
        let version = |record| unsafe { self.version(record) };
        // SAFETY: the table is open.
        let indexes = unsafe { self.session.fields.indexes(self.table) };
        // A column may be declared far longer than its values are, and no key is longer than its row.
        // SAFETY: the table is open, and the caller vouches for the records.
        let key_in = |record| unsafe {
            self.session.fields.longest_key(self.table).min(self.with_image(record, <[u8]>::len))
        };
        let key_bytes = match change {
            _ if indexes <= 1 => 0,
            Change::Insert(record) | Change::Delete(record) => key_in(record),
            Change::Update { old, new } => key_in(old).max(key_in(new)),
        };
        TRANSACTION.with_borrow_mut(|it| {
            it.number = self.session.thread.transaction();
            it.last_insert = None;
            let new = match change {
                Change::Insert(new) | Change::Update { new, .. } => Some(new),
                Change::Delete(_) => None,
            };
            // SAFETY: the table is open, and the caller vouches for the record.
            unsafe { it.written.add_write(self.table, new) };
            it.tally.effort.add(undo.saturating_sub(undo_before), indexes, key_bytes, time);
            it.tally.change(undo, |digest| match change {
                Change::Insert(new) => {
                    let version = version(new);
                    it.last_insert = Some(Insert {
                        handler,
                        table: self.table,
                        statement: self.session.thread.statement(),
                        version,
                        undo_before,
                        digest_before: *digest,
                    });
                    digest.appear(version);
                }
                Change::Update { old, new } => {
                    digest.vanish(version(old));
                    digest.appear(version(new));
                }
                Change::Delete(old) => digest.vanish(version(old)),
            });
        });
    }

    /// Has the provider log a sequence's new row, and then InnoDB write it, which is what `own` does. Nothing can undo that,
    /// not even a recovery, so it waits until the step is chosen. The row is kept out of the transaction's write set.
    unsafe fn take_step(&self, record: Opaque, own: impl Fn() -> c_int) -> c_int {
        let (log, thread) = (calls().log_sequence_step, &self.session.thread);
        let mut write = || {
            if ![0, UNCHANGED].contains(&own()) {
                chosen::give_up(thread);
            }
        };
        // SAFETY: the caller vouches for the record. The scan that led here reads no further, and `ha_reset` turns row
        // logging off.
        unsafe {
            if self.with_image(record, |image| log(thread, self.name, image, &mut write)).is_err() {
                return FAILED;
            }
            (symbols().reset_handler)(outer_handler(self.table));
        }
        0
    }
}
