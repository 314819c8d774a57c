//! What InnoDB holds for a session's open transaction, which [`changes`](crate::innodb::changes) and
//! [`commits`](crate::innodb::commits) keep up to date.
//!
//! The server builds a write set with its binlog's code, which does not always hear what InnoDB undoes. So this keeps a [`Tally`]
//! of InnoDB's changes, against which the provider holds the write set.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::time::Instant;

use synod_mariadb_record::{Digest, Version};

use crate::innodb::changing::Change;
use crate::innodb::denial::Denial;
use crate::innodb::tally::{Effort, Tally};
use crate::innodb::{cascades, old_rows};
use crate::server::cache::Cache;
use crate::server::fields::{Fields, NO_UNIQUE_CHECKS};
use crate::server::provider::tell;
use crate::server::thread::BEGUN;
use crate::session::interruptions;
use crate::sys::abi::Opaque;
use crate::sys::engines::{engine, innodb};
use crate::{Event, Footprint, Thread, fulltext};

pub(super) const NO_FOREIGN_KEY_CHECKS: i64 = 1 << 26;

const NO_CONSTRAINT_CHECKS: i64 = 1 << 15;

/// The buffer for a row keeps no more than this between transactions.
const KEPT_BYTES: usize = 64 << 10;

/// Which rows event the server logs for a change.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Insert,
    Update,
    Delete,
}

impl Change {
    pub(super) fn kind(self) -> Kind {
        match self {
            Self::Insert(_) => Kind::Insert,
            Self::Update { .. } => Kind::Update,
            Self::Delete(_) => Kind::Delete,
        }
    }
}

#[derive(Default)]
pub(super) struct Transaction {
    /// The server's number for it, as of its last change.
    pub number: Option<u64>,
    pub tally: Tally,
    /// All that it has written, including what it has rolled back since.
    pub written: Footprint,
    /// A moment before InnoDB began its first change.
    pub first_change: Option<Instant>,
    /// The checks that were off for the last change.
    pub skipped_checks: i64,
    /// The first change of what an applier will take for the present statement.
    pub opening: Option<Kind>,
    pub last_insert: Option<Insert>,
    /// Whether one of its statements has succeeded, so that the client counts on its locks.
    pub has_run_statement: bool,
    pub is_certified: bool,
    pub denial: Denial,
}

pub(super) struct Insert {
    pub handler: Opaque,
    pub table: Opaque,
    pub statement: u64,
    pub version: Version,
    pub undo_before: u64,
    pub digest_before: Digest,
}

thread_local! {
    pub(super) static TRANSACTION: RefCell<Transaction> = RefCell::default();
    /// Whether the provider has certified a transaction, and has yet to hear that it is committed.
    pub(super) static IS_UNREPORTED: Cell<bool> = const { Cell::new(false) };
    pub(super) static IMAGE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A thread whose changes go into write sets. An applier's do not, nor a schema change's.
pub(super) struct Session {
    pub thread: Thread,
    pub fields: &'static Fields,
}

impl Session {
    pub fn of(thread: Thread) -> Option<Self> {
        let fields = Fields::get()?;
        thread.is_replicated().then_some(Self { thread, fields })
    }

    pub fn undo(&self) -> u64 {
        self.fields.undo(&self.thread)
    }

    /// Looks for a rollback that nobody asked InnoDB for, and returns its number of undo records.
    pub fn observe(&self) -> u64 {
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
    pub fn mark(&self, mark: fn(&mut Tally, u64, u64)) {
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
    pub fn roll_back(&self, own: impl FnOnce() -> c_int) -> c_int {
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
    pub fn use_savepoint(&self, own: impl FnOnce() -> c_int) -> c_int {
        self.fields.keeping_statement_start(&self.thread, || self.fields.hiding_documents(&self.thread, own))
    }

    /// Has InnoDB undo a change that the server has not logged, before which it had this number of undo records.
    pub fn undo_to(&self, mut undo: u64) -> c_int {
        // SAFETY: InnoDB gets its own description and the current thread. Such a number is all that its savepoints are.
        let own = || unsafe {
            let roll_back = innodb().return_to_savepoint.expect("it was checked");
            roll_back(engine(), self.thread.0, (&raw mut undo).cast())
        };
        fulltext::keeping_in_step(self.fields, &self.thread, || self.use_savepoint(own))
    }

    /// The same for an insert that is in the tally already.
    pub fn take_back(&self, insert: &Insert) -> c_int {
        let error = self.undo_to(insert.undo_before);
        if error == 0 {
            TRANSACTION.with_borrow_mut(|it| it.tally.change(self.undo(), |now| *now = insert.digest_before));
        }
        error
    }

    pub fn forget(&self) {
        TRANSACTION.take();
        cascades::forget();
        old_rows::forget();
        fulltext::notes::forget();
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
    pub fn allow_cascades(&self, kind: Kind) {
        let opening = TRANSACTION.with_borrow(|it| it.opening);
        if kind != Kind::Insert && opening.is_some_and(|opening| opening != kind) {
            self.split_statement();
        }
    }

    /// Has InnoDB change a row under the checks that the write set will name for it.
    pub fn with_logged_checks(&self, own: impl FnOnce() -> c_int) -> c_int {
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
    pub fn may_commit(&self) -> bool {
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

    /// Gives `read` all that the transaction has written.
    pub fn with_written<T>(&self, read: impl FnOnce(&Footprint) -> T) -> T {
        TRANSACTION.with_borrow(|it| read(&it.written))
    }

    /// What the transaction's changes have cost so far.
    pub fn effort(&self) -> Effort {
        TRANSACTION.with_borrow(|it| it.tally.effort)
    }

    /// A moment before InnoDB began the transaction's first change, and so before any check of a foreign key.
    pub fn first_change(&self) -> Option<Instant> {
        TRANSACTION.with_borrow(|it| it.first_change)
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
    IS_UNREPORTED.set(true);
}

/// Has InnoDB unlock a table, which is what `own` does. With `autocommit`, InnoDB commits when the last one is unlocked,
/// and that does not lead through its `commit`. So changes that wait for their commit are made to look like a `BEGIN`'s.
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
