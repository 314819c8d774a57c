//! Keeps a prepared batch's rows of values from the stored programs that its statement calls.
//!
//! A write that finds a batch in its session runs once for each row that is left, and uses those up. The server hides the
//! batch from a trigger's statements, but not from a function's. It also adds the rows of a function's statements to the batch's count.

use std::ptr::null_mut;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::layout::{OUTCOME_ROWS, PREPARED_BYTES, THREAD_BATCH_WORD};
use crate::sys::symbols::symbols;

/// Asks the server about a made-up session, which has nothing but a batch with rows left.
pub(crate) fn prove() -> Result<(), String> {
    let mut batch = [1u8; PREPARED_BYTES];
    let mut session: Vec<Opaque> = vec![null_mut(); 2 * THREAD_BATCH_WORD];
    session[THREAD_BATCH_WORD] = batch.as_mut_ptr().cast();
    // SAFETY: it reads one pointer of the session's, and one flag behind that unless it is null.
    let is_right = unsafe { (symbols().has_rows_left)(session.as_mut_ptr().cast()) };
    is_right.then_some(()).ok_or_else(|| "a session's batch is not where it is expected".into())
}

pub(crate) fn hide_during<T>(thread: &Thread, work: impl FnOnce() -> T) -> T {
    // SAFETY: the places are proven, and only the session's own thread uses them.
    unsafe {
        let place = thread.0.cast::<Opaque>().add(THREAD_BATCH_WORD);
        let batch = place.replace(null_mut());
        let rows = (!batch.is_null()).then(|| thread.outcome().byte_add(OUTCOME_ROWS).cast::<u64>());
        let counted = rows.map(|it| (it, it.read()));
        let result = work();
        counted.into_iter().for_each(|(rows, count)| rows.write(count));
        place.write(batch);
        result
    }
}
