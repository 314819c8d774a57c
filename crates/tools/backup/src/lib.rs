//! Backups and point-in-time restore, for any engine.
//!
//! An *archive* is a [`Place`] that holds one history of one cluster: *backups*, which are an engine's
//! checkpoints, and *segments* of the chosen log. A position can be restored if there is a backup at or before it,
//! and the log from there to it has no gap.
//!
//! ```text
//! catalog, catalog-copy    which backups and which stretches of the log it holds
//! backups/NAME/manifest    the checkpoint's files
//! backups/NAME/00000000    their bytes, end to end, in pieces of one size
//! log/...                  segments, whose names say what is in them
//! .reserve                 in a folder: room that `prune` frees if the disk is full
//! ```
//!
//! Three rules make it safe to kill any command at any point, and to run several at once:
//!
//! - Every file is written whole or not at all, and carries a checksum that also covers its name and its cluster.
//! - Only the catalog ever changes, by compare-and-swap. It counts a file only after that is durable, and stops
//!   counting it before it is deleted. So a file that it counts and that cannot be read is damage.
//! - Segments are chained by the log's running checksum, and the engine checks that they continue its rows.
//!
//! The catalog is kept twice, so the loss of any one file costs only the points that need that file's rows or log.
//!
//! [`create`] and [`follow`] write an archive. An [`Inventory`] reads one, to look for lost files or to
//! [plan](Inventory::plan) a restore. This crate knows no engine, so it is for its caller to apply the log, and to say
//! what is restorable.
//! Nothing is encrypted, and the checksums do not stop a forger: that is for the place's own access control.

#![forbid(unsafe_code)]

mod archive;
mod catalog;
mod cluster;
mod confirm;
mod copies;
mod coverage;
mod create;
mod error;
mod follow;
mod inventory;
mod meter;
mod pieces;
mod place;
mod prune;
mod restore;
mod segment;
mod standing;
#[cfg(test)]
mod tests;
mod uncounted;
mod verify;

pub use archive::Archive;
pub use catalog::{Backup, Catalog, Stretch};
pub use cluster::{release, tell_of_voids};
pub use coverage::Coverage;
pub use create::create;
pub use error::{Error, Result};
pub use follow::follow;
pub use inventory::{Inventory, Point};
pub use place::Place;
pub use prune::{Keep, Proof, Pruned, prune};
pub use restore::RestorePlan;
pub use standing::{Milestone, Standing};
