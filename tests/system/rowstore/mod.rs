//! The row store's SQL, protocol and limits.

pub mod clients;
mod command_bytes;
pub mod limits;
pub mod protocol;
pub mod sql;
