//! Makes the bindings for the server that `PG_CONFIG` names, or else for the one that `pg_config` describes.

use std::env;
use std::path::Path;
use std::process::Command;

const HEADERS: &str = "postgres.h fmgr.h miscadmin.h access/rmgr.h access/xact.h access/xlog.h access/xloginsert.h \
    access/xlogrecovery.h catalog/pg_control.h executor/executor.h libpq/auth.h libpq/libpq.h libpq/pqformat.h \
    postmaster/bgworker.h postmaster/postmaster.h storage/buf_internals.h storage/pg_shmem.h storage/pmsignal.h storage/checksum.h \
    access/heapam.h access/relation.h catalog/pg_database.h utils/guc_tables.h \
    access/genam.h catalog/partition.h catalog/pg_namespace.h utils/fmgroids.h \
    pgstat.h utils/pgstat_internal.h utils/lsyscache.h access/tableam.h utils/timeout.h \
    commands/dbcommands_xlog.h commands/defrem.h catalog/namespace.h catalog/pg_inherits.h access/heapam_xlog.h \
    access/hash_xlog.h storage/ipc.h storage/lwlock.h storage/proc.h storage/shmem.h tcop/utility.h utils/acl.h \
    utils/builtins.h access/xlog_internal.h tcop/pquery.h utils/snapmgr.h \
    utils/inval.h utils/syscache.h utils/rel.h utils/guc.h catalog/storage.h catalog/objectaccess.h catalog/pg_database_d.h \
    catalog/pg_tablespace_d.h optimizer/planner.h nodes/nodeFuncs.h parser/analyze.h commands/tablecmds.h";

/// Everything of the server's that the library uses.
const ITEMS: &str = "PG_VERSION_NUM FUNC_MAX_ARGS INDEX_MAX_KEYS NAMEDATALEN FMGR_ABI_EXTRA XLOG_BLCKSZ Pg_magic_struct \
    Pg_finfo_record FunctionCallInfoBaseData cstring_to_text_with_len text_to_cstring \
    process_shared_preload_libraries_in_progress IsPostmasterEnvironment IsUnderPostmaster MyBackendType \
    CritSectionCount proc_exit_inprogress InterruptPending ProcessInterrupts MyProc ProcGlobal GetSessionUserId superuser_arg get_role_oid \
    LOG ERROR FATAL PANIC errstart errcode errmsg_internal errfinish emit_log_hook before_shmem_exit on_shmem_exit \
    AlterSystemStmt AlterTableStmt AlterTableCmd CreateStmt CreateSeqStmt CreateTableAsStmt ExplainStmt Query RELPERSISTENCE_.* \
    copyObjectImpl defGetString makeString NOTICE ObjectAccessPostCreate RelationRelationId RelationIdGetRelation RelationClose \
    RELKIND_RELATION RELKIND_SEQUENCE ControlFileData XLOG_DBASE_CREATE_FILE_COPY XLOG_DBASE_DROP XLOG_END_OF_RECOVERY InterruptHoldoffCount ShmemAddrIsValid \
    XLOG_HEAP_OPMASK XLOG_HEAP_LOCK XLOG_HEAP2_LOCK_UPDATED XLH_LOCK_ALL_FROZEN_CLEARED xl_heap_lock xl_heap_lock_updated \
    XLOG_HASH_(DELETE|MOVE_PAGE_CONTENTS|SQUEEZE_PAGE) xl_hash_(delete|move_page_contents|squeeze_page) reachedConsistency \
    BLCKSZ BM_PERMANENT RELSEG_SIZE DataChecksumsEnabled pg_checksum_page PageHeaderData XLR_INFO_MASK error_context_stack BufferBlocks BufferDescriptors NBuffers huge_pages HugePagesType \
    BuiltinTrancheIds LWLockWaitForVar ShmemInitStruct shmem_startup_hook XLOGShmemSize XLOGbuffers wal_segment_size \
    wal_level WalLevel GetXLogInsertRecPtr GetFlushRecPtr GetXLogReplayRecPtr RecoveryInProgress XLogFlush \
    GetRedoRecPtr wal_keep_size_mb XLogSetAsyncXactLSN XLogBeginInsert XLogRegisterData XLogInsert RmgrIds XLOG_NOOP \
    XactLastCommitEnd synchronous_commit SyncCommitLevel GetTopTransactionIdIfAny CommandCounterIncrement \
    GetCurrentCommandId IsTransactionState IsTransactionBlock XactIsoLevel XACT_REPEATABLE_READ RegisterXactCallback \
    GetConfigOption PqCommMethods pq_putemptymessage ClientAuthentication_hook STATUS_OK \
    DefineCustomBoolVariable SetConfigOption \
    DefineCustomStringVariable GUC_NO_SHOW_ALL GUC_SUPERUSER_ONLY GUC_DISALLOW_IN_FILE config_generic palloc0 pfree \
    SearchSysCache[12] ReleaseSysCache FormData_pg_database try_relation_open relation_close AccessShareLock \
    systable_(beginscan|getnext|endscan) ScanKeyInit BTEqualStrategyNumber F_OIDEQ F_NAMEEQ relation_open RelationGetIndexList list_free \
    (Namespace|Inherits|Index|Attribute)RelationId RangeTblEntry RELKIND_VIEW get_default_partition_oid get_partition_parent \
    (ClassOid|ClassNameNsp|NamespaceName|InheritsParent|InheritsRelidSeqno|IndexRelid|AttributeRelidName)IndexId \
    Anum_pg_(class|namespace|inherits|index|attribute)_.* FormData_pg_(class|namespace|index|attribute) RELKIND_MATVIEW TransactionIdIsCurrentTransactionId \
    GetLatestSnapshot RegisterSnapshot UnregisterSnapshot GetHeapamTableAmRoutine ScanOptions HeapScanDescData \
    heap_beginscan heap_setscanlimits heap_getnext heap_endscan HEAP_NATTS_MASK HEAP_HASNULL HEAP_XMIN_FROZEN \
    max_worker_processes RegisterBackgroundWorker BackgroundWorkerUnblockSignals BGWORKER_SHMEM_ACCESS BGW_NEVER_RESTART \
    ProcessUtility_hook standard_ProcessUtility TransactionStmt CreatedbStmt DefElem ExecutorEnd_hook standard_ExecutorEnd \
    MyProcPort RmgrTable ParseCommitRecord XLOG_XACT_OPMASK XLOG_XACT_COMMIT XLOG_XACT_COMMIT_PREPARED \
    ActivePortal TargetEntry GetActiveSnapshot XidInMVCCSnapshot InvalidateCatalogSnapshot ThereAreNoPriorRegisteredSnapshots \
    CacheRegisterSyscacheCallback SysCacheIdentifier GetSysCacheHashValue AcceptInvalidationMessages \
    GetTransactionSnapshot fmgr_info CreateStandaloneExprContext ReturnSetInfo GetAttributeByNum \
    PreCommit_on_commit_actions MyXactFlags XACT_FLAGS_ACCESSEDTEMPNAMESPACE get_rel_persistence \
    HoldingBufferPinThatDelaysRecovery ProcDiePending WaitEventClient GetPortalByName PortalDrop MaxBackends CheckPostmasterSignal SendPostmasterSignal \
    AlterRoleStmt DropRoleStmt RenameStmt defGetBoolean get_rolespec_name GetRecoveryPauseState SetRecoveryPause \
    MaxConnections PG_WAIT_LOCK LockTagType ShareUpdateExclusiveLock \
    HotStandbyActive STATUS_EOF ClientAuthInProgress WaitEventIO FlushDatabaseBuffers \
    VirtualXactLockTableInsert VirtualXactLockTableCleanup FirstSnapshotSet \
    object_access_hook DatabaseRelationId GetUserId PROC_IS_AUTOVACUUM MainLWLockArray LWLockAcquire LWLockRelease \
    ExecutorStart_hook standard_ExecutorStart ModifyTable EXEC_FLAG_EXPLAIN_ONLY GetCommandLogLevel get_func_name \
    pgstat_track_counts pgstat_get_xact_stack_level GetHeapamTableAmRoutine IsSubTransaction IsInTransactionBlock GetTopTransactionId \
    post_parse_analyze_hook planner_hook standard_planner PlanInvalItem lappend check_functions_in_node (query|expression)_tree_walker(_impl)? \
    debug_query_string disable_timeout QueryCancelPending \
    ActiveSnapshotSet func_volatile RangeVarGetRelidExtended RVROption find_all_inheritors get_rel_relkind \
    RelationGetNumberOfBlocksInFork DiscardStmt CopyStmt NoLock RowExclusiveLock RELKIND_FOREIGN_TABLE RELKIND_PARTITIONED_TABLE \
    FirstNormalObjectId DefineCustomIntVariable IsTransactionOrTransactionBlock smgrGetPendingDeletes \
    ParseAbortRecord XLOG_XACT_ABORT XLOG_XACT_ABORT_PREPARED DEFAULTTABLESPACE_OID";

