//! Lets one transaction at a time add documents to `FULLTEXT` indexes.
//!
//! InnoDB numbers a document as its row is written, indexes it as that commits, and takes both to be in the same order. A document
//! that commits after a higher one is missed by searches for phrases, and can be lost in a crash. So a transaction takes the *turn*
//! before its first such row, and keeps it until it is over. Appliers need none, since they [keep the log's order](crate::apply).
//!
//! InnoDB's search for deadlocks does not see this lock. So waiters look whether the holder waits for one of their rows.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use parking_lot::Mutex;
use wsrep::Thread;

use crate::catalog::Catalog;
use crate::client_error::{self, ClientError};
use crate::commit::victims::Victims;
use crate::maintenance::blockers::{ROW_POLL, read_row_waits};
use crate::park::RECHECK_PERIOD;

/// The server gives this number to no transaction.
const NOBODY: u64 = u64::MAX;

struct Place {
    transaction: u64,
    connection: u64,
    thread: std::thread::Thread,
    /// The holder waits for one of its rows, directly or through others.
    is_in_the_way: bool,
}

struct Line {
    /// The first has the turn.
    places: VecDeque<Place>,
    /// When the holder has got the turn, or was last looked at.
    looked: Option<Instant>,
}

static LINE: Mutex<Line> = Mutex::new(Line { places: VecDeque::new(), looked: None });
/// The transaction that has the turn. It spares all others that lock.
static HOLDER: AtomicU64 = AtomicU64::new(NOBODY);

/// Waits until the thread's transaction has the turn, behind all that asked earlier. It fails as a wait for a row does.
pub fn take(catalog: Catalog, victims: &Victims, thread: &Thread) -> Result<(), ClientError> {
    // Rows that belong to no transaction of the server's are never committed.
    let Some(transaction) = thread.transaction().filter(|&it| it != HOLDER.load(SeqCst)) else {
        return Ok(());
    };
    let place = Place {
        transaction,
        connection: thread.connection(),
        thread: std::thread::current(),
        is_in_the_way: false,
    };
    change_line(|places| places.push_back(place));
    let result = wait(catalog, victims, thread, transaction);
    if result.is_err() {
        leave(transaction);
    }
    result
}

/// The transaction has committed in InnoDB, or never will. This does not block.
pub fn end(transaction: u64) {
    if HOLDER.load(SeqCst) == transaction {
        leave(transaction);
    }
}

fn leave(transaction: u64) {
    change_line(|places| places.retain(|it| it.transaction != transaction));
}

fn change_line(change: impl FnOnce(&mut VecDeque<Place>)) {
    let mut line = LINE.lock();
    change(&mut line.places);
    let holder = line.places.front().map_or(NOBODY, |it| it.transaction);
    if HOLDER.swap(holder, SeqCst) != holder {
        line.looked = Some(Instant::now());
        line.places.front().into_iter().for_each(|it| it.thread.unpark());
    }
}

fn wait(catalog: Catalog, victims: &Victims, thread: &Thread, transaction: u64) -> Result<(), ClientError> {
    let began = Instant::now();
    let mut limit = None;
    loop {
        // An abort gives the turn away at once, so it must be seen here even if the turn has come.
        if victims.is_aborted(transaction) {
            thread.request_rollback();
            return Err(ClientError::aborted());
        }
        if HOLDER.load(SeqCst) == transaction {
            return Ok(());
        }
        ClientError::of_interruption(thread).map_or(Ok(()), Err)?;
        look_for_deadlock(catalog);
        if LINE.lock().places.iter().skip(1).any(|it| it.transaction == transaction && it.is_in_the_way) {
            thread.request_rollback();
            let why = "the transaction was rolled back, for a deadlock with another that writes text with a FULLTEXT index; try it again";
            return Err(ClientError::new(client_error::ABORTED, why));
        }
        if began.elapsed() >= *limit.get_or_insert_with(|| thread.row_lock_limit()) {
            let why = "lock wait timeout exceeded: one transaction at a time writes text with a FULLTEXT index; try again";
            return Err(ClientError::new(client_error::TIMED_OUT, why));
        }
        crate::runners::alight();
        std::thread::park_timeout(RECHECK_PERIOD);
    }
}

/// Marks the waiters that the holder waits for. One waiter looks for all, and only at a holder that takes long.
fn look_for_deadlock(catalog: Catalog) {
    let (holder, mut awaited) = {
        let mut line = LINE.lock();
        let Some(holder) =
            line.places.front().filter(|_| line.looked.is_some_and(|it| it.elapsed() >= ROW_POLL))
        else {
            return;
        };
        let found = (holder.transaction, vec![holder.connection]);
        line.looked = Some(Instant::now());
        found
    };
    // If that fails each time, the waits end at their limits.
    let waits = catalog.look(read_row_waits).unwrap_or_default();
    while let Some(&[_, next]) =
        waits.iter().find(|[waiter, next]| awaited.contains(waiter) && !awaited.contains(next))
    {
        awaited.push(next);
    }
    let mut line = LINE.lock();
    if HOLDER.load(SeqCst) == holder {
        line.places.iter_mut().skip(1).for_each(|it| it.is_in_the_way = awaited.contains(&it.connection));
    }
}
