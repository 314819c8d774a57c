//! Lets the runs of the server before a start open a table whose definition calls one of Synod's functions.
//!
//! Those runs load no functions. InnoDB's purge must open a table that has a virtual or hashed key, tries for ever, and so
//! keeps the run from ending. It computes only indexed columns, and none of those may call such a function. So any
//! expression will do in its place. The server that serves is left as it is, since its sessions reuse the purge's tables.

use std::ffi::c_char;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::sys::abi::{Buffer, Opaque};
use crate::sys::layout::BUILDER_METHODS;
use crate::sys::process::guarded;
use crate::sys::symbols::{FALLBACK_BUILDER, FIND_BUILDER, address};
use crate::sys::vtable::{first_method, replace_first_method};

/// The first method of a `Create_func`, which builds the expression for a call.
type Build = unsafe extern "C" fn(Opaque, Opaque, &Buffer, Opaque) -> Opaque;
type Find = unsafe extern "C" fn(Opaque, Opaque, &Buffer) -> Opaque;

static OWN: OnceLock<Build> = OnceLock::new();

/// Those runs start no plugin of ours, and only preload the library.
#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOADING: extern "C" fn() = install;

extern "C" fn install() {
    // Another program has no such builder.
    let Ok(builder) = address(FALLBACK_BUILDER) else { return };
    // SAFETY: the builder is a writable object that has only its method table, and the server has no threads yet.
    unsafe {
        OWN.get_or_init(|| first_method(builder));
        replace_first_method(builder, BUILDER_METHODS, build as Build);
    }
}

unsafe extern "C" fn build(builder: Opaque, thread: Opaque, name: &Buffer, arguments: Opaque) -> Opaque {
    // SAFETY: these are the parser's arguments, and the two options are flags of one byte.
    guarded(|| unsafe {
        let is_set = |option| address(option).is_ok_and(|it| it.cast::<c_char>().read() != 0);
        let is_ours = name.bytes().starts_with(b"synod_");
        if is_ours
            && (is_set("wsrep_recovery") || is_set("opt_bootstrap"))
            && let (Ok(find), Ok(functions)) = (address(FIND_BUILDER), address("native_functions_hash"))
        {
            let name = Buffer { start: b"PI".as_ptr(), length: 2 };
            let builder = std::mem::transmute::<Opaque, Find>(find)(functions, thread, &name);
            return first_method::<Build>(builder)(builder, thread, &name, null_mut());
        }
        OWN.get().expect("nothing leads here before it is set")(builder, thread, name, arguments)
    })
}
