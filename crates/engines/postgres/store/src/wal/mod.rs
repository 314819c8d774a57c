//! The WAL as the log carries it. Nothing here does any I/O.

mod cutter;
mod entry;
mod timelines;

pub use self::cutter::{Cutter, Piece};
pub use self::entry::{Ending, Entry};
pub use self::timelines::{Timeline, Timelines};
