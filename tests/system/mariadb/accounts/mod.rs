//! Users and their privileges.

pub mod configured_users;
pub mod rights;
mod users;
