//! The simulated disk as the code under test sees it.

use std::fmt;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use rand::Rng;

use super::{Inode, SimDisk, State};
use crate::{File, FileIdentity, Folder, FolderLock, MEMORY_BYTES, Memory, Space};

/// The size that a disk reports if no capacity has been set.
const ROOMY: u64 = 1 << 40;

impl fmt::Display for SimDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the simulated disk")
    }
}

impl Folder for SimDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        state.operate()?;
        Ok(Arc::new(SimFile { disk: self.clone(), number: state.create(name), restarts: state.restarts }))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let state = self.0.lock();
        let open = |&number| Arc::new(SimFile { disk: self.clone(), number, restarts: state.restarts }) as _;
        Ok(state.names.get(name).map(open))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.operate()?;
        let number = *state.names.get(from).ok_or(ErrorKind::NotFound)?;
        state.relink(vec![(from.into(), None), (to.into(), Some(number))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.operate()?;
        state.relink(vec![(name.into(), None)]);
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.operate()?;
        state.sync_names();
        Ok(())
    }

    fn lock(&self) -> io::Result<FolderLock> {
        let mut state = self.0.lock();
        if state.lock.strong_count() > 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let lock = Arc::new(());
        state.lock = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn space(&self) -> io::Result<Space> {
        let state = self.0.lock();
        let total = state.capacity.unwrap_or(ROOMY);
        Ok(Space { total, free: total.saturating_sub(state.used()) })
    }

    fn memory(&self, _name: &str) -> io::Result<Box<dyn Memory>> {
        Ok(Box::new(self.clone()))
    }
}

impl Memory for SimDisk {
    fn read(&self) -> io::Result<[u8; MEMORY_BYTES]> {
        Ok(self.0.lock().memory)
    }

    fn write(&self, bytes: &[u8; MEMORY_BYTES]) -> io::Result<()> {
        self.0.lock().memory = *bytes;
        Ok(())
    }
}

struct SimFile {
    disk: SimDisk,
    number: u64,
    restarts: u64,
}

impl SimFile {
    fn inode<'a>(&self, state: &'a mut State) -> io::Result<&'a mut Inode> {
        let inode = state.inodes.get_mut(&self.number).filter(|_| state.restarts == self.restarts);
        inode.ok_or_else(|| io::Error::other("the file was opened before the crash"))
    }

    fn change(&self, reach: u64, change: impl FnOnce(&mut Inode)) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        state.operate()?;
        let size = self.inode(state)?.cached.len() as u64;
        state.make_room(reach.saturating_sub(size))?;
        change(self.inode(state)?);
        Ok(())
    }
}

impl File for SimFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.disk.interrupt_if_due();
        let state = &mut *self.disk.0.lock();
        let rest = self.inode(state)?.cached.get(offset as usize..).unwrap_or_default();
        let length = rest.len().min(buffer.len());
        buffer[..length].copy_from_slice(&rest[..length]);
        state.bytes_read += length as u64;
        Ok(length)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.0.lock().bytes_written += bytes.len() as u64;
        self.change(offset + bytes.len() as u64, |inode| inode.write(offset as usize, bytes))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.inode(&mut self.disk.0.lock())?.cached.len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.change(size, |inode| inode.resize(size as usize))
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        let outcome = state.operate();
        // The operation may have failed because the process died before the sync, or because the disk
        // refused it. Both are made equally likely.
        let refused = outcome.is_err() && state.random.random();
        let inode = self.inode(state)?;
        match outcome {
            Ok(()) => inode.sync(),
            Err(_) if refused => inode.fail_sync(),
            Err(_) => {}
        }
        outcome
    }

    fn identity(&self) -> io::Result<FileIdentity> {
        Ok(self.inode(&mut self.disk.0.lock())?.identity)
    }
}
