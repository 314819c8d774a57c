//! Where the objects of MariaDB 10.11 have the fields that this library uses. A port to another series begins here.
//!
//! A place is a number of bytes from the object's start, unless its name ends in `_WORD`. Each group names the check that tries it
//! out. The fields whose places vary with the build are searched for instead, within the bounds at the end of this file.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use crate::sys::abi::{Buffer, Opaque};

// `TABLE`, `TABLE_SHARE` and `handler`. `find_fields`, `prove_definitions` and `prove_generated_columns` try these out.
const TABLE_SHARE: usize = 0;
const TABLE_HANDLER: usize = 8;
pub(crate) const TABLE_RECORDS: usize = 72;
pub(crate) const TABLE_GENERATED_COLUMNS: usize = 176;
pub(crate) const SHARE_PATH: usize = 640;
const HANDLER_TABLE: usize = 16;
/// The list of all columns, which is checked at each use.
pub(crate) const TABLE_COLUMNS: usize = TABLE_GENERATED_COLUMNS - size_of::<usize>();
/// The list of the columns whose defaults are expressions. Nothing tries it out.
pub(crate) const TABLE_DEFAULTS: usize = TABLE_GENERATED_COLUMNS + size_of::<usize>();
/// A bit for each key that is in use. `unsound_keys::prove` tries it out.
pub(crate) const SHARE_KEYS_IN_USE_WORD: usize = 86;
/// `TABLE_SHARE::max_key_length`, in halves of words from `keys`. The search for `keys` tries it out.
pub(crate) const LONGEST_KEY_AFTER_INDEXES: usize = 3;
/// The size of a `MY_BITMAP`, whose last word begins with its number of bits.
pub(crate) const BITMAP_WORDS: usize = 4;

// `TABLE::key_info`, and the `KEY` to which it points. `prove_sight` tries these out.
pub(crate) const TABLE_INDEXES: usize = TABLE_COLUMNS - size_of::<usize>();
pub(crate) const INDEX_LENGTH: usize = 0;
pub(crate) const INDEX_FLAGS: usize = 8;

// `Field` and `Virtual_column_info`. `prove_definitions`, `prove_generated_columns` and `prove_comparisons` try these out.
pub(crate) const FIELD_VALUE: usize = 8;
pub(crate) const FIELD_TABLE: usize = 24;
pub(crate) const FIELD_NAME: usize = 48;
pub(crate) const FIELD_FLAGS: usize = 136;
/// The flag there of a column that some index has.
pub(crate) const IN_KEY: u32 = 1 << 14;
pub(crate) const FIELD_GENERATOR: usize = 176;
pub(crate) const GENERATOR_IS_STORED: usize = 13;
pub(crate) const GENERATOR_EXPRESSION: usize = 24;
/// It points to the byte with the column's flag for `NULL`. Only its two neighbours are tried out.
pub(crate) const FIELD_NULL_BYTE: usize = 16;

// The server's description of a new table, and its `List`. `prove_definitions` tries these out.
pub(crate) const CREATE_INFO_DATA_DIRECTORY: usize = 136;
pub(crate) const CREATE_INFO_ALTER_INFO: usize = 568;
pub(crate) const ALTER_INFO_NAME: usize = 0;
pub(crate) const ALTER_INFO_KEYS: usize = 80;
pub(crate) const ALTER_INFO_COLUMNS: usize = 128;
pub(crate) const ALTER_INFO_ORIGINAL_TABLE: usize = 224;
pub(crate) const CREATE_FIELD_FLAGS: usize = 104;
pub(crate) const CREATE_FIELD_ORIGINAL: usize = 224;
pub(crate) const KEY_TYPE: usize = 12;
pub(crate) const FOREIGN_KEY_ACTIONS: usize = 224;
const LIST_LENGTH: usize = 16;
const NODE_ITEM: usize = 8;
// It finds the first of these empty, and does not come to the others.
pub(crate) const ALTER_INFO_DROPS: usize = 32;
pub(crate) const DROP_NAME: usize = 0;
pub(crate) const DROP_TYPE: usize = 8;
pub(crate) const INPLACE_INFO_CREATE_INFO: usize = 0;
pub(crate) const INPLACE_INFO_OPERATIONS: usize = 64;

