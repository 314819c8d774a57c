//! What the sequencer does around a schema change: it logs the result and the configured users, and reads the catalog again.

use std::time::Duration;

use bytes::Bytes;
use synod_mariadb_record::Draft;
use synod_types::Position;
use wsrep::Thread;

use crate::client_error::ClientError;
use crate::commit::conflicts::Tables;
use crate::commit::key_graph::{self, Relinking};
use crate::commit::sequencer::{Sent, Sequencer, State};
use crate::schema::Schema;
use crate::schema::outcome::Ending;

impl State {
    fn last_change(&self, schema: &Schema) -> Option<Position> {
        let is_idle = self.schema_change.is_none() && !self.is_deposed && !self.is_winding_down;
        is_idle.then(|| schema.last_begun())
    }
}

impl Sequencer {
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

    /// Lets nothing follow the former primary's change at `change`, until it is [finished](Self::finish_schema_change).
    pub fn inherit_schema_change(&self, change: Position) {
        self.state.lock().schema_change = Some(change);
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
        } else if let Some(events) = self.parts.schema.sequence_row(change).filter(|_| ending.error == 0) {
            draft.append_sequence_row(&events);
        }
        let payload = Bytes::copy_from_slice(match self.parts.schema.users_before(change) {
            Some(users) if !ending.is_void => draft.result_with_users(change, ending.error, &users),
            _ => draft.schema_result(change, ending.error, ending.is_void),
        });
        let tip = self.push(state, None, &payload, is_awaited, payload.clone());
        is_awaited.then_some(Sent { tip })
    }

    /// Tells the replicas that the build of the change at `first` has failed with `error`. The end of the term does that too.
    pub fn give_up_build(&self, first: Position, error: u32) {
        let payload = Bytes::copy_from_slice(Draft::default().schema_result(first, error, true));
        let mut state = self.state.lock();
        if state.last_change(self.parts.schema).is_some() {
            // The table's keys may be exact again.
            let result = state.batches.tip().position.next();
            state.conflicts.change_schema(result);
            self.push(state, None, &payload, false, payload.clone());
        }
    }

    /// Whether no schema change can be logged in this term any more.
    pub fn is_ending(&self) -> bool {
        let state = self.state.lock();
        state.is_deposed || state.is_winding_down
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
            self.push(state, None, &payload, false, payload.clone());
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
}
