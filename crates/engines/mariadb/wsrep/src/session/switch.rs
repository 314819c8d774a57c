//! Keeps `wsrep_on` and `wsrep_osu_method` as they are for clients and events. With another value the server does not offer a
//! change to the log, and answers OK all the same.
//!
//! However a statement assigns a variable, the server then calls one function, whose address the variable holds.

use std::ffi::{c_int, c_ulong};
use std::ptr::{null, null_mut};

use crate::Thread;
use crate::server::variable::GLOBAL;
use crate::sys::abi::Opaque;
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;

/// That address is among the first so many words of a `sys_var`.
const WORDS: usize = 32;
const NOT_SUPPORTED: u32 = 1235;
const TOI: c_ulong = 0;

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let server = symbols();
    // SAFETY: a built-in variable lies among the others in the server's writable data, and nobody uses it yet.
    unsafe {
        let [switch, method] = ["wsrep_on", "wsrep_osu_method"].map(|name| {
            (server.find_variable)(null_mut(), name.as_ptr(), name.len(), false).cast::<*const ()>()
        });
        let place = (0..WORDS)
            .take_while(|_| !switch.is_null() && !method.is_null())
            .find(|&at| *switch.add(at) == server.after_switch as *const () && (*method.add(at)).is_null())
            .ok_or("it sets its variables otherwise than the releases that Synod knows")?;
        *switch.add(place) = after_switch as *const ();
        *method.add(place) = after_method as *const ();
    }
    Ok(())
}

unsafe extern "C" fn after_switch(variable: Opaque, session: Opaque, scope: c_int) -> bool {
    // SAFETY: these are the server's arguments, and that variable is one byte.
    guarded(|| unsafe {
        put_back(variable, session, scope, 1u8) || (symbols().after_switch)(variable, session, scope)
    })
}

unsafe extern "C" fn after_method(variable: Opaque, session: Opaque, scope: c_int) -> bool {
    // SAFETY: these are the server's arguments, and that variable is an enumeration.
    guarded(|| unsafe { put_back(variable, session, scope, TOI) })
}

/// Returns whether the assignment has failed.
///
/// # Safety
/// The session must be the current one, the variable's value must be a `T`, and a global one must be locked.
unsafe fn put_back<T: Copy + PartialEq>(
    variable: Opaque,
    session: Opaque,
    scope: c_int,
    required: T,
) -> bool {
    // SAFETY: the caller vouches for the session.
    let thread = unsafe { Thread::new(session) };
    if !thread.is_remote() && !thread.is_event() {
        return false;
    }
    let find = if scope == GLOBAL { symbols().global_value } else { symbols().session_value };
    // SAFETY: the caller vouches for the value.
    let assigned = unsafe { find(variable, session, null()).cast::<T>().cast_mut().replace(required) };
    // No error can be raised under that lock. So a global value is only put back, as other required ones are.
    let has_failed = assigned != required && scope != GLOBAL;
    if has_failed {
        thread.raise(
            NOT_SUPPORTED,
            "changes would then be lost at a failover; leave wsrep_on and wsrep_osu_method as they are",
        );
    }
    has_failed
}
