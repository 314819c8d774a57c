//! What a query sees.

mod freshness;
mod plans;
mod snapshots;
