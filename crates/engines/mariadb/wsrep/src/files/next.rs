//! The functions whose place this library takes: those of the C library, or of a library that was preloaded after this one.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::LazyLock;

macro_rules! next {
    ($($constant:ident = $name:literal: $kind:ty;)*) => {$(
        // SAFETY: the C library has that function, with that type.
        pub(super) static $constant: LazyLock<$kind> = LazyLock::new(|| unsafe { find($name) });
    )*};
}

next! {
    CLOSE = c"close": unsafe extern "C" fn(c_int) -> c_int;
    FDATASYNC = c"fdatasync": extern "C" fn(c_int) -> c_int;
    PREAD = c"pread64": unsafe extern "C" fn(c_int, *mut c_void, usize, i64) -> isize;
    RENAME = c"rename": unsafe extern "C" fn(*const c_char, *const c_char) -> c_int;
    WRITE = c"write": unsafe extern "C" fn(c_int, *const c_void, usize) -> isize;
}

/// # Safety
/// There must be such a function, of the type `F`.
unsafe fn find<F>(name: &CStr) -> F {
    // SAFETY: the caller vouches for it.
    unsafe { std::mem::transmute_copy(&libc::dlsym(libc::RTLD_NEXT, name.as_ptr())) }
}
