//! Keeps the value of a generated column from depending on who computes it.
//!
//! The server computes such a column in whichever thread needs it, under that thread's time zone, `sql_mode` and so on.
//! Three rules make that harmless:
//!
//! - A stored column is computed once, by the statement that writes its row. Everybody else keeps the value that is in
//!   InnoDB or in the log.
//! - A virtual column by which a row is found again must come out the same for every session, applier and purge. So it
//!   is computed under the server's [`defaults`]. We call it a *locator*: one that is in an index or a hashed key, one
//!   from which those are computed, and one by which the table is partitioned.
//! - No row reaches InnoDB with a wrong locator.
//!
//! For the first two, each expression gets a copy of its C++ method table, in which `save_in_field` leads here.

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::innodb::changing::Change;
use crate::innodb::defaults::{self, Replaced};
use crate::innodb::images;
use crate::server::fields::Fields;
use crate::sys::abi::{Buffer, Opaque};
use crate::sys::hook::ObjectHook;
use crate::sys::layout::{
    FIELD_FLAGS, FIELD_GENERATOR, FIELD_TABLE, FIELD_VALUE, GENERATOR_EXPRESSION, GENERATOR_IS_STORED,
    IN_KEY, SHARE_PATH, STRING_WORDS, TABLE_GENERATED_COLUMNS, TABLE_RECORDS, field, outer_handler, table_of,
};
use crate::sys::methods::{self, Save};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::sys::vtable::start_of;
use crate::{Sql, Thread};

// The flags of a column.
const BLOB: u32 = 1 << 4;
const IN_PARTITION_FUNCTION: u32 = 1 << 19;
const BEHIND_VIRTUAL_KEY: u32 = 1 << 20;
const HASH_OF_KEY: u32 = 1 << 30;

static SAVE: OnceLock<ObjectHook<Save>> = OnceLock::new();

