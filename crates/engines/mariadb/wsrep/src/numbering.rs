//! Keeps InnoDB from giving a new row of a table with a `FULLTEXT` index the number of a deleted one.
//!
//! No function or statement sets that counter. So the first table that needs it is searched for the way there, and each statement
//! that locks such a table raises the counter. Once would not do, since an `ALTER TABLE` can have InnoDB load the table anew.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{PipeReader, PipeWriter, Read};
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{OnceLock, RwLock};

use crate::abi::Opaque;
use crate::{Sql, SqlError};

/// A `row_prebuilt_t` begins with this, and then points to its `dict_table_t`, which begins with its number.
const PREBUILT: usize = 78_540_783;
/// How many words are searched of an `ha_innobase`, a `dict_table_t`, an `fts_t` and an `fts_cache_t`.
const WORDS: [usize; 4] = [256, 128, 8, 64];
/// `fts_cache_t::sync`, whose second word points to the table, is followed by two heaps, `next_doc_id` and `synced_doc_id`.
const NEXT_AFTER_SYNC: usize = 3;

/// The way from a handler to the counter. Each is a number of words from its object's start.
struct Places {
    prebuilt: usize,
    fulltext: usize,
    cache: usize,
    next: usize,
}

static PLACES: OnceLock<Places> = OnceLock::new();
/// By InnoDB's number for a table, the least number of a new document.
static LEAST: RwLock<BTreeMap<u64, u64>> = RwLock::new(BTreeMap::new());

thread_local! {
    /// The number of the table that this thread is to search, and the document's number that InnoDB has saved for it.
    static SOUGHT: Cell<Option<[u64; 2]>> = const { Cell::new(None) };
}

/// Has the new documents of the table `name`, which has this `number` in InnoDB, numbered above `highest`. Returns false if the
/// counter was not found. The table must have had a `MATCH`, and `saved` is the `synced_doc_id` among its settings.
pub fn number_documents_above(
    sql: &mut Sql,
    name: &str,
    number: u64,
    saved: u64,
    highest: u64,
) -> Result<bool, SqlError> {
    LEAST.write().expect("a panic ends the process").insert(number, highest + 1);
    SOUGHT.set(Some([number, saved]));
    let locked = sql.query(&format!("SELECT 1 FROM {name} LIMIT 1"));
    SOUGHT.set(None);
    locked.map(|_| PLACES.get().is_some())
}

/// A statement is about to use a table.
///
/// # Safety
/// `handler` must be an open table of InnoDB's, and this thread's.
pub(crate) unsafe fn raise(handler: Opaque) {
    if let Some(places) = SOUGHT.take().and_then(|sought| search(handler.addr(), sought)) {
        let _ = PLACES.set(places);
    }
    let Some(places) = PLACES.get() else { return };
    // SAFETY: the search has shown the way, and these objects last while the table is open. Whoever takes a number from the
    // counter has come by here, so nobody else changes one that is too low.
    unsafe {
        let follow =
            |object: Opaque, place| Some(*object.cast::<Opaque>().add(place)).filter(|it| !it.is_null());
        let Some(table) = follow(handler, places.prebuilt).and_then(|it| follow(it, 1)) else { return };
        let least = LEAST.read().expect("a panic ends the process").get(&*table.cast::<u64>()).copied();
        let Some(least) = least else { return };
        if let Some(cache) = follow(table, places.fulltext).and_then(|it| follow(it, places.cache)) {
            let next = AtomicU64::from_ptr(cache.cast::<u64>().add(places.next));
            let _ = next.fetch_update(SeqCst, SeqCst, |next| (next < least).then_some(least));
        }
    }
}

/// Finds the one way that leads to words which are as those objects' must be.
fn search(handler: usize, [number, saved]: [u64; 2]) -> Option<Places> {
    let memory = Memory(std::io::pipe().ok()?);
    let words =
        |object, count| Vec::from_iter((0..count).filter_map(|at| Some((at, memory.word(object, at)?))));
    let (prebuilt, table) = words(handler, WORDS[0]).into_iter().find_map(|(at, prebuilt)| {
        let table = memory.word(prebuilt, 1).filter(|_| memory.word(prebuilt, 0) == Some(PREBUILT))?;
        (memory.word(table, 0)? as u64 == number).then_some((at, table))
    })?;
    let mut found = Vec::new();
    for (fulltext, object) in words(table, WORDS[1]) {
        for (cache, object) in words(object, WORDS[2]) {
            for (sync, _) in
                words(object, WORDS[3]).into_iter().filter(|it| memory.word(it.1, 1) == Some(table))
            {
                let next = sync + NEXT_AFTER_SYNC;
                let is_heap = |at| memory.word(object, at).and_then(|it| memory.word(it, 0)).is_some();
                // InnoDB saves one more than it keeps.
                let is_saved = memory.word(object, next + 1) == Some(saved.saturating_sub(1) as usize);
                if is_saved && (sync + 1..next).all(is_heap) && !is_heap(next) {
                    found.push(Places { prebuilt, fulltext, cache, next });
                }
            }
        }
    }
    found.pop().filter(|_| found.is_empty())
}

/// Reads words that may not be there, by way of a pipe. The kernel gives an error for an address that is not mapped.
struct Memory((PipeReader, PipeWriter));

impl Memory {
    fn word(&self, object: usize, place: usize) -> Option<usize> {
        let (Self((reader, writer)), mut word) = (self, [0; size_of::<usize>()]);
        let address = object.checked_add(place * word.len()).filter(|it| it % word.len() == 0)?;
        // SAFETY: only the kernel reads there.
        let written = unsafe { libc::write(writer.as_raw_fd(), address as *const _, word.len()) };
        (written > 0 && { reader }.read_exact(&mut word).is_ok()).then(|| usize::from_ne_bytes(word))
    }
}
