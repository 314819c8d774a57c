//! Keeps what InnoDB has committed ahead of the log out of every file.
//!
//! InnoDB writes no page before it has synced that page's redo. So it is enough to hold the redo back: a crash then leaves files
//! in which no such commit has happened. Whichever thread finds InnoDB's log buffer full writes it, even a session that holds
//! a hot row. So a write is only copied and queued, and it is a sync of the file that waits.
//!
//! The one other file that gets rows is that of a `SELECT ... INTO OUTFILE` or `DUMPFILE`. Its writes wait in place, or fail.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ffi::{CStr, c_int, c_void};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};

use parking_lot::{Condvar, Mutex};

use crate::files::{next, pages, scratch};
use crate::sys::process::{exit, guarded};
use crate::{Sql, Thread};

/// The redo log, and the file that takes its place when its size is changed.
const REDO_NAMES: [&CStr; 2] = [c"./ib_logfile0", c"./ib_logfile101"];
/// A write waits while this much is queued.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// This many buffers are kept. Fresh memory would cost a session a millisecond of page faults.
const SPARES: usize = 4;

/// How the provider says what may be written.
pub struct Fence {
    /// Names every commit that InnoDB has begun so far.
    pub mark: fn() -> u64,
    /// Returns once those are chosen, and never if they are not.
    pub wait: fn(u64),
    /// Waits only for as long as a commit would, and says whether they are chosen.
    pub wait_as_client: fn(u64) -> bool,
}

/// The file may be open for direct I/O.
#[derive(Clone, Copy)]
#[repr(C, align(4096))]
struct Block([u8; 4096]);

struct Write {
    file: c_int,
    blocks: Vec<Block>,
    length: usize,
    offset: i64,
    mark: u64,
}

struct Queue {
    writes: VecDeque<Write>,
    bytes: usize,
    spares: Vec<Vec<Block>>,
    /// How many writes have ever been queued, and how many of those are done.
    queued: u64,
    written: u64,
}

static FENCE: OnceLock<Fence> = OnceLock::new();
/// The descriptors under which the redo log is open for writing, or -1.
static REDO: [AtomicI32; 4] = [const { AtomicI32::new(-1) }; 4];
/// Whether the redo log has been opened with `O_DSYNC`. InnoDB then takes a write for a sync.
static WRITES_THROUGH: AtomicBool = AtomicBool::new(false);
static SYNCS: AtomicU64 = AtomicU64::new(0);
static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { writes: VecDeque::new(), bytes: 0, spares: Vec::new(), queued: 0, written: 0 });
static HAS_WRITE: Condvar = Condvar::new();
static HAS_WRITTEN: Condvar = Condvar::new();

thread_local! {
    /// The file to which this thread's statement writes its rows, or -1.
    static EXPORT: Cell<c_int> = const { Cell::new(-1) };
}

/// Puts the fence up, for as long as the process lives.
pub fn set_fence(fence: Fence) -> io::Result<()> {
    std::thread::Builder::new().name("synod-redo".into()).spawn(|| write_queued(FENCE.wait()))?;
    assert!(FENCE.set(fence).is_ok(), "there is one fence");
    Ok(())
}

/// Checks that InnoDB's writes and syncs of its redo log come here. `flush` must have it sync all that it has logged.
pub fn prove_fence(sql: &mut Sql, flush: impl FnOnce(&mut Sql) -> Result<(), String>) -> Result<(), String> {
    let counts = || (QUEUE.lock().queued, SYNCS.load(SeqCst));
    let (writes, syncs) = counts();
    // This logs a little, and changes no row and no position.
    for statement in ["START TRANSACTION", "INSERT INTO mysql.wsrep_allowlist VALUES ('synod')", "ROLLBACK"] {
        sql.query(statement).map_err(|error| error.to_string())?;
    }
    flush(sql)?;
    let (later_writes, later_syncs) = counts();
    let is_fenced = later_writes > writes && (later_syncs > syncs || WRITES_THROUGH.load(SeqCst));
    is_fenced
        .then_some(())
        .ok_or_else(|| "it writes its redo log in a way that Synod cannot hold back".into())
}

/// The server has opened `file`.
pub(crate) fn note_open(name: &CStr, flags: c_int, file: c_int) {
    const NEW_FILE: c_int = libc::O_WRONLY | libc::O_CREAT | libc::O_EXCL;
    if REDO_NAMES.contains(&name) && flags & libc::O_ACCMODE != libc::O_RDONLY {
        WRITES_THROUGH.fetch_or(flags & libc::O_DSYNC != 0, SeqCst);
        let is_listed = REDO.iter().any(|slot| slot.compare_exchange(-1, file, SeqCst, SeqCst).is_ok());
        assert!(is_listed, "InnoDB has at most two redo files open");
    } else if flags & NEW_FILE == NEW_FILE
        && FENCE.get().is_some()
        && Thread::current_if_any().is_some_and(|thread| thread.is_selecting())
    {
        EXPORT.set(file);
    }
}

