//! What a client may conclude from the answers on one connection. It follows docs/using/transaction-ids.md, and knows nothing
//! of rows but the marks.

use super::script::{Mark, Role, Step};

/// What became of some work, as far as its client was told.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    /// It is on every member.
    Committed,
    /// It is on none.
    Undone,
    /// All of it is on every member, or none of it on any.
    Unknown,
}

/// Something that a client was told.
#[derive(Clone, Debug, PartialEq)]
pub struct Claim {
    /// What the work wrote.
    pub marks: Vec<Mark>,
    /// What became of it.
    pub outcome: Outcome,
    /// An ID whose status must say the same.
    pub id: Option<String>,
}

/// One connection's transactions.
#[derive(Clone, Default)]
pub struct Model {
    /// What is settled so far.
    pub claims: Vec<Claim>,
    is_manual: bool,
    transaction: Transaction,
}

#[derive(Clone, Default)]
struct Transaction {
    has_begun: bool,
    /// Whether it has written a mark, even one that was undone since. Only then has it surely used up its ID.
    has_written: bool,
    id: Option<String>,
    marks: Vec<Mark>,
    /// Each name, with the number of marks before it.
    savepoints: Vec<(String, usize)>,
}

impl Model {
    /// Whether a write now waits for a commit.
    pub fn is_in_transaction(&self) -> bool {
        self.is_manual || self.transaction.has_begun
    }

    /// Whether this step would end a transaction, be it one of its own.
    pub fn is_ended_by(&self, step: &Step) -> bool {
        match step.role {
            Role::Commit | Role::Make | Role::Rollback | Role::Reset | Role::Opaque => true,
            Role::Begin => self.is_in_transaction(),
            Role::Automatic => self.is_manual,
            Role::Manual | Role::Id => false,
            Role::Login | Role::Do | Role::Mark | Role::Call | Role::Savepoint | Role::RollbackTo => {
                !self.is_in_transaction()
            }
        }
    }

    /// The server gave this ID for the open transaction, or else the next.
    pub fn was_given(&mut self, id: String) {
        self.transaction.id = Some(id);
    }

    /// Whether the failed step may have been a write that could not run, with no transaction open. The ID must then be asked for again.
    pub fn may_be_doubtful_after(&self, step: &Step) -> bool {
        let Transaction { has_begun, has_written, id, .. } = &self.transaction;
        self.is_manual && id.is_some() && !(*has_begun || *has_written) && step.role != Role::RollbackTo
    }

    /// The server has answered that question. An ID that it has replaced must read `aborted`.
    pub fn was_given_again(&mut self, id: String) {
        if let old @ Some(_) = self.transaction.id.replace(id.clone()).filter(|old| *old != id) {
            self.claims.push(Claim { marks: Vec::new(), outcome: Outcome::Undone, id: old });
        }
    }

    /// The step was answered with OK.
    pub fn succeeded(&mut self, step: &Step) {
        self.advance(step, Outcome::Committed);
    }

    /// These steps were sent and not answered, and the connection is given up. Only the last may end a transaction.
    /// A request stops at its first error, so if that one ran, then all before it had succeeded.
    pub fn unanswered(&mut self, steps: &[Step]) {
        steps.iter().for_each(|step| self.advance(step, Outcome::Unknown));
        self.rolled_back();
    }

    /// The step failed. If it would have ended a transaction, the client now does. Otherwise that goes on.
    pub fn failed(&mut self, step: &Step, denies_commit: bool) {
        if matches!(step.role, Role::Mark | Role::Make) {
            self.claim(vec![step.mark], Outcome::Undone);
        }
        if !self.is_ended_by(step) {
            return;
        }
        match step.role {
            Role::Opaque => self.transaction = Transaction::default(),
            // A schema change can commit what was open, and then fail.
            Role::Commit | Role::Make | Role::Begin | Role::Automatic if !denies_commit => {
                self.end(Outcome::Unknown)
            }
            _ => self.rolled_back(),
        }
    }

    /// The whole transaction was rolled back.
    pub fn rolled_back(&mut self) {
        self.end(Outcome::Undone);
    }

    fn advance(&mut self, step: &Step, of_commit: Outcome) {
        let ends = self.is_ended_by(step);
        let savepoint = || step.text().rsplit(' ').next().unwrap_or_default().to_string();
        match step.role {
            Role::Mark => self.write(step.mark),
            // With autocommit on, each statement of the program is a transaction of its own.
            Role::Call if !ends => {
                self.write(step.mark);
                self.claim(vec![step.ghost()], Outcome::Undone);
            }
            Role::Savepoint => self.transaction.savepoints.push((savepoint(), self.transaction.marks.len())),
            Role::RollbackTo => self.roll_back_to(&savepoint()),
            Role::Rollback | Role::Reset => self.rolled_back(),
            Role::Opaque => self.transaction = Transaction::default(),
            _ => {}
        }
        if ends {
            self.end(of_commit);
        }
        match step.role {
            Role::Make => self.claim(vec![step.mark], of_commit),
            Role::Begin => self.transaction.has_begun = true,
            Role::Manual => self.is_manual = true,
            Role::Automatic | Role::Reset => self.is_manual = false,
            _ => {}
        }
    }

    fn write(&mut self, mark: Mark) {
        self.transaction.marks.push(mark);
        self.transaction.has_written = true;
    }

    fn roll_back_to(&mut self, name: &str) {
        let Transaction { savepoints, marks, .. } = &mut self.transaction;
        // The server knows savepoints from before it counts a transaction as open, which an error makes us forget.
        let kept = savepoints.iter().rposition(|savepoint| savepoint.0 == name).map_or(0, |index| index + 1);
        savepoints.truncate(kept);
        let undone = marks.split_off(savepoints.last().map_or(0, |savepoint| savepoint.1));
        self.claim(undone, Outcome::Undone);
    }

    fn end(&mut self, outcome: Outcome) {
        let Transaction { has_written, id, marks, .. } = std::mem::take(&mut self.transaction);
        // A commit without a mark may have written other rows or none, and its ID may read either way.
        if !marks.is_empty() || (has_written && outcome == Outcome::Undone) {
            self.claims.push(Claim { marks, outcome, id });
        }
    }

    fn claim(&mut self, marks: Vec<Mark>, outcome: Outcome) {
        if !marks.is_empty() {
            self.claims.push(Claim { marks, outcome, id: None });
        }
    }
}
