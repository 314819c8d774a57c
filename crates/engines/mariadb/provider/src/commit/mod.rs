//! The primary's commit path: from a write set to a position in the log, and from there into InnoDB.

pub mod cascade_conflicts;
pub mod cascade_values;
pub mod committer;
pub mod conflicts;
pub mod fulltext_turns;
pub mod ids;
pub mod key_graph;
pub mod order;
pub mod permits;
pub mod sequencer;
pub mod sequences;
pub mod victims;
pub mod write_sets;
