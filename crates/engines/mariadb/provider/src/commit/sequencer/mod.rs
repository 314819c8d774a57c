//! One term as primary: gives transactions their positions, and tells their sessions what became of them.
//!
//! The *commit lock* guards the batch being built. A session holds it once for each commit, for a few lookups and a
//! copy. It never sleeps with it, and nobody calls the server with it, except to set `@@read_only`.

mod schema_changes;
pub mod term;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use synod_mariadb_record::Draft;
use synod_types::{BatchBuilder, CommitClock, Epoch, MAX_TXN_BYTES, Position, Throttle, Tip, TxnId};
use tokio::sync::Notify;
use wsrep::{Flags, Lending, Thread, ThreadHandoff};

use crate::client_error::{self, ClientError};
use crate::commit::Parts;
use crate::commit::cascade_conflicts::{CascadeConflicts, Work, removals};
use crate::commit::conflicts::{Conflicts, Keys};
use crate::commit::ids::Ids;
use crate::commit::victims::Fate;
use crate::park::{RECHECK_PERIOD, Ticket};
use crate::session;
use crate::session::shared::Session;

/// Commits wait while this much has not been taken for the log. With one transaction of the largest size on top, a
/// batch is still small enough.
const MAX_QUEUED_BYTES: usize = 3 << 20;

/// A step of a sequence waits for a schema change only until that is this old. The step holds the sequence's lock, and
/// the schema change may need a table from a session that waits for that lock, where no abort reaches it.
const STEP_WAIT_LIMIT: Duration = Duration::from_secs(1);

/// What a session wants to commit.
pub enum Offer<'a> {
    Rows { transaction: u64, keys: &'a Keys, work: &'a Work<'a>, flags: Flags },
    SchemaChange,
}

#[derive(Clone, Copy)]
enum Verdict {
    Chosen,
    Refused,
    Unknown,
}

/// A transaction that is sequenced, and not known to be chosen.
struct Pending {
    tip: Tip,
    ticket: Option<Arc<Ticket<Verdict>>>,
    /// The session's thread, if it is for the committer to run.
    loan: Option<ThreadHandoff>,
    /// The payload, if an applier commits it, or may have to.
    to_apply: Option<Bytes>,
}

/// A transaction in the log's hands.
pub struct Sent {
    tip: Tip,
    ticket: Arc<Ticket<Verdict>>,
}

pub struct Sequencer {
    parts: Parts,
    epoch: Epoch,
    state: Mutex<State>,
    /// Signalled when sessions that were kept waiting may try again.
    gate: Condvar,
    has_batch: Notify,
    /// What the conflict table last said, for those who should not wait for the commit lock.
    has_hot_rows: AtomicBool,
}

struct State {
    batches: BatchBuilder,
    pending: VecDeque<Pending>,
    ids: Ids,
    conflicts: Conflicts,
    cascades: CascadeConflicts,
    throttle: Throttle,
    clock: CommitClock,
    /// The schema change that nothing may follow until it has finished.
    schema_change: Option<Position>,
    schema_change_began: Instant,
    /// Whether the term is about to end, so that no schema change may begin.
    is_winding_down: bool,
    is_deposed: bool,
}

/// An ID that a session holds ahead of its commit.
pub struct Reservation {
    pub id: TxnId,
    /// `None` once the ID has been used.
    sequencer: Option<Arc<Sequencer>>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(sequencer) = &self.sequencer {
            sequencer.state.lock().ids.redeem(self.id.number);
        }
    }
}

impl Sequencer {
    pub fn new(parts: Parts, epoch: Epoch, tip: Tip) -> Arc<Self> {
        let state = Mutex::new(State {
            batches: BatchBuilder::new(epoch, tip),
            pending: VecDeque::new(),
            ids: Ids::default(),
            conflicts: Conflicts::new(tip.position),
            cascades: CascadeConflicts::new(),
            throttle: Throttle::default(),
            clock: CommitClock::default(),
            schema_change: None,
            schema_change_began: Instant::now(),
            is_winding_down: false,
            is_deposed: false,
        });
        parts.server.set_read_only(false);
        Arc::new(Self {
            parts,
            epoch,
            state,
            gate: Condvar::new(),
            has_batch: Notify::new(),
            has_hot_rows: false.into(),
        })
    }

