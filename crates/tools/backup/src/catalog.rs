//! What has been put into an archive.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use synod_types::{ArchiveState, MemberId, Position, Timestamp, Tip};

use crate::standing::{Milestone, Source, Standing};

/// The fields that a later release has added. They are kept when the catalog is written again.
type Unknown = serde_json::Map<String, serde_json::Value>;

/// The table of contents of an archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// The cluster's engine.
    pub engine: String,
    /// Its default database, if that was known.
    pub database: Option<String>,
    /// In the order in which they were begun.
    pub backups: Vec<Backup>,
    /// In the order of the log, with a gap between any two.
    pub log: Vec<Stretch>,
    /// The records that an operator has voided, perhaps after they were archived. A restore passes over them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub voids: BTreeSet<Position>,
    /// How often it has been changed. This tells which of its two files is newer.
    #[serde(default)]
    pub(crate) revision: u64,
    #[serde(flatten)]
    pub(crate) unknown: Unknown,
}

/// A copy of the rows at one position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backup {
    /// The last transaction in its rows.
    pub position: Position,
    /// The member that it is taken from.
    pub member: MemberId,
    /// The ID of that member's checkpoint.
    pub checkpoint: u64,
    /// What that member had applied soon after the checkpoint. It tells which history the rows belong to.
    pub witness: Tip,
    /// When the checkpoint was begun.
    pub taken_at: Timestamp,
    /// The size of its files, before they are compressed.
    pub bytes: u64,
    /// The size of each piece that they are cut into.
    pub piece_bytes: u64,
    /// Whether all of it is in the archive. Until then it restores nothing.
    pub is_whole: bool,
    /// The void records that its rows are known not to have applied.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped: Vec<Position>,
    /// Whether other members have had the same rows.
    #[serde(default)]
    pub standing: Standing,
    /// If it is set, the members have confirmed only what the log makes of these rows from there on. A table was dropped or
    /// rewritten before they could compare it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed_from: Option<Milestone>,
    /// Whether a restore refuses it unless it is confirmed, borne out by a replay, or named. It is false for one from a release
    /// that did not confirm its backups as it took them.
    #[serde(default)]
    pub needs_witness: bool,
    /// Whether the whole log or a trusted backup led to the same rows, before that was pruned.
    #[serde(default)]
    pub is_borne_out: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) source: Option<Source>,
    #[serde(flatten)]
    pub(crate) unknown: Unknown,
}

/// A stretch of the log that is archived without a gap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    /// The position before its first transaction.
    pub after: Position,
    /// Its last transaction, once it has one.
    pub last: Option<Tip>,
    #[serde(flatten)]
    unknown: Unknown,
}

impl Backup {
    /// What it is called in the archive and on the command line.
    pub fn name(&self) -> String {
        format!("{}-{:016x}", self.position, self.checkpoint)
    }
}

impl Stretch {
    /// The position at which it ends.
    pub fn through(&self) -> Position {
        self.last.map_or(self.after, |last| last.position)
    }

    pub(crate) fn continues(&self, position: Position) -> bool {
        (self.after..=self.through()).contains(&position)
    }
}

impl Catalog {
    /// The backups that were finished, apart from those whose rows hold a void record.
    pub fn whole_backups(&self) -> impl DoubleEndedIterator<Item = &Backup> {
        self.backups.iter().filter(|backup| backup.is_whole && self.void_in(backup).is_none())
    }

    /// A record that the rows of `backup` had applied before it was voided.
    pub fn void_in(&self, backup: &Backup) -> Option<Position> {
        self.voids.range(..=backup.position).copied().find(|void| !backup.skipped.contains(void))
    }

    /// Takes back each confirmation that may rest on a void record. The record may have removed a wrong row before the members
    /// were compared, and a restore now passes over it.
    pub(crate) fn withdraw_confirmations(&mut self) {
        for backup in self.backups.iter_mut().filter(|it| it.standing == Standing::Confirmed) {
            let Some(from) = backup.confirmed_from else { continue };
            if self.voids.iter().any(|&void| backup.position < void && void <= from.position) {
                // Without its source, no later pass of the comparison confirms it again.
                (backup.standing, backup.confirmed_from, backup.source) = (Standing::Unconfirmed, None, None);
            }
        }
    }

    /// The last position to which the log was archived without a gap after `backup`.
    pub(crate) fn reach_of(&self, backup: &Backup) -> Position {
        let stretch = self.log.iter().find(|stretch| stretch.continues(backup.position));
        stretch.map_or(backup.position, Stretch::through)
    }

    /// Where the archived log ends, if it has begun.
    pub(crate) fn archived(&self) -> Option<Position> {
        self.log.last().map(Stretch::through)
    }

    /// Whether the log that is being archived continues none of the backups.
    pub fn has_gap(&self) -> bool {
        let newest = self.whole_backups().map(|backup| backup.position).max();
        newest.zip(self.log.last()).is_some_and(|(newest, stretch)| newest < stretch.after)
    }

    /// Transactions that are in a cluster's log only if all that can be restored is.
    pub fn witnesses(&self) -> impl Iterator<Item = Tip> {
        self.whole_backups().map(|backup| backup.witness).chain(self.log.iter().filter_map(|it| it.last))
    }

    /// What the cluster is told.
    pub(crate) fn state(&self) -> ArchiveState {
        let last = self.log.iter().filter_map(|stretch| stretch.last).next_back();
        ArchiveState {
            archived: self.archived(),
            current_at: last.map(|last| last.time).unwrap_or_default(),
            backed_up_at: self.whole_backups().map(|backup| backup.taken_at).max(),
            has_gap: self.has_gap(),
            voids: self.voids.len() as u32,
        }
    }

    /// Has the archived log go on after `after`, unless it has got that far.
    pub(crate) fn begin_stretch(&mut self, after: Position) {
        if self.log.last().is_none_or(|stretch| stretch.through() < after) {
            self.log.retain(|stretch| stretch.last.is_some());
            self.log.push(Stretch { after, last: None, unknown: Unknown::new() });
        }
    }

    /// Counts a segment, if the archived log ends where that begins.
    pub(crate) fn extend(&mut self, after: Position, through: Tip) {
        if let Some(stretch) = self.log.last_mut().filter(|stretch| stretch.through() == after) {
            stretch.last = Some(through);
        }
    }
}
