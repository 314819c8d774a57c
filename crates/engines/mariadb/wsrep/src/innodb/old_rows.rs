//! Holds the old row that the server hands to InnoDB against the one that InnoDB gave it.
//!
//! A `REPLACE` and an upsert read the row that they meet into their table's second record. InnoDB changes the row under its
//! cursor, but the write set's before image is made from that record, and the server can write into it meanwhile. Replicas
//! would then look for a row that nobody has, or change another.

use std::cell::RefCell;

use crate::server::fields::Fields;
use crate::server::provider::allows;
use crate::sys::abi::Opaque;
use crate::sys::engines::FAILED;
use crate::sys::layout::{TABLE_RECORDS, field, table_of};
use crate::{Step, Thread};

/// The second record, as a handler's last read has left it.
struct Read {
    handler: Opaque,
    table: Opaque,
    record: Vec<u8>,
}

thread_local! {
    static READS: RefCell<Vec<Read>> = const { RefCell::new(Vec::new()) };
}

/// # Safety
/// `table` must be an open `TABLE` of this thread's. Its records lie one after the other.
unsafe fn second_record<'a>(table: Opaque) -> &'a [u8] {
    // SAFETY: the caller vouches for it.
    unsafe {
        let [first, second] = field::<[*const u8; 2]>(table, TABLE_RECORDS);
        std::slice::from_raw_parts(second, second.addr().saturating_sub(first.addr()))
    }
}

/// Has InnoDB read a row into `record`, which is what `own` does.
///
/// # Safety
/// `handler` must be an open table of this thread's.
pub(crate) unsafe fn read(handler: Opaque, record: Opaque, own: impl FnOnce() -> i32) -> i32 {
    READS.with_borrow_mut(|reads| reads.retain(|read| read.handler != handler));
    let error = own();
    // SAFETY: the caller vouches for the handler.
    unsafe {
        let table = table_of(handler);
        if error != 0 {
            return error;
        }
        let thread = Thread::current();
        crate::innodb::history::note_read(&thread, table, record);
        if field::<[Opaque; 2]>(table, TABLE_RECORDS)[1] == record && thread.is_replicated() {
            let name = || Fields::get().and_then(|fields| fields.name(table));
            if thread.assigns_simultaneously() && !allows(Step::Upserting(name())) {
                return FAILED;
            }
            READS.with_borrow_mut(|it| {
                it.push(Read { handler, table, record: second_record(table).to_vec() })
            });
        }
    }
    error
}

/// The server has computed a virtual column in the second record, which is no change of the row.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's.
pub(crate) unsafe fn note_computed(table: Opaque) {
    READS.with_borrow_mut(|reads| {
        for read in reads.iter_mut().filter(|read| read.table == table) {
            // SAFETY: the caller vouches for it.
            read.record = unsafe { second_record(table) }.to_vec();
        }
    });
}

/// Whether the server has written into `old` since `handler` read it.
///
/// # Safety
/// `handler` must be an open table of this thread's.
pub(crate) unsafe fn is_spoiled(handler: Opaque, old: Opaque) -> bool {
    let read = READS.with_borrow_mut(|reads| reads.extract_if(.., |read| read.handler == handler).last());
    // SAFETY: the caller vouches for the handler.
    let record = unsafe { second_record(table_of(handler)) };
    read.is_some_and(|read| record.as_ptr() == old.cast() && record != read.record)
}

/// The transaction is over.
pub(crate) fn forget() {
    READS.with_borrow_mut(Vec::clear);
}
