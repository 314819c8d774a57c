//! Keeps the history of system-versioned tables whole, and the same on every member.
//!
//! The server ends a row's version at the time of the statement. Unless that lies after the version's start, it drops the version
//! without a word. That happens after a primary whose clock was ahead, and when a statement waits for a row that a later one
//! changes. In the second case the statement [gets a later time](note_read). Any change that is still too early is
//! [refused](refusal). So is a new version that [begins before](check_overlap) the last one with its key has ended.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::Thread;
use crate::innodb::changing::Change;
use crate::innodb::footprint::name_of_row;
use crate::session::clock;
use crate::sys::abi::Opaque;
use crate::sys::layout::{FIELD_FLAGS, FIELD_TABLE, FIELD_VALUE, TABLE_COLUMNS, TABLE_RECORDS, field};

/// The flags of the columns `ROW START` and `ROW END`. Both are a `TIMESTAMP(6)`, since no table is versioned by transaction IDs.
const ROW_START: u32 = 1 << 27;
const ROW_END: u32 = 1 << 28;
/// The end of a version that is current, in microseconds.
const FOR_EVER: u64 = (1 << 31) * clock::MILLION - 1;

const TIMED_OUT: u32 = 1205;
const NOT_SUPPORTED: u32 = 1235;

/// When each key was last given up, by its [row's name](name_of_row). The first map has the later ones.
static FREED: Mutex<[BTreeMap<u64, u64>; 2]> = Mutex::new([BTreeMap::new(), BTreeMap::new()]);
/// At least this many are remembered.
const MIN_FREED: usize = 1 << 17;

thread_local! {
    /// A statement, and the tables that it has found to have no versions. It keeps them open until it ends.
    static PLAIN_TABLES: RefCell<(u64, Vec<Opaque>)> = const { RefCell::new((0, Vec::new())) };
    /// The start of the last version that this thread has made.
    static LAST_START: Cell<u64> = const { Cell::new(0) };
}

/// Whether the thread's statement comes too early to end a version that has this start. Another statement may have begun in
/// the same microsecond. But a statement may replace its own version, and a session that fixes its time gets what it asks for.
fn is_too_early(thread: &Thread, start: u64) -> bool {
    let now = clock::now_of(thread);
    start > now || (start == now && LAST_START.get() != now && !clock::is_fixed(thread))
}

/// The time in the column of `record` that has this flag, in microseconds. A table without versions has none.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and `record` one of its records.
unsafe fn time_in(table: Opaque, record: Opaque, flag: u32) -> Option<u64> {
    // SAFETY: the caller vouches for them. The list ends with a null, and each column points into the first record.
    let [a, b, c, d, e, f, g] = unsafe {
        let list = field::<*const Opaque>(table, TABLE_COLUMNS);
        assert_eq!(field::<Opaque>(*list, FIELD_TABLE), table, "these are not the table's columns");
        let mut columns = (0..).map(|index| *list.add(index)).take_while(|it| !it.is_null());
        let column = columns.find(|&it| field::<u32>(it, FIELD_FLAGS) & flag != 0)?;
        field::<[u8; 7]>(record, field::<usize>(column, FIELD_VALUE) - field::<usize>(table, TABLE_RECORDS))
    };
    let [seconds, fraction] = [[a, b, c, d], [0, e, f, g]].map(|it| u64::from(u32::from_be_bytes(it)));
    Some(seconds * clock::MILLION + fraction)
}

/// The start of the version in `record`. The columns of a table without versions are searched only once in a statement.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and `record` one of its records.
unsafe fn start_of(thread: &Thread, table: Opaque, record: Opaque) -> Option<u64> {
    PLAIN_TABLES.with_borrow_mut(|(statement, tables)| {
        let current = thread.statement();
        if std::mem::replace(statement, current) != current {
            tables.clear();
        }
        if tables.contains(&table) {
            return None;
        }
        // SAFETY: the caller vouches for them.
        let start = unsafe { time_in(table, record, ROW_START) };
        tables.extend(start.is_none().then_some(table));
        start
    })
}

