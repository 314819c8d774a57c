//! Leads one virtual method of several of the server's classes through a function of ours.

use std::sync::OnceLock;

use crate::innodb::snapshot::{HEADER, replace_method, words_of};
use crate::sys::abi::Opaque;

/// Each class's own method, by the last word of its table's header. That names the class, also in our copy of a table.
pub(crate) struct Wrapped(OnceLock<Vec<(usize, usize)>>);

impl Wrapped {
    pub(crate) const fn new() -> Self {
        Self(OnceLock::new())
    }

    /// # Safety
    /// Each class must have a method at `place` that takes the arguments of `ours`, and no thread may be using it.
    pub(crate) unsafe fn install(&self, classes: &[&str], place: usize, ours: usize) -> Result<(), String> {
        let table_of = |name: &&str| words_of(&format!("_ZTV{}{name}", name.len()));
        let tables = classes.iter().map(table_of).collect::<Result<Vec<_>, _>>()?;
        let own = tables.iter().map(|table| (table[HEADER - 1], table[place]));
        self.0.set(own.collect()).map_err(|_| "it is loaded already")?;
        // SAFETY: the caller vouches for the method and the threads.
        tables.into_iter().try_for_each(|table| unsafe { replace_method(table, place, ours) })
    }

    /// # Safety
    /// `object` must be one for which the server has called our function.
    pub(crate) unsafe fn own(&self, object: Opaque) -> usize {
        // SAFETY: an object with virtual methods begins with the address of those, which follow the header.
        let class = unsafe { object.cast::<*const usize>().read().sub(1).read() };
        let found = self.0.get().and_then(|all| all.iter().find(|(its_class, _)| *its_class == class));
        found.expect("only the listed classes lead here").1
    }
}
