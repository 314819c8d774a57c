//! What one client can take from the others, and what it may do to them.

mod descriptors;
mod privacy;
