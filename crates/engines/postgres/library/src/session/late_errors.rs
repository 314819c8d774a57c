//! Keeps a request that has committed from ending in an error that means "not committed". And has a replica's refusal name
//! the primary.

use std::cell::Cell;

use synod_postgres_shared::Door;

use crate::ffi::{effects, server};
use crate::refusal::SqlState;
use crate::store;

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

/// The body to send in place of that of an `error`, if any. Each field is a letter, a text and a zero.
pub fn corrected(error: &[u8]) -> Option<Vec<u8>> {
    let fields = || error.split(|&byte| byte == 0);
    let field = |letter| fields().find_map(|field| field.strip_prefix(letter));
    let (code, text) = (field(b"C")?, field(b"M")?);
    let (code, text) = if HAS_COMMITTED.get() && DENIALS.contains(&code) {
        (
            RESOLUTION_UNKNOWN,
            [b"this request has committed, and then failed with ", code, b": ", text].concat(),
        )
    } else if code == SqlState::READ_ONLY.0 && matches!(super::DOOR.get(), Some(Door::Replica(_))) {
        let primary = Some(store::memory().primary.get()).filter(|it| !it.is_empty())?;
        (code, [text, b"; ", &primary].concat())
    } else {
        return None;
    };
    let fields = fields().map(|field| match field {
        [b'C', ..] => [b"C", code].concat(),
        [b'M', ..] => [b"M", &text[..]].concat(),
        other => other.to_vec(),
    });
    Some(Vec::from_iter(fields).join(&0))
}
