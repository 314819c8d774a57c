//! Calls about the WAL, and the private layout that the library relies on.
//!
//! The server keeps its eight insertion locks, and then its WAL buffers, at the end of one named piece of shared memory.
//! That begins with the state of insertions.
//! [`find_buffers`] checks that at each start, and the store's trial checks that the server really writes from there.

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::ptr::null_mut;
use std::sync::OnceLock;

use synod_postgres_shared::{Lsn, PAGE_BYTES, SEGMENT_BYTES};

use super::pg;
use crate::refusal::Refusal;

const INSERTION_LOCKS: usize = 8;
/// Each is padded to this. After the lock itself comes the LSN that its holder has reached.
const INSERTION_LOCK_BYTES: usize = 128;
/// The first lock is sought within so many such places after the earliest at which it could lie.
const PLACES_SEARCHED: usize = 32;

/// The server's `XLogCtlInsert`.
#[repr(C)]
struct Insertions {
    _positions: [u64; 3],
    _padding: [u8; 128],
    /// A change to a page that is no newer than this logs the whole page.
    images_up_to: u64,
    _backups: [u64; 2],
    first_lock: usize,
}

struct Layout {
    insertions: usize,
    first_lock: usize,
    buffers: Range<usize>,
}

static LAYOUT: OnceLock<Layout> = OnceLock::new();

/// Called once the server has set up its shared memory, and before it has touched its data.
pub(super) fn find_buffers() -> Result<(), Refusal> {
    // SAFETY: these are plain settings, and the piece is only looked up, by the name and size that the server gave it.
    let (start, size, pages, is_found) = unsafe {
        if pg::wal_segment_size as u64 != SEGMENT_BYTES {
            return Err(Refusal::unfit("its WAL segments must have 16 MiB"));
        }
        if pg::wal_level == pg::WAL_LEVEL_MINIMAL as i32 {
            return Err(Refusal::unfit("`wal_level` must be `replica` or `logical`"));
        }
        let (size, mut is_found) = (pg::XLOGShmemSize(), false);
        let start = pg::ShmemInitStruct(c"XLOG Ctl".as_ptr(), size, &mut is_found) as usize;
        (start, size, pg::XLOGbuffers as usize, is_found)
    };
    // An LSN for each buffer comes before the locks.
    let earliest = (start + pages * size_of::<u64>()).next_multiple_of(INSERTION_LOCK_BYTES);
    let places =
        (earliest..start + size - INSERTION_LOCK_BYTES).step_by(INSERTION_LOCK_BYTES).take(PLACES_SEARCHED);
    // SAFETY: each place is aligned, and lies inside the piece.
    let is_lock =
        |at: &usize| unsafe { (*(*at as *const pg::LWLock)).tranche } == pg::LWTRANCHE_WAL_INSERT as u16;
    let locks = Vec::from_iter(places.filter(is_lock));
    let first_lock = locks.first().copied().unwrap_or_default();
    let locks_end = first_lock + INSERTION_LOCKS * INSERTION_LOCK_BYTES;
    let first_buffer = locks_end.next_multiple_of(PAGE_BYTES as usize);
    let buffers = first_buffer..first_buffer + pages * PAGE_BYTES as usize;
    let are_in_a_row = locks.into_iter().eq((first_lock..locks_end).step_by(INSERTION_LOCK_BYTES));
    // SAFETY: the piece is aligned, and far longer than that.
    let names_locks = unsafe { (*(start as *const Insertions)).first_lock } == first_lock;
    if !is_found || !are_in_a_row || !names_locks || buffers.end > start + size {
        return Err(Refusal::unfit("it lays out its WAL buffers in an unknown way"));
    }
    assert!(
        LAYOUT.set(Layout { insertions: start, first_lock, buffers }).is_ok(),
        "a server that crashes is not restarted in place"
    );
    Ok(())
}

/// Has the first change to each page that replay has left log all of that page. Called as replay ends.
///
/// The server's other copy of this point stays that of its own restart point, which may still be running.
pub(super) fn log_whole_pages_anew() {
    let insertions = LAYOUT.get().expect("the server has started").insertions as *mut Insertions;
    // SAFETY: nothing is inserted yet. A restart point that begins now sets it to the last checkpoint, which is late enough too.
    unsafe { (&raw mut (*insertions).images_up_to).write_volatile(replayed().0) }
}

