//! The primary's part: it decides what is compared next, and writes the notes.
//!
//! The pass in the notes advances only while all voters take part, so its end means that each has had every row compared.
//! While it cannot, a *side pass* goes on among the stores that are there, and steps over a table that cannot be read.

use std::time::{Duration, Instant};

use synod_types::{MemberId, MemberKind, Position};
use tokio::time::sleep;

use super::notes::now;
use super::pass::Pass;
use super::{Comparer, Finding, Notes, compare};
use crate::Engine;
use crate::lineage::Copies;
use crate::verify::{Budget, Cursor, Definitions, Outcome, Participants, Request, TableList, VerifyError};

/// How often the primary looks whether there is anything to do, and how soon it tries again after a failure.
const TICK: Duration = Duration::from_secs(1);

/// The longest wait after a step that a schema change has ended. It varies, since a fixed one can fall in step with a job
/// that changes the schema at fixed times, and then every step is ended.
const AFTER_SCHEMA_CHANGE: Duration = Duration::from_millis(200);

/// How often a known difference is looked at again, and how often stores that are missing are called.
const RETRY_EVERY: Duration = Duration::from_secs(2);

/// How long after a difference in the definitions they are compared again, before it counts.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(250);

/// How often the only voter looks for another store.
const ALONE_EVERY: Duration = Duration::from_secs(15);

/// Listing the tables takes long if there are thousands. After a schema change, the next listing waits this many times
/// as long as the last took.
const LISTING_REST_FACTOR: u32 = 20;

/// These keep the notes small. What does not fit is left to the passes.
const MAX_FINDINGS: usize = 4;
const MAX_URGENT: usize = 64;

struct Lead<'a, E: Engine> {
    comparer: &'a Comparer<E>,
    notes: Notes,
    side_pass: Pass,
    /// The schema version of the list with which that began, if it began here.
    side_version: Option<u64>,
    /// The copies that have come through a pass, and wait for the tables that were renamed or redefined during it.
    passed: Copies,
    /// The tables, and the engine's schema version before they were listed.
    definitions: Definitions,
    listed_version: Option<u64>,
    /// The schema version before the last step.
    stepped_version: u64,
    next_listing: Instant,
    next_recheck: Instant,
    /// What the last step was for, and how many in a row have failed.
    last_task: Option<Task>,
    failures: u32,
}

/// What a step can be for. Those that are due take turns in this order, so that none holds up another.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Task {
    List,
    Recheck,
    Urgent,
    Pass,
    SidePass,
}

/// Runs until it is dropped.
pub(super) async fn run<E: Engine>(comparer: &Comparer<E>) {
    let notes = comparer.state.comparison.notes();
    let mut lead = Lead {
        comparer,
        side_pass: notes.pass.clone(),
        side_version: None,
        notes,
        passed: Copies::new(),
        definitions: Definitions::new(),
        listed_version: None,
        stepped_version: 0,
        next_listing: Instant::now(),
        next_recheck: Instant::now(),
        last_task: None,
        failures: 0,
    };
    let mut laggard = None;
    let mut wait = TICK;
    loop {
        sleep(std::mem::replace(&mut wait, TICK)).await;
        lead.notes = comparer.state.comparison.notes();
        if lead.next_task(true).is_none() {
            continue;
        }
        // A store that has spoilt a step sits out the next few, so that the others get on meanwhile.
        let mut participants = comparer.gather(laggard.take()).await;
        lead.notes = comparer.state.comparison.notes();
        match lead.take_steps(&mut participants).await {
            Ok(()) => {}
            // A schema change ends a step, which is nobody's fault.
            Err(_) if lead.stepped_version != comparer.state.engine().schema_version() => {
                wait = AFTER_SCHEMA_CHANGE.mul_f64(rand::random());
            }
            Err(error) => {
                lead.failures += 1;
                if lead.failures.is_power_of_two() {
                    tracing::info!("the comparison of rows is delayed: {error}");
                }
                laggard = Some(error.member).filter(|&member| member != comparer.config.member);
            }
        }
        lead.publish();
    }
}

