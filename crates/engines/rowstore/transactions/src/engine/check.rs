//! Checks a checkpoint file by file, so that a member can do it while the other files are still arriving.
//!
//! Together, [`check_file`] on each file and [`check_checkpoint`] on the folder find all that reading every row would.

use std::ffi::{CStr, CString, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rocksdb::{DB, ErrorKind, ReadOptions};

use super::rocks::{classify, classify_message};
use super::tuning;
use crate::Fault;

unsafe extern "C" {
    fn synod_check_table_file(path: *const c_char) -> *mut c_char;
}

/// Reads every block and row in the file at `path`, which a checkpoint calls `name`. It blocks the calling thread.
pub fn check_file(name: &str, path: &Path) -> Result<(), Fault> {
    if !name.ends_with(".sst") {
        return Ok(());
    }
    let path = CString::new(path.as_os_str().as_bytes()).map_err(|error| Fault::Disk(error.to_string()))?;
    // SAFETY: the path ends in a zero byte. The result is null, or a string from `malloc` that is ours to free.
    unsafe {
        let message = synod_check_table_file(path.as_ptr());
        if message.is_null() {
            return Ok(());
        }
        let text = format!("{} ({name})", CStr::from_ptr(message).to_string_lossy());
        libc::free(message.cast());
        Err(classify_message(text))
    }
}

/// Checks that the files in `dir` make up a database: its list of files is sound, and each is there with the size and
/// the unique ID that the list gives. It reads a few blocks of each, and blocks the calling thread.
pub fn check_checkpoint(dir: &Path) -> Result<(), Fault> {
    let db = DB::open_for_read_only(&tuning::for_scrub(), dir, false).map_err(classify)?;
    let mut options = ReadOptions::default();
    options.set_max_skippable_internal_keys(1);
    let mut cursor = db.raw_iterator_opt(options);
    for file in db.live_files().map_err(classify)? {
        // RocksDB compares a file's ID when it opens the file, which a search for its first key makes it do.
        cursor.seek(file.start_key.unwrap_or_default());
        match cursor.status() {
            Err(error) if error.kind() != ErrorKind::Incomplete => return Err(classify(error)),
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::PathBuf;

    use super::*;
    use crate::engine::{FirstFault, Put, Rocks, StorageEngine, Update};
    use crate::{Key, Options};

    /// Makes a checkpoint below `dir`, and returns the path of its one table file.
    fn checkpoint(dir: &Path) -> PathBuf {
        let engine = Rocks::open(&dir.join("rows"), &Options::default(), FirstFault::default()).unwrap();
        let put = |id: u32| Put {
            key: Key::from_bytes(&id.to_be_bytes()),
            position: Default::default(),
            row: Some(b"a row"),
        };
        let puts = (0..1000).map(put).collect();
        engine.write(&Update { tip: Default::default(), puts, catalog: None, dropped: Vec::new() }).unwrap();
        engine.checkpoint(&dir.join("copy")).unwrap();
        let mut files = fs::read_dir(dir.join("copy")).unwrap().map(|entry| entry.unwrap().path());
        files.find(|path| path.extension().is_some_and(|it| it == "sst")).unwrap()
    }

    #[test]
    fn damage_in_any_block_of_a_file_is_found() {
        // The footer has padding, which means nothing.
        const FOOTER_BYTES: usize = 53;
        let dir = tempfile::tempdir().unwrap();
        let (sound, part) = (fs::read(checkpoint(dir.path())).unwrap(), dir.path().join("part"));
        fs::write(&part, &sound).unwrap();
        assert_eq!(check_file("1.sst", &part), Ok(()));
        for at in (0..sound.len() - FOOTER_BYTES).step_by(97) {
            let (mut damaged, part) = (sound.clone(), dir.path().join(at.to_string()));
            damaged[at] ^= 1;
            fs::write(&part, damaged).unwrap();
            assert!(matches!(check_file("1.sst", &part), Err(Fault::Corrupt(_))), "at byte {at}");
        }
    }

    #[test]
    fn a_file_that_is_missing_or_from_another_store_is_found() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, theirs] = dirs.each_ref().map(|dir| checkpoint(dir.path()));
        let check = || check_checkpoint(ours.parent().unwrap());
        assert_eq!(check(), Ok(()));
        fs::remove_file(&ours).unwrap();
        assert!(matches!(check(), Err(Fault::Corrupt(_))));
        fs::copy(theirs, &ours).unwrap();
        assert!(matches!(check(), Err(Fault::Corrupt(why)) if why.contains("unique ID")));
    }
}
