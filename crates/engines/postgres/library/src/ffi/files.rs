//! The functions of the C library with which the server writes, measures and shrinks its files, replaced so that [`pages`] sees that.

use std::ffi::{CStr, c_char, c_int};
use std::io;
use std::mem::transmute;
use std::sync::OnceLock;

use libc::iovec;
use synod_postgres_shared::PAGE_BYTES;

use super::interposed::next;
use super::page_hooks::source;
use super::{pg, server};
use crate::pages::{self, checking, noting};
use crate::spilling;

const PAGE: usize = PAGE_BYTES as usize;

/// Defines a function under each of its names. In its body, `$next` calls the one that it replaces.
macro_rules! interpose {
    ($($name:ident),+ = $symbol:literal $arguments:tt -> $result:ty, |$next:ident| $body:expr) => {
        $(interpose!(@one $name $symbol $arguments $result, $next $body);)+
    };
    (@one $name:ident $symbol:literal ($($argument:ident: $kind:ty),*) $result:ty, $next:ident $body:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            type Next = unsafe extern "C" fn($($kind),*) -> $result;
            static FOUND: OnceLock<usize> = OnceLock::new();
            // SAFETY: that is the function's signature, and the arguments are the caller's.
            unsafe {
                let $next = || transmute::<usize, Next>(next($symbol, &FOUND))($($argument),*);
                $body
            }
        }
    };
}

interpose!(close = c"close" (file: c_int) -> c_int, |close| {
    pages::closed(file);
    close()
});

interpose!(lseek, lseek64 = c"lseek" (file: c_int, offset: i64, whence: c_int) -> i64, |seek| {
    match seek() {
        end @ 0.. if whence == libc::SEEK_END && offset == 0 => {
            let checked = pages::with_file(file, |file| checking::after_measuring(file, end as u64));
            or_errno(checked.transpose().map(|_| end))
        }
        place => place,
    }
});

interpose!(pwritev, pwritev64 = c"pwritev" (file: c_int, parts: *const iovec, count: c_int, offset: i64) -> isize, |write| {
    if count < 1 || pages::with_file(file, |_| ()).is_none() {
        return check_room(file).map_or_else(|error| or_errno(Err(error)), |()| write());
    }
    let mut done = 0;
    for part in std::slice::from_raw_parts(parts, count as usize) {
        match libc::pwrite(file, part.iov_base, part.iov_len, offset + done as i64) {
            ..0 => return -1,
            written if written as usize == part.iov_len => done += written,
            written => return done + written,
        }
    }
    done
});

interpose!(posix_fallocate, posix_fallocate64 = c"posix_fallocate" (file: c_int, offset: i64, length: i64) -> c_int, |grow| {
    let added = offset as u64 / PAGE_BYTES..offset.saturating_add(length) as u64 / PAGE_BYTES;
    match pages::with_file(file, |file| noting::before_growth(file.path, added)) {
        Some(Err(error)) => error.raw_os_error().unwrap_or(libc::EIO),
        _ => grow(),
    }
});

interpose!(fsync = c"fsync" (file: c_int) -> c_int, |sync| {
    super::interposed::before_sync();
    if pg::MyBackendType == pg::B_CHECKPOINTER {
        super::redo::keep_wal_for_replay();
    }
    let with_notes = || pages::with_file(file, |file| noting::sync(file, || result_of(sync())));
    (pg::MyBackendType == pg::B_CHECKPOINTER).then(with_notes).flatten().map_or_else(sync, status_of)
});

interpose!(ftruncate, ftruncate64 = c"ftruncate" (file: c_int, length: i64) -> c_int, |cut| {
    pages::with_file(file, |file| noting::shrink(file.path, Some(length as u64), || result_of(cut())))
        .map_or_else(cut, status_of)
});

// The server cuts a file by its path only as it drops it.
interpose!(truncate, truncate64 = c"truncate" (path: *const c_char, length: i64) -> c_int, |cut| {
    give_up(CStr::from_ptr(path), cut)
});

interpose!(unlink = c"unlink" (path: *const c_char) -> c_int, |remove| give_up(CStr::from_ptr(path), remove));

fn give_up(path: &CStr, call: impl Fn() -> c_int) -> c_int {
    match pages::subject_of(path.to_bytes()) {
        Some((path, _)) => status_of(noting::shrink(path, None, || result_of(call()))),
        None => call(),
    }
}

/// Gives `file`, which is what `open` has just returned for `path`.
pub(super) fn after_open(path: &CStr, file: c_int) -> c_int {
    let error = io::Error::last_os_error();
    let Some((path, kind)) = pages::subject_of(path.to_bytes()).filter(|_| pages::is_call_of_server()) else {
        return file;
    };
    if file < 0 {
        // Replay takes a missing file for an empty one, and a session takes a missing segment for the table's end.
        let checked =
            if error.kind() == io::ErrorKind::NotFound { checking::length_of(path) } else { Ok(()) };
        return or_errno(checked.and(Err(error)));
    }
    // A base backup has taken the length from the folder.
    if server::is_wal_sender()
        && let Err(error) = checking::length_of(path)
    {
        // SAFETY: nobody else has the descriptor yet.
        unsafe { close(file) };
        return or_errno(Err(error));
    }
    pages::opened(file, path, kind);
    file
}

/// Fails if the server is writing a query's temporary `file`, and has no room for that. A base backup's small manifest is one too.
fn check_room(file: c_int) -> io::Result<()> {
    if server::wait_event() == pg::WAIT_EVENT_BUFFILE_WRITE && !server::is_wal_sender() {
        spilling::before_write(file)
    } else {
        Ok(())
    }
}

/// Has `write` put `bytes` at `offset`, as `pwrite` does. Whole pages of a file with notes are written in full, or fail.
pub(super) fn write_noted(
    file: c_int,
    bytes: &[u8],
    offset: i64,
    write: impl Fn(&[u8], i64) -> isize,
) -> isize {
    let are_pages = bytes.len().is_multiple_of(PAGE) && (offset as u64).is_multiple_of(PAGE_BYTES);
    if !are_pages || pages::with_file(file, |_| ()).is_none() {
        return check_room(file).map_or_else(|error| or_errno(Err(error)), |()| write(bytes, offset));
    }
    let written = (offset as u64 / PAGE_BYTES..).zip(bytes.chunks(PAGE)).try_for_each(|(number, page)| {
        let write_page = |mut rest: &[u8]| {
            while !rest.is_empty() {
                match write(rest, ((number + 1) * PAGE_BYTES) as i64 - rest.len() as i64) {
                    ..0 => return Err(io::Error::last_os_error()),
                    0 => return Err(io::Error::from_raw_os_error(libc::ENOSPC)),
                    written => rest = &rest[written as usize..],
                }
            }
            Ok(())
        };
        pages::with_file(file, |file| noting::write(file, (number, page), source(), write_page))
            .expect("the file is still open")
    });
    or_errno(written.map(|()| bytes.len() as isize))
}

fn result_of(status: c_int) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn status_of(result: io::Result<()>) -> c_int {
    or_errno(result.map(|()| 0))
}

/// Reports a failure as the C library does.
pub(super) fn or_errno<T: From<i8>>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        // SAFETY: it is this thread's own variable.
        unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
        T::from(-1)
    })
}
