//! Sums the visible rows of some pages, for the comparison of members.
//!
//! It reads the bytes as they are stored. No planner, executor or output function takes part, so nothing runs that a table's
//! owner has defined, and no setting changes the result.

use std::ffi::{CStr, c_char, c_int};
use std::io::{Cursor, Write};
use std::mem::offset_of;
use std::ops::Range;
use std::ptr::null_mut;

use synod_postgres_shared::own_session::{PAGE_SUMS, SUMMED_PAGES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::pg;

/// Three numbers of up to 20 digits for each page, each with a space, and the closing zero.
const ANSWER_BYTES: usize = SUMMED_PAGES as usize * 3 * 21 + 1;

/// The bytes of a row of `pg_class` that the server changes in place, and can change back: the planner's counts, and `relhasindex`.
/// The comparison relies on a sum never coming back.
const RETURNING: [Range<usize>; 2] = [
    offset_of!(pg::FormData_pg_class, relpages)..offset_of!(pg::FormData_pg_class, reltoastrelid),
    offset_of!(pg::FormData_pg_class, relhasindex)..offset_of!(pg::FormData_pg_class, relisshared),
];

static mut QUESTION: *mut c_char = null_mut();

#[derive(Clone, Copy, Default)]
struct Sum {
    rows: u64,
    hash: u64,
}

/// Adds [`PAGE_SUMS`] to the server's settings.
pub(super) fn install() {
    let about = c"Sums some pages of a table, for the comparison of members.";
    super::own_session::define_call(PAGE_SUMS, about, &raw mut QUESTION, on_show);
}

extern "C" fn on_show() -> *const c_char {
    let parse = |question: &CStr| {
        let (table, first) = question.to_str().ok()?.split_once(' ')?;
        table.parse().ok().zip(first.parse::<u32>().ok())
    };
    // SAFETY: the setting is a C string. The answer has that many zeros, and the server frees it after the statement.
    unsafe {
        let Some((table, first)) = parse(CStr::from_ptr(QUESTION)) else { return c"".as_ptr() };
        let answer = pg::palloc0(ANSWER_BYTES).cast::<u8>();
        let mut text = Cursor::new(std::slice::from_raw_parts_mut(answer, ANSWER_BYTES - 1));
        for (page, Sum { rows, hash }) in (u64::from(first)..).zip(sum_pages(table, first)) {
            if rows > 0 {
                write!(text, "{page} {rows} {hash} ").expect("there is room for every page");
            }
        }
        answer.cast()
    }
}

/// A table that has gone has no rows. Can raise an error.
fn sum_pages(table: pg::Oid, first: u32) -> [Sum; SUMMED_PAGES as usize] {
    let (mut sums, lock) = ([Sum::default(); SUMMED_PAGES as usize], pg::AccessShareLock as c_int);
    // SAFETY: a setting is shown within a transaction. The table is locked, and is a heap. The scan is limited to pages that
    // it has, and keeps each row in place until it is asked for the next.
    unsafe {
        let table = pg::try_relation_open(table, lock);
        if table.is_null() {
            return sums;
        }
        if (*table).rd_tableam == pg::GetHeapamTableAmRoutine() {
            // The statement's own snapshot is older than the lock, and would show nothing of a table rewritten since.
            let snapshot = pg::RegisterSnapshot(pg::GetLatestSnapshot());
            let flags = pg::SO_TYPE_TIDRANGESCAN | pg::SO_ALLOW_PAGEMODE;
            let scan = pg::heap_beginscan(table, snapshot, 0, null_mut(), null_mut(), flags);
            let pages = (*scan.cast::<pg::HeapScanDescData>()).rs_nblocks.saturating_sub(first);
            if pages > 0 {
                pg::heap_setscanlimits(scan, first, pages.min(SUMMED_PAGES));
                while let Some(row) = pg::heap_getnext(scan, pg::ForwardScanDirection).as_ref() {
                    let pg::BlockIdData { bi_hi, bi_lo } = row.t_self.ip_blkid;
                    sums[((u32::from(bi_hi) << 16 | u32::from(bi_lo)) - first) as usize].add(row);
                }
            }
            pg::heap_endscan(scan);
            pg::UnregisterSnapshot(snapshot);
        }
        pg::relation_close(table, lock);
    }
    sums
}

impl Sum {
    /// Takes in the row's place, its writer and its values. The rest of its header has hints and locks, in which members differ.
    unsafe fn add(&mut self, row: &pg::HeapTupleData) {
        // SAFETY: the caller passes a row that a scan has found, which has that many bytes.
        let (header, xmin, bytes) = unsafe {
            let bytes = std::slice::from_raw_parts(row.t_data.cast::<u8>(), row.t_len as usize);
            (row.t_data.read(), (*row.t_data).t_choice.t_heap.t_xmin, bytes)
        };
        let columns = u32::from(header.t_infomask2) & pg::HEAP_NATTS_MASK;
        let has_nulls = u32::from(header.t_infomask) & pg::HEAP_HASNULL;
        let fields = [row.t_self.ip_posid.into(), xmin, columns, has_nulls, header.t_hoff.into()];
        self.hash = xxh3_64_with_seed(fields.map(u32::to_le_bytes).as_flattened(), self.hash);
        let (mut from, values) = (offset_of!(pg::HeapTupleHeaderData, t_bits), usize::from(header.t_hoff));
        if row.t_tableOid == pg::RelationRelationId {
            for gap in RETURNING {
                self.hash =
                    xxh3_64_with_seed(bytes.get(from..values + gap.start).unwrap_or_default(), self.hash);
                from = values + gap.end;
            }
        }
        self.hash = xxh3_64_with_seed(bytes.get(from..).unwrap_or_default(), self.hash);
        self.rows += 1;
    }
}
