//! What [`pages`](crate::pages) must know of the server beyond its calls of the C library.

use std::ffi::{c_int, c_void};
use std::io;
use std::ptr::null_mut;

use super::{pg, server};
use crate::pages::dropping;
use crate::pages::noting::{self, Source};
use crate::refusal::{Refusal, SqlState};

static mut NEXT_ACCESS: pg::object_access_hook_type = None;
static mut NEXT_DATABASE_REDO: Option<unsafe extern "C" fn(*mut pg::XLogReaderState)> = None;

pub(super) fn install() {
    // SAFETY: this is how an extension installs its hooks.
    unsafe {
        pg::RegisterXactCallback(Some(on_transaction), null_mut());
        NEXT_ACCESS = (&raw mut pg::object_access_hook).replace(Some(on_access));
        let databases = (&raw mut pg::RmgrTable).cast::<pg::RmgrData>().add(pg::RM_DBASE_ID as usize);
        NEXT_DATABASE_REDO = (*databases).rm_redo.replace(on_database_redo);
    }
}

/// That of the page which is being written. The server writes a copy of a buffer, so the address tells nothing. But it names the
/// buffer in the context for its errors, which the store's trial proves.
pub(super) fn source() -> Source {
    // SAFETY: the context lives on the caller's stack, and its argument is followed only if it points at a buffer's descriptor.
    unsafe {
        let buffers = pg::BufferDescriptors..pg::BufferDescriptors.wrapping_add(pg::NBuffers as usize);
        let named = pg::error_context_stack.as_ref().map(|it| it.arg.cast::<pg::BufferDescPadded>());
        let Some(buffer) = named.filter(|it| buffers.contains(it)) else { return Source::Process };
        match (&raw const (*buffer).bufferdesc.state.value).read_volatile() & pg::BM_PERMANENT {
            0 => Source::Unlogged,
            _ => Source::Buffer,
        }
    }
}

/// Whether `page` is one of the server's shared buffers.
pub fn is_buffer(page: &[u8]) -> bool {
    // SAFETY: these are plain variables.
    let (first, count) = unsafe { (pg::BufferBlocks as usize, pg::NBuffers as usize) };
    (page.as_ptr() as usize).wrapping_sub(first) < count * pg::BLCKSZ as usize
}

/// Whether `page` has just been read into a buffer, and fails its checksum. Its `number` counts within that `segment` of its relation.
pub fn is_buffer_with_wrong_checksum(page: &mut [u8], segment: u32, number: u32) -> bool {
    let (is_buffer, start) = (is_buffer(page), page.as_mut_ptr());
    // SAFETY: a buffer is one aligned page, which no other process uses until the read is over.
    unsafe {
        is_buffer
            && pg::DataChecksumsEnabled()
            && pg::pg_checksum_page(start.cast(), segment * pg::RELSEG_SIZE + number)
                != (*start.cast::<pg::PageHeaderData>()).pd_checksum
    }
}

extern "C" fn on_transaction(event: pg::XactEvent, _: *mut c_void) {
    match event {
        pg::XACT_EVENT_PRE_COMMIT | pg::XACT_EVENT_PRE_PREPARE => or_raise(noting::before_commit()),
        pg::XACT_EVENT_ABORT => noting::after_abort(),
        _ => {}
    }
    if matches!(event, pg::XACT_EVENT_PRE_COMMIT | pg::XACT_EVENT_ABORT) {
        let mut relations = null_mut();
        // SAFETY: the server makes the same call for the transaction's record. The list is freed with the transaction.
        unsafe {
            let count = pg::smgrGetPendingDeletes(event == pg::XACT_EVENT_PRE_COMMIT, &mut relations);
            expect_drops(relations, count);
        }
    }
    dropping::end();
}

/// Passes on the server's list of the `relations` that a transaction drops. The name of their type depends on the version.
pub(super) unsafe fn expect_drops<T>(relations: *const T, count: c_int) {
    const { assert!(size_of::<T>() == size_of::<[pg::Oid; 3]>()) };
    // SAFETY: the caller's list has that many items, each of which is these three numbers.
    let paths = (0..count as usize)
        .map(|at| unsafe { relations.add(at).cast::<[pg::Oid; 3]>().read_unaligned() })
        .filter(|&[tablespace, ..]| tablespace == pg::DEFAULTTABLESPACE_OID)
        .map(|[_, database, file]| format!("base/{database}/{file}"));
    noting::expect_drops(paths.collect());
}

unsafe extern "C" fn on_access(
    access: pg::ObjectAccessType,
    class: pg::Oid,
    object: pg::Oid,
    part: c_int,
    details: *mut c_void,
) {
    // SAFETY: the arguments are passed on as they came.
    unsafe { { NEXT_ACCESS }.inspect(|next| next(access, class, object, part, details)) };
    if access == pg::OAT_DROP && class == pg::DatabaseRelationId {
        or_raise(dropping::begin(object));
    }
}

unsafe extern "C" fn on_database_redo(reader: *mut pg::XLogReaderState) {
    // SAFETY: the reader has a decoded record, and that of a drop begins with the database's number.
    unsafe {
        let record = (*reader).record;
        if u32::from((*record).header.xl_info) & !pg::XLR_INFO_MASK == pg::XLOG_DBASE_DROP {
            or_raise(dropping::begin((*record).main_data.cast::<pg::Oid>().read_unaligned()));
        }
        { NEXT_DATABASE_REDO }.inspect(|next| next(reader));
    }
    dropping::end();
}

fn or_raise(result: io::Result<()>) {
    server::or_raise(result.map_err(|error| {
        Refusal::error(SqlState::of_disk(&error), format!("cannot keep the notes of pages: {error}"))
    }));
}
