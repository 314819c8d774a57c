//! The two copies of the [`Durable`] state, and the marks that tell this folder from a copy of it.
//!
//! The copies are overwritten in place, one after the other, so one of them is always whole. A save
//! counts only when both are durable, so either one alone holds every promise that was made.
//!
//! The state is saved once a lease period under load, and most of it is the epoch table, which changes
//! only at elections. So the table comes first in the file, and a save writes only the blocks that differ.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use synod_segments::{File, FileIdentity, Folder, Point, Wrapper};
use synod_types::{ClusterId, Durable, Generation, codec};

use crate::receipt::StateVersion;

const NAMES: [&str; 2] = ["state-a", "state-b"];

/// This version also stands for the encoding of the entries in the segments.
const WRAPPER: Wrapper = Wrapper { magic: b"SynodSta", version: 7 };

const BLOCK_BYTES: usize = 4096;

/// One save in this many writes every block, so that damage at rest cannot gather in both copies.
const REWRITE_EVERY: u64 = 1024;

/// What one copy holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct StateCopy {
    pub cluster: ClusterId,
    sequence: u64,
    /// This file's own inode number and birth time, which differ in a copy of it. Its change time would also
    /// expose a copy made in place, but `chown` and `touch` change that too. Such a copy is a rollback, and
    /// is caught in the same way as any other.
    file: [u64; 2],
    /// While a skip is under way, the point at which the log is to be cut before it goes on from the base.
    pub skip_from: Option<Point>,
    pub durable: Durable,
}

impl StateCopy {
    fn encode(mut self) -> Vec<u8> {
        let epochs = std::mem::take(&mut self.durable.base.epochs);
        WRAPPER.wrap(&codec::encode(&(epochs, self)))
    }

    /// The body has passed its checksum. So if it cannot be read, a newer build wrote it, and it must be kept.
    fn decode(body: &[u8]) -> io::Result<Self> {
        let (epochs, mut saved): (_, Self) = codec::decode(body)?;
        saved.durable.base.epochs = epochs;
        Ok(saved)
    }
}

/// The generation of the log in `folder`, if one is there. It changes nothing.
pub fn stored_generation(folder: &dyn Folder) -> io::Result<Option<Generation>> {
    Ok(FoundState::read(folder)?.newest().map(|saved| saved.durable.generation))
}

/// The state files as they were found.
pub struct FoundState {
    copies: [Option<(Arc<dyn File>, StateCopy)>; 2],
}

impl FoundState {
    /// Reads the copies and changes nothing.
    pub fn read(folder: &dyn Folder) -> io::Result<Self> {
        let read = |name| {
            let Some(file) = folder.open(name)? else { return Ok(None) };
            let saved = WRAPPER.open(&file.read_all()?)?.map(StateCopy::decode).transpose()?;
            io::Result::Ok(saved.map(|saved| (file, saved)))
        };
        Ok(Self { copies: [read(NAMES[0])?, read(NAMES[1])?] })
    }

    /// The copies that passed their checksums.
    pub fn whole(&self) -> impl Iterator<Item = &StateCopy> {
        self.copies.iter().flatten().map(|(_, saved)| saved)
    }

    pub fn newest(&self) -> Option<&StateCopy> {
        self.whole().max_by_key(|saved| saved.sequence)
    }

    /// Whether these are the very files that were last written.
    pub fn is_original(&self) -> io::Result<bool> {
        for (file, saved) in self.copies.iter().flatten() {
            if saved.file != file_marks(file.identity()?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// How often the state has been saved.
    pub fn sequence(&self) -> u64 {
        self.newest().map_or(0, |saved| saved.sequence)
    }

    /// Opens both copies for writing. The next save records these files' identities, and so makes them the
    /// originals.
    pub fn take_over(self, folder: &dyn Folder, cluster: ClusterId) -> io::Result<StateFiles> {
        let sequence = self.sequence();
        // The newest copy is overwritten last: it may be the only one, or have been acted upon.
        let mut copies: Vec<_> = NAMES.into_iter().zip(self.copies).collect();
        copies.sort_by_key(|(_, copy)| copy.as_ref().map(|(_, saved)| saved.sequence));
        let mut files = Vec::new();
        for (name, copy) in copies {
            files.push(match copy {
                // This copy may exist only in the page cache, and must survive a power cut while the other is
                // overwritten.
                Some((file, _)) => {
                    file.write_at(&file.read_all()?, 0)?;
                    file.sync()?;
                    file
                }
                None => folder.create(name)?,
            });
        }
        folder.sync()?;
        Ok(StateFiles { files, written: Default::default(), cluster, sequence })
    }
}

pub struct StateFiles {
    files: Vec<Arc<dyn File>>,
    /// The bytes that this process last wrote to each copy.
    written: [Vec<u8>; 2],
    cluster: ClusterId,
    sequence: u64,
}

impl StateFiles {
    /// Writes the newest state to both copies. It does not count as a save, so the folder looks no newer than it is.
    pub fn save_again(&mut self, durable: &Durable, skip_from: Option<Point>) -> io::Result<()> {
        self.sequence -= 1;
        self.save(durable, skip_from).map(drop)
    }

    /// Replaces the state, atomically and durably.
    pub fn save(&mut self, durable: &Durable, skip_from: Option<Point>) -> io::Result<StateVersion> {
        self.sequence += 1;
        let Self { cluster, sequence, .. } = *self;
        for (file, written) in self.files.iter().zip(&mut self.written) {
            let marks = file_marks(file.identity()?);
            let bytes =
                StateCopy { cluster, sequence, file: marks, skip_from, durable: durable.clone() }.encode();
            let before = std::mem::take(written);
            let mut old_blocks = before.chunks(BLOCK_BYTES);
            for (index, block) in bytes.chunks(BLOCK_BYTES).enumerate() {
                if old_blocks.next() != Some(block) || sequence.is_multiple_of(REWRITE_EVERY) {
                    file.write_at(block, (index * BLOCK_BYTES) as u64)?;
                }
            }
            file.sync()?;
            *written = bytes;
        }
        Ok(StateVersion::of(durable, sequence))
    }
}

fn file_marks(FileIdentity { inode, born }: FileIdentity) -> [u64; 2] {
    [inode, born]
}
