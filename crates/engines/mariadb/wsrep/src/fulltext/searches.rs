//! Keeps a `MATCH` from missing the words that InnoDB is saving.
//!
//! A search reads InnoDB's cache of words and its tables of them, one after the other. A saving writes the cache to those tables,
//! empties it, and commits only then. So a search that may have overlapped the last two steps is run again.

use std::mem::offset_of;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};

use crate::sys::abi::Opaque;
use crate::sys::fulltext::{Saving, SearchMethods};

/// After so many tries a search lets no saving begin until it is done, or it might never find a time between two.
const HOPEFUL_TRIES: usize = 2;
/// InnoDB subtracts `total_size_at_sync` from its cache's size, without a sign, and begins a saving if much is left.
const FAR_OFF: u64 = 1 << 62;
/// The bit of a mark which says that it is a search that has set `is_running`.
const HELD: i64 = 1;

static LAST_MARK: AtomicI64 = AtomicI64::new(0);

impl Saving {
    /// Whether InnoDB itself is saving.
    fn is_real(&self) -> bool {
        self.is_running && !(self.began < 0 && self.began & HELD != 0)
    }
}

/// Whether these words can be those of a [`Saving`]. It has a second flag.
pub(crate) fn is_saving(word: impl Fn(usize) -> Option<usize>) -> bool {
    let at = |place| word(place / size_of::<usize>());
    at(offset_of!(Saving, began)).is_some_and(|it| it == 0 || (1 << 30..1 << 33).contains(&it))
        && at(offset_of!(Saving, is_running)).is_some_and(|it| it & !0x101 == 0)
}

/// Has the next document begin a saving. `size` is the cache's `total_size_at_sync`.
fn ask_for_saving(size: &AtomicU64) {
    let _ = size.fetch_update(SeqCst, SeqCst, |it| Some(FAR_OFF + u64::from(!may_be_emptied(it))));
}

/// InnoDB sets that size as it asks for a saving, clears it with the cache, and does not set it again until the saving has ended.
fn may_be_emptied(size: u64) -> bool {
    size == 0 || size == FAR_OFF
}

/// Has InnoDB search, which is what `own` does, and returns its `FT_INFO`.
///
/// # Safety
/// `handler` must be an open table of InnoDB's that has a `FULLTEXT` index, and this thread's.
pub(crate) unsafe fn run(handler: Opaque, own: impl Fn() -> Opaque) -> Opaque {
    // SAFETY: the caller vouches for the table. A cache begins with its lock, and a result with its methods.
    unsafe {
        let Some((cache, size)) = crate::fulltext::numbering::cache_of(handler) else { return own() };
        let (lock, saving, size) =
            (cache.cast(), *size.add(1).cast::<*mut Saving>(), AtomicU64::from_ptr(size));
        let mut tries = 0;
        loop {
            let holds = tries == HOPEFUL_TRIES;
            libc::pthread_mutex_lock(lock);
            while if holds {
                (*saving).is_running
            } else {
                (*saving).is_real() && may_be_emptied(size.load(SeqCst))
            } {
                libc::pthread_cond_wait(&raw mut (*saving).ended, lock);
            }
            if (*saving).began >= 0 {
                (*saving).began = LAST_MARK.fetch_sub(2, SeqCst) - 2;
            }
            let (mark, was_running) = ((*saving).began & !HELD, (*saving).is_real());
            if holds {
                ((*saving).began, (*saving).is_running) = (mark | HELD, true);
            }
            libc::pthread_mutex_unlock(lock);

            let found = own();

            libc::pthread_mutex_lock(lock);
            if holds {
                ((*saving).began, (*saving).is_running) = (mark, false);
                // InnoDB has dropped any that was due meanwhile.
                ask_for_saving(size);
                libc::pthread_cond_broadcast(&raw mut (*saving).ended);
            }
            let is_whole = (*saving).began & !HELD == mark
                && (!was_running || ((*saving).is_real() && !may_be_emptied(size.load(SeqCst))));
            libc::pthread_mutex_unlock(lock);
            if is_whole || found.is_null() {
                return found;
            }
            ((**found.cast::<*const SearchMethods>()).close)(found);
            tries += 1;
        }
    }
}
