//! Rows that belong to no running cluster yet: those that are being restored, and those of a server that is being adopted.

pub mod adoption;
pub mod restore;
mod standby;
