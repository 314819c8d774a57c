//! What the members remember of the comparison. The primary writes the notes, and every store keeps the newest it has seen.
//! Another store only ever ends a rest in them.

use std::collections::VecDeque;
use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use synod_config::Config;
use synod_types::codec::Added;
use synod_types::{MemberId, Position};
use tokio::sync::watch;

use super::pass::Pass;
use crate::folder::{self, Folder};
use crate::lineage::{Copies, Lineages};
use crate::verify::{Cursor, Found};

/// Each member's version of a row is cut to this length, so that the notes stay small.
const SHOWN_CHARACTERS: usize = 300;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// Grows with each change. Of two sets of notes, the one with the higher revision holds.
    pub revision: u64,
    /// The pass in which all voters take part.
    pub pass: Pass,
    /// How many of those have ended.
    pub passes: u64,
    /// When the last ended, or else the first began, since 1970.
    pub compared_at: Option<Duration>,
    /// Tables that do not wait for the pass, since they were redefined or have just stopped differing.
    pub urgent: VecDeque<Cursor>,
    /// The first difference in each of a few tables.
    pub findings: Vec<Finding>,
    /// The copies that a whole pass has cleared. If this is lost, they wait for the next.
    #[serde(default, with = "Added::<253>")]
    pub cleared: Copies,
}

/// A difference that the members have found between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// A row, named by its table and key, or a part of the schema.
    pub subject: String,
    /// The position at which it was last seen.
    pub position: Position,
    /// What each member had.
    pub versions: Vec<(MemberId, String)>,
    /// The members that differed from a majority of the voters. It is empty if there was no such majority.
    pub outvoted: Vec<MemberId>,
    /// Whether the members that serve still show it. If not, one of those that differed is down or being rebuilt.
    pub is_current: bool,
    pub(crate) cursor: Cursor,
}

/// What one store knows of the comparison.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComparisonStatus {
    /// The store with the highest knows best.
    pub revision: u64,
    /// How often all voters have compared all their rows.
    pub passes: u64,
    /// Where members are known to differ.
    pub findings: Vec<Finding>,
}

impl Finding {
    pub(super) fn new(
        found: Found,
        cursor: Cursor,
        position: Position,
        voters: &[MemberId],
        lineages: &Lineages,
    ) -> Self {
        let cut = |text: &str| text.chars().take(SHOWN_CHARACTERS).collect::<String>();
        Self {
            subject: cut(&found.difference.subject),
            position,
            versions: found.difference.versions.iter().map(|(member, row)| (*member, cut(row))).collect(),
            outvoted: outvoted(&found.groups, voters, lineages),
            is_current: true,
            cursor,
        }
    }

    pub(super) fn members(&self) -> impl Iterator<Item = MemberId> {
        self.versions.iter().map(|(member, _)| *member)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "in {}, at position {}", self.subject, self.position)?;
        self.versions.iter().try_for_each(|(member, version)| write!(f, "\n  member {member}: {version}"))
    }
}

/// The members outside the group that has a majority of all the voters, those that are absent included. Members
/// of one origin count once.
fn outvoted(groups: &[Vec<MemberId>], voters: &[MemberId], lineages: &Lineages) -> Vec<MemberId> {
    let is_majority = |group: &Vec<MemberId>| {
        2 * lineages.witnesses(group.iter().copied().filter(|member| voters.contains(member))) > voters.len()
    };
    if !groups.iter().any(is_majority) {
        return Vec::new();
    }
    groups.iter().filter(|group| !is_majority(group)).flatten().copied().collect()
}

pub(super) fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// What the rest of the store sees of the comparison.
#[derive(Default)]
pub(crate) struct Shared {
    /// This store's member, unless it takes no part.
    me: OnceLock<MemberId>,
    notes: watch::Sender<Notes>,
    /// Where this store has seen for itself that its rows are outvoted, until they are set aside.
    verdict: watch::Sender<Option<String>>,
    /// Set while it checks whether they are.
    pub(super) is_checking: AtomicBool,
}

