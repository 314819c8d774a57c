//! Keeps InnoDB from giving a new row of a table with a `FULLTEXT` index the number of a deleted one.
//!
//! InnoDB sets that counter by the rows that are left, at the first insert or search after it has loaded the table. So we keep
//! each table's highest deleted number, as a start has found it or a commit has brought it.
//!
//! No function or statement sets the counter. So the first table that needs it is searched for the way there, and each statement
//! that locks such a table raises the counter. Once would not do, since an `ALTER TABLE` can have InnoDB load the table anew.
//!
//! The same way leads to the state of a saving, which [searches](crate::fulltext::searches) need.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::io::{PipeReader, PipeWriter, Read};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{OnceLock, RwLock};

use crate::sys::abi::Opaque;
use crate::sys::layout::{COUNTER_WORDS, NEXT_AFTER_SYNC, PREBUILT_TABLE_WORD, number_of};

/// A `row_prebuilt_t` begins with this, and then points to its `dict_table_t`, which begins with its number.
const PREBUILT: usize = 78_540_783;

/// A search takes some milliseconds, so no more than this many may fail.
const MOST_FAILURES: usize = 32;

/// The way from a `dict_table_t` to the counter. Each is a number of words from its object's start.
struct Places {
    fulltext: usize,
    cache: usize,
    next: usize,
    /// That of `total_size_at_sync`, if the words before `sync` are three lists and two sizes, and `sync` is as expected.
    size_at_saving: Option<usize>,
}

static PLACES: OnceLock<Places> = OnceLock::new();
/// Where a handler has its `row_prebuilt_t`.
static PREBUILT_PLACE: OnceLock<usize> = OnceLock::new();
static FAILURES: AtomicUsize = AtomicUsize::new(0);
/// By InnoDB's number for a table, the least number of a new document.
static LEAST: RwLock<BTreeMap<u64, u64>> = RwLock::new(BTreeMap::new());

/// Has the new documents of the table which has this `number` in InnoDB numbered above `highest`, from its next use on.
pub fn number_documents_above(number: u64, highest: u64) {
    let mut all = LEAST.write().expect("a panic ends the process");
    let least = all.entry(number).or_default();
    *least = highest.saturating_add(1).max(*least);
}

/// Whether a use of such a table has shown the way to the counters.
pub fn can_number_documents() -> bool {
    PLACES.get().is_some() && PREBUILT_PLACE.get().is_some()
}

/// Has `open` open InnoDB's `handler`. The first to succeed shows where each has its `row_prebuilt_t`.
pub(crate) fn opening(handler: Opaque, open: impl FnOnce() -> c_int) -> c_int {
    if PREBUILT_PLACE.get().is_some() {
        return open();
    }
    let (error, place) = watch_opening(handler.addr(), open);
    if error == 0 {
        find(&PREBUILT_PLACE, |_| place);
    }
    error
}

/// Only a word that the opening has filled counts. One that the server never initializes may be left from an earlier handler,
/// whose `row_prebuilt_t` lay just where the new one does.
fn watch_opening(handler: usize, open: impl FnOnce() -> c_int) -> (c_int, Option<usize>) {
    let Ok(memory) = std::io::pipe().map(Memory) else { return (open(), None) };
    let empty = Vec::from_iter((0..COUNTER_WORDS[0]).filter(|&at| memory.word(handler, at) == Some(0)));
    let error = open();
    let is_prebuilt =
        |&at: &usize| memory.word(handler, at).and_then(|it| memory.word(it, 0)) == Some(PREBUILT);
    (error, empty.into_iter().find(is_prebuilt))
}

/// A statement is about to use a table.
///
/// # Safety
/// `handler` must be an open table of InnoDB's, and this thread's.
pub(crate) unsafe fn raise(handler: Opaque) {
    if LEAST.read().expect("a panic ends the process").is_empty() {
        return;
    }
    let Some(&place) = PREBUILT_PLACE.get() else { return };
    // SAFETY: the search has shown the way, and these objects last while the table is open.
    unsafe {
        if let Some(table) = follow(handler, place).and_then(|it| follow(it, PREBUILT_TABLE_WORD)) {
            raise_table(table);
        }
    }
}

/// A transaction is about to commit the deletion of documents up to `highest`. Others may have locked the table already.
///
/// # Safety
/// `table` must be a `dict_table_t` that the transaction has changed.
pub(crate) unsafe fn note_deletion(table: Opaque, highest: u64) {
    // SAFETY: the caller vouches for the table.
    unsafe {
        number_documents_above(number_of(table), highest);
        raise_table(table);
    }
}

