//! Closes the old server to every writer, in a way that outlasts its restart, and that a script undoes.
//!
//! `read_only` alone would not do: privileged accounts ignore it, and a restart forgets it. So all other accounts are locked,
//! their sessions ended, and the events disabled. Our own account keeps only what it needs to reopen the server, or to make it a
//! replica. None of that goes into the binlog.

use std::time::{Duration, Instant};

use synod_binlog::way_back::{AFTER, BEFORE, CLOSED, REOPENED, has_gtid};
use synod_mariadb_audit::{Client, Session, one_row, texts};

use crate::accounts::{self, Closer, FLUSH};
use crate::mark::LOCK;
use crate::programs::{DISABLE_EVENTS, WAITING_EVENTS, enable_events};
use crate::{Error, Place, SETTINGS, caught_up};

/// What every session needs that closes or reopens the server.
const SESSION: &str = "SET NAMES utf8mb4, sql_log_bin = 0, tx_read_only = 0";
pub const POLL: Duration = Duration::from_millis(5);
/// How long a login or an event that is under way may go on. The server blocks a machine after too many aborted logins.
const GRACE: Duration = Duration::from_secs(1);

/// The clients' sessions, apart from this one and the binlog's readers.
const OTHER_SESSIONS: &str = "FROM information_schema.processlist
    WHERE id <> CONNECTION_ID() AND command NOT IN ('Binlog Dump', 'Daemon') AND user <> 'system user'";

/// Whether one of them is a login or an event.
const IS_SPARED: &str = "command = 'Connect' OR user = 'unauthenticated user'";

/// Notes which sessions have begun by now, for [`end_noted_sessions`].
const NOTE_NEWEST: &str = "SELECT variable_value + 0, 0 INTO @newest, @turns
    FROM information_schema.global_status WHERE variable_name = 'CONNECTIONS'";

/// Lists the accounts without which a stored program or a view fails. A cluster's configured users are not in its binlog.
const MISSING_DEFINERS: &str = "SELECT DISTINCT definer AS 'Create these accounts, or what they have defined fails'
    FROM (SELECT BINARY definer AS definer FROM information_schema.triggers
    UNION SELECT BINARY definer FROM information_schema.views WHERE security_type = 'DEFINER'
    UNION SELECT BINARY definer FROM mysql.proc WHERE security_type = 'DEFINER'
    UNION SELECT BINARY definer FROM mysql.event) AS used
    WHERE TRIM(TRAILING '@' FROM definer) NOT IN (SELECT TRIM(TRAILING '@' FROM BINARY CONCAT(User, '@', Host)) FROM mysql.global_priv)";

