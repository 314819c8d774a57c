//! The functions of the C library with which the server reads pages, replaced so that [`pages`] sees each one.

use std::ffi::{CStr, c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;

use libc::iovec;
use synod_postgres_shared::PAGE_BYTES;

use super::files::or_errno;
use super::interposed::next;
use super::pg;
use crate::pages::{self, checking};
use crate::refusal::Refusal;

const PAGE: usize = PAGE_BYTES as usize;

/// Fails if the server would read its pages without these functions.
pub(super) fn prove() -> Result<(), Refusal> {
    // SAFETY: the name is a C string, and so is the value if this version has the setting.
    let uses_rings = unsafe {
        let method = pg::GetConfigOption(c"io_method".as_ptr(), true, false);
        !method.is_null() && CStr::from_ptr(method) == c"io_uring"
    };
    (!uses_rings).then_some(()).ok_or_else(|| Refusal::unfit("`io_method` must be `worker` or `sync`"))
}

unsafe fn next_pread(file: c_int, to: *mut c_void, length: usize, offset: i64) -> isize {
    type Pread = unsafe extern "C" fn(c_int, *mut c_void, usize, i64) -> isize;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is its signature, and the caller vouches for the arguments.
    unsafe { transmute::<usize, Pread>(next(c"pread", &FOUND))(file, to, length, offset) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(file: c_int, to: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe {
        checked(
            file,
            &[iovec { iov_base: to, iov_len: length }],
            offset,
            super::redo::or_no_commit_times(file, to, length, next_pread(file, to, length, offset)),
        )
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, to: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe { pread(file, to, length, offset) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn preadv(file: c_int, buffers: *const iovec, count: c_int, offset: i64) -> isize {
    type Preadv = unsafe extern "C" fn(c_int, *const iovec, c_int, i64) -> isize;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is its signature, and the arguments are the caller's. They are valid unless it has failed.
    unsafe {
        match transmute::<usize, Preadv>(next(c"preadv", &FOUND))(file, buffers, count, offset) {
            read @ 0.. if count > 0 => {
                checked(file, std::slice::from_raw_parts(buffers, count as usize), offset, read)
            }
            none => none,
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn preadv64(file: c_int, buffers: *const iovec, count: c_int, offset: i64) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe { preadv(file, buffers, count, offset) }
}

/// Gives `read`, which is how many bytes have been read into `buffers`. It fails if they cannot be checked.
unsafe fn checked(file: c_int, buffers: &[iovec], offset: i64, read: isize) -> isize {
    if read < 0 || !(offset as u64).is_multiple_of(PAGE_BYTES) {
        return read;
    }
    let checked = pages::with_file(file, |file| {
        let starts = buffers
            .iter()
            .flat_map(|it| (0..it.iov_len / PAGE).map(|page| it.iov_base.wrapping_add(page * PAGE)));
        // SAFETY: a whole page of the caller's buffer begins there.
        let pages = starts.map(|start| unsafe { std::slice::from_raw_parts_mut(start.cast(), PAGE) });
        let is_at_end = (read as usize) < buffers.iter().map(|it| it.iov_len).sum();
        checking::after_read(
            file,
            offset as u64 / PAGE_BYTES,
            pages.take(read as usize / PAGE).collect(),
            is_at_end,
        )
    });
    or_errno(checked.transpose().map(|_| read))
}
