//! Lets only a few writers run at once. Hundreds that wait for one busy row would spend most of their time waking each other.
//!
//! A session whose last request committed something takes a turn as its next request arrives, when it holds no snapshot and no
//! lock. It gives the turn back as it answers, before it waits for the log. Readers never queue, nor does a transaction that is open.
//! A turn that lasts is taken away and its request runs on, so slow or blocked requests keep nobody out.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::ffi::{memory, server};
use crate::{session, store};

const LOOK_EVERY: Duration = Duration::from_millis(1);
const LOOK_WHILE_IDLE_EVERY: Duration = Duration::from_millis(50);
/// A turn that waits for a lock is kept for so many looks, provided that others end meanwhile. Taking it away sooner would add
/// to the very crowd that the turns are there to prevent.
const MOST_LOOKS: u32 = 100;
/// All who wait for a row are woken each time that it changes hands, and all but one wait again. So a turn that has waited counts
/// as slow only once it has run for so many looks.
const LOOKS_AFTER_A_WAIT: u32 = 3;
/// Requests that have lost their turns are a crowd if they are so many times as many as the turns.
const CROWD: u64 = 2;
/// The larger a crowd is, the slower it moves. So nobody is sent to join it, unless none of it has ended for so many looks.
const LOOKS_UNTIL_STUCK: u32 = 20;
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

/// Whether the running request was given a turn.
pub fn has_one() -> bool {
    HAS_TURN.get()
}

/// Gives back any turn that the session has.
pub fn give_back() {
    let turns = &store::memory().turns;
    if HAS_TURN.take() && !turns.end(server::process_index(), server::turn_count()) {
        turns.ended_late.fetch_add(1, SeqCst);
    }
}

/// The session is about to wait for the transaction `xid`, or with 0 for another lock.
pub fn note_wait(xid: u32) {
    session::slot().inspect(|slot| slot.awaited.store(xid, SeqCst));
}

/// That wait has ended.
pub fn let_oldest_go_first(xid: u32) {
    let (memory, Some(own)) = (store::memory(), session::slot()) else { return };
    let delay = 40 * u64::from(crate::ffi::trial::is_on(16384)) + 80 * u64::from(crate::ffi::trial::is_on(32768));
    let is_ahead = |index: usize| {
        let slot = &memory.slots()[index];
        slot.awaited.load(SeqCst) == xid && slot.ticket.load(SeqCst) < own.ticket.load(SeqCst)
    };
    if delay > 0 && xid != 0 && HAS_TURN.get() && memory.turns.holders.iter().any(is_ahead) {
        crate::spinning::until(Duration::from_micros(delay), || false);
    }
}

/// What the keeper has seen of one turn.
#[derive(Clone, Copy, Default)]
struct Seen {
    looks: u32,
    /// The look at which it is taken away, unless it is seen waiting by then.
    due: u32,
}

/// Starts the thread that takes lasting turns away. The server's signals must be blocked.
pub fn start_keeper() {
    let (memory, count) = (store::memory(), server::turn_count());
    let (turns, mut ended, mut seen) = (&memory.turns, 0, HashMap::<u64, Seen>::new());
    let (mut taken, mut ended_late, mut quiet_looks) = (0, 0, 0_u32);
    std::thread::spawn(move || {
        loop {
            let new = crate::ffi::trial::is_on(512);
            let do_others_end = turns.ended.load(SeqCst) > ended;
            let late_before = std::mem::replace(&mut ended_late, turns.ended_late.load(SeqCst));
            quiet_looks = if ended_late > late_before { 0 } else { quiet_looks.saturating_add(1) };
            let is_crowd_moving = new && taken > ended_late + CROWD * count && quiet_looks < LOOKS_UNTIL_STUCK;
            crate::ffi::trial::add(11, taken.saturating_sub(ended_late));
            let earlier = std::mem::take(&mut seen);
            let mut may_end_one = !do_others_end && !is_crowd_moving;
            for index in turns.holders.iter() {
                let ticket = memory.slots()[index].ticket.load(SeqCst);
                let Seen { looks, due } = earlier.get(&ticket).copied().unwrap_or_default();
                let waits = server::waits_for_lock(index) || (new && server::waits_for_lightweight_lock(index));
                let due = if waits && new { looks + LOOKS_AFTER_A_WAIT } else { due };
                seen.insert(ticket, Seen { looks: looks + 1, due });
                let is_over = if waits { looks > 0 && std::mem::take(&mut may_end_one) } else { looks >= due.max(1) };
                if is_over || looks >= MOST_LOOKS {
                    taken += u64::from(turns.end(index, count));
                }
            }
            ended = turns.ended.load(SeqCst);
            std::thread::sleep(if do_others_end || turns.drawn.load(SeqCst) > ended {
                LOOK_EVERY
            } else {
                LOOK_WHILE_IDLE_EVERY
            });
        }
    });
}
