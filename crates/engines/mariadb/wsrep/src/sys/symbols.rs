//! The functions and variables of the server that this library uses. All belong to its interface for plugins,
//! but for `_current_thd`, `thd_kill_timeout`, `thr_timer_end`, those of `Vio`, those with C++ names, and the variables.
//!
//! They are looked up at run time, so that a missing one gives a clear message, and so that tests can link this
//! crate without a server.

use std::ffi::{CString, c_char, c_int, c_uint, c_ulong, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, AtomicPtr, AtomicU8, AtomicU64};

use crate::sys::abi::{Buffer, Opaque, StorageEngine};
use crate::sys::structures::{Cast, Listed, Service, Write};

macro_rules! symbols {
    ($($name:ident $(= $symbol:literal)?: $type:ty,)*) => {
        pub(crate) struct Symbols {
            $(pub $name: $type,)*
        }

        /// Looks all of them up.
        #[expect(clippy::transmute_ptr_to_ref, reason = "one conversion serves functions and variables")]
        pub(crate) fn find() -> Result<(), String> {
            // SAFETY: each symbol has the type that is given for it below.
            let found = unsafe {
                Symbols { $($name: std::mem::transmute::<Opaque, $type>(address([$($symbol,)? stringify!($name)][0])?),)* }
            };
            let _ = SYMBOLS.set(found);
            Ok(())
        }
    };
}

