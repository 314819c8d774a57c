//! Lets the provider decide where scheduled events run.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use crate::sys::symbols::symbols;
use crate::{Applier, Server};

// Two values of `event_scheduler`.
const OFF: u64 = 0;
const ON: u64 = 1;

/// The server's `SYSTEM_THREAD_SLAVE_SQL`, which it also gives to appliers.
const REPLICA_THREAD: u32 = 2;
// Two values of an event's status, which is the second word of an `Event_parse_data`.
const ENABLED: u32 = 1;
const SLAVESIDE_DISABLED: u32 = 3;
/// A `THD` has about 7,000 words of four bytes.
const SESSION_WORDS: usize = 16_384;

/// The place of `THD::system_thread`, in such words.
static THREAD_KIND: OnceLock<usize> = OnceLock::new();

/// Finds the word of a session by which the server takes it for a replica's, and disables its events.
pub fn prove_events() -> Result<(), String> {
    let mut session = vec![0_u32; SESSION_WORDS];
    let disables = |&place: &usize| {
        let mut event = [ENABLED; 16];
        session[place] = REPLICA_THREAD;
        // SAFETY: the function only reads numbers from the session, and writes a few at the start of the event.
        unsafe { (symbols().set_event_origin)(event.as_mut_ptr().cast(), session.as_mut_ptr().cast()) };
        session[place] = 0;
        event[1] == SLAVESIDE_DISABLED
    };
    let place = (0..SESSION_WORDS).find(disables);
    let place = place.ok_or("it replicates events otherwise than the releases that Synod knows")?;
    THREAD_KIND.get_or_init(|| place);
    Ok(())
}

impl Server {
    /// Keeps the server from starting its scheduler, and returns whether its options ask for that. Call it while the library loads.
    pub fn hold_event_scheduler(&self) -> bool {
        symbols().event_scheduler.compare_exchange(ON, OFF, SeqCst, SeqCst).is_ok()
    }
}

impl Applier {
    /// Runs `apply`, in which a `CREATE EVENT` or an `ALTER EVENT` stores the status that it has on the primary. An applier would
    /// store `SLAVESIDE_DISABLED`, whether the event is enabled or not. So this one passes for an ordinary session meanwhile.
    pub fn keeping_event_status<T>(&self, apply: impl FnOnce() -> T) -> T {
        let (thread, place) = (self.thread(), *THREAD_KIND.get().expect("each start finds it"));
        // SAFETY: both are fields of this thread's session, and are put back as they were.
        unsafe {
            let (is_replicated, kind) = (thread.session_value("wsrep_on"), thread.0.cast::<u32>().add(place));
            let before = (is_replicated.replace(0), kind.replace(0));
            let result = apply();
            (*is_replicated, *kind) = before;
            result
        }
    }
}
