//! The sessions that look keys up. They start when there is work for them, and end when there is none.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, RwLock};
use synod_telemetry::{Counter, Metrics};
use wsrep::{Server, Sql};

use super::cascades::Cascades;
use super::targets::Target;

/// This many reads at once make 32,000 a second on a disk that takes a millisecond.
pub const MAX_READERS: usize = 32;
/// Reading ahead stops when nothing has come from the disk for this long, and a reader ends when it has been idle as long.
const LINGER: Duration = Duration::from_secs(2);
/// The server frees the memory of a reader's statements only when its session ends.
const LOOKUPS_PER_SESSION: usize = 100;
/// This ends a lookup that the server makes by a scan after all. In a session of our own it counts from the session's start.
const ROWS_EXAMINED_PER_LOOKUP: usize = 64;

/// A reader must take no snapshot, since that holds up commits, and must wait for no lock, since an applier waits for it. The
/// optimizer would otherwise look each key up once more, to count its rows.
const SETTINGS: &str = "SET NAMES utf8mb4, sql_mode = '', time_zone = '+00:00', tx_isolation = 'READ-UNCOMMITTED', \
    lock_wait_timeout = 0, eq_range_index_dive_limit = 1";

/// Lets readers work for one write set, until it is cancelled.
#[derive(Clone, Default)]
pub struct Ticket {
    is_cancelled: Arc<RwLock<bool>>,
}

impl Ticket {
    /// Waits for the lookups that have begun. No other will.
    pub fn cancel(&self) {
        *self.is_cancelled.write() = true;
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.try_read().is_none_or(|is_cancelled| *is_cancelled)
    }
}

pub enum Job {
    /// Some keys of one index.
    Lookup { target: Arc<Target>, conditions: Vec<String> },
    /// Lasts until it has been through these.
    Scouting(Cascades),
}

pub struct Readers {
    server: Server,
    state: Mutex<State>,
    has_work: Condvar,
    /// When an applier or a reader last read from the disk.
    last_miss: Mutex<Option<Instant>>,
    bytes_read: Counter,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<(Job, Ticket)>,
    threads: Vec<JoinHandle<()>>,
    is_closed: bool,
}

impl Readers {
    pub fn new(server: Server, metrics: &Metrics) -> Self {
        let help = "Read from disk for the appliers, before they needed it";
        Self {
            server,
            state: Mutex::default(),
            has_work: Condvar::new(),
            last_miss: Mutex::default(),
            bytes_read: metrics.counter("synod_mariadb_read_ahead_bytes_total", help),
        }
    }

    pub fn note_miss(&self) {
        *self.last_miss.lock() = Some(Instant::now());
    }

    pub fn are_needed(&self) -> bool {
        self.last_miss.lock().is_some_and(|then| then.elapsed() < LINGER)
    }

    pub fn add(self: &Arc<Self>, job: Job, ticket: &Ticket) {
        let mut state = self.state.lock();
        state.waiting.push_back((job, ticket.clone()));
        if self.has_work.notify_one() {
            return;
        }
        state.threads.retain(|thread| !thread.is_finished());
        if state.threads.len() < MAX_READERS && !state.is_closed {
            let readers = self.clone();
            match Sql::spawn(&self.server, "synod-reader", move |sql| readers.run(sql)) {
                Ok(thread) => state.threads.push(thread),
                Err(_) => drop(state.waiting.pop_back()),
            }
        }
    }

    pub fn join(&self) {
        self.state.lock().is_closed = true;
        self.has_work.notify_all();
        let threads = std::mem::take(&mut self.state.lock().threads);
        threads.into_iter().for_each(|thread| thread.join().expect("a panic ends the process"));
    }

    fn run(self: &Arc<Self>, sql: &mut Sql) {
        let mut session = Session { is_prepared: sql.query(SETTINGS).is_ok(), sql, allowed: 0 };
        while let Some((job, ticket)) = self.next() {
            match job {
                Job::Lookup { target, conditions } => {
                    self.look_up(&mut session, &ticket, &target, &conditions)
                }
                Job::Scouting(cascades) => _ = cascades.scout(self, &mut session, &ticket),
            }
        }
    }

    fn next(&self) -> Option<(Job, Ticket)> {
        let mut state = self.state.lock();
        self.has_work.wait_while_for(&mut state, |it| it.waiting.is_empty() && !it.is_closed, LINGER);
        state.waiting.pop_front()
    }

    fn look_up(&self, session: &mut Session, ticket: &Ticket, target: &Target, conditions: &[String]) {
        let before = wsrep::bytes_read_from_disk();
        if session.query(ticket, &target.statement(conditions), ROWS_EXAMINED_PER_LOOKUP).is_none() {
            return;
        }
        let read = wsrep::bytes_read_from_disk() - before;
        target.note_lookup(conditions.len(), read > 0);
        if read > 0 {
            self.bytes_read.add(read);
            self.note_miss();
        }
    }
}

/// A reader's session.
pub struct Session<'a> {
    sql: &'a mut Sql,
    is_prepared: bool,
    /// How many rows its statements were allowed to examine.
    allowed: usize,
}

impl Session<'_> {
    /// Runs a statement whose `LIMIT` lets it examine so many `rows`, unless the ticket is cancelled. One that fails gives no rows.
    pub fn query(
        &mut self,
        ticket: &Ticket,
        statement: &str,
        rows: usize,
    ) -> Option<Vec<Vec<Option<Vec<u8>>>>> {
        if self.allowed >= LOOKUPS_PER_SESSION * ROWS_EXAMINED_PER_LOOKUP {
            self.sql.reopen();
            (self.is_prepared, self.allowed) = (self.sql.query(SETTINGS).is_ok(), 0);
        }
        let _running = ticket.is_cancelled.try_read().filter(|is_cancelled| !**is_cancelled)?;
        self.allowed += rows.max(ROWS_EXAMINED_PER_LOOKUP);
        let result =
            self.is_prepared.then(|| self.sql.query(&format!("{statement} ROWS EXAMINED {}", self.allowed)));
        let result = result?.inspect_err(|error| tracing::debug!("cannot read ahead: error {}", error.code));
        Some(result.unwrap_or_default())
    }
}