// `THD` and its list of locked tables. `uncached::prove` tries these out.
pub(crate) const THREAD_DATABASE_COLLATION: usize = 15288;
pub(crate) const THREAD_LOCKED_TABLES: usize = 16672;
pub(crate) const LOCKED_TABLES_FIRST: usize = 64;
pub(crate) const ENTRY_NEXT: usize = 8;
pub(crate) const ENTRY_TABLE: usize = 264;
/// `THD::bulk_param`, which `batches::prove` tries out, and more bytes than its `Prepared_statement` has.
pub(crate) const THREAD_BATCH_WORD: usize = 1889;
pub(crate) const PREPARED_BYTES: usize = 4096;
/// `THD::state_flags`, which `hazards::install` tries out.
pub(crate) const THREAD_TABLE_FLAGS: usize = 304;
/// The state of a `Query_arena`. `find_fields` prepares a statement.
pub(crate) const ARENA_STATE_WORD: usize = 3;

// `Diagnostics_area`. `prove_progress` tries out how far the status is from the message, and the number is checked at each use.
pub(crate) const OUTCOME_STATE: usize = 0;
pub(crate) const OUTCOME_NUMBER: usize = 8;
pub(crate) const OUTCOME_MESSAGE: usize = 26;
pub(crate) const OUTCOME_ROWS: usize = 544;
pub(crate) const OUTCOME_INSERT_ID: usize = 552;
pub(crate) const OUTCOME_STATUS: usize = 564;

/// An `XID` of wsrep's has its UUID and its position here. `store_position` checks that at each use.
pub(crate) const XID_GTID: usize = 32;

/// An `MDL_ticket` points to its owner's `MDL_context` here. `prove_waits` tries it out.
pub(crate) const TICKET_CONTEXT_WORD: usize = 7;
/// An `MDL_key` has a database and a name from this byte on, as two C strings.
pub(crate) const KEY_NAMES: usize = 9;
/// The flags of a `sys_var`, which `prove_definitions` tries out.
pub(crate) const VARIABLE_FLAGS: usize = 176;
/// The flags of a `CHARSET_INFO`, which `plans::install` tries out.
pub(crate) const COLLATION_FLAGS: usize = 12;
/// Where a `Multiupdate_prelocking_strategy` notes that it has resolved its columns. Nothing tries it out.
pub(crate) const STRATEGY_IS_DONE: usize = 8;

// `RANGE_SEQ_IF`, `SEL_ARG_RANGE_SEQ` and `SEL_ARG`. `prove_ranges` tries these out.
pub(crate) const WALKER_STEP: usize = 16;
pub(crate) const WALK_START: usize = 24;
pub(crate) const INTERVAL_OPEN_ENDS: usize = 0;
pub(crate) const INTERVAL_PART: usize = 3;
pub(crate) const INTERVAL_IS_NULLABLE: usize = 4;
pub(crate) const INTERVAL_ENDS: usize = 32;
pub(crate) const INTERVAL_NEIGHBOURS: [usize; 2] = [64, 72];
pub(crate) const INTERVAL_NEXT_PART: usize = 88;
pub(crate) const INTERVAL_KIND: usize = 100;
// The same for `TRP_RANGE`, `TRP_GROUP_MIN_MAX`, `PARAM` and `KEY_PART`.
pub(crate) const PLAN_START: usize = 32;
pub(crate) const PLAN_INDEX: usize = 40;
pub(crate) const LOOSE_START: usize = 3248;
pub(crate) const SEARCH_INDEXES: usize = 368;
pub(crate) const PART_BYTES: usize = 32;
pub(crate) const PART_LENGTH: usize = 4;
pub(crate) const PART_FLAGS: usize = 9;

/// A `Create_func` has the method that builds an expression, two destructors and one more. Nothing tries that out.
pub(crate) const BUILDER_METHODS: usize = 4;

// How far apart some fields are that are searched for.
/// `trx_t::fts_trx` is this many words after `autoinc_locks`, a vector whose first word points to its own third, and whose
/// second says that it is empty and has room for four.
pub(crate) const DOCUMENTS_AFTER_LOCKS: usize = 7;
/// `fts_cache_t::sync`, whose second word points to the table, is followed by two heaps, `next_doc_id` and two more numbers.
pub(crate) const NEXT_AFTER_SYNC: usize = 3;
/// A `thr_timer_t` has this many words before its function.
pub(crate) const TIMER_FUNCTION_WORD: usize = 4;
/// A `row_prebuilt_t` points to its `dict_table_t` here.
pub(crate) const PREBUILT_TABLE_WORD: usize = 1;

