//! Makes replay repeatable where the server's own is not.
//!
//! A stock server makes a checkpoint as it stops, and so seldom replays anything twice. A member does that at every start.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use synod_postgres_shared::{Lsn, PAGE_BYTES};

use super::{pg, wal};
use crate::refusal::SqlState;
use crate::store;

static mut NEXT_CONTROL_REDO: Option<unsafe extern "C" fn(*mut pg::XLogReaderState)> = None;
static mut NEXT_CONTROL_CLEANUP: Option<unsafe extern "C" fn()> = None;
static mut NEXT_DATABASE_REDO: Option<unsafe extern "C" fn(*mut pg::XLogReaderState)> = None;
static mut NEXT_HASH_REDO: Option<unsafe extern "C" fn(*mut pg::XLogReaderState)> = None;
static mut NEXT_HEAP_REDO: Option<unsafe extern "C" fn(*mut pg::XLogReaderState)> = None;
static mut NEXT_HEAP2_REDO: Option<unsafe extern "C" fn(*mut pg::XLogReaderState)> = None;

pub(super) fn install() {
    // SAFETY: the table has an entry for each of the server's own kinds of record, and nothing is being replayed yet.
    unsafe {
        let kinds = (&raw mut pg::RmgrTable).cast::<pg::RmgrData>();
        NEXT_CONTROL_REDO = (*kinds.add(pg::RM_XLOG_ID as usize)).rm_redo.replace(on_control_redo);
        NEXT_CONTROL_CLEANUP = (*kinds.add(pg::RM_XLOG_ID as usize)).rm_cleanup.replace(on_end_of_replay);
        NEXT_DATABASE_REDO = (*kinds.add(pg::RM_DBASE_ID as usize)).rm_redo.replace(on_database_redo);
        NEXT_HASH_REDO = (*kinds.add(pg::RM_HASH_ID as usize)).rm_redo.replace(on_hash_redo);
        NEXT_HEAP_REDO = (*kinds.add(pg::RM_HEAP_ID as usize)).rm_redo.replace(on_heap_redo);
        NEXT_HEAP2_REDO = (*kinds.add(pg::RM_HEAP2_ID as usize)).rm_redo.replace(on_heap2_redo);
    }
}

/// The server's copy of the control file, in shared memory. Only the postmaster's first call takes a lock.
fn control_file() -> *mut pg::ControlFileData {
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: the piece is only looked up, by the name and size that the server gave it.
    let find = || unsafe {
        pg::ShmemInitStruct(c"Control File".as_ptr(), size_of::<pg::ControlFileData>(), &mut false) as usize
    };
    *FOUND.get_or_init(find) as _
}

/// Has a former primary replay all its own WAL before it calls itself consistent. Called before recovery begins.
///
/// Until its first checkpoint it has the recovery point of its promotion, which its files have long passed. A standby would
/// believe that, and stop at the first record for a page that was removed later.
pub(super) fn forget_promotion() {
    let control = control_file();
    // SAFETY: the server has no other process yet.
    unsafe {
        if (*control).state == pg::DB_IN_PRODUCTION {
            (*control).minRecoveryPoint = 0;
        }
    }
}

/// A promoted server would log whole pages only from its own last restart point on. Other members may replay from a later one,
/// and need an image before each change too, or else cannot mend a torn page.
unsafe extern "C" fn on_end_of_replay() {
    // SAFETY: the next function is called as the server would call it.
    unsafe { { NEXT_CONTROL_CLEANUP }.inspect(|next| next()) };
    wal::log_whole_pages_anew();
}

/// Keeps the checkpointer from removing WAL that the next start would replay. It calls this before each sync.
///
/// It removes what lies before its private copy of the point for whole pages, right after it has synced the control file. If it
/// inserts a record amid a restart point, as for `archive_timeout`, that copy moves on to the promotion.
pub(super) fn keep_wal_for_replay() {
    const ALL: c_int = c_int::MAX;
    static mut CONFIGURED: c_int = ALL;
    // SAFETY: only this process changes that field, and the setting is its own variable.
    unsafe {
        let is_ahead = pg::GetRedoRecPtr() > (*control_file()).checkPointCopy.redo;
        if pg::wal_keep_size_mb != ALL {
            CONFIGURED = pg::wal_keep_size_mb;
        }
        pg::wal_keep_size_mb = if is_ahead { ALL } else { CONFIGURED };
    }
}

