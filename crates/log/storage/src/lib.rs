//! A log node's folder, on a real or a simulated disk.
//!
//! - [`Storage`] carries out the Paxos core's [`Write`](synod_types::Write)s, on one thread. When
//!   it opens a folder that is empty, a copy, old, or may have lost a promise or an accepted entry,
//!   it gives that folder a new incarnation, which holds no vote, and keeps what is still good.
//! - [`HistoryFiles`] is the chosen entries. Any thread may read, fill, scrub and trim it. It may have
//!   holes, and damage becomes one.
//! - [`Outcomes`] remembers which transactions were chosen, long after their entries are trimmed.
//!
//! Points and spans are those of the segment files: an index is a slot, and a key is a position.

mod error;
mod history;
mod outcomes;
mod point;
mod receipt;
mod recover;
mod remains;
mod spans;
mod state;
mod storage;

pub use error::Error;
pub use history::{Filler, HistoryFiles, HistoryReader, Read, Scrubber};
pub use outcomes::{Completeness, Export, ExportHeader, GapRepair, Import, Lookup, Outcomes, Page};
pub use point::{FOUNDING, span_of};
pub use recover::{Opened, Reincarnation};
pub use remains::Remains;
pub use spans::Spans;
pub use state::stored_generation;
pub use storage::{Options, Storage};
