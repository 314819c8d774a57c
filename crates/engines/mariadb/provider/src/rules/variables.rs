//! Refuses a schema change that would take something from its session which replicas do not get.
//!
//! Replicas run it from its text, with only the few variables that the server logs. So it must be of a known kind, and
//! any other variable must have its global value, unless it is known to be harmless or the text itself sets it.
//! The lists spell each name out, so that one which a later server adds is refused.

use synod_mariadb_server::{Footprint, tokens};
use wsrep::{Parsing, Subject, Thread};

use crate::client_error::ClientError;
use crate::rules::expressions::is_listed;
use crate::session;

/// The variables that are logged with a statement.
const LOGGED: &str = "auto_increment_increment auto_increment_offset autocommit character_set_client \
    character_set_connection character_set_database character_set_filesystem character_set_results \
    character_set_server check_constraint_checks collation_connection collation_database collation_server \
    explicit_defaults_for_timestamp foreign_key_checks lc_time_names sql_auto_is_null sql_if_exists sql_mode \
    system_versioning_insert_history time_zone unique_checks";

/// Those that bear on speed, on logs, on the connection or on other kinds of statement. A limit among them can only fail
/// a change before it has done anything, or is checked by itself.
const HARMLESS: &str = "analyze_max_length analyze_sample_percentage aria_repair_threads aria_sort_buffer_size \
    aria_stats_method big_tables binlog_annotate_row_events binlog_format bulk_insert_buffer_size completion_type \
    deadlock_search_depth_long deadlock_search_depth_short deadlock_timeout_long deadlock_timeout_short \
    default_tmp_storage_engine eq_range_index_dive_limit expensive_subquery_limit group_concat_max_len \
    gtid_domain_id histogram_size histogram_type idle_readonly_transaction_timeout idle_transaction_timeout \
    idle_write_transaction_timeout in_predicate_conversion_threshold innodb_lock_wait_timeout \
    innodb_snapshot_isolation innodb_table_locks innodb_tmpdir interactive_timeout join_buffer_size \
    join_buffer_space_limit join_cache_level lc_messages lock_wait_timeout log_disabled_statements \
    log_queries_not_using_indexes log_slow_admin_statements log_slow_disabled_statements log_slow_filter \
    log_slow_max_warnings log_slow_min_examined_row_limit log_slow_query log_slow_query_time log_slow_rate_limit \
    log_slow_slave_statements log_slow_verbosity log_warnings long_query_time low_priority_updates \
    max_allowed_packet max_delayed_threads max_error_count max_heap_table_size max_insert_delayed_threads \
    max_join_size max_length_for_sort_data max_recursive_iterations max_relay_log_size max_rowid_filter_size \
    max_seeks_for_key max_sort_length max_sp_recursion_depth max_statement_time max_tmp_tables max_user_connections \
    min_examined_row_limit mrr_buffer_size myisam_repair_threads myisam_sort_buffer_size myisam_stats_method \
    net_buffer_length net_read_timeout net_retry_count net_write_timeout note_verbosity \
    optimizer_adjust_secondary_key_costs optimizer_extra_pruning_depth optimizer_join_limit_pref_ratio \
    optimizer_max_sel_arg_weight optimizer_max_sel_args optimizer_prune_level optimizer_search_depth \
    optimizer_selectivity_sampling_limit optimizer_switch optimizer_trace optimizer_trace_max_mem_size \
    optimizer_use_condition_selectivity preload_buffer_size profiling profiling_history_size progress_report_time \
    query_alloc_block_size query_cache_strip_comments query_cache_type query_cache_wlock_invalidate \
    query_prealloc_size range_alloc_block_size read_buffer_size read_rnd_buffer_size rowid_merge_buff_size server_id \
    session_track_schema session_track_state_change session_track_system_variables session_track_transaction_info \
    slow_query_log sort_buffer_size sql_big_selects sql_buffer_result sql_log_bin sql_log_off sql_notes \
    sql_safe_updates sql_select_limit sql_slave_skip_counter sql_warnings tcp_nodelay thread_pool_priority \
    tmp_disk_table_size tmp_memory_table_size tmp_table_size transaction_alloc_block_size transaction_prealloc_size \
    tx_isolation tx_read_only use_stat_tables wait_timeout wsrep_causal_reads wsrep_dirty_reads wsrep_sync_wait";

