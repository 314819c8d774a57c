//! What Synod guarantees, whatever fails.

pub mod access;
mod catch_up;
mod clocks;
mod compare;
mod copies;
mod failover;
pub mod filling_disks;
mod forgotten_epochs;
mod given_up_rows;
mod large_transactions;
mod late_cancels;
mod log;
mod log_disk;
mod lost_outcomes;
mod old_disks;
mod old_voters;
pub mod older_folders;
mod orderly_reboots;
mod reads;
mod rebuild;
mod store_disk;
mod trimming;
pub mod witnesses;
