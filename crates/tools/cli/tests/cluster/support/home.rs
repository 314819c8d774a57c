//! A folder and ports for tests in which `synod up` or `synod fleet` does the setting up.

use std::fmt;
use std::path::Path;

use rustix::process::{Signal, kill_process};
use synod::layout::Folder;
use tempfile::TempDir;

use super::PortBlock;
use super::cluster::clear_memory;

/// An empty folder. Dropping it kills whatever runs from it, or from a folder directly inside.
pub struct Home {
    folder: TempDir,
    block: PortBlock,
}

impl Home {
    /// With ports for that many clusters.
    pub fn new(clusters: u16) -> Self {
        Self { folder: TempDir::with_prefix("synod-test-").unwrap(), block: PortBlock::claim(clusters) }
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
        let inside = std::fs::read_dir(self.path()).unwrap().flatten().map(|entry| entry.path());
        for folder in inside.chain([self.path().into()]).map(Folder::new) {
            for process in folder.processes() {
                while let Some(pid) = folder.pid(process) {
                    kill_process(pid, Signal::KILL).ok();
                    std::thread::sleep(std::time::Duration::from_millis(2));
                }
                if std::thread::panicking() {
                    eprintln!("---- {process} in {folder} ----\n{}", folder.last_words(process));
                }
            }
            folder.members().into_iter().for_each(|member| clear_memory(&folder, member));
        }
    }
}