/// Those that have no global value. The time is logged, and no expression that replicas work out may read the others.
const OF_SESSION_ALONE: &str = "default_master_connection error_count external_user gtid_seq_no identity \
    in_transaction insert_id last_gtid last_insert_id proxy_user pseudo_slave_mode pseudo_thread_id rand_seed1 \
    rand_seed2 skip_parallel_replication skip_replication timestamp warning_count wsrep_gtid_seq_no";

/// The parts of `sql_mode` that are known to act in an applier as in a session, if they reach it.
const MODES: &str = "allow_invalid_dates ansi ansi_quotes db2 empty_string_is_null error_for_division_by_zero \
    high_not_precedence ignore_bad_table_options ignore_space maxdb mssql mysql323 mysql40 no_auto_create_user \
    no_auto_value_on_zero no_backslash_escapes no_dir_in_create no_engine_substitution no_field_options \
    no_key_options no_table_options no_unsigned_subtraction no_zero_date no_zero_in_date only_full_group_by oracle \
    pad_char_to_full_length pipes_as_concat postgresql real_as_float simultaneous_assignment strict_all_tables \
    strict_trans_tables time_round_fractional traditional";

/// What `SET STATEMENT` may set. The primary parses the statement before these hold, and a replica afterwards. Each acts only
/// later than that, and does the same in an applier as in a session.
const SETTABLE: &str = "alter_algorithm check_constraint_checks column_compression_threshold \
    column_compression_zlib_level column_compression_zlib_strategy column_compression_zlib_wrap default_regex_flags \
    default_week_format div_precision_increment foreign_key_checks innodb_compression_default \
    innodb_default_encryption_key_id innodb_ft_enable_stopword innodb_strict_mode lock_wait_timeout max_sort_length \
    max_statement_time old_alter_table sql_if_exists sql_notes system_versioning_alter_history unique_checks";

/// Those of them that leave the same rows, indexes and definition without it. A replica of the binlog passes over `SET STATEMENT`.
const DISPENSABLE: &str = "alter_algorithm innodb_strict_mode system_versioning_alter_history";

/// The words that it may give them. Any other could be a variable of a stored program.
const WORDS: &str = "copy default error false inplace instant keep nocopy off on true";

/// The words with which a block begins.
const BLOCKS: &str = "begin case declare for if loop repeat while";

/// The fewest seconds for which a statement's text may have it wait for a lock. A replica frees any well within that.
const SHORTEST_WAIT: u64 = 60;

