//! The few fields of the server's objects that this library needs, and no function gives.
//!
//! Their places vary with the build, so each start finds them: it inserts rows into a temporary table, and sees which
//! words behave as those fields must. Unless exactly one does for each, the server does not start.

use std::cell::RefCell;
use std::ptr::{NonNull, null_mut};
use std::sync::OnceLock;

use crate::schema::alarm;
use crate::server::thread::{Isolation, SELECT};
use crate::sys::abi::Opaque;
use crate::sys::fulltext::Pending;
use crate::sys::layout::{
    ARENA_STATE_WORD, BITMAP_WORDS, CLIENT_FLAG_BYTES, CLIENT_STATE_WORDS, COMMAND_HALVES,
    DOCUMENTS_AFTER_LOCKS, OWN_ARENA_BYTES, PARSED_WORDS, QUERY_WORDS, SESSION_WORDS, SHARE_WORDS,
    TRANSACTION_WORDS, share_of,
};
use crate::sys::symbols::symbols;
use crate::sys::vtable::{class_of, first_word};
use crate::{Sql, Thread};

const DATABASE: &str = "mysql";
const TABLE: &str = "synod_fields";
const COLUMNS: u32 = 3;
/// The table has five indexes, with seven parts in all.
const INDEXES: &str = "PRIMARY KEY (i), KEY (j), KEY (k), KEY (j, k), KEY (k, j)";
const INDEXES_AND_PARTS: [u32; 2] = [5, 7];
/// The rows that the search has inserted after its first statement, and after its second. The third is a stored program.
const FIRST_ROWS: u64 = 7;
const PLAIN_ROWS: u64 = 10;
/// The last row is inserted by a statement that was prepared in this `sql_mode`, which has these bits.
const PREPARED_ROW: u64 = 12;
const MODE: &str = "PIPES_AS_CONCAT,NO_DIR_IN_CREATE,HIGH_NOT_PRECEDENCE";
const MODE_BITS: u64 = 1 << 1 | 1 << 7 | 1 << 29;

/// The levels at which the search inserts one more row each, in an order that no counter follows.
const LEVELS: [&str; 8] = [
    "READ COMMITTED",
    "SERIALIZABLE",
    "SERIALIZABLE",
    "READ UNCOMMITTED",
    "READ COMMITTED",
    "READ UNCOMMITTED",
    "REPEATABLE READ",
    "REPEATABLE READ",
];
/// The bits of its byte that `trx_t::isolation_level` takes.
const LEVEL_BITS: u8 = 3;

const NO_LOCKS_OF_FOUR: u64 = 4 << 32;

/// The option that `unique_checks = 0` sets.
pub(crate) const NO_UNIQUE_CHECKS: i64 = 1 << 27;

const SIMULTANEOUS_ASSIGNMENT: u64 = 1 << 33;

/// An arena's state until a statement has been prepared.
const UNPREPARED: i32 = 0;

/// Each is a number of words from the object's start.
pub(crate) struct Fields {
    /// `trx_t::undo_no`.
    undo: usize,
    /// `trx_t::last_stmt_start`.
    statement_start: usize,
    /// `trx_t::isolation_level`. This one is a number of bytes.
    isolation: usize,
    /// `trx_t::fts_trx`.
    documents: usize,
    /// `THD::variables.option_bits`.
    options: usize,
    /// `THD::stmt_arena`.
    arena: usize,
    /// `THD::m_wsrep_client_state`.
    client_state: usize,
    /// `THD::wsrep_client_thread`. This one is a number of bytes.
    client_flag: usize,
    /// `THD::db`, from the session's `query_string`.
    database: usize,
    /// `THD::lex`, and its `sql_command` in halves of words.
    command: [usize; 2],
    /// `TABLE_SHARE::table_cache_key`, which has `all_set` before it, and `db` and `table_name` after it.
    names: usize,
    /// `TABLE_SHARE::keys`, which has `key_parts` after it. This one is a number of half words.
    indexes: usize,
}

