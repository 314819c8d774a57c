//! What the primary refuses.

pub mod crashes;
mod database_names;
pub mod definitions;
mod depth;
pub mod foreign_keys;
mod hostile;
mod keyless;
mod replacements;
mod unrepeatable;
mod variables;
