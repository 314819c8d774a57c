//! The configured users, their logins, and the statements about accounts.

pub mod configured;
pub mod default_roles;
pub mod logins;
pub mod roster;
pub mod senders;
pub mod users;
