//! What an error does to the transaction and to the session. This is decided here and nowhere else.
//!
//! Most errors, such as a duplicate key, undo only their own statement, as in MySQL. The others
//! tell the client to run its transaction again, so they must leave nothing of it. Otherwise the
//! `BEGIN` of the retry would commit the first half of a payment, or statements that were already
//! on their way would commit the second.
//!
//! For the same reason, such an error is never the end of a request that has committed something.
//! Many drivers show only the error, so the client would pay again. It gets 1180 instead.

use synod_types::TxnId;

use super::Session;
use super::transaction::State;
use super::withheld::Withheld;
use crate::error::Error;
use crate::syntax::ast::Statement;

/// What a failure would take with it. This is noted before a statement runs, so it stays true even if the
/// statement is cancelled and its transaction is dropped.
#[derive(Clone, Copy)]
pub(super) enum AtRisk {
    /// No transaction is open, or the statement ends it in any case.
    Nothing,
    /// A write that is a transaction of its own.
    Autocommit,
    /// A transaction that is being started.
    Begin,
    /// A transaction that has at most read from its snapshot.
    Snapshot,
    /// A transaction that has locked rows, or may be about to.
    Locks,
}

/// How far the current request, a query or a prepared statement's execution, has got.
#[derive(Default)]
pub(super) struct RequestProgress {
    /// How many of its statements have succeeded.
    pub statements: usize,
    /// The last transaction that it committed, explicitly or not.
    pub committed: Option<TxnId>,
    pub withheld: Option<Withheld>,
}

impl RequestProgress {
    /// The error that the request ends in, when one of its statements fails with `error`.
    pub fn ending(&self, error: Error) -> Error {
        match self.committed {
            Some(id) if error.ends_transaction() => {
                Error::failed_after_commit(id, self.statements + 1, &error)
            }
            _ => error,
        }
    }
}

impl Error {
    /// Whether it means "not committed; run the transaction again". A new error of that kind
    /// needs only to be listed here.
    pub(super) fn ends_transaction(&self) -> bool {
        self.ends_session()
            || self.is_unavailability()
            || matches!(self.code, Self::DEADLOCK | Self::CONFLICT | Self::TABLE_CHANGED)
            || matches!(self.code, Self::INTERRUPTED | Self::STATEMENT_TIMEOUT | Self::OUT_OF_MEMORY)
    }

    fn ends_session(&self) -> bool {
        matches!(self.code, Self::FENCED | Self::DISCONNECTED | Self::INTERNAL)
    }

    /// Whether it only says that this member cannot serve the statement now.
    fn is_unavailability(&self) -> bool {
        matches!(self.code, Self::TIMEOUT | Self::OVERLOADED | Self::NOT_PRIMARY)
    }
}

impl Session {
    /// What is at risk between statements.
    pub(super) fn at_risk(&self) -> AtRisk {
        match &self.state {
            // With autocommit off there is no `BEGIN`: the very first statement is part of a transaction.
            State::Idle if !self.variables.autocommit => AtRisk::Snapshot,
            State::Idle | State::Doomed(_) => AtRisk::Nothing,
            State::Open(open) if open.locked => AtRisk::Locks,
            State::Open(_) => AtRisk::Snapshot,
        }
    }

    /// What is at risk while `statement` runs. If `more_follow` in its request, they are skipped
    /// when it fails, and any of them may be half of a payment.
    pub(super) fn at_risk_in(&self, statement: &Statement<'_>, more_follow: bool) -> AtRisk {
        let locks = match statement {
            Statement::Begin { .. } => return AtRisk::Begin,
            Statement::Commit | Statement::Define(_) => return AtRisk::Nothing,
            Statement::Change(_) => true,
            Statement::Select(select) => select.locks(),
            _ => false,
        };
        match (self.at_risk(), &self.state, statement) {
            (at_risk, ..) if self.admission.primary().is_none() => at_risk,
            (AtRisk::Snapshot, ..) if locks || more_follow => AtRisk::Locks,
            (_, State::Idle, Statement::Change(_)) => AtRisk::Autocommit,
            (at_risk, ..) => at_risk,
        }
    }

    /// Applies the consequences of `error`.
    pub(super) fn fail(&mut self, error: &Error, at_risk: AtRisk) {
        match at_risk {
            _ if error.ends_session() => (self.killed, self.state) = (Some(error.clone()), State::Idle),
            AtRisk::Autocommit => self.spend_id(),
            // Any failure of `BEGIN` dooms the transaction, or the statements sent behind it would each
            // commit alone.
            AtRisk::Begin => self.doom(error),
            // The transaction has written nothing, so no part of it can be lost, and its snapshot is
            // still valid. But a retry must not be given an ID that its own `BEGIN` would spend.
            AtRisk::Snapshot if error.is_unavailability() && !self.is_attempt_with_id() => {}
            AtRisk::Snapshot | AtRisk::Locks if error.ends_transaction() => self.doom(error),
            // The statement was stopped before it could end the transaction.
            AtRisk::Nothing if matches!(self.state, State::Open(_)) => self.fail(error, self.at_risk()),
            AtRisk::Nothing | AtRisk::Snapshot | AtRisk::Locks => {}
        }
    }

    fn is_attempt_with_id(&self) -> bool {
        self.reservation.is_some() && matches!(&self.state, State::Open(open) if open.is_attempt)
    }

    /// Rolls the transaction back, and keeps failing its statements until the client ends it too.
    pub(super) fn doom(&mut self, cause: &Error) {
        let message = format!("The transaction was rolled back; send ROLLBACK. The cause: {}", cause.message);
        self.state = State::Doomed(Error { message, ..*cause });
    }
}
