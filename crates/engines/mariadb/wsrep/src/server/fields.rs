//! The few fields of the server's objects that this library needs, and no function gives.
//!
//! Their places vary with the build, so each start [finds](crate::find_fields) them.

use std::ptr::{NonNull, null_mut};
use std::sync::OnceLock;

use crate::Thread;
use crate::server::thread::{Isolation, SELECT};
use crate::sys::abi::Opaque;
use crate::sys::fulltext::Pending;
use crate::sys::layout::{
    ARENA_STATE_WORD, BITMAP_WORDS, LONGEST_KEY_AFTER_INDEXES, OWN_ARENA_BYTES, share_of,
};
use crate::sys::symbols::symbols;
use crate::sys::vtable::class_of;

/// The bits of its byte that `trx_t::isolation_level` takes.
pub(super) const LEVEL_BITS: u8 = 3;

/// The option that `unique_checks = 0` sets.
pub(crate) const NO_UNIQUE_CHECKS: i64 = 1 << 27;

/// An arena's state until a statement has been prepared.
const UNPREPARED: i32 = 0;

/// Each is a number of words from the object's start.
pub(crate) struct Fields {
    /// `trx_t::undo_no`.
    pub(super) undo: usize,
    /// `trx_t::last_stmt_start`.
    pub(super) statement_start: usize,
    /// `trx_t::isolation_level`. This one is a number of bytes.
    pub(super) isolation: usize,
    /// `trx_t::fts_trx`.
    pub(super) documents: usize,
    /// `THD::variables.option_bits`.
    pub(super) options: usize,
    /// `THD::stmt_arena`.
    pub(super) arena: usize,
    /// `THD::m_wsrep_client_state`.
    pub(super) client_state: usize,
    /// `THD::wsrep_client_thread`. This one is a number of bytes.
    pub(super) client_flag: usize,
    /// `THD::db`, from the session's `query_string`.
    pub(super) database: usize,
    /// `THD::lex`, and its `sql_command` in halves of words.
    pub(super) command: [usize; 2],
    /// `TABLE_SHARE::table_cache_key`, which has `all_set` before it, and `db` and `table_name` after it.
    pub(super) names: usize,
    /// `TABLE_SHARE::keys`, which has `key_parts` after it. This one is a number of half words.
    pub(super) indexes: usize,
}

pub(super) static FIELDS: OnceLock<Fields> = OnceLock::new();

/// # Safety
/// The session must have that word.
pub(super) unsafe fn command_field(thread: &Thread, [word, half]: [usize; 2]) -> *mut i32 {
    // SAFETY: the caller vouches for the place.
    unsafe { thread.0.cast::<*mut i32>().add(word).read_volatile() }.wrapping_add(half)
}

/// Two words of the session, as of a text's address and its length.
pub(super) fn after_query(thread: &Thread, place: usize) -> *const [usize; 2] {
    // SAFETY: a `Thread` is alive for as long as it is lent.
    unsafe { (symbols().thd_query_string)(thread.0) }.cast::<usize>().wrapping_add(place).cast()
}

/// The session's current arena, if that is a part of a `Prepared_statement`.
///
/// # Safety
/// The session must point to its arena at that place.
unsafe fn prepared_statement(thread: &Thread, arena: usize) -> Option<*const usize> {
    // SAFETY: the caller vouches for the place, and an arena has virtual methods.
    unsafe {
        let arena = *thread.0.cast::<Opaque>().add(arena);
        (class_of(arena) == symbols().prepared_statement_class.as_ptr() as usize)
            .then_some(arena.cast_const().cast())
    }
}

impl Thread {
    /// Whether a request has arrived, and none of its statements has been parsed yet.
    pub fn is_before_first_statement(&self) -> bool {
        // An `IF` or an assignment in a stored program leaves the same mark.
        self.is_unparsed() && !self.is_nested()
    }