/// The `fts_cache_t` of a table, and its word `total_size_at_sync`, which the pointer to its `fts_sync_t` follows.
///
/// # Safety
/// `handler` must be an open table of InnoDB's that has a `FULLTEXT` index, and this thread's.
pub(crate) unsafe fn cache_of(handler: Opaque) -> Option<(Opaque, *mut u64)> {
    // SAFETY: the searches have shown the way, and these objects last while the table is open.
    unsafe {
        let table = follow(follow(handler, *PREBUILT_PLACE.get()?)?, PREBUILT_TABLE_WORD)?;
        let places = find(&PLACES, |memory| search(memory, table.addr()))?;
        let cache = follow(follow(table, places.fulltext)?, places.cache)?;
        Some((cache, cache.cast::<u64>().add(places.size_at_saving?)))
    }
}

unsafe fn raise_table(table: Opaque) {
    // SAFETY: the caller vouches for the table, and the search has shown the way. A counter from which InnoDB has taken a number
    // is above every row's, so none is changed while it is in use.
    unsafe {
        let least = LEAST.read().expect("a panic ends the process").get(&number_of(table)).copied();
        let Some(least) = least else { return };
        let Some(places) = find(&PLACES, |memory| search(memory, table.addr())) else { return };
        if let Some(cache) = follow(table, places.fulltext).and_then(|it| follow(it, places.cache)) {
            let next = AtomicU64::from_ptr(cache.cast::<u64>().add(places.next));
            let _ = next.fetch_update(SeqCst, SeqCst, |next| (next < least).then_some(least));
        }
    }
}

unsafe fn follow(object: Opaque, place: usize) -> Option<Opaque> {
    // SAFETY: the caller vouches for the place.
    Some(unsafe { *object.cast::<Opaque>().add(place) }).filter(|it| !it.is_null())
}

/// What is `known`, or else what `search` finds.
fn find<T>(known: &OnceLock<T>, search: impl FnOnce(&Memory) -> Option<T>) -> Option<&T> {
    if known.get().is_none() && FAILURES.load(SeqCst) < MOST_FAILURES {
        if let Some(found) = search(&Memory(std::io::pipe().ok()?)) {
            let _ = known.set(found);
        } else if FAILURES.fetch_add(1, SeqCst) + 1 == MOST_FAILURES {
            eprintln!(
                "Synod cannot find the counters of FULLTEXT indexes in this server, so MATCH may miss new rows"
            );
        }
    }
    known.get()
}

/// Finds the one way that leads to words which are as those objects' must be.
fn search(memory: &Memory, table: usize) -> Option<Places> {
    let words =
        |object, count| Vec::from_iter((0..count).filter_map(|at| Some((at, memory.word(object, at)?))));
    let mut found = Vec::new();
    for (fulltext, object) in words(table, COUNTER_WORDS[1]) {
        for (cache, object) in words(object, COUNTER_WORDS[2]) {
            for (sync, saving) in
                words(object, COUNTER_WORDS[3]).into_iter().filter(|it| memory.word(it.1, 1) == Some(table))
            {
                let next = sync + NEXT_AFTER_SYNC;
                let is_heap = |at| memory.word(object, at).and_then(|it| memory.word(it, 0)).is_some();
                if (sync + 1..next).all(is_heap) && !(next..next + 3).any(is_heap) {
                    let has_sizes = sync >= 5
                        && (sync - 5..sync - 3).all(is_heap)
                        && !(sync - 2..sync).any(is_heap)
                        && crate::fulltext::searches::is_saving(|at| memory.word(saving, at));
                    found.push(Places { fulltext, cache, next, size_at_saving: has_sizes.then(|| sync - 1) });
                }
            }
        }
    }
    choose(found)
}

/// Other objects can look like a cache by chance. So a way that has passed the check of the sizes too goes before those that have not.
fn choose(mut found: Vec<Places>) -> Option<Places> {
    if found.len() > 1 {
        found.retain(|it| it.size_at_saving.is_some());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chance_likeness_does_not_hide_the_way_and_two_good_ways_give_none() {
        let way = |cache, size_at_saving| Places { fulltext: 63, cache, next: 32, size_at_saving };
        let chosen = |found| choose(found).map(|it| it.cache);
        assert_eq!(chosen(vec![way(1, None), way(2, Some(28)), way(4, None)]), Some(2));
        assert_eq!(chosen(vec![way(2, None)]), Some(2));
        assert_eq!(chosen(vec![way(2, None), way(4, None)]), None);
        assert_eq!(chosen(vec![way(2, Some(28)), way(4, Some(17))]), None);
    }

    #[test]
    fn a_word_that_is_left_from_an_earlier_handler_is_not_taken_for_the_way() {
        let (prebuilt, handler) = (AtomicUsize::new(0), [const { AtomicUsize::new(0) }; COUNTER_WORDS[0]]);
        let address = prebuilt.as_ptr().expose_provenance();
        handler[3].store(address, SeqCst);
        let open = || {
            prebuilt.store(PREBUILT, SeqCst);
            handler[9].store(address, SeqCst);
            0
        };
        assert_eq!(watch_opening(handler.as_ptr().expose_provenance(), open), (0, Some(9)));
    }
}
