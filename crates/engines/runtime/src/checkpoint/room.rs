//! Whether a disk has room for a second copy of the rows.

use std::path::Path;
use std::{fs, io};

use synod_types::DiskSpace;

/// Fails with [`StorageFull`](io::ErrorKind::StorageFull) unless `needed` bytes fit beside `rows` and the `reserve`. A copy
/// that filled the disk would stop this member too, just when another is missing.
pub fn check_room_for_copy(rows: &Path, needed: u64, reserve: u64) -> io::Result<()> {
    let disk = rustix::fs::statvfs(rows)?;
    let space = DiskSpace::new(disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize, reserve);
    let free = space.free.saturating_sub(space.reserve);
    if free >= needed {
        return Ok(());
    }
    let why = format!(
        "a copy of the rows takes {} MiB, and the disk has {} MiB to spare",
        needed >> 20,
        free >> 20
    );
    Err(io::Error::new(io::ErrorKind::StorageFull, why))
}

/// Adds up the `size` of each file below `path`. Files may go meanwhile, so what cannot be read counts for nothing.
pub fn size_of_tree(path: &Path, size: fn(&fs::Metadata) -> u64) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size_of_tree(&entry.path(), size)).sum(),
        Err(_) => path.metadata().map_or(0, |file| size(&file)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_would_not_fit_is_not_begun() {
        let datadir = tempfile::tempdir().unwrap();
        fs::create_dir(datadir.path().join("bank")).unwrap();
        let table = fs::File::create(datadir.path().join("bank/accounts.ibd")).unwrap();
        let check =
            || check_room_for_copy(datadir.path(), size_of_tree(datadir.path(), fs::Metadata::len), 0);
        assert!(check().is_ok());
        let disk = rustix::fs::statvfs(datadir.path()).unwrap();
        table.set_len(disk.f_blocks * disk.f_frsize).unwrap();
        assert!(check().unwrap_err().to_string().contains("MiB to spare"));
    }
}