    /// Whether the open transaction has changed a row, and not undone that.
    pub fn has_written(&self) -> bool {
        Fields::get().is_some_and(|fields| fields.undo(self) > 0)
    }

    /// Marks the session as a client's again. A reset takes that away, and the server would never ask for a strong read.
    pub(crate) fn mark_as_client(&self) {
        if let Some(fields) = Fields::get() {
            // SAFETY: the search has shown where the flag is.
            unsafe { self.0.cast::<u8>().add(fields.client_flag).write_volatile(1) };
        }
    }

    /// Whether it is inside a stored program or a prepared statement.
    pub fn is_nested(&self) -> bool {
        Fields::get().is_some_and(|fields| fields.is_nested(self))
    }

    /// Whether it is inside a stored program, and not inside a prepared statement there.
    pub fn is_in_program(&self) -> bool {
        self.is_nested() && self.prepared_statement().is_none()
    }

    /// The session's default database, if it is inside a stored program or a prepared statement. It is empty if there is none.
    pub fn nested_database(&self) -> Option<Vec<u8>> {
        let fields = Fields::get().filter(|fields| fields.is_nested(self))?;
        // SAFETY: the search has shown where the name is, and only the session's own thread changes it.
        unsafe {
            let [name, length] = *after_query(self, fields.database);
            Some(if name == 0 {
                Vec::new()
            } else {
                std::slice::from_raw_parts(name as *const u8, length).to_vec()
            })
        }
    }

    /// Whether the current statement is only being prepared.
    pub(crate) fn is_preparing(&self) -> bool {
        // SAFETY: the search has shown where the arena is.
        unsafe {
            let statement = Fields::get().and_then(|fields| prepared_statement(self, fields.arena));
            statement.is_some_and(|it| *it.add(ARENA_STATE_WORD).cast::<i32>() == UNPREPARED)
        }
    }

    /// The address of the current statement, if it is a prepared one.
    pub fn prepared_statement(&self) -> Option<usize> {
        // SAFETY: the search has shown where the arena is.
        unsafe { prepared_statement(self, Fields::get()?.arena) }.map(<*const usize>::addr)
    }
}

/// Whether the session's word at `place` points into the session's own beginning, where its arena is.
pub(super) unsafe fn is_own_arena(thread: &Thread, place: usize) -> bool {
    // SAFETY: the caller vouches for the place.
    let word = unsafe { thread.0.cast::<usize>().add(place).read_volatile() };
    word.wrapping_sub(thread.0 as usize) < OWN_ARENA_BYTES
}

/// InnoDB's transaction for the thread, or null if it has never used InnoDB.
pub(super) fn transaction(thread: &Thread) -> *mut u64 {
    // SAFETY: the thread is alive, and so is InnoDB's description.
    unsafe { (symbols().thd_get_ha_data)(thread.0, crate::sys::engines::engine().cast()).cast() }
}

