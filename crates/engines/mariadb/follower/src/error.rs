//! What can go wrong, and whether it is worth another try.

use std::io;

use synod_mariadb_audit::QueryError;

use crate::Place;

pub(crate) const NO_ANSWER: u32 = 0;
pub(crate) const TOO_LARGE: u32 = 1041;
pub(crate) const ACCESS_DENIED: u32 = 1045;
pub(crate) const NO_SUCH_COLUMN: u32 = 1054;
pub(crate) const NO_SUCH_SESSION: u32 = 1094;
pub(crate) const NO_SUCH_TABLE: u32 = 1146;
pub(crate) const UNKNOWN_OUTCOME: u32 = 1180;
pub(crate) const ROLLED_BACK: u32 = 1213;
pub(crate) const NO_SUCH_ROUTINE_GRANT: u32 = 1403;

/// The errors of a failover, a restart, a lock that somebody holds, or a snapshot that is older than its table.
const PASSING: [u32; 11] =
    [NO_ANSWER, 1040, 1047, 1053, UNKNOWN_OUTCOME, 1205, ROLLED_BACK, 1290, 1317, 1412, 1927];

/// Why following or a cut-over has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// There is nothing to do.
    #[error("the cluster follows no server: it has been cut over, or was not laid out with --follow")]
    NotFollowing,
    /// One transaction of the old server's cannot be applied. All before it have been.
    #[error(
        "the old server's transaction at {place} cannot be followed: {why}. The old server is untouched. Adopt a newer \
         backup, or make that change by hand and run `synod follow` with `--skip {place}`"
    )]
    Stuck {
        /// Where it begins.
        place: Place,
        /// What is wrong with it.
        why: String,
    },
    /// The operator has to change something first.
    #[error("{0}")]
    Refused(String),
    /// Something has got in the way for now.
    #[error("{0}")]
    Interrupted(String),
    /// A request has failed.
    #[error(transparent)]
    Query(#[from] QueryError),
}

impl Error {
    pub(crate) fn code(&self) -> Option<u32> {
        match self {
            Self::Query(error) => Some(error.code),
            _ => None,
        }
    }

    pub(crate) fn is_passing(&self) -> bool {
        matches!(self, Self::Interrupted(_)) || self.code().is_some_and(|code| PASSING.contains(&code))
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        error.downcast().map_or_else(|other: io::Error| Self::Refused(other.to_string()), Self::Query)
    }
}
