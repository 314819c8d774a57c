//! The functions of the C library that shorten or remove a file, replaced so that the store can tell that from damage.

use std::ffi::{CStr, c_char, c_int};
use std::fs::read_link;
use std::mem::transmute;
use std::sync::OnceLock;

use synod_postgres_shared::{Inheritance, shrunk};

use super::interposed::next;

/// Defines a function that announces the file at `$path`, and then calls the one that it replaces.
macro_rules! interpose {
    ($name:ident($($argument:ident: $kind:ty),*), $next:literal, $path:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> c_int {
            type Next = unsafe extern "C" fn($($kind),*) -> c_int;
            static FOUND: OnceLock<usize> = OnceLock::new();
            // SAFETY: that is the function's signature, and the arguments are the caller's.
            unsafe { announced($path, || transmute::<usize, Next>(next($next, &FOUND))($($argument),*)) }
        }
    };
}

interpose!(unlink(path: *const c_char), c"unlink", CStr::from_ptr(path).to_str().ok());
interpose!(truncate(path: *const c_char, length: i64), c"truncate", CStr::from_ptr(path).to_str().ok());
interpose!(truncate64(path: *const c_char, length: i64), c"truncate", CStr::from_ptr(path).to_str().ok());
interpose!(ftruncate(file: c_int, length: i64), c"ftruncate", path_of(file).as_deref());
interpose!(ftruncate64(file: c_int, length: i64), c"ftruncate", path_of(file).as_deref());

/// If the announcement fails, `errno` says why.
fn announced(path: Option<&str>, shrink: impl FnOnce() -> c_int) -> c_int {
    match path.filter(|path| shrunk::is_counted(path)).map(shrunk::announce) {
        Some(Err(_)) => -1,
        _lock => shrink(),
    }
}

/// Where an open file lies in the data directory, if it does.
pub(super) fn path_of(file: c_int) -> Option<String> {
    let (path, data) = (read_link(Inheritance::path_of(file)).ok()?, read_link("/proc/self/cwd").ok()?);
    Some(path.strip_prefix(data).ok()?.to_str()?.into())
}
