//! The server's settings: those that the promises rest on, and those that an operator may change.

use std::fmt::Write;
use std::path::Path;

use synod_config::{Config, Descriptors};

use crate::programs::LIBRARY;

/// A variable that `SET GLOBAL` can change, and that must keep one value.
pub struct Required {
    /// The variable.
    pub name: &'static str,
    /// Its value, as `SELECT` shows it.
    pub value: &'static str,
    /// What another value would do.
    pub why: &'static str,
}

const BYPASS: &str = "writes could then bypass the log";
const STALE: &str = "reads could then miss acknowledged commits";
const DIVERGE: &str = "members could then differ without anyone noticing";
const DURABLE: &str = "the log could then be trimmed beyond what a power cut leaves";
const FOLDER: &str = "a rebuild must find all of the rows in the store's folder";
const STARTING: &str = "Synod's own statements at the start would then fail; set it in each session";
const OWN: &str = "Synod sets it from the member's configuration";

const fn required(name: &'static str, value: &'static str, why: &'static str) -> Required {
    Required { name, value, why }
}

/// The server starts with these, and the provider puts back any that changes.
pub const REQUIRED: [Required; 20] = [
    required("wsrep_on", "1", BYPASS),
    required("wsrep_mode", "STRICT_REPLICATION,DISALLOW_LOCAL_GTID", BYPASS),
    required("wsrep_osu_method", "TOI", BYPASS),
    // Writes wait too, because one that changes no row, or fails on a key, is a read. So does `SHOW`.
    required("wsrep_sync_wait", "15", STALE),
    required("wsrep_dirty_reads", "0", STALE),
    required(
        "query_cache_size",
        "0",
        "the cache takes snapshots that may show a commit without an earlier one",
    ),
    required("wsrep_retry_autocommit", "0", "a retry would commit under an ID that the client was not told"),
    required("wsrep_ignore_apply_errors", "0", DIVERGE),
    required("wsrep_auto_increment_control", "0", OWN),
    required("wsrep_certify_nonpk", "1", DIVERGE),
    required("wsrep_slave_fk_checks", "1", DIVERGE),
    required("binlog_format", "ROW", DIVERGE),
    // With less, a `REPLACE` that leaves columns out resets them on the primary, and keeps them on the replicas.
    required("binlog_row_image", "FULL", DIVERGE),
    // It also gives `synod tail` the names of the columns, for about 76 bytes a payment.
    required("binlog_row_metadata", "FULL", "replicas could then not check the rows that they change"),
    required("log_bin_compress", "0", "write sets could then not be checked, and would be refused"),
    required("binlog_checksum", "CRC32", "binlog readers take it for a description of their stream"),
    required("slave_exec_mode", "STRICT", DIVERGE),
    required("slave_run_triggers_for_rbr", "NO", DIVERGE),
    required(
        "innodb_file_per_table",
        "1",
        "members compare a new table's definition only if it has a file of rows",
    ),
    required("innodb_undo_log_truncate", "0", "InnoDB keeps the position in its undo logs"),
];

/// Options that an operator's file must not name. One that ends in `_` stands for all that start so.
const FORBIDDEN: [(&str, &str); 29] = [
    ("wsrep_", "Synod is the server's wsrep provider"),
    ("grant_tables", BYPASS),
    ("log_bin", "the server's own binlog would take over the commit order"),
    ("binlog_do_db", BYPASS),
    ("binlog_ignore_db", BYPASS),
    ("replicate_", DIVERGE),
    ("slave_skip_errors", DIVERGE),
    (
        "max_statement_time",
        "it would stop a replica in the middle of a schema change; set it in each session",
    ),
    ("innodb_force_recovery", DIVERGE),
    ("innodb_read_only", "a member must be able to apply the log"),
    ("innodb_autoinc_lock_mode", "appliers that run side by side could then deadlock"),
    ("debug_no_sync", DURABLE),
    ("sync_frm", DURABLE),
    ("aria_sync_log_dir", DURABLE),
    ("datadir", FOLDER),
    ("innodb_data_home_dir", FOLDER),
    ("innodb_log_group_home_dir", FOLDER),
    ("innodb_undo_directory", FOLDER),
    ("aria_log_dir_path", FOLDER),
    ("thread_handling", "a commit keeps its thread while it waits for the log"),
    ("read_only", "it follows the member's role"),
    ("temp_pool", "two of Synod's own sessions could then crash the server"),
    ("init_file", OWN),
    ("plugin_dir", OWN),
    ("name_resolve", OWN),
    ("networking", OWN),
    ("bind_address", OWN),
    ("port", OWN),
    ("socket", OWN),
];

