//! Keeps the optimizer from taking `MIN()` or `MAX()` from the end of an index that has another order than they use.
//!
//! An index pads a `CHAR` in a `NOPAD` collation. And it orders an `ENUM` or a `SET` by number, while these compare its text.
//!
//! It knows these two functions by the kind that they give. So such a call gets a copy of its method table, with another kind.

use std::mem::transmute;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::symbols::address;
use crate::sys::vtable::{HEADER, place_in, replace_method, words_of};
use crate::workarounds::plans::is_nopad;

/// The server's `fix_fields`, which resolves an expression, and gives true for an error.
type Resolve = unsafe extern "C" fn(Opaque, Opaque, Opaque) -> bool;
/// Its `real_type_handler`, which here gives the argument's type, and `charset_for_protocol` of a type.
type TypeOf = unsafe extern "C" fn(Opaque) -> Opaque;
type CollationOf = unsafe extern "C" fn(Opaque, Opaque) -> Opaque;

struct Known {
    classes: [&'static [usize]; 2],
    resolve: Resolve,
    type_of: TypeOf,
    collation_of: CollationOf,
    /// The addresses of the type `CHAR`, and of the collation that makes it `BINARY`.
    chars: usize,
    binary: usize,
    /// Those of the types `ENUM` and `SET`.
    lists: [usize; 2],
    /// The place of `sum_func`, and that of `BIT_AND()`, for which the optimizer has no shortcut.
    kind: (usize, usize),
}

static KNOWN: OnceLock<Known> = OnceLock::new();
/// These are made at their first use, so that they have all of our other methods.
static COPIES: [OnceLock<Vec<usize>>; 2] = [const { OnceLock::new() }; 2];

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let classes @ [least, greatest] = [words_of("_ZTV12Item_sum_min")?, words_of("_ZTV12Item_sum_max")?];
    let resolving = place_in(least, "_ZN16Item_sum_min_max10fix_fieldsEP3THDPP4Item")?;
    // SAFETY: the mangled names vouch for the arguments.
    unsafe {
        let known = Known {
            classes,
            resolve: transmute::<usize, Resolve>(least[resolving]),
            type_of: transmute::<Opaque, TypeOf>(address("_ZNK16Item_sum_min_max17real_type_handlerEv")?),
            collation_of: transmute::<Opaque, CollationOf>(address(
                "_ZNK26Type_handler_string_result20charset_for_protocolEPK4Item",
            )?),
            chars: address("type_handler_string")?.addr(),
            binary: address("my_charset_bin")?.addr(),
            lists: [address("type_handler_enum")?.addr(), address("type_handler_set")?.addr()],
            kind: (
                place_in(least, "_ZNK12Item_sum_min8sum_funcEv")?,
                address("_ZNK12Item_sum_bit8sum_funcEv")?.addr(),
            ),
        };
        KNOWN.set(known).map_err(|_| "it is loaded already")?;
        replace_method(least, resolving, resolve::<0> as Resolve as usize)?;
        replace_method(greatest, resolving, resolve::<1> as Resolve as usize)
    }
}

unsafe extern "C" fn resolve<const CLASS: usize>(call: Opaque, thread: Opaque, holder: Opaque) -> bool {
    let known = KNOWN.get().expect("it was set first");
    // SAFETY: the server's own methods get a call that is resolved. Its first word points past the header of its method table.
    unsafe {
        if (known.resolve)(call, thread, holder) {
            return true;
        }
        crate::workarounds::bounds::note_extreme(&crate::Thread::new(thread));
        let kind = (known.type_of)(call);
        let collation = (kind.addr() == known.chars).then(|| (known.collation_of)(kind, call));
        if known.lists.contains(&kind.addr())
            || collation.is_some_and(|it| it.addr() != known.binary && is_nopad(it))
        {
            let copy = COPIES[CLASS].get_or_init(|| {
                let mut copy = known.classes[CLASS].to_vec();
                copy[known.kind.0] = known.kind.1;
                copy
            });
            call.cast::<*const usize>().write(copy.as_ptr().add(HEADER));
        }
        false
    }
}
