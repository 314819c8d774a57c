//! The server's virtual methods that this library calls or replaces. Each has its type, for which its mangled name vouches.

use std::ffi::{c_char, c_int, c_uint, c_ulong};

use crate::sys::abi::{Buffer, Opaque};
use crate::sys::vtable::Method;

/// A method that takes no argument.
pub(crate) type Ask<T> = unsafe extern "C" fn(Opaque) -> T;
/// One that takes a thread, and gives true for an error.
pub(crate) type RunStatement = unsafe extern "C" fn(Opaque, Opaque) -> bool;
/// It takes the place of a write set in the log, its events, and room for an error.
pub(crate) type ApplyEvents = unsafe extern "C" fn(Opaque, Opaque, *const Buffer, Opaque) -> c_int;
pub(crate) type CleanUpPrepared = unsafe extern "C" fn(Opaque, bool) -> bool;
pub(crate) type RunInstruction = unsafe extern "C" fn(Opaque, Opaque, *mut c_uint) -> c_int;
pub(crate) type IndexFlags = unsafe extern "C" fn(Opaque, c_uint, c_uint, bool) -> c_ulong;
pub(crate) type HasRanges = unsafe extern "C" fn(Opaque, c_uint, c_uint) -> bool;
/// It gives a `bool` in early releases, and an `enum` in later ones.
pub(crate) type CanScan = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> u8;
/// The server's `handle_table`, which adds the tables that a write or a `DEFAULT()` needs besides. It gives true for an error.
pub(crate) type AddTables = unsafe extern "C" fn(Opaque, Opaque, Opaque, Opaque, Opaque) -> bool;
pub(crate) type SendRow = unsafe extern "C" fn(Opaque, Opaque) -> c_int;
pub(crate) type Save = unsafe extern "C" fn(Opaque, Opaque, bool) -> c_int;
/// The two words after the expression are a pointer to a method. It returns true to end the walk.
pub(crate) type Walk = unsafe extern "C" fn(Opaque, usize, usize, bool, Opaque) -> bool;
/// The server's `check_vcol_func_processor`, which it calls for each part of an expression in a table's definition.
pub(crate) type Check = unsafe extern "C" fn(Opaque, Opaque) -> bool;
/// The server's `fix_fields`, which resolves an expression, and gives true for an error.
pub(crate) type Resolve = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> bool;
/// The server's `add_key_fields` of a condition.
pub(crate) type AddKeys = unsafe extern "C" fn(Opaque, Opaque, Opaque, Opaque, u64, Opaque);
/// The server's `get_mm_tree`, which gives the ranges that meet a condition.
pub(crate) type Narrow = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> Opaque;
/// The server's `can_optimize_range`. It gives a `bool` in early releases, and an `enum` in later ones.
pub(crate) type CanSearch = unsafe extern "C" fn(Opaque, Opaque, Opaque, bool) -> u8;
/// The server's `get_mm_leaf`, which gives the interval in which a column meets a comparison, or null for all of its values.
pub(crate) type Interval = unsafe extern "C" fn(Opaque, Opaque, Opaque, Opaque, c_uint, Opaque) -> Opaque;
/// The server's `make_quick`, which lists the ranges that a plan reads.
pub(crate) type ListRanges = unsafe extern "C" fn(Opaque, Opaque, bool, Opaque) -> Opaque;
/// The server's `multi_range_read_info_const`.
pub(crate) type Estimate =
    unsafe extern "C" fn(Opaque, c_uint, Opaque, Opaque, c_uint, Opaque, Opaque, Opaque) -> u64;
/// The server's `val_str`, which takes a buffer and gives a text, or null for `NULL`.
pub(crate) type AsText = unsafe extern "C" fn(Opaque, Opaque) -> Opaque;
/// The server's `handler::index_read_map`.
pub(crate) type ReadByKey = unsafe extern "C" fn(Opaque, Opaque, Opaque, c_ulong, c_int) -> c_int;
/// The server's `handler::create`.
pub(crate) type Create = unsafe extern "C" fn(Opaque, *const c_char, Opaque, Opaque) -> c_int;
/// It takes the status, the number of warnings and of rows, the insert ID and a message.
pub(crate) type SendOk = unsafe extern "C" fn(Opaque, c_uint, c_uint, u64, u64, *const c_char) -> bool;
/// It takes the status and the number of warnings, and ends a result.
pub(crate) type SendEnd = unsafe extern "C" fn(Opaque, c_uint, c_uint) -> bool;
/// It takes the session and the prefix of the variable's name, and gives the text of its value.
pub(crate) type GlobalValue = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> *const c_char;

// Answers.
pub(crate) const GLOBAL_GTID: Method<GlobalValue> = Method::new(
    "Sys_var_gtid_binlog_pos",
    "_ZNK23Sys_var_gtid_binlog_pos16global_value_ptrEP3THDPK25st_mysql_const_lex_string",
);
pub(crate) const SEND_OK: Method<SendOk> = Method::new("Protocol_text", "_ZN8Protocol7send_okEjjyyPKc");
pub(crate) const SEND_END: Method<SendEnd> = Method::new("Protocol_text", "_ZN8Protocol8send_eofEjj");

