//! Ends a schema change that holds up writes for long. It changes nothing then, so replicas skip it.
//!
//! The clock must not fail an ordinary migration on a slow disk or a busy machine. So it starts only when InnoDB is
//! about to go through the rows, and only if there are so many that a quick machine would need about that long.
//! Few rows can take long too, as with a costly expression, and a failover would wait as long again. So work counts there.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::time::Duration;

use wsrep::{Allowance, Pass, Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::rules::definitions::bytes_of;
use crate::rules::table_rules;
use crate::schema::builds;
use crate::state::ProviderState;

pub const LIMIT: Duration = Duration::from_secs(1);
/// The processor's time for small tables. A replica needs as much, and may have to finish the change before it first.
const SMALL_WORK: Duration = Duration::from_secs(4);
/// The time by the clock for small tables, in case the primary gets little of a processor. No session can allow more.
const SMALL_LIMIT: Duration = Duration::from_secs(8);
const _: () = assert!(SMALL_LIMIT.as_secs() < 10, "writes may not stop for 10 s");
/// A table is small if it is so in both ways. Its files lack the rows that InnoDB has yet to write.
const LARGE_BYTES: u64 = 32 << 20;
const LARGE_ROWS: u64 = 200_000;

thread_local! {
    /// The last statement and table that were measured, and whether that is large. Each of its partitions would ask again.
    static MEASURED: RefCell<Option<(u64, PathBuf, bool)>> = const { RefCell::new(None) };
    /// The last statement that would have been built if it had said `FORCE`.
    static LACKS_FORCE: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The thread's statement would have been built if it had said `FORCE`. An overrun is to say so.
pub fn advise_force(thread: &Thread) {
    LACKS_FORCE.set(Some(thread.statement()));
}

/// The thread's schema change is about to go through the rows of the table at `path`. A session's own limit counts from
/// now, for any table.
pub fn start(provider: &ProviderState, thread: &Thread, path: &Path, pass: Pass) {
    // Any other statement reads only the row of a sequence, and may have several steps.
    let can_be_undone = thread.is_altering_table()
        || thread.is_dropping_index()
        || thread.subject() == Some(Subject::Maintenance);
    if !can_be_undone || provider.schema.connection() != Some(thread.connection()) {
        return;
    }
    let allowances: &[_] = match thread.time_limit() {
        Some(_) if is_capped(provider, thread) => &[Allowance::Time(SMALL_LIMIT)],
        Some(limit) => &[Allowance::Time(limit)],
        None if is_large(provider, thread.statement(), path) => &[Allowance::Time(LIMIT)],
        None => &[Allowance::Work(SMALL_WORK), Allowance::Time(SMALL_LIMIT)],
    };
    thread.limit_pass(pass, allowances);
}

/// Whether the session allows more time than a failover may wait for a replica to run the change. Without another store there is
/// no failover, and without builds a large table could not be changed at all.
fn is_capped(provider: &ProviderState, thread: &Thread) -> bool {
    thread.time_limit() > Some(SMALL_LIMIT)
        && provider.catalog().has_level(builds::LEVEL)
        && provider.standing.runtime().is_some_and(|runtime| !runtime.successors(&provider.config).is_empty())
}

/// Whether a change of the table at `path` should not hold up all writes: it is large, or its session expects it to be slow.
pub fn may_take_long(provider: &ProviderState, thread: &Thread, path: &Path) -> bool {
    match thread.time_limit() {
        Some(limit) if limit > SMALL_LIMIT => true,
        Some(limit) if limit <= LIMIT => false,
        _ => is_large(provider, thread.statement(), path),
    }
}

fn is_large(provider: &ProviderState, statement: u64, path: &Path) -> bool {
    MEASURED.with_borrow_mut(|measured| {
        measured.take_if(|(its_statement, its_path, _)| *its_statement != statement || its_path != path);
        let measure = || bytes_of(path) >= LARGE_BYTES || has_many_rows(provider, path);
        let (_, _, is_large) = measured.get_or_insert_with(|| (statement, path.into(), measure()));
        *is_large
    })
}

fn has_many_rows(provider: &ProviderState, path: &Path) -> bool {
    let name = table_rules::innodb_name(path);
    let rows = format!(
        "SELECT SUM(NUM_ROWS) AS total FROM information_schema.INNODB_SYS_TABLESTATS \
         WHERE SUBSTRING_INDEX(NAME, '#P#', 1) = BINARY '{name}' HAVING total >= {LARGE_ROWS}"
    );
    provider.catalog().may_find(rows)
}

/// The error to give in place of the server's, if the limit has stopped the thread's statement.
pub fn explain(thread: &Thread, code: u32) -> Option<ClientError> {
    let is_interruption = [client_error::INTERRUPTED, client_error::STATEMENT_TIMEOUT].contains(&code);
    if !is_interruption || !thread.has_overrun_limit() {
        return None;
    }
    if LACKS_FORCE.get() == Some(thread.statement()) {
        let advice = "this held up writes for too long, and was undone. An index on a virtual column, or beside a change of a \
                      column, is built only with the whole table: send ALTER TABLE ..., FORCE, or use pt-online-schema-change";
        return Some(ClientError::new(client_error::STATEMENT_TIMEOUT, advice));
    }
    if is_capped(ProviderState::get(), thread) {
        let advice = "this change cannot be built beside the log, and was undone since a failover would wait too long for it. \
                      Send a plain ALTER TABLE, without LOCK=EXCLUSIVE, LOCK TABLES or synod_txn_id(). \
                      For a partitioned table, use pt-online-schema-change";
        return Some(ClientError::new(client_error::STATEMENT_TIMEOUT, advice));
    }
    thread.time_limit().is_none().then(overrun)
}

pub fn overrun() -> ClientError {
    let advice = "this held up writes for too long, and was undone. Use pt-online-schema-change, \
                  or allow it longer with SET max_statement_time = SECONDS";
    ClientError::new(client_error::STATEMENT_TIMEOUT, advice)
}
