//! End-to-end tests: real processes, real sockets, real disks.
//!
//! One binary, so that it links once, with a module for each topic. [`support`] starts the clusters.
//! To run one topic: `cargo test --release -p synod --test system operations::commands::`.

pub mod support;

mod mariadb;
mod operations;
mod postgres;
mod promises;
mod rowstore;
