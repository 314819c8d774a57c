//! Finding damage to the server's files, so that the member is rebuilt.
//!
//! The server checks each page that it reads, and `scrub` checks them all. Both also hold it against the notes of what was last
//! written, which show what no checksum does: a page that is old or blank, and a file that is short. `census` looks after those.
//! `small_files` checks what has no pages.

pub mod census;
mod checksum;
pub mod scrub;
pub mod small_files;

pub use self::checksum::{Checksums, is_right as has_right_checksum};
