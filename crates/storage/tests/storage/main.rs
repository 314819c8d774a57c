//! A log node's folder under crashes, copies and damage.

mod crashes;
mod fixture;
mod history;
mod outcomes;
mod renewal;
mod state;
mod support;
