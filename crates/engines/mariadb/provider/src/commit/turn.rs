//! A thread's turn in the commit order: the time between the server's two calls, in which InnoDB commits.

use std::cell::Cell;

use synod_telemetry::Counter;
use synod_types::{Position, Tip};
use wsrep::Thread;

use crate::commit::order::Order;
use crate::process::Process;
use crate::reads::snapshots::Snapshots;

thread_local! {
    /// The transaction that this session is about to commit. The server's calls name only its position.
    static EXPECTED: Cell<Option<Tip>> = const { Cell::new(None) };
}

/// The current session is about to commit `tip`.
pub fn expect(tip: Tip) {
    EXPECTED.set(Some(tip));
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
    /// When a chosen transaction fails, the server rolls it back, and enters the order to store its position all the
    /// same. That would hide the gap for ever, so such a thread never gets in.
    pub fn enter(self, thread: &Thread, position: Position) {
        if !thread.is_committing() {
            self.process.restart(&format!("the server rolled back position {position}, which is chosen"));
        }
        self.order.wait_for_turn(position.previous());
        self.order.claim(position);
        self.before_commit();
    }

    /// InnoDB has committed the session's transaction.
    pub fn leave(self, position: Position) {
        let tip = EXPECTED.take().expect("it has entered the commit order");
        assert_eq!(tip.position, position, "a thread commits what it was given");
        self.after_commit(position.previous(), tip);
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
