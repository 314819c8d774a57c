//! Lists the variables in which a session differs from the server.

use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};

use crate::Thread;
use crate::server::variable::{GLOBAL, SESSION};
use crate::sys::abi::slice;
use crate::sys::layout::VARIABLE_FLAGS;
use crate::sys::structures::Listed;
use crate::sys::symbols::symbols;

/// The bits of a variable's flags that give its scope, and the scopes of one that a session has.
const SCOPE: u32 = 1023;
const SESSION_AND_GLOBAL: u32 = 1;
const SESSION_ALONE: u32 = 2;
/// The server's `SHOW_VAR_FUNC_BUFF_SIZE`, with room to spare.
const VALUE_BYTES: usize = 4096;

impl Thread {
    /// The names of the variables whose value for the current statement is not the global one, in lower case. That
    /// includes all that have no global one.
    pub fn overridden_variables(&self) -> Vec<String> {
        let server = symbols();
        let mut names = Vec::new();
        // SAFETY: this takes the locks that `SHOW VARIABLES` takes, in the same order. The list lives as long as the
        // statement, and ends with an entry that has no name.
        unsafe {
            let list_lock = server.variable_list_lock.as_ptr().cast();
            let values_lock = server.variables_lock.as_ptr().cast();
            (server.rw_pr_rdlock)(list_lock);
            let mut entry = (server.list_variables)(self.0, false, SESSION);
            assert!(!entry.is_null(), "out of memory");
            while let Some(listed) = entry.as_ref().filter(|it| !it.name.is_null()) {
                let scope = listed.variable.byte_add(VARIABLE_FLAGS).cast::<u32>().read() & SCOPE;
                let mut differs = scope == SESSION_ALONE;
                if scope == SESSION_AND_GLOBAL {
                    libc::pthread_mutex_lock(values_lock);
                    differs = self.value(listed, SESSION) != self.value(listed, GLOBAL);
                    libc::pthread_mutex_unlock(values_lock);
                }
                if differs {
                    names.push(CStr::from_ptr(listed.name).to_string_lossy().to_lowercase());
                }
                entry = entry.add(1);
            }
            (server.rw_pr_unlock)(list_lock);
        }
        names
    }

    /// # Safety
    /// The caller must hold both locks on variables.
    unsafe fn value(&self, listed: &Listed, scope: c_int) -> Vec<u8> {
        let mut buffer = [0u8; VALUE_BYTES];
        let mut character_set = null_mut();
        let mut length = 0;
        // SAFETY: the server writes the text into the buffer or points to its own, and it is copied at once.
        unsafe {
            let show = symbols().show_variable;
            let room = buffer.as_mut_ptr();
            let text =
                show(self.0, listed, scope, listed.kind, null(), &mut character_set, room, &mut length);
            slice(text, length).into()
        }
    }
}