static FIELDS: OnceLock<Fields> = OnceLock::new();

/// The places that have behaved well so far.
struct Search {
    rows: u64,
    undo: Vec<usize>,
    statement_start: Vec<usize>,
    isolation: Vec<usize>,
    documents: Vec<usize>,
    options: Vec<usize>,
    arena: Vec<usize>,
    client_state: Option<usize>,
    client_flag: Option<usize>,
    database: Vec<usize>,
    command: Option<[usize; 2]>,
    names: Vec<usize>,
    indexes: Vec<usize>,
    timer: Option<usize>,
    /// The `sql_mode` in which [`parsing`](crate::schema::parsing) has first heard of a prepared statement.
    prepared_in: Option<u64>,
}

thread_local! {
    static SEARCH: RefCell<Option<Search>> = const { RefCell::new(None) };
}

/// Whether this thread is within [`find_fields`].
pub(crate) fn is_searching() -> bool {
    SEARCH.with_borrow(Option::is_some)
}

/// Finds the fields on which the account of InnoDB's changes rests. Call it before the server is
/// [ready](crate::Server::set_ready).
pub fn find_fields(sql: &mut Sql) -> Result<(), String> {
    let mut run = |statement: &str| sql.query(statement).map(drop).map_err(|error| error.to_string());
    run(&format!(
        "CREATE TEMPORARY TABLE {DATABASE}.{TABLE} (i INT, j INT, k INT, {INDEXES}) ENGINE = InnoDB"
    ))?;
    SEARCH.set(Some(Search {
        rows: 0,
        undo: (0..TRANSACTION_WORDS).collect(),
        statement_start: (0..TRANSACTION_WORDS).collect(),
        isolation: (0..TRANSACTION_WORDS * size_of::<u64>()).collect(),
        documents: (DOCUMENTS_AFTER_LOCKS..TRANSACTION_WORDS).collect(),
        options: (0..SESSION_WORDS).collect(),
        arena: (0..SESSION_WORDS).collect(),
        client_state: None,
        client_flag: None,
        database: (0..QUERY_WORDS).collect(),
        command: None,
        names: (BITMAP_WORDS..SHARE_WORDS).collect(),
        indexes: (0..2 * SHARE_WORDS - 1).collect(),
        timer: None,
        prepared_in: None,
    }));
    run(&format!("SET sql_mode = '{MODE}'"))?;
    run(&format!("USE {DATABASE}"))?;
    run("BEGIN")?;
    run(&format!("INSERT INTO {DATABASE}.{TABLE} (i) VALUES (21), (22), (23), (24), (25), (26), (27)"))?;
    run(&format!("INSERT INTO {DATABASE}.{TABLE} (i) VALUES (31), (32), (33)"))?;
    run(&format!("BEGIN NOT ATOMIC INSERT INTO {DATABASE}.{TABLE} (i) VALUES (41); END"))?;
    run(&format!("PREPARE probe FROM 'INSERT INTO {DATABASE}.{TABLE} (i) VALUES (51)'"))?;
    run("SET sql_mode = DEFAULT")?;
    run("EXECUTE probe")?;
    run("DEALLOCATE PREPARE probe")?;
    run("ROLLBACK")?;
    for (row, level) in LEVELS.iter().enumerate() {
        run(&format!("SET TRANSACTION ISOLATION LEVEL {level}"))?;
        run(&format!("INSERT INTO {DATABASE}.{TABLE} (i) VALUES ({row})"))?;
    }
    let search = SEARCH.take().expect("it was set above");
    run(&format!("DROP TEMPORARY TABLE {DATABASE}.{TABLE}"))?;
    let only = |name: &str, places: &[usize]| match places {
        &[place] => Ok(place),
        _ => Err(format!("{} words behave as its field `{name}` should", places.len())),
    };
    only("query_timer", search.timer.as_slice())?;
    if search.prepared_in != Some(MODE_BITS) {
        return Err("it prepares statements otherwise than the releases that Synod knows".into());
    }
    if !crate::session::clock::is_found() {
        return Err("no word behaves as its field `start_time` should".into());
    }
    let undo = only("undo_no", &search.undo)?;
    // The search reaches into the pool's next transactions.
    let documents = search.documents.into_iter().find(|&place| place > undo);
    let fields = Fields {
        undo,
        statement_start: only("last_stmt_start", &search.statement_start)?,
        isolation: only("isolation_level", &search.isolation)?,
        documents: only("fts_trx", documents.as_slice())?,
        options: only("option_bits", &search.options)?,
        arena: only("stmt_arena", &search.arena)?,
        client_state: only("m_wsrep_client_state", search.client_state.as_slice())?,
        client_flag: only("wsrep_client_thread", search.client_flag.as_slice())?,
        database: only("db", &search.database)?,
        command: search.command.ok_or("no word behaves as its field `sql_command` should")?,
        names: only("table_cache_key", &search.names)?,
        indexes: only("keys", &search.indexes)?,
    };
    FIELDS.set(fields).map_err(|_| "its fields were found already".into())
}

