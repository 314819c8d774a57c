//! A log node's folder under crashes, copies and damage.

mod crashes;
mod fixture;
mod history;
mod outcomes;
mod reincarnation;
mod state;
mod support;
