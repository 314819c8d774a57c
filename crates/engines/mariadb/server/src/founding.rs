//! The record that a data directory holds the rows that its cluster was founded with.
//!
//! InnoDB's own [`Stamp`] can be written only by a commit. Until the first one it has none, or that of the cluster
//! which the rows came from. So the founding tip is kept in a file beside it, and stands in for any stamp that is
//! not beyond it. A cluster is never founded below the position that its rows had before.
//!
//! A schema change that outlives a crash without its position is recorded in the same way: the rows start anew there.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use synod_types::Tip;

use crate::error::at;
use crate::{Error, Marker, Stamp, origin};

const FILE: &str = "synod-founding";

/// The tip that the cluster was founded at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Founding(pub Stamp);

impl Founding {
    /// Makes the data directory `dir`, which is not in use, the rows that a cluster is founded with at `tip`.
    pub fn begin(dir: &Path, tip: Tip) -> Result<(), Error> {
        origin::SIGNS.forget(dir).map_err(at(dir))?;
        Marker::remove(dir).and_then(|()| Self(Stamp::of(tip)).write(dir)).map_err(at(dir))
    }

    /// The record in the data directory `dir`, if it has one.
    pub fn read(dir: &Path) -> io::Result<Option<Self>> {
        let text = match fs::read_to_string(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let stamp = text.strip_suffix('\n').and_then(|line| line.parse().ok());
        stamp
            .map(|stamp| Some(Self(stamp)))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it is garbled"))
    }

    /// Writes the record into a data directory that is not in use.
    pub fn write(self, dir: &Path) -> io::Result<()> {
        replace_file(dir, FILE, &format!("{}\n", self.0))
    }

    /// Where rows stand for which InnoDB gives `recovered`.
    pub fn correct(self, recovered: Stamp) -> Stamp {
        if recovered.position <= self.0.position { self.0 } else { recovered }
    }
}

/// Replaces a file in `dir`, atomically and durably.
pub fn replace_file(dir: &Path, name: &str, text: &str) -> io::Result<()> {
    let draft = dir.join(name).with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, dir.join(name))?;
    File::open(dir)?.sync_all()
}