/// The thread has read a row into `record`. If it may change that row, and another statement has done so since this one began,
/// it goes on with the present time.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and `record` one of its records.
pub(crate) unsafe fn note_read(thread: &Thread, table: Opaque, record: Opaque) {
    // SAFETY: the caller vouches for them. An upsert reads the row that it meets into the second record.
    unsafe {
        let is_met = field::<[Opaque; 2]>(table, TABLE_RECORDS)[1] == record;
        // A `REPLACE` has dated its new row by now, so its time must stay.
        if (thread.is_updating_or_deleting() || (is_met && thread.is_inserting()))
            && let Some(start) = start_of(thread, table, record)
            && is_too_early(thread, start)
            && start < clock::time_of_day()
            && thread.is_replicated()
        {
            clock::advance(thread);
        }
    }
}

/// The error and the message for a change that would spoil its table's history.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and the change's records its own.
pub(crate) unsafe fn refusal(thread: &Thread, table: Opaque, change: Change) -> Option<(u32, String)> {
    // SAFETY: the caller vouches for them.
    let period =
        |record| unsafe { Some((time_in(table, record, ROW_START)?, time_in(table, record, ROW_END)?)) };
    let (old, new) = match change {
        Change::Insert(new) => {
            // An applier takes such a row for one of a plain table.
            let why = "this cannot be replicated: replicas would date a row anew whose row_start is zero; give it a real time";
            return (period(new)?.0 == 0).then(|| (NOT_SUPPORTED, why.into()));
        }
        Change::Update { old, new } => (period(old)?, period(new)),
        Change::Delete(old) => (period(old)?, None),
    };
    let ((start, end), now) = (old, clock::now_of(thread));
    // Neither `DELETE HISTORY` nor an update of columns without versioning ends a version. A binlog has the past rows too.
    if end < FOR_EVER || thread.is_replaying_rows() || (new == Some(old) && start != now) {
        return None;
    }
    // A trigger may have moved the statement's time after the new version was dated. The two versions would then overlap.
    let is_misdated = new.is_some_and(|(new_start, _)| ![start, now].contains(&new_start));
    (is_too_early(thread, start) || is_misdated).then(|| {
        let ahead = start.saturating_sub(now) as f64 / clock::MILLION as f64;
        let why = format!(
            "this row's version begins {ahead:.3} s after the statement's time, so its history would be lost; roll back and \
             try again then, and see `synod status` for a wrong clock"
        );
        (TIMED_OUT, why)
    })
}

/// InnoDB has made this change, perhaps after a wait for its key. Gives the error and the message if it must be undone, since
/// another row still had that key at the time from which the new one is dated.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and the change's records its own.
pub(crate) unsafe fn check_overlap(
    thread: &Thread,
    table: Opaque,
    change: Change,
) -> Option<(u32, &'static str)> {
    // SAFETY: the caller vouches for them.
    let current = |record| unsafe {
        let start = start_of(thread, table, record)?;
        (time_in(table, record, ROW_END)? >= FOR_EVER).then(|| Some((name_of_row(table, record)?, start)))?
    };
    let (old, new) = match change {
        Change::Insert(new) => (None, current(new)),
        Change::Update { old, new } => (current(old), current(new)),
        Change::Delete(old) => (current(old), None),
    };
    if old.map(|it| it.0) == new.map(|it| it.0) {
        return None;
    }
    let mut freed = FREED.lock().expect("a panic ends the process");
    // A start that a dump has given, or that a row has kept, would be the same at every try.
    let is_early = new
        .filter(|it| it.1 == clock::now_of(thread))
        .is_some_and(|(row, start)| freed.iter().any(|it| it.get(&row).is_some_and(|&end| start < end)));
    if is_early && !clock::is_fixed(thread) && !thread.is_replaying_rows() {
        let why = "a row with this key was deleted after the statement began, so their versions would overlap; roll back and try again";
        return Some((TIMED_OUT, why));
    }
    if freed[0].len() >= MIN_FREED {
        freed[1] = std::mem::take(&mut freed[0]);
    }
    freed[0].extend(old.map(|(row, _)| (row, clock::now_of(thread).min(clock::time_of_day()))));
    None
}

/// InnoDB has made this change.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and the change's records its own.
pub(crate) unsafe fn note_change(thread: &Thread, table: Opaque, change: Change) {
    if let Change::Insert(new) | Change::Update { new, .. } = change
        // SAFETY: the caller vouches for them.
        && let Some(start) = unsafe { start_of(thread, table, new) }
        && start == clock::now_of(thread)
    {
        LAST_START.set(start);
    }
}
