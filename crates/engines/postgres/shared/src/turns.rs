//! A queue that lets a few sessions run at once, in the order of their arrival.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use crate::{Bell, SlotSet};

const BELLS: u64 = 256;

/// With `n` turns, ticket `t` may run once more than `t - n` turns have ended.
#[repr(C, align(64))]
pub struct Turns {
    /// How many tickets have been drawn.
    pub drawn: AtomicU64,
    /// How many turns have ended.
    pub ended: AtomicU64,
    /// How many requests have ended whose turns had been taken away.
    pub(crate) ended_late: AtomicU64,
    /// How many processes spin instead of sleeping, with a turn or without.
    pub spinners: AtomicU32,
    /// The sessions that have a turn.
    pub holders: SlotSet,
    bells: [Bell; BELLS as usize],
}

impl Turns {
    /// The bell and the channel that wake the session with `ticket`, and hardly ever another.
    pub fn bell_of(&self, ticket: u64) -> (&Bell, NonZeroU32) {
        (&self.bells[(ticket % BELLS) as usize], Bell::channel(ticket / BELLS))
    }

    /// Ends the request of the session in slot `index`, which was given one of the `count` turns.
    pub fn give_back(&self, index: usize, count: u64) {
        if !self.end(index, count) {
            self.ended_late.fetch_add(1, SeqCst);
        }
    }

    /// Ends its turn, and returns whether it still had one.
    pub(crate) fn end(&self, index: usize, count: u64) -> bool {
        let had_one = self.holders.remove(index);
        if had_one {
            let next = self.ended.fetch_add(1, SeqCst) + count;
            if next < self.drawn.load(SeqCst) {
                let (bell, channel) = self.bell_of(next);
                bell.ring(channel);
            }
        }
        had_one
    }
}
