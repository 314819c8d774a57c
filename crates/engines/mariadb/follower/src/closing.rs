//! Closes the old server to every writer, in a way that outlasts its restart, and that a script undoes.
//!
//! `read_only` alone would not do: privileged accounts ignore it, and a restart forgets it. So all other accounts are locked,
//! their sessions ended, and the events disabled. Our own account keeps only what it needs to reopen the server, or to make it a
//! replica. None of that goes into the binlog.

use std::time::{Duration, Instant};

use synod_mariadb_audit::{Client, Session, one_row, texts};

use crate::{Error, Place};

/// What every session needs that closes or reopens the server.
const SESSION: &str = "SET NAMES utf8mb4, sql_log_bin = 0, tx_read_only = 0, sql_mode = ''";
pub const FLUSH: &str = "FLUSH LOCAL PRIVILEGES";
const POLL: Duration = Duration::from_millis(5);

/// The clients' sessions, apart from this one and the binlog's readers.
const OTHER_SESSIONS: &str = "FROM information_schema.processlist
    WHERE id <> CONNECTION_ID() AND command NOT IN ('Binlog Dump', 'Daemon') AND user <> 'system user'";

const OPEN_ACCOUNTS: &str = "SELECT CONCAT('(', QUOTE(User), ', ', QUOTE(Host), ')') FROM mysql.global_priv
    WHERE NOT JSON_EXTRACT(Priv, '$.is_role') <=> 'true'
    AND NOT JSON_EXTRACT(Priv, '$.account_locked') <=> 'true' AND BINARY CONCAT(User, '@', Host) <> CURRENT_USER()";

const OWN_ACCOUNT: &str =
    "SELECT CURRENT_USER(), CONCAT(QUOTE(User), ', ', QUOTE(Host)), JSON_VALUE(Priv, '$.access')
    FROM mysql.global_priv WHERE BINARY CONCAT(User, '@', Host) = CURRENT_USER()";

/// The bits of `INSERT`, `UPDATE`, `DELETE`, `CREATE`, `DROP`, `INDEX`, `ALTER`, `EXECUTE` and `DELETE HISTORY`.
const WRITING: u64 = 0b11111 << 1 | 0b11 << 12 | 1 << 18 | 1 << 29;
/// All privileges of an entry that names no release. A new server's root has every bit set, and just some of those are invalid.
const ALL_OF_NO_RELEASE: u64 = (1 << 30) - 1;

/// The statements that close one server, and those that reopen it.
pub struct Closing {
    /// Our own, as `user@host`.
    pub account: String,
    steps: Vec<String>,
    /// It does no harm after only some of the steps, or none.
    pub reopening: String,
}

/// Fails unless this session's account can close the server.
pub fn check_grants(old: &mut Client) -> Result<(), Error> {
    let mut grants = texts::<1>(old, "SHOW GRANTS")?.concat();
    grants.retain(|it| it.contains(" ON ") && !it.starts_with("GRANT PROXY ") && !it.ends_with(" TO PUBLIC"));
    // The closing takes away only this grant's right to write.
    if !matches!(&grants[..], [only] if only.starts_with("GRANT ALL PRIVILEGES ON *.* ")) {
        return Err(Error::Refused(
            "a cut-over needs an account with ALL PRIVILEGES ON *.* on the old server, and with no default role or other grant"
                .into(),
        ));
    }
    Ok(())
}

/// Fails unless this session's account is nobody else's.
pub fn check_alone(old: &mut Client) -> Result<(), Error> {
    let own = format!("SELECT host {OTHER_SESSIONS} AND user = SUBSTRING_INDEX(USER(), '@', 1)");
    match texts(old, &own)?.pop() {
        // It may be `synod follow`, just before it asks for the binlog.
        Some([host]) => Err(Error::Interrupted(format!(
            "a client at {host} uses the same account on the old server. That account stays open, so take one that nobody else has"
        ))),
        None => Ok(()),
    }
}

/// Ends the clients' sessions that meet the condition `which`, and waits until they are gone.
pub fn end_sessions(old: &mut Client, which: &str, deadline: Instant) -> Result<(), Error> {
    loop {
        let sessions = texts(old, &format!("SELECT id {OTHER_SESSIONS} AND {which}"))?;
        if sessions.is_empty() {
            return Ok(());
        }
        if Instant::now() > deadline {
            return Err(Error::Refused("the old server's sessions have not ended in time".into()));
        }
        // One request ends them all, however far away the server is. A session may have ended by itself.
        let kills = String::from_iter(sessions.iter().map(|[id]| format!("KILL {id}; ")));
        old.query(&format!("BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1094 DO 0; {kills}END"))?;
        std::thread::sleep(POLL);
    }
}

