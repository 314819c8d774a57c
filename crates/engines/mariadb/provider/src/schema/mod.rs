//! Schema changes, and the other statements that every member runs for itself.
//!
//! 1. The primary logs the statement, and sequences nothing more.
//! 2. Once it is chosen, the primary runs it, between the two writes of a [`Marker`].
//! 3. The primary logs how it ended, and answers the client when that is chosen.
//! 4. Replicas then run it in the same way. One whose [`Outcome`] is not the primary's stops.
//!
//! Appliers have every privilege, and the server checks some of the sender's only in step 2. So the statement is
//! *provisional*: if the primary is lost before step 3, no replica runs it. The next primary logs a void result, unless its
//! own rows hold the change, or it may [take the change over](takeover).
//! A member whose rows hold a void change is rebuilt, unless that has changed nothing.
//!
//! A long `ALTER TABLE` goes through these steps twice, and is [built](builds) in between.
//!
//! A record from below format level 3 is not marked as provisional. If it ends the log, it is treated as one all the same. If
//! anything but a result follows it, the members of that time have run it, and so does this one.
//!
//! A session can fail for reasons of its own, which no applier has: a time limit, its table locks, a client that hangs up.
//! So an attempt that has failed without effect leaves no trace here. It only gives a void result, and the change goes to
//! this member's applier like any other's.

pub mod builds;
pub mod checks;
pub mod collations;
pub mod entry_gate;
mod event_text;
pub mod home;
mod many_tables;
pub mod orphaned;
pub mod outcome;
pub mod pacing;
pub mod primary;
pub mod recovery;
pub mod rehearsal;
pub mod replica;
pub mod reply_gate;
pub mod rewrites;
pub mod shortage;
pub mod system_tables;
pub mod takeover;
pub mod time_limit;

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use synod_mariadb_record::{Draft, statements};
use synod_mariadb_server::{Footprint, Marker, Texts};
use synod_types::{Epoch, Position, Timestamp, Tip};
use wsrep::{Thread, Uncached};

use crate::accounts::roster::Roster;
use crate::legacy::doubtful::Doubtful;
use crate::schema::builds::Builds;
use crate::schema::orphaned::Orphans;
use crate::schema::outcome::{Observer, Outcome};
use crate::schema::pacing::Pacing;
use crate::schema::primary::Running;
use crate::schema::reply_gate::ReplyGate;
use crate::schema::shortage::Shortage;
use crate::schema::takeover::Takeover;
use crate::state::ProviderState;

pub struct Schema {
    /// The last change that has finished here, and how it ended.
    last: Mutex<Option<(Position, Outcome)>>,
    observer: Observer,
    /// Whether the log says that the change which runs now has succeeded, perhaps under an earlier build's rules.
    is_known_to_succeed: AtomicBool,
    running: Mutex<Option<Running>>,
    /// That of the change that has begun, if it has one.
    footprint: Mutex<Option<Footprint>>,
    /// Is held for as long as a change runs, since each member has other things in its caches.
    uncached: Mutex<Option<Uncached>>,
    /// Why the server must restart, once the applier's change that runs now has ended.
    restart: Mutex<Option<String>>,
    /// The tables that the last change to begin has dropped.
    dropped: Mutex<Vec<[String; 2]>>,
    /// The last statement about accounts that a session has begun, and the [configured] users before it.
    users_before: Mutex<Option<(Position, Vec<u8>)>>,
    /// The last change that has altered a sequence, and the events of the row that it has left.
    sequence_row: Mutex<Option<(Position, Vec<u8>)>>,
    pub doubtful: Doubtful,
    /// A change from before this time may have been logged under other configured users.
    started: Timestamp,
    /// A change whose client has no answer unless the log goes beyond it, and the epoch of its primary.
    unacknowledged: Mutex<Option<(Position, Epoch)>>,
    /// The position of the last change that has begun in this process, or 0.
    last_begun: AtomicU64,
    /// The position of the last change that a crash could have split, or of a later one, or 0.
    last_non_atomic: AtomicU64,
    /// The position of the last `ALTER TABLE` that began while there were foreign keys, or 0.
    last_beside_foreign_keys: AtomicU64,
    /// The position of the change that waits for other sessions to close its tables, or 0.
    needs_tables: AtomicU64,
    /// How many of the sessions' changes may have renamed or dropped a table that has triggers.
    trigger_moves: AtomicU64,
    /// A statement with a lower number began before an applier had finished its last change.
    pub first_statement_after: AtomicU64,
    pub pacing: Pacing,
    pub builds: Builds,
    pub orphans: Orphans,
    pub takeover: Takeover,
    pub reply_gate: ReplyGate,
    pub roster: Roster,
    /// Is set once an applier's change has not fitted on the disk.
    pub shortage: OnceLock<Shortage>,
}