impl Fields {
    /// They are unknown only while the server starts, when no client is served.
    pub fn get() -> Option<&'static Self> {
        FIELDS.get()
    }

    /// How many undo records the thread's transaction has.
    pub fn undo(&self, thread: &Thread) -> u64 {
        let transaction = transaction(thread);
        // SAFETY: the search has shown that this word is in the transaction, which is this thread's.
        if transaction.is_null() { 0 } else { unsafe { *transaction.add(self.undo) } }
    }

    /// Whether the thread is inside a stored program or a prepared statement, each of which has an arena of its own.
    pub fn is_nested(&self, thread: &Thread) -> bool {
        // SAFETY: the search has shown that this word is in the session.
        unsafe { !is_own_arena(thread, self.arena) }
    }

    /// Runs `work` as if the thread's statement were a `SELECT`. It must not begin another.
    pub fn as_select<T>(&self, thread: &Thread, work: impl FnOnce() -> T) -> T {
        // SAFETY: the search has shown where the field is, which only this thread changes.
        unsafe {
            let field = command_field(thread, self.command);
            let own = field.replace(SELECT);
            let result = work();
            field.write(own);
            result
        }
    }

    /// Lets the thread start another transaction, if it has committed one and the server has not told wsrep that this is
    /// over. `execute_procedure` omits that after it has committed what a `CALL`'s arguments wrote. wsrep then takes the
    /// procedure's first commit for that one, and wants to replay it.
    pub fn close_committed(&self, thread: &Thread) {
        if thread.is_replicated() && thread.has_committed() {
            // SAFETY: the search has found the object by its class. The server calls this after every other commit.
            unsafe { (symbols().after_statement)(thread.0.cast::<usize>().add(self.client_state).cast()) };
        }
    }

    /// Starts wsrep's transaction again, if the server has ended it in the middle of a statement. It does so at the first
    /// use of a sequence, in `read_initial_values`, and would then commit the statement's rows without a write set.
    pub fn resume_transaction(&self, thread: &Thread) {
        if thread.transaction().is_none() && thread.subject().is_none() {
            // SAFETY: the search has found the object by its class. The server does the same before it writes a sequence.
            unsafe {
                let state = thread.0.cast::<usize>().add(self.client_state);
                (symbols().start_transaction)(state.cast(), &thread.statement());
            }
        }
    }

    /// Runs `savepoint`, which InnoDB takes for the start of a statement even inside a trigger or a function. Puts the
    /// true start back, or a failed statement would keep the rows that it changed before the savepoint.
    pub fn keeping_statement_start<T>(&self, thread: &Thread, savepoint: impl FnOnce() -> T) -> T {
        let transaction = transaction(thread);
        if transaction.is_null() {
            return savepoint();
        }
        // SAFETY: as above. InnoDB can roll back to any number that it has passed between two rows.
        unsafe {
            let start = *transaction.add(self.statement_start);
            let result = savepoint();
            *transaction.add(self.statement_start) = start.min(self.undo(thread));
            result
        }
    }

    /// InnoDB's list of the transaction's changes to `FULLTEXT` indexes, if it has one.
    pub fn pending_documents(&self, thread: &Thread) -> Option<*mut Pending> {
        let transaction = NonNull::new(transaction(thread))?;
        // SAFETY: the search has shown where the list is, and a list begins with its transaction.
        unsafe {
            let pending = NonNull::new(transaction.add(self.documents).cast::<*mut Pending>().read())?;
            assert_eq!(pending.as_ref().transaction, transaction.as_ptr().cast(), "this is not `fts_trx`");
            Some(pending.as_ptr())
        }
    }

    /// Runs `savepoint` as if the transaction had no such list.
    pub fn hiding_documents<T>(&self, thread: &Thread, savepoint: impl FnOnce() -> T) -> T {
        let Some(pending) = self.pending_documents(thread) else { return savepoint() };
        // SAFETY: as above. No savepoint ends the transaction, or makes a list.
        unsafe {
            let word = transaction(thread).add(self.documents).cast::<*mut Pending>();
            word.write(null_mut());
            let result = savepoint();
            word.write(pending);
            result
        }
    }

    /// Runs `change` as at `REPEATABLE READ` or above, where InnoDB locks the gaps in which it has looked for children.
    pub fn locking_gaps<T>(&self, thread: &Thread, change: impl FnOnce() -> T) -> T {
        let transaction = transaction(thread);
        if transaction.is_null() {
            return change();
        }
        // SAFETY: the search has shown that these bits are the level. Only this thread changes their byte, and InnoDB's
        // own `check` changes the level for a while too.
        unsafe {
            let byte = transaction.cast::<u8>().add(self.isolation);
            let level = *byte & LEVEL_BITS;
            let flipped = level ^ level.max(Isolation::RepeatableRead as u8);
            *byte ^= flipped;
            let result = change();
            *byte ^= flipped;
            result
        }
    }

    /// Runs `change` with these options in place of the session's.
    pub fn with_options<T>(&self, thread: &Thread, options: i64, change: impl FnOnce() -> T) -> T {
        // SAFETY: the search has shown that these are the options, which only this thread changes.
        unsafe {
            let word = thread.0.cast::<i64>().add(self.options);
            let flipped = *word ^ options;
            *word ^= flipped;
            let result = change();
            *word ^= flipped;
            result
        }
    }

    /// How many indexes the table has, its primary key included.
    ///
    /// # Safety
    /// `table` must be an open `TABLE`.
    pub unsafe fn indexes(&self, table: Opaque) -> u32 {
        // SAFETY: a `TABLE` begins with its share, and the search has shown where that has this number.
        unsafe { *share_of(table).cast::<u32>().add(self.indexes) }
    }

    /// The most bytes that a key of any of the table's indexes can have.
    ///
    /// # Safety
    /// `table` must be an open `TABLE`.
    pub unsafe fn longest_key(&self, table: Opaque) -> usize {
        // SAFETY: as for `indexes`. This is another number of the same share.
        unsafe { *share_of(table).cast::<u32>().add(self.indexes + LONGEST_KEY_AFTER_INDEXES) as usize }
    }

    /// Packs a row into `buffer` as a rows event would have it, with all of its columns.
    ///
    /// # Safety
    /// `table` must be an open `TABLE` of this thread's, and `record` one of its records.
    pub unsafe fn pack<'a>(&self, table: Opaque, record: *const u8, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        // SAFETY: the search has shown where the share has its set of all columns. `max_row_length` is the server's own
        // bound on what `pack_row` writes.
        let length = unsafe {
            let columns = share_of(table).cast::<usize>().add(self.names - BITMAP_WORDS).cast();
            let room = (symbols().max_row_length)(table, columns, record);
            buffer.resize(room.max(buffer.len()), 0);
            (symbols().pack_row)(table, columns, buffer.as_mut_ptr(), record)
        };
        &buffer[..length]
    }

    /// The same for one column. Gives `None` if it is `NULL`, or if there is no such column.
    ///
    /// # Safety
    /// As for [`pack`](Self::pack).
    pub unsafe fn pack_column(&self, table: Opaque, record: *const u8, column: usize) -> Option<Vec<u8>> {
        // SAFETY: as above. The server makes a set in the room that it is given, and keeps its bits in the order of the bytes.
        unsafe {
            let all = share_of(table).cast::<usize>().add(self.names - BITMAP_WORDS);
            let count = *all.add(BITMAP_WORDS - 1).cast::<u32>();
            let (mut set, mut bits) = ([0usize; BITMAP_WORDS], vec![0u64; count as usize / 64 + 1]);
            (symbols().my_bitmap_init)(set.as_mut_ptr().cast(), bits.as_mut_ptr(), count, 0);
            *bits.get_mut(column / 64).filter(|_| column < count as usize)? |= 1 << (column % 64);
            let mut image = vec![0; (symbols().max_row_length)(table, all.cast(), record)];
            let length = (symbols().pack_row)(table, set.as_ptr().cast(), image.as_mut_ptr(), record);
            (image[0] & 1 == 0).then(|| image[1..length].into())
        }
    }

    /// The database's name and the table's, each followed by a zero. A temporary table has none.
    ///
    /// # Safety
    /// `table` must be a `TABLE` that stays open for as long as the result is used.
    pub unsafe fn name<'a>(&self, table: Opaque) -> Option<&'a [u8]> {
        // SAFETY: the search has shown where the share has its key and those names.
        unsafe {
            let share = share_of(table).cast::<usize>();
            let [key, key_bytes, _, database_bytes, _, name_bytes]: [usize; 6] =
                *share.add(self.names).cast();
            // A temporary table's key goes on with the number of its session.
            let is_lasting = key_bytes == database_bytes + name_bytes + 2;
            is_lasting.then(|| std::slice::from_raw_parts(key as *const u8, key_bytes))
        }
    }
}
