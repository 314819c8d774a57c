//! The IDs of the schema changes that are void because they failed without effect, or lost their primary.
//!
//! The log knows only that such an ID was chosen. Every member notes it as it passes the change, or gets it with a copy.

use std::path::Path;
use std::{fs, io};

use synod_types::{Outcome, TxnId};

use crate::founding::replace_file;

const FILE: &str = "synod-void-changes";

/// An epoch has at most one that lost its primary, so this many of those outlast the log's outcomes.
const KEPT: usize = 10_000;

/// The list in a data directory, oldest first. Once any has been dropped, it begins with the [sequel](TxnId::sequel) of the highest that was.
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
        let mut dropped = Self::last_dropped(&self.0);
        self.0.drain(..usize::from(dropped.is_some()));
        while self.0.len() + usize::from(dropped.is_some()) > KEPT {
            let failed = self.0.windows(2).position(|it| it[0].epoch == it[1].epoch);
            dropped = dropped.max(Some(self.0.remove(failed.unwrap_or(0))));
        }
        self.0.splice(..0, dropped.map(TxnId::sequel));
    }

    fn last_dropped(list: &[TxnId]) -> Option<TxnId> {
        list.first().filter(|it| it.original() != **it).map(|it| it.original())
    }

    /// What such a `list` says of `id`, which is chosen, and which its member has passed.
    pub fn outcome(list: &[TxnId], id: TxnId) -> Outcome {
        match Self::last_dropped(list) {
            _ if list.contains(&id) => Outcome::Void,
            Some(dropped) if id <= dropped => Outcome::Forgotten,
            _ => Outcome::Committed,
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
        assert_eq!((voids.0.len(), &voids.0[1..3]), (KEPT, &[id(11, 2), id(21, 3)][..]));
    }

    #[test]
    fn no_change_that_was_dropped_reads_committed() {
        let id = |number| TxnId { epoch: Epoch(21), number };
        // An ID can be taken long before its change fails.
        let mut voids = VoidChanges(vec![id(8), id(2)]);
        for number in 10..10 + KEPT as u64 {
            voids.0.push(id(number));
            voids.trim();
        }
        let outcomes = [2, 8, 11, 10 + KEPT as u64].map(|it| VoidChanges::outcome(&voids.0, id(it)));
        assert_eq!(outcomes, [Outcome::Forgotten, Outcome::Forgotten, Outcome::Void, Outcome::Committed]);
    }
}