/// Whether the server has got as far as [`find_buffers`].
pub(super) fn has_buffers() -> bool {
    LAYOUT.get().is_some()
}

/// Whether `address` lies in the WAL buffers.
pub(super) fn is_buffer(address: *const c_void) -> bool {
    LAYOUT.get().is_some_and(|layout| layout.buffers.contains(&(address as usize)))
}

/// The LSN of the page at `address`, if that is a WAL buffer with records.
pub(super) fn lsn_of_buffer(address: *const c_void) -> Option<Lsn> {
    is_buffer(address).then_some(())?;
    assert!((address as u64).is_multiple_of(PAGE_BYTES), "the server writes whole WAL pages");
    // SAFETY: it is the start of a page. The second word of the header is the page's own LSN.
    let lsn = unsafe { address.cast::<u64>().add(1).read() };
    // The rest of a segment that was switched early has no headers. It is written only after the switch record.
    (lsn != 0).then_some(Lsn(lsn))
}

/// Where the last record ends for which room has been reserved. Only for a server that has been promoted.
pub fn reserved() -> Lsn {
    // SAFETY: it only reads shared memory, under a spinlock.
    let next = Lsn(unsafe { pg::GetXLogInsertRecPtr() });
    // That is where the next record will begin, which is after a header if a page has just been filled.
    if next == next.page_header_end() { next.page_start() } else { next }
}

/// The LSN below which no process is still copying a record into the buffers.
///
/// A process says how far it has come before it waits for anything, so this waits only for a copy in memory.
pub fn finished() -> Lsn {
    let first_lock = LAYOUT.get().expect("the server has started").first_lock;
    let locks = (first_lock..).step_by(INSERTION_LOCK_BYTES).take(INSERTION_LOCKS);
    locks.fold(reserved(), |finished, lock| {
        let mut reached = 0;
        // SAFETY: `find_buffers` has found a lock there. The server waits for insertions with the same call.
        let is_free = unsafe {
            pg::LWLockWaitForVar(lock as _, (lock + size_of::<pg::LWLock>()) as _, 0, &mut reached)
        };
        if is_free { finished } else { finished.min(Lsn(reached)) }
    })
}

/// Writes the WAL between `from` and `to`, or the start of it, from the buffers to `socket`. Returns how many bytes that was.
pub fn send(socket: &UnixStream, from: Lsn, to: Lsn) -> io::Result<u64> {
    let buffers = &LAYOUT.get().expect("the server has started").buffers;
    let offset = from.0 as usize % buffers.len();
    let length = ((to - from) as usize).min(buffers.len() - offset);
    // SAFETY: the bytes lie inside the buffers.
    let sent = unsafe { libc::write(socket.as_raw_fd(), (buffers.start + offset) as _, length) };
    u64::try_from(sent).map_err(|_| io::Error::last_os_error())
}

/// How far a primary's `pg_wal` is durable.
pub fn flushed() -> Lsn {
    // SAFETY: it only reads shared memory, and the timeline is optional.
    Lsn(unsafe { pg::GetFlushRecPtr(null_mut()) })
}

/// Where the last record ends that a standby has replayed.
pub fn replayed() -> Lsn {
    // SAFETY: as above.
    Lsn(unsafe { pg::GetXLogReplayRecPtr(null_mut()) })
}

/// Where this process's last commit record ends.
pub fn last_commit_end() -> Lsn {
    // SAFETY: it is a plain variable.
    Lsn(unsafe { pg::XactLastCommitEnd })
}

/// Makes `pg_wal` durable up to `lsn`.
pub fn flush(lsn: Lsn) {
    // SAFETY: callers hold no lock.
    unsafe { pg::XLogFlush(lsn.0) }
}

/// Has the WAL writer do that in its own time.
pub fn flush_soon(lsn: Lsn) {
    if lsn > Lsn(0) {
        // SAFETY: it only sets a number in shared memory, and wakes the WAL writer.
        unsafe { pg::XLogSetAsyncXactLSN(lsn.0) }
    }
}

/// Adds a record that changes nothing to the open transaction.
pub fn insert_noop(data: &[u8]) {
    // SAFETY: the data outlives the insertion, which only reads it.
    unsafe {
        pg::XLogBeginInsert();
        pg::XLogRegisterData(data.as_ptr() as _, data.len() as _);
        pg::XLogInsert(pg::RM_XLOG_ID as u8, pg::XLOG_NOOP as u8);
    }
}
