//! Giving the founders of a cluster the rows that it starts with, and the work on whole trees of files that this needs.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use synod_config::Config;

use crate::{engine_folder, side_by_side};

/// Gives each of the `founders` its own durable copy of the engine's folder `rows`, which must be at the
/// cluster's [founding tip](Config::founding_tip). The last takes the original.
pub fn give_rows(rows: &Path, founders: &[Config]) -> io::Result<()> {
    for (index, config) in founders.iter().enumerate() {
        fs::create_dir_all(&config.store.dir)?;
        if index + 1 < founders.len() || fs::rename(rows, engine_folder(config)).is_err() {
            copy_tree(rows, &engine_folder(config))?;
        }
        sync_tree(&config.store.dir)?;
    }
    Ok(())
}

/// Copies a file, or a folder with all that it holds, to a new path.
pub fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        copy_tree(&from.join(&name), &to.join(&name))?;
    }
    Ok(())
}

/// Makes a folder durable, with all that it holds.
pub fn sync_tree(path: &Path) -> io::Result<()> {
    let mut paths = vec![path.to_owned()];
    let mut next = 0;
    while let Some(path) = paths.get(next) {
        for entry in path.is_dir().then(|| fs::read_dir(path)).transpose()?.into_iter().flatten() {
            paths.push(entry?.path());
        }
        next += 1;
    }
    side_by_side(&paths, |path| File::open(path)?.sync_all())
}
