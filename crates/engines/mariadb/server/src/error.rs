//! Why a server cannot be started.

use std::io;
use std::path::{Path, PathBuf};

/// Something that the operator must put right.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A program or a file that comes with MariaDB or with Synod.
    #[error("cannot find {what}: {advice}")]
    Missing {
        /// Its name.
        what: &'static str,
        /// How to get it.
        advice: &'static str,
    },
    /// The operator's option file sets something that Synod must decide.
    #[error("{} {}", file.display(), describe_refusals(options))]
    Forbidden {
        /// The file.
        file: PathBuf,
        /// Each option's name, as it is written there, and why it is refused. Its value may be a secret.
        options: Vec<(String, &'static str)>,
    },
    /// An option on which the rows depend has another value than at the last start.
    #[error(
        "the rows and the log were written with `{name} = {former}`, and another value would spoil indexes on virtual columns, \
         and restores; put that back in `mariadb.options_file`, and set it in each session instead. If the other members have \
         always had the new value, or the cluster has never had a table, remove {}",
        record.display()
    )]
    Settled {
        /// The option.
        name: &'static str,
        /// The value that it had.
        former: String,
        /// The file that says so.
        record: PathBuf,
    },
    /// The time zone is another than at the last start, and a table has an index that depends on it.
    #[error(
        "{} has an index on a virtual column that was filled with `default_time_zone = {former}`; put that back in \
         `mariadb.options_file`, and drop the index until all members have the new zone. If the other members have always had \
         the new one, remove {}",
        table.display(),
        record.display()
    )]
    SettledZone {
        /// The file of the table's definition.
        table: PathBuf,
        /// The zone that the server had.
        former: String,
        /// The file that says so.
        record: PathBuf,
    },
    /// The server would misread the operator's option file.
    #[error("{} has {}, which the server misreads; save it as plain UTF-8 with line feeds", .0.display(), .1)]
    Encoding(PathBuf, &'static str),
    /// The server would pass over the operator's option file, or one that it includes, with this warning.
    #[error("the server would run without your options ({0}); run `chmod o-w` on that file")]
    IgnoredOptions(String),
    /// The server would pass over a file that the operator's option file includes, for this reason.
    #[error("the server would run without the options in {}; {}", .0.display(), .1)]
    IgnoredFile(PathBuf, &'static str),
    /// The process runs under a user ID that has no name.
    #[error("user ID {0} has no name, so no backup or rebuild could log in; add it to /etc/passwd")]
    Nameless(u32),
    /// The server, which describes itself so, is not of the series that Synod knows.
    #[error("Synod needs MariaDB 10.11, and found `{0}`; install that series, or set `mariadb.server`")]
    OtherSeries(String),
    /// The folder has the other engine's rows.
    #[error("{} is not a MariaDB data directory; correct `engine` in the configuration", .0.display())]
    NotMariaDb(PathBuf),
    /// The server has no room to recover in.
    #[error("the disk of {} is full; make room, and start the store again", .0.display())]
    DiskFull(PathBuf),
    /// The server ran and failed.
    #[error("mariadbd could not {task}:\n{output}")]
    Server {
        /// What it was to do.
        task: &'static str,
        /// The end of its messages.
        output: String,
    },
    /// `mariadb-backup` ran and failed.
    #[error("mariadb-backup could not {task}:\n{output}")]
    Backup {
        /// What it was to do.
        task: &'static str,
        /// What it complained of.
        output: String,
    },
    /// A backup is not fit to found a cluster with.
    #[error("{} cannot be adopted:\n{why}", backup.display())]
    CannotAdopt {
        /// Its folder.
        backup: PathBuf,
        /// Each reason, on a line of its own.
        why: String,
    },
    /// A file could not be read, written or run.
    #[error("cannot use {}: {error}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What went wrong.
        error: io::Error,
    },
    /// The store's folder cannot be used.
    #[error(transparent)]
    Folder(#[from] synod_runtime::Error),
}

/// Names the file in an I/O error.
pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::File { path: path.into(), error }
}

fn describe_refusals(options: &[(String, &str)]) -> String {
    let describe = |(option, why): &(String, &str)| {
        format!("sets `{option}` in a way that is refused because {why}; remove it")
    };
    Vec::from_iter(options.iter().map(describe)).join(". It also ")
}
