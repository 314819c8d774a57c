//! Starts local clusters of real processes, and does harm to them. The cluster tests and `synod-faults` both use it.
//!
//! It links none of Synod's code. It knows only the `synod` binary, the folder that `synod up` makes, and the ports.
//! Every call blocks.
//!
//! - A [`Setup`] has `synod up` lay a cluster out on a [`PortBlock`], perhaps in a temporary [`Home`].
//! - [`Processes`] starts, signals and kills the processes of such a [`Folder`]. One that dies stays dead.
//! - [`network`] cuts links, and [`files`] and [`disk`] spoil what is stored.
//! - A [`Cluster`] puts all of that together for long runs. Its [`Supervisor`] restarts processes and judges each
//!   exit, and its faults can overlap.

mod cluster;
pub mod command;
mod cores;
pub mod disk;
mod engine;
pub mod files;
mod folder;
mod home;
pub mod network;
mod offspring;
mod ports;
mod process;
mod processes;
mod setup;
mod shim;
mod supervisor;
pub mod target;

pub use self::cluster::{Cluster, Rig, Undo, enter_namespaces};
pub use self::command::wait_until;
pub use self::engine::Engine;
pub use self::folder::Folder;
pub use self::home::Home;
pub use self::ports::{PortBlock, Ports};
pub use self::process::Process;
pub use self::processes::Processes;
pub use self::setup::Setup;
pub use self::shim::{Knob, Shim};
pub use self::supervisor::{Check, Supervisor, Verdicts};

/// A member's number, from 1.
pub type Member = u8;
/// A transaction's dense index in the log.
pub type Position = u64;

/// Every number that a member can have.
pub const MEMBER_NUMBERS: std::ops::RangeInclusive<Member> = 1..=9;