impl<E: Engine> Lead<'_, E> {
    /// Goes on until nothing is due, or it is time to call those that are missing.
    async fn take_steps(&mut self, participants: &mut Participants) -> Result<(), VerifyError> {
        let (members, voters) = (participants.members(), self.comparer.voters());
        self.notes.compared_at.get_or_insert(now());
        if members.len() < 2 {
            self.note_alone(&voters);
            sleep(if voters.len() == 1 { ALONE_EVERY } else { RETRY_EVERY }).await;
            return Ok(());
        }
        let has_all = !voters.is_empty() && voters.iter().all(|voter| members.contains(voter));
        let gathered = Instant::now();
        while let Some(task) = self.next_task(has_all) {
            self.last_task = Some(task);
            let pause = self.step(task, participants, &voters).await?;
            participants.release_snapshots();
            self.publish();
            participants.ask::<Notes>(&Request::Share(self.notes.clone().into())).await?;
            sleep(pause).await;
            if self.comparer.voters() != voters || (!has_all && gathered.elapsed() > RETRY_EVERY) {
                return Ok(());
            }
        }
        if !has_all {
            sleep(RETRY_EVERY).await;
        }
        Ok(())
    }

    /// There is no other store to compare with, for now or for good.
    fn note_alone(&mut self, voters: &[MemberId]) {
        self.notes.findings.iter_mut().for_each(|finding| finding.is_current = false);
        if voters.len() == 1 {
            let mut findings = std::mem::take(&mut self.notes.findings);
            findings.retain(|finding| self.awaits_a_member(finding, voters));
            self.notes.findings = findings;
            self.notes.pass.finish(now(), self.definitions.len(), self.interval());
            self.notes.compared_at = Some(now());
        }
    }

    fn next_task(&self, has_all: bool) -> Option<Task> {
        let is_listed = self.listed_version == Some(self.comparer.state.engine().schema_version());
        let may_list = Instant::now() >= self.next_listing;
        let is_pass_due = self.notes.pass.is_due(now(), self.interval());
        let is_held_up = is_pass_due && (!has_all || self.failures > 0);
        if self.listed_version.is_none() {
            return may_list.then_some(Task::List);
        }
        let tasks = [
            (Task::List, !is_listed && may_list),
            (Task::Recheck, !self.notes.findings.is_empty() && Instant::now() >= self.next_recheck),
            (Task::Urgent, has_all && !self.notes.urgent.is_empty()),
            (Task::Pass, has_all && is_pass_due),
            (Task::SidePass, is_held_up && self.side_pass.is_due(now(), self.interval())),
        ];
        let due = || tasks.iter().filter(|(_, is_due)| *is_due).map(|(task, _)| *task);
        due().find(|&task| Some(task) > self.last_task).or(due().next())
    }

    /// Returns how long to pause after it.
    async fn step(
        &mut self,
        task: Task,
        participants: &mut Participants,
        voters: &[MemberId],
    ) -> Result<Duration, VerifyError> {
        self.stepped_version = self.comparer.state.engine().schema_version();
        let position = self.comparer.take_snapshots(participants).await?;
        let mut step = Step { participants, voters, position, budget: Budget::default() };
        match task {
            Task::Recheck => self.recheck(&mut step).await?,
            Task::List => self.list(&mut step, self.stepped_version).await?,
            Task::Urgent => self.compare_urgent(&mut step).await?,
            Task::Pass => {
                let mut pass = self.notes.pass.clone();
                let walked = self.walk(&mut pass, &mut step).await;
                self.notes.pass = pass;
                if walked? {
                    self.notes.passes += 1;
                    self.notes.compared_at = Some(now());
                }
                (self.side_pass, self.side_version) = (self.notes.pass.clone(), None);
                self.failures = 0;
            }
            Task::SidePass => {
                let mut pass = self.side_pass.clone();
                if pass.is_at_start() {
                    self.side_version = self.listed_version;
                    self.passed.clear();
                }
                let walked = self.walk(&mut pass, &mut step).await;
                if walked.is_err() {
                    pass.copies.clear();
                }
                if walked.is_err() && !pass.next_table(&self.definitions) {
                    pass.finish(now(), self.definitions.len(), self.interval());
                }
                self.side_pass = pass;
                walked?;
            }
        }
        self.clear_copies();
        self.comparer.bytes.add(step.budget.bytes);
        Ok(self.notes.pass.pause(step.budget.elapsed(), step.budget.bytes, self.interval()))
    }

    /// Gives the copies that have come through a pass a vote of their own, once no table can have slipped past it.
    fn clear_copies(&mut self) {
        let version = Some(self.comparer.state.engine().schema_version());
        // Urgent tables wait for all voters. But a pass beside which no schema has changed has seen those too.
        let has_seen_all = self.notes.urgent.is_empty() || self.side_version == version;
        if !self.notes.findings.is_empty() {
            self.passed.clear();
        } else if self.listed_version == version && has_seen_all {
            for (member, id) in std::mem::take(&mut self.passed) {
                tracing::info!("a whole pass has cleared the rows that member {member} had copied");
                self.notes.cleared.insert(member, id);
            }
        }
    }

    /// Lists the tables, and has those that are new or redefined compared first, after the catalog.
    async fn list(&mut self, step: &mut Step<'_>, version: u64) -> Result<(), VerifyError> {
        let began = Instant::now();
        let listed = step.participants.ask::<Definitions>(&Request::Definitions).await;
        self.next_listing = Instant::now() + TICK.max(began.elapsed() * LISTING_REST_FACTOR);
        // A store may lack a table, so all their lists count.
        let definitions: Definitions = listed?.into_iter().flatten().collect();
        if self.listed_version.is_some_and(|listed| listed != version) {
            let is_changed = |(table, now): &(&_, &u64)| self.definitions.get(*table) != Some(now);
            let changed =
                Vec::from_iter(definitions.iter().filter(is_changed).map(|(table, _)| table.clone()));
            self.hasten(TableList::catalog());
            changed.into_iter().for_each(|table| self.hasten(table));
        }
        self.definitions = definitions;
        self.listed_version = Some(version);
        Ok(())
    }

    fn hasten(&mut self, table: (String, String)) {
        let urgent = &mut self.notes.urgent;
        if let Some(cursor) = urgent.iter_mut().find(|cursor| cursor.table == table) {
            cursor.after = None;
        } else if urgent.len() < MAX_URGENT {
            urgent.push_back(Cursor::at_start_of(table));
        }
    }

    /// A table in which the step fails goes to the back of the queue.
    async fn compare_urgent(&mut self, step: &mut Step<'_>) -> Result<(), VerifyError> {
        while let Some(mut cursor) = self.notes.urgent.pop_front() {
            match self.compare_table(&mut cursor, step).await {
                Ok(true) => {}
                Ok(false) => self.notes.urgent.push_front(cursor),
                Err(error) => {
                    self.notes.urgent.push_back(cursor);
                    return Err(error);
                }
            }
            if step.budget.is_spent() {
                break;
            }
        }
        Ok(())
    }

    /// Takes `pass` a step further, and returns whether it has ended.
    async fn walk(&mut self, pass: &mut Pass, step: &mut Step<'_>) -> Result<bool, VerifyError> {
        let present = step.participants.members();
        let is_whole_cluster = self.comparer.state.view.borrow().as_ref().is_some_and(|view| {
            let members = Vec::from_iter(view.membership.of_kind(MemberKind::Full));
            !members.is_empty() && members.iter().all(|member| present.contains(member))
        });
        pass.test(step.participants.lineages.testable_copies(is_whole_cluster));
        let mut has_ended = false;
        while !has_ended && !step.budget.is_spent() {
            if self.compare_table(&mut pass.cursor, step).await? {
                has_ended = !pass.next_table(&self.definitions);
            }
            // What follows a difference in its table has not been compared.
            if !self.notes.findings.is_empty() {
                pass.copies.clear();
            }
        }
        pass.count(now(), step.budget.bytes);
        if has_ended {
            self.passed.append(&mut pass.copies);
            pass.finish(now(), self.definitions.len(), self.interval());
        }
        Ok(has_ended)
    }

    /// Returns whether the table is done with. What follows a difference is compared once that is gone.
    async fn compare_table(&mut self, cursor: &mut Cursor, step: &mut Step<'_>) -> Result<bool, VerifyError> {
        cursor.check(&self.definitions);
        let mut outcome = compare(step.participants, cursor, &mut step.budget).await?;
        if matches!(outcome, Outcome::Differs(_)) && cursor.table == TableList::catalog() {
            // No snapshot covers definitions, so a table that a statement is making, and will not keep, can show on one
            // store for a moment. Only what is still there at a second look counts.
            step.participants.release_snapshots();
            sleep(SECOND_LOOK_AFTER).await;
            step.position = self.comparer.take_snapshots(step.participants).await?;
            outcome = compare(step.participants, cursor, &mut step.budget).await?;
        }
        match outcome {
            Outcome::BudgetSpent => Ok(false),
            Outcome::TableDone => Ok(true),
            Outcome::Differs(found) => {
                self.note(Finding::new(
                    found,
                    cursor.clone(),
                    step.position,
                    step.voters,
                    &step.participants.lineages,
                ));
                Ok(true)
            }
        }
    }

    fn note(&mut self, finding: Finding) {
        let findings = &mut self.notes.findings;
        let known = findings.iter().position(|known| known.cursor.table == finding.cursor.table);
        if known.is_none_or(|index| findings[index].subject != finding.subject) {
            tracing::error!("members differ: {finding}");
        }
        if let Some(index) = known {
            findings[index] = finding;
        } else if findings.len() < MAX_FINDINGS {
            findings.push(finding);
        }
    }

    /// Looks at each known difference again. One is forgotten only once all who had a part in it agree.
    async fn recheck(&mut self, step: &mut Step<'_>) -> Result<(), VerifyError> {
        self.next_recheck = Instant::now() + RETRY_EVERY;
        for index in (0..self.notes.findings.len()).rev() {
            let finding = self.notes.findings[index].clone();
            let mut cursor = finding.cursor.clone();
            cursor.check(&self.definitions);
            let outcome = compare(step.participants, &mut cursor, &mut Budget::for_one_range()).await?;
            if let Outcome::Differs(found) = outcome {
                self.note(Finding::new(
                    found,
                    cursor,
                    step.position,
                    step.voters,
                    &step.participants.lineages,
                ));
            } else if self.awaits_a_member(&finding, &step.participants.members()) {
                self.notes.findings[index] = Finding { is_current: false, ..finding };
            } else {
                tracing::info!("the members now agree in {}", finding.subject);
                self.notes.findings.remove(index);
                self.hasten(finding.cursor.table);
            }
        }
        Ok(())
    }

    /// Whether a member that had a part in `finding` still belongs to the cluster, and is not among `present`.
    fn awaits_a_member(&self, finding: &Finding, present: &[MemberId]) -> bool {
        let view = self.comparer.state.view.borrow();
        let belongs = |member| view.as_ref().is_none_or(|view| view.membership.get(member).is_some());
        finding.members().any(|member| belongs(member) && !present.contains(&member))
    }

    /// Makes the notes this store's own, if they have changed. The others get them with the next exchange.
    fn publish(&mut self) {
        let shared = &self.comparer.state.comparison;
        let known = shared.notes();
        if self.notes != known {
            // A copy that ends the rest at this moment adds one, and must not hide what has been found.
            self.notes.revision = known.revision.saturating_add(2);
            shared.merge(self.notes.clone());
        }
    }

    fn interval(&self) -> Duration {
        self.comparer.config.store.compare_interval
    }
}

/// The stores' snapshots at one position, and what has been read from them.
struct Step<'a> {
    participants: &'a mut Participants,
    voters: &'a [MemberId],
    position: Position,
    budget: Budget,
}