/// Takes the search a step further, if the thread is searching.
///
/// # Safety
/// The thread must just have inserted a row into `table`, which is a `TABLE`.
pub(crate) unsafe fn search(thread: &Thread, table: Opaque) {
    SEARCH.with_borrow_mut(|search| {
        let Some(search) = search else { return };
        search.rows += 1;
        search.timer = alarm::find_timer(thread);
        crate::session::clock::find(thread);
        let rows = search.rows;
        let start =
            [PREPARED_ROW - 1, PLAIN_ROWS, FIRST_ROWS].into_iter().find(|&start| start < rows).unwrap_or(0);
        // SAFETY: the objects are alive and large enough, and a `TABLE` begins with its share. No word is followed as a
        // pointer. One is changed only if it equals the options, and it is put back at once.
        unsafe {
            let transaction = transaction(thread);
            let level = |place| transaction.cast::<u8>().add(place).read_volatile() & LEVEL_BITS;
            search.isolation.retain(|&place| level(place) == thread.isolation() as u8);
            if rows > PREPARED_ROW {
                search.client_flag =
                    search.client_flag.or_else(|| find_client_flag(thread, search.client_state?));
                return;
            }
            search.undo.retain(|&place| transaction.add(place).read_volatile() == rows);
            search.statement_start.retain(|&place| transaction.add(place).read_volatile() == start);
            search.documents.retain(|&place| {
                let locks = transaction.add(place - DOCUMENTS_AFTER_LOCKS);
                let words = [locks, locks.add(1), transaction.add(place)].map(|word| word.read_volatile());
                words == [locks.add(2) as u64, NO_LOCKS_OF_FOUR, 0]
            });
            search.database.retain(|&place| (*after_query(thread, place))[1] == DATABASE.len());
            let share = share_of(table).cast::<usize>();
            search.names.retain(|&place| {
                let [key, _, database, database_bytes, name, name_bytes] = *share.add(place).cast();
                let are_in_key = database == key && name == usize::wrapping_add(key, DATABASE.len() + 1);
                let columns = *share.add(place - 1).cast::<u32>();
                are_in_key
                    && columns == COLUMNS
                    && database_bytes == DATABASE.len()
                    && name_bytes == TABLE.len()
            });
            let pair_at = |place| share.cast::<u32>().add(place).cast::<[u32; 2]>().read_volatile();
            search.indexes.retain(|&place| pair_at(place) == INDEXES_AND_PARTS);
            search.arena.retain(|&place| is_own_arena(thread, place) == (rows <= PLAIN_ROWS));
            let methods = first_word(symbols().client_state_methods);
            let begins_client_state = |&place: &usize| *thread.0.cast::<usize>().add(place) == methods;
            search.client_state = (0..CLIENT_STATE_WORDS).find(begins_client_state);
            search.command = search.command.or_else(|| find_command(thread, search.client_state?));
            let options = thread.options();
            search.options.retain(|&place| {
                let word = thread.0.cast::<i64>().add(place);
                if word.read_volatile() != options {
                    return false;
                }
                word.write_volatile(options ^ NO_UNIQUE_CHECKS);
                let has_changed = thread.options() != options;
                word.write_volatile(options);
                has_changed
            });
        }
    });
}

