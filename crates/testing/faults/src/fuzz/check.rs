//! Holds the members against each other, and against what clients were told. These are pure functions.

use std::collections::{BTreeMap, BTreeSet};

use synod_cluster::{Member, Position};

use super::contents::Contents;
use super::model::{Claim, Outcome};

/// How many lines of a difference are shown.
const SHOWN: usize = 4;

/// Something that is wrong.
#[derive(Debug)]
pub struct Finding {
    /// What it is.
    pub what: String,
    /// Words, such as a table's name or a mark, that the statements at fault probably have.
    pub clues: Vec<String>,
    /// The record of the log that is probably at fault.
    pub position: Option<Position>,
}

impl Finding {
    /// One that points to no statement.
    pub fn new(what: String) -> Finding {
        Finding { what, clues: Vec::new(), position: None }
    }

    /// Adds clues.
    pub fn about(mut self, clues: impl IntoIterator<Item = impl ToString>) -> Finding {
        self.clues.extend(clues.into_iter().map(|clue| clue.to_string()));
        self
    }
}

/// Every member must have the same rows and definitions as the first.
pub fn members_are_equal(members: &BTreeMap<Member, Contents>) -> Vec<Finding> {
    let Some((first, ours)) = members.first_key_value() else { return Vec::new() };
    let headings: BTreeSet<&String> = members.values().flat_map(|contents| contents.parts.keys()).collect();
    let difference = |heading: &String| {
        let (other, theirs) =
            members.iter().find(|(_, it)| it.parts.get(heading) != ours.parts.get(heading))?;
        let mut finding = Finding::new(format!("members {first} and {other} differ in the {heading}"));
        for (member, has, lacks) in [(first, ours, theirs), (other, theirs, ours)] {
            let lacks: BTreeSet<&String> = lacks.parts.get(heading).into_iter().flatten().collect();
            let only = has.parts.get(heading).into_iter().flatten().filter(|line| !lacks.contains(line));
            for line in only.take(SHOWN) {
                finding.what += &format!("\n    only on {member}: {line:.300}");
            }
        }
        if heading.ends_with(".marks") {
            return Some(finding.about(ours.marks.symmetric_difference(&theirs.marks).take(1)));
        }
        let statement = if heading.starts_with("definition") { "TABLE " } else { "" };
        Some(finding.about(heading.rsplit_once('.').map(|(_, table)| format!("{statement}{table}"))))
    };
    headings.into_iter().filter_map(difference).collect()
}

/// A member must hold what a client was told that it does. `status` is what it says of the claim's ID, if it was asked.
pub fn claim_is_true(claim: &Claim, contents: &Contents, status: Option<&str>) -> Option<Finding> {
    let Claim { marks, outcome, id } = claim;
    let (present, absent): (Vec<u64>, Vec<u64>) =
        marks.iter().partition(|mark| contents.marks.contains(mark));
    let true_status = if present.is_empty() { "aborted" } else { "committed" };
    let what = match outcome {
        Outcome::Committed if !absent.is_empty() => format!("lacks {absent:?}, which was acknowledged"),
        Outcome::Undone if !present.is_empty() => format!("has {present:?}, which was rolled back"),
        Outcome::Unknown if !present.is_empty() && !absent.is_empty() => {
            format!("has {present:?} and lacks {absent:?} of one transaction")
        }
        _ => {
            let wrong = status.filter(|status| *status != true_status)?;
            format!("calls {} {wrong}, though it has {present:?} of {marks:?}", id.as_ref()?)
        }
    };
    Some(Finding::new(what).about(marks.first()))
}

/// Each index must agree with its table's rows. All members can have the same corrupt one, so comparing them is not enough.
pub fn indexes_are_sound(contents: &Contents) -> Option<Finding> {
    let is_sound = |messages: &[[String; 2]]| messages.last().is_some_and(|last| last == &["status", "OK"]);
    let (table, messages) = contents.checks.iter().find(|(_, messages)| !is_sound(messages))?;
    let finding = Finding::new(format!("fails CHECK TABLE {table}: {:.600}", messages.concat().join(" ")));
    Some(finding.about(table.rsplit('.').next()))
}

/// No value of a sequence may be committed twice.
pub fn tickets_are_unique(contents: &Contents) -> Option<Finding> {
    let (ticket, marks) = contents.tickets.iter().find(|(_, marks)| marks.len() > 1)?;
    Some(Finding::new(format!("has the value {ticket} of a sequence in each of {marks:?}")).about(marks))
}

/// Members that refuse everything are equal too. So a quarter of all requests must succeed, and a mark must be acknowledged.
pub fn enough_has_succeeded<'a>(
    succeeded: usize,
    sent: usize,
    claims: impl IntoIterator<Item = &'a Claim>,
) -> Option<Finding> {
    let is_acknowledged = |claim: &&Claim| claim.outcome == Outcome::Committed && !claim.marks.is_empty();
    let acknowledged = claims.into_iter().filter(is_acknowledged).count();
    (succeeded * 4 < sent || acknowledged == 0).then(|| {
        Finding::new(format!(
            "only {succeeded} of {sent} requests succeeded, and {acknowledged} committed marks"
        ))
    })
}
