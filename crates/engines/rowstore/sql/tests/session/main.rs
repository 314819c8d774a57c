//! Sessions on a real store, with a log that chooses commits only when the test lets it.

mod connecting;
mod deadlocks;
mod failures;
mod hot_rows;
mod ids;
mod interrupts;
mod like_mariadb;
mod lost_updates;
mod plans;
mod ranges;
mod rows;
mod serial_order;
mod support;
mod transactions;
mod unchosen;
