//! Takes lasting [turns](crate::Turns) away, so that slow or blocked requests keep nobody out. They run on without one.
//!
//! A request that loses its turn while it queues for a busy row lets another join that queue. All of them are woken each time that
//! the row changes hands, so a long queue moves slowly, and would lose ever more turns.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;

use crate::Memory;

/// No turn lasts longer than so many looks.
const MOST_LOOKS: u32 = 100;
/// One that has waited counts as slow only once it has run for so many. It may have been woken only to wait again.
const LOOKS_AFTER_A_WAIT: u32 = 3;
/// The requests that have lost their turns are a crowd if they are more than so many for each turn.
const CROWD: u64 = 2;
/// A crowd is stuck if none of it has ended for so many looks.
const LOOKS_UNTIL_STUCK: u32 = 20;

/// What earlier looks have shown.
#[derive(Default)]
pub struct Keeper {
    /// By the ticket: how often a turn has been seen, and from which look on it counts as slow.
    seen: HashMap<u64, (u32, u32)>,
    ended: u64,
    taken: u64,
    ended_late: u64,
    looks_since_late_end: u32,
}

impl Keeper {
    /// Looks at the `count` turns, and asks which of their holders' slots `waits` for a lock. Returns whether turns are in use.
    pub fn look(&mut self, memory: &Memory, count: u64, waits: impl Fn(usize) -> bool) -> bool {
        let turns = &memory.turns;
        let late_before = std::mem::replace(&mut self.ended_late, turns.ended_late.load(SeqCst));
        self.looks_since_late_end =
            if self.ended_late > late_before { 0 } else { self.looks_since_late_end.saturating_add(1) };
        let is_crowd_moving =
            self.taken > self.ended_late + CROWD * count && self.looks_since_late_end < LOOKS_UNTIL_STUCK;
        let do_others_end = turns.ended.load(SeqCst) > self.ended;
        // While nothing moves, each look lets one more request try.
        let mut may_end_a_waiter = !do_others_end && !is_crowd_moving;
        let earlier = std::mem::take(&mut self.seen);
        for index in turns.holders.iter() {
            let ticket = memory.slots()[index].ticket.load(SeqCst);
            let (looks, mut slow_from) = earlier.get(&ticket).copied().unwrap_or((0, 1));
            let is_over = if waits(index) {
                slow_from = looks + LOOKS_AFTER_A_WAIT;
                looks > 0 && std::mem::take(&mut may_end_a_waiter)
            } else {
                looks >= slow_from
            };
            self.seen.insert(ticket, (looks + 1, slow_from));
            if is_over || looks >= MOST_LOOKS {
                self.taken += u64::from(turns.end(index, count));
            }
        }
        self.ended = turns.ended.load(SeqCst);
        do_others_end || turns.drawn.load(SeqCst) > self.ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mapping;

    const TURNS: u64 = 14;
    const LOOKS: u64 = 300;

    /// How many requests a long queue gets in. `waits` is given the look and the slot, and one request ends at each `ends_every`.
    fn let_in(waits: impl Fn(u64, usize) -> bool, ends_every: u64) -> u64 {
        let ((memory, _), mut keeper, mut admitted) = (Mapping::create().unwrap(), Keeper::default(), 0);
        let (turns, mut oldest) = (&memory.turns, 0);
        for look in 1..=LOOKS {
            while admitted < turns.ended.load(SeqCst) + TURNS {
                memory.take_slot(admitted as usize).ticket.store(admitted, SeqCst);
                turns.holders.insert(admitted as usize);
                admitted += 1;
            }
            keeper.look(&memory, TURNS, |index| waits(look, index));
            if look % ends_every == 0 {
                turns.give_back(oldest, TURNS);
                oldest += 1;
            }
        }
        admitted - oldest as u64
    }

    #[test]
    fn slow_and_blocked_requests_keep_nobody_out() {
        assert!(let_in(|_, _| false, u64::MAX) >= LOOKS / 2 * TURNS);
        assert!(let_in(|_, _| true, u64::MAX) >= LOOKS);
    }

    #[test]
    fn the_queue_for_a_busy_row_stays_short() {
        let is_woken = |look: u64, index: usize| (look + index as u64).is_multiple_of(3);
        for ends_every in [1, 4] {
            let queued = let_in(|look, index| look == 1 || !is_woken(look, index), ends_every);
            assert!(queued <= (CROWD + 2) * TURNS, "{queued} wait for the row");
        }
    }
}
