//! Replication slots, which are files of one member and in no WAL.
//!
//! Another primary knows nothing of them, and removes the old rows of the catalogs that a logical slot needs. Such a slot would
//! skip changes if its member became the primary again, and until then it would keep all WAL. So it is dropped.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use synod_postgres_shared::Lsn;
use synod_types::MemberId;

use super::open_folder::{OpenFolder, unless_missing};
use crate::wal::Timelines;

const FOLDER: &str = "pg_replslot";
/// The server removes a folder with this ending as it starts.
const DROPPED: &str = ".tmp";
/// Where the file `state` has a word that is 0 unless the slot is temporary, in PostgreSQL 15 to 18.
const PERSISTENCY_AT: usize = 84;
/// Where it has the LSN from which the slot needs the WAL, or 0 if it has never been used.
const RESTART_AT: usize = 96;

/// The slots that go back to a term of `member`, after which another has been the primary.
pub fn left_behind(data: &OpenFolder, timelines: &Timelines, member: MemberId) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in unless_missing(fs::read_dir(data.join(FOLDER)))?.into_iter().flatten() {
        let entry = entry?;
        let (name, mut state) = (entry.file_name().to_string_lossy().into_owned(), [0; RESTART_AT + 8]);
        if !name.ends_with(DROPPED)
            && entry.path().is_dir()
            && let Some(file) = data.file(&format!("{FOLDER}/{name}/state"), File::options().read(true))?
            && file.read_at(&mut state, 0)? == state.len()
            && state[PERSISTENCY_AT..][..4] == [0; 4]
            && let restart @ 1.. = u64::from_ne_bytes(*state.last_chunk().expect("it is longer"))
            && timelines.has_lost_term(member, Lsn(restart))
        {
            names.push(name);
        }
    }
    Ok(names)
}

/// Drops them. The server must be stopped.
pub fn drop_left_behind(data: &OpenFolder, timelines: &Timelines, member: MemberId) -> io::Result<()> {
    for name in left_behind(data, timelines, member)? {
        tracing::warn!("dropping the replication slot `{name}`, since another member has been the primary");
        let slots = OpenFolder::open(&data.join(FOLDER))?;
        fs::rename(slots.join(&name), slots.join(&format!("{name}{DROPPED}")))?;
        slots.sync()?;
    }
    Ok(())
}