symbols! {
    _current_thd: unsafe extern "C" fn() -> Opaque,
    thd_get_thread_id: unsafe extern "C" fn(Opaque) -> c_ulong,
    thd_get_xid: unsafe extern "C" fn(Opaque, Opaque),
    wsrep_xid_seqno: unsafe extern "C" fn(Opaque) -> i64,
    thd_query_id: unsafe extern "C" fn(Opaque) -> u64,
    thd_query_string: unsafe extern "C" fn(Opaque) -> *const Buffer,
    thd_current_db: unsafe extern "C" fn(Opaque) -> *const Buffer,
    thd_sql_command: unsafe extern "C" fn(Opaque) -> c_int,
    thd_current_command: unsafe extern "C" fn(Opaque) -> c_int,
    thd_tx_isolation: unsafe extern "C" fn(Opaque) -> c_int,
    thd_test_options: unsafe extern "C" fn(Opaque, i64) -> i64,
    thd_in_lock_tables: unsafe extern "C" fn(Opaque) -> c_int,
    thd_kill_level: unsafe extern "C" fn(Opaque) -> c_int,
    thd_current_status: unsafe extern "C" fn(Opaque) -> c_int,
    thd_get_error_message: unsafe extern "C" fn(Opaque) -> Opaque,
    reset_outcome = "_ZN16Diagnostics_area22reset_diagnostics_areaEv": unsafe extern "C" fn(Opaque),
    set_error = "_ZN16Diagnostics_area16set_error_statusEjPKcS1_RK27Sql_user_condition_identityPK13Sql_condition":
        unsafe extern "C" fn(Opaque, c_uint, *const c_char, *const c_char, &Opaque, Opaque),
    send_error = "_ZN8Protocol10send_errorEjPKcS1_":
        unsafe extern "C" fn(Opaque, c_uint, *const c_char, *const c_char) -> bool,
    has_rows_left = "_Z26bulk_parameters_iterationsP3THD": unsafe extern "C" fn(Opaque) -> bool,
    is_connection_alive = "_Z23thd_is_connection_aliveP3THD": unsafe extern "C" fn(Opaque) -> bool,
    copy_key = "_Z8key_copyPhPKhPK6st_keyjb": unsafe extern "C" fn(*mut u8, Opaque, Opaque, c_uint, bool),
    key_length = "_Z17calculate_key_lenP5TABLEjPKhm": unsafe extern "C" fn(Opaque, c_uint, Opaque, c_ulong) -> c_uint,
    my_net_write: unsafe extern "C" fn(Opaque, *const u8, usize) -> c_char,
    net_flush: unsafe extern "C" fn(Opaque) -> c_char,
    vio_write: Write,
    vio_ssl_write: Write,
    thd_user_name: unsafe extern "C" fn(Opaque) -> *const c_char,
    thd_client_ip: unsafe extern "C" fn(Opaque) -> *const c_char,
    thd_kill_timeout: unsafe extern "C" fn(Opaque),
    thr_timer_end: unsafe extern "C" fn(Opaque),
    set_killed = "_ZN3THD10set_killedE12killed_stateiPKc": unsafe extern "C" fn(Opaque, c_int, c_int, *const c_char),
    put_kill_aside = "_Z28wsrep_backup_kill_for_commitP3THD": unsafe extern "C" fn(Opaque),
    take_kill_back = "_Z31wsrep_restore_kill_after_commitP3THD": unsafe extern "C" fn(Opaque),
    request_rollback = "_ZN3THD28mark_transaction_to_rollbackEb": unsafe extern "C" fn(Opaque, bool),
    killed_errno = "_ZN3THD12killed_errnoEv": unsafe extern "C" fn(Opaque) -> c_int,
    wsrep_thd_lock = "wsrep_thd_LOCK": unsafe extern "C" fn(Opaque),
    wsrep_thd_unlock = "wsrep_thd_UNLOCK": unsafe extern "C" fn(Opaque),
    wsrep_thd_kill_lock = "wsrep_thd_kill_LOCK": unsafe extern "C" fn(Opaque),
    wsrep_thd_kill_unlock = "wsrep_thd_kill_UNLOCK": unsafe extern "C" fn(Opaque),
    reset_killed = "_ZN3THD12reset_killedEv": unsafe extern "C" fn(Opaque),
    wsrep_thd_is_toi: unsafe extern "C" fn(Opaque) -> c_char,
    wsrep_thd_client_state_str: unsafe extern "C" fn(Opaque) -> *const c_char,
    wsrep_thd_transaction_state_str: unsafe extern "C" fn(Opaque) -> *const c_char,
    wsrep_thd_transaction_id: unsafe extern "C" fn(Opaque) -> u64,
    must_sync_wait = "_Z20wsrep_must_sync_waitP3THDj": unsafe extern "C" fn(Opaque, c_uint) -> bool,
    wsrep_on: unsafe extern "C" fn(Opaque) -> c_char,
    after_switch = "_Z15wsrep_on_updateP7sys_varP3THD13enum_var_type": unsafe extern "C" fn(Opaque, Opaque, c_int) -> bool,
    wsrep_thd_is_local_toi: unsafe extern "C" fn(Opaque) -> c_char,
    wsrep_thd_is_applying: unsafe extern "C" fn(Opaque) -> c_char,
    wsrep_thd_is_local: unsafe extern "C" fn(Opaque) -> c_char,
    set_event_origin = "_ZN16Event_parse_data19check_originator_idEP3THD": unsafe extern "C" fn(Opaque, Opaque),
    // It returns with the thread's lock against kills.
    find_thread = "_Z17find_thread_by_idxb": unsafe extern "C" fn(u64, bool) -> Opaque,
    commit = "_Z12trans_commitP3THD": unsafe extern "C" fn(Opaque) -> bool,
    roll_back = "_Z14trans_rollbackP3THD": unsafe extern "C" fn(Opaque) -> bool,
    get_charset: unsafe extern "C" fn(c_uint, c_ulong) -> Opaque,
    note_character_sets = "_ZN3THD14update_charsetEv": unsafe extern "C" fn(Opaque),
    lacks_rights = "_Z12check_accessP3THD11privilege_tPKcPS1_P22st_grant_internal_infobb":
        unsafe extern "C" fn(Opaque, u64, *const c_char, Opaque, Opaque, bool, bool) -> bool,
    lacks_database = "_Z22check_db_dir_existencePKc": unsafe extern "C" fn(*const c_char) -> bool,
    thd_start_utime: unsafe extern "C" fn(Opaque) -> u64,
    has_temporary_tables = "_ZN3THD24has_thd_temporary_tablesEv": unsafe extern "C" fn(Opaque) -> bool,
    commits_first = "_Z27stmt_causes_implicit_commitP3THDj": unsafe extern "C" fn(Opaque, c_uint) -> bool,
    begin_snapshot = "_Z28ha_start_consistent_snapshotP3THD": unsafe extern "C" fn(Opaque) -> c_int,
    after_statement = "_ZN5wsrep12client_state15after_statementEv": unsafe extern "C" fn(Opaque) -> c_int,
    start_transaction = "_ZN5wsrep12client_state17start_transactionERKNS_14transaction_idE": unsafe extern "C" fn(Opaque, &u64) -> c_int,
    // The first word of a method table.
    client_state_methods = "_ZTV18Wsrep_client_state": &'static usize,
    mark_statement_start = "_ZN3THD21binlog_set_stmt_beginEv": unsafe extern "C" fn(Opaque),
    find_cache = "_Z15wsrep_get_cacheP3THDb": unsafe extern "C" fn(Opaque, bool) -> Opaque,
    flush_pending_rows = "_ZN3THD31binlog_flush_pending_rows_eventEbb": unsafe extern "C" fn(Opaque, bool, bool) -> c_int,
    remove_pending_rows = "_ZN3THD32binlog_remove_pending_rows_eventEbb": unsafe extern "C" fn(Opaque, bool, bool) -> c_int,
    my_b_safe_tell: unsafe extern "C" fn(Opaque) -> u64,
    reinit_io_cache: unsafe extern "C" fn(Opaque, c_int, u64, c_char, c_char) -> c_char,
    ignores_table = "_Z22wsrep_thd_ignore_tableP3THD": unsafe extern "C" fn(Opaque) -> c_char,
    reset_handler = "_ZN7handler8ha_resetEv": unsafe extern "C" fn(Opaque) -> c_int,
    check_own_keys = "_ZN7handler29ha_check_inserver_constraintsEPKhS1_": unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int,
    close_after_use = "_ZN5TABLE21mark_table_for_reopenEv": unsafe extern "C" fn(Opaque),
    forget_routines = "_Z19sp_cache_invalidatev": unsafe extern "C" fn(),
    reopen_tables = "_ZN18Locked_tables_list13reopen_tablesEP3THDb": unsafe extern "C" fn(Opaque, Opaque, bool) -> bool,
    put_tables_aside = "_ZN3THD32reset_n_backup_open_tables_stateEP18Open_tables_backup": unsafe extern "C" fn(Opaque, Opaque),
    read_database = "_Z19load_db_opt_by_nameP3THDPKcP23Schema_specification_st": unsafe extern "C" fn(Opaque, *const c_char, Opaque) -> bool,
    database_collation = "_Z24get_default_db_collationP3THDPKc": unsafe extern "C" fn(Opaque, *const c_char) -> Opaque,
    close_unused_tables = "_Z8tc_purgev": unsafe extern "C" fn(),
    forget_databases = "_Z16my_dbopt_cleanupv": unsafe extern "C" fn(),
    usable_keys = "_ZN11TABLE_SHARE14usable_indexesEP3THD": unsafe extern "C" fn(Opaque, Opaque) -> u64,
    table_cache_size = "tc_size": &'static AtomicU64,
    release_table = "_ZN7handler10unbind_psiEv": unsafe extern "C" fn(Opaque),
    filename_to_tablename = "_Z21filename_to_tablenamePKcPcmb": unsafe extern "C" fn(*const u8, *mut u8, usize, bool) -> c_uint,
    tablename_to_filename = "_Z21tablename_to_filenamePKcPcm": unsafe extern "C" fn(*const u8, *mut u8, usize) -> c_uint,
    thd_get_ha_data: unsafe extern "C" fn(Opaque, Opaque) -> Opaque,
    binlog_hton: &'static AtomicPtr<c_void>,
    find_engine = "_Z25ha_resolve_by_legacy_typeP3THD14legacy_db_type": unsafe extern "C" fn(Opaque, c_int) -> *mut StorageEngine,
    find_variable = "_Z12find_sys_varP3THDPKcmb": unsafe extern "C" fn(Opaque, *const u8, usize, bool) -> Opaque,
    variable_value = "_ZNK7sys_var9value_ptrEP3THD13enum_var_typePK25st_mysql_const_lex_string":
        unsafe extern "C" fn(Opaque, Opaque, c_int, *const Buffer) -> *const u8,
    session_value = "_ZNK7sys_var17session_value_ptrEP3THDPK25st_mysql_const_lex_string":
        unsafe extern "C" fn(Opaque, Opaque, *const Buffer) -> *const u8,
    global_value = "_ZNK7sys_var16global_value_ptrEP3THDPK25st_mysql_const_lex_string":
        unsafe extern "C" fn(Opaque, Opaque, *const Buffer) -> *const u8,
    compute_column = "_ZN5TABLE20update_virtual_fieldEP5Fieldb": unsafe extern "C" fn(Opaque, Opaque, bool) -> c_int,
    put_blobs_aside = "_ZN5TABLE20remember_blob_valuesEP6String": unsafe extern "C" fn(Opaque, Opaque),
    put_blobs_back = "_ZN5TABLE19restore_blob_valuesEP6String": unsafe extern "C" fn(Opaque, Opaque),
    push_error_handler = "_ZN3THD21push_internal_handlerEP22Internal_error_handler": unsafe extern "C" fn(Opaque, Opaque),
    pop_error_handler = "_ZN3THD20pop_internal_handlerEv": unsafe extern "C" fn(Opaque) -> Opaque,
    // The first words of three method tables.
    forgiving_handler = "_ZTV31Turn_errors_to_warnings_handler": &'static usize,
    counting_handler = "_ZTV22Counting_error_handler": &'static usize,
    silencing_handler = "_ZTV31Suppress_warnings_error_handler": &'static usize,
    max_row_length = "_Z14max_row_lengthP5TABLEPK9st_bitmapPKh": unsafe extern "C" fn(Opaque, *const c_void, *const u8) -> usize,
    // Early releases have the last argument.
    my_bitmap_init: unsafe extern "C" fn(Opaque, *mut u64, c_uint, c_char) -> c_char,
    pack_row = "_Z8pack_rowP5TABLEPK9st_bitmapPhPKh": unsafe extern "C" fn(Opaque, *const c_void, *mut u8, *const u8) -> usize,
    // Only its address is used, which is that of a `pthread_mutex_t`.
    variables_lock = "LOCK_global_system_variables": &'static AtomicU8,
    add_native_functions = "_ZN21Native_functions_hash6appendEPK20Native_func_registrym":
        unsafe extern "C" fn(Opaque, *const c_void, usize) -> bool,
    find_loaded_function = "_Z8find_udfPKcmb": unsafe extern "C" fn(*const u8, usize, bool) -> Opaque,
    call_loaded_function = "_ZN15Create_udf_func6createEP3THDP11st_udf_funcP4ListI4ItemE":
        unsafe extern "C" fn(Opaque, Opaque, Opaque, Opaque) -> Opaque,
    cast_to_text = "_ZNK22Type_handler_long_blob20create_typecast_itemEP3THDP4ItemRK20Type_cast_attributes":
        unsafe extern "C" fn(Opaque, Opaque, Opaque, &Cast) -> Opaque,
    get_charset_by_name: unsafe extern "C" fn(*const c_char, c_ulong) -> Opaque,
    // Only the addresses of these five C++ objects are used.
    prepared_statement_class = "_ZTI18Prepared_statement": &'static AtomicU8,
    native_functions = "native_functions_hash": &'static AtomicU8,
    native_functions_of_oracle = "native_functions_hash_oracle": &'static AtomicU8,
    loaded_function_builder = "_ZN15Create_udf_func11s_singletonE": &'static AtomicU8,
    type_handler_long_blob: &'static AtomicU8,
    // The same, for a `rw_pr_lock_t`.
    variable_list_lock = "LOCK_system_variables_hash": &'static AtomicU8,
    rw_pr_rdlock: unsafe extern "C" fn(Opaque) -> c_int,
    rw_pr_unlock: unsafe extern "C" fn(Opaque) -> c_int,
    list_variables = "_Z18enumerate_sys_varsP3THDb13enum_var_type": unsafe extern "C" fn(Opaque, bool, c_int) -> *const Listed,
    show_variable = "_Z16get_one_variableP3THDPK17st_mysql_show_var13enum_var_type20enum_mysql_show_typeP17system_status_varPPK15charset_info_stPcPm":
        unsafe extern "C" fn(Opaque, *const Listed, c_int, c_int, *const c_void, *mut Opaque, *mut u8, *mut usize) -> *const u8,
    each_metadata_lock = "_Z11mdl_iteratePFiP10MDL_ticketPvbES1_":
        unsafe extern "C" fn(unsafe extern "C" fn(Opaque, Opaque, bool) -> c_int, Opaque) -> c_int,
    visit_waits = "_ZN11MDL_context14visit_subgraphEP26MDL_wait_for_graph_visitor": unsafe extern "C" fn(Opaque, Opaque) -> bool,
    owns_lock = "_ZN11MDL_context13is_lock_ownerEN7MDL_key18enum_mdl_namespaceEPKcS3_13enum_mdl_type":
        unsafe extern "C" fn(Opaque, c_int, *const c_char, *const c_char, c_int) -> bool,
    request_lock = "_ZN11MDL_request16init_with_sourceEN7MDL_key18enum_mdl_namespaceEPKcS3_13enum_mdl_type17enum_mdl_durationS3_j":
        unsafe extern "C" fn(Opaque, c_int, *const c_char, *const c_char, c_int, c_int, *const c_char, c_uint),
    acquire_lock = "_ZN11MDL_context12acquire_lockEP11MDL_requestd": unsafe extern "C" fn(Opaque, Opaque, f64) -> bool,
    find_ticket = "_ZN11MDL_context11find_ticketEP11MDL_requestP17enum_mdl_duration": unsafe extern "C" fn(Opaque, Opaque, &mut c_int) -> Opaque,
    lock_name = "_ZNK10MDL_ticket13get_type_nameE13enum_mdl_type": unsafe extern "C" fn(Opaque, c_int) -> *const *const c_char,
    lock_key = "_ZNK10MDL_ticket7get_keyEv": unsafe extern "C" fn(Opaque) -> *const c_char,
    end_wait = "_ZN8MDL_wait10set_statusENS_16enum_wait_statusE": unsafe extern "C" fn(Opaque, c_int) -> bool,
    split_comparison = "_Z11simple_predP9Item_funcPP4ItemPb": unsafe extern "C" fn(Opaque, &mut [Opaque; 3], &mut bool) -> bool,
    store_in_column = "_ZN4Item25save_in_field_no_warningsEP5Fieldb": unsafe extern "C" fn(Opaque, Opaque, bool) -> c_int,
    compare_with_stored = "_Z24stored_field_cmp_to_itemP3THDP5FieldP4Item": unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int,
    width_of_bits = "_ZNK16Type_handler_bit18max_display_lengthEPK4Item": unsafe extern "C" fn(Opaque, Opaque) -> u32,
    copy_text = "_ZN6String4copyEPKcmPK15charset_info_stS4_Pj": unsafe extern "C" fn(Opaque, *const u8, usize, Opaque, Opaque, &mut c_uint) -> bool,
    type_of_extreme = "_ZNK16Item_sum_min_max17real_type_handlerEv": unsafe extern "C" fn(Opaque) -> Opaque,
    collation_of_text = "_ZNK26Type_handler_string_result20charset_for_protocolEPK4Item": unsafe extern "C" fn(Opaque, Opaque) -> Opaque,
    kind_of_bit_aggregate = "_ZNK12Item_sum_bit8sum_funcEv": unsafe extern "C" fn(Opaque) -> c_int,
    start_aria_search = "_ZN8ha_maria7ft_initEv": unsafe extern "C" fn(Opaque) -> c_int,
    // The first word of a `LEX_CSTRING`, which points to its text.
    name_of_added_condition = "in_additional_cond": &'static usize,
    init_alloc_root: unsafe extern "C" fn(c_uint, Opaque, usize, usize, c_ulong),
    // Only the address of this function is used.
    next_range = "_Z22sel_arg_range_seq_nextPvP18st_key_multi_range": &'static AtomicU8,
    mysql_errno_to_sqlstate: unsafe extern "C" fn(c_uint) -> *const c_char,
    my_printf_error: unsafe extern "C" fn(c_uint, *const c_char, c_ulong, ...),
    my_message_sql: unsafe extern "C" fn(c_uint, *const c_char, c_ulong),
    error_handler_hook: &'static AtomicPtr<c_void>,
    my_thread_init: unsafe extern "C" fn() -> c_char,
    my_thread_end: unsafe extern "C" fn(),
    sql_service_handler: &'static Service,
    // The server reads these without a lock, one whole variable at a time.
    opt_readonly: &'static AtomicU8,
    read_only: &'static AtomicU8,
    wsrep_cluster_status: &'static AtomicPtr<c_char>,
    sp_automatic_privileges: &'static AtomicU8,
    // The first byte of a C string, which never changes once plugins are loaded.
    server_version: &'static AtomicU8,
    // The first byte of an array of `StatusVariable`.
    status_vars: &'static AtomicU8,
    global_query_id: &'static AtomicU64,
    global_thread_id: &'static AtomicU64,
    event_scheduler = "_ZN6Events19opt_event_schedulerE": &'static AtomicU64,
    uuid_value: &'static AtomicU64,
    abort_loop: &'static AtomicU8,
    opt_userstat_running: &'static AtomicU8,
    mysqld_server_started: &'static AtomicI32,
}

