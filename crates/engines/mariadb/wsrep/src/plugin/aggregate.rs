//! Aggregate SQL functions that the library exports.

use std::ffi::c_ulong;

use crate::plugin::function::MAX_TEXT_BYTES;
use crate::sys::abi::{Arguments, Description};
use crate::sys::process::guarded;

/// The state of one call of an aggregate function, which takes any arguments and returns text.
pub trait Aggregate: Default + Send {
    /// Adds a row. A value is `None` for NULL, the eight bytes of an integer or a floating-point number, and otherwise its
    /// string, in the column's own character set.
    fn add<'a>(&mut self, values: impl Iterator<Item = Option<&'a [u8]>>);

    /// The result.
    fn text(&self) -> String;
}

/// Prepares a call.
pub fn begin_aggregate<A: Aggregate>(call: &mut Description) {
    call.max_length = MAX_TEXT_BYTES as c_ulong;
    call.is_constant = 0;
    call.state = Box::into_raw(Box::<A>::default()).cast();
}

/// # Safety
/// `call` must have been through [`begin_aggregate`] for `A`, and not yet through [`end_aggregate`].
pub unsafe fn clear_aggregate<A: Aggregate>(call: &mut Description) {
    // SAFETY: the state is an `A`, which only this call uses.
    guarded(|| unsafe { *call.state.cast::<A>() = A::default() });
}

/// # Safety
/// As for [`clear_aggregate`], and `arguments` must be what the server passed to the function's `_add`.
pub unsafe fn add_to_aggregate<A: Aggregate>(call: &mut Description, arguments: &Arguments) {
    // SAFETY: the caller vouches for both.
    guarded(|| unsafe { (*call.state.cast::<A>()).add(arguments.as_bytes()) });
}

/// # Safety
/// As for [`clear_aggregate`], and `out` must be the room that the server passed for the result.
pub unsafe fn aggregate_text<A: Aggregate>(call: &mut Description, out: *mut u8) -> c_ulong {
    // SAFETY: the state is an `A`, and no more is copied than there is room for.
    guarded(|| unsafe {
        let text = (*call.state.cast::<A>()).text();
        let length = text.len().min(MAX_TEXT_BYTES);
        out.copy_from(text.as_ptr(), length);
        length as c_ulong
    })
}

/// # Safety
/// As for [`clear_aggregate`].
pub unsafe fn end_aggregate<A: Aggregate>(call: &mut Description) {
    // SAFETY: the state came from a `Box<A>`, and is not used again.
    guarded(|| drop(unsafe { Box::from_raw(call.state.cast::<A>()) }));
}

/// Exports an [`Aggregate`] as a SQL function, as in `export_aggregate!("name", Type)`.
#[macro_export]
macro_rules! export_aggregate {
    ($name:literal, $type:ty) => {
        const _: () = {
            #[unsafe(export_name = concat!($name, "_init"))]
            extern "C" fn init(call: &mut $crate::Description, _: usize, _: usize) -> bool {
                $crate::begin_aggregate::<$type>(call);
                false
            }

            #[unsafe(export_name = concat!($name, "_clear"))]
            unsafe extern "C" fn clear(call: &mut $crate::Description, _: usize, _: usize) {
                // SAFETY: only the server calls this, between `init` and `deinit`.
                unsafe { $crate::clear_aggregate::<$type>(call) }
            }

            #[unsafe(export_name = concat!($name, "_add"))]
            unsafe extern "C" fn add(
                call: &mut $crate::Description,
                row: &$crate::Arguments,
                _: usize,
                _: usize,
            ) {
                // SAFETY: only the server calls this, between `init` and `deinit`.
                unsafe { $crate::add_to_aggregate::<$type>(call, row) }
            }

            #[unsafe(export_name = $name)]
            unsafe extern "C" fn result(
                call: &mut $crate::Description,
                _: usize,
                out: *mut u8,
                length: &mut std::ffi::c_ulong,
                _: usize,
                _: usize,
            ) -> *mut u8 {
                // SAFETY: only the server calls this, between `init` and `deinit`.
                *length = unsafe { $crate::aggregate_text::<$type>(call, out) };
                out
            }

            #[unsafe(export_name = concat!($name, "_deinit"))]
            unsafe extern "C" fn deinit(call: &mut $crate::Description) {
                // SAFETY: only the server calls this, once for each `init`.
                unsafe { $crate::end_aggregate::<$type>(call) }
            }
        };
    };
}
