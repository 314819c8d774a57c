//! Sees every row that a session has InnoDB change, and every commit, rollback and savepoint.
//!
//! The server builds a write set with its binlog's code, which does not always hear what InnoDB undoes. So this module
//! does three things. It keeps a [`Tally`] of InnoDB's changes, against which the provider holds the write set. It cuts
//! the write set back itself whenever InnoDB rolls back, so that a write set has rows and nothing else. And it stops a
//! commit of changes that the provider has not seen.
//!
//! Its state is thread-local, and so goes with a [loan](crate::Loan).

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use synod_mariadb_record::{Digest, Version};

use crate::innodb::denial::Denial;
use crate::innodb::tally::{Effort, Tally};
use crate::innodb::{cascades, chosen, generated, old_rows};
use crate::server::cache::Cache;
use crate::server::fields::{self, Fields, NO_UNIQUE_CHECKS};
use crate::server::provider::{allows, calls, tell};
use crate::server::thread::{BEGUN, Isolation};
use crate::session::{cleared, interruptions};
use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::engines::{engine, innodb};
use crate::sys::layout::{outer_handler, table_of};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::sys::vtable::is_sequence_handler;
use crate::workarounds::skip_locked;
use crate::{ChangingRow, Event, Step, Thread, fulltext};

const NO_FOREIGN_KEY_CHECKS: i64 = 1 << 26;
const NO_CONSTRAINT_CHECKS: i64 = 1 << 15;

/// The error of a storage engine that has no more to say. The provider has told the client why.
pub(crate) const FAILED: c_int = 168;

/// InnoDB's answer to an update that leaves its row as it is.
const UNCHANGED: c_int = 169;

/// The server's error for a trigger or a function that changes the table of the statement which calls it.
const TABLE_IN_USE: u32 = 1442;

const NOT_SUPPORTED: u32 = 1235;

/// The buffer for a row keeps no more than this between transactions.
const KEPT_BYTES: usize = 64 << 10;

/// A change of one row, with the server's records for it.
#[derive(Clone, Copy)]
pub(crate) enum Change {
    Insert(Opaque),
    Update { old: Opaque, new: Opaque },
    Delete(Opaque),
}

/// Which rows event the server logs for a change.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Insert,
    Update,
    Delete,
}

impl Change {
    fn kind(self) -> Kind {
        match self {
            Self::Insert(_) => Kind::Insert,
            Self::Update { .. } => Kind::Update,
            Self::Delete(_) => Kind::Delete,
        }
    }
}

#[derive(Default)]
struct Transaction {
    /// The server's number for it, as of its last change.
    number: Option<u64>,
    tally: Tally,
    /// A moment before InnoDB began its first change.
    first_change: Option<Instant>,
    /// The checks that were off for the last change.
    skipped_checks: i64,
    /// The first change of what an applier will take for the present statement.
    opening: Option<Kind>,
    last_insert: Option<Insert>,
    /// Whether one of its statements has succeeded, so that the client counts on its locks.
    has_run_statement: bool,
    is_certified: bool,
    denial: Denial,
}

struct Insert {
    handler: Opaque,
    table: Opaque,
    statement: u64,
    version: Version,
    undo_before: u64,
    digest_before: Digest,
}

