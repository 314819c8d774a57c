//! A small piece of memory that survives a restart of the process but not a reboot, and that is on no disk.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

/// How much a [`Memory`] holds.
pub const MEMORY_BYTES: usize = 128;

/// Bytes that stay as they are when a process dies or a disk is restored, and are zeros after a reboot.
pub trait Memory: Send + Sync {
    /// What was last written.
    fn read(&self) -> io::Result<[u8; MEMORY_BYTES]>;
    /// Replaces it.
    fn write(&self, bytes: &[u8; MEMORY_BYTES]) -> io::Result<()>;
}

/// A file in `/dev/shm`.
pub(super) struct SharedMemory(fs::File);

impl SharedMemory {
    pub fn open(name: &str) -> io::Result<Self> {
        // The boot's ID is part of the name, in case `/dev/shm` is on a disk or is itself restored.
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        // SAFETY: this call takes no arguments and cannot fail.
        let user = unsafe { libc::geteuid() };
        Self::open_at(&format!("/dev/shm/{name}-{user}-{}", boot.trim()), user)
    }

    fn open_at(path: &str, user: u32) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(path)?;
        // Any user may create files there, so the owner is checked. Otherwise another user could forge the
        // contents.
        let metadata = file.metadata()?;
        if metadata.uid() != user || metadata.mode() & 0o022 != 0 || metadata.nlink() != 1 {
            return Err(io::Error::new(ErrorKind::PermissionDenied, format!("others can write to {path}")));
        }
        // Writing once takes the space now, so that no later write can fail for lack of it.
        file.set_len(MEMORY_BYTES as u64)?;
        let memory = Self(file);
        memory.write(&memory.read()?)?;
        Ok(memory)
    }
}

impl Memory for SharedMemory {
    fn read(&self) -> io::Result<[u8; MEMORY_BYTES]> {
        let mut bytes = [0; MEMORY_BYTES];
        self.0.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    fn write(&self, bytes: &[u8; MEMORY_BYTES]) -> io::Result<()> {
        self.0.write_all_at(bytes, 0)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn a_file_that_another_user_could_have_written_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let user = folder.path().metadata().unwrap().uid();
        let [path, link] = ["memory", "link"].map(|name| format!("{}/{name}", folder.path().display()));
        SharedMemory::open_at(&path, user).unwrap().write(&[7; MEMORY_BYTES]).unwrap();
        assert_eq!(SharedMemory::open_at(&path, user).unwrap().read().unwrap(), [7; MEMORY_BYTES]);

        assert!(SharedMemory::open_at(&path, user + 1).is_err());
        symlink(&path, &link).unwrap();
        assert!(SharedMemory::open_at(&link, user).is_err());
        fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
        assert!(SharedMemory::open_at(&path, user).is_err());
    }
}
