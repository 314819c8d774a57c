//! Checksummed append-only segment files, on a real or a simulated disk.
//!
//! A [`Log`] is a run of records in one [`Folder`]. Each record has a dense *index* and a *key*
//! that never falls: the log node uses slots and positions for them. One thread appends, syncs and
//! cuts; any other reads, trims and patches through [`Segments`], and never makes it wait for I/O.
//!
//! - After a crash the log holds a prefix of what was appended, with all that was synced.
//! - What was cut never comes back.
//! - Damaged bytes are never returned. Records that are lost, to a flipped bit or to a truncated or
//!   missing file, become a *hole*. A loss at the very end never passes for a torn write, even
//!   after a power cut: the log knows that the records were there, or says that it cannot be sure.
//! - Opening lists the folder and reads the newest segment only.
//!
//! It assumes that a disk writes a 512-byte sector whole or not at all, and that a sector written in the
//! last sync before a power cut does not turn back into zeros. After any error from a
//! write or a sync, drop the log and stop: only opening it again tells what the disk holds.
//!
//! ```
//! use std::sync::Arc;
//! use synod_segments::{Found, Log, Options, Seek, SimDisk};
//!
//! let disk = SimDisk::new(7);
//! let mut log = Log::open(Arc::new(disk.clone()), Options::default())?;
//! log.append(10, b"keys 1 to 10")?;
//! log.append(12, b"keys 11 and 12")?;
//! log.sync()?;
//! disk.crash();
//!
//! let log = Log::open(Arc::new(disk), Options::default())?;
//! let Found::Records(records) = log.segments().reader().read(Seek::Key(11), u64::MAX, 4096)? else {
//!     panic!("synced records survive");
//! };
//! assert_eq!(&records[0].payload[..], b"keys 11 and 12");
//! # Ok::<(), std::io::Error>(())
//! ```

pub mod disk;
mod format;
mod log;
mod scan;
mod span;
mod wrapper;

pub use disk::{
    File, FileIdentity, Folder, FolderLock, MEMORY_BYTES, Memory, RealFolder, SimDisk, Space, reclaim,
};
pub use log::{Found, Log, Options, Patch, Reader, Record, SegmentInfo, Segments};
pub use span::{Point, Seek, Span};
pub use wrapper::Wrapper;
