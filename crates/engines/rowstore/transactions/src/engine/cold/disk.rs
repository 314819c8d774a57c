//! Direct reads through the kernel's asynchronous I/O. That works in containers, which often forbid io_uring.
//!
//! One thread submits and reaps for the whole process. It submits all that has queued up in one call, which costs far less
//! than a call for each read, and so it gets cheaper as the load grows.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::sync::oneshot;

use crate::engine::gate::{DIRECT_READS, DirectRoom};

/// No disk needs direct reads aligned to more than this.
pub(super) const MAX_ALIGNMENT: usize = 4096;

/// Enough for both gates of a store. By default the kernel allows 65,536 for the whole machine, which is 256 stores.
const DEPTH: usize = 2 * DIRECT_READS;

/// Each read in a call has a descriptor open until the call returns.
const READS_PER_CALL: usize = 32;

/// `IOCB_FLAG_RESFD`: signal an event descriptor when the read is done.
const SIGNAL_WHEN_DONE: u32 = 1;

/// An aligned range of a file.
pub(super) struct Extent {
    path: Arc<Path>,
    offset: u64,
    length: usize,
}

impl Extent {
    pub fn around(path: Arc<Path>, offset: u64, length: usize, alignment: usize) -> Self {
        let before = offset % alignment as u64;
        Self { path, offset: offset - before, length: (before as usize + length).next_multiple_of(alignment) }
    }

    /// The memory that reading it takes.
    pub fn buffer_bytes(&self) -> usize {
        self.length + MAX_ALIGNMENT
    }
}

/// An extent with its bytes.
pub(super) struct Block {
    extent: Extent,
    /// Padding up to an aligned address, and then what has been read, which is less than the extent at a file's end.
    buffer: Vec<u8>,
    padding: usize,
    room: DirectRoom,
}

impl Block {
    /// These bytes of the file at `path`, if it has them all.
    pub fn get(&self, path: &Arc<Path>, offset: u64, length: usize) -> Option<&[u8]> {
        let start =
            offset.checked_sub(self.extent.offset).filter(|_| Arc::ptr_eq(path, &self.extent.path))?;
        self.buffer[self.padding..].get(start as usize..)?.get(..length)
    }
}

/// Reads `extent` past the page cache. It gives `None` if that fails in any way, as where direct reads are refused.
/// If it is cancelled, the read keeps its buffer and its room until the kernel is done with it.
pub(super) async fn read(extent: Extent, room: DirectRoom) -> Option<Block> {
    static QUEUE: LazyLock<Option<Arc<Queue>>> = LazyLock::new(|| Queue::start().ok());
    let mut buffer = Vec::<u8>::with_capacity(extent.buffer_bytes());
    let padding = buffer.as_ptr().align_offset(MAX_ALIGNMENT);
    buffer.resize(padding, 0);
    let (done, block) = oneshot::channel();
    QUEUE.as_ref()?.push(Request { block: Block { extent, buffer, padding, room }, done });
    block.await.ok()
}

/// Dropping one tells its reader that it has failed.
struct Request {
    block: Block,
    done: oneshot::Sender<Block>,
}

struct Queue {
    context: libc::c_ulong,
    /// Wakes the thread, for a new request or for a finished one.
    bell: File,
    inbox: Mutex<Inbox>,
}

#[derive(Default)]
struct Inbox {
    requests: Vec<Request>,
    is_thread_asleep: bool,
}

/// The kernel's `io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Completion {
    request: u64,
    _control: u64,
    result: i64,
    _more: i64,
}

impl Queue {
    fn start() -> io::Result<Arc<Self>> {
        let (bell, mut context) = (eventfd(0, EventfdFlags::CLOEXEC)?.into(), 0);
        // SAFETY: the kernel writes one number to `context`.
        if unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut context) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let queue = Arc::new(Self { context, bell, inbox: Mutex::default() });
        let served = queue.clone();
        std::thread::Builder::new().name("store-disk".into()).spawn(move || served.serve())?;
        Ok(queue)
    }

    fn push(&self, request: Request) {
        let mut inbox = self.inbox.lock();
        inbox.requests.push(request);
        if std::mem::take(&mut inbox.is_thread_asleep) {
            drop(inbox);
            (&self.bell).write_all(&1u64.to_ne_bytes()).expect("an event descriptor takes a count");
        }
    }

    fn serve(&self) {
        let mut requests = Vec::new();
        loop {
            let mut inbox = self.inbox.lock();
            std::mem::swap(&mut requests, &mut inbox.requests);
            inbox.is_thread_asleep = requests.is_empty();
            drop(inbox);
            if requests.is_empty() {
                (&self.bell).read_exact(&mut [0; 8]).expect("an event descriptor gives its count");
            }
            while !requests.is_empty() {
                self.submit(requests.drain(..requests.len().min(READS_PER_CALL)));
            }
            while self.reap() > 0 {}
        }
    }

    /// RocksDB's own descriptors go through the page cache. Opening the file again for each read takes a few microseconds,
    /// and saves keeping a second descriptor for each of tens of thousands of files.
    fn submit(&self, requests: impl Iterator<Item = Request>) {
        let (mut files, mut controls) = (Vec::new(), Vec::new());
        for mut request in requests {
            let Block { extent, buffer, .. } = &mut request.block;
            let Ok(file) = File::options().read(true).custom_flags(libc::O_DIRECT).open(&extent.path) else {
                continue;
            };
            // SAFETY: it consists of numbers. The operation 0 is a read.
            let mut control: libc::iocb = unsafe { std::mem::zeroed() };
            control.aio_fildes = file.as_raw_fd() as u32;
            (control.aio_offset, control.aio_nbytes) = (extent.offset as i64, extent.length as u64);
            control.aio_buf = buffer.spare_capacity_mut()[..extent.length].as_mut_ptr() as u64;
            (control.aio_flags, control.aio_resfd) = (SIGNAL_WHEN_DONE, self.bell.as_raw_fd() as u32);
            control.aio_data = Box::into_raw(Box::new(request)) as u64;
            files.push(file);
            controls.push(control);
        }
        let list = Vec::from_iter(controls.iter_mut().map(std::ptr::from_mut));
        // SAFETY: each control names a buffer of its length, which stays allocated until `reap` takes its request back.
        let taken = unsafe { libc::syscall(libc::SYS_io_submit, self.context, list.len(), list.as_ptr()) };
        for refused in &controls[taken.max(0) as usize..] {
            // SAFETY: the kernel has not taken this request, so it is still ours.
            drop(unsafe { Box::from_raw(refused.aio_data as *mut Request) });
        }
    }

    /// Answers some of the reads that are done, and counts them.
    fn reap(&self) -> usize {
        let mut completions = [Completion::default(); 64];
        let no_wait = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        let (most, into) = (completions.len(), completions.as_mut_ptr());
        // SAFETY: the kernel writes at most that many completions.
        let count = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.context, 0usize, most, into, &raw const no_wait)
        };
        let completions = &completions[..count.max(0) as usize];
        for completion in completions {
            // SAFETY: `submit` gave this request to the kernel, which returns each once.
            let Request { mut block, done } = *unsafe { Box::from_raw(completion.request as *mut Request) };
            if completion.result > 0 {
                // SAFETY: the kernel has written that many bytes after the padding.
                unsafe { block.buffer.set_len(block.padding + completion.result as usize) };
                block.room.end_read();
                _ = done.send(block);
            }
        }
        completions.len()
    }
}
