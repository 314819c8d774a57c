//! Sums of all rows, by which a backup is compared with a replay of the one before it.
//!
//! The engine that replays may be another process, of another build. So it is asked by an empty file in the store's folder,
//! which it fills if it can.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use synod_config::Config;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{RowRange, Snapshot, TableList, folder};

/// Rows summed at a time.
const RANGE_ROWS: usize = 1 << 15;

/// A hash of each table's definition and rows. The catalog is left out, since a replay has other configured users.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSums(BTreeMap<(String, String), u64>);

/// When in a replay the rows are summed.
#[derive(Clone, Copy, Debug)]
pub enum Moment {
    /// Before its first transaction.
    Start,
    /// After its last.
    End,
}

impl Moment {
    /// Has the replay on the rows of `config` sum them at this moment.
    pub fn ask(self, config: &Config) -> io::Result<()> {
        std::fs::write(self.file(config), [])
    }

    /// Sums the rows of `snapshot`, if that was asked for. A failure leaves them without sums. Blocks.
    pub async fn answer<S: Snapshot>(
        self,
        config: &Config,
        snapshot: impl AsyncFnOnce() -> io::Result<Option<S>>,
    ) {
        let file = self.file(config);
        if !file.exists() {
            return;
        }
        let rows =
            snapshot().await.and_then(|rows| rows.ok_or_else(|| io::Error::other("they have gone on")));
        if let Err(error) = rows.and_then(|rows| folder::jot(&file, &RowSums::of(&rows)?)) {
            tracing::warn!("cannot sum the rows: {error}");
        }
    }

    /// The answer, once the replay has ended.
    pub fn sums(self, config: &Config) -> Option<RowSums> {
        folder::load(&self.file(config)).ok().flatten()
    }

    fn file(self, config: &Config) -> PathBuf {
        config.store.dir.join(match self {
            Self::Start => "sums-at-start",
            Self::End => "sums-at-end",
        })
    }
}

impl RowSums {
    fn of(snapshot: &impl Snapshot) -> io::Result<Self> {
        let mut sums = BTreeMap::new();
        for (table, definition) in
            snapshot.definitions()?.into_iter().filter(|it| it.0 != TableList::catalog())
        {
            let (mut range, mut sum) =
                (RowRange { table, after: None, rows: RANGE_ROWS, is_as_stored: true }, definition);
            loop {
                let digest = snapshot.sum(&range)?;
                let Some(last) = digest.last else { break };
                sum = xxh3_64_with_seed(&[digest.rows, digest.hash].map(u64::to_le_bytes).concat(), sum);
                range.after = Some(last);
            }
            sums.insert(range.table, sum);
        }
        Ok(Self(sums))
    }

    /// The name of the first table that is not the same in `other`.
    pub fn first_difference(&self, other: &Self) -> Option<String> {
        let differing = self.0.keys().chain(other.0.keys()).filter(|it| self.0.get(it) != other.0.get(it));
        differing.min().map(|(database, name)| format!("{database}.{name}"))
    }
}
