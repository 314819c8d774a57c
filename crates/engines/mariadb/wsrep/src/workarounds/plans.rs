//! Keeps the optimizer from two ways of reading an index that give wrong rows.
//!
//! It asks a column before it takes either, and reads the rows in another way if that says no.
//!
//! - An index pads a `CHAR` with blanks, and a comparison in a `NOPAD` collation does not. So only equality may narrow such a column.
//! - A loose scan for `MIN()` and `MAX()` by groups mistakes several intervals of their column. It repeats groups, or takes `NULL`
//!   for the least value. The column sees one comparison at a time, so it allows none.

use std::ffi::c_uint;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::layout::{COLLATION_FLAGS, field};
use crate::sys::methods::{self, Ask, Interval};
use crate::sys::symbols::{address, symbols};
use crate::sys::vtable::{Slot, Table, constant_words, methods_of};

/// A flag of a collation.
const NOPAD: c_uint = 0x20000;

/// The last of the two values of `scalar_comparison_op` that stand for `=` and `<=>`.
pub(crate) const LAST_EQUALITY: c_uint = 1;

/// What is known of the class of `CHAR` and `BINARY` columns.
struct Chars {
    collation: Ask<Opaque>,
    /// The address of the collation of `BINARY`, whose values all have the full length.
    binary: usize,
}

static INTERVAL: Hook<Interval> = Hook::new(methods::INTERVAL_OF_CHARS);
static CHARS: OnceLock<Chars> = OnceLock::new();

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: these symbols are collations, all columns have one base, and the caller vouches for the threads.
    unsafe {
        if !is_nopad(address("my_charset_utf8mb4_nopad_bin")?) || is_nopad(address("my_charset_utf8mb4_bin")?)
        {
            return Err("it describes a collation otherwise than the releases that Synod knows".into());
        }
        let chars = Chars {
            collation: methods::COLLATION_OF.find()?.read(methods_of("Field_string")?),
            binary: address("my_charset_bin")?.addr(),
        };
        CHARS.set(chars).map_err(|_| "it is loaded already")?;
        INTERVAL.install(interval)?;
        forbid_loose_scans()
    }
}

/// Gives each class of column the answer of an `ENUM`, which is no.
unsafe fn forbid_loose_scans() -> Result<(), String> {
    let slot = methods::CAN_SCAN_LOOSELY.find()?;
    // SAFETY: the caller vouches that no thread uses those tables.
    column_classes()?.into_iter().try_for_each(|table| unsafe { slot.replace(table, slot.current()) })
}

/// The method tables of all columns but `ENUM` and `SET`. Those of `UUID` and its like are not exported, so they are found by what
/// they inherit.
pub(crate) fn column_classes() -> Result<Vec<Table>, String> {
    let Slot { table: base, place: inherited, .. } = methods::HAS_RANGES.find()?;
    let is_class = |table: &&[usize]| {
        table[inherited] == base[inherited]
            && table.iter().zip(base).filter(|(one, other)| one == other).count() > base.len() / 8
    };
    Ok(constant_words()?.windows(base.len()).filter(is_class).collect())
}

/// Whether the collation with this number is a `NOPAD` one.
pub fn is_nopad_collation(number: usize) -> bool {
    // SAFETY: the server gives a `CHARSET_INFO` that lasts, or null.
    unsafe {
        let collation = (symbols().get_charset)(number as c_uint, 0);
        !collation.is_null() && is_nopad(collation)
    }
}

pub(crate) unsafe fn is_nopad(collation: Opaque) -> bool {
    // SAFETY: the caller vouches for the `CHARSET_INFO`.
    (unsafe { field::<c_uint>(collation, COLLATION_FLAGS) }) & NOPAD != 0
}

unsafe extern "C" fn interval(
    column: Opaque,
    search: Opaque,
    part: Opaque,
    comparison: Opaque,
    operator: c_uint,
    value: Opaque,
) -> Opaque {
    let chars = CHARS.get().expect("it was set first");
    // SAFETY: the server's own methods get the server's arguments.
    unsafe {
        let collation = (chars.collation)(column);
        if operator > LAST_EQUALITY && collation.addr() != chars.binary && is_nopad(collation) {
            return null_mut();
        }
        INTERVAL.own()(column, search, part, comparison, operator, value)
    }
}
