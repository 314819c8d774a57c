//! Why a session ends, and what the reader is told.

use std::io;

use synod_mysql_protocol::{Malformed, ServerError, TooLarge};
use synod_types::Position;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The reader or the primary has gone, or makes no sense. There is nothing to tell.
    #[error(transparent)]
    Connection(#[from] io::Error),
    /// The primary's own answer.
    #[error(transparent)]
    Primary(#[from] ServerError),
    #[error("The cluster has no {0} that this binlog server can reach; retry, and see `synod status`")]
    Unavailable(&'static str),
    #[error("Too many connections; close some, or raise the binlog server's max_connections")]
    Full,
    #[error("Another reader with the same server_id has connected; give each an ID of its own")]
    Displaced,
    #[error(
        "Access denied; you need the REPLICATION SLAVE privilege, or `binlog = true` in your [[users]] entry"
    )]
    Denied,
    #[error("A statement has changed the rights of this reader's account; connect again")]
    Revoked,
    #[error("The binlog server does not support {0}")]
    Unsupported(&'static str),
    #[error(
        "The binlog server cannot give {0} in this statement; use SELECT @@gtid_binlog_pos or SHOW MASTER STATUS"
    )]
    Spelling(&'static str),
    #[error(transparent)]
    Stranded(#[from] Stranded),
}

/// Why a stream cannot go on from the reader's position. Trying again does not help.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stranded {
    #[error("`{0}` is not a binlog position of this cluster")]
    Foreign(String),
    #[error(
        "This server has been reopened since its cut-over, so the cluster's rows would overwrite its own. Run RESET SLAVE ALL"
    )]
    Reopened,
    #[error("Transaction {wanted} is beyond the end of the log, which is {head}")]
    Ahead { wanted: Position, head: Position },
    #[error(
        "Your transaction {0} is not the log's: a forced recovery gave it up. Start over from a new snapshot"
    )]
    GivenUp(Position),
    #[error(
        "Transaction {void} has been voided, and you may have applied it. Start over from a snapshot that lies beyond \
         transaction {head}"
    )]
    Voided { void: Position, head: Position },
    #[error(
        "The result of the schema change at position {0} has been voided. Start over from a new snapshot"
    )]
    VoidResult(Position),
    #[error(
        "Transaction {wanted} has been trimmed: the log starts at {first}. Start over from a new snapshot"
    )]
    Trimmed { wanted: Position, first: Position },
    #[error(
        "Offset {0} is not the end of an event, or lies inside a large transaction. Start from the end of the last \
         whole transaction, or use GTIDs"
    )]
    Inside(u64),
    #[error(
        "The next transaction has more events than offsets, so a reader by offset could miss rows. Go on by GTID from `{0}`, \
         or start over from a new snapshot"
    )]
    Crowded(String),
    #[error(
        "The next transaction is too large for `mariadb-binlog` to find an offset in or after it. Go on with \
         `--start-position={0}`, and give any --stop-position as a GTID too"
    )]
    Uncountable(String),
    #[error("That file's name has a mark, which only a replica understands. Go on from `{file}:{offset}`")]
    Marked { file: String, offset: u64 },
    #[error("Binlog files have new names, which sort below yours. Go on from {file} at offset {offset}")]
    Renamed { file: String, offset: u64 },
    #[error("The transaction at position {0} is not one that this build can read as MariaDB's")]
    Unreadable(Position),
    #[error("Events have checksums here: run `SET @master_binlog_checksum = @@global.binlog_checksum` first")]
    NoChecksums,
}

impl Error {
    /// The error packet for the reader. A replica retries after 1040, and stops for good after 1236.
    pub fn to_packet(&self) -> Option<ServerError> {
        let (code, state) = match self {
            Self::Connection(_) => return None,
            Self::Primary(error) => return Some(error.clone()),
            Self::Unavailable(_) | Self::Full | Self::Revoked => (1040, "08004"),
            Self::Displaced => (4052, "HY000"),
            Self::Denied => (1227, "42000"),
            Self::Unsupported(_) | Self::Spelling(_) => (1235, "42000"),
            Self::Stranded(_) => (1236, "HY000"),
        };
        Some(ServerError::new(code, state, self.to_string()))
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        io::Error::other(error).into()
    }
}

impl From<TooLarge> for Error {
    fn from(error: TooLarge) -> Self {
        ServerError::new(1153, "08S01", error.to_string()).into()
    }
}
