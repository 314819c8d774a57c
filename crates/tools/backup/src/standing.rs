//! A backup is a copy of one member's rows, and so needs a second witness.
//!
//! The members' comparison is one. `confirm` runs it at once, and `create` and `follow` note in the catalog what the continuous
//! one has made of those rows since. An older backup is another, once the log has been replayed on it. That takes the engine, and so is for this crate's caller to do.

use serde::{Deserialize, Serialize};
use synod_remote::ClusterPoll;
use synod_runtime::Finding;
use synod_runtime::admin::StoreStatus;
use synod_types::{Position, Timestamp};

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
    /// A whole comparison after the backup has found them on other voters too, or they are those of the only voter. It may
    /// hold only [from a later position on](Backup::confirmed_from).
    Confirmed,
}

/// A position, and a time by which it had been committed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Milestone {
    /// The position.
    pub position: Position,
    /// The time.
    pub by: Timestamp,
}

/// A backup's new standing, and [from where on](Backup::confirmed_from) it holds.
pub(crate) type Verdict = (Standing, Option<Milestone>);

const SUSPECT: Verdict = (Standing::Suspect, None);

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
    for (name, _) in news.iter().filter(|(_, verdict)| *verdict == SUSPECT) {
        tracing::warn!("backup {name} is suspect: {}; run `synod backup create`", Backup::SUSPECT);
    }
    enter(archive, &news).await
}

/// Gives backups, by their names, another standing. One that is suspect stays so.
pub(crate) async fn enter(archive: &Archive, news: &[(String, Verdict)]) -> Result<Catalog> {
    let enter = |catalog: &mut Catalog| {
        for backup in catalog.backups.iter_mut().filter(|it| it.standing != Standing::Suspect) {
            if let Some((_, verdict)) = news.iter().find(|(name, _)| *name == backup.name()) {
                (backup.standing, backup.confirmed_from) = *verdict;
            }
        }
    };
    archive.update(enter).await
}

fn judge(backup: &Backup, poll: &ClusterPoll) -> Option<Verdict> {
    let is_against = |finding: &Finding| {
        let is_undecided =
            finding.outvoted.is_empty() && finding.versions.iter().any(|it| it.0 == backup.member);
        finding.position >= backup.position && (is_undecided || finding.outvoted.contains(&backup.member))
    };
    let comparisons = poll.members().filter_map(|(_, seen)| seen.store.as_ref().ok()?.comparison.as_ref());
    if comparisons.max_by_key(|it| it.revision).is_some_and(|newest| newest.findings.iter().any(is_against)) {
        return Some(SUSPECT);
    }
    let source = backup.source?;
    // A log node that is not the leader may not have heard of a new member yet.
    let (_, best) = poll.best_log_node().ok().filter(|(_, it)| it.leader == Some(it.node.member))?;
    let Some(member) = best.view.membership.get(backup.member) else { return Some(SUSPECT) };
    let store = poll.member(backup.member).ok()?.store.as_ref().ok()?;
    if store.lineage.as_ref()?.id != source.rows {
        return Some(SUSPECT);
    }
    // The first of the two may have begun before the checkpoint.
    let comparison = store.comparison.as_ref()?;
    let is_cleared = comparison.passes >= source.passes + 2 && comparison.findings.is_empty();
    // A rename can move a wrong row behind a pass, which ends all the same. So after a rewrite no position is confirmed.
    let is_unchanged = after_rewrites(backup, store.applied, poll).is_none();
    (is_cleared && member.vote.is_some() && is_unchanged).then_some((Standing::Confirmed, None))
}

/// The store that `backup` was taken from, if it says that it still has those rows.
pub(crate) fn source_store<'a>(backup: &Backup, poll: &'a ClusterPoll) -> Option<&'a StoreStatus> {
    let store = poll.member(backup.member).ok()?.store.as_ref().ok()?;
    (store.lineage.as_ref()?.id == backup.source?.rows).then_some(store)
}

/// From where on it speaks for `backup` that its member's rows were right at `compared`, unless that is from its start.
///
/// All stores apply the same log, so any that has got as far can tell. One that has restarted may know less.
pub(crate) fn after_rewrites(backup: &Backup, compared: Position, poll: &ClusterPoll) -> Option<Milestone> {
    let stores = poll.members().filter_map(|(_, seen)| seen.store.as_ref().ok());
    let rewrites = stores.filter(|it| it.applied >= compared).filter_map(|it| it.last_rewrite);
    let last = rewrites.fold(compared, Position::min);
    // The result of a schema change may follow it in the log.
    (last > backup.position).then(|| Milestone { position: last.next().min(compared), by: Timestamp::now() })
}

impl Backup {
    /// From where on a replay or the members have spoken for the rows that it gives.
    pub fn trusted_from(&self) -> Option<Position> {
        match self.standing {
            _ if self.is_borne_out => Some(self.position),
            Standing::Confirmed => Some(self.confirmed_from.map_or(self.position, |from| from.position)),
            Standing::Unconfirmed | Standing::Suspect => None,
        }
    }

    /// Whether they have spoken for those at `position`.
    pub fn is_trusted_at(&self, position: Position) -> bool {
        self.trusted_from().is_some_and(|from| from <= position)
    }

    /// From where on a restore uses it if no replay can be compared with it. One that has no rows yet needs no witness, nor
    /// does one from a release that promised none.
    pub fn accepted_from(&self) -> Option<Position> {
        if self.needs_witness && self.position > Position(0) {
            self.trusted_from()
        } else {
            Some(self.position)
        }
    }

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
