//! Refuses a schema change that would take something from its session which replicas do not get.
//!
//! Replicas run it from its text, with only the few variables that the server logs. So it must be of a known kind, and
//! any other variable must have its global value, unless it is known to be harmless or the text itself sets it.

use synod_mariadb_server::tokens;
use wsrep::{Parsing, Subject, Thread};

use crate::expressions::is_listed;
use crate::failure::Failure;
use crate::session;

/// The variables that are logged with a statement. One that ends in `_` stands for all that start so.
const LOGGED: &str = "auto_increment_ autocommit character_set_ check_constraint_checks collation_ \
    explicit_defaults_for_timestamp foreign_key_checks lc_time_names sql_auto_is_null sql_if_exists sql_mode \
    system_versioning_insert_history time_zone unique_checks";

/// Those that bear on speed, on logs, on the connection or on other kinds of statement. A limit among them can only fail
/// a change before it has done anything, or is checked by itself.
const HARMLESS: &str = "analyze_ aria_ big_tables binlog_annotate_row_events binlog_format bulk_insert_buffer_size \
    completion_type deadlock_ default_tmp_storage_engine eq_range_index_dive_limit expensive_subquery_limit \
    group_concat_max_len gtid_domain_id histogram_ idle_ in_predicate_conversion_threshold innodb_lock_wait_timeout \
    innodb_snapshot_isolation innodb_table_locks innodb_tmpdir interactive_timeout join_ lc_messages lock_wait_timeout \
    log_ long_query_time low_priority_updates max_allowed_packet max_delayed_threads max_error_count \
    max_heap_table_size max_insert_delayed_threads max_join_size max_length_for_sort_data max_recursive_iterations \
    max_relay_log_size max_rowid_filter_size max_seeks_for_key max_sort_length max_sp_recursion_depth \
    max_statement_time max_tmp_tables max_user_connections min_examined_row_limit mrr_buffer_size myisam_ net_ \
    note_verbosity optimizer_ preload_buffer_size profiling profiling_history_size progress_report_time query_ \
    range_alloc_block_size read_buffer_size read_rnd_buffer_size rowid_merge_buff_size server_id session_track_ \
    slow_query_log sort_buffer_size sql_big_selects sql_buffer_result sql_log_bin sql_log_off sql_notes \
    sql_safe_updates sql_select_limit sql_slave_skip_counter sql_warnings tcp_nodelay thread_pool_priority tmp_ \
    transaction_ tx_ use_stat_tables wait_timeout wsrep_causal_reads wsrep_dirty_reads wsrep_sync_wait";

/// What `SET STATEMENT` may set. The primary parses the statement before these hold, and a replica afterwards. Each acts only
/// later than that, and does the same in an applier as in a session.
const SETTABLE: &str = "alter_algorithm check_constraint_checks column_compression_threshold \
    column_compression_zlib_level column_compression_zlib_strategy column_compression_zlib_wrap default_regex_flags \
    default_week_format div_precision_increment foreign_key_checks innodb_compression_default \
    innodb_default_encryption_key_id innodb_ft_enable_stopword innodb_strict_mode lock_wait_timeout max_sort_length \
    max_statement_time old_alter_table sql_if_exists sql_notes system_versioning_alter_history unique_checks";

/// The words that it may give them. Any other could be a variable of a stored program.
const WORDS: &str = "copy default error false inplace instant keep nocopy off on true";

/// The words with which a block begins.
const BLOCKS: &str = "begin case declare for if loop repeat while";

/// The fewest seconds for which a statement's text may have it wait for a lock. A replica frees any well within that.
const SHORTEST_WAIT: u64 = 60;

