//! Logs each step of a sequence as a transaction of its own.
//!
//! A step outlives a rollback, and transactions commit in another order than they took their steps. So a step cannot be
//! part of a write set. It is logged while the server holds the sequence's lock, which gives the log a sequence's steps
//! in their order. That lock is kept until the step is chosen, so nobody gets a value that a new primary could give again.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use synod_mariadb_record::{Draft, sequence_step};
use tokio::sync::SetOnce;
use wsrep::{Server, Sql, SqlError, Thread};

use crate::client_error::{self, ClientError};
use crate::park::{WAIT, wait_up_to};
use crate::process::Process;
use crate::standing::Standing;

/// How soon a sequence that is locked is tried again.
const RETRY: Duration = Duration::from_millis(10);
/// The server's error for a column that a table lacks.
const UNKNOWN_COLUMN: u32 = 1054;

/// The values that the server has cached. They must not outlast their term: another primary has no cache, so its `SETVAL()`
/// finds the sequence beyond all of them, and logs no step.
#[derive(Default)]
pub struct Caches {
    /// The sequences that have taken a step in the last term.
    stepped: Mutex<BTreeSet<Vec<u8>>>,
    /// How many threads are dropping the caches of earlier terms.
    closers: AtomicUsize,
}

impl Caches {
    /// Has the server drop the caches of those sequences.
    pub fn begin_term(&'static self, server: &Server, process: &Process, closed: &'static SetOnce<()>) {
        let mut left = std::mem::take(&mut *self.stepped.lock());
        if left.is_empty() {
            return;
        }
        self.closers.fetch_add(1, SeqCst);
        let close = move |sql: &mut Sql| {
            while !left.is_empty() && !closed.initialized() {
                if sql.query("SET NAMES utf8mb4, lock_wait_timeout = 0").is_ok() {
                    left.retain(|table| drop_cache(sql, &quoted(table)).is_err());
                }
                if !left.is_empty() {
                    crate::runners::alight();
                    std::thread::sleep(RETRY);
                    sql.reopen();
                }
            }
            self.closers.fetch_sub(1, SeqCst);
        };
        if let Err(error) = Sql::spawn(server, "synod-sequences", close) {
            process.restart(&format!("the sequences' caches cannot be dropped: {error}"));
        }
    }

    /// Keeps a request of the new term from opening any table before that is done.
    pub fn before_request(&self, standing: &Standing, thread: &Thread) -> Result<(), ClientError> {
        let is_done = || self.closers.load(SeqCst) == 0;
        if is_done() || standing.sequencer_for(thread).is_err() {
            return Ok(());
        }
        wait_up_to(WAIT, is_done);
        let why = "a session of this member's time as a replica still holds a sequence; try it again";
        is_done().then_some(()).ok_or_else(|| ClientError::new(client_error::TIMED_OUT, why))
    }
}

/// Closes the sequence. If a session has it open, as the machine's owner may for ever, its cached values are used up instead.
fn drop_cache(sql: &mut Sql, name: &str) -> Result<(), SqlError> {
    if sql.query(&format!("FLUSH LOCAL TABLES {name}")).is_ok() {
        return Ok(());
    }
    let row = match sql.cells(&format!("SELECT next_not_cached_value, 0, cycle_count FROM {name}")) {
        // A table or a view has taken its name.
        Err(error) if error.code == UNKNOWN_COLUMN => return Ok(()),
        row => row?,
    };
    sql.query(&format!("DO SETVAL({name}, {})", row.join(", "))).map(drop)
}

/// `table` has the database and the name, each with a NUL behind it.
fn quoted(table: &[u8]) -> String {
    let names = String::from_utf8_lossy(table).replace('`', "``");
    format!("`{}`", names.trim_end_matches('\0').replace('\0', "`.`"))
}

/// The events that give the sequence `table` this row.
pub fn events(table: &[u8], image: &[u8]) -> Option<Vec<u8>> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as u32;
    sequence_step(table, image, now)
}

/// Calls `write` once the log has chosen `image` as the row of the sequence `table`.
pub fn log_step(
    caches: &Caches,
    standing: &Standing,
    thread: &Thread,
    table: &[u8],
    image: &[u8],
    write: impl FnOnce(),
) -> Result<(), ClientError> {
    let Some(events) = events(table, image) else {
        return Err(ClientError::new(
            client_error::NOT_SUPPORTED,
            "this sequence has other columns than Synod knows",
        ));
    };
    let mut draft = Draft::default();
    draft.append(&events);
    let sequencer = standing.sequencer_for(thread)?;
    caches.stepped.lock().insert(table.into());
    sequencer.log_step(thread, &mut draft, write)
}
