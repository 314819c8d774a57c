//! Calls about the server's memory. All of them may be made from any thread.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::LazyLock;

use synod_postgres_shared::{HUGE_PAGE_BYTES, place_for_huge_pages};

use super::pg;

const BUFFER_BYTES: usize = pg::BLCKSZ as usize;

/// Whether the server's own setting `huge_pages` is anything but `off`.
pub fn allows_huge_pages() -> bool {
    // SAFETY: it does not change once the server has started.
    unsafe { pg::huge_pages != pg::HUGE_PAGES_OFF as c_int }
}

/// The addresses of the server's main piece of shared memory.
pub fn of_server() -> Range<usize> {
    mapping_around(buffer_pool().start).unwrap_or_else(buffer_pool)
}

/// The addresses of this process's heap, which holds its caches of catalogs and plans.
pub fn heap() -> Range<usize> {
    // SAFETY: with 0, the call only reads a variable.
    const END: fn() -> usize = || unsafe { libc::sbrk(0) }.addr();
    static START: LazyLock<Option<usize>> = LazyLock::new(|| {
        let status = std::fs::read_to_string("/proc/self/stat").ok()?;
        // It is field 47. The second is the name, which is in brackets.
        status.rsplit_once(") ")?.1.split(' ').nth(47 - 3)?.parse().ok()
    });
    START.map_or(0..0, |start| start..END())
}

/// Has the processor load these addresses into its cache. This has been tried only on x86-64, and does nothing elsewhere.
pub fn prefetch(addresses: Range<usize>) {
    for _line in addresses.step_by(64) {
        // SAFETY: it is only a hint, which is harmless for any address.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch(_line as _, std::arch::x86_64::_MM_HINT_T1)
        };
    }
}

fn mapping_around(address: usize) -> Option<Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let range_of = |line: &str| {
        let mut ends = line.split(['-', ' ']).map(|digits| usize::from_str_radix(digits, 16).ok());
        Some(ends.next()??..ends.next()??)
    };
    maps.lines().filter_map(range_of).find(|range| range.contains(&address))
}

/// The addresses of the shared buffers, which lie inside that piece.
pub fn buffer_pool() -> Range<usize> {
    // SAFETY: neither changes once the server has started.
    let (start, count) = unsafe { (pg::BufferBlocks as usize, pg::NBuffers as usize) };
    start..start + count * BUFFER_BYTES
}

/// The address of the first buffer, at `from` or after it, that the server has never used. It takes them in order.
pub fn first_unused_buffer(from: usize) -> usize {
    let pool = buffer_pool();
    let is_unused = |address: &usize| {
        let index = (address - pool.start) / BUFFER_BYTES;
        // SAFETY: each buffer has a descriptor. The number is only compared, so it may change meanwhile.
        let next =
            unsafe { (&raw const (*pg::BufferDescriptors.add(index)).bufferdesc.freeNext).read_volatile() };
        next as usize == index + 1
    };
    (from.max(pool.start)..pool.end).step_by(BUFFER_BYTES).find(is_unused).unwrap_or(pool.end)
}

/// Asks the kernel to keep the memory at `start` in one huge page, and returns whether it does.
pub fn make_huge_page(start: usize) -> bool {
    // SAFETY: neither advice changes what any memory holds. The second needs one small page to exist.
    unsafe {
        libc::madvise(start as _, 1, libc::MADV_POPULATE_READ) == 0
            && libc::madvise(start as _, HUGE_PAGE_BYTES, libc::MADV_COLLAPSE) == 0
    }
}

/// Replaces the C library's function, to put the server's shared memory at an address that huge pages can have.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    mut address: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    file: c_int,
    offset: i64,
) -> *mut c_void {
    if address.is_null() && flags == libc::MAP_SHARED | libc::MAP_ANONYMOUS {
        address = place_for_huge_pages(length);
    }
    let [access, flags, file] = [access, flags, file].map(i64::from);
    // SAFETY: the arguments are the caller's, and the kernel takes the address only if it is free. An allocator may be the
    // caller, so the original function cannot be looked up here.
    unsafe { libc::syscall(libc::SYS_mmap, address, length, access, flags, file, offset) as _ }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    at: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    file: c_int,
    offset: i64,
) -> *mut c_void {
    // SAFETY: the arguments are the caller's.
    unsafe { mmap(at, length, access, flags, file, offset) }
}
