//! Remembers that a client was told that its open transaction did not commit, until it returns to an earlier savepoint.

use crate::sys::abi::Opaque;

#[derive(Default)]
pub(crate) struct Denial {
    /// If the client was told so, the savepoints that it has set since. The server gives each an address of its own, which
    /// it uses again only for a savepoint that replaces that one.
    later_savepoints: Option<Vec<Opaque>>,
}

impl Denial {
    pub fn stands(&self) -> bool {
        self.later_savepoints.is_some()
    }

    pub fn note(&mut self) {
        self.later_savepoints.get_or_insert_default();
    }

    pub fn set_savepoint(&mut self, savepoint: Opaque) {
        if let Some(later) = self.later_savepoints.as_mut().filter(|later| !later.contains(&savepoint)) {
            later.push(savepoint);
        }
    }

    pub fn return_to(&mut self, savepoint: Opaque) {
        self.later_savepoints.take_if(|later| !later.contains(&savepoint));
    }
}
