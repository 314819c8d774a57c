//! Shows an applier's caller each row that the applier is about to update or delete.
//!
//! The server's `Rows_log_event::find_row` fetches a row by the key in its before image, with InnoDB's `rnd_pos`, and
//! ignores the other columns. So our override of that method packs the stored row as an image, with `pack_row`, the
//! function that made the logged one on the primary.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::NonNull;

use crate::Sql;
use crate::server::fields::Fields;
use crate::sys::abi::Opaque;
use crate::sys::layout::table_of;

/// `HA_ERR_KEY_NOT_FOUND`, on which an applier rolls its transaction back.
const NO_SUCH_ROW: c_int = 120;

struct Checker<'a> {
    is_expected: &'a mut dyn FnMut(&[u8]) -> bool,
    buffer: Vec<u8>,
}

thread_local! {
    /// Points to the [`Checker`] of the call of [`checking_rows`] that is under way.
    static CHECKER: Cell<Option<NonNull<c_void>>> = const { Cell::new(None) };
}

/// Runs `work`, and shows `is_expected` each row that this thread looks up meanwhile in order to change it, as an
/// image with all columns. InnoDB gives NULL for a virtual one. If that returns false, the server is told that there is
/// no such row.
pub fn checking_rows<T>(is_expected: &mut dyn FnMut(&[u8]) -> bool, work: impl FnOnce() -> T) -> T {
    struct Forget;
    impl Drop for Forget {
        fn drop(&mut self) {
            CHECKER.set(None);
        }
    }
    let mut checker = Checker { is_expected, buffer: Vec::new() };
    CHECKER.set(Some(NonNull::from(&mut checker).cast()));
    let _forget = Forget;
    work()
}

/// Whether the thread is inside [`checking_rows`], and so takes its rows from the log.
pub(crate) fn is_applying() -> bool {
    CHECKER.get().is_some()
}

/// Tries out that a row reaches the check as it was stored, and that the check can stop its deletion. Call it after
/// [`find_fields`](crate::find_fields).
pub fn prove_row_checks(sql: &mut Sql) -> Result<(), String> {
    let mut run = |statement: &str| sql.query(statement).map_err(|error| error.to_string());
    run("CREATE TEMPORARY TABLE mysql.synod_row (id TINYINT KEY, n INT, t TINYBLOB) ENGINE = InnoDB")?;
    run("INSERT INTO mysql.synod_row VALUES (7, NULL, 'ab')")?;
    let mut seen = Vec::new();
    let mut refuse = |row: &[u8]| {
        seen.push(row.to_vec());
        false
    };
    // A deletion in sorted order looks its rows up as an applier does. Its error, if it has one, is of no interest.
    let _ = checking_rows(&mut refuse, || run("DELETE FROM mysql.synod_row ORDER BY n LIMIT 1"));
    let left = run("SELECT * FROM mysql.synod_row")?.len();
    run("DROP TEMPORARY TABLE mysql.synod_row")?;
    if seen != [[0b1111_1010, 7, 2, b'a', b'b']] || left != 1 {
        return Err(format!("it looks rows up otherwise than the releases that Synod knows: {seen:?}"));
    }
    Ok(())
}

/// InnoDB has fetched `record` through `handler`. Returns the error that the server is to get, or 0.
///
/// # Safety
/// `handler` must be an open table of this thread's, and `record` the buffer that InnoDB has just filled.
pub(crate) unsafe fn after_fetch(handler: Opaque, record: *const u8) -> c_int {
    let Some(pointer) = CHECKER.take() else { return 0 };
    let fields = Fields::get().expect("nothing is applied before the fields are found");
    // SAFETY: the pointer is set only while `checking_rows` holds the checker. It is out of the cell now, so nothing
    // else can borrow that. The caller vouches for the row.
    let is_expected = unsafe {
        let Checker { is_expected, buffer } = pointer.cast::<Checker<'_>>().as_mut();
        is_expected(fields.pack(table_of(handler), record, buffer))
    };
    CHECKER.set(Some(pointer));
    if is_expected { 0 } else { NO_SUCH_ROW }
}
