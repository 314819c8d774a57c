//! A member's disk, and the harm that can come to it while its processes are down.
//!
//! A disk is a plain folder, or a file system of its own in an image. Only the second can lose power: it is shut
//! down without flushing, as the kernel's own file-system tests do, so what was not synced is gone.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Process;
use crate::command::{TOOL_PATIENCE, finish, tool};
use crate::files::{bytes_in, files_in, keeping_its_time};

/// Sparse, and several times what a run writes.
const IMAGE_BYTES: u64 = 2 << 30;
const EXT4_IOC_SHUTDOWN: libc::Ioctl = 0x8004_587d;
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

/// What happens to a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Damage {
    /// One bit changes.
    FlippedBit,
    /// It loses its end.
    Truncated,
    /// It is gone.
    Missing,
}

/// The folder that holds a member's `log` and `store` folders.
pub struct Disk(pub PathBuf);

impl Disk {
    /// Replaces the folder with an empty file system.
    pub fn format(&self) -> Result<()> {
        let _ = fs::remove_dir_all(&self.0);
        fs::create_dir_all(&self.0)?;
        File::create(self.image())?.set_len(IMAGE_BYTES)?;
        tool(
            Command::new("mkfs.ext4")
                .args(["-q", "-E", "lazy_itable_init=1,lazy_journal_init=1"])
                .arg(self.image()),
        )?;
        self.mount()
    }

    /// Whether this is a file system of its own.
    pub fn has_image(&self) -> bool {
        self.image().exists()
    }

    /// From now on nothing reaches the image.
    pub fn cut_power(&self) -> Result<()> {
        let root = File::open(&self.0)?;
        // SAFETY: the descriptor is open, and this request reads one u32.
        let result =
            unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN, &EXT4_GOING_FLAGS_NOLOGFLUSH) };
        ensure!(result == 0, "cannot shut {:?} down: {}", self.0, std::io::Error::last_os_error());
        Ok(())
    }

    /// Unmounts the image, lets `meanwhile` work on it, and mounts it again.
    pub fn remount(&self, meanwhile: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        self.unmount()?;
        meanwhile(&self.image())?;
        self.mount()
    }

    /// Leaves the bare image. The file system can be busy for a moment after its last user has gone, as while a child of
    /// ours has yet to `exec` and close what it has inherited, so this waits for that.
    pub fn unmount(&self) -> Result<()> {
        let deadline = Instant::now() + TOOL_PATIENCE;
        loop {
            match tool(Command::new("umount").arg(&self.0)) {
                Err(error) if format!("{error:#}").contains("busy") && Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(20));
                }
                result => return result,
            }
        }
    }

    /// Takes up all of the file system's room but `spared` bytes, until the file that it returns is removed.
    pub fn fill(&self, spared: u64) -> Result<PathBuf> {
        let room = finish(Command::new("df").args(["--output=avail", "-B1"]).arg(&self.0), TOOL_PATIENCE)?;
        let room: u64 = room.into_result()?.split_whitespace().last().unwrap_or_default().parse()?;
        let filler = self.0.join("filler");
        tool(Command::new("fallocate").args(["-l", &room.saturating_sub(spared).to_string()]).arg(&filler))?;
        Ok(filler)
    }

    /// Empties a process's folder.
    pub fn erase(&self, process: Process) -> Result<()> {
        let _ = fs::remove_dir_all(self.folder(process));
        Ok(fs::create_dir(self.folder(process))?)
    }

    /// Keeps a copy of a process's folder, as a backup would.
    pub fn back_up(&self, process: Process) -> Result<()> {
        copy(&self.folder(process), &self.backup(process))
    }

    /// Puts the backup in the folder's place.
    pub fn restore(&self, process: Process) -> Result<()> {
        fs::remove_dir_all(self.folder(process))?;
        copy(&self.backup(process), &self.folder(process))?;
        Ok(fs::remove_dir_all(self.backup(process))?)
    }

    /// Damages one of a process's files, and says which and where.
    pub fn damage(&self, process: Process, damage: Damage, rng: &mut impl Rng) -> Result<String> {
        // A folder that cannot be listed must not pass for an empty one, or the fault would be left out unnoticed.
        fs::read_dir(self.folder(process))?;
        let mut files = files_in(&self.folder(process));
        files.retain(|file| bytes_in(file) > 0);
        files.sort();
        let Some(path) = files.choose(rng) else { return Ok("no file".into()) };
        let bytes = fs::read(path)?;
        // Harm to space that was only set aside would test nothing.
        let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        let offset = rng.random_range(0..=used);
        let file = File::options().write(true).open(path)?;
        keeping_its_time(path, || match damage {
            Damage::FlippedBit => {
                file.write_all_at(&[bytes[offset] ^ (1 << rng.random_range(0..8))], offset as u64)
            }
            Damage::Truncated => file.set_len(offset as u64),
            Damage::Missing => fs::remove_file(path),
        })?;
        Ok(format!("{damage:?} {} at byte {offset} of {used}", path.strip_prefix(&self.0)?.display()))
    }

    fn mount(&self) -> Result<()> {
        tool(Command::new("mount").args(["-o", "loop,noinit_itable"]).arg(self.image()).arg(&self.0))
    }

    fn image(&self) -> PathBuf {
        self.0.with_extension("image")
    }

    fn folder(&self, process: Process) -> PathBuf {
        self.0.join(process.kind())
    }

    fn backup(&self, process: Process) -> PathBuf {
        self.0.with_extension(format!("{}-backup", process.kind()))
    }
}

/// Copies a folder or an image.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    tool(Command::new("cp").args(["-a", "--sparse=always"]).arg(from).arg(to))
}
