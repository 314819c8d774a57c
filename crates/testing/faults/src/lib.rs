//! Checks Synod's promises from the outside, on real processes, while they fail.
//!
//! This crate was written from the documents alone. It links none of Synod's code, and speaks SQL through another
//! project's client, so a misunderstanding in the system is not repeated here.
//!
//! - [`workload`] is the clients, which record a [`history`] of a cluster;
//! - [`synod_cluster`] is a local cluster and the ways to hurt it, used by a seeded [`schedule`] or a named [`scenario`];
//! - [`check`] judges the history against each [`promise`], and [`report`] writes the verdicts and a plot;
//! - a [`trial`] does all that once, and a [`soak`] for many seeds;
//! - [`stories`] are faults with one known right answer, and need no checker;
//! - [`fuzz`] sends random SQL, and has checks of its own;
//! - [`dialect`] has all that differs between the engines.

pub mod check;
pub mod dialect;
pub mod fuzz;
pub mod history;
pub mod promise;
pub mod rebuilds;
pub mod recorder;
pub mod report;
pub mod scenario;
pub mod schedule;
pub mod soak;
pub mod stories;
pub mod trial;
pub mod witness;
pub mod workload;
