//! The file system through which RocksDB reads its table files, and which can keep a lookup from waiting for the disk.
//!
//! Outside an [`attempt`] it changes nothing. Inside one, it serves a read from the attempt's blocks or from the page cache,
//! and refuses any other.

use std::cell::RefCell;
use std::ffi::{CStr, OsStr, c_char, c_void};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::ptr::{null, null_mut};
use std::sync::{Arc, LazyLock, OnceLock};

use rocksdb::Env;
use rustix::fs::{AtFlags, StatxFlags, statx};

use super::disk::{Block, Extent, MAX_ALIGNMENT};
use crate::engine::MAX_QUICK_ROW_BYTES;

/// The smallest page of any machine that this runs on.
const MIN_PAGE_BYTES: usize = 4096;

/// Why an attempt could not finish.
pub(super) enum Obstacle {
    /// It needs these bytes from the disk.
    Needs(Extent),
    /// It must open a file or read a very long block, which is left to a thread that may wait.
    Other,
}

struct Attempt {
    blocks: Vec<Block>,
    obstacle: Option<Obstacle>,
}

thread_local!(static ATTEMPT: RefCell<Option<Attempt>> = const { RefCell::new(None) });

/// Runs `lookup` without letting it wait for the disk. If any read was refused, its result is dropped, so nothing depends on
/// how RocksDB treats a failed read.
pub(super) fn attempt<T>(blocks: &mut Vec<Block>, lookup: impl FnOnce() -> T) -> Result<T, Obstacle> {
    struct EndOnUnwind;
    impl Drop for EndOnUnwind {
        fn drop(&mut self) {
            ATTEMPT.take();
        }
    }
    ATTEMPT.set(Some(Attempt { blocks: std::mem::take(blocks), obstacle: None }));
    let _guard = EndOnUnwind;
    let result = lookup();
    let ended = ATTEMPT.take().expect("attempts do not nest");
    *blocks = ended.blocks;
    ended.obstacle.map_or(Ok(result), Err)
}

/// The environment with this file system. It lives as long as the process.
pub(in crate::engine) fn env() -> &'static Env {
    // SAFETY: the function returns a new environment, which is ours to own.
    static ENV: LazyLock<Env> =
        LazyLock::new(|| unsafe { Env::from_raw(synod_hooked_env(Hooks { open, read, close })) });
    &ENV
}

#[repr(C)]
enum Verdict {
    /// RocksDB is to read the file as usual.
    Read,
    /// The bytes are in its buffer.
    Copied,
    Refused,
}

#[repr(C)]
struct Hooks {
    open: unsafe extern "C" fn(*const c_char) -> *const c_void,
    read: unsafe extern "C" fn(*const c_void, u64, usize, *mut u8) -> Verdict,
    close: unsafe extern "C" fn(*const c_void),
}

unsafe extern "C" {
    fn synod_hooked_env(hooks: Hooks) -> *mut librocksdb_sys::rocksdb_env_t;
}

/// Refuses inside an attempt. RocksDB overlooks some failed reads while it opens a file, and would keep the result.
unsafe extern "C" fn open(path: *const c_char) -> *const c_void {
    let refuse = |attempt: &mut Attempt| _ = attempt.obstacle.get_or_insert(Obstacle::Other);
    if ATTEMPT.with_borrow_mut(|attempt| attempt.as_mut().map(refuse)).is_some() {
        return null();
    }
    // SAFETY: RocksDB passes a C string.
    let path = PathBuf::from(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()));
    Box::into_raw(Box::new(TableFile { path: path.into(), mapping: OnceLock::new() })).cast()
}

unsafe extern "C" fn close(file: *const c_void) {
    // SAFETY: it came from `open`, and RocksDB is done with it.
    drop(unsafe { Box::from_raw(file.cast::<TableFile>().cast_mut()) });
}

unsafe extern "C" fn read(file: *const c_void, offset: u64, length: usize, into: *mut u8) -> Verdict {
    // SAFETY: it came from `open`, and is not closed during a read.
    let file = unsafe { &*file.cast::<TableFile>() };
    ATTEMPT.with_borrow_mut(|attempt| {
        let Some(Attempt { blocks, obstacle }) = attempt else { return Verdict::Read };
        if let Some(bytes) = blocks.iter().find_map(|block| block.get(&file.path, offset, length)) {
            // SAFETY: RocksDB's buffer has room for `length` bytes, which is how many these are.
            unsafe { into.copy_from_nonoverlapping(bytes.as_ptr(), length) };
            return Verdict::Copied;
        }
        if obstacle.is_none() {
            *obstacle = file.obstacle_to_reading(offset, length);
        }
        if obstacle.is_some() { Verdict::Refused } else { Verdict::Read }
    })
}

/// A file that RocksDB has open. It never changes, and no other file of that database ever gets its name.
struct TableFile {
    path: Arc<Path>,
    mapping: OnceLock<Mapping>,
}

impl TableFile {
    fn obstacle_to_reading(&self, offset: u64, length: usize) -> Option<Obstacle> {
        let map = || Mapping::of(&self.path).map(|mapping| self.mapping.get_or_init(|| mapping));
        let Some(mapping) = self.mapping.get().or_else(map) else { return Some(Obstacle::Other) };
        match mapping.is_cached(offset as usize, length) {
            Some(true) => None,
            Some(false) => {
                Some(Obstacle::Needs(Extent::around(self.path.clone(), offset, length, mapping.alignment)))
            }
            None => Some(Obstacle::Other),
        }
    }
}

/// A file that is mapped only to ask which of its pages are cached. It is never touched, so it takes no memory.
/// A read with `RWF_NOWAIT` would tell the same, but also starts to fill the page cache.
struct Mapping {
    address: usize,
    length: usize,
    /// What direct reads of the file must be aligned to.
    alignment: usize,
}

impl Mapping {
    fn of(path: &Path) -> Option<Self> {
        let file = File::open(path).ok()?;
        let facts = statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::SIZE | StatxFlags::DIOALIGN).ok()?;
        let length = facts.stx_size as usize;
        // A kernel before 6.1 does not say.
        let alignment =
            Some(facts.stx_dio_offset_align as usize).filter(|&it| it > 0).unwrap_or(MAX_ALIGNMENT);
        // SAFETY: the kernel chooses an address that is not in use.
        let address =
            unsafe { libc::mmap(null_mut(), length, libc::PROT_NONE, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        (address != libc::MAP_FAILED).then(|| Self { address: address as usize, length, alignment })
    }

    /// Whether the page cache has all of these bytes. It gives `None` for a long range, or one beyond the file's end.
    fn is_cached(&self, offset: usize, length: usize) -> Option<bool> {
        let page = rustix::param::page_size();
        let (start, end) = (offset / page * page, offset.checked_add(length)?);
        if end > self.length || length > MAX_QUICK_ROW_BYTES {
            return None;
        }
        let mut pages = [0; MAX_QUICK_ROW_BYTES / MIN_PAGE_BYTES + 1];
        // SAFETY: the range lies in the mapping, and `pages` has a byte for each of its pages.
        let failed = unsafe { libc::mincore((self.address + start) as _, end - start, pages.as_mut_ptr()) };
        (failed == 0).then(|| pages[..(end - start).div_ceil(page)].iter().all(|page| page & 1 == 1))
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and nothing refers to it.
        unsafe { libc::munmap(self.address as _, self.length) };
    }
}