/// The function that decides whether an equality can be dropped. Only the extent of its code is used.
pub(crate) const TEST_IF_REF: &str = "_Z11test_if_refP4ItemP10Item_fieldS0_";

// These three are looked up one by one, since they serve the runs of the server that load no provider.
/// A function that takes and gives nothing, and stops InnoDB's purge.
pub(crate) const PREPARE_SHUTDOWN: &str = "_Z15ha_pre_shutdownv";
/// The parser gives this builder each name that it does not know.
pub(crate) const FALLBACK_BUILDER: &str = "_ZN14Create_sp_func11s_singletonE";
pub(crate) const FIND_BUILDER: &str = "_ZNK21Native_functions_hash4findEP3THDRK25st_mysql_const_lex_string";

static SYMBOLS: OnceLock<Symbols> = OnceLock::new();

pub(crate) fn symbols() -> &'static Symbols {
    SYMBOLS.get().expect("the provider is loaded first")
}

pub(crate) fn is_loaded() -> bool {
    SYMBOLS.get().is_some()
}

pub(crate) fn address(name: &str) -> Result<Opaque, String> {
    let symbol = CString::new(name).expect("a name has no NUL");
    // SAFETY: the name is a C string.
    let found = unsafe { libc::dlsym(libc::RTLD_DEFAULT, symbol.as_ptr()) };
    if found.is_null() { Err(format!("it does not export `{name}`; use MariaDB 10.11")) } else { Ok(found) }
}
