//! Stops a client's statement before its *scratch files* fill the disk: those of a sort, a temporary table, a large
//! transaction's changes, or an `INTO OUTFILE`. The server has no limit for most of them. The new table, index or partition of an
//! `ALTER TABLE` counts too, for as long as an interruption undoes the whole change.
//!
//! The write itself goes through, and the statement is interrupted. A failed write could hit another session, since all share
//! one cache for the pages of temporary tables.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::OnceLock;

use crate::Thread;
use crate::schema::{alarm, build};

/// The disk is looked at whenever a statement has written this much more.
const STEP_BYTES: u64 = 1 << 20;
/// A statement that writes less is never stopped. A long row must still be written while the disk has room above its reserve.
const SPARED_BYTES: u64 = 16 << 20;

/// A scratch file's path has one of these, as the system shows it.
const SIGNS: [&str; 3] = [" (deleted)", "/#sql-temptable-", "/ibtmp1"];

type IsLow = Box<dyn Fn(u64, u64) -> bool + Send + Sync>;
static IS_LOW: OnceLock<IsLow> = OnceLock::new();

thread_local! {
    /// The statement that has written last, and how much.
    static WRITTEN: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    static STOPPED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// From now on, no scratch file grows on a disk that `is_low`, going by its size and its free bytes.
pub fn limit_scratch_files(is_low: impl Fn(u64, u64) -> bool + Send + Sync + 'static) {
    assert!(IS_LOW.set(Box::new(is_low)).is_ok(), "there is one limit");
}

/// Whether that is why the thread's statement has been interrupted.
pub fn has_outgrown_disk(thread: &Thread) -> bool {
    STOPPED.get() == Some(thread.statement())
}

/// The current thread is about to add `bytes` to `file`, which may be of any kind. `is_export` says that a query's rows go there.
pub(crate) fn before_write(file: c_int, bytes: u64, is_export: bool) {
    let Some(is_low) = IS_LOW.get() else { return };
    let Some(thread) = Thread::current_if_any() else { return };
    let (statement, (last, before)) = (thread.statement(), WRITTEN.get());
    let written = bytes + if statement == last { before } else { 0 };
    WRITTEN.set((statement, written));
    if written < SPARED_BYTES || written / STEP_BYTES == (written - bytes) / STEP_BYTES || !thread.is_remote()
    {
        return;
    }
    let is_rebuilding = alarm::is_in_pass() || build::is_yielding();
    if !is_rebuilding && (thread.commits_first() || thread.is_changing_schema() || thread.is_committing()) {
        return;
    }
    // SAFETY: the structure is plain data, and the call writes only that.
    let disk = unsafe {
        let mut disk = std::mem::zeroed();
        (libc::fstatvfs(file, &mut disk) == 0).then_some(disk)
    };
    if disk.is_some_and(|it| {
        is_low(it.f_blocks * it.f_frsize, (it.f_bavail * it.f_frsize).saturating_sub(bytes))
    }) && (is_export || is_rebuilding || is_scratch(file))
    {
        STOPPED.set(Some(statement));
        alarm::note_interruption();
        thread.interrupt();
    }
}

fn is_scratch(file: c_int) -> bool {
    let path = std::fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    SIGNS.iter().any(|sign| path.to_string_lossy().contains(sign))
}
