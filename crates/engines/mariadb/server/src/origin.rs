//! The signs by which the runtime tells a data directory from [a copy of its files](synod_runtime::origin).

use std::path::Path;
use std::{fs, io};

use synod_runtime::DOUBTED;
use synod_runtime::origin::{PULSE_EVERY, Signs};

use crate::Error;
use crate::error::at;

/// The data directory, within the store's folder.
const ROWS: &str = "engine";

pub(crate) const SIGNS: Signs = Signs {
    note: "synod-origin",
    pattern: "synod-origin*",
    // The operator's options may give the first another name.
    anchors: &["ibdata1", "aria_log_control"],
    scratch: "ibtmp1",
    // Synod's own notes have their own checks, and the list of pages to cache is only a hint.
    is_timed: |name| !name.starts_with("synod-") && name != "ib_buffer_pool",
};

/// The library's notes of how new each page should be begin with this, and it tells of an old page in that.
const PAGE_NOTES: &str = "synod-origin-pages-";
const OUTDATED: &str = "synod-origin-outdated";

/// Marks the rows in `dir` if they are a copy. The notes of their pages may then be of another moment, and the mark says more.
pub(crate) fn mark_if_copy(dir: &Path) -> io::Result<()> {
    SIGNS.mark_if_copy(dir)?;
    if dir.join(DOUBTED).exists() {
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(PAGE_NOTES.as_bytes()) {
                fs::remove_file(entry.path())?;
            }
        }
    }
    Ok(())
}

/// Describes the old page that a server has met in `dir`, if one has.
pub(crate) fn old_page(dir: &Path) -> Option<String> {
    let why = fs::read_to_string(dir.join(OUTDATED)).ok()?;
    Some(format!("the disk has lost a write: {why}"))
}

/// Refuses the rows in the folder of a `store` if they are a copy.
pub fn check_origin(store: &Path) -> Result<(), Error> {
    let dir = store.join(ROWS);
    let objection = SIGNS.objection_to_adopting(&dir).map_err(at(&dir))?;
    objection.map_or(Ok(()), |why| Err(Error::CannotAdopt { backup: store.into(), why }))
}

/// Lists the files in the folder of a `store` whose server is exiting, unless InnoDB has not shut down in good order.
pub fn note_stop(store: &Path) -> io::Result<()> {
    SIGNS.note_stop(&store.join(ROWS))
}

/// Renews the pulse for as long as this process lives, which is a server in its data directory. That stays its working
/// directory if the runtime sets the rows aside, so the note never lands among those that replace them.
pub fn start_pulse() -> io::Result<()> {
    let Some(pulse) = SIGNS.pulse(Path::new("."))? else { return Ok(()) };
    let beat = move || {
        loop {
            std::thread::sleep(PULSE_EVERY);
            pulse.beat();
        }
    };
    std::thread::Builder::new().name("synod-pulse".into()).spawn(beat).map(drop)
}
