//! Lets a statement have more than one `MATCH` on a partitioned table.
//!
//! Each partition returns the rows of the statement's last search, and the server may mean another. It then asks that one for the
//! rank of a row which it has not come to, and crashes. So a partition is given the search that is meant before it is read.

use std::cell::Cell;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::fulltext::{PartSearch, WholeSearch};
use crate::sys::layout::{HANDLER_WORDS, outer_handler, table_of};
use crate::sys::symbols::symbols;

/// The word in which a handler has the search whose rows it returns.
static PLACE: OnceLock<usize> = OnceLock::new();

/// Finds that word. Aria's `ft_init` does nothing but call a method of the search there, so it gets a handler with one in each word.
pub(crate) fn install() -> Result<(), String> {
    thread_local!(static CALLED: Cell<usize> = const { Cell::new(0) });
    extern "C" fn note(search: Opaque) {
        CALLED.set(search.addr());
    }
    let methods = [note as extern "C" fn(Opaque); 5];
    let searches = [&raw const methods; HANDLER_WORDS];
    let mut handler = searches.each_ref();
    // SAFETY: each word that it may follow leads to `note`.
    unsafe { (symbols().start_aria_search)(handler.as_mut_ptr().cast()) };
    let place = searches.iter().position(|it| std::ptr::from_ref(it).addr() == CALLED.get());
    let place = place.ok_or("it keeps a search otherwise than the releases that Synod knows")?;
    PLACE.set(place).map_err(|_| "it is loaded already".into())
}

/// # Safety
/// `handler` must be an open table of InnoDB's that is about to return a row of a search.
pub(crate) unsafe fn before_read(handler: Opaque) {
    let place = *PLACE.get().expect("nothing leads here before it is set");
    // SAFETY: if the table's own handler is the partitions', its search has a part for each that is read.
    unsafe {
        let outer = outer_handler(table_of(handler));
        let (whole, own) =
            (*outer.cast::<*const WholeSearch>().add(place), handler.cast::<*mut PartSearch>().add(place));
        if outer == handler || whole.is_null() || (*whole).handler != outer || (*own).is_null() {
            return;
        }
        let mut part = (*whole).parts;
        while (*part).is_null() || (**part).owner != (**own).owner {
            part = part.add(1);
        }
        *own = *part;
    }
}
