//! Finding damage to the server's files, so that the member is rebuilt.
//!
//! The server checks each page that it reads, and `scrub` checks them all. `census` covers what no checksum does: files
//! that are missing or short, pages that have become blank, and the record of which transactions have committed. A page that is
//! out of date passes both, and only the comparison with other members finds it.

mod census;
mod checksum;
pub mod scrub;

pub use self::census::Census;
pub use self::checksum::{Checksums, is_right as has_right_checksum};
