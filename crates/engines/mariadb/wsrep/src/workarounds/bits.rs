//! Has a `BIT` that the server has put aside come as bytes, as its column does.
//!
//! The server keeps the value of `MIN()`, `MAX()` or a subquery as an integer, and gives its digits although it declares a `BIT`.
//! But under a plan that passes the value through a table, it gives the bytes.

use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::methods::{self, AsText, Ask};
use crate::sys::process::guarded;
use crate::sys::symbols::{address, symbols};
use crate::sys::vtable::Slot;

struct Known {
    /// The addresses of the type `BIT`, and of the collation of bytes.
    bits: usize,
    binary: usize,
    type_of: Slot<Ask<Opaque>>,
    number: Ask<i64>,
}

static KNOWN: OnceLock<Known> = OnceLock::new();
static AS_TEXT: Hook<AsText> = Hook::new(methods::KEPT_AS_TEXT);

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let known = Known {
        bits: address("type_handler_bit")?.addr(),
        binary: address("my_charset_bin")?.expose_provenance(),
        type_of: methods::TYPE_OF.find()?,
        number: methods::KEPT_AS_INTEGER.find()?.current(),
    };
    KNOWN.set(known).map_err(|_| "it is loaded already")?;
    // SAFETY: the caller vouches for the threads.
    unsafe { AS_TEXT.install(as_text) }
}

unsafe extern "C" fn as_text(kept: Opaque, buffer: Opaque) -> Opaque {
    let known = KNOWN.get().expect("it was set first");
    // SAFETY: the server's own method gets the server's arguments. It gives the buffer, or null for `NULL`.
    guarded(|| unsafe {
        let (text, kind) = (AS_TEXT.own()(kept, buffer), known.type_of.of(kept)(kept));
        if !text.is_null() && kind.addr() == known.bits {
            let bytes = (known.number)(kept).to_be_bytes();
            let length = ((symbols().width_of_bits)(kind, kept).div_ceil(8) as usize).min(bytes.len());
            let binary = std::ptr::with_exposed_provenance_mut(known.binary);
            (symbols().copy_text)(
                text,
                bytes[bytes.len() - length..].as_ptr(),
                length,
                binary,
                binary,
                &mut 0,
            );
        }
        text
    })
}
