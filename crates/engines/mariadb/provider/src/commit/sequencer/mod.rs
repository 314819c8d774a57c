//! One term as primary: gives transactions their positions, and tells their sessions what became of them.
//!
//! The *commit lock* guards the batch being built. A session holds it once for each commit, for a few lookups and a
//! copy. It never sleeps with it, and nobody calls the server with it, except to set `@@read_only`.

mod schema_changes;
pub mod term;

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use synod_mariadb_record::Draft;
use synod_types::{BatchBuilder, CommitClock, Epoch, MAX_TXN_BYTES, Position, Throttle, Tip, TxnId};
use wsrep::{Flags, Thread};

use crate::client_error::{self, ClientError};
use crate::commit::Parts;
use crate::commit::cascade_conflicts::{CascadeConflicts, Work, removals};
use crate::commit::conflicts::{Conflicts, Keys};
use crate::commit::ids::Ids;
use crate::commit::turn::{self, HAS_BATCH, Turn};
use crate::commit::victims::Fate;
use crate::park::{block_on_unless, spin_for};
use crate::recheck::Recheck;
use crate::runners;
use crate::session;
use crate::session::shared::Session;

/// Commits wait while this much has not been taken for the log. With one transaction of the largest size on top, a
/// batch is still small enough.
const MAX_QUEUED_BYTES: usize = 3 << 20;

/// A step of a sequence waits for a schema change only until that is this old. The step holds the sequence's lock, and
/// the schema change may need a table from a session that waits for that lock, where no abort reaches it.
const STEP_WAIT_LIMIT: Duration = Duration::from_secs(1);

/// A comparison holds the commit order for less than this. A commit that meets a longer hold waits for its verdict too, and so
/// keeps all others waiting for a round of the log.
const HOLD_WAIT_LIMIT: Duration = Duration::from_millis(2);

/// What a session wants to commit.
pub enum Offer<'a> {
    Rows { transaction: u64, keys: &'a Keys, work: &'a Work<'a>, flags: Flags },
    SchemaChange,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Chosen,
    Refused,
    Unknown,
}

/// A transaction that is sequenced, and not known to be chosen.
struct Pending {
    tip: Tip,
    /// That of the session which waits for the verdict.
    waker: Option<Waker>,
    /// The payload, if an applier commits it, or may have to.
    to_apply: Option<Bytes>,
}

/// A transaction in the log's hands.
pub struct Sent {
    tip: Tip,
}

/// A session's transaction that InnoDB commits, perhaps before it is chosen.
pub struct Unsettled {
    sequencer: Arc<Sequencer>,
    pub tip: Tip,
}

impl Unsettled {
    /// Waits for the log's verdict.
    pub fn wait(self, thread: &Thread) -> Result<Tip, ClientError> {
        self.sequencer.wait(thread, Sent { tip: self.tip })
    }
}

pub struct Sequencer {
    parts: Parts,
    epoch: Epoch,
    state: Mutex<State>,
    /// Signalled when sessions that were kept waiting may try again.
    gate: Condvar,
    /// The last position of which the term has heard that it is chosen.
    chosen: AtomicU64,
    /// The verdict on all beyond that, once the term has ended.
    ending: OnceLock<Verdict>,
    /// Held while verdicts are passed on, so that they arrive in order. It comes before the commit lock.
    /// It says whether the runtime is done with the term.
    telling: Mutex<bool>,
}

struct State {
    batches: BatchBuilder,
    pending: VecDeque<Pending>,
    /// The last record that is no session's transaction.
    last_for_applier: Position,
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
    /// The IDs that it has replaced, and that the client may still take for this one. A lookup of one stops the session too.
    /// They are spent with this one, and read `unclear` after its commit.
    pub former: Vec<Reservation>,
}

impl Reservation {
    /// Logs a transaction without rows under the ID's sequel. Nobody waits for it: a later commit is chosen only if it is.
    pub fn make_unclear(self, thread: &Thread) -> Result<(), ClientError> {
        let sequencer = self.sequencer.as_ref().expect("the ID is unused");
        let session = session::with(thread, |local| local.session.clone());
        let nothing = no_rows();
        let state = sequencer.wait_for_room(thread, thread.transaction(), Duration::MAX)?;
        if session.is_fenced() {
            return Err(ClientError::fenced());
        }
        sequencer.push(state, Some(self.id.sequel()), &nothing, false, nothing.clone());
        Ok(())
    }
}

