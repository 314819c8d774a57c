//! The record of the last schema change in a data directory.
//!
//! The server does not store a position atomically with a schema change, as it does with rows. After a crash in
//! between, nobody can tell whether to run the statement again. So a marker is made durable before each one, and
//! again once its position is durable too. A directory whose marker is still open is not used.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use synod_types::Position;

const FILE: &str = "synod-schema-change";

/// How far the last schema change got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Marker {
    /// It may have begun, and may have finished.
    Started(Position),
    /// It has finished, with these errors, or with none.
    Finished(Position, Vec<u32>),
}

impl Marker {
    /// The marker in the data directory `dir`, if it has one.
    pub fn read(dir: &Path) -> io::Result<Option<Self>> {
        let text = match fs::read_to_string(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let parse = || {
            let mut words = text.strip_suffix('\n')?.split(' ');
            match (words.next()?, Position(words.next()?.parse().ok()?)) {
                ("started", position) => Some(Self::Started(position)),
                ("finished", position) => Some(Self::Finished(
                    position,
                    words.map(|word| word.parse().ok()).collect::<Option<_>>()?,
                )),
                _ => None,
            }
        };
        parse().map(Some).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it is garbled"))
    }

    /// Replaces the marker, atomically and durably.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let text = match self {
            Self::Started(position) => format!("started {}", position.0),
            Self::Finished(position, errors) => errors
                .iter()
                .fold(format!("finished {}", position.0), |text, error| format!("{text} {error}")),
        };
        let draft = dir.join(FILE).with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(format!("{text}\n").as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, dir.join(FILE))?;
        File::open(dir)?.sync_all()
    }

    /// Whether rows that were recovered at `position` are sure to be the log's up to there.
    pub fn vouches_for(&self, position: Position) -> bool {
        matches!(self, Self::Finished(change, _) if *change <= position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_finished_change_at_or_below_the_rows_lets_them_be_used() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(Marker::read(dir.path()).unwrap(), None);
        for (marker, is_usable) in [
            (Marker::Started(Position(7)), false),
            (Marker::Finished(Position(7), vec![]), true),
            (Marker::Finished(Position(6), vec![1051, 1050]), true),
            (Marker::Finished(Position(8), vec![]), false),
        ] {
            marker.write(dir.path()).unwrap();
            assert_eq!(marker.vouches_for(Position(7)), is_usable);
            assert_eq!(Marker::read(dir.path()).unwrap(), Some(marker));
        }
    }
}
