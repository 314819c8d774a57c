//! A thread's turn in the commit order.
//!
//! A session's turn is one lock, which it takes before it is sequenced, and lets go once InnoDB has committed. Whichever thread
//! is running can take it, so no commit waits for another thread to wake. A session wakes nobody during its turn.

use std::cell::Cell;

use parking_lot::{Mutex, MutexGuard};
use synod_telemetry::Counter;
use synod_types::{Position, Tip};
use tokio::sync::Notify;
use wsrep::Thread;

use crate::commit::order::Order;
use crate::park::spin_for;
use crate::process::Process;
use crate::reads::snapshots::Snapshots;
use crate::recheck::Recheck;

static TURN: Mutex<()> = Mutex::new(());

/// Tells the runtime that the current term may have a batch to send.
pub static HAS_BATCH: Notify = Notify::const_new();

thread_local! {
    /// The transaction that this session is about to commit. The server's calls name only its position.
    static EXPECTED: Cell<Option<Expected>> = const { Cell::new(None) };
    static HELD: Cell<Option<Turn>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Expected {
    tip: Tip,
    is_claimed: bool,
}

/// A session's turn.
pub struct Turn {
    lock: Option<MutexGuard<'static, ()>>,
    /// Whether its transaction is the first of a batch, of which the runtime hears only after the turn.
    pub begins_batch: bool,
}

impl Turn {
    /// Takes it, unless the session should first look whether it has been killed.
    pub fn try_take(recheck: &mut Recheck) -> Option<Self> {
        let spun = if recheck.has_slept() { None } else { spin_for(&TURN) };
        let lock = spun.or_else(|| TURN.try_lock_for(recheck.next_sleep()))?;
        Some(Self { lock: Some(lock), begins_batch: false })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.lock = None;
        if self.begins_batch {
            HAS_BATCH.notify_one();
        }
    }
}

/// The current session is about to commit `tip`. Unless that `is_claimed`, it is chosen.
pub fn expect(tip: Tip, is_claimed: bool, turn: Option<Turn>) {
    EXPECTED.set(Some(Expected { tip, is_claimed }));
    HELD.set(turn);
}

/// Whether the thread is a session that commits its own transaction, and so not an applier.
pub fn is_expected() -> bool {
    EXPECTED.get().is_some()
}

/// The parts of the provider that a turn needs.
#[derive(Clone, Copy)]
pub struct Turns<'a> {
    pub order: &'a Order,
    pub snapshots: &'a Snapshots,
    pub snapshot_waits: &'a Counter,
    pub process: &'a Process,
}

impl Turns<'_> {
    /// Waits for the session's turn.
    ///
    /// When a sequenced transaction fails, the server rolls it back, and enters the order to store its position all the
    /// same. That would hide the gap for ever, so such a thread never gets in.
    pub fn enter(self, thread: &Thread, position: Position) {
        if !thread.is_committing() {
            self.process.restart(&format!("the server rolled back position {position}, which is in the log"));
        }
        if !EXPECTED.get().is_some_and(|it| it.is_claimed) {
            self.order.wait_for_turn(position.previous());
            self.order.claim(position);
        }
        self.before_commit();
    }

    /// InnoDB has committed the session's transaction.
    pub fn leave(self, position: Position) {
        let tip = EXPECTED.take().expect("it has entered the commit order").tip;
        assert_eq!(tip.position, position, "a thread commits what it was given");
        self.after_commit(position.previous(), tip);
        HELD.take();
    }

    /// Waits for the snapshots that the commit could spoil. It must be the turn of this session or applier.
    pub fn before_commit(self) {
        if self.snapshots.before_commit() {
            self.snapshot_waits.inc();
        }
    }

    /// Ends the turn of a session or an applier, which has committed all from after `previous` up to `tip`.
    pub fn after_commit(self, previous: Position, tip: Tip) {
        self.snapshots.after_commit(|| self.order.advance(previous, tip));
    }
}