fn is_redo(file: c_int) -> bool {
    file >= 0 && REDO.iter().any(|slot| slot.load(SeqCst) == file)
}

fn queue(fence: &Fence, file: c_int, bytes: *const u8, length: usize, offset: i64) {
    let mut blocks = QUEUE.lock().spares.pop().unwrap_or_default();
    blocks.reserve(length.div_ceil(size_of::<Block>()));
    // SAFETY: both have that many bytes.
    unsafe { bytes.copy_to_nonoverlapping(blocks.as_mut_ptr().cast(), length) };
    // InnoDB goes on filling a short block while it is written. So the mark must be taken after the copy, and the kernel
    // must never be given InnoDB's own buffer.
    std::sync::atomic::fence(SeqCst);
    let mark = (fence.mark)();
    let mut queue = QUEUE.lock();
    HAS_WRITTEN.wait_while(&mut queue, |queue| queue.bytes >= MAX_QUEUED_BYTES);
    queue.bytes += blocks.capacity() * size_of::<Block>();
    queue.queued += 1;
    queue.writes.push_back(Write { file, blocks, length, offset, mark });
    HAS_WRITE.notify_one();
}

/// Waits for the writes that are queued now.
fn drain() {
    let mut queue = QUEUE.lock();
    let queued = queue.queued;
    HAS_WRITTEN.wait_while(&mut queue, |queue| queue.written < queued);
}

fn write_queued(fence: &Fence) {
    loop {
        let mut queue = QUEUE.lock();
        HAS_WRITE.wait_while(&mut queue, |queue| queue.writes.is_empty());
        let write = queue.writes.pop_front().expect("it has waited for one");
        drop(queue);
        (fence.wait)(write.mark);
        if let Err(error) = write.run() {
            // InnoDB would end the process too.
            eprintln!("error: cannot write InnoDB's redo log: {error}");
            exit(1);
        }
        let mut queue = QUEUE.lock();
        queue.bytes -= write.blocks.capacity() * size_of::<Block>();
        queue.written += 1;
        if queue.spares.len() < SPARES {
            queue.spares.push(write.blocks);
        }
        HAS_WRITTEN.notify_all();
    }
}

impl Write {
    fn run(&self) -> io::Result<()> {
        let mut done = 0;
        while done < self.length {
            // SAFETY: that many bytes were copied there. The file stays open until the queue is drained.
            let count = unsafe {
                let rest = self.blocks.as_ptr().byte_add(done).cast();
                libc::pwrite(self.file, rest, self.length - done, self.offset + done as i64)
            };
            done += usize::try_from(count).ok().filter(|&it| it > 0).ok_or_else(io::Error::last_os_error)?;
        }
        Ok(())
    }
}

// The rest takes the place of functions of the C library, and passes its arguments on to those.

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    let Some(fence) = FENCE.get().filter(|_| is_redo(file)) else {
        scratch::before_write(file, length as u64, false);
        // SAFETY: see above. A write reads that many bytes.
        unsafe {
            if length > 0 {
                pages::before_write(file, std::slice::from_raw_parts(bytes.cast(), length), offset);
            }
            let count = libc::pwrite(file, bytes, length, offset);
            if count > 0 && count == length as isize {
                pages::note_write(file, std::slice::from_raw_parts(bytes.cast(), length), offset);
            }
            return count;
        }
    };
    guarded(|| {
        queue(fence, file, bytes.cast(), length, offset);
        if WRITES_THROUGH.load(SeqCst) {
            drain();
        }
    });
    length as isize
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    if is_redo(file) {
        drain();
        SYNCS.fetch_add(1, SeqCst);
    }
    pages::noting_sync(file, || next::FDATASYNC(file))
}

/// InnoDB maps its redo log on persistent memory and on `/dev/shm`, whatever its settings are. If it cannot, it writes.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    place: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    file: c_int,
    offset: i64,
) -> *mut c_void {
    // SAFETY: see above. Each thread has its own `errno`.
    unsafe {
        if access & libc::PROT_WRITE != 0 && is_redo(file) {
            *libc::__errno_location() = libc::ENODEV;
            return libc::MAP_FAILED;
        }
        libc::mmap(place, length, access, flags, file, offset)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, bytes: *const c_void, length: usize) -> isize {
    let fence = FENCE.get().filter(|_| file >= 0 && EXPORT.get() == file);
    scratch::before_write(file, length as u64, fence.is_some());
    // SAFETY: see above. Each thread has its own `errno`.
    unsafe {
        if fence.is_some_and(|fence| !guarded(|| (fence.wait_as_client)((fence.mark)()))) {
            *libc::__errno_location() = libc::ECANCELED;
            return -1;
        }
        next::WRITE(file, bytes, length)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn close(file: c_int) -> c_int {
    if is_redo(file) {
        drain();
        REDO.iter().for_each(|slot| _ = slot.compare_exchange(file, -1, SeqCst, SeqCst));
    } else if EXPORT.get() == file {
        EXPORT.set(-1);
    }
    pages::note_close(file);
    // SAFETY: see above.
    unsafe { next::CLOSE(file) }
}
