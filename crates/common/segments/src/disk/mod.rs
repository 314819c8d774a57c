//! The interface between our files and the disk under them, which is either real or simulated.
//!
//! It consists of file operations, so that the real formats and the real recovery meet the torn writes
//! and lost syncs of the [`SimDisk`].

mod memory;
mod real;
pub mod reclaim;
mod sim;
mod write_back;

use std::any::Any;
use std::fmt::Display;
use std::io;
use std::sync::Arc;

pub use memory::{MEMORY_BYTES, Memory};
pub use real::RealFolder;
pub use sim::SimDisk;
pub use write_back::write_back_gently;

/// Keeps every other process out of a folder until it is dropped.
pub type FolderLock = Box<dyn Any + Send + Sync>;

/// A flat folder of files. It displays as its path.
///
/// Creating, renaming and removing are each atomic, and durable only after [`sync`](Self::sync).
pub trait Folder: Display + Send + Sync {
    /// Makes an empty file, in the place of any other of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens a file for reading and writing, if it exists.
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>>;
    /// Renames a file, over any other of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file, if it exists.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Every file's name and size, in order of name.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// Makes the names durable.
    fn sync(&self) -> io::Result<()>;
    /// Takes the folder for this process. Fails with `WouldBlock` if another has it.
    fn lock(&self) -> io::Result<FolderLock>;
    /// How large the disk is, and how much of it is free.
    fn space(&self) -> io::Result<Space>;
    /// The [`Memory`] of that name on the machine that has this folder. It is no part of the folder.
    fn memory(&self, name: &str) -> io::Result<Box<dyn Memory>>;
}

/// An open file. Writes are durable only after [`sync`](Self::sync).
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset`, or as much of it as the file holds, and says how much.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Shortens it, or extends it with zeros.
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Makes its bytes and its size durable.
    fn sync(&self) -> io::Result<()>;
    /// The inode number and birth time, which tell this file from a copy of it.
    fn identity(&self) -> io::Result<FileIdentity>;
    /// Whether it has another name, or is open elsewhere, so that somebody else may still want its bytes.
    fn is_shared(&self) -> io::Result<bool> {
        Ok(false)
    }
    /// Drops a range from the page cache, so that the next read of it reaches the disk. Reads through this
    /// handle then fetch no more than they ask for.
    fn uncache(&self, _offset: u64, _length: u64) {}

    /// The whole file.
    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        let read = self.read_at(&mut bytes, 0)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

/// What the file system knows of a file that no copying tool can carry over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileIdentity {
    /// Its inode number.
    pub inode: u64,
    /// When it was created, in nanoseconds; zero where the file system does not say.
    pub born: u64,
}

/// The size of a disk, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// All of it.
    pub total: u64,
    /// What may still be written.
    pub free: u64,
}