// How far the searches go. Each object is larger than its bound, unless the search ends at its first match or checks its reads.
/// Transactions lie in a pool of several MiB.
pub(crate) const TRANSACTION_WORDS: usize = 1024;
pub(crate) const SESSION_WORDS: usize = 2048;
pub(crate) const SHARE_WORDS: usize = 160;
pub(crate) const HANDLER_WORDS: usize = 256;
/// A session's timer is among so many of its words.
pub(crate) const TIMER_WORDS: usize = 4096;
/// Its `MDL_context` begins within so many bytes, and its own arena within so many.
pub(crate) const CONTEXT_BYTES: usize = 4096;
pub(crate) const OWN_ARENA_BYTES: usize = 128;
/// This search ends at its first match, which is near the session's end.
pub(crate) const CLIENT_STATE_WORDS: usize = 8192;
/// `THD::wsrep_client_thread` lies this near before that.
pub(crate) const CLIENT_FLAG_BYTES: usize = 2048;
/// `THD::db` lies this near after the statement's text.
pub(crate) const QUERY_WORDS: usize = 10;
/// `THD::lex` is among the session's first words, and `LEX::sql_command` among the first halves of words of what it points to.
pub(crate) const PARSED_WORDS: usize = 32;
pub(crate) const COMMAND_HALVES: usize = 8;
/// A `Vio` has more words than this, and `write` is among these.
pub(crate) const TRANSPORT_WORDS: usize = 48;
/// A condition has more words than this, and its name is among these.
pub(crate) const NAME_WORDS: usize = 16;
/// A `TABLE_LIST` has more words than this, and the address of its open table is among these.
pub(crate) const ENTRY_WORDS: usize = 96;
/// How many words are searched of an `ha_innobase`, a `dict_table_t`, an `fts_t` and an `fts_cache_t`.
pub(crate) const COUNTER_WORDS: [usize; 4] = [256, 128, 8, 64];
/// The words in the server's `String`, with room to spare.
pub(crate) const STRING_WORDS: usize = 8;

// Each of the rest is safe for an object of the server's that has the fields which it reads.

pub(crate) unsafe fn field<T>(object: Opaque, place: usize) -> T {
    // SAFETY: see above.
    unsafe { object.byte_add(place).cast::<T>().read() }
}

/// The items of a `List`, which has its first node, its last, and its length. A node has the next, and its item.
pub(crate) unsafe fn list(object: Opaque, place: usize) -> Vec<Opaque> {
    let mut items = Vec::new();
    // SAFETY: see above.
    unsafe {
        let mut node = field::<Opaque>(object, place);
        for _ in 0..field::<u32>(object, place + LIST_LENGTH) {
            items.push(field(node, NODE_ITEM));
            node = field(node, 0);
        }
    }
    items
}

pub(crate) unsafe fn path_of(table: Opaque) -> PathBuf {
    // SAFETY: see above.
    unsafe { OsStr::from_bytes(field::<Buffer>(share_of(table), SHARE_PATH).bytes()).into() }
}

/// The `TABLE_SHARE` of a `TABLE`.
pub(crate) unsafe fn share_of(table: Opaque) -> Opaque {
    // SAFETY: see above.
    unsafe { field(table, TABLE_SHARE) }
}

/// The `TABLE` of an open handler.
pub(crate) unsafe fn table_of(handler: Opaque) -> Opaque {
    // SAFETY: see above.
    unsafe { field(handler, HANDLER_TABLE) }
}

/// The handler of a `TABLE`. For a sequence or for partitions, that is another one around InnoDB's.
pub(crate) unsafe fn outer_handler(table: Opaque) -> Opaque {
    // SAFETY: see above.
    unsafe { field(table, TABLE_HANDLER) }
}

/// InnoDB's number for a table, with which its `dict_table_t` begins.
pub(crate) unsafe fn number_of(table: Opaque) -> u64 {
    // SAFETY: see above.
    unsafe { field(table, 0) }
}
