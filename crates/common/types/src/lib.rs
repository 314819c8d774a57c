//! The vocabulary that every part of Synod shares.
//!
//! A transaction is *sequenced* when the primary gives it a [`Position`], *accepted* when one log
//! node has fsynced it, *chosen* when a majority has, and *applied* when a store shows it.
//!
//! The log is a gap-free run of [`Entry`] values, one to a [`Slot`]. Most hold a [`Batch`] of
//! transactions; the others open an [`Epoch`] or change the [`Membership`]. A [`Base`] sums up a
//! chosen prefix, so that the entries themselves can be trimmed.
//!
//! These types are stored and sent as they are laid out here. [`codec`] says how one can gain a field.

mod access;
mod archive;
mod base;
mod batch;
pub mod codec;
mod entry;
mod force;
mod generation;
mod hearsay;
mod holdings;
mod ids;
mod level;
mod membership;
mod numbering;
mod outcome;
pub mod planted;
mod readiness;
mod ruling;
mod space;
mod state;
mod symptom;
mod throttle;
mod timestamp;

pub use access::{Identity, Revocations, Serial};
pub use archive::ArchiveState;
pub use base::{Base, Closing, EpochStart};
pub use batch::{Batch, BatchBuilder, MAX_BATCH_BYTES, MAX_TXN_BYTES, MalformedBatch, Tip, Txn};
pub use entry::{Entry, Record};
pub use force::{ForceRefused, Recovery, StoreState, Survivor};
pub use generation::Generation;
pub use hearsay::Hearsay;
pub use holdings::{HistoryStatus, Holdings};
pub use ids::{BadId, Checksum, ClusterId, Epoch, Incarnation, MemberId, NodeId, Position, Slot, TxnId};
pub use level::{Build, Level};
pub use membership::{Addresses, Candidacy, Member, MemberKind, Membership, Preference};
pub use numbering::Numbering;
pub use outcome::{Outcome, TurnedAway};
pub use readiness::{Pace, Readiness};
pub use ruling::{Ruling, Rulings, Void, Voids};
pub use space::{DiskSpace, Headroom};
pub use state::{Durable, Mark, OrderlyStop, Recovered, Token, Witness, Write};
pub use symptom::Symptom;
pub use throttle::{NotAdmitted, Throttle};
pub use timestamp::{CommitClock, Timestamp};
