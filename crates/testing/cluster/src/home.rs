//! A temporary folder and ports for one test.

use std::fmt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::{PortBlock, Processes};

/// How far below a home a cluster's folder may be.
const DEPTH: u32 = 2;
/// How much of each process's messages a failed test shows.
const LAST_LINES: usize = 60;

/// An empty folder. Dropping it kills every cluster inside and, if the test failed, prints the end of their messages.
/// `SYNOD_TEST_KEEP=1` keeps the files.
pub struct Home {
    folder: TempDir,
    block: PortBlock,
}

impl Home {
    /// With ports for that many clusters.
    pub fn new(clusters: u16) -> Self {
        let mut folder = TempDir::with_prefix("synod-test-").expect("a temporary folder can be made");
        // `SYNOD_TEST_KEEP` keeps the files, which show why a test failed. They go by default, since they would fill
        // the disk: keep them for one test at a time. The gain was not measured. See journal/defaults.md.
        folder.disable_cleanup(std::env::var_os("SYNOD_TEST_KEEP").is_some());
        Self { folder, block: PortBlock::claim(clusters) }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// The first of its ports.
    pub fn port(&self) -> u16 {
        self.block.ports.0
    }
}

impl fmt::Display for Home {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path().display().fmt(f)
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        for dir in folders_in(self.path(), DEPTH) {
            // Nothing is started, so the binary does not matter.
            let cluster = Processes::adopt("synod", dir);
            for process in cluster.kill_all().into_iter().filter(|_| std::thread::panicking()) {
                let output = cluster.output(process);
                let lines: Vec<&str> = output.lines().collect();
                let end = lines[lines.len().saturating_sub(LAST_LINES)..].join("\n");
                eprintln!("---- {} ----\n{end}", cluster.folder.output_file(process).display());
            }
        }
    }
}

/// `path` and the folders down to `depth` below it. Links are not followed.
fn folders_in(path: &Path, depth: u32) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let inside = entries.filter(|entry| depth > 0 && entry.file_type().is_ok_and(|kind| kind.is_dir()));
    inside.flat_map(|entry| folders_in(&entry.path(), depth - 1)).chain([path.into()]).collect()
}
