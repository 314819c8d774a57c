//! A copy of the rows for a rebuild or a backup. It is the server's own base backup, which checks every page.

use std::fs;
use std::path::Path;
use std::time::Duration;

use synod_postgres_shared::Lsn;
use synod_types::Position;

use super::DATA;
use super::open_folder::OpenFolder;
use super::pg_wal::PgWal;
use super::saved::Saved;
use crate::Error;
use crate::damage::{census, scrub, small_files};
use crate::instance::Instance;
use crate::server::tools;

const LOOK_EVERY: Duration = Duration::from_millis(20);
pub const NO_END: &str = "the base backup does not say where it ends";
const MANIFEST: &str = "backup_manifest";

/// Makes the new folder `dir`, and returns the position from which the log must go on.
pub fn make(instance: &Instance, dir: &Path) -> Result<Position, Error> {
    let programs = &instance.programs;
    fs::create_dir(dir)?;
    let copy = OpenFolder::create(&dir.join(DATA), programs.account)?;
    let (end, saved) = around_base_backup(instance, || {
        tools::base_backup(tools::client(programs, &instance.server, "pg_basebackup"), &copy)?;
        end_of(&copy)
    })?;
    copy.remove(MANIFEST)?;
    PgWal::of(&copy)?.end_at(end, saved.mark, &PgWal::of(&instance.server.data)?, programs.account)?;
    saved.save(dir)?;
    synod_runtime::sync_tree(dir)?;
    Ok(saved.mark.tip.position)
}

/// Runs `base_backup`, which says how far the backup's own WAL goes. Returns that, and the first saved state beyond it.
pub fn around_base_backup(
    instance: &Instance,
    base_backup: impl FnOnce() -> Result<Lsn, Error>,
) -> Result<(Lsn, Saved), Error> {
    let mark = instance.progress.last_whole();
    // A standby's backup ends where it has replayed to only if it finds no new checkpoint record to make a restart point
    // of. Otherwise it ends after that record. This uses up the records before the mark.
    instance.server.checkpoint()?;
    let end = scrub::judged(instance, base_backup)?;
    // The copy has no notes, and so could never tell that a file was missing.
    census::check_lengths(&instance.server.data)?;
    small_files::check(&instance.server.data, instance.programs.major)?;
    if end < mark.lsn {
        return Err(Error::Refused(format!("the base backup ends at {end}, before {}", mark.lsn)));
    }
    // A restore of this position must bring back nothing later. Only a saved mark is known to be in `pg_wal`.
    let saved = saved_beyond(instance, end)?;
    let last = saved.timelines.last();
    if last.number != saved.mark.timeline || last.start > end {
        return Err(Error::Refused("the primary has changed as the base backup ended".into()));
    }
    Ok((end, saved))
}

fn saved_beyond(instance: &Instance, lsn: Lsn) -> Result<Saved, Error> {
    while instance.progress.saved().mark.lsn < lsn {
        std::thread::sleep(LOOK_EVERY);
        instance.save_flushed().map_err(|fault| Error::Refused(fault.to_string()))?;
    }
    Ok(instance.progress.saved())
}

/// How far the backup's own WAL goes.
pub fn end_of(copy: &OpenFolder) -> Result<Lsn, Error> {
    let manifest: serde_json::Value =
        serde_json::from_str(&copy.read(MANIFEST)?.unwrap_or_default()).unwrap_or_default();
    let ranges = manifest["WAL-Ranges"].as_array().into_iter().flatten();
    let ends = ranges.filter_map(|range| range["End-LSN"].as_str()?.parse().ok());
    ends.max().ok_or_else(|| Error::Refused(NO_END.into()))
}
