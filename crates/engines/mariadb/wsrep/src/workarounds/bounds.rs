//! Keeps the optimizer from searching an index at a bound that its column cannot hold, where it would get other rows.
//!
//! The server stores a bound in the column, which rounds it. Most ranges make up for that, but these three searches do not:
//!
//! - The shortcut for `MIN()` or `MAX()` reads one entry from there, and tests the condition no more. The server leaves it out if a
//!   comparison says that it is expensive, so one with such a bound says that.
//! - A loose scan for those by groups reads one entry of each, and loses the group if that fails the condition. It is dropped.
//! - A `YEAR` stores 0 for what is too large, so `y < 9999` finds nothing. Such a comparison narrows no range.
//!
//! The first two look only at a statement that has one of those functions, and any other bound keeps its plan.

use std::cell::Cell;
use std::ffi::c_uint;
use std::mem::transmute;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::thread::LocalKey;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::layout::{FIELD_FLAGS, FIELD_NULL_BYTE, FIELD_VALUE, field};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::sys::vtable::{HEADER, Wrapped, place_in, words_of};
use crate::workarounds::plans::{Interval, LAST_EQUALITY};

/// Those that the shortcut understands. The last stands for several equalities.
const COMPARISONS: [&str; 8] = [
    "Item_func_eq",
    "Item_func_equal",
    "Item_func_lt",
    "Item_func_le",
    "Item_func_gt",
    "Item_func_ge",
    "Item_func_between",
    "Item_equal",
];

// Two flags of a column.
const BLOB: u32 = 1 << 4;
const PART_OF_KEY: u32 = 1 << 14;

type Ask<T> = unsafe extern "C" fn(Opaque) -> T;
/// The server's `get_mm_tree`, which gives the ranges that meet a condition.
type Narrow = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> Opaque;
/// The server's `can_optimize_range`. It gives a `bool` in early releases, and an `enum` in later ones.
type CanSearch = unsafe extern "C" fn(Opaque, Opaque, Opaque, bool) -> u8;

/// The places of three methods, and what the last of them gives for yes.
struct Known {
    column_of: usize,
    length: usize,
    can_search: usize,
    yes: u8,
}

static KNOWN: OnceLock<Known> = OnceLock::new();
static NARROW: Wrapped = Wrapped::new();
static NARROW_YEARS: Wrapped = Wrapped::new();
static IS_EXPENSIVE: Wrapped = Wrapped::new();