    pub fn reserve(self: &Arc<Self>, session: Arc<Session>, owner: Arc<str>) -> Reservation {
        let id = TxnId { epoch: self.epoch, number: self.state.lock().ids.reserve(session, owner) };
        Reservation { id, sequencer: Some(self.clone()) }
    }

    /// Puts the thread's transaction in the log, and returns once it is chosen. The caller must then commit it,
    /// and if it is rows, end the loan under which the committer is running the thread.
    pub fn commit(&self, thread: &Thread, draft: &mut Draft, offer: Offer) -> Result<Tip, ClientError> {
        self.try_commit(thread, draft, offer)
            .inspect_err(|_| session::with(thread, |local| local.id.abandon()))
    }

    fn try_commit(&self, thread: &Thread, draft: &mut Draft, offer: Offer) -> Result<Tip, ClientError> {
        let (session, held_id, permit) =
            session::with(thread, |local| (local.session.clone(), local.id.get(), local.take_permit()));
        // This wakes another session, which takes time. Once this one is sequenced, all later commits would wait for that.
        drop(permit);
        if held_id.is_some_and(|it| it.epoch != self.epoch) {
            return Err(self.parts.standing.not_primary());
        }
        let outlived = session::with(thread, |local| local.id.outlived());
        if draft.bytes() > MAX_TXN_BYTES {
            return Err(ClientError::too_large());
        }
        session.owe_answer();
        let ticket = Ticket::new();
        let transaction = match offer {
            Offer::Rows { transaction, .. } => Some(transaction),
            Offer::SchemaChange => None,
        };
        let mut state = self.wait_for_room(thread, transaction, Duration::MAX)?;
        if state.is_winding_down && transaction.is_none() {
            drop(state);
            return Err(self.parts.standing.not_primary());
        }
        if session.is_fenced() {
            return Err(ClientError::fenced());
        }
        state.throttle.admit(draft.bytes()).map_err(ClientError::not_admitted)?;
        let position = state.batches.tip().position.next();
        let payload = match offer {
            Offer::Rows { transaction, keys, work, flags } => {
                let State { cascades, conflicts, .. } = &mut *state;
                cascades.check(thread, work, draft, conflicts)?;
                if !self.parts.victims.decide(transaction, Fate::Sequenced) {
                    return Err(ClientError::aborted());
                }
                cascades.add(work, draft, conflicts);
                let depends_on = state.conflicts.add(position, keys, removals(work, draft));
                draft.write_set(depends_on, flags.0)
            }
            Offer::SchemaChange => {
                state.schema_change = Some(position);
                state.schema_change_began = Instant::now();
                self.parts.schema.set_unacknowledged(Some((position, self.epoch)));
                draft.provisional_change(Flags::SCHEMA_CHANGE.0)
            }
        };
        // The session keeps its ID until nothing can refuse the commit, since a procedure's handler may try again.
        let mut reservation = session::with(thread, |local| local.id.take());
        let reserved = reservation.as_mut().and_then(|it| it.sequencer.take().map(|_| it.id));
        let reserved = outlived.map(TxnId::sequel).or(reserved);
        let lending = self.parts.lending.filter(|_| matches!(offer, Offer::Rows { .. }));
        let (lender, loan) = lending.map(Lending::lend).unzip();
        let to_apply = matches!(offer, Offer::SchemaChange).then(|| Bytes::copy_from_slice(payload));
        let tip = self.push(state, reserved, payload, Some(ticket.clone()), loan, to_apply);
        if let Some(lender) = lender {
            lender.sleep();
        }
        self.wait(thread, Sent { tip, ticket })
    }

