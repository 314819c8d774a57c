//! Keeps the optimizer from two ways of reading an index that give wrong rows.
//!
//! It asks a column before it takes either, and reads the rows in another way if that says no.
//!
//! - An index pads a `CHAR` with blanks, and a comparison in a `NOPAD` collation does not. So only equality may narrow such a column.
//! - A loose scan for `MIN()` and `MAX()` by groups mistakes several intervals of their column. It repeats groups, or takes `NULL`
//!   for the least value. The column sees one comparison at a time, so it allows none.

use std::ffi::c_uint;
use std::mem::transmute;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::layout::{COLLATION_FLAGS, field};
use crate::sys::symbols::address;
use crate::sys::vtable::{constant_data, place_in, replace_method, words_of};

/// A flag of a collation.
const NOPAD: c_uint = 0x20000;

/// The last of the two values of `scalar_comparison_op` that stand for `=` and `<=>`.
pub(crate) const LAST_EQUALITY: c_uint = 1;

/// The server's `get_mm_leaf`, which gives the interval in which a column meets a comparison, or null for all of its values.
pub(crate) type Interval = unsafe extern "C" fn(Opaque, Opaque, Opaque, Opaque, c_uint, Opaque) -> Opaque;

/// What is known of the class of `CHAR` and `BINARY` columns.
struct Chars {
    interval: Interval,
    collation: unsafe extern "C" fn(Opaque) -> Opaque,
    /// The address of the collation of `BINARY`, whose values all have the full length.
    binary: usize,
}

static CHARS: OnceLock<Chars> = OnceLock::new();

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let strings = words_of("_ZTV12Field_string")?;
    let range = place_in(
        strings,
        "_ZN9Field_str11get_mm_leafEP15RANGE_OPT_PARAMP8KEY_PARTPK14Item_bool_func20scalar_comparison_opP4Item",
    )?;
    let collation = place_in(words_of("_ZTV10Field_long")?, "_ZNK9Field_num7charsetEv")?;
    // SAFETY: these symbols are collations. A method has the same place in each class of column, and its mangled name vouches for
    // its arguments.
    unsafe {
        if !is_nopad(address("my_charset_utf8mb4_nopad_bin")?) || is_nopad(address("my_charset_utf8mb4_bin")?)
        {
            return Err("it describes a collation otherwise than the releases that Synod knows".into());
        }
        let chars = Chars {
            interval: transmute::<usize, Interval>(strings[range]),
            collation: transmute::<usize, unsafe extern "C" fn(Opaque) -> Opaque>(strings[collation]),
            binary: address("my_charset_bin")?.addr(),
        };
        CHARS.set(chars).map_err(|_| "it is loaded already")?;
        replace_method(strings, range, interval as Interval as usize)?;
        forbid_loose_scans()
    }
}

/// Gives each class of column the answer of an `ENUM`, which is no.
unsafe fn forbid_loose_scans() -> Result<(), String> {
    let enums = words_of("_ZTV10Field_enum")?;
    let place = place_in(enums, "_ZNK10Field_enum26can_optimize_group_min_maxEPK14Item_bool_funcPK4Item")?;
    // SAFETY: the caller vouches that no thread uses those tables.
    column_classes()?.into_iter().try_for_each(|table| unsafe { replace_method(table, place, enums[place]) })
}

/// The method tables of all columns but `ENUM` and `SET`. Those of `UUID` and its like are not exported, so they are found by what
/// they inherit.
pub(crate) fn column_classes() -> Result<Vec<&'static [usize]>, String> {
    let base = words_of("_ZTV5Field")?;
    let inherited = place_in(base, "_ZNK5Field14optimize_rangeEjj")?;
    let (start, bytes) = constant_data().ok_or("its method tables are not where they are expected")?;
    let is_class = |table: &&[usize]| {
        table[inherited] == base[inherited]
            && table.iter().zip(base).filter(|(one, other)| one == other).count() > base.len() / 8
    };
    // SAFETY: the pages are the executable's own, and change only before any SQL runs.
    let words = unsafe { std::slice::from_raw_parts(start, bytes / size_of::<usize>()) };
    Ok(words.windows(base.len()).filter(is_class).collect())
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
        (chars.interval)(column, search, part, comparison, operator, value)
    }
}
