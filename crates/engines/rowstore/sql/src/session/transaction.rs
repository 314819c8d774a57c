//! When transactions begin and end, and which of them an ID belongs to.
//!
//! `COMMIT` and a write in autocommit mode both end in [`Session::commit_open`]. That is where the
//! session waits while the log chooses its transaction.
//!
//! An ID that the client has seen names exactly one transaction. It is spent when that transaction
//! ends, however it ends, so a retry never commits under the ID of the attempt that failed.
//!
//! But if a transaction has tried no write and ends implicitly, its ID may have been meant for the next.
//! That ID becomes *doubtful*: a commit makes it `unclear`, and a client that asks again gets a new one.

use std::sync::Arc;

use synod_transactions::{Commit, Error as StoreError, Reservation, Transaction};
use synod_types::{Position, TxnId};

use super::Session;
use crate::error::{Error, Result};

pub enum State {
    Idle,
    /// It is boxed because each statement takes it out and puts it back.
    Open(Box<Open>),
    /// The transaction was rolled back without the client asking. Statements fail with this error until
    /// the client ends the transaction too, so that those it has already sent cannot commit without the
    /// earlier ones.
    Doomed(Error),
}

pub struct Open {
    pub txn: Transaction,
    pub read_only: bool,
    /// Whether it outlives the current statement.
    pub lasting: bool,
    /// Whether it had a `BEGIN`, or a write that could not be run.
    pub is_attempt: bool,
    /// Whether it has had a write, even one that failed or matched no row.
    pub has_tried_write: bool,
    /// Keeps the lookup of a doubtful ID from aborting it, since it may be another client's.
    _spared: Option<Arc<()>>,
    /// Whether it has looked at rows' newest versions, which lie beyond any snapshot.
    pub locked: bool,
    /// Whether it has seen something that no majority has yet confirmed to be current.
    pub unconfirmed: bool,
}

impl Session {
    fn new_transaction(&mut self, read_only: Option<bool>, lasting: bool) -> Box<Open> {
        let txn = self
            .admission
            .primary()
            .map_or_else(|| self.admission.engine().begin(), |primary| primary.begin());
        let read_only = read_only.unwrap_or(self.variables.next_is_read_only());
        self.variables.next_read_only = None;
        let _spared = self.reservation.as_ref().filter(|it| it.is_doubtful()).map(Reservation::spare);
        Box::new(Open {
            txn,
            read_only,
            lasting,
            is_attempt: false,
            has_tried_write: false,
            _spared,
            locked: false,
            unconfirmed: false,
        })
    }

    /// Takes the open transaction, or a new one, for one statement. [`Self::leave`] puts it back.
    pub(super) fn enter(&mut self) -> Box<Open> {
        let mut open = match std::mem::replace(&mut self.state, State::Idle) {
            State::Open(open) => open,
            State::Idle => self.new_transaction(None, !self.variables.autocommit),
            State::Doomed(_) => unreachable!("no statement is admitted to a doomed transaction"),
        };
        open.txn.set_lock_timeout(self.variables.lock_wait());
        open.txn.set_outcome_timeout(self.variables.wait);
        open
    }

    pub(super) fn leave(&mut self, open: Box<Open>) {
        if open.lasting {
            self.state = State::Open(open);
        }
    }

    pub(super) fn check_writable(&self) -> Result<()> {
        self.login().check_may_write()?;
        let read_only = match &self.state {
            State::Open(open) => open.read_only,
            _ => self.variables.next_is_read_only(),
        };
        match self.admission.primary() {
            None => Err(StoreError::NotPrimary.into()),
            Some(_) if read_only => Err(Error::read_only_transaction()),
            Some(_) => Ok(()),
        }
    }

    pub(super) async fn begin(
        &mut self,
        read_only: Option<bool>,
        snapshot_now: bool,
    ) -> Result<Option<Position>> {
        let mut position = match &self.state {
            State::Idle => None,
            // With autocommit off, a mere read opens a transaction. A client that then asks for an
            // ID and says BEGIN means that ID for what follows.
            State::Open(open) if !open.is_attempt && !open.locked => {
                Box::pin(self.commit_and_keep_id()).await?
            }
            _ => Box::pin(self.commit_implicitly()).await?,
        };
        let mut open = self.new_transaction(read_only, true);
        open.is_attempt = true;
        if snapshot_now {
            Box::pin(self.catch_up()).await?;
            position = Some(open.txn.snapshot().await?);
        }
        self.state = State::Open(open);
        Ok(position)
    }