    /// Puts a step of a sequence in the log, and has `write` take it once it is chosen. The thread's transaction and its ID have no
    /// part in that.
    pub fn log_step(
        &self,
        thread: &Thread,
        draft: &mut Draft,
        write: impl FnOnce(),
    ) -> Result<(), ClientError> {
        // The session writes the row, so an applier only stores the position here.
        let nothing = Bytes::copy_from_slice(Draft::default().write_set(Position(0), Flags::NOTHING.0));
        // A replica locks the sequence against everything else that uses it.
        let mut keys = Keys::default();
        keys.set_serial();
        let ticket = Ticket::new();
        let mut state = self.wait_for_room(thread, thread.transaction(), STEP_WAIT_LIMIT)?;
        state.throttle.admit(draft.bytes()).map_err(ClientError::not_admitted)?;
        let position = state.batches.tip().position.next();
        // Were the position stored before the row, a crash in between would lose the step.
        let hold =
            self.parts.order.hold(Some(position.previous())).expect("only what is sequenced is claimed");
        let payload = draft.write_set(state.conflicts.add(position, &keys, |_, _| false), Flags::PLAIN.0);
        self.push(state, None, payload, Some(ticket.clone()), None, Some(nothing));
        let is_chosen = matches!(ticket.wait(), Verdict::Chosen);
        if is_chosen {
            write();
        }
        drop(hold);
        self.parts.queue.wake();
        // A step that is chosen after all comes to an applier, and only leaves a gap.
        if is_chosen { Ok(()) } else { Err(self.parts.standing.not_primary()) }
    }

    /// Takes the commit lock, at a moment when something can be sequenced. Until then the session can still be
    /// aborted, and it must be: the schema change that it waits for may need its locks. It gives up once that has run for `patience`.
    fn wait_for_room(
        &self,
        thread: &Thread,
        transaction: Option<u64>,
        patience: Duration,
    ) -> Result<MutexGuard<'_, State>, ClientError> {
        loop {
            let mut state = self.state.lock();
            if state.is_deposed {
                drop(state);
                return Err(self.parts.standing.not_primary());
            }
            let is_full = state.batches.bytes() > MAX_QUEUED_BYTES || state.throttle.is_holding_back();
            if !is_full && state.schema_change.is_none() {
                return Ok(state);
            }
            if state.schema_change.is_some() && state.schema_change_began.elapsed() > patience {
                return Err(ClientError::new(
                    client_error::TIMED_OUT,
                    "a schema change is holding up writes; try again",
                ));
            }
            let may_be_in_the_way = state.schema_change.is_some_and(|it| self.parts.schema.needs_tables(it));
            if may_be_in_the_way && transaction.is_some() {
                return Err(ClientError::aborted());
            }
            self.gate.wait_for(&mut state, RECHECK_PERIOD);
            drop(state);
            if transaction.is_some_and(|it| self.parts.victims.is_aborted(it)) {
                return Err(ClientError::aborted());
            }
            if session::with(thread, |local| local.session.is_evicted()) {
                return Err(ClientError::aborted());
            }
            if let Some(failure) = ClientError::of_interruption(thread) {
                return Err(failure);
            }
        }
    }

    fn push(
        &self,
        mut state: MutexGuard<'_, State>,
        reserved: Option<TxnId>,
        payload: &[u8],
        ticket: Option<Arc<Ticket<Verdict>>>,
        loan: Option<ThreadHandoff>,
        to_apply: Option<Bytes>,
    ) -> Tip {
        if let Some(id) = reserved {
            state.ids.redeem(id.original().number);
        }
        let number = reserved.map_or_else(|| state.ids.fresh(), |id| id.number);
        let is_first = state.batches.bytes() == 0;
        let now = state.clock.now();
        state.batches.set_time(now);
        let tip = state.batches.push(number, payload);
        let committed = self.parts.order.position();
        assert!(
            committed < tip.position,
            "position {} is sequenced, and {committed} is committed",
            tip.position
        );
        state.pending.push_back(Pending { tip, ticket, loan, to_apply });
        drop(state);
        if is_first {
            self.has_batch.notify_one();
        }
        tip
    }

    /// Waits for the log's verdict. Neither `KILL` nor a timeout ends this wait, since they cannot take a
    /// transaction back.
    pub fn wait(&self, thread: &Thread, sent: Sent) -> Result<Tip, ClientError> {
        match sent.ticket.wait() {
            Verdict::Chosen => Ok(sent.tip),
            Verdict::Refused => Err(self.parts.standing.not_primary()),
            Verdict::Unknown => Err(session::with(thread, |local| local.note_doubt(sent.tip.id))),
        }
    }
}