/// Since PostgreSQL 16 the walkers of trees are macros, around functions with a longer name.
#[derive(Debug)]
struct WalkerNames;

impl bindgen::callbacks::ParseCallbacks for WalkerNames {
    fn item_name(&self, item: bindgen::callbacks::ItemInfo) -> Option<String> {
        item.name.strip_suffix("_impl").filter(|name| name.ends_with("_tree_walker")).map(String::from)
    }
}

fn main() {
    println!("cargo::rerun-if-env-changed=PG_CONFIG");
    let pg_config = env::var("PG_CONFIG").unwrap_or_else(|_| "pg_config".into());
    let answer = Command::new(&pg_config).arg("--includedir-server").output().map(|it| it.stdout);
    let folder = String::from_utf8(answer.unwrap_or_default()).expect("the path is text");
    let folder = folder.trim();
    assert!(
        Path::new(folder).join("postgres.h").exists(),
        "`{pg_config}` knows no server headers: run `scripts/packages postgres`, or set PG_CONFIG"
    );
    println!("cargo::rerun-if-changed={folder}/pg_config.h");

    let out = env::var("OUT_DIR").expect("cargo sets it");
    // A server that was built on an older C library names a header that newer ones have dropped.
    std::fs::write(format!("{out}/xlocale.h"), "#include <locale.h>\n").expect("the folder is writable");
    let includes: String = HEADERS.split_whitespace().map(|name| format!("#include \"{name}\"\n")).collect();
    bindgen::builder()
        .header_contents("all.h", &includes)
        .clang_args([format!("-I{folder}"), format!("-I{folder}/.."), format!("-I{out}")])
        // PostgreSQL 16 has renamed this field.
        .clang_arg("-Dxnodes=xlocators")
        .allowlist_item(ITEMS.split_whitespace().collect::<Vec<_>>().join("|"))
        .parse_callbacks(Box::new(WalkerNames))
        .prepend_enum_name(false)
        .generate_comments(false)
        .layout_tests(false)
        .generate()
        .expect("the server's headers parse")
        .write_to_file(format!("{out}/bindings.rs"))
        .expect("the folder is writable");
}
