//! One term as primary: gives transactions their positions, and tells their sessions what became of them.
//!
//! The *commit lock* guards the batch being built. A session holds it once for each commit, for a few lookups and a
//! copy. It never sleeps with it, and nobody calls the server with it, except to set `@@read_only`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use synod_mariadb_record::Draft;
use synod_runtime::{Fault, Term};
use synod_types::{Batch, BatchBuilder, CommitClock, Epoch, MAX_TXN_BYTES, Position, Throttle, Tip, TxnId};
use tokio::sync::Notify;
use wsrep::{Flags, Lending, Thread, ThreadHandoff};

use crate::client_error::{self, ClientError};
use crate::commit::Parts;
use crate::commit::cascade_conflicts::{CascadeConflicts, Work, removals};
use crate::commit::conflicts::{Conflicts, Keys, Tables};
use crate::commit::ids::Ids;
use crate::commit::key_graph::{self, Relinking};
use crate::commit::victims::Fate;
use crate::park::{RECHECK_PERIOD, Ticket, WAIT};
use crate::schema::Schema;
use crate::schema::outcome::Ending;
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

impl State {
    fn last_change(&self, schema: &Schema) -> Option<Position> {
        let is_idle = self.schema_change.is_none() && !self.is_deposed && !self.is_winding_down;
        is_idle.then(|| schema.last_begun())
    }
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

    /// Runs `work` at a moment when no schema change is sequenced and unfinished. It must not sleep.
    pub fn between_schema_changes<T>(
        &self,
        thread: &Thread,
        work: impl FnOnce() -> T,
    ) -> Result<T, ClientError> {
        // The server has yet to start the statement's own clock.
        let _state = self.wait_for_room(thread, None, thread.time_limit().unwrap_or(Duration::MAX))?;
        Ok(work())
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

    /// Logs how the schema change at `change` has ended here, unless the term is over, and lets commits follow it.
    /// If `is_awaited`, the result can be [waited](Self::wait) for.
    pub fn finish_schema_change(&self, change: Position, ending: Ending, is_awaited: bool) -> Option<Sent> {
        let mut state = self.state.lock();
        state.schema_change = None;
        self.gate.notify_all();
        if state.is_deposed {
            self.parts.server.set_read_only(true);
            return None;
        }
        state.conflicts.change_schema(change.next());
        let mut draft = ending.digest.map_or_else(Draft::default, Draft::with_digest);
        if ending.error != 0 && !ending.is_void {
            draft.append_dropped(&self.parts.schema.dropped_by(change));
        }
        let payload = Bytes::copy_from_slice(match self.parts.schema.users_before(change) {
            Some(users) if !ending.is_void => draft.result_with_users(change, ending.error, &users),
            _ => draft.schema_result(change, ending.error, ending.is_void),
        });
        let ticket = is_awaited.then(Ticket::new);
        let tip = self.push(state, None, &payload, ticket.clone(), None, Some(payload.clone()));
        ticket.map(|ticket| Sent { tip, ticket })
    }

    /// The last schema change that has begun, unless one is yet to end, or the term is over.
    pub fn last_change(&self) -> Option<Position> {
        self.state.lock().last_change(self.parts.schema)
    }

    /// Logs the configured `users`, unless there has been a schema change since `last_change`, or commits are held back or refused.
    pub fn log_users(&self, users: &[u8], last_change: Position) -> bool {
        let payload = Bytes::copy_from_slice(Draft::default().result_with_users(Position(0), 0, users));
        let state = self.state.lock();
        let may_log = state.last_change(self.parts.schema) == Some(last_change)
            && !state.throttle.is_holding_back()
            && state.throttle.require_room(payload.len()).is_ok();
        if may_log {
            self.push(state, None, &payload, None, None, Some(payload.clone()));
        }
        may_log
    }

    /// Tells the conflict table which tables have exact keys, if it does not know. `read` finds them.
    pub fn read_catalog<E>(&self, read: impl FnOnce() -> Result<Tables, E>) -> Result<(), E> {
        let Some(catalog) = self.state.lock().conflicts.unread_catalog() else { return Ok(()) };
        let tables = read()?;
        self.state.lock().conflicts.set_tables(catalog, tables);
        Ok(())
    }

    /// Reads the foreign keys, unless they are known. A schema change that ends meanwhile knows better.
    pub fn read_links(&self) {
        let are_known = self.state.lock().cascades.knows_links();
        if !are_known && let Some(links) = key_graph::read(self.parts.catalog) {
            let cascades = &mut self.state.lock().cascades;
            if !cascades.knows_links() {
                cascades.set_links(links);
            }
        }
    }

    pub fn relink(&self, change: Option<Relinking>) {
        self.state.lock().cascades.relink(change);
    }

    fn depose(&self) {
        let mut state = self.state.lock();
        // A schema change that is chosen must run to its end, as it does on the others. It would fail here
        // if the server turned read-only under it.
        if !state.is_deposed && state.schema_change.is_none() {
            self.parts.server.set_read_only(true);
        }
        state.is_deposed = true;
        self.gate.notify_all();
    }

    /// Returns the last position that is sequenced.
    fn chosen(&self, through: Position) -> Position {
        // The lock is kept until the queue and the committer know of these, so that they hear of them in order.
        let mut state = self.state.lock();
        let sequenced = state.batches.tip().position;
        let count = state.pending.partition_point(|pending| pending.tip.position <= through);
        let chosen: Vec<Pending> = state.pending.drain(..count).collect();
        if let (Some(first), Some(last)) = (chosen.first(), chosen.last()) {
            let (first, committed) = (first.tip.position, self.parts.order.position());
            assert!(committed < first, "position {first} has committed before it was chosen");
            self.parts.order.note_chosen(last.tip.position);
        }
        self.parts.queue.add_own(chosen.iter().map(|pending| (pending.tip, pending.to_apply.clone())));
        let (mut loans, mut wakers) = (Vec::new(), Vec::new());
        for pending in chosen {
            let Some(ticket) = pending.ticket else { continue };
            let waker = ticket.answer(Verdict::Chosen);
            match pending.loan {
                Some(loan) => loans.push(loan),
                // Its session does not commit it, or waits for its turn itself.
                None if pending.to_apply.is_some() => wakers.push((Position(0), waker)),
                None => wakers.push((pending.tip.position.previous(), waker)),
            }
        }
        self.has_hot_rows.store(state.conflicts.has_hot_rows(), Relaxed);
        self.parts.committer.add(loans, state.conflicts.has_hot_rows());
        drop(state);
        self.parts.order.wake_at(wakers);
        sequenced
    }

    /// Answers all that still wait, and counts them. Any of them that was chosen after all comes back through the
    /// subscription, like another primary's.
    fn end(&self, verdict: Verdict) -> u64 {
        self.depose();
        let mut state = self.state.lock();
        let pending = std::mem::take(&mut state.pending);
        if state.schema_change.take_if(|change| pending.iter().any(|it| it.tip.position == *change)).is_some()
        {
            self.parts.schema.set_unacknowledged(None);
            self.parts.server.set_read_only(true);
        }
        drop(state);
        pending.iter().filter_map(|it| it.ticket.as_ref()).for_each(|ticket| ticket.answer(verdict).wake());
        pending.len() as u64
    }
}

/// The runtime's side of a [`Sequencer`].
pub struct MariaDbTerm(pub Arc<Sequencer>);

impl Term for MariaDbTerm {
    fn sequenced(&self) -> Position {
        self.0.state.lock().batches.tip().position
    }

