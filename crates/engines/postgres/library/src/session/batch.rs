//! Tells whether a transaction with no `BEGIN` may be only a part of a batch. A driver can cut one where its client does not see that.

use std::cell::Cell;

/// With more statements than this it may. pgJDBC cuts a batch after about 255.
const MOST_BOUND: u32 = 16;

thread_local! {
    static BOUND: Cell<u32> = const { Cell::new(0) };
    /// The kinds of the last messages to the client.
    static LAST_SENT: Cell<[u8; 2]> = const { Cell::new([0; 2]) };
    /// Whether the last write returns rows, was parsed by an earlier request, and has had its portal described. pgJDBC sends the
    /// rows of a batch so, and can commit each by itself if it cannot tell the size of the result. It sends no single write so.
    static MAY_BE_ROW: Cell<bool> = const { Cell::new(false) };
}

/// A message of this `kind` goes to the client.
pub fn note_message(kind: u8) {
    let [earlier, last] = LAST_SENT.get();
    LAST_SENT.set([last, kind]);
    BOUND.set(BOUND.get().saturating_add((kind == b'2').into()));
    if kind == b'T' {
        MAY_BE_ROW.set(earlier != b'1' && last == b'2');
    }
}

/// The client's write begins. pgJDBC ends its `text` in one of two ways if it is to return the keys.
pub fn note_write(text: &[u8]) {
    let returned =
        text.rsplit(|&byte| byte == b'\n').next().and_then(|line| line.strip_prefix(b"RETURNING "));
    if MAY_BE_ROW.get() && matches!(returned, Some([b'*'] | [b'"', .., b'"'])) {
        BOUND.set(u32::MAX);
    }
}

/// Whether there is reason to think that more of it will follow.
pub fn is_likely() -> bool {
    BOUND.get() > MOST_BOUND
}

/// Whether more may.
pub fn is_possible() -> bool {
    is_likely() || MAY_BE_ROW.get()
}

/// The transaction has ended, or the client itself ends it.
pub fn end() {
    BOUND.set(0);
    MAY_BE_ROW.set(false);
}
