//! Ways of looking for a schedule that breaks the Paxos core.
//!
//! The [`simulation`] runs the real core on the real segment files for thousands of steps, under a
//! mix of faults drawn from a seed. The [`model`] checker tries every order of a few dozen steps.
//! A [`script`] spells out one schedule, message by message. One [`Oracle`] judges all three.

mod ideal_disk;
pub mod model;
mod oracle;
pub mod script;
pub mod simulation;

pub use oracle::{Oracle, Verdict};
