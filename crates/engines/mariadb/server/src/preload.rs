//! Has the server load Synod's library ahead of the C library, so that its renames and removals of files are durable.
//! A recovery needs that as much as a member does.

use std::env;
use std::path::Path;
use std::process::Command;

use crate::programs::LIBRARY;

const VARIABLE: &str = "LD_PRELOAD";

/// The path is relative, since the variable cannot hold one with a space or a colon. It also holds in the data
/// directory, where the server runs `addr2line` after a crash.
fn entry() -> String {
    format!("../plugins/{LIBRARY}:")
}

fn other_entries() -> String {
    env::var(VARIABLE).unwrap_or_default().replace(&entry(), "")
}

/// Adds the library for a server whose store's folder is `dir`. It comes first, so that no other can lead the redo log around its fence.
pub(crate) fn preload(server: &mut Command, dir: &Path) {
    server.current_dir(dir.join("plugins")).env(VARIABLE, entry() + &other_entries());
}

/// Leaves the library out for a program that would otherwise inherit it from the server.
pub fn stop_preloading(program: &mut Command) {
    program.env(VARIABLE, other_entries());
}
