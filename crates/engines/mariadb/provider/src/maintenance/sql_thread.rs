//! The work that needs SQL, on a thread of its own: learning how far InnoDB is durable, closing the sessions of a
//! former role and those that hold up the log, putting settings back, and loading new certificates. That it gets done
//! shows that the server lives.

use std::collections::HashMap;
use std::fs;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use synod_mariadb_server::settings::REQUIRED;
use synod_types::Position;
use wsrep::{Sql, SqlError};

use crate::maintenance::blockers::Blockers;
use crate::maintenance::holdups::Holdups;
use crate::state::ProviderState;

/// InnoDB flushes its redo log once a second, so looking more often would show nothing new.
const ROUND: Duration = Duration::from_secs(1);
/// How soon a session that could not be closed is looked at again.
const CLOSE_RETRY: Duration = Duration::from_millis(5);
/// How often it looks whether the log waits for a session, during a schema change or such a wait.
const CHANGE_POLL: Duration = Duration::from_millis(50);
/// A request that runs when its session's role ends may finish for this long. A commit is always answered.
const GRACE: Duration = Duration::from_secs(1);

pub struct SqlThread {
    pub holdups: Holdups,
    flushed: AtomicU64,
    last_round: Mutex<Instant>,
    thread: OnceLock<thread::Thread>,
    running: Mutex<Option<JoinHandle<()>>>,
}

impl SqlThread {
    /// For rows that were recovered at `flushed`.
    pub fn new(flushed: Position) -> Self {
        let last_round = Mutex::new(Instant::now());
        Self {
            holdups: Holdups::default(),
            flushed: flushed.0.into(),
            last_round,
            thread: OnceLock::new(),
            running: Mutex::default(),
        }
    }

    /// The last position that would survive a power cut.
    pub fn flushed(&self) -> Position {
        Position(self.flushed.load(SeqCst))
    }

    pub fn is_responsive(&self) -> bool {
        self.last_round.lock().elapsed() < 2 * ROUND
    }

    /// Has it look for sessions to close, and after a schema change that has begun.
    pub fn wake(&self) {
        self.thread.get().into_iter().for_each(thread::Thread::unpark);
    }

    pub fn start(&self, provider: &'static ProviderState) -> std::io::Result<()> {
        let mut running = self.running.lock();
        let rounds = Rounds {
            provider,
            sample: None,
            blockers: Blockers::default(),
            closing: HashMap::new(),
            certificate: certificate_time(provider),
        };
        let handle = Sql::spawn(&provider.server, "synod-keeper", |sql| rounds.run(sql))?;
        let _ = self.thread.set(handle.thread().clone());
        *running = Some(handle);
        Ok(())
    }

    /// Waits for the thread, which ends once the member is stopping.
    pub fn join(&self) {
        self.wake();
        if let Some(handle) = self.running.lock().take() {
            handle.join().expect("a panic ends the process");
        }
    }

    /// Makes all that is committed durable now. `position` must be the last of that, with nothing else committing.
    pub fn flush_now(&self, provider: &ProviderState, position: Position) -> Result<(), String> {
        let flushing =
            Sql::spawn(&provider.server, "synod-flush", flush_redo).map_err(|error| error.to_string())?;
        flushing.join().expect("a panic ends the process").map_err(|error| error.to_string())?;
        self.flushed.fetch_max(position.0, SeqCst);
        Ok(())
    }
}

struct Rounds {
    provider: &'static ProviderState,
    /// A committed position, and a place in InnoDB's redo log that is beyond it.
    sample: Option<(Position, u64)>,
    blockers: Blockers,
    /// Since when each session has been waiting to be closed.
    closing: HashMap<u64, Instant>,
    certificate: Option<SystemTime>,
}

impl Rounds {
    fn run(mut self, sql: &mut Sql) {
        let mut due = Instant::now();
        while !self.provider.is_stopped() {
            let is_changing_schema = self.provider.schema.running().is_some();
            if Instant::now() >= due {
                match self.round(sql) {
                    Ok(()) => *self.provider.sql_thread.last_round.lock() = Instant::now(),
                    Err(error) => tracing::warn!("cannot check on the server: {error}"),
                }
                sql.reopen();
                due = Instant::now() + ROUND;
            } else if is_changing_schema || self.blockers.is_waiting() {
                // The next round reports an error that lasts.
                let _ = self.blockers.look(self.provider, sql);
            }
            self.close_sessions(sql);
            let mut rest = due.saturating_duration_since(Instant::now());
            if is_changing_schema || self.blockers.is_waiting() {
                rest = rest.min(CHANGE_POLL);
            }
            thread::park_timeout(if self.closing.is_empty() { rest } else { CLOSE_RETRY });
        }
    }

    fn round(&mut self, sql: &mut Sql) -> Result<(), Box<dyn std::error::Error>> {
        crate::accounts::logins::end_slow_ones();
        self.restore_settings(sql)?;
        self.provider.sql_thread.holdups.look(self.provider, sql)?;
        self.provider
            .server
            .show_majority(self.provider.standing.runtime().is_some_and(|runtime| runtime.is_current()));
        self.reload_certificate(sql);
        self.provider.schema.roster.update(self.provider);
        self.measure_flushed(sql)?;
        crate::commit::unflushed::forget_through(self.provider.sql_thread.flushed());
        self.blockers.look(self.provider, sql)?;
        self.blockers.look_at_readers(self.provider, sql)?;
        // This goes through InnoDB, and so stands still if that does.
        sql.query("SELECT COUNT(*) FROM mysql.wsrep_cluster")?;
        if self.provider.schema.running().is_some() {
            // No commits show meanwhile that the disk works.
            let probe = self.provider.config.store.dir.join("tmp/probe");
            fs::write(&probe, "probe")?;
            fs::File::open(&probe)?.sync_data()?;
        }
        Ok(())
    }

