//! Stops a server that reads a blank page where one has been [written].

use std::cell::RefCell;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_postgres_shared::shrunk;
use synod_postgres_shared::written::{self, Written};

use crate::ffi::server;
use crate::store;

/// A file can have thousands of pages that are not used yet. So one look at the census excuses them for this long.
const EXCUSED_FOR: Duration = Duration::from_millis(200);

thread_local! {
    static LAST_LOOK: RefCell<Option<(String, Written, Instant)>> = const { RefCell::new(None) };
}

/// The server has read a blank `page` from the file at `path`, which is relative to its data directory.
pub fn check(path: String, page: u32, is_still_blank: impl FnOnce() -> bool) -> io::Result<()> {
    let excuses = |(last, pages, at): &(String, Written, Instant)| {
        *last == path && !pages.contains(page) && at.elapsed() < EXCUSED_FOR
    };
    if !written::is_tracked(&path) || LAST_LOOK.with_borrow(|it| it.as_ref().is_some_and(excuses)) {
        return Ok(());
    }
    let _lock = shrunk::Lock::take(Path::new("."))?;
    let pages = written::of(Path::new("."), &path)?;
    // It may have been written and counted since it was read.
    if pages.contains(page) && is_still_blank() {
        // Replay can write a page that was logged blank and used later. A base backup reads past the buffers, and so could meet that.
        // It must not copy the page, but proves nothing.
        if server::is_wal_sender() && store::memory().has_whole_pages.load(SeqCst) == 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        store::stop_for_damage(&format!("page {page} of `{path}` has become blank"));
    }
    LAST_LOOK.set(Some((path, pages, Instant::now())));
    Ok(())
}