thread_local! {
    static TRANSACTION: RefCell<Transaction> = RefCell::default();
    /// The table and the statement of the last change, if that has succeeded below `REPEATABLE READ`.
    static UNCHECKED: Cell<Option<(Opaque, u64)>> = const { Cell::new(None) };
    static IMAGE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A thread whose changes go into write sets. An applier's do not, nor a schema change's.
struct Session {
    thread: Thread,
    fields: &'static Fields,
}

impl Session {
    fn of(thread: Thread) -> Option<Self> {
        let fields = Fields::get()?;
        thread.is_replicated().then_some(Self { thread, fields })
    }

    fn undo(&self) -> u64 {
        self.fields.undo(&self.thread)
    }

    /// Looks for a rollback that nobody asked InnoDB for, and returns its number of undo records.
    fn observe(&self) -> u64 {
        let undo = self.undo();
        TRANSACTION.with_borrow_mut(|it| {
            // Another thread rolls back an idle session that is aborted, and a thread serves one session after another.
            if undo == 0 && it.number != self.thread.transaction() {
                *it = Transaction::default();
            }
            it.tally.observe(undo);
        });
        undo
    }

    /// Gives `mark` the present place in InnoDB's undo log and in the write set.
    fn mark(&self, mark: fn(&mut Tally, u64, u64)) {
        let undo = self.observe();
        let bytes = Cache::of(&self.thread).map_or(0, |cache| cache.end_statement());
        TRANSACTION.with_borrow_mut(|it| {
            mark(&mut it.tally, undo, bytes);
            it.number = self.thread.transaction();
            it.opening = None;
            it.last_insert = None;
        });
    }

    /// Has InnoDB roll back a part of the transaction, and takes the same rows out of the write set.
    fn roll_back(&self, own: impl FnOnce() -> c_int) -> c_int {
        self.observe();
        let error = fulltext::keeping_in_step(self.fields, &self.thread, own);
        let length = TRANSACTION.with_borrow_mut(|it| {
            it.last_insert = None;
            it.tally.roll_back(self.undo())
        });
        if let (Some(length), Some(cache)) = (length, Cache::of(&self.thread)) {
            cache.truncate(length);
            TRANSACTION.with_borrow_mut(|it| it.opening = None);
        }
        error
    }

    /// Has InnoDB set a savepoint or return to one, which is what `own` does, and see to nothing but its undo log.
    fn use_savepoint(&self, own: impl FnOnce() -> c_int) -> c_int {
        self.fields.keeping_statement_start(&self.thread, || self.fields.hiding_documents(&self.thread, own))
    }

    /// Has InnoDB undo a change that the server has not logged, before which it had this number of undo records.
    fn undo_to(&self, mut undo: u64) -> c_int {
        // SAFETY: InnoDB gets its own description and the current thread. Such a number is all that its savepoints are.
        let own = || unsafe {
            let roll_back = innodb().return_to_savepoint.expect("it was checked");
            roll_back(engine(), self.thread.0, (&raw mut undo).cast())
        };
        fulltext::keeping_in_step(self.fields, &self.thread, || self.use_savepoint(own))
    }

    /// The same for an insert that is in the tally already.
    fn take_back(&self, insert: &Insert) -> c_int {
        let error = self.undo_to(insert.undo_before);
        if error == 0 {
            TRANSACTION.with_borrow_mut(|it| it.tally.change(self.undo(), |now| *now = insert.digest_before));
        }
        error
    }

    fn forget(&self) {
        TRANSACTION.take();
        cascades::forget();
        old_rows::forget();
        fulltext::forget();
        IMAGE.with_borrow_mut(|image| {
            image.clear();
            image.shrink_to(KEPT_BYTES);
        });
    }

    /// Makes the next row the first of a statement, as far as an applier is concerned.
    fn split_statement(&self) {
        if let Some(cache) = Cache::of(&self.thread) {
            cache.end_statement();
        }
        TRANSACTION.with_borrow_mut(|it| it.opening = None);
    }

    /// An applier takes a whole statement to be of the kind of its first row. After an insert it has opened no
    /// [`children`](crate::innodb::children), and after a deletion InnoDB takes the update of a system-versioned row for one too.
    /// So a row that may cascade begins a new statement, unless the present one is of its kind.
    fn allow_cascades(&self, kind: Kind) {
        let opening = TRANSACTION.with_borrow(|it| it.opening);
        if kind != Kind::Insert && opening.is_some_and(|opening| opening != kind) {
            self.split_statement();
        }
    }

    /// Has InnoDB change a row under the checks that the write set will name for it.
    fn with_logged_checks(&self, own: impl FnOnce() -> c_int) -> c_int {
        // An applier sets its checks once for a statement, and a trigger can change them in the middle of one.
        let skipped = self.thread.options() & (NO_FOREIGN_KEY_CHECKS | NO_CONSTRAINT_CHECKS);
        let before = TRANSACTION.with_borrow_mut(|it| std::mem::replace(&mut it.skipped_checks, skipped));
        if skipped != before {
            self.split_statement();
        }
        // Without `unique_checks`, InnoDB fills an empty table in bulk. It then names no keys, and has one undo record
        // for all rows, so that any error undoes them all.
        self.with_options(self.thread.options() & !NO_UNIQUE_CHECKS, own)
    }

    fn with_options(&self, options: i64, own: impl FnOnce() -> c_int) -> c_int {
        self.fields.with_options(&self.thread, options, || {
            // InnoDB's copy of the checks can be a trigger's. This function copies them again, and changes nothing else.
            // SAFETY: InnoDB gets its own description, and the current thread.
            unsafe { innodb().may_release_locks.expect("it was checked")(engine(), self.thread.0) };
            own()
        })
    }

    /// The transaction is about to commit. Returns false, having told the client, if the provider has not seen its changes.
    fn may_commit(&self) -> bool {
        self.observe();
        if TRANSACTION.with_borrow(|it| !it.is_certified && !it.tally.is_empty()) {
            tell(&self.thread, Event::StoppedCommit);
            return false;
        }
        self.forget();
        true
    }
}

impl Thread {
    /// The rows that InnoDB will change if it commits the transaction now, apart from cascades. `None` if it has undone
    /// some without being asked to, so that the transaction must not commit.
    pub fn changed_rows(&self) -> Option<Digest> {
        Session::of(Thread(self.0))?.observe();
        TRANSACTION.with_borrow(|it| it.tally.digest())
    }

    /// Whether InnoDB has taken the statement's last change, below `REPEATABLE READ`. The server may yet check that row.
    pub fn has_unchecked_row(&self) -> bool {
        UNCHECKED.get().is_some_and(|(_, statement)| statement == self.statement())
    }

    /// What the transaction's changes have cost so far.
    pub fn effort(&self) -> Effort {
        TRANSACTION.with_borrow(|it| it.tally.effort)
    }

    /// A moment before InnoDB began the transaction's first change, and so before any check of a foreign key.
    pub fn first_change(&self) -> Option<Instant> {
        TRANSACTION.with_borrow(|it| it.first_change)
    }

    /// Whether the open transaction has changed a row, and not undone that.
    pub fn has_written(&self) -> bool {
        Fields::get().is_some_and(|fields| fields.undo(self) > 0)
    }

    /// The client has been told that its open transaction did not commit.
    pub fn deny_transaction(&self) {
        let Some(session) = Session::of(Thread(self.0)) else { return };
        session.observe();
        TRANSACTION.with_borrow_mut(|it| {
            it.number = self.transaction();
            it.denial.note();
        });
    }

    /// Whether it was told so, and has not returned to a savepoint from before that.
    pub fn is_denied(&self) -> bool {
        TRANSACTION.with_borrow(|it| it.denial.stands())
    }

    /// The same before a commit, when InnoDB may not have heard that the denied transaction has ended.
    pub fn is_in_denied_transaction(&self) -> bool {
        self.is_denied()
            && !self.is_autocommitting()
            && TRANSACTION.with_borrow(|it| it.number) == self.transaction()
    }
}

/// The thread's statement has succeeded. InnoDB need not hear of a savepoint from before the transaction's first table.
pub(crate) fn note_success(thread: &Thread) {
    if thread.is_returning_to_savepoint() && !thread.has_written() {
        TRANSACTION.with_borrow_mut(|it| it.denial = Denial::default());
    }
}

/// The provider has let the current thread's transaction commit.
pub(crate) fn note_certified() {
    interruptions::settle(&Thread::current());
    TRANSACTION.with_borrow_mut(|it| it.is_certified = true);
}

/// Has InnoDB unlock a table, which is what `own` does. With `autocommit`, InnoDB commits when the last one is unlocked,
/// and that does not lead through [`commit`]. So changes that wait for their commit are made to look like a `BEGIN`'s.
pub(crate) fn unlock_table(thread: Thread, own: impl FnOnce() -> c_int) -> c_int {
    if thread.is_calling()
        && let Some(fields) = Fields::get()
    {
        fields.close_committed(&thread);
    }
    let has_changed = TRANSACTION.with_borrow(|it| !it.tally.is_empty());
    match has_changed.then(|| Session::of(thread)).flatten() {
        Some(session) if session.undo() > 0 => {
            session.fields.with_options(&session.thread, session.thread.options() | BEGUN, own)
        }
        _ => own(),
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
        unsafe { fields::search(&thread, table) };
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
    changing.removed_documents = Some(fulltext::removed_since(before)).filter(|&it| error == 0 && it > 0);
    if changing.removed_documents.is_some() && !allows(Step::Changing(&changing)) {
        session.undo_to(before);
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
        TRANSACTION.with_borrow_mut(|it| {
            it.number = self.session.thread.transaction();
            it.last_insert = None;
            it.tally.effort.add(undo.saturating_sub(undo_before), indexes, time);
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
                cleared::note(thread, thread.error(), thread.message());
                return FAILED;
            }
            (symbols().reset_handler)(outer_handler(self.table));
        }
        0
    }
}

/// Puts this module between the server and those two engines.
pub(crate) fn install(innodb: &mut StorageEngine, binlog: &mut StorageEngine) {
    innodb.prepare = Some(prepare);
    innodb.commit = Some(commit);
    innodb.commit_in_order = Some(chosen::commit_in_order);
    innodb.roll_back = Some(roll_back);
    innodb.set_savepoint = Some(set_savepoint);
    innodb.return_to_savepoint = Some(return_to_savepoint);
    binlog.set_savepoint = Some(ignore_savepoint);
    binlog.return_to_savepoint = Some(ignore_savepoint);
    // That only notes a place in a binlog which is never written. But it gives the session a cache of changes, and any later
    // `SAVEPOINT` then marks its transaction as one that writes, which a replica does not commit.
    binlog.take_snapshot = None;
}

// The rest is called by the server in place of InnoDB's functions, and passes the server's arguments on to those. That
// is why each is safe.

/// `is_whole` is false at the end of a statement.
unsafe extern "C" fn commit(engine: *mut StorageEngine, thread: Opaque, is_whole: bool) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        crate::innodb::snapshot::note_end(&Thread::new(thread), is_whole);
        let own = |is_whole| innodb().commit.expect("it was checked")(engine, thread, is_whole);
        let finish = |is_whole| chosen::commit(&Thread::new(thread), || own(is_whole));
        let Some(session) = Session::of(Thread::new(thread)) else {
            return if is_whole { finish(is_whole) } else { own(is_whole) };
        };
        if !is_whole && interruptions::fails_statement(&session.thread) {
            return roll_back(engine, thread, is_whole);
        }
        skip_locked::end_statement(&session.thread);
        session.observe();
        // What is in the log must be committed, even if its statement has turned `autocommit` off on the way.
        let is_whole = is_whole || TRANSACTION.with_borrow(|it| it.is_certified);
        if !is_whole && !session.thread.is_autocommitting() {
            let error = own(is_whole);
            session.mark(Tally::end_statement);
            TRANSACTION.with_borrow_mut(|it| it.has_run_statement = true);
            return error;
        }
        if !session.may_commit() {
            roll_back(engine, thread, true);
            return FAILED;
        }
        finish(is_whole)
    })
}

