//! Deletes large files without stalling the disk.
//!
//! Deleting a file frees all of its blocks at once. On a file system that discards, every `fdatasync` on
//! that disk then waits for tens of milliseconds. So here only the name goes at once. The file is kept open,
//! and a thread shortens it a little at a time. If the process ends first, the kernel frees the rest.
//!
//! Nobody can see a file shrink: one that still has another name, as in a checkpoint, or that is open
//! anywhere else, is left whole.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use super::real::space_of;

/// Freeing this much delays a sync by a fraction of a millisecond. Smaller files are simply deleted.
const STEP_BYTES: u64 = 1 << 20;

/// Steps grow so that the backlog never takes more than about this many, and so a slow disk keeps up.
const MAX_STEPS: u64 = 512;

/// Each waiting file takes a descriptor. Any beyond this many are freed at once.
const MAX_FILES: usize = 32;

/// The backlog may be at most the free space divided by this. A disk that is filling gets its room at once.
const FREE_SPACE_DIVISOR: u64 = 8;

/// How long a file is held for its owner to close it.
const CLOSING_TIME: Duration = Duration::from_secs(10);

/// The files that have lost their names, each with its size. If their thread cannot start, the queue
/// refuses them all.
static QUEUE: LazyLock<SyncSender<(File, u64)>> = LazyLock::new(|| {
    let (sender, files) = sync_channel(MAX_FILES);
    _ = std::thread::Builder::new().name("reclaim".into()).spawn(|| free_all(files));
    sender
});

static BACKLOG_BYTES: AtomicU64 = AtomicU64::new(0);

/// Starts the thread ahead of need. It inherits the caller's priority, which must not be a compaction's.
pub(super) fn start() {
    LazyLock::force(&QUEUE);
}

