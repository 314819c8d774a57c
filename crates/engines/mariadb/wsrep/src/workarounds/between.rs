//! Keeps the optimizer from taking `BETWEEN 'A' AND 'a'` for an equality.
//!
//! It searches an index for the first bound alone if the two are equal. But it compares them in their own collation and not the
//! column's, unless the column says that it is binary. So a column of text says that when it is asked for this purpose.

use std::cell::Cell;
use std::mem::transmute;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::vtable::{place_in, replace_method, words_of};
use crate::workarounds::plans::column_classes;

/// The server's `add_key_fields` of a condition, and `binary` of a column.
pub(crate) type AddKeys = unsafe extern "C" fn(Opaque, Opaque, Opaque, Opaque, u64, Opaque);
type IsBinary = unsafe extern "C" fn(Opaque) -> bool;

static OWN: OnceLock<(AddKeys, IsBinary)> = OnceLock::new();

thread_local! {
    /// Whether the next question to a column is that of a `BETWEEN`, which asks before it does anything else.
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let (between, strings) = (words_of("_ZTV17Item_func_between")?, words_of("_ZTV12Field_string")?);
    let adding =
        place_in(between, "_ZN17Item_func_between14add_key_fieldsEP4JOINPP9KEY_FIELDPjyPP14SARGABLE_PARAM")?;
    let asking = place_in(strings, "_ZNK9Field_str6binaryEv")?;
    let classes =
        column_classes()?.into_iter().chain([words_of("_ZTV10Field_enum")?, words_of("_ZTV9Field_set")?]);
    let texts = Vec::from_iter(classes.filter(|table| table[asking] == strings[asking]));
    // SAFETY: the mangled names vouch for the arguments.
    unsafe {
        let own =
            (transmute::<usize, AddKeys>(between[adding]), transmute::<usize, IsBinary>(strings[asking]));
        OWN.set(own).map_err(|_| "it is loaded already")?;
        texts
            .into_iter()
            .try_for_each(|table| replace_method(table, asking, is_binary as IsBinary as usize))?;
        replace_method(between, adding, add_keys as AddKeys as usize)
    }
}

unsafe extern "C" fn add_keys(
    condition: Opaque,
    join: Opaque,
    keys: Opaque,
    level: Opaque,
    tables: u64,
    later: Opaque,
) {
    IS_ASKING.set(true);
    // SAFETY: the server's own method gets the server's arguments.
    unsafe { OWN.get().expect("it was set first").0(condition, join, keys, level, tables, later) };
    IS_ASKING.set(false);
}

unsafe extern "C" fn is_binary(column: Opaque) -> bool {
    // SAFETY: as above.
    IS_ASKING.take() || unsafe { OWN.get().expect("it was set first").1(column) }
}
