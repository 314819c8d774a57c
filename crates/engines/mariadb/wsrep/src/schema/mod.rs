//! Makes a schema change come out the same on every member, and refuses the definitions that cannot.

pub(crate) mod alarm;
pub(crate) mod build;
pub(crate) mod creations;
pub(crate) mod definition;
pub(crate) mod events;
pub(crate) mod parsing;
pub(crate) mod programs;
pub(crate) mod routine_grants;
pub(crate) mod row_log;
pub(crate) mod sequence_defaults;
pub(crate) mod stack;
pub(crate) mod table_cache;
pub(crate) mod temporary;
pub(crate) mod uncached;
