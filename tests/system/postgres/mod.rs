//! The PostgreSQL engine, through a stock driver.

mod adoption;
mod backups;
mod comparison;
mod damage;
mod databases;
mod escapes;
mod exits;
mod failover;
mod forks;
mod full_disk;
mod functions;
mod gate;
mod large_records;
mod member_kinds;
mod operations;
mod payments;
mod readers;
mod refusals;
mod snapshots;
pub mod support;
mod turns;
mod upgrades;