thread_local! {
    /// The last statement that has a `MIN()` or a `MAX()`, or else 0.
    static EXTREME: Cell<u64> = const { Cell::new(0) };
    /// The last of those that has narrowed a range by an equality with such a bound.
    static ROUNDED: Cell<u64> = const { Cell::new(0) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let (columns, times) = (words_of("_ZTV5Field")?, words_of("_ZTV14Field_temporal")?);
    let can_search = place_in(columns, "_ZNK5Field18can_optimize_rangeEPK14Item_bool_funcPK4Itemb")?;
    let known = Known {
        column_of: place_in(words_of("_ZTV8Item_ref")?, "_ZN8Item_ref19get_tmp_table_fieldEv")?,
        length: place_in(columns, "_ZNK5Field11pack_lengthEv")?,
        can_search,
        // SAFETY: a column of times says yes without looking at any argument.
        yes: unsafe {
            transmute::<usize, CanSearch>(times[can_search])(null_mut(), null_mut(), null_mut(), false)
        },
    };
    KNOWN.set(known).map_err(|_| "it is loaded already")?;
    let narrowing =
        place_in(words_of("_ZTV10Item_equal")?, "_ZN10Item_equal11get_mm_treeEP15RANGE_OPT_PARAMPP4Item")?;
    let name = "_ZN9Field_bit11get_mm_leafEP15RANGE_OPT_PARAMP8KEY_PARTPK14Item_bool_func20scalar_comparison_opP4Item";
    let intervals = place_in(words_of("_ZTV9Field_bit")?, name)?;
    let expenses = place_in(words_of("_ZTV12Item_func_sp")?, "_ZN12Item_func_sp12is_expensiveEv")?;
    // SAFETY: each list's classes have that method from one base, and its mangled name vouches for its arguments.
    unsafe {
        NARROW.install(&["Item_equal"], narrowing, narrow as Narrow as usize)?;
        NARROW_YEARS.install(&["Field_year"], intervals, narrow_years as Interval as usize)?;
        IS_EXPENSIVE.install(&COMPARISONS, expenses, is_expensive as Ask<bool> as usize)
    }
}

/// The thread's statement has a `MIN()` or a `MAX()`.
pub(crate) fn note_extreme(thread: &Thread) {
    EXTREME.set(thread.statement());
}

/// Whether the current statement must do without loose scans.
pub(crate) fn has_rounded() -> bool {
    noted_in(&ROUNDED).is_some()
}

/// The current thread, if the note is about its statement. Those of its triggers and functions have higher numbers.
fn noted_in(note: &'static LocalKey<Cell<u64>>) -> Option<Thread> {
    Thread::current_if_any().filter(|it| note.get() >= it.statement())
}

/// The server [asks the column](crate::workarounds::plans) about all other comparisons before it takes a loose scan.
unsafe extern "C" fn narrow(equality: Opaque, search: Opaque, holder: Opaque) -> Opaque {
    // SAFETY: the server's own method gets the server's arguments. It too works out no expensive constant.
    guarded(|| unsafe {
        let is_cheap = || !transmute::<usize, Ask<bool>>(IS_EXPENSIVE.own(equality))(equality);
        if let Some(thread) = noted_in(&EXTREME).filter(|it| is_cheap() && loses_bound(it, equality)) {
            ROUNDED.set(thread.statement());
        }
        transmute::<usize, Narrow>(NARROW.own(equality))(equality, search, holder)
    })
}

/// Null stands for all values. An equality with a wrong year only reads rows that then fail the condition.
unsafe extern "C" fn narrow_years(
    column: Opaque,
    search: Opaque,
    part: Opaque,
    comparison: Opaque,
    operator: c_uint,
    value: Opaque,
) -> Opaque {
    // SAFETY: the server's own method gets the server's arguments, and stores the value in the column too.
    guarded(|| unsafe {
        if operator > LAST_EQUALITY && !survives(&Thread::current(), column, value) {
            return null_mut();
        }
        transmute::<usize, Interval>(NARROW_YEARS.own(column))(
            column, search, part, comparison, operator, value,
        )
    })
}

unsafe extern "C" fn is_expensive(comparison: Opaque) -> bool {
    // SAFETY: the server's own method gets the server's argument. No expensive constant is worked out here.
    guarded(|| unsafe {
        transmute::<usize, Ask<bool>>(IS_EXPENSIVE.own(comparison))(comparison)
            || noted_in(&EXTREME).is_some_and(|thread| loses_bound(&thread, comparison))
    })
}

/// Whether this compares an indexed column with a constant that a search of the index would get wrong.
///
/// # Safety
/// `comparison` must be of one of the listed classes, resolved, and a part of the thread's statement.
unsafe fn loses_bound(thread: &Thread, comparison: Opaque) -> bool {
    let known = KNOWN.get().expect("it was set first");
    let mut parts = [null_mut(); 3];
    // SAFETY: the server takes the comparison apart into a column and up to two constants, as it does for the shortcut. The
    // column may hold a row that has been read already, so its bytes are put back.
    unsafe {
        if !(symbols().split_comparison)(comparison, &mut parts, &mut false) {
            return false;
        }
        let [name, bounds @ ..] = parts;
        let column = transmute::<usize, Ask<Opaque>>(method(name, known.column_of))(name);
        if column.is_null() || field::<u32>(column, FIELD_FLAGS) & (PART_OF_KEY | BLOB) != PART_OF_KEY {
            return false;
        }
        let can_search = transmute::<usize, CanSearch>(method(column, known.can_search));
        let length = transmute::<usize, Ask<u32>>(method(column, known.length))(column) as usize;
        let (value, null_byte) =
            (field::<*mut u8>(column, FIELD_VALUE), field::<*mut u8>(column, FIELD_NULL_BYTE));
        let (kept_value, kept_nulls) =
            (std::slice::from_raw_parts(value, length).to_vec(), null_byte.as_ref().copied());
        let is_lost = bounds.into_iter().filter(|it| !it.is_null()).any(|bound| {
            // The first fails if the two are compared in another order than the index has, as text with a number.
            can_search(column, comparison, bound, false) != known.yes || !survives(thread, column, bound)
        });
        value.copy_from(kept_value.as_ptr(), length);
        kept_nulls.into_iter().for_each(|it| null_byte.write(it));
        is_lost
    }
}

/// Stores a value in a column, and says whether it is still the same.
///
/// # Safety
/// The column's bytes must be free for that.
unsafe fn survives(thread: &Thread, column: Opaque, value: Opaque) -> bool {
    // SAFETY: the server makes the same two calls for a range.
    unsafe {
        (symbols().store_in_column)(value, column, true) == 0
            && (symbols().compare_with_stored)(thread.0, column, value) == 0
    }
}

/// # Safety
/// `object` must have a virtual method at `place`, which counts the header of its table.
unsafe fn method(object: Opaque, place: usize) -> usize {
    // SAFETY: the caller vouches for it.
    unsafe { *field::<*const usize>(object, 0).add(place - HEADER) }
}
