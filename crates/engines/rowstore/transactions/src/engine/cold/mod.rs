//! Reading a row from the disk without a thread that waits for it.
//!
//! RocksDB has no asynchronous lookup. So a lookup is *attempted* on the caller's thread, with every read refused that would
//! go to the disk. The first such read is then made asynchronously while the task sleeps, and the lookup is attempted again
//! with those bytes at hand. RocksDB verifies their checksum as it does for any read.
//!
//! What the page cache has is read from there. The rest bypasses it, since adding a page and reclaiming another costs more
//! than the read itself. See journal/cold-reads.md.

mod disk;
mod files;
#[cfg(test)]
mod tests;

pub(super) use files::env;

use self::files::Obstacle;
use super::ReadView;
use crate::Key;
use crate::data::Version;

/// A lookup needs at most a filter, an index and a block of rows from each level. One that needs more than this is
/// meeting something odd, such as a file that has been cut short.
const MAX_READS: usize = 24;

/// Reads a row without blocking. It gives `None` for a long row, when the gate has no room, and after any failure.
/// The caller then uses [`ReadView::get`] on a thread that may wait, which also reports any fault.
pub(crate) async fn try_fetch(rows: &dyn ReadView, key: &Key) -> Option<Version> {
    let mut blocks = Vec::new();
    while blocks.len() < MAX_READS {
        match files::attempt(&mut blocks, || rows.try_get(key)) {
            Ok(found) => return found,
            Err(Obstacle::Other) => return None,
            Err(Obstacle::Needs(extent)) => {
                // Boxed, to keep what cached rows never need out of every session's future.
                let read = Box::pin(async {
                    let room = rows.gate().admit_direct_read(extent.buffer_bytes()).await?;
                    disk::read(extent, room).await
                });
                blocks.push(read.await?);
            }
        }
    }
    None
}
