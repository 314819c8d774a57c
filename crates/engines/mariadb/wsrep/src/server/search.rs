//! Finds the places of the [`Fields`] at each start.
//!
//! It inserts rows into a temporary table, and sees which words behave as those fields must. Unless exactly one does for each, the
//! server does not start.

use std::cell::RefCell;

use crate::schema::alarm;
use crate::server::fields::{
    FIELDS, Fields, LEVEL_BITS, NO_UNIQUE_CHECKS, after_query, command_field, is_own_arena, transaction,
};
use crate::server::thread::SELECT;
use crate::sys::abi::Opaque;
use crate::sys::layout::{
    BITMAP_WORDS, CLIENT_FLAG_BYTES, CLIENT_STATE_WORDS, COMMAND_HALVES, DOCUMENTS_AFTER_LOCKS,
    LONGEST_KEY_AFTER_INDEXES, PARSED_WORDS, QUERY_WORDS, SESSION_WORDS, SHARE_WORDS, TRANSACTION_WORDS,
    share_of,
};
use crate::sys::symbols::symbols;
use crate::sys::vtable::first_word;
use crate::{Sql, Thread};

const DATABASE: &str = "mysql";
const TABLE: &str = "synod_fields";
const COLUMNS: u32 = 3;
/// The table has five indexes, with seven parts in all.
const INDEXES: &str = "PRIMARY KEY (i), KEY (j), KEY (k), KEY (j, k), KEY (k, j)";
const INDEXES_AND_PARTS: [u32; 2] = [5, 7];
/// For each of the two parts of its longest key, the server counts four bytes, one for `NULL`, and one more.
const LONGEST_KEY: u32 = 12;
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
/// The second word of an empty vector that has room for four.
const NO_LOCKS_OF_FOUR: u64 = 4 << 32;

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
        indexes: (0..2 * SHARE_WORDS - LONGEST_KEY_AFTER_INDEXES).collect(),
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
pub(crate) unsafe fn go_on(thread: &Thread, table: Opaque) {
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
            let longest_key =
                |place| share.cast::<u32>().add(place + LONGEST_KEY_AFTER_INDEXES).read_volatile();
            search
                .indexes
                .retain(|&place| pair_at(place) == INDEXES_AND_PARTS && longest_key(place) == LONGEST_KEY);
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

/// The searching thread has prepared a statement or run it, in that `sql_mode`.
pub(crate) fn note_preparation(mode: u64) {
    SEARCH.with_borrow_mut(|search| search.as_mut().map(|it| *it.prepared_in.get_or_insert(mode)));
}
