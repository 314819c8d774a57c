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
use wsrep::{Sql, Thread};

use crate::failure::{self, Failure};
use crate::member::{Member, WAIT, wait_up_to};

/// How soon a sequence that a session still holds is tried again.
const RETRY: Duration = Duration::from_millis(10);

/// The values that the server has cached. They must not outlast their term: another primary has no cache, so its `SETVAL()`
/// finds the sequence beyond all of them, and logs no step.
#[derive(Default)]
pub struct Caches {
    /// The sequences that have taken a step in the last term.
    stepped: Mutex<BTreeSet<Vec<u8>>>,
    /// How many threads are closing those of earlier terms.
    closers: AtomicUsize,
}

impl Caches {
    /// Has the server close those sequences. A session of the former role may hold one, until the keeper has ended it.
    pub fn begin_term(&'static self, member: &'static Member) {
        let mut left = std::mem::take(&mut *self.stepped.lock());
        if left.is_empty() {
            return;
        }
        self.closers.fetch_add(1, SeqCst);
        let close = move |sql: &mut Sql| {
            while !left.is_empty() && !member.closed.initialized() {
                if sql.query("SET NAMES utf8mb4, lock_wait_timeout = 0").is_ok() {
                    left.retain(|table| sql.query(&format!("FLUSH LOCAL TABLES {}", quoted(table))).is_err());
                }
                if !left.is_empty() {
                    std::thread::sleep(RETRY);
                    sql.reopen();
                }
            }
            self.closers.fetch_sub(1, SeqCst);
        };
        if let Err(error) = Sql::spawn(&member.server, "synod-sequences", close) {
            member.restart(&format!("the sequences' caches cannot be dropped: {error}"));
        }
    }

    /// Keeps a request of the new term from opening any table before that is done.
    pub fn before_request(&self, member: &Member, thread: &Thread) -> Result<(), Failure> {
        let is_done = || self.closers.load(SeqCst) == 0;
        if is_done() || member.sequencer_for(thread).is_err() {
            return Ok(());
        }
        wait_up_to(WAIT, is_done);
        let why = "a session of this member's time as a replica still holds a sequence; try it again";
        is_done().then_some(()).ok_or_else(|| Failure::new(failure::TIMED_OUT, why))
    }
}

/// `table` has the database and the name, each with a NUL behind it.
fn quoted(table: &[u8]) -> String {
    let names = String::from_utf8_lossy(table).replace('`', "``");
    format!("`{}`", names.trim_end_matches('\0').replace('\0', "`.`"))
}

/// Calls `write` once the log has chosen `image` as the row of the sequence `table`.
pub fn log_step(
    member: &Member,
    thread: &Thread,
    table: &[u8],
    image: &[u8],
    write: impl FnOnce(),
) -> Result<(), Failure> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as u32;
    let Some(events) = sequence_step(table, image, now) else {
        return Err(Failure::new(failure::NOT_SUPPORTED, "this sequence has other columns than Synod knows"));
    };
    let mut draft = Draft::default();
    draft.append(&events);
    let sequencer = member.sequencer_for(thread)?;
    member.sequences.stepped.lock().insert(table.into());
    sequencer.log_step(thread, &mut draft, write)
}