impl Schema {
    pub fn new(marker: Option<Marker>) -> Self {
        let is_inside_a_change = matches!(marker, Some(Marker::Started(_)));
        let mut dropped = Vec::new();
        let last = match marker {
            Some(Marker::Finished(position, errors, digest, tables, idle)) => {
                dropped = tables;
                Some((position, Outcome { errors, is_without_effect: false, digest, idle }))
            }
            Some(Marker::Started(_)) | None => None,
        };
        let observer = Observer::default();
        let change = last.as_ref().map_or(Texts::NO_CHANGE, |(position, _)| *position);
        *observer.texts.lock() = Texts::load(".".as_ref(), change);
        if !is_inside_a_change {
            observer.texts.lock().take_if_unknown(".".as_ref(), change);
        }
        Self {
            last_non_atomic: last.as_ref().map_or(0, |(position, _)| position.0).into(),
            last_beside_foreign_keys: 0.into(),
            pacing: Pacing::default(),
            builds: Builds::default(),
            orphans: Orphans::default(),
            takeover: Takeover::default(),
            roster: Roster::default(),
            shortage: OnceLock::new(),
            reply_gate: ReplyGate::of(last.as_ref().map(|(position, _)| *position)),
            last: Mutex::new(last),
            running: Mutex::default(),
            footprint: Mutex::default(),
            restart: Mutex::default(),
            uncached: Mutex::default(),
            dropped: Mutex::new(dropped),
            users_before: Mutex::default(),
            sequence_row: Mutex::default(),
            doubtful: Doubtful::default(),
            started: Timestamp::now(),
            observer,
            is_known_to_succeed: false.into(),
            unacknowledged: Mutex::default(),
            last_begun: 0.into(),
            needs_tables: 0.into(),
            trigger_moves: 0.into(),
            first_statement_after: 0.into(),
        }
    }

    pub fn last_begun(&self) -> Position {
        Position(self.last_begun.load(SeqCst))
    }

    pub fn last_non_atomic(&self) -> Position {
        Position(self.last_non_atomic.load(SeqCst))
    }

    /// The last change in which a crash could have cost a member its rows, if only at its very end.
    pub fn last_at_risk(&self) -> Position {
        self.last_non_atomic().max(Position(self.last_beside_foreign_keys.load(SeqCst)))
    }

    pub fn trigger_moves(&self) -> u64 {
        self.trigger_moves.load(SeqCst)
    }

    /// The connection that runs a change now.
    pub fn connection(&self) -> Option<u64> {
        self.running.lock().as_ref().map(|running| running.connection)
    }

    pub fn set_needs_tables(&self, change: Option<Position>) {
        self.needs_tables.store(change.unwrap_or_default().0, SeqCst);
    }

    /// Whether the change at `position` waits for other sessions to close its tables.
    pub fn needs_tables(&self, position: Position) -> bool {
        self.needs_tables.load(SeqCst) == position.0
    }

    pub fn note_error(&self, thread: &Thread) {
        if thread.is_changing_schema()
            && let Some(running) = &mut *self.running.lock()
        {
            running.has_met_error = true;
        }
    }

    pub fn note_drop(&self, thread: &Thread, names: [&[u8]; 2]) {
        if thread.is_changing_schema() {
            self.dropped.lock().push(names.map(|name| String::from_utf8_lossy(name).into()));
        }
    }

    /// Views go in the same list, so that the marker keeps them too.
    pub fn note_dropped_views(&self, views: Vec<[String; 2]>) {
        self.dropped.lock().extend(views.into_iter().map(Draft::as_view));
    }

    /// The file of a view or of triggers that something other than a schema change has altered.
    pub fn find_altered_text(&self) -> Option<std::path::PathBuf> {
        self.observer.texts.lock().find_altered(".".as_ref())
    }

    /// Whether the change that runs now has dropped any.
    pub fn has_dropped_tables(&self) -> bool {
        !self.dropped.lock().is_empty()
    }

    /// Whether it has dropped the table with this [hash](crate::commit::conflicts::table_hash).
    pub fn has_dropped(&self, table: u64) -> bool {
        self.dropped
            .lock()
            .iter()
            .any(|names| crate::commit::conflicts::table_hash(names.each_ref()) == table)
    }

    /// The tables that the change at `position` has dropped, if it is the last.
    pub fn dropped_by(&self, position: Position) -> Vec<[String; 2]> {
        if self.outcome_at(position).is_some() { self.dropped.lock().clone() } else { Vec::new() }
    }

    pub fn users_before(&self, change: Position) -> Option<Vec<u8>> {
        self.users_before.lock().take().filter(|(position, _)| *position == change).map(|(_, users)| users)
    }

    pub fn note_sequence_row(&self, events: Option<Vec<u8>>) {
        *self.sequence_row.lock() = events.map(|it| (self.last_begun(), it));
    }

    pub fn sequence_row(&self, change: Position) -> Option<Vec<u8>> {
        self.sequence_row.lock().take().filter(|(position, _)| *position == change).map(|(_, events)| events)
    }

    pub fn set_unacknowledged(&self, change: Option<(Position, Epoch)>) {
        *self.unacknowledged.lock() = change;
    }

    /// The position that a strong read must wait for, if the leader of `epoch` has confirmed that the log ends at `confirmed`.
    /// It need not wait for a schema change that still runs on the primary, since no member shows that position until
    /// its result is chosen or its epoch is over. So reads go on meanwhile.
    pub fn needed_for_reads(&self, confirmed: Position, epoch: Epoch) -> Position {
        // These rows hold a change that has no result yet, and may turn out to be void.
        if self.outcome_at(confirmed).is_some() {
            return confirmed.next();
        }
        let is_running = *self.unacknowledged.lock() == Some((confirmed, epoch));
        if is_running { confirmed.previous() } else { confirmed }
    }

    /// The position of the change that a session runs now.
    pub fn running(&self) -> Option<Position> {
        self.running.lock().as_ref().map(|running| running.tip.position)
    }

    /// How the change at `position` ended here, if it is the last.
    pub fn outcome_at(&self, position: Position) -> Option<Outcome> {
        self.last.lock().clone().filter(|(last, _)| *last == position).map(|(_, outcome)| outcome)
    }
}

/// Whether the record was logged before this server read its configuration.
pub fn is_old(provider: &ProviderState, tip: Tip) -> bool {
    provider.is_replaying || tip.time < provider.schema.started
}

/// Any statements before the last only prepare for it.
pub fn statement_of(events: &[u8]) -> Vec<u8> {
    statements(events).pop().unwrap_or_default().1
}
