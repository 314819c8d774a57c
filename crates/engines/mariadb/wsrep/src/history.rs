//! Finds the rows of system-versioned tables that an applier would not insert as they are.

use crate::abi::Opaque;
use crate::definition::{FIELD_FLAGS, field};
use crate::generated::{FIELD_TABLE, FIELD_VALUE, TABLE_GENERATED_COLUMNS, TABLE_RECORDS};

/// A `TABLE` has the list of all its columns just before that of the generated ones.
const TABLE_COLUMNS: usize = TABLE_GENERATED_COLUMNS - size_of::<usize>();
/// The flag of the column `ROW START`, which is a `TIMESTAMP(6)` of this many bytes.
const ROW_START: u32 = 1 << 27;
const TIMESTAMP_BYTES: usize = 7;

/// Whether `record` has a `row_start` of zero. An applier takes that for a row of a plain table, and gives it new times.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and `record` one of its records.
pub(crate) unsafe fn starts_at_zero(table: Opaque, record: Opaque) -> bool {
    // SAFETY: the caller vouches for them. The list ends with a null, and each column points into the first record.
    unsafe {
        let list = field::<*const Opaque>(table, TABLE_COLUMNS);
        assert_eq!(field::<Opaque>(*list, FIELD_TABLE), table, "these are not the table's columns");
        let mut columns = (0..).map(|index| *list.add(index)).take_while(|it| !it.is_null());
        columns.find(|&it| field::<u32>(it, FIELD_FLAGS) & ROW_START != 0).is_some_and(|column| {
            let place = field::<usize>(column, FIELD_VALUE) - field::<usize>(table, TABLE_RECORDS);
            field::<[u8; TIMESTAMP_BYTES]>(record, place) == [0; TIMESTAMP_BYTES]
        })
    }
}