/// The statements that close one server, and those that reopen it.
pub struct Closing {
    pub account: Closer,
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

/// Fails if the server has a source. A restart would start its replication, which no closing stops.
pub fn check_no_source(old: &mut Client) -> Result<(), Error> {
    if !old.query("SHOW ALL SLAVES STATUS")?.is_empty() {
        return Err(Error::Refused(
            "the old server is set up as a replica, and would go on taking its source's writes; run RESET SLAVE ALL there".into(),
        ));
    }
    Ok(())
}

/// Makes this session the only one that may close or reopen the server.
pub fn take_turn(old: &mut Client) -> Result<(), Error> {
    if one_row(old, &format!("SELECT GET_LOCK({LOCK}, 5)"))? != ["1"] {
        let [holder] = one_row(old, &format!("SELECT IS_USED_LOCK({LOCK})"))?;
        return Err(Error::Refused(format!(
            "another cut-over is closing the old server, in its session {holder}"
        )));
    }
    Ok(())
}

/// Whether some cut-over has got as far as to [`seal`](Closing::seal) it. None opens the cluster before that.
pub fn is_sealed(old: &mut Client) -> Result<bool, Error> {
    Ok(has_gtid(&slave_position(old)?, CLOSED))
}

fn slave_position(old: &mut Client) -> Result<String, Error> {
    Ok(one_row::<1>(old, "SELECT @@gtid_slave_pos")?.concat())
}

/// Ends the clients' sessions that have begun by now, and waits until they are gone.
pub fn end_sessions(old: &mut Client, deadline: Instant) -> Result<(), Error> {
    let [newest] = one_row(old, "SELECT MAX(id) FROM information_schema.processlist")?;
    let query = format!("SELECT id, {IS_SPARED} {OTHER_SESSIONS} AND id <= {newest}");
    let spared_until = Instant::now() + GRACE;
    loop {
        let mut sessions = texts(old, &query)?;
        if sessions.is_empty() {
            return Ok(());
        }
        if Instant::now() > deadline {
            return Err(Error::Refused("some sessions have not ended in time".into()));
        }
        sessions.retain(|[_, is_spared]| is_spared != "1" || Instant::now() >= spared_until);
        // One request ends them all, however far away the server is. A session may have ended by itself.
        let kills = String::from_iter(sessions.iter().map(|[id, _]| format!("KILL {id}; ")));
        old.query(&format!("BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1094 DO 0; {kills}END"))?;
        std::thread::sleep(POLL);
    }
}

/// A statement that ends those sessions of [`NOTE_NEWEST`] that meet the `condition`.
fn end_noted_sessions(condition: &str) -> String {
    let stale = format!("SELECT id {OTHER_SESSIONS} AND id <= @newest AND {condition}");
    format!(
        "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1094 DO 0; WHILE EXISTS ({stale}) AND @turns <= {turns} DO
    FOR it IN ({stale} AND (NOT ({IS_SPARED}) OR @turns = {turns})) DO KILL it.id; END FOR;
    SET @turns = @turns + 1 + SLEEP({}); END WHILE; END",
        POLL.as_secs_f64(),
        turns = GRACE.as_millis() / POLL.as_millis()
    )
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
        let account = Closer::read(old)?;
        let [settings, scheduler] = one_row(
            old,
            "SELECT CONCAT('SET GLOBAL read_only = ', @@read_only + 0, ', tx_read_only = ', @@GLOBAL.tx_read_only + 0,
                ', innodb_flush_log_at_trx_commit = ', @@innodb_flush_log_at_trx_commit), @@event_scheduler",
        )?;
        let switch = |to| {
            Vec::from_iter((scheduler != "DISABLED").then(|| format!("SET GLOBAL event_scheduler = {to}")))
        };
        let steps = [
            switch("OFF"),
            // Without the syncs, a crash could take the server's final commits, and its place in the cluster's binlog.
            vec![DISABLE_EVENTS.into(), "SET GLOBAL innodb_flush_log_at_trx_commit = 1".into()],
            account.lock(),
            // This holds for privileged accounts too. A session keeps it, so it is on only while the others are locked.
            vec!["SET GLOBAL tx_read_only = ON".into()],
        ];
        let leave = format!(
            "IF FIND_IN_SET('{CLOSED}', @@gtid_slave_pos) THEN STOP ALL SLAVES; RESET SLAVE ALL;
    SET GLOBAL gtid_slave_pos = REPLACE(@@gtid_slave_pos, '{CLOSED}', '{REOPENED}'); END IF"
        );
        let leave = format!("BEGIN NOT ATOMIC {}; {leave}; SET @has_left = TRUE; END", caught_up::demand());
        let plain = [
            // A login that has begun under `tx_read_only` may end after its account is unlocked, and could then never write.
            vec!["SET @was_closed = @@GLOBAL.tx_read_only".into(), settings, NOTE_NEWEST.into()],
            account.unlock(),
            [BEFORE, AFTER].map(|it| format!("DROP PROCEDURE IF EXISTS {it}")).into(),
        ];
        let opening = [
            Vec::from_iter(plain.concat().iter().map(|it| it.replace('\\', "\\\\").replace('"', "\\\""))),
            vec![end_noted_sessions("@was_closed")],
            switch(&scheduler),
            vec![enable_events()],
        ];
        // In quotes, a client does not split a compound statement. And it may go on after an error, as `source` does.
        let if_left = |it| format!("EXECUTE IMMEDIATE IF(@has_left, \"{it}\", 'DO 0')");
        let undoing = [
            vec![SETTINGS.into(), SESSION.into(), "SET @has_left = FALSE".into()],
            vec![format!("EXECUTE IMMEDIATE \"{leave}\"")],
            opening.concat().into_iter().map(if_left).collect(),
            vec![WAITING_EVENTS.into(), MISSING_DEFINERS.into()],
        ];
        Ok(Self { account, steps: steps.concat(), reopening: undoing.concat().join(";\n") + ";\n" })
    }

    /// Returns once no transaction can be added to the binlog.
    pub fn close(&self, old: &mut Client, deadline: Instant) -> Result<(), Error> {
        old.query("SET lock_wait_timeout = 2")?;
        for step in &self.steps {
            old.query(step)?;
        }
        end_sessions(old, deadline)?;
        // This comes last. It would wait for a statement that waits for a row, and hold up the transaction that has the row.
        old.query("SET GLOBAL read_only = ON")?;
        if !old.query("XA RECOVER")?.is_empty() {
            return Err(Error::Refused("the old server has a prepared XA transaction".into()));
        }
        check_no_source(old)
    }

    /// Makes the closed server fit to be restarted, and to follow the cluster from `gtid`. The two can then no longer be compared.
    /// Returns its whole `gtid_slave_pos`.
    pub fn seal(&self, old: &mut Client, gtid: &str) -> Result<String, Error> {
        // Whoever logs in before a new account is locked gets a session that cannot write, and loses that.
        let is_other = format!("BINARY user <> {}", self.account.user);
        let kill = format!(
            "FOR it IN (SELECT id {OTHER_SESSIONS} AND command <> 'Connect' AND {is_other}) DO KILL it.id; END FOR"
        );
        // A session copies that setting as it connects, so the logins that have begun without it must end first.
        let before = [
            vec!["SET GLOBAL tx_read_only = 1".into(), NOTE_NEWEST.into(), end_noted_sessions(&is_other)],
            accounts::expose(),
        ]
        .concat();
        let after = [
            self.account.hide_further_grants(),
            self.account.lock(),
            vec![kill, "SET GLOBAL tx_read_only = 0".into()],
        ]
        .concat();
        for (name, steps) in [(BEFORE, before), (AFTER, after)] {
            old.query(&format!(
                "CREATE OR REPLACE PROCEDURE {name}() SQL SECURITY INVOKER BEGIN DECLARE CONTINUE HANDLER FOR 1094 DO 0;
                    SET sql_log_bin = 0, sql_safe_updates = 0; {}; SET sql_log_bin = @@log_slave_updates; END",
                steps.join(";\n")
            ))?;
        }
        old.query(&format!("{}; {FLUSH}", self.account.hide_further_grants().join("; ")))?;
        // A replica asks for its own domains too, unless it is told how far it has those.
        old.query(&format!(
            "SET GLOBAL gtid_slave_pos = CONCAT_WS(',', NULLIF(@@gtid_binlog_pos, ''), '{gtid}', '{CLOSED}')"
        ))?;
        slave_position(old)
    }
}
