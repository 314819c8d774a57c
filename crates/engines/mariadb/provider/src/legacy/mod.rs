//! What only old tables and old logs need.

pub mod children;
pub mod doubtful;
pub mod inherited;
pub mod local_grants;
pub mod replay_accounts;
