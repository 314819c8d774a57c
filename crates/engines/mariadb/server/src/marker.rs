//! The record of the last schema change in a data directory.
//!
//! The server does not store a position atomically with a schema change, as it does with rows. After a crash in
//! between, nobody can tell whether to run the statement again. So a marker is made durable before each one, and
//! again after it. A directory that a crash left in between is used only if the change's [`Footprint`] settles that.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use synod_types::{Position, TxnId};

use crate::founding::replace_file;
use crate::{Footprint, Founding, Stamp, definitions};

const FILE: &str = "synod-schema-change";

/// How far the last schema change got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Marker {
    /// It may have begun, and may have finished.
    Started(Position),
    /// It has finished, with these errors or with none, and with this digest of what it changed if that is known.
    /// Then come the database and the name of each table that it dropped before it failed. The last field is its ID, if
    /// it has succeeded and changed nothing.
    Finished(Position, Vec<u32>, Option<u64>, Vec<[String; 2]>, Option<TxnId>),
}

impl Marker {
    /// The marker in the data directory `dir`, if it has one.
    pub fn read(dir: &Path) -> io::Result<Option<Self>> {
        Ok(Self::read_with_footprint(&dir.join(FILE))?.map(|(marker, _)| marker))
    }

    fn read_with_footprint(file: &Path) -> io::Result<Option<(Self, Option<Footprint>)>> {
        let text = match fs::read_to_string(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let (line, rest) = text.split_once('\n').unwrap_or_default();
        let footprint = rest.lines().find_map(Footprint::parse);
        let digest = rest.lines().find_map(|line| line.strip_prefix("digest ")?.parse().ok());
        let idle = rest.lines().find_map(|line| line.strip_prefix("idle ")?.parse().ok());
        let names = rest.split('\n').filter_map(|line| line.strip_prefix("dropped "));
        let names = Vec::from_iter(names.map(|name| name.replace('\0', "\n")));
        let parse = || {
            let mut words = line.split(' ');
            match (words.next()?, Position(words.next()?.parse().ok()?)) {
                ("started", position) => Some(Self::Started(position)),
                ("finished", position) => Some(Self::Finished(
                    position,
                    words.map(|word| word.parse().ok()).collect::<Option<_>>()?,
                    digest,
                    names.as_chunks().0.to_vec(),
                    idle,
                )),
                _ => None,
            }
        };
        parse()
            .map(|marker| Some((marker, footprint)))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it is garbled"))
    }

    /// Replaces the marker, atomically and durably.
    pub fn write(&self, dir: &Path, footprint: Option<&Footprint>) -> io::Result<()> {
        let text = match self {
            Self::Started(position) => format!("started {}", position.0),
            Self::Finished(position, errors, ..) => errors
                .iter()
                .fold(format!("finished {}", position.0), |text, error| format!("{text} {error}")),
        };
        let footprint = footprint.map(|it| format!("{it}\n")).unwrap_or_default();
        let mut effect = String::new();
        if let Self::Finished(_, _, Some(digest), dropped, _) = self {
            effect += &format!("digest {digest}\n");
            // A name may hold a line break, but never a NUL.
            for name in dropped.as_flattened() {
                effect += &format!("dropped {}\n", name.replace('\n', "\0"));
            }
        }
        if let Self::Finished(.., Some(id)) = self {
            effect += &format!("idle {id}\n");
        }
        replace_file(dir, FILE, &format!("{text}\n{effect}{footprint}"))
    }

    /// Durably removes the marker, if there is one, because its change counts as not run or the rows are to follow another log.
    pub fn remove(dir: &Path) -> io::Result<()> {
        if dir.join(FILE).exists() {
            fs::remove_file(dir.join(FILE))?;
        }
        File::open(dir)?.sync_all()
    }

    /// Whether a crash has cut a change short whose footprint may show the rows to be usable.
    pub(crate) fn may_be_settled(dir: &Path) -> io::Result<bool> {
        Ok(matches!(Self::read_with_footprint(&dir.join(FILE))?, Some((Self::Started(_), Some(_)))))
    }

    /// The sum of the foreign keys before an `ALTER TABLE` that a crash has cut short.
    pub(crate) fn foreign_keys_before(dir: &Path) -> io::Result<Option<u64>> {
        match Self::read_with_footprint(&dir.join(FILE))? {
            Some((Self::Started(_), Some(footprint))) => Ok(footprint.foreign_keys),
            _ => Ok(None),
        }
    }

    /// Where in the log the rows in `dir` stand, once the server has recovered them to `recovered`. Gives `None` if a
    /// schema change was cut short, and nobody can tell how far it got. `holds` says whether a condition in SQL holds for them.
    pub fn settle(
        dir: &Path,
        recovered: Stamp,
        holds: impl Fn(&str) -> io::Result<bool>,
    ) -> io::Result<Option<Stamp>> {
        let (marker, footprint) = match Self::read_with_footprint(&dir.join(FILE))? {
            Some((marker, _)) if marker.vouches_for(recovered.position) => return Ok(Some(recovered)),
            Some((marker, Some(footprint))) => (marker, footprint),
            Some((_, None)) => return Ok(None),
            None => return Ok(Some(recovered)),
        };
        let change = footprint.stamp.position;
        let is_truncated = footprint.sign_of_truncation().map_or(Ok(false), |sign| holds(&sign))?;
        match is_truncated || footprint.has_changed(dir)? {
            // It is still to be run.
            false if recovered.position < change => Self::remove(dir).map(|()| Some(recovered)),
            // The server's recovery cannot drop a table that a foreign key refers to, but gives it its copy's definition.
            true if definitions::has_unfinished_copy(dir)? => Ok(None),
            // It is whole, so it has succeeded, and only its position may be missing.
            true if [change.previous(), change].contains(&recovered.position) => {
                footprint.remove_left_file(dir, &holds)?;
                Founding(footprint.stamp).write(dir)?;
                if matches!(marker, Self::Started(_)) {
                    Self::Finished(change, Vec::new(), None, Vec::new(), None).write(dir, None)?;
                }
                Ok(Some(footprint.stamp))
            }
            _ => Ok(None),
        }
    }

    /// Whether rows that were recovered at `position` are sure to be the log's up to there.
    pub fn vouches_for(&self, position: Position) -> bool {
        matches!(self, Self::Finished(change, ..) if *change <= position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_finished_change_at_or_below_the_rows_lets_them_be_used() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(Marker::read(dir.path()).unwrap(), None);
        let id = TxnId { epoch: synod_types::Epoch(11), number: 3 };
        for (marker, is_usable) in [
            (Marker::Started(Position(7)), false),
            (Marker::Finished(Position(7), vec![], Some(9), vec![], None), true),
            (Marker::Finished(Position(7), vec![], None, vec![], Some(id)), true),
            (
                Marker::Finished(Position(7), vec![1051], Some(9), vec![["a".into(), "b\nc".into()]], None),
                true,
            ),
            (Marker::Finished(Position(6), vec![1051, 1050], None, vec![], None), true),
            (Marker::Finished(Position(8), vec![], None, vec![], None), false),
        ] {
            marker.write(dir.path(), None).unwrap();
            assert_eq!(marker.vouches_for(Position(7)), is_usable);
            assert_eq!(Marker::read(dir.path()).unwrap(), Some(marker));
        }
    }
}
