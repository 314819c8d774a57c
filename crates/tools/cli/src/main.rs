//! The `synod` binary.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;

/// It takes the place of `malloc` too, so that RocksDB's memory is also given back.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads its settings from this symbol. Without a background thread it would return memory
/// only while allocating, so a process that went idle would stay at its peak.
#[unsafe(export_name = "malloc_conf")]
#[used]
static ALLOCATOR_SETTINGS: &[u8; 78] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:5000,narenas:8\0";

/// Takes the place of the C library's `unlink`, so that RocksDB's files are also freed a little at a time.
/// RocksDB can do that itself, but its C interface fixes the step at 64 MiB, which stalls the log's syncs.
/// Unlike the original it allocates, so it must not be called from a signal handler.
///
/// # Safety
///
/// `path` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    // SAFETY: the caller has promised it.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    let Err(error) = synod_segments::reclaim::remove_file(path.as_ref()) else { return 0 };
    // SAFETY: the pointer is to this thread's own `errno`.
    unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
    -1
}

fn main() {
    synod::commands::main()
}
