//! The [`Generation`] that a process belongs to, and the file that names it.
//!
//! The file lies beside the process's configuration file, and holds one number. Without it the generation is 0. Its name
//! has the cluster's ID, so that the files of several clusters can share a folder.
//!
//! A recovery below format level 4 founded no generation. It left its epoch in a file beside the CA file, which is still read.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use synod_types::{ClusterId, Epoch, Generation};

use crate::Error;
use crate::socket::{Socket, WeakSocket};

/// Where the file is for a process whose configuration file is in `folder`.
pub fn file_in(folder: &Path, cluster: ClusterId) -> PathBuf {
    folder.join(format!("generation-{cluster}"))
}

/// Where a recovery below level 4 has recorded its epoch, for the holder of the CA file at `authority`.
pub fn forced_epoch_beside(authority: &Path) -> PathBuf {
    authority.with_file_name("forced-epoch")
}

/// Reads the file.
pub fn read(file: &Path) -> Result<Generation, Error> {
    read_number(file).map(Generation)
}

pub(crate) fn read_number(file: &Path) -> Result<u64, Error> {
    let parsed = match fs::read_to_string(file) {
        Ok(text) => text.trim().parse().map_err(|_| "it is not a number".into()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        Err(error) => Err(error.to_string()),
    };
    parsed.map_err(|why: String| Error::Setup(format!("cannot read {}: {why}", file.display())))
}

/// Replaces the file durably and at once, unless it names that generation or a later one already.
pub fn record(file: &Path, generation: Generation) -> Result<(), Error> {
    if read(file)? >= generation {
        return Ok(());
    }
    let write = || {
        // Operators copy `generation-*`, which must not match a draft that a crash has left.
        let draft = file.with_file_name(format!(".generation.{}", std::process::id()));
        let mut written = File::create(&draft)?;
        writeln!(written, "{generation}")?;
        written.sync_all()?;
        fs::rename(&draft, file)?;
        File::open(std::path::absolute(file)?.with_file_name("."))?.sync_all()
    };
    write().map_err(|error: io::Error| Error::Setup(format!("cannot write {}: {error}", file.display())))
}

/// A process's generation, and the connections that it has made in it.
#[derive(Default)]
pub(crate) struct Current {
    pub generation: Generation,
    pub file: Option<PathBuf>,
    /// See [`Credentials::forced_epoch`](crate::Credentials::forced_epoch).
    pub forced_epoch: Epoch,
    connections: Vec<WeakSocket>,
}

impl Current {
    /// Moves on to `generation` if that is later, and cuts every connection. A process never goes back.
    pub fn advance_to(&mut self, generation: Generation) {
        if generation > self.generation {
            self.generation = generation;
            self.connections
                .drain(..)
                .for_each(|socket| socket.cut("a forced recovery has founded a new generation"));
        }
    }

    /// Whether a connection to a process of generation `theirs` may be used. If so, it is cut when this one moves on.
    pub fn admits(&mut self, theirs: Generation, socket: &Socket) -> bool {
        if theirs != self.generation {
            return false;
        }
        if self.connections.len() == self.connections.capacity() {
            self.connections.retain(WeakSocket::is_open);
            self.connections.reserve(self.connections.len());
        }
        self.connections.push(socket.downgrade());
        true
    }

    /// What an operator must know about a process of generation `theirs`.
    pub fn explain(&self, theirs: Generation) -> String {
        let ours = self.generation;
        if theirs < ours {
            return format!(
                "the other end is in generation {theirs}, and knows nothing of the forced recovery that founded {ours}"
            );
        }
        let file = self.file.as_ref().map_or("the generation file".into(), |file| file.display().to_string());
        format!(
            "the other end is in generation {theirs}, which a forced recovery has founded. If that was yours, and unless \
             this is a member that it gave up, write that number to {file}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_only_moves_forward_and_a_damaged_one_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let file = file_in(folder.path(), ClusterId(7));
        assert_eq!(read(&file).unwrap(), Generation(0));
        [5, 3].into_iter().for_each(|number| record(&file, Generation(number)).unwrap());
        assert_eq!(read(&file).unwrap(), Generation(5));
        assert_eq!(read(&file_in(folder.path(), ClusterId(8))).unwrap(), Generation(0));
        fs::write(&file, "").unwrap();
        assert!(read(&file).unwrap_err().to_string().contains("not a number"));
    }
}