/// Does what [`fs::remove_file`] does, but frees a large file's space in the background.
pub fn remove_file(path: &Path) -> io::Result<()> {
    let is_large = fs::symlink_metadata(path).is_ok_and(|file| file.is_file() && file.len() > STEP_BYTES);
    let kept_open = is_large.then(|| File::options().write(true).open(path).ok()).flatten();
    // This is not `unlink`, so that a program can send its libraries' calls of `unlink` here.
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: the path is a C string that outlives the call.
    if unsafe { libc::unlinkat(libc::AT_FDCWD, path.as_ptr(), 0) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // If it cannot be queued, it is closed, which frees it at once.
    drop(kept_open.map(enqueue));
    Ok(())
}

/// Does what [`fs::remove_dir_all`] does, but frees the space of large files in the background.
pub fn remove_dir_all(path: &Path) -> io::Result<()> {
    // Errors are left for the last line, which meets them again.
    if fs::symlink_metadata(path)?.is_dir() {
        for entry in fs::read_dir(path)?.flatten() {
            let is_dir = entry.file_type().is_ok_and(|kind| kind.is_dir());
            _ = if is_dir { remove_dir_all(&entry.path()) } else { remove_file(&entry.path()) };
        }
    }
    fs::remove_dir_all(path)
}

/// Frees a file of any size in the background. It must be open for writing, and have durably lost its name. Its owner may still have
/// it open, and so is given time to close it.
pub fn free_when_closed(file: File) {
    // Without a thread it is closed here, as if nobody had held it.
    _ = std::thread::Builder::new().name("reclaim".into()).spawn(move || {
        let began = Instant::now();
        while is_open_elsewhere(&file) && began.elapsed() < CLOSING_TIME {
            std::thread::sleep(Duration::from_millis(10));
        }
        if let Some(bytes) = file.metadata().ok().filter(|it| it.nlink() == 0).map(|it| it.len()) {
            BACKLOG_BYTES.fetch_add(bytes, Relaxed);
            free(file, bytes);
        }
    });
}

/// The size of the files that this process has deleted, and whose space it has yet to free.
fn backlog_bytes() -> u64 {
    BACKLOG_BYTES.load(Relaxed)
}

fn enqueue(file: File) -> io::Result<()> {
    let (metadata, free) = (file.metadata()?, space_of(&file)?.free);
    let bytes = metadata.len();
    if metadata.nlink() == 0 && backlog_bytes() + bytes <= free / FREE_SPACE_DIVISOR {
        BACKLOG_BYTES.fetch_add(bytes, Relaxed);
        if QUEUE.try_send((file, bytes)).is_err() {
            BACKLOG_BYTES.fetch_sub(bytes, Relaxed);
        }
    }
    Ok(())
}

fn free_all(files: Receiver<(File, u64)>) {
    files.into_iter().for_each(|(file, bytes)| free(file, bytes));
}

fn free(file: File, bytes: u64) {
    if !is_open_elsewhere(&file) {
        // After an error, closing the file frees the rest.
        _ = shrink(&file, bytes);
    }
    drop(file);
    BACKLOG_BYTES.fetch_sub(bytes, Relaxed);
}

/// Empties a file, using the disk for at most half of the time.
fn shrink(file: &File, mut bytes: u64) -> io::Result<()> {
    while bytes > 0 {
        let began = Instant::now();
        bytes = bytes.saturating_sub(STEP_BYTES * (1 + backlog_bytes() / STEP_BYTES / MAX_STEPS));
        file.set_len(bytes)?;
        // A file system with a journal would otherwise save the steps up, and discard them together.
        file.sync_data()?;
        std::thread::sleep(began.elapsed());
    }
    Ok(())
}

/// Linux grants a write lease only on a file that nobody else has open. Where there are no leases, every
/// file counts as open.
pub(super) fn is_open_elsewhere(file: &File) -> bool {
    /// The `libc` crate lacks this one.
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: the descriptor is open, and none of these commands touches memory.
    let set = |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
    // The holder of a lease gets a signal if somebody opens the file meanwhile. SIGIO, which is the default,
    // would end the process. SIGURG is ignored.
    !(set(F_SETSIG, libc::SIGURG)
        && set(libc::F_SETLEASE, libc::F_WRLCK)
        && set(libc::F_SETLEASE, libc::F_UNLCK))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_space_is_freed_but_no_file_that_is_linked_or_open_is_shortened() {
        let dir = tempfile::tempdir().unwrap();
        let (doomed, checkpoint) = (dir.path().join("doomed"), dir.path().join("checkpoint"));
        let bytes = vec![7; 3 * STEP_BYTES as usize];
        fs::create_dir_all(doomed.join("inner")).unwrap();
        for name in ["linked", "open", "inner/alone"] {
            fs::write(doomed.join(name), &bytes).unwrap();
        }
        fs::hard_link(doomed.join("linked"), &checkpoint).unwrap();
        std::os::unix::fs::symlink(&checkpoint, doomed.join("symbolic")).unwrap();
        let open = File::open(doomed.join("open")).unwrap();
        // A descriptor of this kind shows the size of a file, but does not count as having it open.
        let mut path_only = File::options();
        std::os::unix::fs::OpenOptionsExt::custom_flags(path_only.read(true), libc::O_PATH);
        let alone = path_only.open(doomed.join("inner/alone")).unwrap();

        remove_dir_all(&doomed).unwrap();
        assert!(!doomed.exists());
        while backlog_bytes() > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        assert_eq!(alone.metadata().unwrap().len(), 0);
        assert_eq!(open.metadata().unwrap().len(), bytes.len() as u64);
        assert!(fs::read(checkpoint).unwrap() == bytes);
        assert_eq!(remove_file(&doomed).unwrap_err().kind(), io::ErrorKind::NotFound);
    }

    #[test]
    fn opening_a_file_while_it_is_being_checked_does_not_end_the_process() {
        let file = tempfile::tempfile().unwrap();
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let reader = std::thread::spawn(move || (0..50_000).for_each(|_| drop(File::open(&path).unwrap())));
        while !reader.is_finished() {
            is_open_elsewhere(&file);
        }
        reader.join().unwrap();
    }
}
