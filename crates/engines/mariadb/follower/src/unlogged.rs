//! Finds out whether the old server may have taken a write that its binlog lacks.
//!
//! The server counts no such writes. But only an account with `SUPER` or `BINLOG ADMIN` can turn `sql_log_bin` off, and with
//! `userstat` on the server counts each account's writes. So all is in the binlog if no such account has written anything.
//!
//! That holds only for sessions that log in while we watch. An older one may have a privilege that has been revoked since, or a
//! write that it has yet to commit. The server shows neither, so the watch begins by ending them all.
//!
//! Two more things can set the binlog and the rows apart. A replica's writes are neither counted nor logged. And if a statement
//! fails in a bulk load without checks, InnoDB undoes the earlier ones too, but the binlog keeps them. It may also keep
//! rows that have been [rolled back to a savepoint](crate::whole).

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use synod_mariadb_audit::{Client, Session, one_row, texts};
use synod_mariadb_server::replace_file;

use crate::accounts::FLUSH;
use crate::closing::{check_no_source, end_sessions};
use crate::mark::count_doubtful_batches;
use crate::{Ends, Error, connect};

/// The names whose accounts all lack both privileges, also through their roles, as proxies, and through `PUBLIC` or an anonymous
/// account.
const UNPRIVILEGED: &str = "WITH RECURSIVE privileged (name) AS (
        SELECT User FROM mysql.global_priv WHERE CAST(JSON_VALUE(Priv, '$.access') AS UNSIGNED) & (1 << 15 | 1 << 36)
        UNION SELECT User FROM mysql.proxies_priv
        UNION SELECT User FROM mysql.roles_mapping JOIN privileged ON Role = name)
    SELECT User FROM mysql.global_priv WHERE NOT EXISTS (SELECT 1 FROM privileged WHERE name IN (User, 'PUBLIC', ''))";

/// The programs that may turn the binlog off with their definer's privileges, whoever runs them: by name, by dynamic SQL, or by
/// calling one that does either. In Oracle's mode a call needs no keyword. The server's own programs leave the binlog on.
const PROGRAMS: &str = "WITH programs AS (
        SELECT db, name, definer, body, sql_mode, security_type = 'DEFINER' AS is_definers FROM mysql.proc
        WHERE db <> 'sys' AND NOT (db = 'mysql' AND name IN ('AddGeometryColumn', 'DropGeometryColumn'))
        UNION ALL SELECT db, name, definer, body, sql_mode, TRUE FROM mysql.event WHERE status = 'ENABLED'),
    judged AS (
        SELECT *, body RLIKE '(?i)sql_log_bin|(?<![a-z_])execute(_prepared_stmt)?(?![a-z_])' AS may_bypass FROM programs)
    SELECT db, name, REGEXP_REPLACE(definer, '@[^@]*$', '') FROM judged WHERE is_definers AND (may_bypass
        OR (body RLIKE '(?i)call' OR sql_mode LIKE '%ORACLE%') AND EXISTS (SELECT 1 FROM judged WHERE may_bypass))";

/// When the server was started, and whether it counts.
const COUNTING: &str = "SELECT UNIX_TIMESTAMP() - variable_value, @@userstat + 0
    FROM information_schema.global_status WHERE variable_name = 'UPTIME'";

const REPLICA_STARTS: &str = "SELECT SUM(variable_value) FROM information_schema.global_status
    WHERE variable_name IN ('COM_START_SLAVE', 'COM_START_ALL_SLAVES')";

/// This changes nothing, but counts as a write of our own account. So the counts are never the same after a flush.
/// It takes two requests, since the one with which an account enters the statistics is not counted.
const TRACE: [&str; 2] = ["SET sql_log_bin = 0, tx_read_only = 0", "DELETE FROM mysql.db WHERE FALSE"];

const FLUSHED: &str = "the old server's user statistics have been flushed";

/// A number for each account that has written, which grows with each row and each statement. It leaves out the asking session,
/// which closes the server.
const WRITES: &str = "SELECT user, update_commands + rows_inserted + rows_updated + rows_deleted
        - IF(BINARY user = SUBSTRING_INDEX(USER(), '@', 1), (SELECT SUM(variable_value) FROM information_schema.session_status
            WHERE variable_name IN ('COM_INSERT', 'COM_UPDATE', 'HANDLER_WRITE', 'HANDLER_UPDATE')), 0) AS writes
    FROM information_schema.user_statistics HAVING writes <> 0";

/// This file says that we have turned `userstat` on. It outlasts a command that is killed, so the next one turns that off.
const NOTE: &str = "old-server-had-userstat-off";