/// The end of the server's binlog.
pub fn end_of_binlog(old: &mut Client) -> Result<Place, Error> {
    let [file, offset] = one_row(old, "SHOW MASTER STATUS")?;
    Place::new(&file, &offset)
}

impl Closing {
    /// Changes nothing yet.
    pub fn plan(old: &mut Client) -> Result<Self, Error> {
        old.query(SESSION)?;
        let (mut steps, mut undoing, mut settings) = (Vec::new(), vec![SESSION.to_string()], Vec::new());
        // The second holds for privileged accounts too, and so for whoever logs in with this one. Without the last, a crash
        // could take the server's final commits, and its place in the cluster's binlog.
        for (variable, closed) in [
            ("read_only", "ON"),
            ("tx_read_only", "ON"),
            ("event_scheduler", "OFF"),
            ("innodb_flush_log_at_trx_commit", "1"),
        ] {
            let [_, now] = one_row(old, &format!("SHOW GLOBAL VARIABLES LIKE '{variable}'"))?;
            if now != "DISABLED" {
                steps.extend((variable != "read_only").then(|| format!("SET GLOBAL {variable} = {closed}")));
                settings.push(format!("SET GLOBAL {variable} = {now}"));
            }
        }
        // `ALTER USER` and `REVOKE` would rewrite the whole entry, and a later comparison would take that for a difference.
        let set = |accounts: &str, entry: &str| {
            format!("UPDATE mysql.global_priv SET Priv = {entry} WHERE (User, Host) IN ({accounts})")
        };
        let accounts = texts::<1>(old, OPEN_ACCOUNTS)?.concat().join(", ");
        if !accounts.is_empty() {
            steps.push(set(&accounts, "JSON_SET(Priv, '$.account_locked', TRUE)"));
            undoing.push(set(&accounts, "JSON_REMOVE(Priv, '$.account_locked')"));
        }
        for [key] in texts(
            old,
            "SELECT CONCAT(QUOTE(db), ', ', QUOTE(name)) FROM mysql.event WHERE status = 'ENABLED'",
        )? {
            let set = |status| {
                format!(
                    "UPDATE mysql.event SET status = '{status}', modified = modified WHERE (db, name) = ({key})"
                )
            };
            steps.push(set("SLAVESIDE_DISABLED"));
            undoing.push(set("ENABLED"));
        }
        let [account, own, access] = one_row(old, OWN_ACCOUNT)?;
        let bits = access.parse().ok().filter(|&it| it != u64::MAX).unwrap_or(ALL_OF_NO_RELEASE);
        let set_access =
            |access: &str| set(&format!("({own})"), &format!("JSON_SET(Priv, '$.access', {access})"));
        // In these orders the account can always run the script, wherever either is interrupted.
        steps.extend([
            format!(
                "INSERT mysql.db (User, Host, Db, Update_priv, Delete_priv) VALUES ({own}, 'mysql', 'Y', 'Y')"
            ),
            set_access(&(bits & !WRITING).to_string()),
            FLUSH.into(),
        ]);
        undoing.extend([
            set_access(&access),
            format!("DELETE FROM mysql.db WHERE (User, Host, Db) = ({own}, 'mysql')"),
            FLUSH.into(),
        ]);
        undoing.append(&mut settings);
        Ok(Self { account, steps, reopening: undoing.join(";\n") + ";\n" })
    }

    /// Returns once no transaction can be added to the binlog.
    pub fn close(&self, old: &mut Client, deadline: Instant) -> Result<(), Error> {
        old.query("SET lock_wait_timeout = 2")?;
        for step in &self.steps {
            old.query(step)?;
        }
        end_sessions(old, "TRUE", deadline)?;
        // This comes last. It would wait for a statement that waits for a row, and hold up the transaction that has the row.
        old.query("SET GLOBAL read_only = ON")?;
        if !old.query("XA RECOVER")?.is_empty() {
            return Err(Error::Refused("the old server has a prepared XA transaction".into()));
        }
        Ok(())
    }
}