/// Options that break a promise with some values, and the others. The server also takes a number, or a value's beginning.
const ALLOWED_VALUES: [(&str, &[&str], &str); 7] = [
    ("autocommit", &["", "1", "on", "true"], STARTING),
    ("sql_safe_updates", &["0", "off", "false"], STARTING),
    ("innodb_force_primary_key", &["0", "off", "false"], "Synod's checks at the start could then not run"),
    ("innodb_fast_shutdown", &["", "0", "1", "3"], "Synod's checks at the start would then fail; use 0 or 1"),
    ("secure_timestamp", &["no", "super"], "an applier would then use its own clock; use NO or SUPER"),
    (
        "transaction_isolation",
        &["read_committed", "repeatable_read", "serializable"],
        "reads could then show rows that are not chosen; use READ-COMMITTED, REPEATABLE-READ or SERIALIZABLE",
    ),
    (
        "innodb_flush_method",
        &["fsync", "o_dsync", "o_direct", "o_direct_no_fsync"],
        "the log could then be trimmed beyond what a power cut leaves; use fsync, O_DSYNC, O_DIRECT or O_DIRECT_NO_FSYNC",
    ),
];

/// The wsrep options that are the operator's to choose.
const HARMLESS: [&str; 3] = ["wsrep_slave_threads", "wsrep_debug", "wsrep_log_conflicts"];

/// Why an option, written as `name` or `name=value`, is refused. The server also takes a name's beginning for the
/// whole, so this does too.
pub(crate) fn objection(option: &str) -> Option<&'static str> {
    let normal = option.to_lowercase().replace('-', "_");
    let (mut name, mut value) = normal.split_once('=').unwrap_or((&normal, ""));
    let modifiers = ["loose_", "maximum_", "autoset_", "skip_", "disable_", "enable_"];
    while let Some(rest) = modifiers.iter().find_map(|modifier| name.strip_prefix(modifier)) {
        // After these the server takes 0 or 1, whatever value is given.
        if ["skip_", "disable_", "enable_"].iter().any(|modifier| name.starts_with(modifier)) {
            value = if name.starts_with("enable_") == (value == "0") { "0" } else { "1" };
        }
        name = rest;
    }
    let names = |known: &str| known.starts_with(name) || (known.ends_with('_') && name.starts_with(known));
    if let Some(it) = REQUIRED.iter().find(|it| names(it.name)) {
        let is_the_same = normal == format!("{}={}", it.name, it.value.to_lowercase());
        return (!is_the_same).then_some(it.why);
    }
    if names("innodb_lock_wait_timeout") && !value.parse::<u64>().is_ok_and(|seconds| seconds > 0) {
        return Some("an applier could then fail at any locked row; use a plain number above 0");
    }
    if names("sql_mode") && value.contains("empty_string_is_null") {
        return Some(STARTING);
    }
    let by_value =
        ALLOWED_VALUES.iter().find(|(known, allowed, _)| names(known) && !allowed.contains(&value));
    let by_name = FORBIDDEN.iter().find(|(known, _)| names(known) && !HARMLESS.contains(&name));
    by_value.map(|&(.., why)| why).or(by_name.map(|&(_, why)| why))
}

/// How many connections the server takes beside its sessions, for the clients that have not logged in yet.
pub fn room_for_logins() -> usize {
    Descriptors::of_this_process().logins.min(8192)
}

