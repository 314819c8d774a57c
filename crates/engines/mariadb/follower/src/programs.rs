//! What the old server does to its events and routines without logging it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use synod_mariadb_audit::{Client, Session, texts};

use crate::Error;
use crate::closing::POLL;
use crate::error::NO_SUCH_SESSION;
use crate::follower::Follower;

/// A program's definer, as a statement names it. That of a role has no host.
const DEFINER: &str = "CONCAT('`', REPLACE(REGEXP_REPLACE(definer, '@[^@]*$', ''), '`', '``'), \
    IF(definer LIKE '%@', '', CONCAT('`@`', REPLACE(SUBSTRING_INDEX(definer, '@', -1), '`', '``'))), '`')";
const NAME: &str =
    "CONCAT('`', REPLACE(db, '`', '``'), '`.`', REPLACE(name COLLATE utf8mb3_bin, '`', '``'), '`')";

/// Disables the old server's events, and marks them with an ID that no server has. Any `ALTER EVENT` replaces that.
pub const DISABLE_EVENTS: &str = "UPDATE mysql.event SET status = 'SLAVESIDE_DISABLED', originator = 0, modified = modified WHERE status = 'ENABLED'";

/// The events that wait for somebody to enable them.
pub const WAITING_EVENTS: &str =
    "SELECT CONCAT(db, '.', name) AS disabled_event FROM mysql.event WHERE status = 'SLAVESIDE_DISABLED'";

/// An expression for the statement that does this to a row of `mysql.event`, and keeps its definer. The event takes on the
/// character set of the session that runs it.
fn alter_event(action: &str) -> String {
    format!("CONCAT('ALTER DEFINER = ', {DEFINER}, ' EVENT ', {NAME}, ' {action}')")
}

/// Enables the events that still have the mark of [`DISABLE_EVENTS`]. They cannot have run in the cluster, which gets all of
/// them disabled. Of the others, a replica is not even told whether they were enabled or disabled.
pub fn enable_events() -> String {
    format!(
        "FOR it IN (SELECT {} AS text, character_set_client AS client, collation_connection AS literals
    FROM mysql.event WHERE status = 'SLAVESIDE_DISABLED' AND originator = 0)
    DO SET character_set_client = it.client, collation_connection = it.literals; EXECUTE IMMEDIATE it.text; END FOR",
        alter_event("ENABLE")
    )
}

/// Leaves the cluster no event that is enabled or running, and marks those as over that are so on the old server.
pub fn settle_events(old: &mut Client, follower: &mut Follower, deadline: Instant) -> Result<(), Error> {
    let statuses = texts(old, &format!("SELECT HEX({NAME}), status FROM mysql.event"))?;
    let statuses = BTreeMap::from_iter(statuses.into_iter().map(|[key, status]| (key, status)));
    let [over, waiting] = ["DISABLE", "DISABLE ON SLAVE"].map(alter_event);
    let events =
        format!("SELECT HEX({NAME}), status, character_set_client, collation_connection FROM mysql.event");
    for [key, status, client, literals] in texts(follower.primary()?, &events)? {
        let (wanted, statement) = match statuses.get(&key).map(String::as_str) {
            Some("DISABLED") => ("DISABLED", &over),
            _ => ("SLAVESIDE_DISABLED", &waiting),
        };
        if status == wanted {
            continue;
        }
        let mut session = follower.connect_again()?;
        session.timeout = deadline.saturating_duration_since(Instant::now());
        let found = session.query(&format!(
            "SELECT BINARY CONVERT({statement} USING {client}) FROM mysql.event WHERE HEX({NAME}) = '{key}'"
        ))?;
        session
            .query(&format!("SET character_set_client = '{client}', collation_connection = '{literals}'"))?;
        for statement in found.iter().flatten().flatten() {
            session.query_bytes(statement)?;
        }
    }
    end_runs(follower.primary()?, deadline)
}

/// An event's run that has begun on both sides would commit in the cluster too, once that is open.
fn end_runs(primary: &mut Client, deadline: Instant) -> Result<(), Error> {
    let runs = "SELECT id FROM information_schema.processlist
        WHERE command = 'Connect' AND user NOT IN ('system user', 'unauthenticated user')";
    for [id] in texts(primary, runs)? {
        loop {
            match primary.query(&format!("KILL {id}")) {
                Err(error) if error.code == NO_SUCH_SESSION => break,
                result => result?,
            };
            if Instant::now() > deadline {
                return Err(Error::Refused("an event in the cluster has not ended in time".into()));
            }
            std::thread::sleep(POLL);
        }
    }
    Ok(())
}

/// Gives the cluster the grants that the old server has made by itself to whoever has created a routine.
pub fn copy_creators_grants(old: &mut Client, follower: &mut Follower) -> Result<(), Error> {
    let routine = format!("CONCAT(type, ' ', {NAME})");
    let account = "CONCAT(User, '@', Host) AS definer";
    let grants = format!(
        "SELECT Proc_priv, {routine}, {DEFINER} FROM (SELECT Proc_priv, proc.db, name, type, {account}
            FROM mysql.proc JOIN mysql.procs_priv AS it ON (it.Db, Routine_name, Routine_type) = (proc.db, name, type)) AS held"
    );
    let rights = |side: &mut Client| -> Result<BTreeSet<_>, Error> {
        let each = texts(side, &grants)?.into_iter().flat_map(|[held, routine, account]| {
            ["Execute", "Alter Routine"]
                .map(|it| held.contains(it).then(|| (it, routine.clone(), account.clone())))
        });
        Ok(each.flatten().collect())
    };
    let mut session = follower.connect_again()?;
    // The cluster is a little behind, and may still lack the routine or the account.
    let names = format!(
        "SELECT {routine} FROM mysql.proc UNION ALL SELECT {DEFINER} FROM (SELECT {account} FROM mysql.global_priv) AS accounts"
    );
    let known = BTreeSet::from_iter(texts::<1>(&mut session, &names)?.concat());
    for (right, routine, account) in &rights(old)? - &rights(&mut session)? {
        if known.contains(&routine) && known.contains(&account) {
            session.query(&format!("GRANT {right} ON {routine} TO {account}"))?;
        }
    }
    Ok(())
}