/// After a savepoint the commit has two phases, and the rows are committed before [`commit`] is called.
unsafe extern "C" fn prepare(engine: *mut StorageEngine, thread: Opaque, is_whole: bool) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        if let Some(session) = Session::of(Thread::new(thread)) {
            if is_whole || session.thread.is_autocommitting() {
                if !session.may_commit() {
                    return FAILED;
                }
            } else if interruptions::fails_statement(&session.thread) {
                roll_back(engine, thread, is_whole);
            }
            interruptions::settle(&session.thread);
        }
        innodb().prepare.expect("it was checked")(engine, thread, is_whole)
    })
}

unsafe extern "C" fn roll_back(engine: *mut StorageEngine, thread: Opaque, is_whole: bool) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        chosen::before_rollback(&Thread::new(thread));
        crate::innodb::snapshot::note_end(&Thread::new(thread), is_whole);
        let own = || innodb().roll_back.expect("it was checked")(engine, thread, is_whole);
        let Some(session) = Session::of(Thread::new(thread)) else { return own() };
        skip_locked::end_statement(&session.thread);
        if !is_whole && !session.thread.is_autocommitting() {
            return session.roll_back(own);
        }
        // The server rolls InnoDB back as a whole for a savepoint that was set before InnoDB joined the transaction.
        let is_over = !session.thread.is_returning_to_savepoint();
        let has_changed = TRANSACTION.with_borrow(|it| !it.tally.is_empty());
        if is_over && (has_changed || !session.thread.is_autocommitting()) {
            let had_work = has_changed || TRANSACTION.with_borrow(|it| it.has_run_statement);
            tell(&session.thread, Event::RolledBack { had_work });
        }
        session.forget();
        if let Some(cache) = Cache::of(&session.thread) {
            cache.truncate(0);
        }
        own()
    })
}

unsafe extern "C" fn set_savepoint(engine: *mut StorageEngine, thread: Opaque, part: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        let own = || innodb().set_savepoint.expect("it was checked")(engine, thread, part);
        let Some(session) = Session::of(Thread::new(thread)) else { return own() };
        session.mark(Tally::set_savepoint);
        TRANSACTION.with_borrow_mut(|it| it.denial.set_savepoint(part));
        session.use_savepoint(own)
    })
}

unsafe extern "C" fn return_to_savepoint(engine: *mut StorageEngine, thread: Opaque, part: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        let own = || innodb().return_to_savepoint.expect("it was checked")(engine, thread, part);
        let Some(session) = Session::of(Thread::new(thread)) else { return own() };
        TRANSACTION.with_borrow_mut(|it| it.denial.return_to(part));
        session.roll_back(|| session.use_savepoint(own))
    })
}

/// Stands in for the binlog's two functions for savepoints, which would put statements into the write set.
extern "C" fn ignore_savepoint(_: *mut StorageEngine, _: Opaque, _: Opaque) -> c_int {
    0
}
