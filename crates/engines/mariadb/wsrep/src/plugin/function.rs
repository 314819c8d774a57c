//! SQL functions that the library exports.

use std::ffi::{c_int, c_ulong};

use crate::sys::abi::{Arguments, Description, slice};
use crate::sys::process::guarded;
use crate::sys::symbols::is_loaded;
use crate::{Refusal, Thread};

/// The room that the server leaves for a function's text.
pub(crate) const MAX_TEXT_BYTES: usize = 255;

/// The type to which the server converts an argument.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Argument {
    /// Bytes.
    Text = 0,
    /// A signed 64-bit integer.
    Integer = 2,
}

/// The value of an argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    /// SQL's NULL.
    Null,
    /// Bytes.
    Text(&'a [u8]),
    /// An integer.
    Integer(i64),
}

impl Arguments {
    /// The values as the server holds them, without conversion.
    ///
    /// # Safety
    /// The server must have passed these to a function, for a row.
    pub(crate) unsafe fn as_bytes(&self) -> impl Iterator<Item = Option<&[u8]>> {
        const REAL: c_int = 1;
        const INTEGER: c_int = Argument::Integer as c_int;
        // SAFETY: each argument has a type, and unless it is NULL a value: eight bytes for a number, or else a string.
        (0..self.count as usize).map(|index| unsafe {
            let at = *self.values.add(index);
            let length = match *self.types.add(index) {
                REAL | INTEGER => 8,
                _ => *self.lengths.add(index) as usize,
            };
            if at.is_null() { None } else { Some(slice(at, length)) }
        })
    }
}

/// Checks the number of arguments, and has the server convert them. Returns whether the call is refused.
///
/// # Safety
/// `arguments` and `message` must be what the server passed to a function's `_init`.
pub unsafe fn prepare_call(arguments: &Arguments, message: *mut u8, wanted: &[Argument]) -> bool {
    let refusal = match arguments.count as usize == wanted.len() {
        false => c"wrong number of arguments",
        true if !is_loaded() => c"this server does not run under Synod",
        true => {
            for (index, &kind) in wanted.iter().enumerate() {
                // SAFETY: there is a type for each argument.
                unsafe { arguments.types.add(index).write(kind as c_int) };
            }
            return false;
        }
    };
    // SAFETY: the server has room for a message of 512 bytes.
    unsafe { message.copy_from(refusal.as_ptr().cast(), refusal.count_bytes() + 1) };
    true
}

unsafe fn call<T: Default>(
    arguments: &Arguments,
    failed: &mut u8,
    function: fn(&Thread, &[Value]) -> Result<T, Refusal>,
) -> Option<T> {
    // SAFETY: each argument has a type, a length, and a value of that type unless it is NULL.
    let value = |index| unsafe {
        match *arguments.values.add(index) {
            at if at.is_null() => Value::Null,
            at if *arguments.types.add(index) == Argument::Integer as c_int => {
                Value::Integer(at.cast::<i64>().read_unaligned())
            }
            at => Value::Text(slice(at, *arguments.lengths.add(index) as usize)),
        }
    };
    let values = || (0..arguments.count as usize).map(value).collect::<Vec<_>>();
    let answer = || {
        let thread = Thread::current();
        // Every member runs a schema change for itself, and `mysql_alter_table` evaluates the defaults of all columns. An
        // answer or a refusal that depends on the member would make the change end differently on each.
        if thread.is_changing_schema() {
            return Ok(T::default());
        }
        function(&thread, &values())
    };
    guarded(answer).inspect_err(|_| *failed = 1).ok()
}

/// # Safety
/// `arguments` must be what the server passed to a function.
pub unsafe fn call_integer(
    arguments: &Arguments,
    failed: &mut u8,
    function: fn(&Thread, &[Value]) -> Result<u64, Refusal>,
) -> i64 {
    // SAFETY: the caller vouches for the arguments.
    unsafe { call(arguments, failed, function) }.unwrap_or_default() as i64
}

/// # Safety
/// `arguments` and `out` must be what the server passed to a function.
pub unsafe fn call_text(
    arguments: &Arguments,
    out: *mut u8,
    failed: &mut u8,
    function: fn(&Thread, &[Value]) -> Result<String, Refusal>,
) -> c_ulong {
    // SAFETY: the caller vouches for the arguments, and no more is copied than there is room for.
    unsafe {
        let text = call(arguments, failed, function).unwrap_or_default();
        let length = text.len().min(MAX_TEXT_BYTES);
        out.copy_from(text.as_ptr(), length);
        length as c_ulong
    }
}

impl Description {
    /// Without this, the server would take a function of constants for a constant, and size its text by its
    /// arguments.
    pub fn set_variable(&mut self) {
        (self.max_length, self.is_constant) = (41, 0);
    }
}

/// Exports a SQL function, as in `export_function!("name", [Text], Integer, function)`. The function gets the
/// calling [`Thread`] and its arguments' [`Value`]s, and returns a `Result` of `String` or `u64`.
#[macro_export]
macro_rules! export_function {
    ($name:literal, [$($argument:ident),*], $result:ident, $function:path) => {
        const _: () = {
            #[unsafe(export_name = concat!($name, "_init"))]
            unsafe extern "C" fn init(
                result: &mut $crate::Description,
                arguments: &$crate::Arguments,
                message: *mut u8,
            ) -> bool {
                result.set_variable();
                // SAFETY: only the server calls this.
                unsafe { $crate::prepare_call(arguments, message, &[$($crate::Argument::$argument),*]) }
            }

            #[unsafe(export_name = concat!($name, "_deinit"))]
            extern "C" fn deinit(_: usize) {
                $crate::end_call();
            }

            $crate::export_function!(@$result $name, $function);
        };
    };
    (@Integer $name:literal, $function:path) => {
        #[unsafe(export_name = $name)]
        unsafe extern "C" fn call(_: usize, arguments: &$crate::Arguments, _: usize, failed: &mut u8) -> i64 {
            // SAFETY: only the server calls this.
            unsafe { $crate::call_integer(arguments, failed, $function) }
        }
    };
    (@Text $name:literal, $function:path) => {
        #[unsafe(export_name = $name)]
        unsafe extern "C" fn call(
            _: usize,
            arguments: &$crate::Arguments,
            out: *mut u8,
            length: &mut std::ffi::c_ulong,
            _: usize,
            failed: &mut u8,
        ) -> *mut u8 {
            // SAFETY: only the server calls this.
            *length = unsafe { $crate::call_text(arguments, out, failed, $function) };
            out
        }
    };
}
