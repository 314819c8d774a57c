//! Why a backup or a restore failed.

use synod_types::{ClusterId, Position, Timestamp, TxnId};

/// The result of anything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Each message tells the operator what is wrong, and what to do about it.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot use {place}: {why}")]
    Place { place: String, why: String },
    #[error("{0}")]
    Unreachable(String),
    #[error("{0}")]
    Refused(String),
    #[error("cannot write the restored rows: {0}")]
    Disk(#[from] std::io::Error),

    #[error("{0} holds no archive: check the name, or fill it with `synod backup create`")]
    NoArchive(String),
    #[error(
        "{place} is the archive of cluster {found}, and this is {expected}: give each cluster its own place"
    )]
    Foreign { place: String, found: ClusterId, expected: ClusterId },
    #[error("{file} has format version {version}, which this build cannot read; run a newer release")]
    Incompatible { file: String, version: u32 },
    #[error("{0} is missing")]
    Missing(String),
    #[error("{file} is damaged: {why}")]
    Damaged { file: String, why: &'static str },
    #[error("the archived log is missing from position {first} to {last}")]
    MissingLog { first: Position, last: Position },
    #[error(
        "the catalog is out of date: the place has files of the log up to position {0}, which it does not count. Put \
         the newest `catalog` or `catalog-copy` back, or name a point that it does count"
    )]
    StaleCatalog(Position),
    #[error("the place has files of two different logs after position {0}, and the catalog counts neither")]
    TwoHistories(Position),
    #[error(
        "the cluster has an archive in {0}, but that place is empty. Is its file system mounted? To begin a new \
         archive there, run `synod backup release` first"
    )]
    Emptied(String),
    #[error(
        "the log was archived to {place} up to position {reported}, but what is there now ends earlier. Is the right \
         file system mounted? To go on from what is there, run `synod backup release` first"
    )]
    Behind { place: String, reported: Position },
    #[error(
        "the archive holds a transaction at position {0} that the cluster has given up, as `synod member force` \
         may. It is left as it is, and can still restore that history. Back up to a new place, and \
         `synod backup release` this one"
    )]
    Forked(Position),
    #[error(
        "in the archive the record at position {0} is void, by a ruling that the cluster has given up, as `synod \
         member force` may. It is left as it is, and can still restore that history. Back up to a new place, and \
         `synod backup release` this one"
    )]
    VoidGivenUp(Position),
    #[error(
        "stopped at position {0}, and the log may reach further: the place is too slow, or the cluster does not answer. \
         Run `synod backup follow` again to archive the rest"
    )]
    StoppedEarly(Position),

    #[error(
        "backup {backup} is whole, but the members have not confirmed it: {why}. Take another. A restore uses this one only \
         if a replay of the log bears it out, or if `--backup` names it"
    )]
    Unconfirmed { backup: String, why: String },

    #[error("position {position} cannot be restored: {held}")]
    NotRestorable { position: Position, held: String },
    #[error(
        "no backup reaches the end of the archive, at position {end}, so name an earlier point or take a new \
         backup: {held}"
    )]
    EndNotRestorable { end: Position, held: String },
    #[error(
        "the archived log does not reach back to {0}, or has a gap there; `synod backup list` shows what it holds"
    )]
    TimeNotArchived(Timestamp),
    #[error(
        "the archived log ends at {end}, so it cannot tell what was committed up to {time}; name no point to \
         restore all of it"
    )]
    TimeTooLate { time: Timestamp, end: Timestamp },
    #[error(
        "transaction {0} is not in the archived log: it was aborted, or lies outside what `synod backup list` \
         shows. `synod txn` tells which"
    )]
    UnknownTransaction(TxnId),
    #[error("nothing was pruned, since the oldest backup that would stay has failed its trial: {0}")]
    Unproven(String),
    #[error("there is no whole backup named {0}; `synod backup list` shows the names")]
    UnknownBackup(String),
}

impl Error {
    /// Whether trying again may help.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Self::Place { .. } | Self::Unreachable(_))
    }

    pub(crate) fn unreachable(why: impl std::fmt::Display) -> Self {
        Self::Unreachable(why.to_string())
    }
}

impl From<synod_client::Error> for Error {
    fn from(error: synod_client::Error) -> Self {
        use synod_client::Error::{NotAdministrator, OrderRefused};
        match error {
            NotAdministrator(_) | OrderRefused(_) => Self::Refused(error.to_string()),
            _ => Self::unreachable(error),
        }
    }
}
