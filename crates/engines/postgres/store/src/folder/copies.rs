//! The signs by which the runtime tells the engine's folder from [a copy of its files](synod_runtime::origin).

use std::path::Path;

use synod_postgres_shared::page_notes;
use synod_runtime::origin::Signs;

use crate::Error;

pub const SIGNS: Signs = Signs {
    // An adoption has the plain name for the server that it follows.
    note: "synod-origin-files",
    pattern: "synod-origin-*",
    anchors: &["data/PG_VERSION"],
    scratch: "data/postmaster.pid",
    // The notes of pages expose any other file that is put back without them.
    is_timed: |name| name.contains(page_notes::FOLDER) || name == "synod-state",
};

/// Refuses the rows in the engine's folder `dir` if they are a copy.
pub fn refuse_copy(dir: &Path) -> Result<(), Error> {
    SIGNS.objection_to_adopting(dir)?.map_or(Ok(()), |why| Err(Error::Refused(why)))
}
