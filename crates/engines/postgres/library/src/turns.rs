//! Lets only a few writers run at once. Hundreds that wait for one busy row would spend most of their time waking each other.
//!
//! A session whose last request committed something takes a turn as its next request arrives, when it holds no snapshot and no
//! lock. It gives the turn back as it answers, before it waits for the log. Readers never queue, nor does a transaction that is open.
//! A turn that lasts is taken away and its request runs on, so slow or blocked requests keep nobody out.

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use synod_postgres_shared::Keeper;

use crate::ffi::{memory, server};
use crate::{session, store};

const LOOK_EVERY: Duration = Duration::from_millis(1);
const LOOK_WHILE_IDLE_EVERY: Duration = Duration::from_millis(50);
/// After so many turns of others, little of a session's own memory is left in the processor's caches.
const TURNS_UNTIL_COLD: u64 = 256;
/// A request would use too little of a larger heap to pay for loading all of it.
const MOST_PREFETCHED_BYTES: usize = 3 << 20;

thread_local! {
    static WANTS_TURN: Cell<bool> = const { Cell::new(false) };
    static HAS_TURN: Cell<bool> = const { Cell::new(false) };
}

/// The session has committed a change, so its next request will probably make one too.
pub fn note_commit() {
    WANTS_TURN.set(true);
}

/// Waits for a turn, if the request that has arrived needs one.
pub fn take() {
    let (turns, count) = (&store::memory().turns, server::turn_count());
    let Some(slot) = session::slot() else { return };
    if !WANTS_TURN.take() || HAS_TURN.get() || count == 0 || !server::is_between_transactions() {
        return;
    }
    let ticket = turns.drawn.fetch_add(1, SeqCst);
    let (bell, channel) = turns.bell_of(ticket);
    store::wait_until(bell, channel, || ticket < turns.ended.load(SeqCst) + count);
    let is_cold = ticket >= slot.ticket.swap(ticket, SeqCst) + TURNS_UNTIL_COLD;
    turns.holders.insert(server::process_index());
    HAS_TURN.set(true);
    // The request would otherwise wait for one miss after another, while it holds its rows.
    if is_cold && memory::heap().len() <= MOST_PREFETCHED_BYTES {
        memory::prefetch(memory::heap());
    }
}

/// Whether the running request was given a turn. Its transaction has then not waited for its client.
pub fn has_one() -> bool {
    HAS_TURN.get()
}

/// Gives back any turn that the session has.
pub fn give_back() {
    if HAS_TURN.take() {
        store::memory().turns.give_back(server::process_index(), server::turn_count());
    }
}

/// Starts the thread that takes lasting turns away. The server's signals must be blocked.
pub fn start_keeper() {
    let (memory, count, mut keeper) = (store::memory(), server::turn_count(), Keeper::default());
    let waits = |index| server::waits_for_lock(index) || server::waits_for_lightweight_lock(index);
    std::thread::spawn(move || {
        loop {
            let are_in_use = keeper.look(memory, count, waits);
            std::thread::sleep(if are_in_use { LOOK_EVERY } else { LOOK_WHILE_IDLE_EVERY });
        }
    });
}