/// Checks the schema change that the thread is about to log as `events`.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), Failure> {
    if thread.subject().is_none() {
        return Err(Failure::unrepeatable("Synod does not know this kind of statement"));
    }
    let text = thread.with_query(<[u8]>::to_vec);
    split_settings(&Vec::from_iter(tokens(&text)))?;
    // The server words some statements anew, and leaves their settings out.
    let (_, logged) = synod_mariadb_record::statements(events).pop().unwrap_or_default();
    let all = Vec::from_iter(tokens(&logged));
    let (settings, _) = split_settings(&all)?;
    let sets = |name: &str| settings.iter().any(|[it, _]| it.eq_ignore_ascii_case(name.as_bytes()));
    // `old_alter_table` is another name for `alter_algorithm`.
    for name in thread.overridden_variables().into_iter().filter(|name| name != "old_alter_table") {
        if !is_among(LOGGED, &name) && !is_among(HARMLESS, &name) && !sets(&name) {
            let advice = match is_among(SETTABLE, &name) && thread.subject() == Some(Subject::Tables) {
                true => format!("use SET STATEMENT {name} = ... FOR"),
                false => format!("first SET {name} = DEFAULT"),
            };
            return Err(Failure::unrepeatable(&format!("replicas lack this session's {name}; {advice}")));
        }
    }
    if was_read_otherwise(thread) {
        return Err(Failure::unrepeatable(
            "a mode or a character set may have changed since it was parsed; use EXECUTE IMMEDIATE",
        ));
    }
    // The server then reads a field of each column that it has not set, and by that gives a `TIMESTAMP` a default or none.
    let rebuilds = thread.is_altering_table() || thread.is_dropping_index() || thread.is_rebuilding_tables();
    if rebuilds && !thread.has_explicit_timestamps() {
        return Err(Failure::unrepeatable(
            "some members might give a TIMESTAMP a default; first SET explicit_defaults_for_timestamp = ON",
        ));
    }
    let names_its_database =
        thread.subject() == Some(Subject::Database) && !all.iter().any(|it| is_listed("alter", it));
    if has_left_database(thread) && !names_its_database {
        return Err(Failure::unrepeatable(
            "the default database has changed since it was parsed; use EXECUTE IMMEDIATE",
        ));
    }
    if thread.time_limit().is_some() && sets("max_statement_time") {
        return Err(Failure::unrepeatable(
            "the limit would hold on replicas too; SET max_statement_time in the session",
        ));
    }
    if thread.seconds() == 0 {
        return Err(Failure::unrepeatable(
            "a replica takes a time of 0 seconds for its own clock; SET timestamp to 1 or more",
        ));
    }
    // `NOWAIT` and `WAIT` set this variable too. The server ignores it here from now on, and a replica would not.
    if thread.lock_wait_seconds() < SHORTEST_WAIT && says_how_long_to_wait(&text) {
        return Err(Failure::unrepeatable(
            "a reader on a replica would make it fail there; SET lock_wait_timeout in the session instead",
        ));
    }
    // Replicas would take the name of a temporary one for that of the lasting one which it hides.
    if (thread.is_renaming_tables() || thread.is_dropping_sequences()) && thread.has_temporary_tables() {
        return Err(Failure::temporary_tables());
    }
    Ok(())
}

fn says_how_long_to_wait(text: &[u8]) -> bool {
    tokens(text).any(|token| is_listed("nowait wait lock_wait_timeout", token))
}

fn is_among(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|it| it == name || (it.ends_with('_') && name.starts_with(it)))
}

/// A variable's name and its value.
pub type Setting<'a> = [&'a [u8]; 2];

/// Splits a statement's tokens into what its `SET STATEMENT` sets, and the rest. Each must be allowed, and constant.
pub fn split_settings<'a>(mut rest: &'a [&'a [u8]]) -> Result<(Vec<Setting<'a>>, &'a [&'a [u8]]), Failure> {
    let mut settings = Vec::new();
    let mut is_in_list = false;
    loop {
        match rest {
            [name, ..] if is_in_list && !is_listed(SETTABLE, name) => {
                let name = name.escape_ascii();
                let why =
                    format!("SET STATEMENT may not set {name} for a schema change; set it in the session");
                return Err(Failure::unrepeatable(&why));
            }
            [name, b"=", value, end, after @ ..]
                if is_in_list && is_constant(value) && is_listed(", for", end) =>
            {
                settings.push([*name, *value]);
                is_in_list = *end == b",";
                rest = after;
            }
            _ if is_in_list => {
                return Err(Failure::unrepeatable(
                    "SET STATEMENT must give each variable one keyword, whole number or quoted text",
                ));
            }
            [set, statement, after @ ..] if is_listed("set", set) && is_listed("statement", statement) => {
                is_in_list = true;
                rest = after;
            }
            _ => return Ok((settings, rest)),
        }
    }
}

fn is_constant(value: &[u8]) -> bool {
    value.iter().all(u8::is_ascii_digit) || is_listed(WORDS, value) || (value[0] == b'\'' && value.is_ascii())
}

/// Notices a stored program that changes its own database. The server has looked up the names of all of its statements by
/// then, and would log each with the database in which it runs.
#[derive(Default)]
pub struct Program {
    /// The default database in which its current statement has begun.
    database: Option<Vec<u8>>,
    has_left_database: bool,
}

impl Program {
    pub fn begin_statement(&mut self, thread: &Thread) {
        self.database = thread.nested_database();
    }

    pub fn end_statement(&mut self, thread: &Thread) {
        let Some(now) = thread.nested_database() else {
            *self = Self::default();
            return thread.leave_programs();
        };
        self.has_left_database |= self.database.take().is_some_and(|it| it != now);
    }
}

/// Whether the server may have parsed the current statement under other settings than those that it logs with it.
fn was_read_otherwise(thread: &Thread) -> bool {
    // A `SET STATEMENT` before a block holds only once all of that has been parsed.
    let is_bare = |block: &[u8]| tokens(block).next().is_some_and(|it| is_listed(BLOCKS, it));
    thread.parsing() == Parsing::Otherwise || thread.with_block(is_bare) == Some(false)
}

/// A prepared statement runs in the database in which it was prepared.
fn has_left_database(thread: &Thread) -> bool {
    thread.is_part_of_program() && session::with(thread, |local| local.program.has_left_database)
}
