//! Looking at a stopped or running process's files, and spoiling them. These are for tests, so an I/O error panics.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Every file at or below `path`. Files may come and go meanwhile. Links are left out, because they lead to files that
/// are not the cluster's to spoil, such as MariaDB's installed plugins.
pub fn files_in(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => {
            let paths = entries.flatten().map(|entry| entry.path());
            paths.filter(|path| !path.is_symlink()).flat_map(|path| files_in(&path)).collect()
        }
        Err(_) => Vec::from_iter(path.is_file().then(|| path.into())),
    }
}

/// Every file at or below `path`, with its bytes.
pub fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    files_in(path).into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

/// The size of a file, or of all files in a folder.
pub fn bytes_in(path: &Path) -> u64 {
    files_in(path).iter().filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

/// Copies a folder file by file.
pub fn copy_folder(from: &Path, to: &Path) {
    for file in files_in(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

/// The middle of what a file holds. The zeros reserved at the end of a segment are no part of that:
/// they can be more than half of it, and harm to them is no damage.
fn middle(path: &Path) -> u64 {
    let bytes = fs::read(path).unwrap();
    let written = bytes.iter().rposition(|&byte| byte != 0).map_or(bytes.len(), |last| last + 1);
    written as u64 / 2
}

/// Does `harm` to a file as a failing disk would, which leaves its time of modification alone. With another time, a MariaDB
/// store would take the file for a restored one, and would not have to find the damage.
pub fn keeping_its_time<T>(path: &Path, harm: impl FnOnce() -> T) -> T {
    let file = fs::File::open(path).unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    let result = harm();
    file.set_modified(time).unwrap();
    result
}

/// Flips one bit in the middle of a file, in place.
pub fn flip_a_bit(path: &Path) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let (middle, mut byte) = (middle(path), [0]);
    file.read_exact_at(&mut byte, middle).unwrap();
    keeping_its_time(path, || file.write_all_at(&[byte[0] ^ 4], middle).unwrap());
}

/// Cuts a file off in the middle.
pub fn truncate(path: &Path) {
    let file = fs::File::options().write(true).open(path).unwrap();
    keeping_its_time(path, || file.set_len(middle(path)).unwrap());
}

/// Removes a file.
pub fn delete(path: &Path) {
    fs::remove_file(path).unwrap();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_outside_the_folder_is_listed() {
        let [folder, outside] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let own = folder.path().join("own");
        fs::write(&own, "bytes").unwrap();
        fs::write(outside.path().join("plugin"), "bytes").unwrap();
        std::os::unix::fs::symlink(outside.path().join("plugin"), folder.path().join("file")).unwrap();
        std::os::unix::fs::symlink(outside.path(), folder.path().join("folder")).unwrap();
        assert_eq!(files_in(folder.path()), [own]);
    }
}
