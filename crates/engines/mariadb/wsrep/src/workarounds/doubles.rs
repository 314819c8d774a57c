//! Keeps an index from finding only one of the numbers that equal a `DOUBLE`.
//!
//! The server compares a `BIGINT`, a long `DECIMAL` or a long `BIT` with a `DOUBLE` by rounding it, so several of them can equal one
//! that has 16 digits or more. But it searches an index for only one. So such a *coarse* value narrows no range.
//!
//! So it is for a `BIT` of eight bytes and any `DOUBLE` or negative number. Its highest bit is a sign to those, but not to the index.
//!
//! A lookup by key cannot be called off for single values, so it is left to constants that are not coarse. In a join the server then
//! makes a range for each row.

use std::ffi::c_uint;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::methods::{self, Ask, CanScan, Interval};
use crate::sys::process::guarded;
use crate::sys::symbols::address;
use crate::sys::vtable::{Slot, class_in, class_of, methods_of};

/// The last two are those of `BIT`.
const COLUMNS: [&str; 4] = ["Field_longlong", "Field_new_decimal", "Field_bit", "Field_bit_as_char"];
/// A column of fewer bytes has fewer digits than a `DOUBLE`.
const WIDE_BYTES: u32 = 7;
/// From here on, two `DOUBLE`s are at least 1 apart.
const COARSE: f64 = (1_u64 << 52) as f64;

struct Known {
    /// The addresses of the types `DOUBLE` and `FLOAT`.
    types: [usize; 2],
    /// Those of the classes of `BIT`.
    bits: [usize; 2],
    type_of: Slot<Ask<Opaque>>,
    value_of: Slot<Ask<f64>>,
    is_constant: Slot<Ask<bool>>,
    is_expensive: Slot<Ask<bool>>,
    length: Slot<Ask<u32>>,
    decimals: Slot<Ask<u16>>,
    /// What `can_optimize_keypart_ref` gives for no.
    no: u8,
}

static KNOWN: OnceLock<Known> = OnceLock::new();
static CAN_LOOK_UP: Wrapped<CanScan> = Wrapped::new(methods::CAN_LOOK_UP);
static INTERVAL: Wrapped<Interval> = Wrapped::new(methods::INTERVAL_OF_BITS);

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let (can_look_up, times) = (methods::CAN_LOOK_UP.find()?, methods_of("Field_temporal")?);
    let known = Known {
        types: [address("type_handler_double")?.addr(), address("type_handler_float")?.addr()],
        bits: [class_in(methods_of(COLUMNS[2])?), class_in(methods_of(COLUMNS[3])?)],
        type_of: methods::TYPE_OF.find()?,
        value_of: methods::VALUE_AS_DOUBLE.find()?,
        is_constant: methods::IS_CONSTANT.find()?,
        is_expensive: methods::IS_EXPENSIVE.find()?,
        length: methods::PACKED_LENGTH.find()?,
        decimals: methods::DECIMALS.find()?,
        // SAFETY: a column of times says yes without looking at any argument.
        no: unsafe { can_look_up.read(times)(null_mut(), null_mut(), null_mut()) } ^ 1,
    };
    KNOWN.set(known).map_err(|_| "it is loaded already")?;
    // SAFETY: all columns have these methods, and the caller vouches for the threads.
    unsafe {
        CAN_LOOK_UP.install(&COLUMNS, can_look_up_key)?;
        INTERVAL.install(&COLUMNS, interval)
    }
}

fn known() -> &'static Known {
    KNOWN.get().expect("it was set first")
}

/// # Safety
/// These must be a column, and a resolved expression of this thread's.
unsafe fn may_be_coarse(column: Opaque, value: Opaque) -> bool {
    let known = known();
    // SAFETY: the caller vouches for both.
    unsafe {
        known.types.contains(&known.type_of.of(value)(value).addr())
            && INTERVAL.has(class_of(column))
            && known.length.of(column)(column) >= WIDE_BYTES
    }
}

/// # Safety
/// `value` must be a resolved expression of this thread's, which the optimizer is free to work out.
pub(crate) unsafe fn as_double(value: Opaque) -> f64 {
    // SAFETY: the caller vouches for it.
    unsafe { known().value_of.of(value)(value) }
}

/// Whether a search of the column's index for this value may miss rows.
///
/// # Safety
/// These must be a column, and an expression that is fit for [`as_double`].
pub(crate) unsafe fn is_coarse(column: Opaque, value: Opaque) -> bool {
    let known = known();
    // SAFETY: the caller vouches for both.
    unsafe {
        if known.bits.contains(&class_of(column)) && known.length.of(column)(column) == 8 {
            return may_be_coarse(column, value) || as_double(value) < 0.0;
        }
        may_be_coarse(column, value) && {
            let scale = 10_f64.powi(known.decimals.of(column)(column).into());
            as_double(value).abs() * scale >= COARSE
        }
    }
}

unsafe extern "C" fn can_look_up_key(column: Opaque, comparison: Opaque, value: Opaque) -> u8 {
    // SAFETY: the server's own methods get the server's arguments. It too works out a constant that is not expensive.
    guarded(|| unsafe {
        let is_known = || known().is_constant.of(value)(value) && !known().is_expensive.of(value)(value);
        if may_be_coarse(column, value) && (!is_known() || is_coarse(column, value)) {
            return known().no;
        }
        CAN_LOOK_UP.own(column)(column, comparison, value)
    })
}

/// Null stands for all values.
unsafe extern "C" fn interval(
    column: Opaque,
    search: Opaque,
    part: Opaque,
    comparison: Opaque,
    operator: c_uint,
    value: Opaque,
) -> Opaque {
    // SAFETY: the server's own method gets the server's arguments, and works the value out too.
    guarded(|| unsafe {
        if is_coarse(column, value) {
            return null_mut();
        }
        INTERVAL.own(column)(column, search, part, comparison, operator, value)
    })
}