/// How long the sessions may take to roll back.
const ENDING: Duration = Duration::from_secs(60);

/// Gives the old server its own `userstat` back when it is dropped.
pub struct Counting<'a> {
    pub ends: &'a Ends,
    /// The cluster's folder.
    pub dir: &'a Path,
}

impl Drop for Counting<'_> {
    /// If this fails, the server only goes on counting.
    fn drop(&mut self) {
        let note = self.dir.join(NOTE);
        if note.exists()
            && connect(&self.ends.old).is_ok_and(|mut it| it.query("SET GLOBAL userstat = OFF").is_ok())
        {
            let _ = fs::remove_file(note);
        }
    }
}

/// What the old server has been like since the comparison began.
pub struct Watch {
    counting: [String; 2],
    replica_starts: [String; 1],
    doubtful_batches: String,
    writes: BTreeMap<String, String>,
    /// The names that have been unprivileged at every look.
    trusted: BTreeSet<String>,
    doubt: Option<String>,
}

impl Watch {
    /// Call it before any row is compared.
    pub fn begin(Counting { ends, dir }: &Counting, primary: &mut Client) -> Result<Self, Error> {
        let old = &mut connect(&ends.old)?;
        if one_row::<2>(old, COUNTING)?[1] == "0" {
            replace_file(dir, NOTE, "")?;
        }
        // Logins go by the server's copy of the accounts, and we go by the tables.
        old.query(&format!("SET GLOBAL userstat = ON; {FLUSH}"))?;
        for request in TRACE {
            old.query(request)?;
        }
        let (replica_starts, doubtful_batches) =
            (one_row(old, REPLICA_STARTS)?, count_doubtful_batches(primary)?);
        check_no_source(old)?;
        let (counting, writes, trusted) = (one_row(old, COUNTING)?, count_writes(old)?, unprivileged(old)?);
        if writes.is_empty() {
            return Err(Error::Interrupted(FLUSHED.into()));
        }
        end_sessions(old, Instant::now() + ENDING)?;
        // It outlives its session.
        let doubt = old
            .query("XA RECOVER")?
            .pop()
            .map(|_| "an XA transaction was prepared before the comparison".into());
        Ok(Self { counting, replica_starts, doubtful_batches, writes, trusted, doubt })
    }

    /// Why the binlog may lack a write that has ended since the watch began, if it may.
    pub fn doubt(&mut self, old: &mut Client, primary: &mut Client) -> Result<Option<&str>, Error> {
        let writes = count_writes(old)?;
        self.trusted = &self.trusted & &unprivileged(old)?;
        let mut privileged = writes.keys().chain(self.writes.keys()).filter(|it| !self.trusted.contains(*it));
        let written = privileged.find(|it| writes.get(*it) != self.writes.get(*it)).map(|user| {
            format!(
                "the account {user} has written during the comparison, and has SUPER or BINLOG ADMIN, with which it can bypass the binlog"
            )
        });
        let gap = (one_row(old, COUNTING)? != self.counting)
            .then(|| "the old server has been restarted, or its userstat turned off".into());
        let flush = self.writes.keys().any(|it| !writes.contains_key(it)).then(|| FLUSHED.into());
        let replica = (one_row(old, REPLICA_STARTS)? != self.replica_starts)
            .then(|| "the old server has been a replica for a while".into());
        let load = (count_doubtful_batches(primary)? != self.doubtful_batches)
            .then(|| "rows have been inserted with both unique_checks and foreign_key_checks off, or a ROLLBACK TO has been logged".into());
        let mut programs = texts::<3>(old, PROGRAMS)?.into_iter();
        let program = programs.find(|[.., definer]| !self.trusted.contains(definer)).map(|[database, name, definer]| {
            format!(
                "the stored program {database}.{name} may set sql_log_bin or run dynamic SQL, and its definer {definer} has SUPER or BINLOG ADMIN"
            )
        });
        self.doubt = self.doubt.take().or(gap).or(flush).or(replica).or(load).or(written).or(program);
        Ok(self.doubt.as_deref())
    }
}

fn count_writes(old: &mut Client) -> Result<BTreeMap<String, String>, Error> {
    Ok(texts(old, WRITES)?.into_iter().map(|[user, writes]| (user, writes)).collect())
}

fn unprivileged(old: &mut Client) -> Result<BTreeSet<String>, Error> {
    Ok(texts(old, UNPRIVILEGED)?.into_iter().map(|[user]| user).collect())
}
