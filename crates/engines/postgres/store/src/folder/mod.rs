//! What a member keeps on disk.
//!
//! ```text
//! engine/synod-state   the store's own record of the rows: see `saved`
//! engine/synod-origin* what tells these files from a copy of them: see `copies`
//! engine/data/         the server's data directory, which belongs to the server's account
//! engine.run/          the running server's settings and sockets; made anew at each start
//! engine.lock          locked for as long as any process of a server lives
//! ```

pub mod checkpoint;
pub mod copies;
pub mod forks;
pub mod founding;
pub mod open_folder;
pub mod pg_wal;
pub mod saved;
pub mod sealed;
pub mod slots;
pub mod stream;

use std::fs;
use std::path::Path;

use crate::Error;

/// The data directory's name inside the engine's folder.
pub const DATA: &str = "data";

/// Whether `dir` is the folder of a PostgreSQL engine that has rows.
pub fn holds_rows(dir: &Path) -> bool {
    dir.join(saved::FILE).exists() || dir.join(DATA).join("PG_VERSION").exists()
}

/// That of the rows in `dir`.
pub fn major_version(dir: &Path) -> Result<u32, Error> {
    let text = open_folder::unless_missing(fs::read(dir.join(DATA).join("PG_VERSION")))?.unwrap_or_default();
    let major = String::from_utf8_lossy(&text).trim().parse();
    major.map_err(|_| Error::Damaged("`PG_VERSION` is missing or garbled".into()))
}
