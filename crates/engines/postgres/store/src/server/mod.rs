//! Running PostgreSQL's programs.

mod account;
pub mod exit;
mod link;
mod process;
mod programs;
mod run_folder;
mod session;
pub mod tools;
pub mod trial;
mod unlogged;

pub use self::account::Account;
pub use self::link::Lock;
pub use self::process::Server;
pub use self::programs::Programs;
pub use self::run_folder::RunFolder;
pub use self::session::session_options;
