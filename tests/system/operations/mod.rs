//! The commands and the procedures with which a cluster is run.

mod addresses;
mod advice;
mod alarms;
pub mod backup;
mod commands;
mod dashboard;
mod failed_starts;
mod fleet;
mod force;
mod load_shapes;
mod member_kinds;
mod membership;
mod monitoring;
mod name_servers;
mod outages;
mod package;
mod reader;
mod routing;
pub mod runbook;
mod switchover;
mod tailing;
mod unreached;
mod verify;
