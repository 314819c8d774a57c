//! Two ways of looking for a schedule that breaks the Paxos core.
//!
//! The [`simulation`] runs the real core on the real segment files for thousands of steps, under a
//! mix of faults drawn from a seed. The [`model`] checker tries every order of a few dozen steps.
//! One [`Oracle`] judges both.

pub mod model;
mod oracle;
pub mod simulation;

pub use oracle::{Oracle, Verdict};