    pub(super) async fn commit(&mut self) -> Result<Option<Position>> {
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Idle => Ok(None),
            State::Open(open) => self.commit_open(open).await.map(Some),
            State::Doomed(why) => {
                self.spend_id();
                Err(why)
            }
        }
    }

    /// What `BEGIN` and schema changes do to a transaction that is still open.
    pub(super) async fn commit_implicitly(&mut self) -> Result<Option<Position>> {
        match &self.state {
            State::Doomed(_) => {
                self.roll_back();
                Ok(None)
            }
            State::Open(open) if !open.has_tried_write => {
                self.reservation.iter_mut().for_each(Reservation::cast_doubt);
                self.commit_and_keep_id().await
            }
            // The client has not asked for this end, so after a failure it may send the rest.
            _ => self.commit().await.inspect_err(|error| self.doom(error)),
        }
    }

    async fn commit_and_keep_id(&mut self) -> Result<Option<Position>> {
        let reservation = self.reservation.take();
        let committed = self.commit().await;
        self.reservation = reservation;
        committed
    }

    /// Sequences `open`, and returns its position once the client may be told that it has committed.
    pub(super) async fn commit_open(&mut self, mut open: Box<Open>) -> Result<Position> {
        let snapshot = open.txn.snapshot_position().filter(|_| !open.locked);
        open.txn.set_outcome_timeout(self.variables.wait);
        self.met_contention = open.txn.has_waited();
        self.control().begin_commit().inspect_err(|_| self.spend_id())?;
        let commit = open.txn.commit(&mut self.reservation).await;
        self.spend_id();
        let commit = commit?;
        self.wait_chosen(&commit).await?;
        if commit.id.is_some() {
            // Any later primary's commits come after this one, so none was acknowledged before it read.
            self.progress.withheld = None;
            return Ok(commit.position);
        }
        // Nothing went to the log, so nothing proves that this member is still the primary. If the
        // transaction saw unconfirmed rows, a majority has to confirm that now.
        if open.unconfirmed {
            Box::pin(self.confirm()).await?;
        }
        self.progress.withheld = None;
        Ok(snapshot.unwrap_or_else(|| self.admission.engine().position()))
    }

    /// Waits until `commit` is chosen and visible.
    pub(super) async fn wait_chosen(&mut self, commit: &Commit) -> Result<()> {
        let outcome = commit.chosen().await;
        self.control().end_commit();
        match (outcome, commit.id.map(TxnId::original)) {
            (Ok(()), None) => {}
            (Ok(()), Some(id)) => (self.last_commit, self.progress.committed) = (commit.position, Some(id)),
            (Err(error @ StoreError::NotPrimary), _) | (Err(error), None) => return Err(error.into()),
            // Whatever else went wrong, a sequenced transaction may yet be chosen.
            (Err(_), Some(id)) => return Err(Error::outcome_unknown(id)),
        }
        Ok(())
    }

    pub(super) fn roll_back(&mut self) {
        if !matches!(std::mem::replace(&mut self.state, State::Idle), State::Idle) {
            self.spend_id();
        }
    }

    /// The client has said `COMMIT` or `ROLLBACK`. With autocommit off that ends an attempt, even one that got no
    /// statement through. A pool's next user must not be given its ID.
    pub(super) fn end_attempt(&mut self) {
        if !self.variables.autocommit {
            self.reservation = None;
        }
    }

    /// A write has failed before it could run. To its ID, that is the same as if it had run and failed.
    pub(super) fn note_unrun_write(&mut self) {
        match self.state {
            _ if self.reservation.is_none() => {}
            State::Doomed(_) => {}
            State::Idle if self.variables.autocommit => self.spend_id(),
            _ => {
                let mut open = self.enter();
                (open.is_attempt, open.has_tried_write) = (true, true);
                self.leave(open);
            }
        }
    }

    /// A request has failed before it could run. It may have been a payment, or its client may be about to send that in another way.
    pub(super) fn note_possible_write(&mut self) {
        if matches!(self.state, State::Idle) {
            self.reservation.iter_mut().for_each(Reservation::cast_doubt);
        }
    }

    pub(super) fn spend_id(&mut self) {
        self.notice_fence();
        self.reservation = None;
    }

    /// Someone has been told that this session's transaction is aborted. Its statements may still
    /// be on their way, and must not commit under another ID.
    pub(super) fn notice_fence(&mut self) {
        if self.reservation.as_ref().is_some_and(Reservation::is_fenced) {
            self.fail(&Error::fenced(), self.at_risk());
        }
    }
}
