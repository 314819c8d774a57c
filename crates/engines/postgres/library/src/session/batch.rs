//! Tells whether a transaction with no `BEGIN` may be only a part of what its client has asked for.
//!
//! pgJDBC cuts a call into several requests where it expects more answers than a socket holds, and its client does not see that.
//! It does so in a long batch, and before a statement whose rows may be large.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use crate::ffi::effects;

/// A batch with more statements than this is taken for a part, whichever driver has sent it.
const MOST_BOUND: u32 = 16;
/// pgJDBC cuts no batch after so few statements that return no rows. It waits for about 255.
const MOST_UNCUT: u32 = 128;
/// The earliest of the [`FOLLOWED`] gives way if there are more. The driver keeps 256 statements.
const MOST_FOLLOWED: usize = 4096;

/// The name of a prepared statement.
#[derive(Clone, Copy, PartialEq)]
enum Name {
    None,
    /// pgJDBC's are `S_` and a number.
    Numbered(u64),
    Other,
}

/// What the client has sent for the open transaction.
#[derive(Clone, Copy)]
struct Batch {
    bound: u32,
    last: Name,
    /// Whether a statement has been parsed since then.
    has_parsed: bool,
    has_rows: bool,
    /// Whether the last statement was parsed by an earlier request, and has not run yet.
    is_reused: bool,
    /// Whether pgJDBC has had the rows of such a one described again. It does so only in a batch.
    is_row: bool,
    has_written_row: bool,
}

impl Batch {
    const EMPTY: Self = Self {
        bound: 0,
        last: Name::None,
        has_parsed: false,
        has_rows: false,
        is_reused: false,
        is_row: false,
        has_written_row: false,
    };
}

thread_local! {
    static BATCH: Cell<Batch> = const { Cell::new(Batch::EMPTY) };
    /// The statements that are not the last of their text. pgJDBC parses a text's statements in one request, and never shares them.
    static FOLLOWED: RefCell<BTreeSet<u64>> = const { RefCell::new(BTreeSet::new()) };
}

/// A message of this `kind` goes to the client.
pub fn note_message(kind: u8) {
    let it = BATCH.get();
    BATCH.set(match kind {
        b'1' => Batch { has_parsed: true, ..it },
        b'2' => {
            let last = effects::with_bound_name(name_of).unwrap_or(Name::Other);
            if let (true, Name::Numbered(earlier), Name::Numbered(_)) = (it.has_parsed, it.last, last) {
                FOLLOWED.with_borrow_mut(|followed| {
                    if followed.insert(earlier) && followed.len() > MOST_FOLLOWED {
                        followed.pop_first();
                    }
                });
            }
            let (bound, is_reused) = (it.bound.saturating_add(1), !it.has_parsed);
            Batch { bound, last, has_parsed: false, is_reused, is_row: false, ..it }
        }
        b'T' => Batch { has_rows: true, is_row: it.is_reused && matches!(it.last, Name::Numbered(_)), ..it },
        b'C' => Batch { is_reused: false, is_row: false, ..it },
        b'Z' => Batch::EMPTY,
        _ => return,
    });
}

fn name_of(statement: &[u8]) -> Name {
    let number = statement.strip_prefix(b"S_").and_then(|it| str::from_utf8(it).ok()?.parse().ok());
    if statement.is_empty() { Name::None } else { number.map_or(Name::Other, Name::Numbered) }
}

/// A write begins.
pub fn note_write() {
    let it = BATCH.get();
    BATCH.set(Batch { has_written_row: it.has_written_row || it.is_row, ..it });
}

/// Whether pgJDBC may have more of it to send.
pub fn may_go_on() -> bool {
    let it = BATCH.get();
    let is_long = it.bound > if it.has_rows { MOST_BOUND } else { MOST_UNCUT };
    match it.last {
        Name::None => is_long,
        Name::Numbered(last) => {
            is_long || it.has_written_row || FOLLOWED.with_borrow(|all| all.contains(&last))
        }
        Name::Other => false,
    }
}

/// Whether nothing speaks for more.
pub fn is_whole() -> bool {
    BATCH.get().bound <= MOST_BOUND && !may_go_on()
}

/// The transaction has ended, or the client itself ends it.
pub fn end() {
    BATCH.set(Batch::EMPTY);
}
