//! What reaches the log from a transaction, and what InnoDB commits.

mod cascades;
mod commits;
mod cursor_loops;
mod denials;
mod dropped_errors;
mod escapes;
mod failing_disks;
mod footprints;
mod fulltext_turns;
mod generated;
mod history;
mod sequences;
mod traps;
pub mod write_sets;