impl Shared {
    /// Takes up what an earlier run has left.
    pub fn load(&self, config: &Config, folder: &Folder) {
        self.set_verdict(folder.verdict());
        if !config.store.compare_interval.is_zero() {
            let _ = self.me.set(config.member);
            self.merge(folder::load(&folder.comparison()).ok().flatten().unwrap_or_default());
        }
    }

    pub fn notes(&self) -> Notes {
        self.notes.borrow().clone()
    }

    pub(super) fn watch(&self) -> watch::Receiver<Notes> {
        self.notes.subscribe()
    }

    /// Keeps the newer of `offered` and its own notes, and returns those.
    pub fn merge(&self, offered: Notes) -> Notes {
        self.notes.send_if_modified(|own| {
            let is_newer = offered.revision > own.revision;
            if is_newer {
                *own = offered;
            }
            is_newer
        });
        self.notes()
    }

    pub fn status(&self) -> ComparisonStatus {
        let notes = self.notes.borrow();
        ComparisonStatus { revision: notes.revision, passes: notes.passes, findings: notes.findings.clone() }
    }

    /// Whether a pass has cleared this store's rows, which have the lineage `id`.
    pub fn has_cleared(&self, id: u64) -> bool {
        self.me.get().is_some_and(|me| self.notes.borrow().cleared.get(me) == Some(&id))
    }

    /// How long ago the last pass ended, or else the first began.
    pub fn age(&self) -> Duration {
        self.notes.borrow().compared_at.map_or(Duration::ZERO, |at| now().saturating_sub(at))
    }

    /// Fails if this store's rows must not be copied, since a copy would be one more vote for them.
    pub fn check_above_suspicion(&self) -> Result<(), String> {
        let Some(&me) = self.me.get() else { return Ok(()) };
        let is_against_me = |finding: &Finding| {
            let is_undecided = finding.outvoted.is_empty() && finding.members().any(|member| member == me);
            finding.is_current && (is_undecided || finding.outvoted.contains(&me))
        };
        if self.is_on_trial() || self.notes.borrow().findings.iter().any(is_against_me) {
            return Err("its rows differ from another member's, and no majority has the same".into());
        }
        Ok(())
    }

    /// Whether this store may be about to set its rows aside.
    pub fn is_on_trial(&self) -> bool {
        self.is_checking.load(SeqCst) || self.verdict.borrow().is_some()
    }

    pub fn set_verdict(&self, subject: Option<String>) {
        self.verdict.send_replace(subject);
    }

    /// Waits until the rows are known to be outvoted, and says where.
    pub async fn outvoted(&self) -> String {
        let mut verdict = self.verdict.subscribe();
        let subject = verdict.wait_for(Option::is_some).await.expect("the sender is held here");
        subject.clone().expect("waited for")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_of_all_the_voters_outvotes() {
        let ids = |ids: &[u8]| Vec::from_iter(ids.iter().map(|&id| MemberId::new(id)));
        let check = |groups: &[&[u8]], voters: &[u8], expected: &[u8]| {
            let groups = Vec::from_iter(groups.iter().map(|group| ids(group)));
            let originals = Lineages::of(&[&[][..]; 5]);
            assert_eq!(outvoted(&groups, &ids(voters), &originals), ids(expected), "{groups:?}");
        };
        check(&[&[1, 3], &[2]], &[1, 2, 3], &[2]);
        check(&[&[1], &[2, 3, 4], &[5]], &[1, 2, 3, 4, 5], &[1, 5]);
        check(&[&[1, 2], &[4]], &[1, 2, 3], &[4]);
        check(&[&[1], &[2]], &[1, 2], &[]);
        check(&[&[1], &[2]], &[1, 2, 3], &[]);
        check(&[&[1], &[2], &[3]], &[1, 2, 3], &[]);
        check(&[&[1, 2], &[3]], &[1, 2, 3, 4, 5], &[]);
        check(&[&[1, 4], &[2]], &[1, 2, 3], &[]);
        check(&[&[1, 2], &[3]], &[], &[]);
    }
}
