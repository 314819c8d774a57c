//! Mapping a [`Memory`] into a process.

use std::ffi::c_void;
use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::{NonNull, null_mut};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fstat, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

use crate::Memory;

const BYTES: usize = size_of::<Memory>();

/// The size of a huge page, where the small ones have 4 KiB.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// An address at which `bytes` were free just now, and which huge pages can have. It is null if there is none.
pub fn place_for_huge_pages(bytes: usize) -> *mut c_void {
    let room = bytes.saturating_add(HUGE_PAGE_BYTES);
    // SAFETY: the kernel chooses the address, and nothing uses the mapping.
    let start = unsafe {
        mmap_anonymous(null_mut(), room, ProtFlags::empty(), MapFlags::PRIVATE)
            .and_then(|start| munmap(start, room).map(|()| start))
    };
    start.map_or(null_mut(), |start| start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES)))
}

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
        // SAFETY: the kernel takes the address only if it is free, so nothing that exists is replaced.
        let start = unsafe { mmap(place_for_huge_pages(BYTES), BYTES, access, MapFlags::SHARED, file, 0)? };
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