/// Where the record that is being replayed ends, and what it does.
unsafe fn record_of(reader: *mut pg::XLogReaderState) -> (Lsn, u32) {
    // SAFETY: the caller's reader holds a decoded record.
    unsafe { (Lsn((*reader).EndRecPtr), u32::from((*(*reader).record).header.xl_info) & 0xf0) }
}

/// Raises the recovery point into each new timeline. A restore's last server is no standby, and follows no later one than that.
unsafe extern "C" fn on_control_redo(reader: *mut pg::XLogReaderState) {
    // SAFETY: the reader holds a decoded record, and is passed on as it came.
    unsafe {
        { NEXT_CONTROL_REDO }.inspect(|next| next(reader));
        if let (end, pg::XLOG_END_OF_RECOVERY) = record_of(reader) {
            wal::flush(end);
        }
    }
}

/// The record of `STRATEGY file_copy` says only "copy this folder", which is right only while that is no newer than the record.
/// A member writes none, but an adopted server may, and an archive may hold one.
unsafe extern "C" fn on_database_redo(reader: *mut pg::XLogReaderState) {
    // SAFETY: the reader holds a decoded record. Other processes raise the recovery point no further than to the end of this record.
    unsafe {
        let (end, operation) = record_of(reader);
        if operation == pg::XLOG_DBASE_CREATE_FILE_COPY {
            let control = control_file();
            if (*control).backupStartPoint != 0 {
                store::stop_for_damage(
                    "this base backup was taken while a database was made with STRATEGY file_copy, and may lack its rows; \
                     use another backup",
                );
            }
            if (*control).state == pg::DB_IN_CRASH_RECOVERY
                || (&raw const (*control).minRecoveryPoint).read_volatile() > end.0
            {
                // This server has been beyond the record before, so the copy was made and synced then.
                return;
            }
        } else if operation == pg::XLOG_DBASE_DROP {
            // This raises the recovery point, as the server does before it changes any other file.
            wal::flush(end);
        }
        { NEXT_DATABASE_REDO }.inspect(|next| next(reader));
    }
}

/// A vacuum's record for an overflow page names its bucket's first page without an image, only to lock out readers. That page may
/// be torn until a later image. There are no readers until then, so the record is made to pass its own page for the first.
unsafe extern "C" fn on_hash_redo(reader: *mut pg::XLogReaderState) {
    // SAFETY: the reader holds its own decoded copy of a record, whose operation says what its data and its blocks are.
    unsafe {
        let (record, operation) = ((*reader).record, record_of(reader).1);
        let data = (*record).main_data;
        match operation {
            _ if pg::reachedConsistency => {}
            pg::XLOG_HASH_DELETE => (*data.cast::<pg::xl_hash_delete>()).is_primary_bucket_page = true,
            pg::XLOG_HASH_MOVE_PAGE_CONTENTS => {
                (*data.cast::<pg::xl_hash_move_page_contents>()).is_prim_bucket_same_wrt = true;
            }
            pg::XLOG_HASH_SQUEEZE_PAGE => {
                let squeeze = &mut *data.cast::<pg::xl_hash_squeeze_page>();
                let blocks = (&raw mut (*record).blocks).cast::<pg::DecodedBkpBlock>();
                // Since PostgreSQL 17, it names no page for the entries if it moves none. The page before the freed one stands in.
                if !(*blocks.add(1)).in_use {
                    blocks.add(1).copy_from(blocks.add(3), 1);
                    squeeze.is_prev_bucket_same_wrt = true;
                }
                squeeze.is_prim_bucket_same_wrt = true;
            }
            _ => {}
        }
        { NEXT_HASH_REDO }.inspect(|next| next(reader));
    }
}

