//! Reading the log of a member that no longer belongs to its cluster.

use std::io;
use std::sync::Arc;

use synod_segments::{Folder, FolderLock, Found, Log, Seek};
use synod_types::{Entry, Position};

use crate::{Options, point};

/// The entries in a stopped log node's folder, whether or not they were chosen.
///
/// The node's state is neither read nor written, so this works on a copy, and in any generation. A write that a power cut
/// has torn is cut off, as at any start.
pub struct Remains {
    log: Log,
    _lock: FolderLock,
}

impl Remains {
    /// Fails while a log node runs on the folder.
    pub fn open(folder: Arc<dyn Folder>, options: &Options) -> io::Result<Self> {
        let _lock = folder.lock()?;
        Ok(Self { log: options.open_log(folder)?, _lock })
    }

    /// The position of the last transaction, though its entry may be damaged.
    pub fn end(&self) -> Position {
        Position(self.log.end().key)
    }

    /// False if entries beyond the end may have been lost.
    pub fn is_end_certain(&self) -> bool {
        self.log.is_end_certain()
    }

    /// The last position before the hole at which [`read`](Self::read) has found nothing.
    pub fn before_hole(&self, position: Position) -> Position {
        let holes = self.log.segments().holes();
        let hole = holes.iter().find(|hole| hole.after.key < position.0 && position.0 <= hole.through.key);
        Position(hole.map_or(position.0 - 1, |hole| hole.after.key))
    }

    /// About so many `bytes` of entries, from the one that holds the transaction at `position`. None if that is trimmed or damaged.
    pub fn read(&self, position: Position, bytes: usize) -> io::Result<Vec<Entry>> {
        match self.log.segments().reader().read(Seek::Key(position.0), u64::MAX, bytes)? {
            Found::Records(records) => records.iter().map_while(|it| point::decode(it).transpose()).collect(),
            Found::Hole | Found::End => Ok(Vec::new()),
        }
    }
}
