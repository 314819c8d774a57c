//! Why the server's programs or files cannot be used.

use std::io::{self, ErrorKind};

use synod_runtime::Fault;

/// A failure to set up or start a server.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Something about the machine or the configuration, which only an operator can change. The data is left as it is.
    #[error("{0}")]
    Refused(String),
    /// The files are damaged.
    #[error("{0}")]
    Damaged(String),
    /// The files or the log are in a format that this build does not know.
    #[error("{0}")]
    TooNew(String),
    /// A file could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<rustix::io::Errno> for Error {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}

impl From<postgres::Error> for Error {
    fn from(error: postgres::Error) -> Self {
        Self::Refused(std::error::Error::source(&error).unwrap_or(&error).to_string())
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(why) => Self::Refused(why),
            Error::Damaged(why) => Self::Corrupt(why),
            Error::TooNew(why) => Self::Incompatible(why),
            Error::Io(ref cause) => match cause.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full(error.to_string()),
                _ => Self::Disk(error.to_string()),
            },
        }
    }
}
