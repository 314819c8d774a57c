//! Sums of all rows, by which a backup is compared with a replay of the one before it.
//!
//! The engine that replays may be another process, of another build. So it is asked by an empty file in the store's folder,
//! which it fills if it can.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use synod_config::Config;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{RowRange, Snapshot, TableList, folder};

/// Rows summed at a time.
const RANGE_ROWS: usize = 1 << 15;

/// What a backup is compared by.
#[derive(Clone, Debug)]
pub struct RowSums {
    tables: TableSums,
    /// They have a file of their own, which an earlier build does not write.
    objects: Option<Objects>,
}

/// A hash of each table's definition and rows.
type TableSums = BTreeMap<(String, String), u64>;

/// The views, triggers, stored programs, accounts and grants, by their names.
pub type Objects = BTreeMap<String, Object>;

/// One of the [`Objects`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Object {
    /// A hash of its definition.
    pub hash: u64,
    /// The object with which it comes and goes, as a grant does with its account. Most name themselves.
    pub owner: String,
    /// It comes from the member's own configuration or build, and a replay has another.
    pub is_local: bool,
    /// A configuration has dropped it outside the log, and this is only the note of that. In rows that keep no such notes,
    /// it is set for all that a configuration could drop.
    pub may_go_unlogged: bool,
}

impl Object {
    /// The hash of one that has been dropped.
    pub const GONE: u64 = 0;
}

/// When in a replay the rows are summed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

    /// Whether the sums of this moment are wanted.
    pub fn is_asked(self, config: &Config) -> bool {
        self.file(config).exists()
    }

    /// Sums the rows of `snapshot`, if that was asked for. A failure leaves them without sums. Blocks.
    pub async fn answer<S: Snapshot>(
        self,
        config: &Config,
        snapshot: impl AsyncFnOnce() -> io::Result<Option<S>>,
    ) {
        let file = self.file(config);
        if !self.is_asked(config) {
            return;
        }
        let rows =
            snapshot().await.and_then(|rows| rows.ok_or_else(|| io::Error::other("they have gone on")));
        let jot = |rows: S| {
            folder::jot(&file, &sum_tables(&rows)?)?;
            folder::jot(&self.objects_file(config), &rows.objects()?)
        };
        if let Err(error) = rows.and_then(jot) {
            tracing::warn!("cannot sum the rows: {error}");
        }
    }

    /// The answer, once the replay has ended.
    pub fn sums(self, config: &Config) -> Option<RowSums> {
        let tables = folder::load(&self.file(config)).ok().flatten()?;
        Some(RowSums { tables, objects: folder::load(&self.objects_file(config)).ok().flatten() })
    }

    fn objects_file(self, config: &Config) -> PathBuf {
        config.store.dir.join(match self {
            Self::Start => "objects-at-start",
            Self::End => "objects-at-end",
        })
    }

    fn file(self, config: &Config) -> PathBuf {
        config.store.dir.join(match self {
            Self::Start => "sums-at-start",
            Self::End => "sums-at-end",
        })
    }
}

fn sum_tables(snapshot: &impl Snapshot) -> io::Result<TableSums> {
    let mut sums = BTreeMap::new();
    for (table, definition) in snapshot.definitions()?.into_iter().filter(|it| it.0 != TableList::catalog()) {
        let (mut range, mut sum) = (
            RowRange {
                table,
                after: None,
                rows: RANGE_ROWS,
                is_as_stored: true,
                wants_parts_as_stored: true,
            },
            definition,
        );
        loop {
            let digest = snapshot.sum(&range)?;
            let Some(last) = digest.last else { break };
            // One copy can have more empty pages than another.
            if digest.rows > 0 {
                sum = xxh3_64_with_seed(&[digest.rows, digest.hash].map(u64::to_le_bytes).concat(), sum);
            }
            range.after = Some(last);
        }
        sums.insert(range.table, sum);
    }
    Ok(sums)
}

impl RowSums {
    /// The name of the first table that is not the same in `other`.
    pub fn first_difference(&self, other: &Self) -> Option<String> {
        let (ours, theirs) = (&self.tables, &other.tables);
        let differing = ours.keys().chain(theirs.keys()).filter(|it| ours.get(it) != theirs.get(it));
        differing.min().map(|(database, name)| format!("{database}.{name}"))
    }

    /// The first object that this replay has otherwise than the backup that was `copied` at its end, and for which
    /// no change of a configuration accounts.
    pub fn first_wrong_object<'a>(&'a self, copied: &'a Self) -> Option<&'a str> {
        self.first_wrong(copied, |_| true)
    }

    /// The same, apart from accounts and their grants.
    pub fn first_wrong_program<'a>(&'a self, copied: &'a Self) -> Option<&'a str> {
        self.first_wrong(copied, |it| !it.owner.starts_with("account "))
    }

    fn first_wrong<'a>(&'a self, copied: &'a Self, counts: fn(&Object) -> bool) -> Option<&'a str> {
        let (replayed, copied) = self.objects.as_ref().zip(copied.objects.as_ref())?;
        let all = || replayed.iter().chain(copied).filter(|(_, it)| counts(it));
        let is_gone = |owner| copied.get(owner).is_none_or(|it: &Object| it.hash == Object::GONE);
        let is_excused = |it: &&'a Object| it.is_local || (it.may_go_unlogged && is_gone(&it.owner));
        let excused = BTreeSet::from_iter(all().map(|(_, it)| it).filter(is_excused).map(|it| &it.owner));
        let differs = |name| replayed.get(name).map(|it| it.hash) != copied.get(name).map(|it| it.hash);
        all().find(|(name, it)| !excused.contains(&it.owner) && differs(*name)).map(|(name, _)| name.as_str())
    }
}
