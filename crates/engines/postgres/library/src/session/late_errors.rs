//! Keeps a request that has committed from ending in an error that means "not committed".

use std::cell::Cell;

use crate::ffi::{effects, server};

/// A client takes these to mean that it may send the whole request again: a read-only server, a full disk, a conflict, a
/// deadlock, a lock's timeout, a cancel and a termination.
const DENIALS: [&[u8]; 7] = [b"25006", b"53100", b"40001", b"40P01", b"55P03", b"57014", b"57P01"];
const RESOLUTION_UNKNOWN: &[u8] = b"08007";

thread_local! {
    static HAS_COMMITTED: Cell<bool> = const { Cell::new(false) };
}

/// A transaction with effects has committed or been prepared.
pub fn after_commit() {
    // A statement that fails after its first steps has still not done its work.
    if !effects::is_between_steps() {
        HAS_COMMITTED.set(true);
    }
    // A commit that flushes may have waited long for the log. What came meanwhile was meant for a statement that is over.
    if !effects::runs_statement() {
        server::forget_cancel();
    }
}

/// The server is ready for the client's next request.
pub fn end_request() {
    HAS_COMMITTED.set(false);
}

/// The body to send in place of that of an `error`, if that would deny a commit. Each field is a letter, a text and a zero.
pub fn corrected(error: &[u8]) -> Option<Vec<u8>> {
    let fields = || error.split(|&byte| byte == 0);
    let code = fields().find_map(|field| field.strip_prefix(b"C"))?;
    (HAS_COMMITTED.get() && DENIALS.contains(&code)).then(|| {
        let fields = fields().map(|field| match field {
            [b'C', ..] => [b"C", RESOLUTION_UNKNOWN].concat(),
            [b'M', text @ ..] => {
                [b"Mthis request has committed, and then failed with ", code, b": ", text].concat()
            }
            other => other.to_vec(),
        });
        Vec::from_iter(fields).join(&0)
    })
}