// Statements.
pub(crate) const RUN_CREATION: Method<RunStatement> =
    Method::new("Sql_cmd_create_table", "_ZN25Sql_cmd_create_table_like7executeEP3THD");
pub(crate) const CLEAN_UP_PREPARED: Method<CleanUpPrepared> =
    Method::new("Prepared_statement", "_ZN18Prepared_statement12cleanup_stmtEb");
pub(crate) const ADD_TABLES: Method<AddTables> = Method::new(
    "DML_prelocking_strategy",
    "_ZN23DML_prelocking_strategy12handle_tableEP3THDP17Query_tables_listP10TABLE_LISTPb",
);
pub(crate) const RESOLVE_UPDATE: Method<RunStatement> =
    Method::new("Multiupdate_prelocking_strategy", "_ZN31Multiupdate_prelocking_strategy10handle_endEP3THD");
pub(crate) const SEND_ROW: Method<SendRow> =
    Method::new("select_send", "_ZN11select_send9send_dataER4ListI4ItemE");
pub(crate) const END_RESULT: Method<Ask<bool>> = Method::new("select_send", "_ZN11select_send8send_eofEv");

// The instructions of stored programs.
pub(crate) const RUN_INSTRUCTION: Method<RunInstruction> =
    Method::new("sp_instr_stmt", "_ZN13sp_instr_stmt7executeEP3THDPj");
pub(crate) const LEARN_ROW_TYPE: Method<RunInstruction> =
    Method::new("sp_instr_cursor_copy_struct", "_ZN27sp_instr_cursor_copy_struct7executeEP3THDPj");
pub(crate) const RESUME_AFTER_ROW_TYPE: Method<Ask<c_uint>> =
    Method::new("sp_instr_cursor_copy_struct", "_ZNK8sp_instr13get_cont_destEv");

// Expressions.
pub(crate) const SAVE_IN_FIELD: Method<Save> = Method::new("Item", "_ZN4Item13save_in_fieldEP5Fieldb");
pub(crate) const WALK: Method<Walk> = Method::new("Item_cond_and", "_ZN9Item_cond4walkEM4ItemFbPvEbS1_");
pub(crate) const CLEAN_UP_CALL: Method<Ask<()>> = Method::new("Item_func_sp", "_ZN12Item_func_sp7cleanupEv");
pub(crate) const IS_EXPENSIVE: Method<Ask<bool>> =
    Method::new("Item_func_sp", "_ZN12Item_func_sp12is_expensiveEv");
pub(crate) const IS_CONSTANT: Method<Ask<bool>> = Method::new("Item_ref", "_ZNK8Item_ref10const_itemEv");
pub(crate) const TYPE_OF: Method<Ask<Opaque>> = Method::new("Item_float", "_ZNK10Item_float12type_handlerEv");
pub(crate) const VALUE_AS_DOUBLE: Method<Ask<f64>> =
    Method::new("Item_cache_int", "_ZN14Item_cache_int8val_realEv");
pub(crate) const KEPT_AS_INTEGER: Method<Ask<i64>> =
    Method::new("Item_cache_int", "_ZN14Item_cache_int7val_intEv");
pub(crate) const KEPT_AS_TEXT: Method<AsText> =
    Method::new("Item_cache_int", "_ZN14Item_cache_int7val_strEP6String");
pub(crate) const COLUMN_OF: Method<Ask<Opaque>> =
    Method::new("Item_ref", "_ZN8Item_ref19get_tmp_table_fieldEv");
pub(crate) const RUN_SUBQUERY: Method<Ask<bool>> =
    Method::new("Item_subselect", "_ZN14Item_subselect4execEv");
pub(crate) const NEXT_VALUE: Method<Ask<i64>> =
    Method::new("Item_func_nextval", "_ZN17Item_func_nextval7val_intEv");
pub(crate) const SET_VALUE: Method<Ask<i64>> =
    Method::new("Item_func_setval", "_ZN16Item_func_setval7val_intEv");
pub(crate) const CHECK_IN_DEFINITION: Method<Check> =
    Method::new("Item_func_nextval", "_ZN17Item_func_nextval25check_vcol_func_processorEPv");
pub(crate) const RESOLVE_EXTREME: Method<Resolve> =
    Method::new("Item_sum_min", "_ZN16Item_sum_min_max10fix_fieldsEP3THDPP4Item");
pub(crate) const KIND_OF_AGGREGATE: Method<Ask<c_int>> =
    Method::new("Item_sum_min", "_ZNK12Item_sum_min8sum_funcEv");
