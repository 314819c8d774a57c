//! Calls to the C library.

use std::os::fd::{BorrowedFd, RawFd};

use synod_types::DiskSpace;

/// Exits at once, and tells the client nothing. The postmaster takes that for a crash, and stops the server.
pub fn vanish() -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(2) }
}

/// Asks the server process `pid` to end its session. 0 stands for none.
pub fn terminate(pid: u32) {
    if let Ok(pid @ 1..) = libc::pid_t::try_from(pid) {
        // SAFETY: `kill` touches no memory.
        unsafe { libc::kill(pid, libc::SIGTERM) };
    }
}

/// Ends the server process `pid` at once.
pub fn kill(pid: u32) {
    // SAFETY: as above.
    unsafe { libc::kill(pid.cast_signed(), libc::SIGKILL) };
}

/// Closes an inherited descriptor in every program that the server runs, as for `COPY TO PROGRAM`.
pub fn keep_from_programs(descriptor: RawFd) -> BorrowedFd<'static> {
    // SAFETY: the call shows that the descriptor is open. The server never closes one that it has not opened.
    unsafe {
        assert!(libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) == 0, "the store has passed it on");
        BorrowedFd::borrow_raw(descriptor)
    }
}

/// Whether the writing end of `pipe` is closed.
pub fn has_hung_up(pipe: RawFd) -> bool {
    let mut entry = libc::pollfd { fd: pipe, events: 0, revents: 0 };
    // SAFETY: it is given one live entry.
    unsafe { libc::poll(&mut entry, 1, 0) > 0 }
}

/// The room on the disk of `file`, of which `reserve` bytes are to stay free.
pub fn space_of(file: RawFd, reserve: u64) -> Option<DiskSpace> {
    // SAFETY: the structure is all integers, and the call only fills it in.
    let (status, disk) = unsafe {
        let mut disk: libc::statvfs = std::mem::zeroed();
        (libc::fstatvfs(file, &mut disk), disk)
    };
    (status == 0 && disk.f_blocks > 0)
        .then(|| DiskSpace::new(disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize, reserve))
}

/// How many bytes wait in a `socket` that has some.
pub fn unread_bytes(socket: RawFd) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one such integer.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &mut bytes) };
    bytes.max(1) as usize
}

/// Has the postmaster take SIGTERM for SIGINT, and stop at once. It would else refuse all logins until its last session has left,
/// and keep the lease meanwhile. Each of its children sets a handler of its own.
pub(super) fn never_linger() {
    extern "C" fn interrupt(_: libc::c_int) {
        // SAFETY: a handler may make this call.
        unsafe { libc::raise(libc::SIGINT) };
    }
    // SAFETY: the handler has the right signature.
    unsafe { libc::signal(libc::SIGTERM, interrupt as *const () as libc::sighandler_t) };
}
