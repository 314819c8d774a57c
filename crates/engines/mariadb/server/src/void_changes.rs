//! The IDs of the schema changes that are void because they failed without effect, or lost their primary.
//!
//! The log knows only that such an ID was chosen. Every member notes it as it passes the change, or gets it with a copy.

use std::path::Path;
use std::{fs, io};

use synod_types::TxnId;

use crate::founding::replace_file;

const FILE: &str = "synod-void-changes";

/// An epoch has at most one that lost its primary, so this many of those outlast the log's outcomes.
const KEPT: usize = 10_000;

/// The list in a data directory, oldest first.
pub struct VoidChanges(pub Vec<TxnId>);

impl VoidChanges {
    /// That of the data directory `dir`.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let text = match fs::read_to_string(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            text => text?,
        };
        let ids = text.lines().map(|line| line.parse().ok()).collect::<Option<_>>();
        ids.map(Self).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, format!("{FILE} is garbled")))
    }

    /// Drops the oldest if it is too long. The last of each epoch may have lost its primary, so any other goes first.
    pub fn trim(&mut self) {
        while self.0.len() > KEPT {
            let failed = self.0.windows(2).position(|it| it[0].epoch == it[1].epoch);
            self.0.remove(failed.unwrap_or(0));
        }
    }

    /// Replaces it, atomically and durably.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        replace_file(dir, FILE, &String::from_iter(self.0.iter().map(|id| format!("{id}\n"))))
    }
}

#[cfg(test)]
mod tests {
    use synod_types::Epoch;

    use super::*;

    #[test]
    fn failures_push_out_no_change_that_has_lost_its_primary() {
        let id = |epoch, number| TxnId { epoch: Epoch(epoch), number };
        let mut voids = VoidChanges(vec![id(11, 1), id(11, 2)]);
        voids.0.extend((1..=KEPT as u64).map(|number| id(21, number)));
        voids.trim();
        assert_eq!((voids.0.len(), &voids.0[..2]), (KEPT, &[id(11, 2), id(21, 2)][..]));
    }
}
