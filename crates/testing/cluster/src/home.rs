//! A temporary folder and ports for one test.

use std::fmt;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use tempfile::TempDir;

use crate::{PortBlock, Processes};

/// How far below a home a cluster's folder may be.
const DEPTH: u32 = 2;
/// How much of each process's messages a failed test shows.
const LAST_LINES: usize = 60;
/// In CI, a test that keeps its home for so long hangs. Elsewhere it may have been given more seeds.
const LIFETIME: Duration = Duration::from_secs(15 * 60);

/// An empty folder. Dropping it kills every cluster inside and, if the test failed, prints the end of their messages.
/// `SYNOD_TEST_KEEP=1` keeps the files.
pub struct Home {
    folder: TempDir,
    block: PortBlock,
    _watchdog: Sender<()>,
}

impl Home {
    /// With ports for that many clusters.
    pub fn new(clusters: u16) -> Self {
        let mut folder = TempDir::with_prefix("synod-test-").expect("a temporary folder can be made");
        // `SYNOD_TEST_KEEP` keeps the files, which show why a test failed. They go by default, since they would fill
        // the disk: keep them for one test at a time. The gain was not measured. See journal/defaults.md.
        folder.disable_cleanup(std::env::var_os("SYNOD_TEST_KEEP").is_some());
        Self { _watchdog: watch(folder.path().into()), folder, block: PortBlock::claim(clusters) }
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
        let last_words = kill_clusters(self.path());
        if std::thread::panicking() {
            eprint!("{last_words}");
        }
    }
}

/// Ends all tests, and names the calling one, unless the result is dropped in time. Nothing can end one thread.
fn watch(home: PathBuf) -> Sender<()> {
    let (watchdog, dropped) = mpsc::channel();
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    std::thread::spawn(move || {
        if std::env::var_os("CI").is_some()
            && dropped.recv_timeout(LIFETIME) == Err(RecvTimeoutError::Timeout)
        {
            // The test harness would keep what a macro prints.
            let report =
                format!("{}test {test} hangs. Its files are in {}\n", kill_clusters(&home), home.display());
            drop(std::io::stderr().write_all(report.as_bytes()));
            std::process::exit(101);
        }
    });
    watchdog
}

/// Returns the end of each process's messages.
fn kill_clusters(home: &Path) -> String {
    let mut last_words = String::new();
    for dir in folders_in(home, DEPTH) {
        // Nothing is started, so the binary does not matter.
        let cluster = Processes::adopt("synod", dir);
        for process in cluster.kill_all() {
            let output = cluster.output(process);
            let lines: Vec<&str> = output.lines().collect();
            let end = lines[lines.len().saturating_sub(LAST_LINES)..].join("\n");
            last_words += &format!("---- {} ----\n{end}\n", cluster.folder.output_file(process).display());
        }
    }
    last_words
}

/// `path` and the folders down to `depth` below it. Links are not followed.
fn folders_in(path: &Path, depth: u32) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let inside = entries.filter(|entry| depth > 0 && entry.file_type().is_ok_and(|kind| kind.is_dir()));
    inside.flat_map(|entry| folders_in(&entry.path(), depth - 1)).chain([path.into()]).collect()
}
