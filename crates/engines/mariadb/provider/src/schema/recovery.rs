//! Writes down what the next start needs to know, should the server crash during a schema change or just after it.

use std::sync::atomic::Ordering::SeqCst;

use synod_mariadb_record::{statements, without_foreign_key_checks};
use synod_mariadb_server::{Before, Footprint, HalfDrop, Marker, SUM_FOREIGN_KEYS, Stamp, Texts};
use synod_runtime::Fault;
use synod_types::{Position, Tip};
use wsrep::{Sql, Uncached};

use crate::schema::outcome::{Ending, Outcome, shows_in_definitions};
use crate::schema::{Schema, rewrites, statement_of};
use crate::state::ProviderState;

/// Records what a recovery will need, should the server crash during the change.
pub fn start(provider: &ProviderState, tip: Tip, events: &[u8], may_write_system_tables: bool) {
    provider.schema.dropped.lock().clear();
    *provider.schema.restart.lock() = None;
    provider.schema.last_begun.store(tip.position.0, SeqCst);
    rewrites::note(tip.position, &statement_of(events));
    provider.schema.observer.begin(provider, may_write_system_tables);
    let footprint = take_footprint(provider, tip, events);
    if footprint.as_ref().is_none_or(Footprint::may_change_foreign_keys) {
        provider.schema.last_non_atomic.store(tip.position.0, SeqCst);
    }
    if footprint.as_ref().is_some_and(|it| it.foreign_keys.is_some_and(|sum| sum != 0)) {
        provider.schema.last_beside_foreign_keys.store(tip.position.0, SeqCst);
    }
    if footprint.is_none()
        && let Err(error) = note_for_the_last_copy(provider, tip, events)
    {
        provider.process.fail(Fault::Disk(format!("cannot record a schema change: {error}")));
    }
    *provider.schema.footprint.lock() = footprint;
    // A new definition can be durable though InnoDB has flushed nothing, and it is of no use beside older rows.
    flush(provider, tip.position.previous());
    // The marker's sync covers this too.
    Texts::remove(".".as_ref());
    mark(provider, &Marker::Started(tip.position));
    *provider.schema.uncached.lock() = Some(Uncached::begin());
}

/// Records what may bring these rows back if a crash sets them aside, and no peer has any.
fn note_for_the_last_copy(provider: &ProviderState, tip: Tip, events: &[u8]) -> std::io::Result<()> {
    let (database, statement) = statements(events).pop().unwrap_or_default();
    let checks_foreign_keys = without_foreign_key_checks(events).is_none_or(|it| it != events);
    HalfDrop::note(".".as_ref(), Stamp::of(tip), (&database, &statement), checks_foreign_keys)?;
    Before::note(".".as_ref(), Stamp::of(tip), &statement, |it| select(provider, it))
}

/// Gives `None` if a recovery could not tell how far the change has got.
fn take_footprint(provider: &ProviderState, tip: Tip, events: &[u8]) -> Option<Footprint> {
    let statement = statement_of(events);
    let footprint = match Footprint::take(".".as_ref(), Stamp::of(tip), &statement) {
        Ok(footprint) => footprint?,
        Err(error) => {
            provider.process.fail(Fault::Disk(format!("cannot read the tables' definitions: {error}")))
        }
    };
    footprint.with_dictionary(&statement, |query| select(provider, query))
}

pub fn sum_foreign_keys(provider: &ProviderState) -> Option<u64> {
    select(provider, SUM_FOREIGN_KEYS)
}

fn select(provider: &ProviderState, query: &'static str) -> Option<u64> {
    let sum = move |sql: &mut Sql| sql.cells(query).ok()?.concat().parse().ok();
    Sql::spawn(&provider.server, "synod-footprint", sum).ok()?.join().expect("a panic ends the process")
}

