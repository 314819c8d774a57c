//! Runs the server's event scheduler while this member is the primary, and at no other time.
//!
//! All members store whether an event is enabled. Only the member that ran it knows when that last was. So a new primary runs
//! nothing that was due before it took over: an event may miss a turn, but does not get one twice.

use std::time::Duration;

use synod_mariadb_audit::{QueryError, Session};
use synod_mariadb_server::tokens;
use synod_runtime::{Role, Runtime};
use tokio::time::{sleep, timeout};
use wsrep::Server;

use crate::engine::MariaDb;
use crate::maintenance::inspect::in_session;
use crate::rules::expressions::is_listed;
use crate::state::ProviderState;

/// Events are due at whole seconds. A new primary lets that pass in which its predecessor may have run one.
const DELAY: Duration = Duration::from_secs(2);

/// The server can say OK to a `KILL` and yet drop it. So that is sent up to so many times, this far apart.
const KILLS: (usize, Duration) = (100, Duration::from_millis(50));

/// Gives a statement for each event that is to run once, and was due before `@since`.
const OVERDUE: &str =
    "SELECT CONCAT('ALTER DEFINER = `', REPLACE(REGEXP_REPLACE(definer, '@[^@]*$', ''), '`', '``'),
        IF(definer LIKE '%@', '', CONCAT('`@`', REPLACE(SUBSTRING_INDEX(definer, '@', -1), '`', '``'))),
        '` EVENT `', REPLACE(db, '`', '``'), '`.`', REPLACE(name COLLATE utf8mb3_bin, '`', '``'), '` DISABLE')
    FROM mysql.event WHERE status = 'ENABLED' AND execute_at <= @since";

/// Whether `statement` is a `CREATE EVENT` or an `ALTER EVENT`, as it is in the log.
pub fn defines_event(statement: &[u8]) -> bool {
    let kinds =
        "database event function index package procedure role schema sequence server table trigger user view";
    let mut words = tokens(statement);
    words.next().is_some_and(|first| is_listed("alter create", first))
        && words.find(|word| is_listed(kinds, word)).is_some_and(|kind| is_listed("event", kind))
}

/// Must run for as long as the store does, if the operator's options turn the scheduler on.
pub async fn follow_role(provider: &'static ProviderState, runtime: &Runtime<MariaDb>) {
    let mut roles = runtime.watch_role();
    while roles.wait_for(|role| *role == Role::Primary).await.is_ok() {
        let Some(term) = runtime.admit().ok().filter(|it| it.primary().is_some()) else { continue };
        let began = std::time::Instant::now();
        let mut is_running = false;
        while !is_running && timeout(DELAY, term.ended()).await.is_err() {
            is_running = attempt(provider, move |sql| start(provider, sql, began.elapsed())).await;
        }
        term.ended().await;
        while !provider.closed.initialized() && !attempt(provider, |sql| stop(sql, &provider.server)).await {
            sleep(DELAY).await;
        }
    }
}

/// This member has been the primary for `tenure`.
fn start(provider: &ProviderState, sql: &mut dyn Session, tenure: Duration) -> Result<(), QueryError> {
    let since = format!("UTC_TIMESTAMP(6) - INTERVAL {} MICROSECOND", tenure.as_micros());
    sql.query(&format!("SET NAMES utf8mb4, sql_mode = '', @since = {since}"))?;
    for statement in sql.query(OVERDUE)?.into_iter().flatten().flatten() {
        let statement = String::from_utf8_lossy(&statement);
        tracing::warn!(
            "an event was due before this member became the primary, and may have run: {statement}"
        );
        // A schema change that ran meanwhile would take this for its own effect.
        let _turn = provider.schema.pacing.turn.lock();
        sql.query(&statement)?;
    }
    sql.query("SET GLOBAL event_scheduler = ON").map(drop)
}

/// Also ends the events that still run. They can commit nothing more, and their locks would hold up the log.
fn stop(sql: &mut dyn Session, server: &Server) -> Result<(), QueryError> {
    sql.query("SET GLOBAL event_scheduler = OFF")?;
    for _ in 0..KILLS.0 {
        let all = sql.query("SELECT id FROM information_schema.processlist")?.into_iter().flatten().flatten();
        let all = all.filter_map(|id| String::from_utf8_lossy(&id).parse().ok());
        let events = Vec::from_iter(all.filter(|&id| server.runs_event(id)));
        if events.is_empty() {
            break;
        }
        for id in events {
            // It may have ended by itself.
            let _ = sql.query(&format!("KILL CONNECTION {id}"));
        }
        std::thread::sleep(KILLS.1);
    }
    Ok(())
}

/// Returns whether `work` has succeeded.
async fn attempt(
    provider: &'static ProviderState,
    work: impl FnOnce(&mut dyn Session) -> Result<(), QueryError> + Send + 'static,
) -> bool {
    let run = move || -> std::io::Result<()> {
        Ok(in_session(provider, "synod-events", work)?.join().expect("a panic ends the process")?)
    };
    let result = tokio::task::spawn_blocking(run).await.expect("a panic ends the process");
    result.inspect_err(|error| tracing::warn!("cannot switch the event scheduler: {error}")).is_ok()
}
