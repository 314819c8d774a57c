//! Places in the old server's binlog, and the row that says how far the cluster has got in it.

use std::fmt;
use std::str::FromStr;

use synod_mariadb_audit::{Session, literal, one_row};
use synod_mariadb_server::following::TABLE;

use crate::Error;
use crate::error::NO_SUCH_TABLE;

/// The error of a [move](Mark::move_to) from where the mark no longer is: a column cannot be NULL.
pub const HAS_MOVED: u32 = 1048;

/// The user lock with which a cut-over keeps other followers waiting. It only saves them from colliding.
pub const LOCK: &str = "'synod_cut_over'";

/// A place between two events of the old server's binlog.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub(crate) file: String,
    pub(crate) offset: u32,
}

impl Place {
    pub(crate) fn new(file: &str, offset: &str) -> Result<Self, Error> {
        format!("{file}:{offset}").parse().map_err(Error::Refused)
    }
}

impl PartialOrd for Place {
    /// The files' names differ only in a number, which may gain a digit.
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        (self.file.len(), &self.file, self.offset).partial_cmp(&(other.file.len(), &other.file, other.offset))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.file, self.offset)
    }
}

impl FromStr for Place {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.rsplit_once(':')
            .and_then(|(file, offset)| Some(Self { file: file.into(), offset: offset.parse().ok()? }))
            .ok_or_else(|| format!("`{text}` is not a place in a binlog, such as old-bin.000007:4711"))
    }
}

/// How many schema changes all followers have sent so far.
pub fn count_changes(sql: &mut dyn Session) -> Result<String, Error> {
    Ok(one_row::<1>(sql, &format!("SELECT changes FROM {TABLE}"))?.concat())
}

/// A number that rises with each batch that the server may have logged wrongly. It is kept in the row's key, which nothing else needs.
pub fn count_doubtful_batches(sql: &mut dyn Session) -> Result<String, Error> {
    Ok(one_row::<1>(sql, &format!("SELECT id FROM {TABLE}"))?.concat())
}

/// The statement that raises it.
pub fn note_doubtful_batch() -> String {
    format!("UPDATE {TABLE} SET id = id + 1")
}

/// The one row of [`TABLE`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The end of the last transaction that is applied whole. Reading resumes here.
    pub place: Place,
    /// How far that file is applied. It is beyond `place` while a large transaction is applied in parts.
    pub applied: u32,
    /// That transaction's GTID, by which the binlog is recognised. At first it is the backup's list of GTIDs.
    pub gtid: String,
    /// The ID under which the next statement has been sent, or nothing. A schema change cannot move the mark as it commits.
    pub sent: String,
}

impl Mark {
    pub fn read(sql: &mut dyn Session) -> Result<Self, Error> {
        match one_row(sql, &format!("SELECT file, resume, applied, gtid, sent FROM {TABLE}"))
            .map_err(Error::from)
        {
            Err(error) if error.code() == Some(NO_SUCH_TABLE) => Err(Error::NotFollowing),
            Err(error) => Err(error),
            Ok([file, resume, applied, gtid, sent]) => Ok(Self {
                place: Place::new(&file, &resume)?,
                applied: Place::new(&file, &applied)?.offset,
                gtid,
                sent,
            }),
        }
    }

    /// Whether no transaction is applied in part.
    pub fn is_whole(&self) -> bool {
        self.applied == self.place.offset && self.sent.is_empty()
    }

    /// A statement that replaces this mark. It fails if the row has another, or if another session has the [`LOCK`], and the
    /// server then drops the rest of the request.
    pub fn move_to(&self, next: &Self) -> String {
        let text = |value: &str| literal("binary", value.as_bytes());
        let is_unmoved = format!(
            "(file, applied, sent) = ({}, {}, {}) AND IFNULL(IS_USED_LOCK({LOCK}) = CONNECTION_ID(), TRUE)",
            text(&self.place.file),
            self.applied,
            text(&self.sent)
        );
        let Self { place: Place { file, offset }, applied, gtid, sent } = next;
        let [file, gtid, sent] = [file, gtid, sent].map(|it| text(it));
        format!(
            "UPDATE {TABLE} SET applied = IF({is_unmoved}, {applied}, NULL), \
             file = {file}, resume = {offset}, gtid = {gtid}, sent = {sent}, changes = changes + (sent <> '')"
        )
    }
}
