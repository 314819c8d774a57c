//! Keeps the optimizer from searching an index at a bound that its column cannot hold, where it would get other rows.
//!
//! The server stores a bound in the column, which rounds it. Most ranges make up for that, but these four searches do not:
//!
//! - The shortcut for `MIN()` or `MAX()` reads one entry from there, and tests the condition no more. The server leaves it out if a
//!   comparison says that it is expensive, so one with such a bound says that.
//! - A loose scan for those by groups reads one entry of each, and loses the group if that fails the condition. It is dropped.
//! - A `YEAR` stores 0 for what is too large, so `y < 9999` finds nothing, and 2005 for another column's 5. Such a comparison narrows no range.
//! - Partitions by `SYSTEM_TIME` are chosen by whole seconds, and a bound that is left out takes its whole second with it. So a bound
//!   on the end of a version is included.
//!
//! The first two look only at a statement that has one of those functions, and any other bound keeps its plan.

use std::cell::Cell;
use std::ffi::c_uint;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::thread::LocalKey;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::{Hook, Wrapped};
use crate::sys::layout::{FIELD_FLAGS, FIELD_NULL_BYTE, FIELD_VALUE, field};
use crate::sys::methods::{self, Ask, CanSearch, Interval, Narrow};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::sys::vtable::{Slot, methods_of};
use crate::workarounds::doubles::{as_double, is_coarse};
use crate::workarounds::plans::LAST_EQUALITY;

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

// Four values of `scalar_comparison_op`.
const LESS: c_uint = 2;
const AT_MOST: c_uint = 3;
const AT_LEAST: c_uint = 4;
const GREATER: c_uint = 5;

// Three flags of a column.
const BLOB: u32 = 1 << 4;
const PART_OF_KEY: u32 = 1 << 14;
const ENDS_VERSION: u32 = 1 << 28;

/// The places of three methods, and what the last of them gives for yes.
struct Known {
    column_of: Slot<Ask<Opaque>>,
    length: Slot<Ask<u32>>,
    can_search: Slot<CanSearch>,
    yes: u8,
}

static KNOWN: OnceLock<Known> = OnceLock::new();
static NARROW: Hook<Narrow> = Hook::new(methods::RANGES_OF_EQUALITY);
static NARROW_YEARS: Wrapped<Interval> = Wrapped::new(methods::INTERVAL_OF_BITS);
static NARROW_TIMES: Wrapped<Interval> = Wrapped::new(methods::INTERVAL_OF_BITS);
static IS_EXPENSIVE: Wrapped<Ask<bool>> = Wrapped::new(methods::IS_EXPENSIVE);

thread_local! {
    /// The last statement that has a `MIN()` or a `MAX()`, or else 0.
    static EXTREME: Cell<u64> = const { Cell::new(0) };
    /// The last of those that has narrowed a range by an equality with such a bound.
    static ROUNDED: Cell<u64> = const { Cell::new(0) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let (can_search, times) = (methods::CAN_SEARCH.find()?, methods_of("Field_temporal")?);
    let known = Known {
        column_of: methods::COLUMN_OF.find()?,
        length: methods::PACKED_LENGTH.find()?,
        can_search,
        // SAFETY: a column of times says yes without looking at any argument.
        yes: unsafe { can_search.read(times)(null_mut(), null_mut(), null_mut(), false) },
    };
    KNOWN.set(known).map_err(|_| "it is loaded already")?;
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe {
        NARROW.install(narrow)?;
        NARROW_YEARS.install(&["Field_year"], narrow_years)?;
        NARROW_TIMES.install(&["Field_timestampf"], narrow_times)?;
        IS_EXPENSIVE.install(&COMPARISONS, is_expensive)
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
        let is_cheap = || !IS_EXPENSIVE.own(equality)(equality);
        if let Some(thread) = noted_in(&EXTREME).filter(|it| is_cheap() && loses_bound(it, equality)) {
            ROUNDED.set(thread.statement());
        }
        NARROW.own()(equality, search, holder)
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
        if operator > LAST_EQUALITY
            && (as_double(value) < 100.0 || !survives(&Thread::current(), column, value))
        {
            return null_mut();
        }
        NARROW_YEARS.own(column)(column, search, part, comparison, operator, value)
    })
}

/// The condition is tested on each row anyway.
unsafe extern "C" fn narrow_times(
    column: Opaque,
    search: Opaque,
    part: Opaque,
    comparison: Opaque,
    operator: c_uint,
    value: Opaque,
) -> Opaque {
    // SAFETY: the server passes a column, and its own method gets its other arguments.
    guarded(|| unsafe {
        let operator = match (field::<u32>(column, FIELD_FLAGS) & ENDS_VERSION != 0, operator) {
            (true, LESS) => AT_MOST,
            (true, GREATER) => AT_LEAST,
            _ => operator,
        };
        NARROW_TIMES.own(column)(column, search, part, comparison, operator, value)
    })
}

unsafe extern "C" fn is_expensive(comparison: Opaque) -> bool {
    // SAFETY: the server's own method gets the server's argument. No expensive constant is worked out here.
    guarded(|| unsafe {
        IS_EXPENSIVE.own(comparison)(comparison)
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
        let column = known.column_of.of(name)(name);
        if column.is_null() || field::<u32>(column, FIELD_FLAGS) & (PART_OF_KEY | BLOB) != PART_OF_KEY {
            return false;
        }
        let can_search = known.can_search.of(column);
        let length = known.length.of(column)(column) as usize;
        let (value, null_byte) =
            (field::<*mut u8>(column, FIELD_VALUE), field::<*mut u8>(column, FIELD_NULL_BYTE));
        let (kept_value, kept_nulls) =
            (std::slice::from_raw_parts(value, length).to_vec(), null_byte.as_ref().copied());
        let is_lost = bounds.into_iter().filter(|it| !it.is_null()).any(|bound| {
            // The first fails if the two are compared in another order than the index has, as text with a number.
            can_search(column, comparison, bound, false) != known.yes
                || is_coarse(column, bound)
                || !survives(thread, column, bound)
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
