//! A store's life beside its log node.
//!
//! ```text
//!             rejoin, catch up            grant, apply up to it
//! Recovering ------------------> Replica -----------------------> Primary
//!     ^  ^                          |                                |
//!     |  +---- behind or damaged ---+                                |
//!     +------------- lease ended, switchover, log node lost ---------+
//! ```
//!
//! - A store serves nothing until it has discarded its unagreed transactions and applied up to a
//!   confirmed position, so the positions that it reports never go backward, whatever its disk lost.
//! - Only chosen transactions reach the rows: they come from the log, or from a peer's checkpoint.
//! - A session holds a [`Admission`], which belongs to one state in one role and ends with it.
//!
//! [`Replica`] is the handle for the layers above. `supervisor` is the role machine, `port` is what peers
//! and operators call, and [`verify()`] compares the rows of all stores.

mod binlog;
mod checkpoint;
mod engine;
mod error;
mod folder;
mod handle;
mod metrics;
mod port;
mod pressure;
mod process;
mod progress;
mod row_store;
mod scrub;
mod snapshot;
#[cfg(feature = "solo")]
mod solo;
mod state;
mod supervisor;
mod verify;

pub use engine::{Binlog, Closed, Engine, Fault, NoBinlog, Term};
pub use error::Error;
pub use handle::{PrimaryAddress, Recovering, Runtime, WaitError};
pub use port::admin;
pub use pressure::Throttling;
pub use progress::Progress;
pub use row_store::RowStore;
pub use state::Role;
pub use verify::{Comparison, Difference, VerifyError, verify};
pub use verify::{RangeDigest, RowRange, Sample, Snapshot, TableList};

/// A running row store.
pub type Replica = Runtime<RowStore>;

/// A session's permission to use the row store in one role.
pub type Admission = state::Admission<RowStore>;