thread_local! {
    /// The session's own settings while the server opens a table for it, and that table's share.
    static OPENING: Cell<Option<(Replaced<5>, Opaque)>> = const { Cell::new(None) };
    /// Whether [`is_stale`] is computing stored columns.
    static IS_CHECKING: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn install() -> Result<(), String> {
    defaults::find()?;
    SAVE.set(ObjectHook::new(methods::SAVE_IN_FIELD, save_in_field)?)
        .map_err(|_| "it is loaded already".into())
}

/// Tries out that a locator is computed under the server's settings, and a stored column only by its row's writer.
pub fn prove_generated_columns(sql: &mut Sql) -> Result<(), String> {
    const TIME: &str = "'2001-02-03 04:05:06'";
    let mut run = |statement: &str| {
        sql.cells(&statement.replace("$t", "mysql.synod_generated")).map_err(|error| error.to_string())
    };
    run("SET time_zone = '+00:07', div_precision_increment = 0")?;
    run("CREATE TEMPORARY TABLE $t (i INT KEY, t TIMESTAMP NULL, met CHAR(99), \
         v CHAR(99) AS (CONCAT(t, i / 3)) UNIQUE, s CHAR(99) AS (t) STORED) ENGINE = InnoDB")?;
    run(&format!("INSERT INTO $t (i, t) VALUES (1, {TIME})"))?;
    let mut found = run("SELECT v, @@time_zone, @@div_precision_increment FROM $t")?;
    run("SET time_zone = DEFAULT, div_precision_increment = DEFAULT")?;
    let expected = run(&format!("SELECT CONCAT(t, i / 3), '+00:07', 0, {TIME}, {TIME} FROM $t"))?;
    run("INSERT INTO $t (i) VALUES (1) ON DUPLICATE KEY UPDATE met = s")?;
    found.extend(run("DELETE FROM $t RETURNING met")?);
    run(&format!("SET STATEMENT time_zone = '+00:07' FOR INSERT INTO $t (i, t) VALUES (1, {TIME})"))?;
    found.extend(run("DELETE FROM $t RETURNING s")?);
    run("DROP TEMPORARY TABLE $t")?;
    if found != expected {
        return Err(format!("it computes columns otherwise than the releases that Synod knows: {found:?}"));
    }
    Ok(())
}

/// The server has made a handler for a table, and may now prepare the table's expressions. Other sessions will use them.
///
/// # Safety
/// `share` must be that table's `TABLE_SHARE`.
pub(crate) unsafe fn begin_opening(share: Opaque) {
    if let Some(thread) = Thread::current_if_any()
        && OPENING.get().is_none()
    {
        // SAFETY: the caller vouches for the share.
        let is_draft =
            || unsafe { field::<Buffer>(share, SHARE_PATH).bytes().windows(5).any(|it| it == b"/#sql") };
        // An `ALTER TABLE` also works out the defaults of its new columns before we hear of it again.
        let keeps_time_zone = thread.is_altering_table() && is_draft();
        // In those, a time of day must get the statement's date, and a date the session's modes.
        let keeps_date = keeps_time_zone && thread.may_fill_column();
        OPENING.set(Some((defaults::for_preparing(&thread, keeps_time_zone, keeps_date), share)));
    }
}

impl Thread {
    /// Whether its statement is an `ALTER TABLE` that may fill a column from an expression.
    pub fn may_fill_column(&self) -> bool {
        let says = |text: &[u8], word: &str| {
            text.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
        };
        self.is_altering_table()
            && self.with_query(|text| ["default", "stored", "persistent"].iter().any(|it| says(text, it)))
    }
}

/// The `TABLE_SHARE` of the table whose expressions the server may be preparing.
pub(crate) fn share_being_opened() -> Option<Opaque> {
    OPENING.get().map(|(_, share)| share)
}

/// The server has done that, since it opens, makes or alters the table, or destroys the handler, or ends the statement.
pub(crate) fn end_opening() {
    if let Some((replaced, _)) = OPENING.take() {
        // SAFETY: this is called at the end of each statement at the latest.
        unsafe { replaced.restore() };
    }
}

pub(crate) fn is_opening() -> bool {
    OPENING.get().is_some()
}

/// Makes the table's generated columns lead here.
///
/// # Safety
/// `table` must be a `TABLE` of this thread's.
pub(crate) unsafe fn watch(table: Opaque) {
    let hook = SAVE.get().expect("nothing leads here before it is set");
    // SAFETY: the caller vouches for the table, and so for its expressions.
    unsafe { Column::all_of(table).iter().for_each(|column| hook.attach(column.expression())) }
}

unsafe extern "C" fn save_in_field(expression: Opaque, column: Opaque, is_exact: bool) -> c_int {
    // SAFETY: the expression has a copy that `watch` has made, and the server passes the column that it belongs to.
    guarded(|| unsafe {
        let own = ObjectHook::<Save>::own(expression);
        let (thread, target) = (Thread::current(), Column(column));
        if target.is_stored() && !IS_CHECKING.get() && !is_for_new_row(&thread, &target) {
            return 0;
        }
        let replaced = target.is_locator().then(|| defaults::for_computing(&thread));
        let error = own(expression, column, is_exact);
        if let Some(replaced) = replaced {
            replaced.restore();
        }
        if target.is_in_second_record() {
            crate::innodb::old_rows::note_computed(field(column, FIELD_TABLE));
        }
        error
    })
}

/// Whether the server computes `column` for a row that a statement is about to write. It also does so for a row that it
/// deletes or replaces, for one from the log, and whenever InnoDB needs a virtual column that depends on it.
fn is_for_new_row(thread: &Thread, column: &Column) -> bool {
    let server = symbols();
    // The server does not pass its reason on. But for a deletion and for InnoDB it sets up a handler of errors first.
    let for_old_rows = [server.forgiving_handler, server.counting_handler, server.silencing_handler];
    let mut ours: [Opaque; 2] = [null_mut(); 2];
    // SAFETY: a handler has its method table, and then the handler before it, which the server sets. Nothing calls ours.
    let class = unsafe {
        (server.push_error_handler)(thread.0, ours.as_mut_ptr().cast());
        (server.pop_error_handler)(thread.0);
        (!ours[1].is_null()).then(|| start_of(ours[1]))
    };
    let is_for_old_row = for_old_rows.into_iter().any(|it| class == Some(it));
    !is_for_old_row && !column.is_in_second_record() && !images::is_applying() && !thread.is_replaying_rows()
}

/// Whether the table has a `UNIQUE` key that the server checks by a hash, which it keeps in a hidden virtual column.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's.
pub(crate) unsafe fn has_hashed_key(table: Opaque) -> bool {
    // SAFETY: the caller vouches for the table.
    unsafe { Column::all_of(table) }.iter().any(|column| column.flags() & HASH_OF_KEY != 0)
}

/// Sees to it that InnoDB gets the right locators for `change`. Returns false if it is too late for that.
///
/// An `UPDATE` of several tables computes them before its `BEFORE` trigger, and not again. And in a system-versioned
/// table, the server computes the new value of a virtual blob into the buffer that holds the old one.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and the records those that the server has passed to InnoDB.
pub(crate) unsafe fn refresh(fields: &Fields, table: Opaque, change: Change) -> bool {
    let (old, new) = match change {
        Change::Insert(new) => (None, new),
        Change::Update { old, new } => (Some(old), new),
        // InnoDB computes these itself.
        Change::Delete(_) => return true,
    };
    // SAFETY: the caller vouches for the table and the records.
    unsafe {
        let columns = Column::all_of(table);
        if !columns.iter().any(Column::is_locator) {
            return true;
        }
        if old.is_some_and(|old| !is_fresh(fields, table, &columns, old, Column::is_locator)) {
            return false;
        }
        if is_fresh(fields, table, &columns, new, Column::is_locator) {
            return true;
        }
        // The server has looked for a duplicate under a hashed key, and has chosen the partition, by the wrong value.
        if columns.iter().any(|column| column.flags() & (HASH_OF_KEY | IN_PARTITION_FUNCTION | BLOB) != 0) {
            return false;
        }
        compute(table, &columns, Column::is_locator);
        true
    }
}

/// Whether the new row of an `UPDATE` of several tables has a stored column that its `BEFORE` trigger has made wrong. The server
/// has checked the row's constraints with that value, so it is too late to mend it.
///
/// # Safety
/// `handler` must be an open table of InnoDB's, and the records those that the server has passed to it.
pub(crate) unsafe fn is_stale(fields: &Fields, thread: &Thread, handler: Opaque, change: Change) -> bool {
    // SAFETY: the caller vouches for the handler and the record.
    unsafe {
        let table = table_of(handler);
        let new = match change {
            Change::Update { new, .. } => new,
            // A row moves to another partition by an insert.
            Change::Insert(new) if outer_handler(table) != handler => new,
            _ => return false,
        };
        let columns = Column::all_of(table);
        if !columns.iter().any(Column::is_stored) || !thread.is_updating_join() {
            return false;
        }
        IS_CHECKING.set(true);
        let is_fresh = is_fresh(fields, table, &columns, new, Column::is_stored);
        // The trial has used the buffers of stored blobs, and the record may point to one that has moved.
        compute(table, &columns, |column| column.is_stored() && column.flags() & BLOB != 0);
        IS_CHECKING.set(false);
        !is_fresh
    }
}

/// Whether computing the wanted columns of `record` anew would change nothing.
unsafe fn is_fresh(
    fields: &Fields,
    table: Opaque,
    columns: &[Column],
    record: Opaque,
    is_wanted: fn(&Column) -> bool,
) -> bool {
    let image = |record: *const u8| {
        // SAFETY: the caller vouches for the table and its records.
        unsafe { fields.pack(table, record, &mut Vec::new()).to_vec() }
    };
    // SAFETY: as above. The records lie one after the other, and the server computes in the first. Any of them may
    // point into the buffers of virtual blobs, so those are put aside for the trial.
    unsafe {
        let [first, second] = field::<[*mut u8; 2]>(table, TABLE_RECORDS);
        let length = second.offset_from_unsigned(first);
        let given = image(record.cast());
        let kept = std::slice::from_raw_parts(first, length).to_vec();
        let mut blobs = vec![[0usize; STRING_WORDS]; columns.len()];
        first.copy_from(record.cast(), length);
        (symbols().put_blobs_aside)(table, blobs.as_mut_ptr().cast());
        compute(table, columns, is_wanted);
        let computed = image(first);
        (symbols().put_blobs_back)(table, blobs.as_mut_ptr().cast());
        first.copy_from(kept.as_ptr(), length);
        computed == given
    }
}

/// Computes them in the table's first record, which is the one that holds a new row.
unsafe fn compute(table: Opaque, columns: &[Column], is_wanted: fn(&Column) -> bool) {
    for column in columns.iter().filter(|column| is_wanted(column)) {
        // SAFETY: the caller vouches for the table. The server has given any warning already.
        unsafe { (symbols().compute_column)(table, column.0, true) };
    }
}

/// The server's `Field` for a generated column of a table that this thread has open.
struct Column(Opaque);

impl Column {
    /// # Safety
    /// `table` must be a `TABLE` that outlives the result.
    unsafe fn all_of(table: Opaque) -> Vec<Self> {
        // SAFETY: the caller vouches for the table. Its list, if it has one, ends with a null.
        unsafe {
            let list = field::<*const Opaque>(table, TABLE_GENERATED_COLUMNS);
            if list.is_null() {
                return Vec::new();
            }
            (0..).map(|index| *list.add(index)).take_while(|it| !it.is_null()).map(Self).collect()
        }
    }

    fn flags(&self) -> u32 {
        // SAFETY: the column is alive, and has the fields that `layout` names.
        unsafe { field(self.0, FIELD_FLAGS) }
    }

    fn is_stored(&self) -> bool {
        // SAFETY: as above.
        unsafe { field(field(self.0, FIELD_GENERATOR), GENERATOR_IS_STORED) }
    }

    fn expression(&self) -> Opaque {
        // SAFETY: as above.
        unsafe { field(field(self.0, FIELD_GENERATOR), GENERATOR_EXPRESSION) }
    }

    fn is_locator(&self) -> bool {
        !self.is_stored() && self.flags() & (IN_KEY | BEHIND_VIRTUAL_KEY | IN_PARTITION_FUNCTION) != 0
    }

    /// A `REPLACE` and an `ON DUPLICATE KEY UPDATE` point the columns there for a moment, at the row that they have met.
    fn is_in_second_record(&self) -> bool {
        // SAFETY: as above.
        let [first, second] = unsafe { field::<[Opaque; 2]>(field(self.0, FIELD_TABLE), TABLE_RECORDS) };
        // SAFETY: as above.
        first < second && second <= unsafe { field(self.0, FIELD_VALUE) }
    }
}
