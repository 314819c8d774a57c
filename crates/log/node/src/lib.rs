//! The log node: what `synod log` runs.
//!
//! ```text
//!  peers, store, clients <--> loop thread --writes--> disk thread
//!                             (serve, node)  <-synced--   (disk)
//!                                  | facts, chosen entries
//!                                  v
//!                             caller's runtime (history, metrics)
//! ```
//!
//! One thread owns the Paxos core and every socket of the commit path. A task for each connection
//! (`serve`) calls the core directly; when none has anything left to say, the `node` polls the core
//! once and carries out its outputs. So everything that arrives together shares one disk write and
//! one message to each peer, and a commit changes threads only to be fsynced.
//!
//! Any disk error stops the node: after a failed fsync nobody knows what the file holds.

mod clocks;
mod contradicted;
mod disk;
mod failovers;
mod history;
mod links;
mod meters;
mod node;
mod process;
mod revocations;
mod serve;
mod served;

pub use process::{create, create_at, must_restart, run};