/// # Safety
/// The session must have so many `words`, among which lies what it has parsed of a plain statement.
unsafe fn find_command(thread: &Thread, words: usize) -> Option<[usize; 2]> {
    let mut places = (0..PARSED_WORDS).flat_map(|word| (0..COMMAND_HALVES).map(move |half| [word, half]));
    // SAFETY: only a pointer into the session is followed. What equals the command is changed, and put back at once.
    places.find(|&place| unsafe {
        let (field, command) = (command_field(thread, place), || (symbols().thd_sql_command)(thread.0));
        let own = command();
        let is_inside = (field as usize).wrapping_sub(thread.0 as usize) < words * size_of::<usize>();
        is_inside && field.is_aligned() && field.read_volatile() == own && {
            field.write_volatile(SELECT);
            let has_changed = command() != own;
            field.write_volatile(own);
            has_changed
        }
    })
}

/// The byte on which it depends whether the server would ask for a strong read.
///
/// # Safety
/// The session must have its client state at that word, and must not have begun a transaction.
unsafe fn find_client_flag(thread: &Thread, client_state: usize) -> Option<usize> {
    let end = client_state * size_of::<usize>();
    // SAFETY: each byte is the session's own, and is put back at once. Both variables have their lowest byte first.
    unsafe {
        let switches = ["wsrep_on", "wsrep_sync_wait"].map(|name| thread.session_value(name));
        let settings = switches.map(|switch| switch.replace(1));
        let would_ask = || (symbols().must_sync_wait)(thread.0, 1);
        let usual = would_ask();
        let found = (end.saturating_sub(CLIENT_FLAG_BYTES)..end).rev().find(|&place| {
            let byte = thread.0.cast::<u8>().add(place);
            byte.read_volatile() == u8::from(usual) && {
                byte.write_volatile(u8::from(!usual));
                let has_changed = would_ask() != usual;
                byte.write_volatile(u8::from(usual));
                has_changed
            }
        });
        std::iter::zip(switches, settings).for_each(|(switch, setting)| switch.write(setting));
        found
    }
}

/// # Safety
/// The session must have that word.
unsafe fn command_field(thread: &Thread, [word, half]: [usize; 2]) -> *mut i32 {
    // SAFETY: the caller vouches for the place.
    unsafe { thread.0.cast::<*mut i32>().add(word).read_volatile() }.wrapping_add(half)
}

/// The searching thread has prepared a statement or run it, in that `sql_mode`.
pub(crate) fn note_preparation(mode: u64) {
    SEARCH.with_borrow_mut(|search| search.as_mut().map(|it| *it.prepared_in.get_or_insert(mode)));
}

/// Two words of the session, as of a text's address and its length.
fn after_query(thread: &Thread, place: usize) -> *const [usize; 2] {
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
    /// Whether its `sql_mode` has `SIMULTANEOUS_ASSIGNMENT`.
    pub(crate) fn assigns_simultaneously(&self) -> bool {
        crate::innodb::defaults::for_parsing(self)[0] & SIMULTANEOUS_ASSIGNMENT != 0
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
unsafe fn is_own_arena(thread: &Thread, place: usize) -> bool {
    // SAFETY: the caller vouches for the place.
    let word = unsafe { thread.0.cast::<usize>().add(place).read_volatile() };
    word.wrapping_sub(thread.0 as usize) < OWN_ARENA_BYTES
}

/// InnoDB's transaction for the thread, or null if it has never used InnoDB.
fn transaction(thread: &Thread) -> *mut u64 {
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
