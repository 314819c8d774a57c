//! What the library inside a PostgreSQL server and the store process beside it both know.
//!
//! - [`Memory`] is shared by the store and all processes of one run of the server. Everything on the path of a commit
//!   goes through it.
//! - A [`Call`] is a rarer question that a session asks the store over a socket.
//! - [`Inheritance`] tells the library where to find both.
//! - A router finds the primary with the [`probe`].
//! - An [`IdNote`] is the one record that the library adds to the WAL.
//! - The [`page_notes`] say what this member last wrote to each page.
//!
//! Only the notes are stored. For the rest, the library refuses a store of another [`PROTOCOL`].

#![deny(unsafe_code)]

mod bell;
mod call;
mod inheritance;
mod keeper;
mod lsn;
mod lsn_bells;
#[allow(unsafe_code)]
mod mapping;
mod memory;
mod note;
pub mod own_session;
pub mod page_notes;
pub mod probe;
mod recent_commits;
mod slot;
mod slot_set;
mod turns;

pub use bell::Bell;
pub use call::{Answer, Call};
pub use inheritance::Inheritance;
pub use keeper::Keeper;
pub use lsn::{Lsn, PAGE_BYTES, SEGMENT_BYTES, SharedLsn};
pub use lsn_bells::LsnBells;
pub use mapping::{HUGE_PAGE_BYTES, Mapping, place_for_huge_pages};
pub use memory::{Door, Memory};
pub use note::IdNote;
pub use recent_commits::{NoExtent, RecentCommits};
pub use slot::{Fencing, Slot};
pub use slot_set::SlotSet;
pub use turns::Turns;

/// The superuser as which the store logs in. It has no password, and so works only on the socket in the run folder.
pub const STORE_ROLE: &str = "synod_store";

/// Raise this with any change to [`Memory`], [`Call`] or [`Inheritance`].
pub const PROTOCOL: u32 = 7;
