//! Comparing the members, and freeing the log from sessions that hold it up.

pub mod audit;
mod events;
pub mod false_alarms;
mod holdups;
mod sums;
mod views;
