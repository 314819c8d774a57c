//! Starting, stopping, copying and adopting a server.

mod adoption;
mod commands;
mod copied_files;
pub mod copies;
mod following;
mod readiness;
mod scratch_files;
mod settings;
mod stops;
