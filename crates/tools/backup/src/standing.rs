//! A backup is a copy of one member's rows, and so needs a second witness.
//!
//! The members' comparison is one. `create` and `follow` note in the catalog what it has made of those rows since. An older
//! backup is another, once the log has been replayed on it. That takes the engine, and so is for this crate's caller to do.

use serde::{Deserialize, Serialize};
use synod_remote::ClusterPoll;
use synod_runtime::Finding;
use synod_runtime::admin::StoreStatus;

use crate::{Archive, Backup, Catalog, Inventory, Result};

/// What the other members have said to the rows that a backup was taken from, from the worst to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// They have differed from the others', or were replaced before they had been compared.
    Suspect,
    /// Nothing yet.
    #[default]
    Unconfirmed,
    /// A whole pass, begun after the backup, has found them to be the same on all voters.
    Confirmed,
}

/// The rows that a backup was taken from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Source {
    /// The ID of their lineage.
    rows: u64,
    /// How many passes of the comparison had ended.
    passes: u64,
}

impl Source {
    /// From the member's status before and after it made the checkpoint. One of an earlier build does not say.
    pub fn of(before: &StoreStatus, after: &StoreStatus) -> Option<Self> {
        Some(Self { rows: before.lineage.as_ref()?.id, passes: after.comparison.as_ref()?.passes })
    }
}

/// Enters in the catalog what has become known of the backups that were unconfirmed.
pub(crate) async fn note(poll: &ClusterPoll, archive: &Archive, catalog: Catalog) -> Result<Catalog> {
    let open = catalog.backups.iter().filter(|backup| backup.standing == Standing::Unconfirmed);
    let news = Vec::from_iter(open.filter_map(|backup| Some((backup.name(), judge(backup, poll)?))));
    if news.is_empty() {
        return Ok(catalog);
    }
    for (name, _) in news.iter().filter(|(_, standing)| *standing == Standing::Suspect) {
        tracing::warn!("backup {name} is suspect: {}; run `synod backup create`", Backup::SUSPECT);
    }
    let enter = |catalog: &mut Catalog| {
        for backup in catalog.backups.iter_mut().filter(|it| it.standing != Standing::Suspect) {
            if let Some((_, standing)) = news.iter().find(|(name, _)| *name == backup.name()) {
                backup.standing = *standing;
            }
        }
    };
    archive.update(enter).await
}

fn judge(backup: &Backup, poll: &ClusterPoll) -> Option<Standing> {
    let is_against = |finding: &Finding| {
        let is_undecided =
            finding.outvoted.is_empty() && finding.versions.iter().any(|it| it.0 == backup.member);
        finding.position >= backup.position && (is_undecided || finding.outvoted.contains(&backup.member))
    };
    let comparisons = poll.members().filter_map(|(_, seen)| seen.store.as_ref().ok()?.comparison.as_ref());
    if comparisons.max_by_key(|it| it.revision).is_some_and(|newest| newest.findings.iter().any(is_against)) {
        return Some(Standing::Suspect);
    }
    let source = backup.source?;
    // A log node that is not the leader may not have heard of a new member yet.
    let (_, best) = poll.best_log_node().ok().filter(|(_, it)| it.leader == Some(it.node.member))?;
    let Some(member) = best.view.membership.get(backup.member) else { return Some(Standing::Suspect) };
    let store = poll.member(backup.member).ok()?.store.as_ref().ok()?;
    if store.lineage.as_ref()?.id != source.rows {
        return Some(Standing::Suspect);
    }
    // The first of the two may have begun before the checkpoint.
    let comparison = store.comparison.as_ref()?;
    let is_cleared = comparison.passes >= source.passes + 2 && comparison.findings.is_empty();
    (is_cleared && member.vote.is_some()).then_some(Standing::Confirmed)
}

impl Backup {
    /// What it means that a backup is [suspect](Standing::Suspect), for messages.
    pub const SUSPECT: &str = "the rows that it was taken from have differed from other members', or were replaced before they were compared";
}

impl Inventory {
    /// The older backups from which the log reaches `backup`, and which should then have its rows. The oldest comes
    /// first, since a row that is wrong in one backup of a member is wrong in its later ones too.
    pub fn witnesses_of(&self, backup: &Backup) -> Vec<&Backup> {
        let is_older = |it: &&Backup| (it.position, it.taken_at) < (backup.position, backup.taken_at);
        let older = self.backups().into_iter().rev().filter(is_older);
        older.filter(|it| self.reach_of(it) >= backup.position).collect()
    }
}
