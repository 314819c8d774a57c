//! What a query sees.

mod freshness;
mod numbers;
mod plans;
mod snapshots;
