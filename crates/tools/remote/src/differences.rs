//! What the members have found by comparing their rows, and the rows that they have set aside.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use synod_runtime::Finding;
use synod_types::{MemberId, Position};

use super::ClusterPoll;

const SEE_RUNBOOK: &str = "See \"Stores that differ\" in the runbook.";

/// A row or a definition that is not the same on all members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Difference {
    /// A row, named by its table and key, or a part of the schema.
    pub subject: String,
    /// The position at which it was last seen.
    pub position: Position,
    /// What each member had.
    pub versions: BTreeMap<String, String>,
    /// The members that differ from a majority of the voters. It is empty if there is no such majority.
    pub outvoted: Vec<MemberId>,
}

impl Difference {
    /// As the store with the newest notes knows them.
    pub(super) fn all(poll: &ClusterPoll) -> Vec<Self> {
        let stores = poll.members().filter_map(|(_, seen)| seen.store.as_ref().ok()?.comparison.as_ref());
        let newest = stores.max_by_key(|comparison| comparison.revision);
        newest.iter().flat_map(|comparison| &comparison.findings).map(Self::of).collect()
    }

    fn of(finding: &Finding) -> Self {
        Self {
            subject: finding.subject.clone(),
            position: finding.position,
            versions: finding
                .versions
                .iter()
                .map(|(member, row)| (member.to_string(), row.clone()))
                .collect(),
            outvoted: finding.outvoted.clone(),
        }
    }

    pub(super) fn advice(&self) -> String {
        let names: Vec<_> = self.outvoted.iter().map(|member| format!("member {member}")).collect();
        let outlook = if names.is_empty() {
            "No majority of the voters agrees, so no rows are moved. A recent copy and its donor count as one.".into()
        } else {
            format!("The majority outvotes {}, which keeps its rows and is rebuilt.", names.join(" and "))
        };
        let versions = self.versions.iter().map(|(member, row)| format!("\n  member {member}: {row}"));
        let (subject, position, versions) = (&self.subject, self.position, String::from_iter(versions));
        format!(
            "Members are known to differ in {subject}, at position {position}. {outlook} {SEE_RUNBOOK}{versions}"
        )
    }
}

pub(super) fn on_kept_rows(poll: &ClusterPoll) -> Vec<String> {
    let mut advice = Vec::new();
    for (id, seen) in poll.members() {
        for kept in seen.store.iter().flat_map(|store| &store.kept) {
            let why = match &kept.outvoted_in {
                Some(subject) => format!("a majority outvoted in {subject}"),
                None => "the log contradicted".into(),
            };
            let again = kept
                .outvoted_in
                .as_ref()
                .map_or("", |_| " If it is outvoted there again, it serves nothing until then.");
            advice.push(format!(
                "Member {id} keeps rows that {why}, in {}. Remove them once you know what happened.{again} {SEE_RUNBOOK}",
                kept.folder
            ));
        }
    }
    advice
}
