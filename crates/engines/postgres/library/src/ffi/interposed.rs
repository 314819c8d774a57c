//! Functions of the C library, replaced through `LD_PRELOAD`. The barrier needs `fsync`, and `pwrite` and `open` by both their
//! names. Sessions need `recv`, since the server has no hook between reading a request and taking its snapshot.
//! Logins need `SSL_read` too, since it has none between reading their options and checking their password.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::{transmute, zeroed};
use std::sync::OnceLock;

use synod_postgres_shared::PAGE_BYTES;

use super::{pg, process, wal};
use crate::refusal::Refusal;
use crate::session::strong_reads;
use crate::{barrier, session, spinning};

const PAGE: usize = PAGE_BYTES as usize;

/// Fails unless the server's calls of these functions come here.
pub(super) fn prove() -> Result<(), Refusal> {
    let library_of = |address: *const c_void| {
        // SAFETY: the structure is all pointers, and `dladdr` only fills it in.
        unsafe {
            let mut place: libc::Dl_info = zeroed();
            libc::dladdr(address, &mut place);
            place.dli_fbase
        }
    };
    let is_ours = |name: &CStr| {
        // SAFETY: the name is a C string.
        library_of(unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }) == library_of(prove as _)
    };
    let are_ours = [c"pwrite", c"pwrite64", c"open", c"open64", c"fsync", c"recv", c"pread", c"preadv"]
        .into_iter()
        .all(is_ours);
    are_ours.then_some(()).ok_or_else(|| Refusal::unfit("its library is not the first in LD_PRELOAD"))
}

/// The function that the server would have called. It may belong to another library in `LD_PRELOAD`.
pub(super) fn next(name: &CStr, found: &OnceLock<usize>) -> usize {
    // SAFETY: the name is a C string.
    let address = *found.get_or_init(|| unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) } as usize);
    assert!(address != 0, "the C library has this function");
    address
}

unsafe fn next_pwrite(file: c_int, from: *const c_void, length: usize, offset: i64) -> isize {
    type Pwrite = unsafe extern "C" fn(c_int, *const c_void, usize, i64) -> isize;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is its signature, and the caller vouches for the arguments.
    unsafe {
        let write = transmute::<usize, Pwrite>(next(c"pwrite", &FOUND));
        let bytes = if length == 0 { &[] } else { std::slice::from_raw_parts(from.cast(), length) };
        super::files::write_noted(file, bytes, offset, |it, at| write(file, it.as_ptr().cast(), it.len(), at))
    }
}

/// The server would resume a short write in the middle of a page, where there is no header to tell the LSN.
fn write_all(file: c_int, mut bytes: &[u8], mut offset: i64) -> bool {
    while !bytes.is_empty() {
        // SAFETY: the pointer comes with its length.
        match unsafe { next_pwrite(file, bytes.as_ptr().cast(), bytes.len(), offset) } {
            ..=0 => return false,
            written => (bytes, offset) = (&bytes[written as usize..], offset + written as i64),
        }
    }
    true
}

