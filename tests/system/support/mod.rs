//! Clusters of real processes for tests, each in its own folder and on its own ports.
//!
//! ```ignore
//! let cluster = Cluster::start().await;
//! let payments = cluster.pay().await;
//! cluster.kill(store(cluster.primary().await));
//! payments.wait_for_more(100).await;
//! payments.finish().await.check(&cluster).await;
//! ```
//!
//! `synod-cluster` starts and harms the processes. This adds what needs Synod's own types, and waits that let the
//! test's other tasks run.
//!
//! Every wait has a generous limit and then panics. Dropping a cluster kills its processes and, if
//! the test failed, prints the end of their messages. `SYNOD_TEST_KEEP=1` keeps its folder.

mod bridge;
mod cluster;
mod engines;
mod force;
mod inspect;
mod ordinary;
mod payments;
mod thin_link;

use std::process::Stdio;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub use synod::layout::Process;
pub use synod::remote::{ClusterReport, Health, Role};
pub use synod_cluster::files::{bytes_in, contents, copy_folder, delete, files_in, flip_a_bit, truncate};
pub use synod_cluster::network::Link;
pub use synod_cluster::{Home, PortBlock};
use synod_types::MemberId;
use tokio::runtime::{Builder, Runtime};

pub use self::cluster::{Cluster, Setup};
pub use self::engines::Engine;
pub(crate) use self::engines::for_each_engine;
pub use self::inspect::http_get;
pub use self::ordinary::OrdinaryServer;
pub use self::payments::{Ledger, Payments};
pub use self::thin_link::thin_link_to;

/// The binary under test.
pub const BINARY: &str = env!("CARGO_BIN_EXE_synod");
/// The SQL user of every test cluster.
pub const USER: &str = "synod";
/// That user's password.
pub const PASSWORD: &str = "test-password";
/// The default database, which exists once a cluster has started.
pub const DATABASE: &str = "synod";
/// The limit on every wait. Tests assert no speed, so it only has to end a test that hangs.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Says why a test cannot run on this machine. In CI every test must.
pub fn skip(why: &str) {
    // `CI` keeps a skipped test from passing unseen. It is unset by default, since a developer may lack the right to
    // mount or to trace. Set it where all must run, as .ci/run does. The gain was not measured, and no journal entry
    // covers it.
    assert!(std::env::var_os("CI").is_none(), "this test cannot run: {why}");
    eprintln!("skipped: {why}");
}

/// Runs payments, so that they go on while a test's own thread is blocked.
static BACKGROUND: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap());

/// A member's log node.
pub fn log(member: u8) -> Process {
    Process::Log(MemberId::new(member))
}

/// A member's store.
pub fn store(member: u8) -> Process {
    Process::Store(MemberId::new(member))
}

/// Tries `attempt` until it gives something.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Ok(Some(found)) = tokio::time::timeout_at(deadline.into(), attempt()).await {
            return found;
        }
        assert!(Instant::now() < deadline, "waited {PATIENCE:?} in vain for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Waits until `condition` holds.
pub async fn wait_until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    eventually(what, async || condition().await.then_some(())).await;
}

/// How a command ended.
#[derive(Debug)]
pub struct Run {
    /// Its exit status, unless a signal ended it.
    pub code: Option<i32>,
    /// What it printed.
    pub stdout: String,
    /// What it complained of.
    pub stderr: String,
}

impl Run {
    /// What it printed, provided that it succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, Some(0), "{}{}", self.stdout, self.stderr);
        self.stdout
    }

    /// Asserts that it ended with `code` and complained in those words.
    #[track_caller]
    pub fn fails(self, code: i32, complaint: &str) -> Self {
        assert!(
            self.code == Some(code) && self.stderr.contains(complaint),
            "wanted `{complaint}`: {self:#?}"
        );
        self
    }
}

/// Runs any program to its end.
pub async fn run(program: &str, args: &[&str]) -> Run {
    let mut command = tokio::process::Command::new(program);
    let ended = tokio::time::timeout(
        2 * PATIENCE,
        command.args(args).stdin(Stdio::null()).kill_on_drop(true).output(),
    );
    let output = ended.await.unwrap_or_else(|_| panic!("{program} {args:?} hangs"));
    let output = output.unwrap_or_else(|error| panic!("cannot run {program} ({error}): try `make test`"));
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into());
    Run { code: output.status.code(), stdout, stderr }
}

/// Runs `synod` with the words of `line` as its arguments.
pub async fn synod(line: &str) -> Run {
    run(BINARY, &line.split_whitespace().collect::<Vec<_>>()).await
}

/// Lets the tests have as many descriptors as the system allows, and returns how many that is, if it is bounded.
pub fn raise_file_limit() -> Option<u64> {
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    limit.maximum
}
