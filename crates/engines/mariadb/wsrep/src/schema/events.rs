//! Lets the provider decide where scheduled events run.

use std::ptr::null;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use crate::server::fields::Fields;
use crate::session::cleared;
use crate::sys::abi::{Buffer, Opaque};
use crate::sys::symbols::symbols;
use crate::{Applier, Server, Thread};

// Two values of `event_scheduler`.
const OFF: u64 = 0;
const ON: u64 = 1;

/// The server's `SYSTEM_THREAD_SLAVE_SQL`, which it also gives to appliers.
const REPLICA_THREAD: u32 = 2;
/// Its `SYSTEM_THREAD_EVENT_WORKER`.
const EVENT_THREAD: u32 = 16;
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

    /// Whether that connection is the run of an event.
    pub fn runs_event(&self, connection: u64) -> bool {
        // SAFETY: the thread cannot end while its lock against kills is held, and its kind never changes.
        unsafe {
            let thread = (symbols().find_thread)(connection, false);
            if thread.is_null() {
                return false;
            }
            let is_event = Thread::new(thread).is_event();
            (symbols().wsrep_thd_kill_unlock)(thread);
            is_event
        }
    }
}

impl Thread {
    /// Whether the scheduler has started it, to run an event.
    pub fn is_event(&self) -> bool {
        // SAFETY: that is the place of a field of every session.
        THREAD_KIND
            .get()
            .is_some_and(|&place| unsafe { self.0.cast::<u32>().add(place).read() } == EVENT_THREAD)
    }

    /// Ends what an event's body has left behind, which the server does not before it drops the event in the same thread.
    /// Open work is committed unless the body has failed. Its error is forgotten, and still reaches the server's log.
    pub fn end_event_body(&self) {
        let end = if self.error() == 0 { symbols().commit } else { symbols().roll_back };
        if !self.is_autocommitting() {
            // SAFETY: the thread is the current one, and is between two statements.
            unsafe { end(self.0) };
            Fields::get().inspect(|fields| fields.close_committed(self));
        }
        self.forget_error();
        cleared::end_statement(true);
    }

    /// Sets the collations of the client, the connection and the server, and returns those that it had.
    ///
    /// # Safety
    /// The thread must be the current one, and each must be a `CHARSET_INFO`, or null for no change.
    unsafe fn swap_collations(&self, mut collations: [Opaque; 3]) -> [Opaque; 3] {
        let (server, no_prefix) = (symbols(), Buffer { start: null(), length: 0 });
        let names = ["character_set_client", "collation_connection", "collation_server"];
        // SAFETY: the session keeps each of these built-in variables as such a pointer.
        unsafe {
            for (name, collation) in names.iter().zip(&mut collations).filter(|(_, it)| !it.is_null()) {
                let variable = (server.find_variable)(self.0, name.as_ptr(), name.len(), false);
                let place = (server.session_value)(variable, self.0, &no_prefix);
                *collation = place.cast::<Opaque>().cast_mut().replace(*collation);
            }
            (server.note_character_sets)(self.0);
        }
        collations
    }
}

impl Applier {
    /// Runs `apply`, in which a `CREATE EVENT` or an `ALTER EVENT` stores the status that it has on the primary. An applier would
    /// store `SLAVESIDE_DISABLED`, whether the event is enabled or not. So this one passes for an ordinary session meanwhile.
    /// The server does not give such a session the `collations` that are logged with the statement, so that is done here.
    pub fn keeping_event_status<T>(&self, collations: [u32; 3], apply: impl FnOnce() -> T) -> T {
        let (thread, place) = (self.thread(), *THREAD_KIND.get().expect("each start finds it"));
        // SAFETY: all are fields of this thread's session, and are put back as they were.
        unsafe {
            let own = thread.swap_collations(collations.map(|number| (symbols().get_charset)(number, 0)));
            let (is_replicated, kind) = (thread.session_value("wsrep_on"), thread.0.cast::<u32>().add(place));
            let before = (is_replicated.replace(0), kind.replace(0));
            let result = apply();
            (*is_replicated, *kind) = before;
            thread.swap_collations(own);
            result
        }
    }
}