fn no_rows() -> Bytes {
    Bytes::copy_from_slice(Draft::default().write_set(Position(0), Flags::NOTHING.0))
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
            last_for_applier: tip.position,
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
            chosen: tip.position.0.into(),
            ending: OnceLock::new(),
            telling: Mutex::new(false),
        })
    }

    pub fn reserve(self: &Arc<Self>, session: Arc<Session>, owner: Arc<str>) -> Reservation {
        let id = TxnId { epoch: self.epoch, number: self.state.lock().ids.reserve(session, owner) };
        Reservation { id, sequencer: Some(self.clone()), former: Vec::new() }
    }

    /// Puts the thread's transaction in the log, and returns once the caller is to commit it. A schema change is then chosen.
    pub fn commit(&self, thread: &Thread, draft: &mut Draft, offer: Offer) -> Result<Tip, ClientError> {
        self.try_commit(thread, draft, offer)
            .inspect_err(|_| session::with(thread, |local| local.id.abandon()))
    }

    /// The same for rows, whose verdict may be yet to come.
    pub fn commit_rows(
        self: Arc<Self>,
        thread: &Thread,
        draft: &mut Draft,
        offer: Offer,
    ) -> Result<Unsettled, ClientError> {
        self.commit(thread, draft, offer).map(|tip| Unsettled { sequencer: self, tip })
    }

    fn try_commit(&self, thread: &Thread, draft: &mut Draft, offer: Offer) -> Result<Tip, ClientError> {
        let (session, held_id) = session::with(thread, |local| (local.session.clone(), local.id.get()));
        if held_id.is_some_and(|it| it.epoch != self.epoch) {
            return Err(self.parts.standing.not_primary());
        }
        let (outlived, formers) = session::with(thread, |local| (local.id.outlived(), local.id.formers()));
        if draft.bytes() > MAX_TXN_BYTES {
            return Err(ClientError::too_large());
        }
        session.owe_answer();
        let transaction = match offer {
            Offer::Rows { transaction, .. } => Some(transaction),
            Offer::SchemaChange => None,
        };
        let (turn, mut state) =
            self.wait_for_turn(thread, transaction, Duration::MAX, transaction.is_some())?;
        if state.is_winding_down && transaction.is_none() {
            drop(state);
            return Err(self.parts.standing.not_primary());
        }
        if session.is_fenced() {
            return Err(ClientError::fenced());
        }
        state.throttle.admit(draft.bytes()).map_err(ClientError::not_admitted)?;
        let position = Position(state.batches.tip().position.next().0 + formers as u64);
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
        // These share the commit's batch, so whoever hears `unclear` can see it.
        for former in reservation.iter_mut().flat_map(|it| &mut it.former) {
            former.sequencer = None;
            let nothing = no_rows();
            let tip =
                self.append(&mut state, Some(former.id.sequel()), &nothing, false, Some(nothing.clone()));
            state.last_for_applier = tip.position;
        }
        let Some(mut turn) = turn else {
            let tip = self.push(state, reserved, payload, true, Bytes::copy_from_slice(payload));
            return self.wait(thread, Sent { tip });
        };
        turn.begins_batch = state.batches.bytes() == 0;
        let tip = self.append(&mut state, reserved, payload, true, None);
        if self.parts.order.try_claim_early(position) {
            drop(state);
            turn::expect(tip, true, Some(turn));
            return Ok(tip);
        }
        // An applier's record takes a round of the log, during which others should be sequenced too. Those then wake one
        // after another, and newcomers are kept from joining that slow line, or it would never end.
        let is_behind_applier = state.last_for_applier > self.parts.order.committed();
        drop(state);
        HAS_BATCH.notify_one();
        self.wait_in_line(thread, tip, Some(turn).filter(|_| !is_behind_applier))
    }

    /// Waits until a transaction may commit that could not as soon as it was sequenced.
    fn wait_in_line(&self, thread: &Thread, tip: Tip, turn: Option<Turn>) -> Result<Tip, ClientError> {
        let order = self.parts.order;
        let _ = block_on_unless(order.shown(tip.position.previous()), || self.ending.get());
        order.wait_for_release(tip.position, HOLD_WAIT_LIMIT);
        let state = self.state.lock();
        let is_claimed = !state.is_deposed && order.try_claim_early(tip.position);
        drop(state);
        if !is_claimed {
            // The order is held, or the term is over. If it is refused now, the server can still roll it back.
            self.wait(thread, Sent { tip })?;
        }
        turn::expect(tip, is_claimed, turn);
        Ok(tip)
    }

    /// Puts a step of a sequence in the log, and has `write` take it once it is chosen. The thread's transaction and its ID have no
    /// part in that.
    pub fn log_step(
        &self,
        thread: &Thread,
        draft: &mut Draft,
        write: impl FnOnce(),
    ) -> Result<(), ClientError> {
        // A replica locks the sequence against everything else that uses it.
        let mut keys = Keys::default();
        keys.set_serial();
        let mut state = self.wait_for_room(thread, thread.transaction(), STEP_WAIT_LIMIT)?;
        state.throttle.admit(draft.bytes()).map_err(ClientError::not_admitted)?;
        let position = state.batches.tip().position.next();
        // Were the position stored before the row, a crash in between would lose the step.
        let hold =
            self.parts.order.hold(Some(position.previous())).expect("only what is sequenced is claimed");
        let payload = draft.write_set(state.conflicts.add(position, &keys, |_, _| false), Flags::PLAIN.0);
        // The session writes the row, so an applier only stores the position here.
        self.push(state, None, payload, true, no_rows());
        let is_chosen = self.verdict(position) == Verdict::Chosen;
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
        self.wait_for_turn(thread, transaction, patience, false).map(|(_, state)| state)
    }

    /// The same, and it also takes the session's turn if it `needs_turn`.
    fn wait_for_turn(
        &self,
        thread: &Thread,
        transaction: Option<u64>,
        patience: Duration,
        needs_turn: bool,
    ) -> Result<(Option<Turn>, MutexGuard<'_, State>), ClientError> {
        let mut recheck = Recheck::default();
        loop {
            let turn = needs_turn.then(|| Turn::try_take(&mut recheck)).flatten();
            let lacks_turn = needs_turn && turn.is_none();
            let mut state = spin_for(&self.state).unwrap_or_else(|| self.state.lock());
            if state.is_deposed {
                drop(state);
                return Err(self.parts.standing.not_primary());
            }
            let is_full = state.batches.bytes() > MAX_QUEUED_BYTES || state.throttle.is_holding_back();
            if !is_full && state.schema_change.is_none() && !lacks_turn {
                return Ok((turn, state));
            }
            drop(turn);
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
            if !lacks_turn && wsrep::is_borrowed() {
                MutexGuard::unlocked(&mut state, runners::alight);
            } else if !lacks_turn {
                self.gate.wait_for(&mut state, recheck.next_sleep());
            }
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

    /// Sequences a record in whose place an applier gets `to_apply`.
    fn push(
        &self,
        mut state: MutexGuard<'_, State>,
        reserved: Option<TxnId>,
        payload: &[u8],
        is_awaited: bool,
        to_apply: Bytes,
    ) -> Tip {
        let tip = self.append(&mut state, reserved, payload, is_awaited, Some(to_apply));
        state.last_for_applier = tip.position;
        drop(state);
        HAS_BATCH.notify_one();
        tip
    }

    /// If it `is_awaited`, the current thread is woken for the verdict.
    fn append(
        &self,
        state: &mut State,
        reserved: Option<TxnId>,
        payload: &[u8],
        is_awaited: bool,
        to_apply: Option<Bytes>,
    ) -> Tip {
        if let Some(id) = reserved {
            state.ids.redeem(id.original().number);
        }
        let number = reserved.map_or_else(|| state.ids.fresh(), |id| id.number);
        let now = state.clock.now();
        state.batches.set_time(now);
        let tip = state.batches.push(number, payload);
        let committed = self.parts.order.committed();
        assert!(
            committed < tip.position,
            "position {} is sequenced, and {committed} is committed",
            tip.position
        );
        state.pending.push_back(Pending { tip, waker: is_awaited.then(runners::waker), to_apply });
        tip
    }

    /// Waits for it. The current thread must have sequenced that position.
    fn verdict(&self, position: Position) -> Verdict {
        loop {
            // The ending applies only to what was not chosen before it, so it is read first.
            let ending = self.ending.get();
            match ending {
                _ if position.0 <= self.chosen.load(SeqCst) => return Verdict::Chosen,
                Some(&verdict) => return verdict,
                None => runners::sleep(None),
            }
        }
    }

    /// Waits for the log's verdict. Neither `KILL` nor a timeout ends this wait, since they cannot take a
    /// transaction back.
    pub fn wait(&self, thread: &Thread, sent: Sent) -> Result<Tip, ClientError> {
        match self.verdict(sent.tip.position) {
            Verdict::Chosen => Ok(sent.tip),
            Verdict::Refused => Err(self.parts.standing.not_primary()),
            Verdict::Unknown => Err(session::with(thread, |local| local.note_doubt(sent.tip.id))),
        }
    }
}
