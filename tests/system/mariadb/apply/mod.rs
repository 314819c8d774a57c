//! What replicas make of the log.

mod before_images;
mod failovers;
mod fulltext;
mod read_ahead;
mod regrouping;