/// The server's option file, for a store whose folder is `dir`.
pub(crate) fn option_file(config: &Config, dir: &Path, owner: &str) -> String {
    let store = &config.store;
    let path =
        |path: &Path| format!("\"{}\"", path.display().to_string().replace('\\', r"\\").replace('"', "\\\""));
    let mut text = String::from(
        "# Written at each start. Put your own settings in `mariadb.options_file`.\n[mariadbd]\n",
    );
    let mut set = |name: &str, value: &dyn std::fmt::Display| {
        writeln!(text, "{name} = {value}").expect("writing to a string cannot fail");
    };

    REQUIRED.iter().for_each(|it| set(it.name, &it.value));
    set("maximum_wsrep_retry_autocommit", &0);
    set("wsrep_provider", &path(&dir.join("plugins").join(LIBRARY)));
    set("wsrep_cluster_address", &"gcomm://synod");
    set("wsrep_node_address", &"127.0.0.1");
    set("innodb_autoinc_lock_mode", &2);
    // The provider's own sessions all have connection ID 0. Without this the server names an internal temporary table
    // by that ID, and crashes when two of them make one at once.
    set("temp_pool", &1);
    set("read_only", &1);
    set("user", &owner);
    set("datadir", &path(&synod_runtime::engine_folder(config)));
    set("plugin_dir", &path(&dir.join("plugins")));
    set("tmpdir", &path(&dir.join("tmp")));
    set("pid_file", &path(&dir.join("tmp/mariadbd.pid")));
    // This is relative to the data directory, because a socket's whole path may have only 107 bytes.
    set("socket", &"../mariadb.sock");
    set("bind_address", &store.sql.ip());
    set("port", &store.sql.port());
    // With this, `localhost` means the socket file alone, so the owner's account hides no configured one.
    set("skip_name_resolve", &1);
    if let Some(tls) = &config.tls {
        set("ssl_cert", &path(&tls.cert));
        set("ssl_key", &path(&tls.key));
        set("require_secure_transport", &u8::from(store.require_tls));
    }

    // The rest are defaults. The log makes a commit durable, so InnoDB need not wait for its own disk.
    set("innodb_flush_log_at_trx_commit", &0);
    // A larger buffer collects a whole second of redo, and writing that at once holds up the log's syncs on the same disk.
    set("innodb_log_buffer_size", &(2 << 20));
    set("innodb_buffer_pool_size", &store.memory.max(32 << 20));
    // When InnoDB frees many pages at once, it takes most of those that it reads next for hot ones, and a scan evicts the
    // real ones. Comparing members is such a scan.
    set("innodb_lru_scan_depth", &100);
    // Without native asynchronous I/O, these say how many pages are written or read ahead at once.
    set("innodb_write_io_threads", &store.thread_count().clamp(4, 16));
    set("innodb_read_io_threads", &store.thread_count().clamp(4, 16));
    set("innodb_log_file_size", &(store.memory / 4).clamp(16 << 20, 8 << 30));
    // A long `ALTER TABLE` occupies one applier.
    // A payment with foreign keys takes an applier about 70 µs, so four could not apply 60,000 a second.
    set("wsrep_slave_threads", &store.thread_count().clamp(2, 8));
    // Such a change fails if more than this is written to its table meanwhile. It is collected on disk.
    set("innodb_online_alter_log_max_size", &store.memory.max(1 << 30));
    // Nothing needs a statement's text beside its rows, and it may hold a key, as `AES_ENCRYPT` does.
    set("binlog_annotate_row_events", &0);
    set("log_bin_trust_function_creators", &1);
    // The provider counts the sessions.
    set("max_connections", &store.max_connections.saturating_add(room_for_logins()).min(100_000));
    set("back_log", &4096);
    // All clients come from the router's address, which must never be blocked for the faults of some.
    set("max_connect_errors", &u32::MAX);
    set("max_allowed_packet", &(64 << 20));
    set("idle_transaction_timeout", &store.idle_transaction_timeout.as_secs().max(1));
    set("character_set_server", &"utf8mb4");
    set("key_buffer_size", &(1 << 20));
    set("aria_pagecache_buffer_size", &(store.memory / 8).clamp(8 << 20, 128 << 20));
    set("log_warnings", &1);
    // An account with the `FILE` privilege could otherwise read this member's key, and those of other clusters.
    set("secure_file_priv", &path(&dir.join("files")));
    if let Some(file) = &config.mariadb.options_file {
        text += &format!("!include {}\n", file.display());
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_option_is_recognised_however_it_is_spelled() {
        for option in [
            "wsrep_on=OFF",
            "skip-wsrep-on",
            "loose-WSREP_provider=none",
            "maximum-wsrep-retry-autocommit=5",
            "binlog-form=MIXED",
            "skip-grant-tables",
            "log-bin",
            "replicate-wild-ignore-table=a.%",
            "transaction-isolation=READ-UNCOMMITTED",
            "innodb_flush_method=nosync",
            "innodb-lock-wait-timeout=0",
            "transaction-isolation=0",
            "innodb_flush_method=2",
            "innodb_flush_method=3",
            "innodb_lock_wait_timeout=00",
            "innodb_lock_wait_timeout=0K",
            "innodb_lock_wait_timeout=-1",
            "secure_timestamp=3",
            "autocommit=0",
            "skip-autocommit",
            "skip-sql-safe-updates=0",
            "sql-safe-updates",
            "innodb_force_primary_key=1",
            "innodb-fast-shutdown=2",
            "sql-mode=ANSI,EMPTY_STRING_IS_NULL",
            "skip-transaction-isolation=serializable",
            "loose-disable-innodb-lock-wait-timeout=5",
        ] {
            assert!(objection(option).is_some(), "{option}");
        }
        for option in [
            "binlog_format=row",
            "autocommit",
            "skip-sql-safe-updates",
            "loose-disable-innodb-force-primary-key",
            "wsrep_slave_threads=16",
            "transaction-isolation=READ-COMMITTED",
            "innodb_flush_method=O_DIRECT",
            "innodb_lock_wait_timeout=10",
            "innodb_buffer_pool_size=8G",
            "log_bin_trust_function_creators=1",
        ] {
            assert_eq!(objection(option), None, "{option}");
        }
    }
}
