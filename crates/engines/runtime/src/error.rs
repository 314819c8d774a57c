//! Why a store process cannot start, or cannot go on.

use std::io;
use std::path::PathBuf;

use synod_types::ClusterId;

use crate::Fault;

/// A failure that only an operator can repair. Whatever can be repaired from a peer is not an error.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A second process on the same folder.
    #[error("{} is in use by another process; stop that one first", .0.display())]
    InUse(PathBuf),
    /// The folder was made for another cluster.
    #[error(
        "{} belongs to cluster {found}, not to {expected}; correct `store.dir`, or move the folder \
         away to have this store rebuilt from its peers",
        folder.display()
    )]
    Foreign {
        /// The store's folder.
        folder: PathBuf,
        /// The cluster that the folder names.
        found: ClusterId,
        /// The cluster that the configuration names.
        expected: ClusterId,
    },
    /// A write or an fsync failed.
    #[error(
        "the store's disk failed: {0}. Stopping, since only a restart can tell what it holds. Free \
         some space or repair the disk, then start the store again: it catches up by itself"
    )]
    Disk(String),
    /// The files are of a format that this build does not know.
    #[error("{0}; run the version of Synod that wrote it, or a later one")]
    Incompatible(String),
    /// A port, a certificate or a thread could not be set up; the text says how to fix it.
    #[error("{0}")]
    Setup(String),
    /// The engine or the runtime panicked, in a process that does not abort at that.
    #[error("the store met a bug, which an earlier message describes; start it again")]
    Panicked,
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::Unsupported => Self::Incompatible(error.to_string()),
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl From<synod_net::Error> for Error {
    fn from(error: synod_net::Error) -> Self {
        Self::Setup(error.to_string())
    }
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Incompatible(why) => Self::Incompatible(why),
            Fault::Restart(why) | Fault::Stalled { why, .. } | Fault::Refused(why) => Self::Setup(why),
            Fault::Full(why) | Fault::Disk(why) => Self::Disk(why),
            Fault::Corrupt(_) | Fault::Diverged(_) | Fault::Mismatch { .. } => Self::Disk(fault.to_string()),
        }
    }
}

/// Runs disk work where it holds up no task. A panic in it is passed on.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task next.
        Err(_) => std::future::pending().await,
    }
}