/// Whether `address` lies in a primary's shared memory, and neither in a buffer of the WAL nor in one of a table.
fn is_shared_state(address: *const c_void) -> bool {
    // SAFETY: these only read variables, which are set by the time that the WAL has buffers.
    wal::has_buffers()
        && unsafe {
            pg::ShmemAddrIsValid(address)
                && (address as usize).wrapping_sub(pg::BufferBlocks as usize)
                    >= pg::NBuffers as usize * pg::BLCKSZ as usize
        }
        && !wal::is_buffer(address)
        && !super::server::is_in_recovery()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(file: c_int, from: *const c_void, length: usize, offset: i64) -> isize {
    if is_shared_state(from) {
        // SAFETY: the arguments are the caller's. Other processes may change the page during the wait, so a copy is written.
        unsafe {
            let copy = std::slice::from_raw_parts(from.cast::<u8>(), length).to_vec();
            barrier::before_state_write();
            return next_pwrite(file, copy.as_ptr().cast(), length, offset);
        }
    }
    let Some(start) = wal::lsn_of_buffer(from) else {
        // SAFETY: the arguments are the caller's.
        return unsafe { next_pwrite(file, from, length, offset) };
    };
    let chosen = (barrier::before_wal_write(start, start + length as u64) - start) as usize;
    assert!(length - chosen <= PAGE, "only the last page can be unfinished");
    // SAFETY: they are part of what the caller has passed. They are chosen, so no process changes them any more.
    let (pages, rest) =
        unsafe { std::slice::from_raw_parts(from.cast::<u8>(), chosen) }.split_at(chosen / PAGE * PAGE);
    let mut last_page = [0; PAGE];
    last_page[..rest.len()].copy_from_slice(rest);
    let last_page = &last_page[..length - pages.len()];
    if write_all(file, pages, offset) && write_all(file, last_page, offset + pages.len() as i64) {
        length as isize
    } else {
        -1
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: c_int, from: *const c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe { pwrite(file, from, length, offset) }
}

/// The barrier's part of `fsync`.
pub(super) fn before_sync() {
    // SAFETY: these are plain variables. Each lock that is held holds off interrupts.
    let is_free_checkpointer = unsafe {
        pg::MyBackendType == pg::B_CHECKPOINTER && (&raw const pg::InterruptHoldoffCount).read_volatile() == 0
    };
    if is_free_checkpointer && !super::server::is_in_recovery() {
        barrier::before_checkpoint_sync();
    }
}

/// The real one is variadic. On x86-64 and AArch64 Linux, such an argument is passed like any other.
#[unsafe(no_mangle)]
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    type Open = unsafe extern "C" fn(*const c_char, c_int, ...) -> c_int;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: the path is a C string, that is the function's signature, and the arguments are the caller's.
    unsafe {
        if flags & libc::O_EXCL != 0 && wal::has_buffers() {
            barrier::before_creation(CStr::from_ptr(path).to_bytes());
        }
        let file = transmute::<usize, Open>(next(c"open", &FOUND))(path, flags, mode);
        super::files::after_open(CStr::from_ptr(path), file)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { open(path, flags, mode) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(socket: c_int, to: *mut c_void, length: usize, flags: c_int) -> isize {
    type Recv = unsafe extern "C" fn(c_int, *mut c_void, usize, c_int) -> isize;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is the function's signature, and the arguments are the caller's. A process has a port only with a client.
    unsafe {
        let next_recv = transmute::<usize, Recv>(next(c"recv", &FOUND));
        let read = |most: usize| next_recv(socket, to, length.min(most), flags);
        if pg::MyProcPort.as_ref().is_none_or(|port| port.sock != socket) {
            return read(length);
        }
        spinning::for_request(|| next_recv(socket, to, length.min(1), flags | libc::MSG_PEEK) >= 0);
        let received = if strong_reads::are_on() {
            match next_recv(socket, to, length.min(1), flags | libc::MSG_PEEK) {
                1.. => strong_reads::receive(|| process::unread_bytes(socket), read),
                none => Some(none),
            }
        } else {
            match read(length) {
                received @ 1.. if session::take_mark(to.cast::<u8>().read()) => {
                    to.copy_from(to.add(1), received as usize - 1);
                    Some(received - 1).filter(|&rest| rest > 0)
                }
                received => Some(received),
            }
        };
        match received {
            Some(length @ 1..) => {
                note_if_login(to, length as usize);
                session::after_receiving()
            }
            Some(_) => {}
            None => *libc::__errno_location() = libc::EINTR,
        }
        received.unwrap_or(-1)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn SSL_read(connection: *mut c_void, to: *mut c_void, length: c_int) -> c_int {
    type Read = unsafe extern "C" fn(*mut c_void, *mut c_void, c_int) -> c_int;
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is the function's signature, and the arguments are the caller's.
    unsafe {
        let read = transmute::<usize, Read>(next(c"SSL_read", &FOUND))(connection, to, length);
        if read > 0 {
            note_if_login(to, read as usize);
        }
        read
    }
}

/// So many bytes have been read to `start`.
unsafe fn note_if_login(start: *const c_void, length: usize) {
    // SAFETY: the caller vouches for the bytes. The port has no user until the server has parsed the client's options.
    unsafe {
        if pg::MyProcPort.as_ref().is_some_and(|port| port.user_name.is_null()) {
            strong_reads::before_options(std::slice::from_raw_parts(start.cast(), length));
        }
    }
}
