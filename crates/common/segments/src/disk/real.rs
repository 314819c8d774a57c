//! The operating system's files. Every error names the operation and the path.

use std::fmt;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use super::memory::SharedMemory;
use super::{File, FileIdentity, Folder, FolderLock, Memory, Space, reclaim};

/// A folder on a real disk.
#[derive(Debug)]
pub struct RealFolder {
    path: PathBuf,
    handle: fs::File,
}

impl RealFolder {
    /// Opens the folder at `path`, first creating it and its parents, durably, where missing.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&path).map_err(failed("create", &path))?;
        for parent in path.ancestors().skip(1).take(missing) {
            fs::File::open(parent).and_then(|parent| parent.sync_all()).map_err(failed("sync", parent))?;
        }
        let handle = fs::File::open(&path).map_err(failed("open", &path))?;
        reclaim::start();
        Ok(Self { path, handle })
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let path = self.path.join(name);
        let file = OpenOptions::new().read(true).write(true).create_new(create).open(&path);
        Ok(Arc::new(RealFile { file: file.map_err(failed("open", &path))?, path }))
    }
}

impl fmt::Display for RealFolder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.display().fmt(f)
    }
}

impl Folder for RealFolder {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.remove(name)?;
        self.file(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        unless_missing(self.file(name, false))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.path.join(from);
        fs::rename(&from, self.path.join(to)).map_err(failed("rename", &from))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        unless_missing(reclaim::remove_file(&path)).map(drop).map_err(failed("remove", &path))
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(failed("list", &self.path))? {
            let entry = entry.map_err(failed("list", &self.path))?;
            if let Some(metadata) = unless_missing(entry.metadata())?.filter(fs::Metadata::is_file) {
                files.push((entry.file_name().to_string_lossy().into_owned(), metadata.len()));
            }
        }
        files.sort();
        Ok(files)
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all().map_err(failed("sync", &self.path))
    }

    fn lock(&self) -> io::Result<FolderLock> {
        // The folder itself is locked, because a lock file could be deleted under its holder.
        let handle = fs::File::open(&self.path).map_err(failed("open", &self.path))?;
        handle.try_lock().map_err(|error| failed("lock", &self.path)(error.into()))?;
        Ok(Box::new(Locked(handle)))
    }

    fn space(&self) -> io::Result<Space> {
        space_of(&self.handle).map_err(failed("measure", &self.path))
    }

    fn memory(&self, name: &str) -> io::Result<Box<dyn Memory>> {
        Ok(Box::new(SharedMemory::open(name).map_err(failed("use", Path::new("/dev/shm")))?))
    }
}

struct RealFile {
    path: PathBuf,
    file: fs::File,
}

impl File for RealFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                // An unreadable sector is treated like any other damage: to the caller, the file seems to end
                // there.
                Err(error) if error.raw_os_error() == Some(libc::EIO) => break,
                Err(error) => return Err(failed("read", &self.path)(error)),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(failed("write", &self.path))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(failed("measure", &self.path))?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size).map_err(failed("resize", &self.path))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(failed("sync", &self.path))
    }

    fn identity(&self) -> io::Result<FileIdentity> {
        let metadata = self.file.metadata().map_err(failed("identify", &self.path))?;
        let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(FileIdentity { inode: metadata.ino(), born: born.map_or(0, |since| since.as_nanos() as u64) })
    }

    fn is_shared(&self) -> io::Result<bool> {
        let names = self.file.metadata().map_err(failed("identify", &self.path))?.nlink();
        Ok(names > 1 || reclaim::is_open_elsewhere(&self.file))
    }

    fn uncache(&self, offset: u64, length: u64) {
        let descriptor = self.file.as_raw_fd();
        // SAFETY: the descriptor is open, and advice touches no memory of ours.
        unsafe {
            libc::posix_fadvise(descriptor, offset as i64, length as i64, libc::POSIX_FADV_DONTNEED);
            libc::posix_fadvise(descriptor, 0, 0, libc::POSIX_FADV_RANDOM);
        }
    }
}

/// Closing alone would not end the lock while a child that another thread has just forked shares the descriptor.
struct Locked(fs::File);

impl Drop for Locked {
    fn drop(&mut self) {
        drop(self.0.unlock());
    }
}

/// The size and the free space of the disk that `file` lies on.
pub(super) fn space_of(file: &fs::File) -> io::Result<Space> {
    let mut stats = MaybeUninit::<libc::statvfs>::uninit();
    // SAFETY: the descriptor is open, and `stats` has room for the answer.
    if unsafe { libc::fstatvfs(file.as_raw_fd(), stats.as_mut_ptr()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the call succeeded, so it filled `stats`.
    let stats = unsafe { stats.assume_init() };
    Ok(Space { total: stats.f_blocks * stats.f_frsize, free: stats.f_bavail * stats.f_frsize })
}

fn failed(action: &'static str, path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display()))
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_with_its_holder_though_its_descriptor_is_shared() {
        let dir = tempfile::tempdir().unwrap();
        let folder = RealFolder::open(dir.path()).unwrap();
        let lock = folder.lock().unwrap();
        let _childs = lock.downcast_ref::<Locked>().unwrap().0.try_clone().unwrap();
        assert_eq!(folder.lock().unwrap_err().kind(), ErrorKind::WouldBlock);
        drop(lock);
        folder.lock().unwrap();
    }
}