pub(crate) const ADD_KEYS_OF_BETWEEN: Method<AddKeys> = Method::new(
    "Item_func_between",
    "_ZN17Item_func_between14add_key_fieldsEP4JOINPP9KEY_FIELDPjyPP14SARGABLE_PARAM",
);
pub(crate) const ADD_KEYS_OF_CONDITION: Method<AddKeys> =
    Method::new("Item_cond_or", "_ZN9Item_cond14add_key_fieldsEP4JOINPP9KEY_FIELDPjyPP14SARGABLE_PARAM");
pub(crate) const RANGES_OF_EQUALITY: Method<Narrow> =
    Method::new("Item_equal", "_ZN10Item_equal11get_mm_treeEP15RANGE_OPT_PARAMPP4Item");

// Columns.
pub(crate) const IS_BINARY: Method<Ask<bool>> = Method::new("Field", "_ZNK5Field6binaryEv");
pub(crate) const IS_TEXT_BINARY: Method<Ask<bool>> = Method::new("Field_string", "_ZNK9Field_str6binaryEv");
pub(crate) const COLLATION_OF: Method<Ask<Opaque>> = Method::new("Field_long", "_ZNK9Field_num7charsetEv");
pub(crate) const PACKED_LENGTH: Method<Ask<u32>> = Method::new("Field", "_ZNK5Field11pack_lengthEv");
pub(crate) const DECIMALS: Method<Ask<u16>> = Method::new("Field_long", "_ZNK9Field_num8decimalsEv");
pub(crate) const CAN_LOOK_UP: Method<CanScan> =
    Method::new("Field", "_ZNK5Field24can_optimize_keypart_refEPK14Item_bool_funcPK4Item");
pub(crate) const HAS_RANGES: Method<HasRanges> = Method::new("Field", "_ZNK5Field14optimize_rangeEjj");
pub(crate) const CAN_SEARCH: Method<CanSearch> =
    Method::new("Field", "_ZNK5Field18can_optimize_rangeEPK14Item_bool_funcPK4Itemb");
pub(crate) const CAN_SCAN_LOOSELY: Method<CanScan> =
    Method::new("Field_enum", "_ZNK10Field_enum26can_optimize_group_min_maxEPK14Item_bool_funcPK4Item");
pub(crate) const INTERVAL_OF_CHARS: Method<Interval> = Method::new(
    "Field_string",
    "_ZN9Field_str11get_mm_leafEP15RANGE_OPT_PARAMP8KEY_PARTPK14Item_bool_func20scalar_comparison_opP4Item",
);
pub(crate) const INTERVAL_OF_BITS: Method<Interval> = Method::new(
    "Field_bit",
    "_ZN9Field_bit11get_mm_leafEP15RANGE_OPT_PARAMP8KEY_PARTPK14Item_bool_func20scalar_comparison_opP4Item",
);

// Appliers.
pub(crate) const APPLY_EVENTS: Method<ApplyEvents> = Method::new(
    "Wsrep_applier_service",
    "_ZN21Wsrep_applier_service15apply_write_setERKN5wsrep7ws_metaERKNS0_12const_bufferERNS0_14mutable_bufferE",
);

// Plans.
pub(crate) const LIST_RANGES: Method<ListRanges> =
    Method::new("TRP_RANGE", "_ZN9TRP_RANGE10make_quickEP5PARAMbP11st_mem_root");
pub(crate) const LIST_LOOSE_RANGES: Method<ListRanges> =
    Method::new("TRP_GROUP_MIN_MAX", "_ZN17TRP_GROUP_MIN_MAX10make_quickEP5PARAMbP11st_mem_root");
pub(crate) const SEARCH_FOR_SUBQUERY: Method<Ask<c_int>> =
    Method::new("subselect_indexsubquery_engine", "_ZN30subselect_indexsubquery_engine4execEv");
pub(crate) const SEARCH_COPY: Method<Ask<c_int>> =
    Method::new("subselect_partial_match_engine", "_ZN30subselect_partial_match_engine4execEv");
pub(crate) const STORE_KEY: Method<Ask<c_int>> =
    Method::new("store_key_item", "_ZN14store_key_item10copy_innerEv");

// The handlers of all engines.
pub(crate) const CREATE_TABLE: Method<Create> =
    Method::new("ha_maria", "_ZN8ha_maria6createEPKcP5TABLEP14HA_CREATE_INFO");
pub(crate) const READ_BY_KEY: Method<ReadByKey> =
    Method::new("ha_maria", "_ZN8ha_maria14index_read_mapEPhPKhm16ha_rkey_function");
pub(crate) const INDEX_FLAGS: Method<IndexFlags> = Method::new("ha_maria", "_ZNK8ha_maria11index_flagsEjjb");
pub(crate) const RELEASE_TABLE: Method<Ask<()>> = Method::new("handler", "_ZN7handler10unbind_psiEv");
pub(crate) const ESTIMATE_RANGES: Method<Estimate> = Method::new(
    "handler",
    "_ZN7handler27multi_range_read_info_constEjP15st_range_seq_ifPvjPjS3_P13Cost_estimate",
);