    fn take_batch(&self) -> Option<Batch> {
        let batch = self.0.state.lock().batches.take()?;
        if batch.body().len() > MAX_QUEUED_BYTES {
            self.0.gate.notify_all();
        }
        Some(batch)
    }

    async fn next_batch(&self) -> Option<Batch> {
        loop {
            match self.take_batch() {
                None => self.0.has_batch.notified().await,
                batch => return batch,
            }
        }
    }

    fn chosen(&self, through: Position) -> Result<(), Fault> {
        let sequenced = self.0.chosen(through);
        assert!(
            through <= sequenced,
            "position {through} is chosen in a term that has sequenced only {sequenced}"
        );
        Ok(())
    }

    fn fence(&self, id: TxnId, user: Option<&str>) -> Option<Position> {
        let mut state = self.0.state.lock();
        let is_fenced = id.epoch == self.0.epoch && state.ids.fence(id.original().number, user);
        self.0.parts.sql_thread.wake();
        is_fenced.then(|| state.batches.tip().position)
    }

    fn has_hot_rows(&self) -> bool {
        self.0.has_hot_rows.load(Relaxed)
    }

    fn set_clock(&self, clock: CommitClock) {
        self.0.state.lock().clock = clock;
    }

    fn throttle(&self, headroom: u64, elapsed: Duration) -> bool {
        let throttle = &mut self.0.state.lock().throttle;
        let was_holding_back = throttle.is_holding_back();
        throttle.refill(headroom, elapsed);
        was_holding_back
    }

    fn set_disputed(&self, is_disputed: bool) {
        self.0.state.lock().throttle.set_disputed(is_disputed);
    }

    fn wind_down(&self) -> bool {
        let mut state = self.0.state.lock();
        state.is_winding_down = true;
        state.schema_change.is_some()
    }

    fn depose(&self) {
        self.0.depose();
        // If it hears nothing more from the log, it gives up after a while, and tells its sessions so.
        let sequencer = Arc::downgrade(&self.0);
        self.0.parts.tasks.spawn(async move {
            tokio::time::sleep(WAIT).await;
            sequencer.upgrade().map(|sequencer| sequencer.end(Verdict::Unknown))
        });
    }

    fn settle(&self, last_chosen: Position) -> Result<u64, Fault> {
        self.0.chosen(last_chosen);
        Ok(self.0.end(Verdict::Refused))
    }
}

impl Drop for MariaDbTerm {
    fn drop(&mut self) {
        self.0.end(Verdict::Unknown);
    }
}
