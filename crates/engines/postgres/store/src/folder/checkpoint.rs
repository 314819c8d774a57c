//! A copy of the rows for a member that must be rebuilt. It is the server's own base backup, which checks every page.

use std::fs;
use std::path::Path;

use synod_postgres_shared::Lsn;
use synod_types::Position;

use super::DATA;
use super::open_folder::OpenFolder;
use super::saved::Saved;
use crate::Error;
use crate::damage::scrub;
use crate::instance::Instance;
use crate::server::tools;

const MANIFEST: &str = "backup_manifest";

/// Makes the new folder `dir`, and returns the position from which the log must go on.
pub fn make(instance: &Instance, dir: &Path) -> Result<Position, Error> {
    let (programs, mark) = (&instance.programs, instance.progress.last_whole());
    fs::create_dir(dir)?;
    let copy = OpenFolder::create(&dir.join(DATA), programs.account)?;
    // A standby's backup ends where it has replayed to only if it finds no new checkpoint record to make a restart point
    // of. Otherwise it ends after that record. This uses up the records before the mark.
    tools::run_sql(programs, &instance.server, "CHECKPOINT")?;
    scrub::judged(instance, || tools::base_backup(programs, &instance.server, &copy))?;
    // The copy has no census, and so could never tell that a file was short.
    instance.check_files()?;
    let end = end_of(&copy)?;
    if end < mark.lsn {
        return Err(Error::Refused(format!("the base backup ends at {end}, before {}", mark.lsn)));
    }
    copy.remove(MANIFEST)?;
    Saved { mark, ..instance.progress.saved() }.save(dir)?;
    synod_runtime::sync_tree(dir)?;
    Ok(mark.tip.position)
}

/// How far the backup's own WAL goes.
fn end_of(copy: &OpenFolder) -> Result<Lsn, Error> {
    let manifest: serde_json::Value =
        serde_json::from_str(&copy.read(MANIFEST)?.unwrap_or_default()).unwrap_or_default();
    let ranges = manifest["WAL-Ranges"].as_array().into_iter().flatten();
    let end = ranges.filter_map(|range| range["End-LSN"].as_str()?.parse().ok()).max();
    end.ok_or_else(|| Error::Refused("the base backup does not say where it ends".into()))
}
