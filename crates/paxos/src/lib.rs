//! Multi-Paxos over a gap-free log, with a leased primary and fenced appends.
//!
//! [`Core`] is one log node's share of the protocol. It has no I/O, clock or threads: messages,
//! time and disk completions come in as arguments, and sends and writes come out as [`Output`]
//! values. The server, the simulator and the model checker all drive this same code.
//!
//! # The protocol
//!
//! 1. A node whose store is ready *probes*, which changes nothing. Nodes that are loyal to a live
//!    primary keep silent (`election`, `loyalty`).
//! 2. It *prepares* an epoch. Promises describe a log and carry no entries. The candidate *adopts*
//!    the highest log, fetching what it lacks (`election::adoption`).
//! 3. It *opens* the epoch with an epoch record. Only when that is chosen do inherited entries
//!    count as chosen, and is its store granted the lease (`leader`).
//! 4. The store *appends* batches (`leader::append`), which are pipelined to the followers
//!    (`leader::replication`, `follower`) and acknowledged after fsync (`disk`).
//!
//! Beside that run strong reads (`confirm`), member changes (`leader::membership`) and two
//! defences against a disk that has gone back in time (`witness`, `election::survey`).
//!
//! # What it assumes
//!
//! Messages may be lost, duplicated, delayed and reordered, but not forged. The disk keeps the
//! contract of [`synod_types::Write`]. Time decides only when things are tried: no answer is
//! wrong because a clock is.
//!
//! # What it leaves out
//!
//! The core never reads the disk. It holds every unchosen entry and a window of chosen ones; a
//! follower behind that window skips ahead to a base. Filling the hole that this leaves, trimming
//! and remembering outcomes concern only chosen entries, so they need no consensus and live
//! outside. The core only decides how far trimming may go, and lets no change of voters leave too few
//! copies of the data (`leader::copies`).

mod config;
mod confirm;
mod disk;
mod driver;
mod election;
mod follower;
mod leader;
mod log;
mod loyalty;
mod message;
mod output;
mod plausibility;
mod quorum;
mod retention;
mod status;
mod store;
mod witness;

pub use config::{Config, Time};
pub use confirm::Ticket;
pub use disk::WriteId;
pub use driver::Core;
pub use leader::{Change, ChangeRefused};
pub use message::{Accept, Ack, Beat, Envelope, Fork, Held, LeaseState, Message, Piece, Summary};
pub use output::{Event, Halt, Output, Reason};
pub use retention::{Coverage, Retention};
pub use status::{PeerStatus, Role, Status};
pub use store::{StoreProgress, StoreReport};
