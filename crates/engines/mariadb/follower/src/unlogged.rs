//! Finds out whether the old server may have taken a write that its binlog lacks.
//!
//! The server counts no such writes. But only an account with `SUPER` or `BINLOG ADMIN` can turn `sql_log_bin` off, and with
//! `userstat` on the server counts each account's writes. So all is in the binlog if no such account has written anything.

use std::collections::BTreeMap;

use synod_mariadb_audit::{Client, Session, one_row, texts};

use crate::closing::OTHER_SESSIONS;
use crate::{Ends, Error, connect};

/// The names whose accounts all lack both privileges, also through their roles and through `PUBLIC`.
const UNPRIVILEGED: &str = "WITH RECURSIVE privileged (name) AS (
        SELECT User FROM mysql.global_priv WHERE CAST(JSON_VALUE(Priv, '$.access') AS UNSIGNED) & (1 << 15 | 1 << 36)
        UNION SELECT User FROM mysql.roles_mapping JOIN privileged ON Role = name)
    SELECT BINARY User FROM mysql.global_priv WHERE NOT EXISTS (SELECT 1 FROM privileged WHERE name IN (User, 'PUBLIC'))";

/// A program that may turn the binlog off with its definer's privileges, whoever runs it.
const PROGRAMS: &str =
    "SELECT db, name FROM mysql.proc WHERE security_type = 'DEFINER' AND body RLIKE '(?i)sql_log_bin'
    UNION ALL SELECT db, name FROM mysql.event WHERE status = 'ENABLED' AND body RLIKE '(?i)sql_log_bin'";

/// When the server was started, and whether it counts.
const COUNTING: &str = "SELECT UNIX_TIMESTAMP() - variable_value, @@userstat + 0
    FROM information_schema.global_status WHERE variable_name = 'UPTIME'";

/// What the asking session has added to its account's count. It closes the server with `UPDATE`s.
const OWN_WRITES: &str = "SELECT SUM(variable_value) FROM information_schema.session_status
    WHERE variable_name IN ('COM_UPDATE', 'HANDLER_UPDATE')";

/// Watches the old server for as long as it lives.
pub struct Watch<'a> {
    ends: &'a Ends,
    /// The value that `userstat` gets back.
    userstat: String,
    counting: [String; 2],
    writes: BTreeMap<String, String>,
    doubt: Option<String>,
}

impl<'a> Watch<'a> {
    /// Call it before any row is compared.
    pub fn begin(ends: &'a Ends) -> Result<Self, Error> {
        let old = &mut connect(&ends.old)?;
        let [_, userstat] = one_row(old, COUNTING)?;
        let mut watch =
            Self { ends, userstat, counting: Default::default(), writes: BTreeMap::new(), doubt: None };
        old.query("SET GLOBAL userstat = ON")?;
        (watch.counting, watch.writes) = (one_row(old, COUNTING)?, count_writes(old)?);
        // A statement that has begun is not counted, and a transaction may commit what it has written before.
        for is_busy in [
            "command <> 'Sleep' AND user <> 'unauthenticated user'",
            "id IN (SELECT trx_mysql_thread_id FROM information_schema.innodb_trx WHERE trx_rows_modified)",
        ] {
            let busy = format!(
                "SELECT user {OTHER_SESSIONS} AND {is_busy} AND user <> SUBSTRING_INDEX(USER(), '@', 1)
                 AND BINARY user NOT IN ({UNPRIVILEGED})"
            );
            watch.note(
                texts(old, &busy)?.pop().map(|[user]| blame(&user, "was busy when the comparison began")),
            );
        }
        watch.doubt(old)?;
        Ok(watch)
    }

    /// Why the binlog may lack a write that has ended since the watch began, if it may.
    pub fn doubt(&mut self, old: &mut Client) -> Result<Option<&str>, Error> {
        let writes = count_writes(old)?;
        let writer =
            writes.keys().chain(self.writes.keys()).find(|it| writes.get(*it) != self.writes.get(*it));
        let written = writer.map(|user| blame(user, "has written during the comparison"));
        let has_gap = one_row(old, COUNTING)? != self.counting;
        self.note(has_gap.then(|| "the old server has been restarted, or its userstat turned off".into()));
        self.note(written);
        let program = texts(old, PROGRAMS)?.pop();
        self.note(
            program.map(|[database, name]| format!("the stored program {database}.{name} uses sql_log_bin")),
        );
        Ok(self.doubt.as_deref())
    }

    fn note(&mut self, doubt: Option<String>) {
        self.doubt = self.doubt.take().or(doubt);
    }
}

impl Drop for Watch<'_> {
    /// If this fails, the server only goes on counting.
    fn drop(&mut self) {
        if let Ok(mut old) = connect(&self.ends.old) {
            let _ = old.query(&format!("SET GLOBAL userstat = {}", self.userstat));
        }
    }
}

/// A number for each privileged account that has written, which grows with each row and each statement.
fn count_writes(old: &mut Client) -> Result<BTreeMap<String, String>, Error> {
    let query = format!(
        "SELECT user, update_commands + rows_inserted + rows_updated + rows_deleted
             - IF(BINARY user = SUBSTRING_INDEX(USER(), '@', 1), ({OWN_WRITES}), 0) AS writes
         FROM information_schema.user_statistics WHERE BINARY user NOT IN ({UNPRIVILEGED}) HAVING writes <> 0"
    );
    Ok(texts(old, &query)?.into_iter().map(|[user, writes]| (user, writes)).collect())
}

fn blame(user: &str, deed: &str) -> String {
    format!("the account {user} {deed}, and has SUPER or BINLOG ADMIN, with which it can bypass the binlog")
}
