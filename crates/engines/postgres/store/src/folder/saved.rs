//! The store's own record of the rows, which relates the server's files to the log.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::sealed;
use crate::Error;
use crate::progress::Mark;
use crate::wal::Timelines;

pub const FILE: &str = "synod-state";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// `pg_wal` is durable at least this far. The server may be further, and is then fed what it has already.
    pub mark: Mark,
    /// A timeline is saved here before the server may use it. Each start removes the files of later ones.
    pub timelines: Timelines,
    /// The [fingerprint](crate::Programs::fingerprint) of the programs that last passed the trial.
    pub tried: u64,
}

impl Saved {
    pub fn load(dir: &Path) -> Result<Self, Error> {
        sealed::load(&dir.join(FILE))
    }

    /// Replaces the file, atomically and durably.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        sealed::save(&dir.join(FILE), self)
    }
}

#[cfg(test)]
mod tests {
    use synod_postgres_shared::Lsn;
    use synod_types::{ClusterId, Epoch, Position, Tip};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn the_first_format_stays_readable_and_damage_is_told_from_a_later_format() {
        let tip = Tip::inherited(ClusterId(9), Epoch(1), Position(2));
        let saved = Saved {
            mark: Mark { tip, lsn: Lsn(40), timeline: 1 },
            timelines: Timelines::first(Epoch(1)),
            tried: 7,
        };
        let sealed = |rest: &[u8]| [&xxh3_64(rest).to_le_bytes()[..], rest].concat();
        let decode = |bytes: &[u8]| sealed::decode::<Saved>(FILE, bytes);
        let stored = sealed(&[1, 2, 1, 2, 0, 9, 40, 1, 1, 1, 1, 0, 7]);
        assert_eq!((decode(&stored).unwrap(), sealed::encode(&saved)), (saved, stored.clone()));
        assert!(matches!(decode(&stored[..stored.len() - 1]), Err(Error::Damaged(_))));
        assert!(matches!(decode(&sealed(&[2, 0])), Err(Error::TooNew(_))));
    }
}
