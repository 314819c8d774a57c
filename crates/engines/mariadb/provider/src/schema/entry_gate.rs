//! Keeps a schema change from aborting another that is on its way to the log.
//!
//! Before the server offers an `ALTER TABLE`, a `DROP TABLE` or a `TRUNCATE`, it opens the table to list its foreign keys.
//! A change that runs at that moment takes the session for any reader in its way, and interrupts it. So such a statement
//! waits for the running change before it begins, and the next change waits until it has got past that point.
//!
//! Nothing calls us between parsing and that point, so this goes by the first word. A wrong guess costs only a wait, or
//! that interruption.

use std::cell::RefCell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::rules::expressions::is_listed;
use crate::state::ProviderState;

/// How long a change waits for the others. One that alters a temporary table never arrives, nor does one whose implicit
/// commit waits for this very change.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
const POLL: Duration = Duration::from_micros(200);

/// How many statements are on their way.
static APPROACHING: AtomicUsize = AtomicUsize::new(0);

/// Counts the thread's statement among those for as long as it lives.
struct Approach;

impl Approach {
    fn new() -> Self {
        APPROACHING.fetch_add(1, SeqCst);
        Self
    }
}

impl Drop for Approach {
    fn drop(&mut self) {
        APPROACHING.fetch_sub(1, SeqCst);
    }
}

thread_local! {
    static APPROACH: RefCell<Option<Approach>> = const { RefCell::new(None) };
}

/// The thread is about to run a statement. If the wait is cut short, the statement meets the reason for itself.
pub fn begin(provider: &ProviderState, thread: &Thread) {
    end();
    if thread.with_query(may_list_foreign_keys)
        && thread.is_replicated()
        && let Ok(sequencer) = provider.standing.sequencer_for(thread)
    {
        APPROACH.set(sequencer.between_schema_changes(thread, Approach::new).ok());
    }
}

/// The thread's statement has been offered to the log, or is over.
pub fn end() {
    APPROACH.set(None);
}

/// Call it for a change that has been sequenced, since no statement sets out from then on.
pub fn wait_for_others() {
    let began = Instant::now();
    while APPROACHING.load(SeqCst) > 0 && began.elapsed() < LONGEST_WAIT {
        crate::runners::alight();
        std::thread::sleep(POLL);
    }
}

fn may_list_foreign_keys(statement: &[u8]) -> bool {
    let mut words = tokens(statement);
    words.next().is_some_and(|first| is_listed("alter drop truncate", first))
        && !words.next().is_some_and(|second| is_listed("temporary prepare", second))
}
