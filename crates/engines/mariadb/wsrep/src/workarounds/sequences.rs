//! Lets a `SETVAL()` run only while no other function changes a sequence.
//!
//! The server's `SEQUENCE::set_value` notes the sequence's state before it takes the sequence's lock, and returns to that state
//! if it cannot write the row, as after a `KILL` or a refused step. The values that were given meanwhile would be given again.

use std::mem::transmute;
use std::sync::OnceLock;

use parking_lot::RwLock;

use crate::sys::abi::Opaque;
use crate::sys::vtable::{place_in, replace_method, words_of};

type Evaluate = unsafe extern "C" fn(Opaque) -> i64;

static OWN_NEXT: OnceLock<Evaluate> = OnceLock::new();
static OWN_SET: OnceLock<Evaluate> = OnceLock::new();

/// Neither function has an expression for an argument, so no thread takes this twice.
static ALL: RwLock<()> = RwLock::new(());

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    for (class, own, ours) in
        [("17Item_func_nextval", &OWN_NEXT, next as Evaluate), ("16Item_func_setval", &OWN_SET, set)]
    {
        let table = words_of(&format!("_ZTV{class}"))?;
        let place = place_in(table, &format!("_ZN{class}7val_intEv"))?;
        // SAFETY: the entry is that method, whose mangled name vouches that it has no argument.
        unsafe {
            own.set(transmute::<usize, Evaluate>(table[place])).map_err(|_| "it is loaded already")?;
            replace_method(table, place, ours as usize)?;
        }
    }
    Ok(())
}

unsafe extern "C" fn next(function: Opaque) -> i64 {
    let _shared = ALL.read();
    // SAFETY: the server's own method gets the server's argument.
    unsafe { OWN_NEXT.get().expect("it was set first")(function) }
}

unsafe extern "C" fn set(function: Opaque) -> i64 {
    let _alone = ALL.write();
    // SAFETY: as above.
    unsafe { OWN_SET.get().expect("it was set first")(function) }
}