    fn measure_flushed(&mut self, sql: &mut Sql) -> Result<(), SqlError> {
        let (sql_thread, position) = (&self.provider.sql_thread, self.provider.order.position());
        if position > sql_thread.flushed() {
            let (written, flushed) = log_sequence(sql)?;
            let durable = self.sample.take_if(|(_, needed)| *needed <= flushed).map(|(position, _)| position);
            let durable = if written <= flushed { Some(position) } else { durable };
            sql_thread.flushed.fetch_max(durable.unwrap_or_default().0, SeqCst);
            self.sample.get_or_insert((position, written));
        }
        Ok(())
    }

    fn close_sessions(&mut self, sql: &mut Sql) {
        let known = std::mem::take(&mut self.closing);
        for session in self.provider.sessions.matching(|session| session.is_over()) {
            let since = known.get(&session.connection).copied().unwrap_or_else(Instant::now);
            // A request that has committed may go on to hold locks for ever. A lost connection tells its client nothing false.
            let is_spared = (session.is_owed_answer() || session.is_at_gate()) && !session.is_evicted();
            if is_spared || (session.is_busy() && since.elapsed() < GRACE) {
                self.closing.insert(session.connection, since);
            } else if sql.query(&format!("KILL CONNECTION {}", session.connection)).is_err() {
                // It has just closed by itself. Any other is killed again in each round until it is gone, since the server
                // can say OK to a `KILL` and then drop it along with an earlier one.
                self.provider.sessions.forget(session.connection);
            } else if session.is_fenced() {
                self.provider.server.wake_killed(session.connection);
            }
        }
    }

    /// Only the machine's owner can change these, and the server offers no way to forbid it.
    fn restore_settings(&self, sql: &mut Sql) -> Result<(), SqlError> {
        let names = REQUIRED.map(|setting| format!("@@global.{}", setting.name));
        let values = sql.cells(&format!("SELECT {}", names.join(", ")))?;
        for (setting, found) in REQUIRED.iter().zip(values).filter(|(setting, found)| setting.value != found)
        {
            let (name, value, why) = (setting.name, setting.value, setting.why);
            tracing::error!("`{name}` was set to {found}, and is put back to {value} because {why}");
            self.provider.counters.restored_settings.inc();
            let quote = if value.parse::<u64>().is_ok() { "" } else { "'" };
            sql.query(&format!("SET GLOBAL {name} = {quote}{value}{quote}"))?;
        }
        Ok(())
    }

    /// The server takes SIGHUP for itself, so the file is watched instead.
    fn reload_certificate(&mut self, sql: &mut Sql) {
        let (time, Some(credentials)) = (
            certificate_time(self.provider),
            self.provider.standing.runtime().and_then(|runtime| runtime.credentials()),
        ) else {
            return;
        };
        if time == self.certificate {
            return;
        }
        // After a failure it is tried again, since the key may be written a moment after the certificate.
        let reloaded = credentials.reload().map_err(|error| error.to_string());
        match reloaded.and_then(|()| sql.query("FLUSH LOCAL SSL").map_err(|error| error.to_string())) {
            Ok(_) => {
                self.certificate = time;
                tracing::info!("reloaded the certificates");
            }
            Err(error) => tracing::warn!("keeping the certificates in use: {error}"),
        }
    }
}

/// When the last of the member's TLS files was changed.
fn certificate_time(provider: &ProviderState) -> Option<SystemTime> {
    let tls = provider.config.tls.as_ref()?;
    [&tls.ca, &tls.cert, &tls.key]
        .into_iter()
        .filter_map(|file| fs::metadata(file).ok()?.modified().ok())
        .max()
}

/// Makes all that InnoDB has logged durable.
pub fn flush_redo(sql: &mut Sql) -> Result<(), SqlError> {
    let (target, _) = log_sequence(sql)?;
    // `FLUSH` does nothing unless commits are set to flush too.
    let setting = sql.cells("SELECT @@global.innodb_flush_log_at_trx_commit")?.concat();
    sql.query("SET GLOBAL innodb_flush_log_at_trx_commit = 1")?;
    let flushed = sql.query("FLUSH LOCAL ENGINE LOGS");
    sql.query(&format!("SET GLOBAL innodb_flush_log_at_trx_commit = {setting}"))?;
    flushed?;
    while log_sequence(sql)?.1 < target {
        thread::sleep(CLOSE_RETRY);
    }
    Ok(())
}

/// How far InnoDB's redo log reaches, and how far it is durable.
fn log_sequence(sql: &mut Sql) -> Result<(u64, u64), SqlError> {
    let cells = sql.cells(
        "SELECT VARIABLE_VALUE FROM information_schema.GLOBAL_STATUS \
         WHERE VARIABLE_NAME IN ('INNODB_LSN_CURRENT', 'INNODB_LSN_FLUSHED') ORDER BY VARIABLE_NAME",
    )?;
    match cells.iter().filter_map(|cell| cell.parse().ok()).collect::<Vec<u64>>()[..] {
        [written, flushed] => Ok((written, flushed)),
        _ => Err(SqlError { code: 0, message: "InnoDB does not show its log sequence numbers".into() }),
    }
}
