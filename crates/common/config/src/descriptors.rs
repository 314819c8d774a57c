//! How a store shares out its file descriptors.
//!
//! A store that cannot open a file has to stop. So every kind of socket that a client can make it
//! hold has a bound, and the bounds together leave the engine and the cluster's own links their part.

use rustix::process::{Resource, getrlimit};

/// The most files that the engine keeps open, which is enough for 4 TB. It reopens the others as they are needed.
const ENGINE_FILES: usize = 32_768;

/// The descriptors kept for the binlog, the scrubber, checkpoints, metrics, and the ports that the cluster
/// uses.
const OTHER_FILES: usize = 1024;

/// The most descriptors that each part of a store may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descriptors {
    /// The engine's files.
    pub engine: usize,
    /// Clients that have not logged in yet.
    pub logins: usize,
    /// Clients that have logged in.
    pub sessions: usize,
    /// Connections that are over, but stay open until their clients have read the last answers.
    pub closing: usize,
}

impl Descriptors {
    /// The shares under this process's limit on open files.
    pub fn of_this_process() -> Self {
        let limit = getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok());
        Self::under(limit.unwrap_or(usize::MAX))
    }

    /// The shares of `limit` descriptors.
    pub fn under(limit: usize) -> Self {
        let engine = ENGINE_FILES.min(limit / 4);
        let clients = limit - engine - OTHER_FILES.min(limit / 2);
        let (logins, closing) = (clients.div_ceil(8), clients.div_ceil(16));
        Self { engine, logins, closing, sessions: clients.saturating_sub(logins + closing) }
    }
}
