//! The ways in which the server enters this library: as a provider, as an audit plugin, and by SQL functions.

pub(crate) mod aggregate;
pub(crate) mod audit_plugin;
pub(crate) mod entry;
pub(crate) mod function;
pub(crate) mod install;
pub(crate) mod stand_ins;
pub(crate) mod text;
