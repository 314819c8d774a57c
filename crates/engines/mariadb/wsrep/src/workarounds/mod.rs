//! Works around bugs of the stock server, which would give a wrong answer or end the process.

pub(crate) mod between;
pub(crate) mod bits;
pub(crate) mod bounds;
pub(crate) mod doubles;
pub(crate) mod equalities;
pub(crate) mod extremes;
pub(crate) mod hazards;
pub(crate) mod lookups;
pub(crate) mod plans;
pub(crate) mod ranges;
pub(crate) mod reopening;
pub(crate) mod row_types;
pub(crate) mod sequences;
pub(crate) mod skip_locked;
pub(crate) mod unsound_keys;
pub(crate) mod walks;
