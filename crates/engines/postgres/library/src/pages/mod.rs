//! Keeps the [notes of pages](synod_postgres_shared::page_notes), and stops a server whose files contradict them.
//!
//! The server may serve no such page. Nor may it change one, since it would log the whole page, and every member would take that.

pub mod checking;
pub mod dropping;
mod files;
pub mod noting;

use std::path::Path;

use synod_postgres_shared::PAGE_BYTES;

pub use self::files::{OpenFile, closed, is_call_of_server, opened, subject_of, with_file};

const PAGE: usize = PAGE_BYTES as usize;

/// The server works in its data directory.
fn data() -> &'static Path {
    Path::new(".")
}
