//! Answers that are buffered before they may be sent.
//!
//! `SELECT ... FOR UPDATE` has to wait until its rows are chosen and confirmed, and holds their locks
//! meanwhile. But a client that has sent more statements in the same request does not look at the rows
//! before those have run. So the rows are *withheld* in the sink, and the transaction goes on. Usually it
//! commits within the request, and a commit that is chosen proves both things at no cost. Otherwise the
//! session waits before the sink sends anything. If that wait fails, the answers are retracted, and the
//! client gets the error in their place.

use std::pin::pin;

use synod_transactions::Error as StoreError;
use synod_types::Position;

use super::Session;
use super::transaction::Open;
use crate::Sink;
use crate::error::{Error, Result};
use crate::syntax::ast::Statement;

/// The answers from the sink's mark on, all of which belong to one transaction.
#[derive(Clone, Copy)]
pub(super) struct Withheld {
    /// The highest position whose effects they show.
    rests_on: Position,
    /// How many statements of the request were answered before them.
    after: usize,
}

/// Whether `statement` may run while answers are withheld. These stay within the transaction, or end it in a
/// way that proves its answers.
pub(super) fn may_follow(statement: &Statement<'_>) -> bool {
    match statement {
        Statement::Select(select) => select.locks(),
        Statement::Change(_) | Statement::Commit => true,
        _ => false,
    }
}

impl Session {
    /// Withholds the answer that `sink` is about to get, which shows rows that `open` has locked.
    pub(super) fn withhold(&mut self, open: &mut Open, sink: &mut impl Sink) {
        if self.progress.withheld.is_none() {
            sink.mark();
        }
        let after = self.progress.withheld.map_or(self.progress.statements, |withheld| withheld.after);
        self.progress.withheld = Some(Withheld { rests_on: open.txn.rests_on(), after });
        open.unconfirmed = true;
    }

    /// Waits until the answers that are withheld, if any, may be sent.
    pub(super) async fn confirm_withheld(&mut self) -> Result<()> {
        let Some(Withheld { rests_on, .. }) = self.progress.withheld else { return Ok(()) };
        let primary =
            self.admission.primary().filter(|_| !self.is_deposed()).ok_or(StoreError::NotPrimary)?;
        let (chosen, confirmed) =
            tokio::join!(primary.wait_chosen(rests_on, self.variables.wait), self.confirm());
        chosen?;
        confirmed?;
        self.progress.withheld = None;
        Ok(())
    }

    /// Does that between statements, under the limits of one. A failure rolls the transaction back.
    pub(super) async fn release_withheld(&mut self) -> Result<()> {
        if self.progress.withheld.is_none() {
            return Ok(());
        }
        let (control, timeout) = (self.control().clone(), self.variables.statement_timeout());
        let result = control.run(timeout, pin!(Box::pin(self.confirm_withheld()))).await;
        result.inspect_err(|error| self.fail(error, self.at_risk()))
    }

    /// Ends a request whose statements gave `result`: what is still withheld is released, or else retracted.
    pub(super) async fn settle_withheld(&mut self, result: Result<()>, sink: &mut impl Sink) -> Result<()> {
        let Err(failure) = self.release_withheld().await else { return result };
        let withheld = self.progress.withheld.take().expect("only a wait that succeeds releases answers");
        self.progress.statements = withheld.after;
        sink.retract();
        // An error that tells what became of the transaction matters more than why its rows are not shown.
        Err(result
            .err()
            .filter(|it| it.ends_transaction() || it.code == Error::OUTCOME_UNKNOWN)
            .unwrap_or(failure))
    }
}