/// Has every lock of a row clear its page's frozen bit. The record asks for that only if the primary had the bit, which it may have
/// lost with a page of its visibility map. This member's vacuums would then pass over the lock.
unsafe extern "C" fn on_heap_redo(reader: *mut pg::XLogReaderState) {
    // SAFETY: the reader holds a decoded record, whose operation says what its data is.
    unsafe {
        if let Some(lock) = data_of::<pg::xl_heap_lock>(reader, pg::XLOG_HEAP_LOCK) {
            (*lock).flags |= pg::XLH_LOCK_ALL_FROZEN_CLEARED as u8;
        }
        { NEXT_HEAP_REDO }.inspect(|next| next(reader));
    }
}

/// The same for the lock of a row's later version.
unsafe extern "C" fn on_heap2_redo(reader: *mut pg::XLogReaderState) {
    // SAFETY: as above.
    unsafe {
        if let Some(lock) = data_of::<pg::xl_heap_lock_updated>(reader, pg::XLOG_HEAP2_LOCK_UPDATED) {
            (*lock).flags |= pg::XLH_LOCK_ALL_FROZEN_CLEARED as u8;
        }
        { NEXT_HEAP2_REDO }.inspect(|next| next(reader));
    }
}

/// The reader's own copy of the data of a table's record, if that is one for this `operation`.
unsafe fn data_of<T>(reader: *mut pg::XLogReaderState, operation: u32) -> Option<*mut T> {
    // SAFETY: the caller's reader holds a decoded record.
    unsafe {
        (record_of(reader).1 & pg::XLOG_HEAP_OPMASK == operation)
            .then(|| (*(*reader).record).main_data.cast())
    }
}

/// Gives `read`, which is how many bytes have been read to `to`, unless replay has found no page of commit times.
///
/// Once `track_commit_timestamp` is on, replay notes the times of earlier commits too, for which no page was ever made. The
/// server takes zeros if the whole file is missing. It gets them beyond the file's end as well.
pub(super) unsafe fn or_no_commit_times(file: c_int, to: *mut c_void, length: usize, read: isize) -> isize {
    // SAFETY: it is a plain variable, and the caller's buffer has that length.
    unsafe {
        if (read, length as u64) == (0, PAGE_BYTES)
            && pg::MyBackendType == pg::B_STARTUP
            && std::fs::read_link(format!("/proc/self/fd/{file}"))
                .is_ok_and(|path| path.parent().is_some_and(|it| it.ends_with("pg_commit_ts")))
        {
            to.write_bytes(0, length);
            return length as isize;
        }
    }
    read
}

/// Counts how often replay has said that the next record is invalid. It says so once at the end of its files too.
pub(super) unsafe fn note_message(message: &pg::ErrorData) {
    thread_local! {
        static REJECTED_AFTER: Cell<Lsn> = const { Cell::new(Lsn(0)) };
    }
    // SAFETY: the name is a C string.
    let is_from_reader =
        !message.funcname.is_null() && unsafe { CStr::from_ptr(message.funcname) } == c"ReadRecord";
    if is_from_reader && message.elevel == pg::LOG as c_int {
        let (rejections, replayed) = (&store::memory().rejections, wal::replayed());
        let earlier = if REJECTED_AFTER.replace(replayed) == replayed { rejections.load(SeqCst) } else { 0 };
        rejections.store(earlier + 1, SeqCst);
    }
}

/// The code by which the store is to judge an error. The server calls any `errno` that it does not know an internal error.
pub(super) unsafe fn code_of(error: &pg::ErrorData) -> c_int {
    // SAFETY: the message's format is a C string. Unless that quotes `errno`, the saved one is left over from something else.
    let is_from_system = !error.message_id.is_null()
        && unsafe { CStr::from_ptr(error.message_id) }.to_bytes().windows(2).any(|it| it == b"%m");
    match if is_from_system { error.saved_errno } else { 0 } {
        libc::ENOSPC | libc::EDQUOT => SqlState::DISK_FULL.packed(),
        // Only these can say something about the files.
        0
        | libc::EIO
        | libc::ENOENT
        | libc::EEXIST
        | libc::EISDIR
        | libc::ENOTDIR
        | libc::EUCLEAN
        | libc::EBADMSG => error.sqlerrcode,
        _ => SqlState::OUT_OF_RESOURCES.packed(),
    }
}