/// Makes InnoDB's part of the change durable before the new definition is, since a recovery takes that for proof of the whole.
/// InnoDB itself flushes only as far as its dictionary has changed, and `AUTO_INCREMENT` is not in there.
pub fn keep_table(provider: &ProviderState) {
    flush(provider, provider.sql_thread.flushed());
}

/// Records how the change has ended, and then makes its position durable. In the other order, a crash in between would
/// leave a position beyond a change whose errors are lost.
pub fn finish(provider: &ProviderState, tip: Tip, outcome: Outcome) {
    let position = tip.position;
    *provider.schema.uncached.lock() = None;
    // This member may have to log the result after a restart. Binlog readers are then sent a failure only if it has a digest.
    let digest = outcome.digest.filter(|_| !outcome.is_without_effect);
    let dropped = if outcome.errors.is_empty() { Vec::new() } else { provider.schema.dropped.lock().clone() };
    mark(provider, &Marker::Finished(position, outcome.errors.clone(), digest, dropped, outcome.idle));
    provider.schema.observer.texts.lock().save(".".as_ref(), position);
    wsrep::store_position(crate::apply::gtid(tip));
    flush(provider, position);
    *provider.schema.last.lock() = Some((position, outcome));
    provider.counters.schema_changes.inc();
}

/// Undoes [`start`], and the claim on `position`.
pub fn forget(provider: &ProviderState, position: Position) {
    *provider.schema.uncached.lock() = None;
    remove_marker(provider);
    provider.schema.observer.texts.lock().save(".".as_ref(), Texts::NO_CHANGE);
    provider.order.give_up_claim(position);
    provider.counters.schema_changes.inc();
}

impl Schema {
    /// If an applier is between [`start`] and [`finish`], this fails its wait for a table, and leaves it to [`restart_if_due`] to
    /// restart the server. Otherwise it returns false.
    pub fn restart_after_change(&self, why: &str) -> bool {
        // This keeps the change from ending meanwhile, so that no write set's wait is failed.
        let running = self.uncached.lock();
        for (waiter, holders) in wsrep::waits() {
            if running.is_some() && !holders.is_empty() {
                *self.restart.lock() = Some(why.into());
                wsrep::time_out_wait(waiter);
            }
        }
        running.is_some()
    }
}

/// Restarts the server if the change has gone wrong since its wait was failed. If that has left everything as it was, the next start runs it anew.
pub fn restart_if_due(provider: &ProviderState, events: &[u8], outcome: &Outcome, ending: Option<Ending>) {
    let Some(why) = provider.schema.restart.lock().clone() else { return };
    // The result's digest leaves out the system tables, and the server passes over some failures to write those.
    if outcome.errors.is_empty()
        && ending.is_some_and(|it| outcome.difference_from(it).is_none())
        && provider.schema.observer.has_kept_system_tables(provider)
    {
        return;
    }
    // `OPTIMIZE` and its like report a success whatever has become of their tables.
    let is_idle = || {
        shows_in_definitions(&statement_of(events))
            && provider.schema.observer.has_kept_definitions(provider, outcome)
    };
    if outcome.is_without_effect || is_idle() {
        remove_marker(provider);
    }
    provider.process.restart(&why)
}

pub fn remove_marker(provider: &ProviderState) {
    if let Err(error) = Marker::remove(".".as_ref()) {
        provider.process.fail(Fault::Disk(format!("cannot record a schema change: {error}")));
    }
}

fn flush(provider: &ProviderState, position: Position) {
    if let Err(why) = provider.sql_thread.flush_now(provider, position) {
        provider.process.fail(Fault::Disk(format!("InnoDB could not flush for a schema change: {why}")));
    }
}

fn mark(provider: &ProviderState, marker: &Marker) {
    let footprint = provider.schema.footprint.lock().clone();
    // The server's working directory is its data directory, even after the runtime has set that aside.
    if let Err(error) = marker.write(".".as_ref(), footprint.as_ref()) {
        provider.process.fail(Fault::Disk(format!("cannot record a schema change: {error}")));
    }
}
