//! Keeps the shared memory that is in use on huge pages.
//!
//! Each session has page tables of its own, and takes a fault for each small page that it touches for the first time. Among a
//! thousand sessions nearly every page is new to the one that needs it, and it holds its row locks through those faults.
//!
//! A huge page takes its memory at once, so the buffer pool gets them only a little ahead of its use. This needs Linux 6.1, and
//! no privilege or setting. If the kernel refuses, the memory stays as it is.

use std::ops::Range;
use std::time::Duration;

use synod_postgres_shared::HUGE_PAGE_BYTES;

use crate::ffi::memory;
use crate::store;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Memory that is in use already has to be unmapped from every session, and those that need it wait meanwhile.
const AHEAD_BYTES: usize = 32 << 20;
/// The kernel refuses if a page is locked just then, or if it has no huge page at hand.
const TRIES: usize = 3;

/// Must be called while the server's signals are blocked, so that their handlers never run on the new thread.
pub fn start() {
    if !memory::allows_huge_pages() {
        return;
    }
    std::thread::spawn(|| {
        let (all, pool) = (memory::of_server(), memory::buffer_pool());
        let commits = &store::memory().recent_commits;
        let commits_start = std::ptr::from_ref(commits).addr();
        make_huge(all.start..pool.start);
        make_huge(pool.end..all.end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
        make_huge(commits_start..commits_start + size_of_val(commits));
        let (mut used, mut done) = (pool.start, pool.start);
        while done < pool.end {
            used = memory::first_unused_buffer(used);
            let goal = pool.end.min((used + AHEAD_BYTES).next_multiple_of(HUGE_PAGE_BYTES));
            make_huge(done..goal);
            done = goal;
            std::thread::sleep(LOOK_EVERY);
        }
    });
}

/// Covers every huge page that `addresses` touch.
fn make_huge(addresses: Range<usize>) {
    for start in (addresses.start / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES..addresses.end).step_by(HUGE_PAGE_BYTES)
    {
        (0..TRIES).any(|_| memory::make_huge_page(start));
    }
}
