//! End-to-end tests: real processes, real sockets, real disks.
//!
//! One binary, so that it links once, with a module for each topic. [`support`] starts the clusters.
//! To run one topic: `cargo test --release -p synod --test cluster commands::`.

pub mod support;

mod access;
mod addresses;
mod advice;
mod alarms;
mod audit;
mod backup;
mod catch_up;
mod clients;
mod clocks;
mod command_bytes;
mod commands;
mod compare;
mod copies;
mod dashboard;
mod failover;
mod filling_disks;
mod fleet;
mod force;
mod forgotten_epochs;
mod given_up_rows;
mod large_transactions;
mod limits;
mod log;
mod log_disk;
mod mariadb;
mod membership;
mod monitoring;
mod old_disks;
mod old_voters;
mod older_folders;
mod outages;
mod package;
mod protocol;
mod reads;
mod rebuild;
mod routing;
mod runbook;
mod sql;
mod store_disk;
mod switchover;
mod tailing;
mod trimming;
mod verify;
mod witnesses;
