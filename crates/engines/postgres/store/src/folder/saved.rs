//! The store's own record of the rows, which relates the server's files to the log.
//!
//! ```text
//! file = checksum:u64 version:u8 body        the checksum is the XXH3 of the rest, and the body is in Synod's codec
//! ```

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use synod_types::codec;
use xxhash_rust::xxh3::xxh3_64;

use super::open_folder::unless_missing;
use crate::Error;
use crate::progress::Mark;
use crate::wal::Timelines;

pub const FILE: &str = "synod-state";
const VERSION: u8 = 1;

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
        let bytes = unless_missing(fs::read(dir.join(FILE)))?;
        Self::decode(&bytes.unwrap_or_default())
    }

    fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let intact = bytes
            .split_first_chunk()
            .filter(|(checksum, rest)| u64::from_le_bytes(**checksum) == xxh3_64(rest));
        match intact {
            Some((_, [VERSION, body @ ..])) => {
                codec::decode(body).map_err(|why| Error::TooNew(format!("`{FILE}`: {why}")))
            }
            Some((_, [version, ..])) => Err(Error::TooNew(format!("`{FILE}` has format version {version}"))),
            _ => Err(Error::Damaged(format!("`{FILE}` is missing or fails its checksum"))),
        }
    }

    fn encode(&self) -> Vec<u8> {
        let rest = [&[VERSION][..], &codec::encode(self)].concat();
        [&xxh3_64(&rest).to_le_bytes()[..], &rest].concat()
    }

    /// Replaces the file, atomically and durably.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let draft = dir.join(FILE).with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&self.encode())?;
        file.sync_all()?;
        fs::rename(draft, dir.join(FILE))?;
        File::open(dir)?.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use synod_postgres_shared::Lsn;
    use synod_types::{ClusterId, Epoch, Position, Tip};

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
        let stored = sealed(&[1, 2, 1, 2, 0, 9, 40, 1, 1, 1, 1, 0, 7]);
        assert_eq!((Saved::decode(&stored).unwrap(), saved.encode()), (saved, stored.clone()));
        assert!(matches!(Saved::decode(&stored[..stored.len() - 1]), Err(Error::Damaged(_))));
        assert!(matches!(Saved::decode(&sealed(&[2, 0])), Err(Error::TooNew(_))));
    }
}
