//! Starts local clusters of real processes, and does harm to them.
//!
//! It links none of Synod's code. It knows only the `synod` binary, the folder that `synod up` makes, and the ports.

mod cluster;
pub mod command;
pub mod disk;
pub mod network;
mod process;
mod relay;
mod shim;
pub mod target;

pub use self::cluster::{Cluster, Rig, Undo, enter_namespaces};
pub use self::command::wait_until;
pub use self::process::{Check, Process, Supervisor, Verdicts};
pub use self::shim::Knob;

/// A member's number, from 1.
pub type Member = u8;
/// A transaction's dense index in the log.
pub type Position = u64;
