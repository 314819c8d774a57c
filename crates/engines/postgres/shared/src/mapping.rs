//! Mapping a [`Memory`] into a process.

use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::{NonNull, null_mut};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fstat, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use crate::Memory;

const BYTES: usize = size_of::<Memory>();

/// A [`Memory`] that is mapped for as long as this lives.
pub struct Mapping(NonNull<Memory>);

// SAFETY: it gives out only shared references, and a `Memory` consists of atomics.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Makes a new memory, all zeros, and a descriptor with which another process can [`open`](Self::open) it.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let file = memfd_create("synod", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        Ok((Self::open(&file)?, file))
    }

    /// Maps the memory behind a descriptor that [`create`](Self::create) has given.
    pub fn open(file: impl AsFd) -> io::Result<Self> {
        if fstat(&file)?.st_size != BYTES as i64 {
            return Err(io::Error::other("the shared memory has another size than this build expects"));
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so nothing that exists is replaced.
        let start = unsafe { mmap(null_mut(), BYTES, access, MapFlags::SHARED, file, 0)? };
        Ok(Self(NonNull::new(start.cast()).expect("nothing is mapped at address 0")))
    }
}

impl Deref for Mapping {
    type Target = Memory;

    fn deref(&self) -> &Memory {
        // SAFETY: the mapping is large enough, aligned to a page and cannot shrink. Any bytes are valid atomics.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference outlives `self`.
        unsafe { munmap(self.0.as_ptr().cast(), BYTES) }.expect("it was mapped");
    }
}
