//! Keeps clients from learning of a schema change that may yet turn out to be void.
//!
//! The server releases a change's locks before its result is chosen, so another session can read what it has done. That
//! session's answer waits until the result is chosen, and is never sent if this member loses its role first.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use synod_mariadb_server::{in_lower_case, tokens};
use synod_types::Position;
use wsrep::{Progress, Thread};

use crate::park::{WAIT, wait_up_to};
use crate::state::ProviderState;

/// A change shows in the lists of tables, databases and grants a moment before its statement ends, since those take none of
/// its locks. So while a change runs, such a list waits this long for it to end.
const LAST_MOMENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReplyGate {
    change: Mutex<Option<Change>>,
    /// Whether there is one. Every answer looks at this.
    is_set: AtomicBool,
}

/// A session's change, whose result is not known to be chosen.
struct Change {
    position: Position,
    /// That session, until it has been answered.
    connection: Option<u64>,
    /// Its statement, for as long as that runs.
    statement: Option<Progress>,
}

impl ReplyGate {
    /// For a server that starts on rows which end with the change at `position`, if they do.
    pub fn of(position: Option<Position>) -> Self {
        let change = position.map(|position| Change { position, connection: None, statement: None });
        Self { is_set: change.is_some().into(), change: change.into() }
    }

    pub fn begin(&self, thread: &Thread, position: Position) {
        let mut change = self.change.lock();
        *change = Some(Change {
            position,
            connection: Some(thread.connection()),
            statement: Some(thread.progress()),
        });
        self.is_set.store(true, SeqCst);
    }

    /// An applier is about to run the change at `position`, which has no result yet.
    pub fn inherit(&self, position: Position) {
        *self.change.lock() = Some(Change { position, connection: None, statement: None });
        self.is_set.store(true, SeqCst);
    }

    pub fn end_statement(&self) {
        self.change.lock().iter_mut().for_each(|change| change.statement = None);
    }

    /// From now on the thread's session is like any other.
    pub fn end_request(&self, thread: &Thread) {
        if self.is_set.load(SeqCst)
            && let Some(change) = self.change.lock().as_mut()
        {
            change.connection.take_if(|it| *it == thread.connection());
        }
    }

    /// The change has left no trace, or its result is chosen and keeps it. No other can have begun, since the order is still before it.
    pub fn forget(&self) {
        *self.change.lock() = None;
        self.is_set.store(false, SeqCst);
    }

    /// Waits until the thread may send what it has read, and says whether it may. With `is_last`, its request is over.
    pub fn may_send(&self, provider: &ProviderState, thread: &Thread, is_last: bool) -> bool {
        if !self.is_set.load(SeqCst) || !thread.is_remote() {
            return true;
        }
        let has_ended = || self.has_ended(provider, thread);
        if is_last && has_ended() == Some(false) && thread.with_query(lists_objects) {
            wait_up_to(LAST_MOMENT, || has_ended() != Some(false));
        }
        let Some(seen) = self.change.lock().as_ref().map(|it| it.position) else { return true };
        // A later change begins only once this one is settled, and must not keep the answer waiting in its turn.
        let is_clear = || has_ended() != Some(true) || provider.order.position() > seen;
        wait_up_to(WAIT, || is_clear() || provider.schema.takeover.may_wait_for(thread));
        is_clear()
    }

    /// Whether an unsettled change has ended, if there is one. Its own session may send its statement's rows, and its error.
    fn has_ended(&self, provider: &ProviderState, thread: &Thread) -> Option<bool> {
        let mut change = self.change.lock();
        if change.take_if(|it| provider.order.position() > it.position).is_some() {
            self.is_set.store(false, SeqCst);
        }
        let change = change.as_ref()?;
        let is_own = change.connection == Some(thread.connection())
            && (change.statement.is_some() || thread.error() != 0);
        (!is_own).then(|| change.statement.as_ref().is_none_or(Progress::has_ended))
    }
}

fn lists_objects(query: &[u8]) -> bool {
    let query = in_lower_case(query);
    let has = |word: &str| query.windows(word.len()).any(|it| it == word.as_bytes());
    let is_list = tokens(&query).next() == Some(b"show") || has("information_schema");
    is_list
        && !["processlist", "variables", "global status", "session status", "show status"]
            .into_iter()
            .any(has)
}
