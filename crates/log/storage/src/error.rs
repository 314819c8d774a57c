//! Why a folder cannot be used.

use std::io::{self, ErrorKind};

use synod_types::{ClusterId, Generation, MemberId};

/// Why a log node's folder cannot be opened or written. Each of these errors stops the log node.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Error {
    #[error("{folder} is in use by another log node; stop that one, or give this one its own folder")]
    InUse { folder: String },

    #[error("{folder} is not empty; a cluster is only ever created in empty folders")]
    NotEmpty { folder: String },

    #[error("{folder} belongs to cluster {found}, not {wanted}; correct `cluster` or `log.dir`")]
    OtherCluster { folder: String, found: ClusterId, wanted: ClusterId },

    #[error("{folder} belongs to member {found}, not {wanted}; correct `member` or `log.dir`, or empty it")]
    OtherMember { folder: String, found: MemberId, wanted: MemberId },

    #[error(
        "{folder} holds a log of generation {found}, and a forced recovery has founded generation {wanted} without it. It \
         may have the only copy of lost commits: move it and the store's folder elsewhere, and start with empty ones"
    )]
    EarlierGeneration { folder: String, found: Generation, wanted: Generation },

    #[error("the disk is full ({0}); free some space and start this log node again")]
    Full(io::Error),

    #[error("{0}")]
    Version(io::Error),

    #[error("the disk failed ({0}); repair or replace it and start this log node again")]
    Disk(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => Self::Full(error),
            ErrorKind::Unsupported => Self::Version(error),
            _ => Self::Disk(error),
        }
    }
}