/// Checks the schema change that the thread is about to log as `events`.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), ClientError> {
    if thread.subject().is_none() {
        return Err(ClientError::unrepeatable("Synod does not know this kind of statement"));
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
        let is_dispensable = is_listed(DISPENSABLE, name.as_bytes());
        // None bears on dropping an event, which the server does under those that the event has set.
        if !(is_known(&name) || (is_dispensable && sets(&name)) || thread.is_dropping_event()) {
            let advice = match is_dispensable && thread.subject() == Some(Subject::Tables) {
                true => format!("use SET STATEMENT {name} = ... FOR"),
                false if sets(&name) => "leave it out, or give every server that value".into(),
                false => format!("first SET {name} = DEFAULT"),
            };
            return Err(ClientError::unrepeatable(&format!("replicas lack this session's {name}; {advice}")));
        }
    }
    let [modes, _] = thread.dialect();
    if let Some(mode) = unknown_mode(&modes) {
        return Err(ClientError::unrepeatable(&format!(
            "Synod does not know {mode}; take it out of sql_mode"
        )));
    }
    // An applier keeps its own, and stores that with a routine, a trigger or an event.
    if modes.contains("NO_DIR_IN_CREATE") != thread.global_mode().contains("NO_DIR_IN_CREATE") {
        return Err(ClientError::unrepeatable(
            "replicas keep their own NO_DIR_IN_CREATE; leave that mode as the server has it",
        ));
    }
    if was_read_otherwise(thread) {
        return Err(ClientError::unrepeatable(
            "a mode or a character set may have changed since it was parsed; use EXECUTE IMMEDIATE",
        ));
    }
    // The server then reads a field of each column that it has not set, and by that gives a `TIMESTAMP` a default or none.
    let rebuilds = thread.is_altering_table() || thread.is_dropping_index() || thread.is_rebuilding_tables();
    let is_of_dump = || Footprint::only_toggles_keys(&logged) && thread.may_alter_in_place();
    if rebuilds && !thread.has_explicit_timestamps() && !is_of_dump() {
        return Err(ClientError::unrepeatable(
            "some members might give a TIMESTAMP a default; first SET explicit_defaults_for_timestamp = ON",
        ));
    }
    let names_its_database =
        thread.subject() == Some(Subject::Database) && !all.iter().any(|it| is_listed("alter", it));
    if has_left_database(thread) && !names_its_database {
        return Err(ClientError::unrepeatable(
            "the default database has changed since it was parsed; use EXECUTE IMMEDIATE",
        ));
    }
    if thread.time_limit().is_some() && sets("max_statement_time") {
        return Err(ClientError::unrepeatable(
            "the limit would hold on replicas too; SET max_statement_time in the session",
        ));
    }
    if thread.seconds() == 0 {
        return Err(ClientError::unrepeatable(
            "a replica takes a time of 0 seconds for its own clock; SET timestamp to 1 or more",
        ));
    }
    // `NOWAIT` and `WAIT` set this variable too. The server ignores it here from now on, and a replica would not.
    if thread.lock_wait_seconds() < SHORTEST_WAIT && says_how_long_to_wait(&text) {
        return Err(ClientError::unrepeatable(
            "a reader on a replica would make it fail there; SET lock_wait_timeout in the session instead",
        ));
    }
    // Replicas would take the name of a temporary one for that of the lasting one which it hides.
    if (thread.is_renaming_tables() || thread.is_dropping_sequences()) && thread.has_temporary_tables() {
        return Err(ClientError::temporary_tables());
    }
    Ok(())
}

fn says_how_long_to_wait(text: &[u8]) -> bool {
    tokens(text).any(|token| is_listed("nowait wait lock_wait_timeout", token))
}

fn is_known(variable: &str) -> bool {
    [LOGGED, HARMLESS, OF_SESSION_ALONE].iter().any(|list| is_listed(list, variable.as_bytes()))
}

fn unknown_mode(modes: &str) -> Option<&str> {
    modes.split_terminator(',').find(|mode| !is_listed(MODES, mode.as_bytes()))
}

/// A variable's name and its value.
pub type Setting<'a> = [&'a [u8]; 2];

/// Splits a statement's tokens into what its `SET STATEMENT` sets, and the rest. Each must be allowed, and constant.
pub fn split_settings<'a>(
    mut rest: &'a [&'a [u8]],
) -> Result<(Vec<Setting<'a>>, &'a [&'a [u8]]), ClientError> {
    let mut settings = Vec::new();
    let mut is_in_list = false;
    loop {
        match rest {
            [name, ..] if is_in_list && !is_listed(SETTABLE, name) => {
                let name = name.escape_ascii();
                let why =
                    format!("SET STATEMENT may not set {name} for a schema change; set it in the session");
                return Err(ClientError::unrepeatable(&why));
            }
            [name, b"=", value, end, after @ ..]
                if is_in_list && is_constant(value) && is_listed(", for", end) =>
            {
                settings.push([*name, *value]);
                is_in_list = *end == b",";
                rest = after;
            }
            _ if is_in_list => {
                return Err(ClientError::unrepeatable(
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_later_server_adds_is_not_known() {
        assert!(is_known("optimizer_switch") && is_known("character_set_client"));
        assert!(!is_known("optimizer_later") && !is_known("character_set_collations"));
        assert_eq!(["", "ANSI,DB2", "ANSI,LATER"].map(unknown_mode), [None, None, Some("LATER")]);
    }
}
