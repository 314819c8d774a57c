//! Keeps the optimizer from taking `MIN()` or `MAX()` from the end of an index that has another order than they use.
//!
//! An index pads a `CHAR` in a `NOPAD` collation. And it orders an `ENUM` or a `SET` by number, while these compare its text.
//!
//! It knows these two functions by the kind that they give. So such a call gets a copy of its method table, with another kind.

use std::ffi::c_int;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::methods::{self, Ask, Resolve};
use crate::sys::symbols::{address, symbols};
use crate::sys::vtable::{Slot, Table, methods_of, set_methods};
use crate::workarounds::plans::is_nopad;

struct Known {
    classes: [Table; 2],
    resolve: Resolve,
    /// The addresses of the type `CHAR`, and of the collation that makes it `BINARY`.
    chars: usize,
    binary: usize,
    /// Those of the types `ENUM` and `SET`.
    lists: [usize; 2],
    kind: Slot<Ask<c_int>>,
}

static KNOWN: OnceLock<Known> = OnceLock::new();
/// These are made at their first use, so that they have all of our other methods.
static COPIES: [OnceLock<Vec<usize>>; 2] = [const { OnceLock::new() }; 2];

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let classes @ [least, greatest] = [methods_of("Item_sum_min")?, methods_of("Item_sum_max")?];
    let resolving = methods::RESOLVE_EXTREME.find()?;
    let known = Known {
        classes,
        resolve: resolving.current(),
        chars: address("type_handler_string")?.addr(),
        binary: address("my_charset_bin")?.addr(),
        lists: [address("type_handler_enum")?.addr(), address("type_handler_set")?.addr()],
        kind: methods::KIND_OF_AGGREGATE.find()?,
    };
    KNOWN.set(known).map_err(|_| "it is loaded already")?;
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe {
        resolving.replace(least, resolve::<0>)?;
        resolving.replace(greatest, resolve::<1>)
    }
}

unsafe extern "C" fn resolve<const CLASS: usize>(call: Opaque, thread: Opaque, holder: Opaque) -> bool {
    let known = KNOWN.get().expect("it was set first");
    // SAFETY: the server's own methods get a call that is resolved. It is this thread's alone.
    unsafe {
        if (known.resolve)(call, thread, holder) {
            return true;
        }
        crate::workarounds::bounds::note_extreme(&crate::Thread::new(thread));
        let kind = (symbols().type_of_extreme)(call);
        let collation = (kind.addr() == known.chars).then(|| (symbols().collation_of_text)(kind, call));
        if known.lists.contains(&kind.addr())
            || collation.is_some_and(|it| it.addr() != known.binary && is_nopad(it))
        {
            let copy = COPIES[CLASS].get_or_init(|| {
                let mut copy = known.classes[CLASS].to_vec();
                // The optimizer has no shortcut for `BIT_AND()`.
                known.kind.replace_in_copy(&mut copy, symbols().kind_of_bit_aggregate);
                copy
            });
            set_methods(call, copy);
        }
        false
    }
}
